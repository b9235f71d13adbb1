//! Making a run last until its joiners' interim flags have ended.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use wade_lab_check::history::Time;
use wade_lab_faults::HostId;
use wade_lab_room::{DeadKeys, Fate};

use super::{Lab, joiner::GIVE_UP, stages::TICK};
use crate::{
    machines::Machines,
    plan::{Blow, Mishap, Plan},
};

/// How long into the load a moderator's server is first gone for good, unless a notary has its key.
pub(super) fn key_lost_after(plan: &Plan) -> Option<Duration> {
    let (servers, room) = (&plan.scenario.servers, &plan.room);
    if servers.federation.get("trust_witnesses") == Some(&true.into()) {
        return None;
    }
    let mut powerful = room.servers().iter().filter(|server| !server.moderators.is_empty());
    if servers.notary && room.spec().dead_keys != DeadKeys::Nobody {
        return None;
    }
    if powerful.any(|server| server.fate != Fate::Alive) {
        return Some(Duration::ZERO);
    }
    let has_power = |host: HostId| {
        room.server(&plan.cast[host].name).is_some_and(|it| !it.moderators.is_empty())
    };
    let losses = plan.faults.iter().filter(|fault| match fault.blow {
        Blow::Server(host, Mishap::Destroy) => has_power(host),
        Blow::BusiestUplinks(_, Mishap::Destroy) => true,
        _ => false,
    });
    losses.map(|fault| fault.at).min().filter(|_| !servers.notary)
}

/// When each joiner here got in whose flag stands, and has no excuse.
fn flagged(lab: &Lab) -> impl Iterator<Item = Time> {
    let lost = lab.arrivals.key_lost_at.get().copied().unwrap_or(Time::NEVER);
    lab.arrivals.all().into_iter().filter_map(move |(host, arrival)| {
        arrival
            .joined
            .filter(|_| lab.observers.is_interim(host) && arrival.turned_full < Some(lost))
    })
}

/// Whether a flag stands that could still meet the scenario's aim, which is for a room under load.
pub(super) fn needs_load(lab: &Lab) -> bool {
    let aim = lab.plan.scenario.aims.unflagged_within_ms.map(Duration::from_millis);
    aim.is_some_and(|aim| flagged(lab).any(|joined| lab.recorder.now() < joined + aim))
}

/// Waits until no joiner's flag stands, or it has had both its ten minutes and the settling timeout.
pub(super) async fn wait(lab: &Lab, machines: &mut Machines) -> Result<()> {
    let task = lab.progress.task("Flags", None);
    let at_least = lab.recorder.now() + lab.plan.scenario.settling_timeout;
    loop {
        let has_time = |&joined: &Time| lab.recorder.now() < at_least.max(joined + GIVE_UP);
        let each = machines.exchange(flagged(lab).filter(has_time).count()).await?;
        match each.into_iter().sum() {
            0_usize => return Ok(()),
            left => task.show(format!("{left} joiners whose state is interim")),
        }
        sleep(TICK).await;
    }
}
