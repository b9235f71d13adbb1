//! What the history says about the run itself.

use std::{collections::BTreeSet, thread};

use anyhow::Result;
use rayon::prelude::*;
use wade_lab_check::history::{Id, KnownState, Machine, Room, Run, Server, ServerKind};
use wade_lab_faults::{LINK_MODEL_OMITS, SERVER_MODEL_OMITS};

use super::{Lab, retention, setup::ROOM_FILE};
use crate::{machines::Machines, plan::Role, scenario::Size};

pub(super) fn record_cast(lab: &Lab, machines: &Machines) {
    let Lab { plan, recorder, .. } = lab;
    recorder.record(Machine {
        name: format!("machine {}", lab.machine),
        cores: thread::available_parallelism().map_or(1, usize::from),
        clock_error_us: machines.clock_error.as_micros() as u64,
    });
    if !lab.leads() {
        return;
    }
    for part in plan.cast.all() {
        let kind = match part.role {
            Role::Resident | Role::Founder => ServerKind::Founder,
            Role::Joiner => ServerKind::Joiner,
            Role::StandIn => ServerKind::StandIn,
            Role::Dead => ServerKind::Dead,
        };
        recorder.record(Server { name: part.name.to_string(), kind });
    }
    let spec = plan.room.spec();
    recorder.record(Room {
        id: plan.room.id().to_string(),
        version: spec.version.to_string(),
        file: Some(ROOM_FILE.into()),
        history_messages: plan.scenario.room.history_messages.unwrap_or(spec.recent_messages)
            as u64,
    });
    let mut cited = BTreeSet::from_iter(plan.room.heads());
    if plan.scenario.load.old_parent_messages > 0.0 {
        cited.extend(plan.room.old_parents());
    }
    cited.par_iter().for_each(|head| {
        let state = plan.room.state_after(head).unwrap_or_default();
        let state = recorder.set(state.iter().map(|id| Id::of(id.as_str())));
        recorder.record(KnownState { after: Id::of(head.as_str()), state });
    });
}

/// Fails if the lab itself spoiled the run.
pub(super) async fn record_run(lab: &Lab, machines: &mut Machines, overhead: String) -> Result<()> {
    lab.network.check()?;
    let tally = lab.stand_ins.tally();
    let faulty = tally.invalid + tally.rejected + tally.unauthenticated + tally.bounced;
    if let Some(last) = tally.last_complaint.filter(|_| faulty + tally.dropped > 0) {
        lab.progress.warn(format!(
            "Stand-ins met {} invalid and {} unauthorized events and {} badly signed requests. \
             Of their own events {} were refused and {} dropped. The last complaint: {last}",
            tally.invalid, tally.rejected, tally.unauthenticated, tally.bounced, tally.dropped,
        ));
    }
    lab.progress.say(&overhead);
    let remarks = machines.exchange([vec![overhead], lab.progress.remarks()].concat()).await?;
    if !lab.leads() {
        return Ok(());
    }

    let scenario = &lab.plan.scenario;
    let size = match scenario.servers.size {
        Size::Small => "Each real server has 2 cores, 1 GiB and 100 Mbit/s, 80 ms from its peers.",
        Size::TwoCores => "Each real server has 2 cores and 1 GiB, and no limit is put on links.",
        Size::Unlimited => "No limit is put on cores, memory or links.",
    };
    let fsync = scenario.servers.fsync.map(|time| {
        format!("Each fsync takes {time:?} and flushes nothing, as if no disk were shared.")
    });
    let notary = scenario.servers.notary.then(|| "One stand-in is trusted as a notary.".to_owned());
    let replicated = scenario.servers.replicated.then(|| {
        "The first resident is replicated, and the costs under its name are its load balancer's."
            .to_owned()
    });
    let cores = scenario.servers.joiner_cores.map(|it| format!("Cores for each joiner: {it}."));
    let uplink =
        scenario.servers.uplink_mbit.map(|it| format!("Uplinks have {it} Mbit/s instead."));
    let conditions =
        [Some(size.to_owned()), cores, uplink, fsync, notary, replicated].into_iter().flatten();
    let left_out = LINK_MODEL_OMITS.iter().chain(SERVER_MODEL_OMITS);
    lab.recorder.record(Run {
        scenario: scenario.name.clone(),
        description: scenario.description.clone(),
        seed: scenario.seed,
        build: lab.build.clone(),
        conditions: conditions.chain(remarks.concat()).collect(),
        aims: scenario.aims,
        retention: retention::policy(&lab.plan),
        key_lost_at: lab.arrivals.key_lost_at.get().copied(),
        left_out: left_out.map(ToString::to_string).collect(),
    });
    Ok(())
}
