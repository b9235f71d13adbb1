//! What goes wrong, and when.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{try_join, try_join_all};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::{
    STORM, Twist, a_while,
    people::Person,
    world::{FOUNDER, World},
};
use crate::{
    disk::Ailment,
    kernel::now,
    network::{Host, Trouble},
    pdu::Pdu,
    server::{Loss, Manner, Server},
};

const MOST_FAULTS: usize = 14;
const LONGEST_FAULT: Duration = Duration::from_secs(150);
/// Longer than any story.
const FOR_EVER: Duration = Duration::from_hours(24);
const GREATEST_SKEW: Duration = Duration::from_hours(3);
const STATE_ENDPOINTS: &[&str] = &["state", "chunk"];
const BACKLOG_ENDPOINTS: &[&str] = &["missed", "get_missing_events", "backfill"];

/// A fault that no server could be expected to survive.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Sabotage {
    /// Disks acknowledge commits that they have not synced, and then all lose power together.
    LyingDisks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Partition,
    OneWayPartition,
    BrokenLink,
    FlakyLinks,
    FailingEndpoints,
    ClockJump,
    Pause,
    FullDisk,
    ErraticDisk,
    Crash,
    CrashInCommit,
    PowerCut,
    OldDisk,
    EmptyDisk,
    /// Only newcomers reach the server for a while, and then its disk goes.
    LossAfterIsolation,
    /// All that the server sends for a while vanishes, but for one event. Then its disk goes back.
    LostParents,
    /// The server is gone for good, and either refuses connections or never answers.
    Death,
    /// The server's requests for the room's state are held up.
    SlowState,
    /// Its requests for the events that it has missed are held up.
    SlowBacklog,
}

const FAULTS: [Fault; 15] = {
    use Fault::*;
    [
        Partition,
        OneWayPartition,
        BrokenLink,
        FlakyLinks,
        FailingEndpoints,
        ClockJump,
        Pause,
        FullDisk,
        ErraticDisk,
        Crash,
        CrashInCommit,
        PowerCut,
        OldDisk,
        EmptyDisk,
        LossAfterIsolation,
    ]
};

/// Returns once the storm is over and every fault has passed. Clocks stay wrong.
pub(super) async fn strike(
    world: &World,
    sabotage: Option<Sabotage>,
    mut rng: StdRng,
) -> Result<()> {
    // A few kinds at a time go deeper than all at once, where one would mask another.
    let kinds = rng.random_range(1..=FAULTS.len() / 2);
    let kinds: Vec<Fault> = FAULTS.sample(&mut rng, kinds).copied().collect();
    let machines: Vec<_> = world.servers.iter().map(Mutex::new).collect();
    let mut plan = Vec::new();
    for _ in 0..rng.random_range(2..=MOST_FAULTS) {
        let fault = kinds[rng.random_range(..kinds.len())];
        plan.push((fault, rng.random_range(..machines.len())));
    }
    if world.has(Twist::Deaths) {
        let of_founder =
            [Fault::Death, Fault::EmptyDisk, Fault::OldDisk][rng.random_range(..3_usize)];
        plan.extend([(of_founder, FOUNDER), (Fault::Death, rng.random_range(..machines.len()))]);
    }
    if world.has(Twist::Quarrel) {
        plan.extend([(); 4].map(|()| (Fault::Partition, rng.random_range(..machines.len()))));
    }
    if world.has(Twist::LostParents) {
        plan.extend([(); 4].map(|()| (Fault::LostParents, rng.random_range(..machines.len()))));
    }
    let slow = (1..machines.len()).filter(|_| world.has(Twist::Forgery));
    let slow = slow.map(|host| {
        let (mut rng, server) = (rng.fork(), &world.servers[host]);
        let length = LONGEST_FAULT.mul_f64(rng.random());
        Strike { world, server, length, rng }.apply(Fault::SlowState)
    });
    let slow = try_join_all(slow.collect::<Vec<_>>());
    let faults = plan.into_iter().map(|(fault, host)| {
        let (mut rng, machine) = (rng.fork(), &machines[host]);
        async move {
            sleep(STORM.mul_f64(rng.random())).await;
            let length = Duration::from_millis(100) + a_while(LONGEST_FAULT, &mut rng);
            let server = machine.lock().await;
            Strike { world, server: &server, length, rng }.apply(fault).await
        }
    });
    let faults = try_join_all(faults.collect::<Vec<_>>());
    let (outcome, ()) = tokio::join!(try_join(faults, slow), sleep(STORM));
    outcome?;

    if let Some(Sabotage::LyingDisks) = sabotage {
        world.servers.iter().for_each(Server::crash);
        for server in world.servers.iter().filter(|server| !server.is_destroyed()) {
            // Clients are told to start afresh, but no event is excused.
            let Loss { until, .. } = server.rewind_disk(world.founded + STORM / 2)?;
            server.losses.borrow_mut().push(Loss { from: until, until });
            server.start().await?;
        }
    }
    Ok(())
}

