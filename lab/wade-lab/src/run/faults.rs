//! Carries out the timeline of faults, and notes what shows that each took effect.

use std::{
    collections::{BTreeMap, HashMap},
    iter,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures_util::{FutureExt, TryFutureExt, future::join_all};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};
use wade_lab_check::history::{Failure, Fault, FaultKind, Id, Recovery, Time};
use wade_lab_faults::{Cut, HostId, Link, Status};
use wade_lab_room::{Misbehaviour, Mischief, Scope};

use super::{Lab, failover, joiner, meter, starving::starve, upsets};
use crate::{
    client::Draft,
    node::{KEY_FILE, Node},
    plan::{Blow, Mishap, PlannedFault, Role},
};

const GRACE: Duration = Duration::from_secs(30);
const SLOW_LINK: Link = Link {
    round_trip: Duration::from_millis(400),
    up_bit_s: Some(2_000_000),
    down_bit_s: Some(2_000_000),
};

/// How long TCP takes to make up for a loss: once, or now and then twice running.
const RETRANSMISSIONS: [Duration; 4] = {
    let (once, twice) = (Duration::from_millis(200), Duration::from_millis(600));
    [once, once, once, twice]
};
const BETWEEN_LOSSES: Duration = Duration::from_millis(500);

/// What one machine saw of the faults, each with its place in the plan.
pub(super) type Account = Vec<(usize, Fault)>;

pub(super) async fn play(lab: Arc<Lab>, start: Time) -> Account {
    // A server suffers one mishap at a time, and the next waits its turn.
    let turns: HashMap<_, _> = lab.nodes.keys().map(|&host| (host, Mutex::new(()))).collect();
    let strike = async |PlannedFault { at, lasting, blow }: &PlannedFault| {
        let (at, lasting) = (start + *at, *lasting);
        let in_turn = async |host: HostId, mishap| {
            let _turn = turns.get(&host)?.lock().await;
            Some(befall(&lab, lab.nodes.get(&host)?, mishap, lasting).await)
        };
        // What a forgery denies must be in the past before it begins, and uplinks must be watched.
        let is_prepared = matches!(blow, Blow::Forgery { .. } | Blow::BusiestUplinks(..));
        lab.sleep_until(if is_prepared { start } else { at }).await;
        vec![match blow {
            Blow::Server(host, mishap) => return Vec::from_iter(in_turn(*host, mishap).await),
            Blow::BusiestUplinks(count, mishap) => {
                let share = (lab.machine..*count).step_by(lab.plan.cast.machines()).len();
                let victims = meter::by_uplink(&lab, at).await.into_iter().take(share);
                let faults = join_all(victims.map(|host| in_turn(host, mishap))).await;
                return faults.into_iter().flatten().collect();
            }
            Blow::Partition { cut, side, others } => {
                partition(&lab, *cut, side, others, lasting).await
            }
            Blow::Fork { side, others, per_s } => {
                let apart = partition(&lab, Cut::BothWays, side, others, lasting);
                tokio::join!(apart, upsets::dispute(&lab, [side, others], *per_s, lasting)).0
            }
            Blow::Lose(loss) => {
                return Vec::from_iter(failover::strike(&lab, *loss, lasting).await);
            }
            Blow::Forgery { per_s } => upsets::forge(&lab, at, *per_s, lasting).await,
            Blow::SlowLink(host) => slow_link(&lab, *host, lasting).await,
            Blow::LossyLink(host) => lossy_link(&lab, *host, lasting).await,
            Blow::Impersonation { by, per_s } => {
                upsets::impersonate(&lab, *by, *per_s, lasting).await
            }
            Blow::Raid { by, raid, banned_after } => {
                upsets::raid(&lab, by, raid, *banned_after).await
            }
            Blow::Surge => surge(&lab, lasting).await,
            Blow::Misbehave(hosts, how) => misbehave(&lab, hosts, how, lasting).await,
        }]
    };
    let struck = join_all(lab.plan.faults.iter().map(strike)).await.into_iter().enumerate();
    struck.flat_map(|(number, faults)| iter::repeat(number).zip(faults)).collect()
}

/// Joins the machines' accounts of each fault.
pub(super) fn merge(accounts: Vec<Account>) -> Vec<Fault> {
    let mut faults: BTreeMap<_, Fault> = BTreeMap::new();
    for (number, other) in accounts.into_iter().flatten() {
        let one = faults.entry((number, other.servers.clone())).or_insert_with(|| other.clone());
        one.from = one.from.min(other.from);
        one.until = one.until.zip(other.until).map(|(one, other)| one.max(other));
        one.evidence = one.evidence.take().or(other.evidence);
    }
    faults.into_values().collect()
}

pub(super) fn begin(lab: &Lab, kind: FaultKind, hosts: &[HostId]) -> Fault {
    let servers = lab.plan.cast.names(hosts);
    Fault { kind, servers, from: lab.recorder.now(), until: None, evidence: None }
}

