//! The load, and the settling after it. The machines compare notes four times a second, and all
//! decide alike since each decides from everybody's notes.

use std::{
    collections::{BTreeMap, HashSet},
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use futures_util::{FutureExt, future::join_all};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::sleep};
use tokio_util::task::AbortOnDropHandle;
use wade_lab_check::history::{Members, Stage, Time};
use wade_lab_faults::HostId;
use wade_lab_room::Traffic;

use super::{
    Ending, Lab, audit, faults, interim,
    joiner::{self, Arrival, Step},
    ledger::{Made, Maker, Unseen},
    level::Level,
    load,
    meter::Uploads,
    observers::Sight,
    plain_failure,
};
use crate::{machines::Machines, plan::Role};

pub(super) const TICK: Duration = Duration::from_millis(250);
/// Lets every machine hear when the load starts before it does.
const NOTICE: Duration = Duration::from_millis(500);
/// For what follows the last event, such as a client's correction of the state.
const AFTERMATH: Duration = Duration::from_secs(1);
/// A server that has shown nothing that it owes for this long has probably shown all that it will.
const AT_REST: Duration = Duration::from_secs(5);
const ASKED_AT_A_TIME: usize = 100;
const FIRST_SYNC: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct Notes {
    now: Time,
    events: usize,
    faults_ended: bool,
    /// Whether the scenario wants the load to go on for a server that is behind.
    is_catching_up: bool,
    /// Whether it wants that for a joiner whose state is interim.
    is_interim: bool,
    arrivals: Vec<(HostId, Arrival)>,
    deaths: Vec<String>,
}

/// Returns the task that still waits for answers to the last requests.
pub(super) async fn load(
    lab: &Arc<Lab>,
    machines: &mut Machines,
    ending: Ending,
) -> Result<AbortOnDropHandle<()>> {
    follow_founders(lab).await?;
    let scenario = &lab.plan.scenario;
    let start = machines.exchange(lab.recorder.now()).await?.into_iter().max().unwrap_or_default();
    let start = start + NOTICE;
    if let Some(after) = interim::key_lost_after(&lab.plan) {
        lab.arrivals.key_lost_at.get_or_init(|| start + after);
    }
    let mut joins = JoinSet::new();
    for join in &lab.plan.joins {
        let Some(node) = lab.nodes.get(&join.joiner).cloned() else { continue };
        let (lab, join) = (lab.clone(), join.clone());
        lab.arrivals.expect(&join);
        joins.spawn(async move { joiner::arrive(&lab, &node, &join, start + join.at).await });
    }
    let senders = AbortOnDropHandle::new(tokio::spawn(load::play(lab.clone(), start)));
    let faults = AbortOnDropHandle::new(tokio::spawn(faults::play(lab.clone(), start)));
    let (mut uploads, mut level) = (Uploads::new(lab), Level::default());
    lab.sleep_until(start).await;
    lab.enter(Stage::Load);
    lab.stand_ins.set_traffic(scenario.load.of_stand_ins());

    let task = lab.progress.task("Load", None);
    loop {
        sleep(TICK).await;
        lab.network.check()?;
        let ours = Notes {
            now: lab.recorder.now(),
            events: lab.ledger.made_count(),
            faults_ended: faults.is_finished(),
            is_catching_up: scenario.aims.catch_up && !level.is_steady(lab).await,
            is_interim: interim::needs_load(lab),
            arrivals: lab.arrivals.all(),
            deaths: lab.deaths.lock().clone(),
        };
        let notes = machines.exchange(ours).await?;
        let arrivals: BTreeMap<_, _> = notes.iter().flat_map(|it| it.arrivals.clone()).collect();
        let events: usize = notes.iter().map(|it| it.events).sum();
        uploads.update(lab, &arrivals);
        lab.arrivals.everywhere.send_replace(arrivals.clone());
        let deaths = Vec::from_iter(notes.iter().flat_map(|it| it.deaths.clone()));
        if ending == Ending::AtAPlainFailure
            && let Some(failure) = plain_failure::find(&lab.plan, &arrivals, &deaths, notes[0].now)
        {
            return Err(failure.into());
        }
        task.show(format!("{events} events{}{}", describe(&arrivals), lone_resync(lab, &arrivals)));
        let is_catching_up = notes.iter().any(|it| it.is_catching_up);
        let extra = if is_catching_up { scenario.settling_timeout } else { Duration::ZERO };
        if notes[0].now >= start + scenario.duration + extra
            && notes.iter().all(|it| it.faults_ended && !it.is_interim)
            && arrivals.values().all(|it| it.step >= Step::Full)
        {
            break;
        }
    }
    lab.load_over.cancel();
    lab.stand_ins.set_traffic(Traffic::SILENCE);
    lab.enter(Stage::Settle);
    let faults = faults::merge(machines.exchange(faults.await?).await?);
    faults.into_iter().filter(|_| lab.leads()).for_each(|fault| lab.recorder.record(fault));
    Ok(senders)
}

