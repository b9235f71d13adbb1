//! Comparing many rooms with one peer in one request.
//!
//! Nearly every round finds that nothing differs. So a round that follows closely on another with the
//! same peer waits for company, and all of those are first compared by digest. Only a room that is
//! not found level there goes on to swap its heads (journal/many-rooms.md).

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName, serde::Base64};
use sha2::{Digest, Sha256};
use tokio::{sync::oneshot, time};
use wade_graph::EventHash;
use wade_protocol::{
    Extension,
    head_digests::{MAX_ROOMS, Request},
};
use wade_resync::peer_client::{MAX_HEADS, TEMPLATE_LIMITS};
use wade_rooms::{Access, Result, Room, TipCursor, View};
use wade_tasks::spawn;

use super::Shared;

/// It is shorter than any pause between rounds, so a room never waits because of its own.
const GATHERING: Duration = Duration::from_secs(1);
const DIGEST_BYTES: usize = 16;

/// A room, and the way to tell its round that it is level.
type Waiting = (Room, oneshot::Sender<()>);

/// The rounds that wait, for each peer that we have just compared with.
#[derive(Default)]
pub(super) struct Gatherings(Mutex<HashMap<OwnedServerName, Vec<Waiting>>>);

/// Stands for all that we would name to `peer` by swapping heads. `None` if either of us is out of
/// the room, or if there is more than one swap names.
pub fn digest_for(view: &View, peer: &ServerName) -> Result<Option<Base64>> {
    let status = view.status();
    if status.local_members == 0
        || !status.destinations.contains(peer)
        || !matches!(view.access(peer)?, Access::Member)
        || status.heads.len() > MAX_HEADS
        || status.tips.iter().nth(MAX_HEADS).is_some()
        || !view.spare_tips(TipCursor::default())?.is_empty()
    {
        return Ok(None);
    }
    let mut hasher = Sha256::new();
    for events in [view.hashes(status.heads.iter().copied())?, status.tips.iter().collect()] {
        let mut ids = Vec::from_iter(events.iter().map(EventHash::event_id));
        ids.sort();
        ids.iter().for_each(|id| hasher.update(id.as_bytes()));
        hasher.update(b"\n");
    }
    Ok(Some(Base64::new(hasher.finalize()[..DIGEST_BYTES].to_vec())))
}

/// Whether `room` has been found level with `peer`, in the company of other rooms.
pub(super) async fn is_level(shared: &Arc<Shared>, room: &Room, peer: &OwnedServerName) -> bool {
    if !shared.peer_clients.keys.shares(peer, Extension::HeadDigests) {
        return false;
    }
    let (tell, level) = oneshot::channel();
    {
        let mut gatherings = shared.gatherings.0.lock();
        let Some(waiting) = gatherings.get_mut(peer) else {
            gatherings.insert(peer.clone(), Vec::new());
            spawn(gather(shared.clone(), peer.clone()));
            return false;
        };
        waiting.push((room.clone(), tell));
    }
    level.await.is_ok()
}

async fn gather(shared: Arc<Shared>, peer: OwnedServerName) {
    loop {
        time::sleep(GATHERING).await;
        let mut gatherings = shared.gatherings.0.lock();
        match gatherings.get_mut(&peer).map(mem::take).unwrap_or_default() {
            none if none.is_empty() => return drop(gatherings.remove(&peer)),
            // Swapping its heads costs no more.
            one if one.len() == 1 => {}
            many => drop(spawn(compare(shared.clone(), peer.clone(), many))),
        }
    }
}

/// After any failure the rounds go on by themselves.
async fn compare(shared: Arc<Shared>, peer: OwnedServerName, mut waiting: Vec<Waiting>) {
    while !waiting.is_empty() {
        let (mut rooms, mut tells) = (Vec::new(), HashMap::new());
        for (room, tell) in waiting.drain(..waiting.len().min(MAX_ROOMS)) {
            let server = peer.clone();
            if let Ok(Some(digest)) = room.read(move |view| digest_for(view, &server)).await {
                tells.insert(rooms.len(), tell);
                rooms.push((room.id().to_owned(), digest));
            }
        }
        if rooms.is_empty() {
            continue;
        }
        let _turn = shared.asking.acquire().await;
        let transport = &shared.peer_clients.transport;
        match transport.send_within(&peer, Request::new(rooms), TEMPLATE_LIMITS).await {
            Ok(answer) => {
                let level = answer.level.iter().filter_map(|place| tells.remove(place));
                level.for_each(|tell| _ = tell.send(()));
            }
            Err(error) => return tracing::debug!(%peer, "rooms were not compared at once: {error}"),
        }
    }
}
