//! Servers with a disk budget. The audit comes too late for their old events, so those that no sync
//! shows are asked for during the run. Only events that were made on this machine are.

use std::{mem, sync::Arc, time::Duration};

use futures_util::future::join_all;
use humantime_serde::re::humantime::parse_duration;
use tokio::time::sleep;
use wade_lab_check::history::{Id, Retention, SpotCheck, Time};

use super::{Lab, audit, ledger::Made};
use crate::{
    node::Node,
    plan::{Plan, Role},
};

/// How often a server is asked within the time for which it must keep an event.
const CHECKS: u32 = 4;
/// An event that is made this long before a join returns may descend from it, and so be owed.
const JOINING: Duration = Duration::from_secs(3);

/// `None` unless the scenario states both a budget and a minimum age. Nothing may expire then.
pub(super) fn policy(plan: &Plan) -> Option<Retention> {
    let settings = &plan.scenario.servers.retention;
    let budget_mib = u64::try_from(settings.get("disk_budget_mib")?.as_integer()?).ok()?;
    let at_least = parse_duration(settings.get("messages_at_least")?.as_str()?).ok()?;
    let parts = plan.cast.all().filter(|it| it.role.is_real() && it.role != Role::Resident);
    let servers = parts.map(|part| part.name.to_string()).collect();
    Some(Retention { servers, disk_budget_bytes: budget_mib << 20, at_least })
}

pub(super) fn applies_to(plan: &Plan, node: &Node) -> bool {
    policy(plan).is_some_and(|policy| policy.servers.contains(&node.name()))
}

pub(super) async fn check_in_time(lab: Arc<Lab>) {
    let Some(Retention { at_least, .. }) = policy(&lab.plan) else { return };
    let watch = async |node: &Arc<Node>| {
        let (mut taken, mut latest, mut unseen) = (0, Vec::new(), Vec::new());
        loop {
            sleep(at_least / CHECKS).await;
            // The latest are left for a round, in which nearly all will be shown.
            let new = lab.ledger.made_after(taken);
            taken += new.len();
            unseen.extend(mem::replace(&mut latest, new));
            // A server that is behind gets an event late, so each is asked for until it turns up.
            let joined = joined_at(&lab, node);
            unseen.retain(|made| made.due + JOINING >= joined);
            unseen.retain(|made| !lab.ledger.has_had(node.part.id, made.id));
            ask(&lab, node, &unseen).await;
        }
    };
    join_all(lab.nodes.values().filter(|node| applies_to(&lab.plan, node)).map(watch)).await;
}

/// When a server came into the room.
fn joined_at(lab: &Lab, node: &Node) -> Time {
    let arrival = lab.arrivals.all().into_iter().find(|(host, _)| *host == node.part.id);
    arrival.map_or(Time(0), |(_, arrival)| arrival.joined.unwrap_or(Time::NEVER))
}

async fn ask(lab: &Lab, node: &Node, events: &[Made]) {
    let mut event_ids = lab.ledger.whole_ids(events.iter().map(|made| made.id));
    let served = audit::served(lab, node, event_ids.iter()).await;
    event_ids.retain(|id| served.contains(&Id::of(id)));
    let (user, mut shown) = (node.first_user(), Vec::new());
    for event_id in &event_ids {
        shown.extend(user.event(event_id).await.is_ok().then(|| Id::of(event_id)));
    }
    lab.ledger.served(node.part.id, &served);
    let (server, at, served) = (node.name(), lab.recorder.now(), Vec::from_iter(served));
    lab.recorder.record(SpotCheck { server, at, served, shown });
}