/// Waits until every server has had every event, or the scenario's settling timeout has run out.
/// Returns what each was owed and has not shown.
pub(super) async fn settle(
    lab: &Lab,
    machines: &mut Machines,
    senders: AbortOnDropHandle<()>,
) -> Result<Unseen> {
    let task = lab.progress.task("Settling", None);
    let deadline = lab.recorder.now() + lab.plan.scenario.settling_timeout;
    let lost = machines.exchange(lab.ledger.likely_lost()).await?;
    let lost = HashSet::<_>::from_iter(lost.into_iter().flatten());
    let wait_for = async |machines: &mut Machines, what: &str, left: &dyn Fn() -> u64| loop {
        let notes = machines.exchange((left(), lab.recorder.now() >= deadline)).await?;
        let left: u64 = notes.iter().map(|&(left, _)| left).sum();
        if left == 0 {
            break machines.exchange(lab.ledger.made()).await;
        }
        if notes[0].1 {
            if lab.leads() {
                lab.progress.warn(format!("The settling timeout ran out with {left} {what}."));
            }
            break machines.exchange(lab.ledger.made()).await;
        }
        task.show(format!("{left} {what}"));
        sleep(TICK).await;
    };
    let made =
        wait_for(machines, "machines still sending", &|| (!senders.is_finished()).into()).await?;
    drop(senders);

    // What seems lost is not waited for. If it turns up, the audit must still find who lacks it.
    let mut made = made.concat();
    share_event_ids(lab, machines, &made).await?;
    let all_owed = owed(lab, &made);
    made.retain(|made| !lost.contains(&made.id));
    let owed = owed(lab, &made);
    let lacking = || owed.iter().map(|(host, owed)| lab.ledger.lacks(*host, owed)).sum();
    let enquiries = join_all(owed.iter().map(|(host, owed)| look_into_gaps(lab, *host, owed)));
    tokio::select! {
        settled = wait_for(machines, "deliveries outstanding", &lacking) => drop(settled?),
        _ = enquiries.then(|_| pending::<()>()) => {}
    }
    // An event that is served may not have been authorized yet, nor thousands before it.
    let is_at_rest = AtomicBool::new(false);
    let rest = join_all(owed.iter().map(|(host, _)| come_to_rest(lab, *host)));
    let unsettled = || (!is_at_rest.load(Ordering::Relaxed)).into();
    tokio::select! {
        biased;
        _ = rest.map(|_| is_at_rest.store(true, Ordering::Relaxed)).then(|()| pending::<()>()) => {}
        settled = wait_for(machines, "machines still taking events in", &unsettled) => drop(settled?),
    }
    sleep(AFTERMATH).await;
    Ok(all_owed.iter().map(|(host, owed)| (*host, lab.ledger.unseen(*host, owed))).collect())
}

/// A server must be asked by an event's whole ID, and that of a hidden event may be known only where
/// it was made.
async fn share_event_ids(lab: &Lab, machines: &mut Machines, made: &[Made]) -> Result<()> {
    let wanted = machines.exchange(lab.ledger.without_whole_ids(made)).await?;
    let known = lab.ledger.whole_ids(HashSet::<_>::from_iter(wanted.concat()));
    lab.ledger.learn(&machines.exchange(known).await?.concat());
    Ok(())
}