pub(super) struct Strike<'a> {
    pub world: &'a World,
    pub server: &'a Server,
    pub length: Duration,
    pub rng: StdRng,
}

impl Strike<'_> {
    /// Returns once the fault has passed.
    pub(super) async fn apply(mut self, fault: Fault) -> Result<()> {
        let (world, server, length) = (self.world, self.server, self.length);
        if server.is_destroyed() {
            return Ok(());
        }
        let fault = if self.is_spared(fault) { Fault::Crash } else { fault };
        tracing::info!("{fault:?} at {} for {length:.1?}", server.name);
        world.count(&format!("faults: {fault:?}"));

        let everyone = Vec::from_iter(0..world.servers.len());
        let (side, rest): (Vec<_>, Vec<_>) =
            everyone.iter().partition(|&&host| host == server.host || self.rng.random_bool(0.3));
        match fault {
            Fault::Partition => self.afflict_both_ways(&side, &rest, Trouble::Blocked),
            Fault::OneWayPartition => self.afflict(&side, &rest, Trouble::Blocked),
            Fault::BrokenLink => {
                self.afflict_both_ways(
                    &[server.host],
                    &rest[..rest.len().min(1)],
                    Trouble::Blocked,
                );
            }
            Fault::FlakyLinks => {
                let trouble = Trouble::Flaky(self.rng.random_range(0.05..0.5));
                self.afflict_both_ways(&side, &everyone, trouble);
            }
            Fault::FailingEndpoints => {
                let trouble = Trouble::Picky(self.rng.random());
                self.afflict_both_ways(&side, &everyone, trouble);
            }
            Fault::ClockJump => {
                let skew = a_while(GREATEST_SKEW, &mut self.rng).as_millis() as i64;
                server.set_clock(if self.rng.random() { skew } else { -skew });
            }
            Fault::Pause => server.process().into_iter().for_each(|process| process.pause(length)),
            Fault::FullDisk => server.disk().afflict(Ailment::Full, length),
            Fault::ErraticDisk => server.disk().afflict(Ailment::Erratic, length),
            Fault::Crash => return self.reboot(None).await,
            Fault::CrashInCommit => {
                timeout(STORM, server.disk().trap()).await.ok();
                return self.reboot(None).await;
            }
            Fault::PowerCut => {
                self.afflict_both_ways(&[server.host], &everyone, Trouble::Blocked);
                return self.reboot(None).await;
            }
            Fault::OldDisk => {
                let copied = now() - a_while(now() - world.founded, &mut self.rng);
                return self.reboot(Some(copied)).await;
            }
            Fault::EmptyDisk => return self.reboot(Some(Duration::ZERO)).await,
            Fault::SlowState => {
                self.afflict(&[server.host], &everyone, Trouble::Slow(STATE_ENDPOINTS))
            }
            Fault::SlowBacklog => {
                self.afflict(&[server.host], &everyone, Trouble::Slow(BACKLOG_ENDPOINTS))
            }
            Fault::Death => {
                if self.rng.random() {
                    self.length = FOR_EVER;
                    self.afflict_both_ways(&[server.host], &everyone, Trouble::Blocked);
                }
                return server.destroy();
            }
            Fault::LostParents => return self.destroy_parents(&everyone).await,
            Fault::LossAfterIsolation => {
                let members = world.people.iter().filter(|it| !it.joins.borrow().is_empty());
                let members = members.map(|member| member.client.host);
                let others = Vec::from_iter(members.filter(|&host| host != server.host));
                let cut = now();
                self.length = length.max(STORM / 2);
                self.afflict_both_ways(&[server.host], &others, Trouble::Blocked);
                sleep((STORM / 2).mul_f64(self.rng.random())).await;
                self.length = length;
                if self.is_spared(fault) {
                    return self.reboot(None).await;
                }
                let is_emptied = self.rng.random() && !self.is_spared(Fault::EmptyDisk);
                return self.reboot(Some(if is_emptied { Duration::ZERO } else { cut })).await;
            }
        }
        sleep(length).await;
        Ok(())
    }

    /// The event that gets out goes to some of the witnesses, as a transaction would that had been under way.
    async fn destroy_parents(mut self, everyone: &[Host]) -> Result<()> {
        let (world, server, outage) = (self.world, self.server, self.length);
        let is_here = |it: &&Person| it.client.host == server.host && it.picture.borrow().is_joined;
        let Some(speaker) = world.people.iter().find(is_here) else { return Ok(()) };
        let (cut, before) = (now(), server.disk().events(&world.room)?);
        self.length = Duration::from_secs(self.rng.random_range(2..20));
        self.afflict(&[server.host], everyone, Trouble::Severed);
        // Otherwise it hears of others' events meanwhile, and its own have parents that survive too.
        if self.rng.random() {
            self.afflict(everyone, &[server.host], Trouble::Severed);
        }
        let speak = async {
            speaker.remark(world).await.ok();
            sleep(self.length / 2).await;
            speaker.remark(world).await.ok();
        };
        timeout(self.length * 3 / 4, speak).await.ok();
        self.length = outage;
        if self.is_spared(Fault::LostParents) {
            return self.reboot(None).await;
        }

        server.crash();
        let after = server.disk().events(&world.room)?;
        let is_new = |pdu: &&Pdu| !before.all().any(|it| it.id() == pdu.id());
        let made = after.stored.iter().filter(is_new).filter(|it| it.origin() == Some(server.host));
        let survivor = Vec::from_iter(made.skip(1).choose(&mut self.rng).cloned());
        let mut readers = world.witnesses();
        readers.retain(|&host| {
            let is_theirs = |it: &Pdu| it.origin() == Some(host) && it.is_join_of(&it.sender);
            let is_in = [&before, &after].iter().all(|held| held.in_state().any(is_theirs));
            host != server.host && is_in && self.rng.random_bool(0.7)
        });
        world.count_many("parents destroyed", (!survivor.is_empty() && !readers.is_empty()).into());
        let pushes = try_join_all(readers.iter().map(|&to| world.push(server.host, to, &survivor)));
        try_join(self.reboot(Some(cut)), pushes).await.map(drop)
    }

    /// The promises hold only while there is an honest witness, so the last one keeps its disk. It
    /// may be given an old one among Wade servers, which remind it of what it has forgotten.
    fn is_spared(&self, fault: Fault) -> bool {
        let (world, host) = (self.world, self.server.host);
        let has_plain = world.servers.iter().any(|server| server.manner != Manner::Wade);
        let is_last = world.witnesses().iter().all(|&witness| witness == host);
        let is_needed = is_last || host == FOUNDER && !world.has(Twist::Deaths);
        match fault {
            Fault::Death | Fault::EmptyDisk => is_needed || world.is_rogue(host),
            Fault::OldDisk | Fault::LossAfterIsolation | Fault::LostParents => {
                is_needed && (has_plain || host != FOUNDER) || world.is_rogue(host)
            }
            _ => false,
        }
    }

    fn afflict(&self, senders: &[Host], receivers: &[Host], trouble: Trouble) {
        tracing::info!("{trouble:?} from {senders:?} to {receivers:?}");
        for &from in senders {
            for &to in receivers {
                self.world.network.afflict(from, to, trouble, self.length);
            }
        }
    }

    fn afflict_both_ways(&self, these: &[Host], those: &[Host], trouble: Trouble) {
        self.afflict(these, those, trouble);
        self.afflict(those, these, trouble);
    }

    async fn reboot(&self, from_copy_made: Option<Duration>) -> Result<()> {
        let server = self.server;
        server.crash();
        if let Some(at) = from_copy_made {
            tracing::info!("{} goes back to {at:.3?}", server.name);
            let loss = server.rewind_disk(at)?;
            server.losses.borrow_mut().push(loss);
        }
        sleep(self.length).await;
        tracing::info!("{} starts", server.name);
        server.start().await
    }
}
