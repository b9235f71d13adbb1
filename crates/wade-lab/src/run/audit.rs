//! The last look: what each real server holds, and the PDU of every event for the checker's oracle.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use wade_lab_check::history::{Audit, Id, Question};

use super::Lab;
use crate::{client::User, machines::Machines, node::Node};

/// Each answer to `/state` is tens of megabytes at full size.
const SERVERS_AT_ONCE: usize = 16;
const EVENTS_AT_ONCE: usize = 8;

pub(super) async fn audit(lab: &Lab, machines: &mut Machines) -> Result<()> {
    let seen = machines.exchange(lab.ledger.event_ids()).await?;
    let of_the_run = |id: &String| !lab.plan.room.holds(id);
    let mut events: BTreeSet<_> = seen.into_iter().flatten().filter(of_the_run).collect();

    // The leader fetches what it can, and then everybody tries for what is left.
    let task = lab.progress.task("Collecting events", None);
    let mut wanted = if lab.machine == 0 { events.clone() } else { BTreeSet::new() };
    for _ in 0..2 {
        let harvest = collect(lab, wanted).await;
        wanted = BTreeSet::new();
        for (found, missing) in machines.exchange(harvest).await? {
            events.extend(found);
            wanted.extend(missing);
        }
    }
    drop(task);

    let task = lab.progress.task("Auditing servers", Some(lab.nodes.len()));
    let each = async |node: &Arc<Node>| {
        lab.recorder.record(audit_server(lab, node, &events).await);
        task.advance();
    };
    stream::iter(lab.nodes.values()).for_each_concurrent(SERVERS_AT_ONCE, each).await;
    Ok(())
}

/// Records the PDUs of `wanted` and of their ancestors. Returns the events that it came across, and
/// those that no server here would serve.
async fn collect(lab: &Lab, mut wanted: BTreeSet<String>) -> (BTreeSet<String>, Vec<String>) {
    let (mut tried, mut missing) = (BTreeSet::new(), Vec::new());
    while !wanted.is_empty() {
        tried.extend(wanted.iter().cloned());
        let lacking = wanted.into_iter().filter(|id| !lab.recorder.has_pdu(Id::of(id)));
        let fetches = stream::iter(lacking).map(async |id| (fetch(lab, &id).await, id));
        let fetched: Vec<_> = fetches.buffer_unordered(EVENTS_AT_ONCE).collect().await;
        wanted = BTreeSet::new();
        for (parents, id) in fetched {
            let is_new = |id: &String| !tried.contains(id) && !lab.plan.room.holds(id);
            match parents {
                Some(parents) => wanted.extend(parents.into_iter().filter(is_new)),
                None => missing.push(id),
            }
        }
    }
    (tried, missing)
}

/// Records one PDU from the first server that has it, and returns its parents.
async fn fetch(lab: &Lab, event_id: &str) -> Option<Vec<String>> {
    #[derive(Deserialize)]
    struct Links {
        prev_events: Vec<String>,
    }

    for node in lab.nodes.values() {
        if let Some(pdu) = lab.peer.event(&node.part, event_id).await {
            lab.recorder.pdu(Id::of(event_id), &pdu);
            return serde_json::from_str(pdu.get()).ok().map(|Links { prev_events }| prev_events);
        }
    }
    None
}

async fn audit_server(lab: &Lab, node: &Node, events: &BTreeSet<String>) -> Audit {
    let (recorder, user) = (&lab.recorder, node.first_user());
    let at = recorder.now();
    let state = user.ask(&Question::State).await.map(|listing| recorder.set(listing.ids));
    let shown = page_back(&user, events).await;
    let hidden = stream::iter(events.iter().filter(|id| !shown.contains(&Id::of(id))));
    let served = hidden.map(async |id| lab.peer.event(&node.part, id).await.map(|_| Id::of(id)));
    let served: Vec<_> = served.buffer_unordered(EVENTS_AT_ONCE).collect().await;
    let (shown, served) = (recorder.set(shown), recorder.set(served.into_iter().flatten()));
    Audit { server: node.name(), at, state, shown, served }
}

/// The run's events in `/messages`, as far back as the first page that has none.
async fn page_back(user: &User, events: &BTreeSet<String>) -> HashSet<Id> {
    let (mut shown, mut from) = (HashSet::new(), None);
    while let Ok(page) = user.messages(from.as_deref()).await {
        let before = shown.len();
        let ours = page.chunk.iter().filter(|event| events.contains(&event.event_id));
        shown.extend(ours.map(|event| event.id()));
        from = page.end;
        if from.is_none() || shown.len() == before {
            break;
        }
    }
    shown
}