/// What a timeline skipped or hid it will never show, so a server that has come to rest is asked for it.
async fn look_into_gaps(lab: &Lab, host: HostId, owed: &RoaringBitmap) {
    while let before @ 1.. = lab.ledger.lacks(host, owed) {
        sleep(AT_REST).await;
        if lab.ledger.lacks(host, owed) < before {
            continue;
        }
        let Some(node) = lab.nodes.get(&host) else { return };
        for some in lab.ledger.unseen_ids(host, owed).chunks(ASKED_AT_A_TIME) {
            let served = audit::served(lab, node, some.iter()).await;
            lab.ledger.served(host, &served);
            if served.is_empty() {
                break;
            }
        }
    }
}

/// Waits while a real server that holds more than it has shown goes on giving its clients news.
async fn come_to_rest(lab: &Lab, host: HostId) {
    let mut seen = None;
    while lab.nodes.contains_key(&host) && lab.ledger.has_more_than_it_synced(host) {
        let now = Some((lab.ledger.synced_count(host), lab.ledger.last_gap(host)));
        if std::mem::replace(&mut seen, now) == seen {
            return;
        }
        sleep(AT_REST).await;
    }
}

/// No event may be made before every founder's client is watching.
async fn follow_founders(lab: &Lab) -> Result<()> {
    let founders = lab.nodes.values().filter(|node| node.part.role != Role::Joiner);
    let filters: &[_] =
        if lab.room_is_small() { &[Members::Lazy, Members::All] } else { &[Members::Lazy] };
    let clients: Vec<_> = founders
        .flat_map(|node| {
            filters.iter().map(move |&members| (node, lab.observers.follow(node, members)))
        })
        .collect();
    for (node, mut sight) in clients {
        let shown = tokio::time::timeout(FIRST_SYNC, sight.wait_for(|&it| it != Sight::Nothing));
        let problem = || format!("{} does not show the imported room to its members", node.name());
        anyhow::ensure!(shown.await.is_ok(), problem());
    }
    Ok(())
}

/// What each server on this machine should come to have.
fn owed(lab: &Lab, made: &[Made]) -> Vec<(HostId, RoaringBitmap)> {
    let arrivals: BTreeMap<_, _> = lab.arrivals.all().into_iter().collect();
    let all = lab.ledger.set(made);
    // Stand-ins share their own events without delivering them.
    let from_real_servers = lab.ledger.set(made.iter().filter(|it| it.by == Maker::RealServer));
    let stand_ins = lab.plan.cast.playing(Role::StandIn).filter(|part| part.machine == lab.machine);
    let here = lab.survivors().map(|node| &node.part).chain(stand_ins);
    here.filter_map(|part| {
        let owed = match (arrivals.get(&part.id), part.role) {
            (Some(arrival), _) => {
                let joined = arrival.joined?;
                lab.ledger.set(made.iter().filter(|it| it.due >= joined))
            }
            (None, Role::StandIn) => from_real_servers.clone(),
            (None, _) => all.clone(),
        };
        Some((part.id, owed))
    })
    .collect()
}

/// What a server that is resyncing alone has to say about it.
fn lone_resync(lab: &Lab, arrivals: &BTreeMap<HostId, Arrival>) -> String {
    let mut partial = arrivals.iter().filter(|(_, arrival)| arrival.step == Step::Spoke);
    match (partial.next().and_then(|(host, _)| lab.nodes.get(host)), partial.next()) {
        (Some(node), None) => format!(": {}", node.last_words()),
        _ => String::new(),
    }
}

fn describe(arrivals: &BTreeMap<HostId, Arrival>) -> String {
    let steps = [
        (Step::Cold, "cold"),
        (Step::Joining, "joining"),
        (Step::Joined, "about to speak"),
        (Step::Spoke, "speaking with partial state"),
        (Step::Full, "with full state"),
        (Step::GaveUp, "given up"),
    ];
    let count = |step| arrivals.values().filter(|arrival| arrival.step == step).count();
    let reached = steps.into_iter().filter(|&(step, _)| count(step) > 0);
    reached.map(|(step, words)| format!(" · {} {words}", count(step))).collect()
}
