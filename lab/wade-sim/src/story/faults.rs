//! What goes wrong, and when.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::{
    STORM, a_while,
    world::{FOUNDER, World},
};
use crate::{
    disk::Ailment,
    kernel::now,
    network::{Host, Trouble},
    server::{Loss, Manner, Server},
};

const MOST_FAULTS: usize = 14;
const LONGEST_FAULT: Duration = Duration::from_secs(150);
const GREATEST_SKEW: Duration = Duration::from_hours(3);

/// A fault that no server could be expected to survive.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Sabotage {
    /// Disks acknowledge commits that they have not synced, and then all lose power together.
    LyingDisks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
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
    let faults = (0..rng.random_range(2..=MOST_FAULTS)).map(|_| {
        let mut rng = rng.fork();
        let fault = kinds[rng.random_range(..kinds.len())];
        let machine = &machines[rng.random_range(..machines.len())];
        async move {
            sleep(STORM.mul_f64(rng.random())).await;
            let length = Duration::from_millis(100) + a_while(LONGEST_FAULT, &mut rng);
            let server = machine.lock().await;
            Strike { world, server: &server, length, rng }.apply(fault).await
        }
    });
    let (outcome, ()) = tokio::join!(try_join_all(faults.collect::<Vec<_>>()), sleep(STORM));
    outcome?;

    if let Some(Sabotage::LyingDisks) = sabotage {
        world.servers.iter().for_each(Server::crash);
        for server in &world.servers {
            // Clients are told to start afresh, but no event is excused.
            let Loss { until, .. } = server.rewind_disk(world.founded + STORM / 2)?;
            server.losses.borrow_mut().push(Loss { from: until, until });
            server.start().await?;
        }
    }
    Ok(())
}

struct Strike<'a> {
    world: &'a World,
    server: &'a Server,
    length: Duration,
    rng: StdRng,
}

impl Strike<'_> {
    async fn apply(mut self, fault: Fault) -> Result<()> {
        let (world, server, length) = (self.world, self.server, self.length);
        // The room would be lost with it, or plain peers that it forgot would never remind it.
        let has_plain = world.servers.iter().any(|server| server.manner != Manner::Wade);
        let is_spared = server.host == FOUNDER
            && (fault == Fault::EmptyDisk
                || matches!(fault, Fault::OldDisk | Fault::LossAfterIsolation) && has_plain);
        let fault = if is_spared { Fault::Crash } else { fault };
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
            Fault::LossAfterIsolation => {
                let members = world.people.iter().filter(|it| !it.joins.borrow().is_empty());
                let members = members.map(|member| member.client.host);
                let others = Vec::from_iter(members.filter(|&host| host != server.host));
                let cut = now();
                self.length = length.max(STORM / 2);
                self.afflict_both_ways(&[server.host], &others, Trouble::Blocked);
                sleep((STORM / 2).mul_f64(self.rng.random())).await;
                self.length = length;
                let is_emptied = server.host != FOUNDER && self.rng.random();
                return self.reboot(Some(if is_emptied { Duration::ZERO } else { cut })).await;
            }
        }
        sleep(length).await;
        Ok(())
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
