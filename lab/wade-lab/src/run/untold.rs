//! Finds what a server has put into `/messages` without telling its running client.
//!
//! A client scrolls back only from a `limited` sync. So whatever `/messages` has after the last of
//! those must have been in a timeline (ruling 15).

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use wade_lab_check::history::{Failure, Id, Untold};

use super::Lab;
use crate::node::Node;

const SERVERS_AT_ONCE: usize = 16;
/// A late message may wait five seconds for its `limited` sync.
const GRACE: Duration = Duration::from_secs(8);

/// The clients must still be following.
pub(super) async fn record(lab: &Lab) {
    let search = async |node: &Arc<Node>| {
        let token = lab.ledger.last_gap(node.part.id)?;
        let (events, failure) = match unsynced_after(lab, node, &token).await {
            Ok(events) if events.is_empty() => return None,
            Ok(events) => (events, None),
            Err(failure) => (Vec::new(), Some(failure.to_string())),
        };
        Some((node.clone(), token, Untold { server: node.name(), events, failure }))
    };
    let found = stream::iter(lab.survivors()).map(search).buffer_unordered(SERVERS_AT_ONCE);
    let found: Vec<_> = found.filter_map(std::future::ready).collect().await;
    if !found.is_empty() {
        sleep(GRACE).await;
    }
    for (node, token, untold) in found {
        if lab.ledger.last_gap(node.part.id) == Some(token) {
            lab.recorder.record(untold);
        }
    }
}

/// The events after `token` in `/messages` that no timeline has had so far.
async fn unsynced_after(lab: &Lab, node: &Node, token: &str) -> Result<Vec<Id>, Failure> {
    let (host, user) = (node.part.id, node.first_user());
    let (mut events, mut from) = (Vec::new(), token.to_owned());
    if !lab.ledger.has_more_than_it_synced(host) {
        return Ok(events);
    }
    loop {
        let page = user.messages_after(&from).await?;
        let ids = page.chunk.iter().map(|event| Id::of(&event.event_id));
        events.extend(ids.filter(|&id| !lab.ledger.has_synced(host, id)));
        match page.end {
            Some(end) if end != from => from = end,
            _ => return Ok(events),
        }
    }
}
