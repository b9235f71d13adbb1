//! Asking the witnesses which of our users are out, while events are missing (ruling 37).
//!
//! A message is soon shown past a missing parent, or one whose key is slow, and that parent may be its reader's ban.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time;
use wade_graph::EventHash;
use wade_keys::Witnesses;
use wade_protocol::{Extension, present};
use wade_resync::failure::Result;
use wade_rooms::{LogIndex, NeededAs, ReportedRemoval, Room, Status, View};

use super::Shared;

/// Most parents are only overtaken, and come within this time. The rest of a message's shortest wait is for the answer.
const OVERTAKEN: Duration = Duration::from_millis(200);
/// Any member can keep a parent missing, so the pause doubles until none is.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const ASKED: usize = 2;
/// How many of the missing events are looked at.
const EXAMINED: usize = 32;

fn missing_parents(status: &Status) -> impl Iterator<Item = &OwnedEventId> {
    let examined = if status.pending > 0 && status.is_comparable() { EXAMINED } else { 0 };
    status
        .missing
        .iter()
        .take(examined)
        .filter(|(_, it)| it.needed_as != NeededAs::Hole)
        .map(|it| it.0)
}

pub(super) async fn ask_while_events_are_missing(room: Room, shared: Arc<Shared>) {
    let mut pause = SHORTEST_PAUSE;
    loop {
        room.until(|status| missing_parents(status).next().is_some()).await;
        let earlier = room.status();
        time::sleep(OVERTAKEN).await;
        let missing = room.status().missing;
        if !missing_parents(&earlier).any(|id| missing.contains_key(id)) {
            pause = SHORTEST_PAUSE;
            continue;
        }
        let witnesses = Witnesses::of(&room).await;
        let able = witnesses.iter().flat_map(Witnesses::all).filter(|&it| {
            *it != shared.us && shared.peer_clients.keys.shares(it, Extension::Present)
        });
        let answers = join_all(able.take(ASKED).map(|witness| ask(&room, &shared, witness))).await;
        for failure in answers.into_iter().filter_map(Result::err) {
            tracing::debug!(room = %room.id(), "a witness did not say who is out: {failure}");
        }
        let is_over = room.until(|status| missing_parents(status).next().is_none());
        pause = match time::timeout(pause, is_over).await {
            Ok(_) => SHORTEST_PAUSE,
            Err(_) => LONGEST_PAUSE.min(2 * pause),
        };
    }
}

async fn ask(room: &Room, shared: &Shared, witness: &OwnedServerName) -> Result<()> {
    let source = shared.peer_clients.source(room, witness.clone());
    // No message follows the last row that there can be.
    let request =
        present::Request { from: Some(LogIndex::MAX), ..source.request_for_the_present().await? };
    let removals = unknown_among(room, witness, source.present(request).await?.removals).await?;
    if !removals.is_empty() {
        room.report_removals(removals).await?;
    }
    Ok(())
}

/// Those of the `removals` from `peer` that our state cannot account for. A mere member's word silences nobody.
pub(super) async fn unknown_among(
    room: &Room,
    peer: &OwnedServerName,
    removals: Vec<ReportedRemoval>,
) -> Result<Vec<ReportedRemoval>> {
    if removals.is_empty() {
        return Ok(removals);
    }
    let peer = peer.clone();
    let sift = move |view: &View| {
        let most = if view.is_witness(&peer)? { ReportedRemoval::MOST + 1 } else { 0 };
        let mut unknown = Vec::new();
        for removal in removals.into_iter().take(most) {
            let hash = removal.event_id.as_deref().and_then(EventHash::of);
            if !hash.map_or(Ok(false), |it| view.is_in_graph(it))? {
                unknown.push(removal);
            }
        }
        Ok(unknown)
    };
    room.read(sift).await
}