pub(super) fn end(lab: &Lab, fault: Fault, count: u64, what: &str) -> Fault {
    Fault { until: Some(lab.recorder.now()), evidence: counted(count, what), ..fault }
}

fn counted(count: u64, what: &str) -> Option<String> {
    (count > 0).then(|| format!("{count} {what}"))
}

async fn partition(
    lab: &Lab,
    cut: Cut,
    side: &[HostId],
    others: &[HostId],
    lasting: Duration,
) -> Fault {
    let fault = begin(lab, FaultKind::Partition { others: lab.plan.cast.names(others) }, side);
    match lab.network.partition(cut, side, others) {
        Ok(partition) => {
            sleep(lasting).await;
            end(lab, fault, lab.network.heal(partition), &format!("connections held ({cut:?})"))
        }
        Err(error) => {
            lab.progress.warn(format!("a partition failed: {error}"));
            fault
        }
    }
}

/// The messages themselves are part of the founders' traffic.
async fn surge(lab: &Lab, lasting: Duration) -> Fault {
    let (fault, before) = (begin(lab, FaultKind::Surge, &[]), lab.ledger.made_count());
    sleep(lasting).await;
    end(lab, fault, (lab.ledger.made_count() - before) as u64, "events were made on one machine")
}

async fn slow_link(lab: &Lab, host: HostId, lasting: Duration) -> Fault {
    let fault = begin(lab, FaultKind::Slow { how: "slow link".into() }, &[host]);
    let before = lab.network.traffic(host).received_bytes;
    lab.network.set_link(host, SLOW_LINK);
    sleep(lasting).await;
    lab.network.set_link(host, lab.plan.scenario.servers.link_of(lab.plan.cast[host].role));
    end(lab, fault, lab.network.traffic(host).received_bytes - before, "bytes slowed")
}

/// TCP hides a lost packet behind a pause, so the link is held up for a moment again and again.
async fn lossy_link(lab: &Lab, host: HostId, lasting: Duration) -> Fault {
    let fault = begin(lab, FaultKind::Slow { how: "lossy link".into() }, &[host]);
    let (mut held, others) = (0, lab.everybody_but(host));
    for pause in RETRANSMISSIONS.into_iter().cycle() {
        if lab.recorder.now() > fault.from + lasting {
            break;
        }
        if let Ok(loss) = lab.network.partition(Cut::BothWays, &[host], &others) {
            sleep(pause).await;
            held += lab.network.heal(loss);
        }
        sleep(BETWEEN_LOSSES).await;
    }
    end(lab, fault, held, "connections held up")
}

async fn misbehave(lab: &Lab, hosts: &[HostId], how: &Misbehaviour, lasting: Duration) -> Fault {
    let name = match how {
        Misbehaviour::Stall(_) => "stalling",
        Misbehaviour::Crawl(_) => "crawling",
        Misbehaviour::Truncate(_) => "truncated answers",
        Misbehaviour::OmitState(_) => "omitted state",
        Misbehaviour::OmitServers(_) => "omitted servers",
        Misbehaviour::StaleState(_) => "stale state",
        Misbehaviour::BadSignatures => "bad signatures",
    };
    let kind = match how {
        Misbehaviour::Stall(Scope::Everything)
        | Misbehaviour::Crawl(_)
        | Misbehaviour::Truncate(Scope::Everything)
        | Misbehaviour::BadSignatures => FaultKind::Misbehave { how: name.into() },
        _ => FaultKind::Mislead { how: name.into() },
    };
    let fault = begin(lab, kind, hosts);
    let corrupt = |&host: &HostId| lab.stand_ins.misbehave(&lab.plan.cast[host].name, how.clone());
    let mischief: Vec<_> = hosts.iter().filter_map(corrupt).collect();
    sleep(lasting).await;
    end(lab, fault, mischief.iter().map(Mischief::times).sum(), "exchanges spoiled")
}

async fn befall(lab: &Lab, node: &Node, mishap: &Mishap, lasting: Duration) -> Fault {
    let kind = match *mishap {
        Mishap::Kill => FaultKind::Kill,
        Mishap::Destroy => FaultKind::Destroy,
        Mishap::Restart => FaultKind::Restart,
        Mishap::Pause => FaultKind::Pause,
        Mishap::Starve => FaultKind::Starve,
        Mishap::PowerLoss => FaultKind::PowerLoss,
        Mishap::FullDisk => FaultKind::FullDisk,
        Mishap::OldDisk => FaultKind::OldDisk { copied: lab.recorder.now() },
        Mishap::EmptyDisk(_) => FaultKind::EmptyDisk,
        Mishap::ClockSkew { ms } => FaultKind::ClockSkew { ms },
    };
    let mut fault = begin(lab, kind, &[node.part.id]);
    let outcome = suffer(lab, node, mishap, lasting, &mut fault).await;
    if matches!(mishap, Mishap::Destroy | Mishap::OldDisk | Mishap::EmptyDisk(_)) {
        lab.ledger.note_lost_disk(node.part.id);
    }
    match outcome {
        Ok(()) if *mishap == Mishap::Destroy => {}
        Ok(()) => fault.until = Some(lab.recorder.now()),
        Err(error) => lab.progress.warn(format!("{} of {}: {error:#}", fault.kind, node.name())),
    }
    if let (Mishap::EmptyDisk(join), Some(now)) = (mishap, fault.until) {
        lab.arrivals.expect(join);
        joiner::arrive(lab, node, join, now).await;
    }
    fault
}

