//! The last look: what each real server holds, and the PDU of every event for the checker's oracle.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use ruma::{CanonicalJsonObject, signatures::content_hash};
use serde::Deserialize;
use wade_lab_check::history::{Audit, Id};

use super::{Lab, ledger::Unseen, retention, scroll::page_back};
use crate::{machines::Machines, node::Node};

/// Each answer to `/state` is tens of megabytes at full size.
const SERVERS_AT_ONCE: usize = 16;
const EVENTS_AT_ONCE: usize = 8;

pub(super) async fn audit(lab: &Lab, machines: &mut Machines, unseen: &Unseen) -> Result<()> {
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

    let task = lab.progress.task("Auditing servers", Some(lab.survivors().count()));
    let each = async |node: &Arc<Node>| {
        let unseen = unseen.get(&node.part.id).cloned().unwrap_or_default();
        lab.recorder.record(audit_server(lab, node, &events, unseen).await);
        task.advance();
    };
    stream::iter(lab.survivors()).for_each_concurrent(SERVERS_AT_ONCE, each).await;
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

/// Records one PDU from the first server that has it, whole if possible, and returns its parents.
async fn fetch(lab: &Lab, event_id: &str) -> Option<Vec<String>> {
    #[derive(Deserialize)]
    struct Links {
        prev_events: Vec<String>,
    }

    let mut best = None;
    for node in lab.survivors() {
        if let Some(pdu) = lab.peer.event(&node.part, event_id).await
            && is_whole(best.insert(pdu).get()) == Some(true)
        {
            break;
        }
    }
    let pdu = best?;
    lab.recorder.pdu(Id::of(event_id), &pdu);
    serde_json::from_str(pdu.get()).ok().map(|Links { prev_events }| prev_events)
}

/// Whether a PDU has the content that its hash is of. `None` if it is malformed.
fn is_whole(pdu: &str) -> Option<bool> {
    let pdu: CanonicalJsonObject = serde_json::from_str(pdu).ok()?;
    let claimed = pdu.get("hashes")?.as_object()?.get("sha256")?.as_str()?;
    Some(content_hash(&pdu).ok()?.encode() == claimed)
}

async fn audit_server(
    lab: &Lab,
    node: &Node,
    events: &BTreeSet<String>,
    mut lacking: HashSet<Id>,
) -> Audit {
    let (recorder, user) = (&lab.recorder, node.first_user());
    let at = recorder.now();
    // Paging back makes a server fetch what it lacks, so what it never showed is asked for first.
    let early = served(lab, node, events.iter().filter(|id| lacking.contains(&Id::of(id)))).await;
    lacking.retain(|id| !early.contains(id));
    let (state, contents) = match user.state_with_contents().await {
        Ok((ids, contents)) => (Ok(recorder.set(ids)), Some(recorder.set(contents))),
        Err(failure) => (Err(failure), None),
    };
    // No new event is dropped, so if it still lacks the rest, it held the same ones throughout.
    let rest = events.iter().filter(|id| lacking.contains(&Id::of(id)));
    let taken_in_meanwhile = served(lab, node, rest).await.len();
    let (shown, scroll) = page_back(async |from| user.messages(from).await, events).await;
    let shown = &shown - &lacking;
    let is_open =
        |id: &&String| [&shown, &early, &lacking].iter().all(|set| !set.contains(&Id::of(id)));
    // Whether what a sync showed was allowed to expire is for the checker to say.
    let expires = retention::applies_to(&lab.plan, node);
    let may_have_expired = |id| expires && lab.ledger.has_synced(node.part.id, Id::of(id));
    let open = events.iter().filter(is_open).filter(|id| !may_have_expired(id));
    let late = served(lab, node, open).await;
    let served = recorder.set(early.difference(&shown).copied().chain(late));
    Audit {
        server: node.name(),
        at,
        state,
        contents,
        taken_in_meanwhile,
        shown: recorder.set(shown),
        scroll,
        served,
    }
}

/// Those of `events` that a server serves whole. A redacted copy has the same ID, but not the
/// content, and counts only in a room that hides its history.
pub(super) async fn served(
    lab: &Lab,
    node: &Node,
    events: impl Iterator<Item = &String>,
) -> HashSet<Id> {
    let whole = async |id: &String| {
        let pdu = lab.peer.event(&node.part, id).await?;
        (is_whole(pdu.get())? || lab.plan.scenario.hides_history()).then(|| Id::of(id))
    };
    let answers = stream::iter(events).map(whole).buffer_unordered(EVENTS_AT_ONCE);
    answers.filter_map(std::future::ready).collect().await
}