/// Returns once the server is up again, if it is to be. The process is not kept locked, so it is still sampled.
async fn suffer(
    lab: &Lab,
    node: &Node,
    mishap: &Mishap,
    lasting: Duration,
    fault: &mut Fault,
) -> Result<()> {
    let process = || node.process.lock();
    match mishap {
        Mishap::Kill => {
            process().await.kill().await?;
            fault.evidence = Some("ended by SIGKILL".into());
            sleep(lasting).await;
        }
        Mishap::Destroy => {
            process().await.kill().await?;
            node.gone.cancel();
            lab.observers.dismiss(node.part.id);
            fault.evidence = Some("ended by SIGKILL, and never started again".into());
            return Ok(());
        }
        Mishap::Restart => {
            let exit = process().await.terminate(GRACE).await?;
            fault.evidence = Some(format!("stopped with {exit}"));
            sleep(lasting).await;
        }
        Mishap::Pause => {
            process().await.pause().await?;
            fault.evidence = Some("every thread stopped".into());
            sleep(lasting).await;
            process().await.resume()?;
        }
        Mishap::Starve => {
            fault.evidence = counted(starve(node, lasting).await?, "stops for want of CPU time");
        }
        Mishap::PowerLoss => lose_power(lab, node, lasting, fault).await?,
        Mishap::FullDisk => {
            process().await.fill_disk();
            // A server that is cut off meanwhile may have nothing else to write.
            let name = format!("latecomer{}", fault.from.0);
            let (account, ()) =
                tokio::join!(timeout(lasting, node.register(&name)), sleep(lasting));
            let refused = process().await.free_disk();
            ensure!(!matches!(account, Ok(Ok(_))), "it made an account without writing");
            fault.evidence = counted(refused, "writes refused");
        }
        Mishap::OldDisk => {
            let copy = process().await.copy_disk().await?;
            sleep(lasting).await;
            fault.from = lab.recorder.now();
            process().await.kill().await?;
            process().await.restore_disk(&copy).await?;
            fault.evidence = Some(format!("killed, and given its disk of {lasting:?} before"));
        }
        Mishap::EmptyDisk(_) => {
            process().await.kill().await?;
            lab.observers.dismiss(node.part.id);
            process().await.empty_disk(&[KEY_FILE]).await?;
            fault.evidence = Some("killed, and left with only its key".into());
            sleep(lasting).await;
            node.start().await?;
            node.register_users().await?;
        }
        Mishap::ClockSkew { ms } => {
            process().await.skew_clock(*ms);
            sleep(lasting).await;
            fault.evidence = counted(process().await.skew_clock(0), "wrong readings of the clock");
        }
    }
    // A server that crashed by itself stays down, for the audit to find.
    if process().await.status()? == Status::Stopped {
        node.start().await?;
    }
    Ok(())
}

/// The power goes just after a message is acknowledged. Peers would give that back if it were lost,
/// so the server is cut off when it comes up, until it has been asked for the message.
async fn lose_power(lab: &Lab, node: &Node, lasting: Duration, fault: &mut Fault) -> Result<()> {
    let (host, user, now) = (node.part.id, node.first_user(), lab.recorder.now());
    let body = "The lights are flickering.".to_owned();
    let draft = Draft::Message { transaction: format!("power{}", now.0), body };
    let mut last_event = None;
    if node.part.role != Role::Joiner || lab.arrivals.has_spoken(host) {
        last_event = lab.sender.attempt(node, &user, &draft, now).await.ok();
    }
    let lost = node.process.lock().await.lose_power().await?;
    fault.evidence = Some(format!("killed, and {} unsynced writes dropped", lost.writes));
    sleep(lasting).await;

    let Some(event_id) = last_event else { return Ok(()) };
    let isolation = lab.network.partition(Cut::BothWays, &[host], &lab.everybody_but(host))?;
    let answer = node.start().and_then(|()| user.event(&event_id).map(Ok)).await;
    lab.network.heal(isolation);
    let is_kept = match answer? {
        Ok(()) => true,
        Err(Failure::Refused { status: 400..500, .. }) => false,
        Err(failure) => bail!("it does not say whether it has {event_id}: {failure}"),
    };
    let (server, event) = (node.name(), Id::of(&event_id));
    lab.recorder.record(Recovery { server, at: lab.recorder.now(), event, is_kept });
    Ok(())
}
