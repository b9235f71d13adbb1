//! What stands in for the [feed](super::feed) when the resident is plain.
//!
//! The first events that are pushed to a newcomer in a busy room lack hundreds of ancestors. The
//! usual search follows them a few at a time, and waits for new servers' keys at every step. This
//! follows them by the hundred, and looks for the keys meanwhile.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use ruma::{OwnedEventId, OwnedServerName, api::federation::backfill::get_backfill};
use tokio::time;
use wade_graph::{Body, Unverified};
use wade_keys::{
    Route, WayIn,
    verify::{parse, usable},
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_resync::peer_client::PeerClients;
use wade_rooms::{Arrival, NeededAs, Room, Status};
use wade_tasks::{joined, spawn};

/// In a room with fewer servers the usual search will do, and plain peers expect no other (ruling 10).
pub(super) const FEWEST_SERVERS: usize = 100;

/// If nothing has lacked a parent by then, the room is not busy.
const FIRST_PUSHES: Duration = Duration::from_secs(5);
/// As many as Synapse serves.
const EVENTS: u32 = 100;
/// They go in the URL.
const MAX_STARTING_POINTS: usize = 20;
const MAX_PAGES: usize = 16;

pub(super) async fn sweep(peer_clients: PeerClients, room: Room, resident: OwnedServerName) {
    let Some(status) = once_parents_are_wanted(&room).await else { return };
    let unseen =
        wanted_parents(&status).map(|id| (status.join_boundary.depth, id.clone())).collect();
    let walk = Walk {
        peer_clients: peer_clients.clone(),
        room: room.clone(),
        resident: resident.clone(),
        unseen,
        seen: [].into(),
    };

    let verify = |events| {
        let (verifier, way) =
            (peer_clients.verifier.clone(), WayIn::new(Route::JoinFeed, &room, &resident));
        joined(spawn(async move { verifier.verify(&way, events).await }))
    };
    let pages = stream::unfold(walk, Walk::next_page).take(MAX_PAGES);
    let mut pages = Box::pin(pages.map(verify).buffered(MAX_PAGES));
    while let Some(page) = pages.next().await {
        // Clients are shown an event once, so the usual search first tries for a better copy.
        let events = page.into_iter().filter_map(usable).filter(|it| it.body() == Body::Intact);
        let events = Vec::from_iter(events);
        tracing::debug!(events = events.len(), "a page of the events beside the join");
        if room.receive(events, resident.clone(), Arrival::Fetched).await.is_err() {
            return;
        }
    }
}

/// `None` if the room is not busy.
pub(super) async fn once_parents_are_wanted(room: &Room) -> Option<Status> {
    let lacks_parents = room.until(|status| wanted_parents(status).next().is_some());
    time::timeout(FIRST_PUSHES, lacks_parents).await.ok()
}

/// Leaves out the join's own, which are always lacking.
fn wanted_parents(status: &Status) -> impl Iterator<Item = &OwnedEventId> {
    let join = status.resync.as_ref().map(|resync| &resync.join);
    let wants = status.missing.iter();
    wants
        .filter(move |(_, want)| want.needed_as == NeededAs::Parent && Some(&want.cited_by) != join)
        .map(|(id, _)| id)
}

struct Walk {
    peer_clients: PeerClients,
    room: Room,
    resident: OwnedServerName,
    /// Each with about its depth.
    unseen: BTreeSet<(u64, OwnedEventId)>,
    seen: HashSet<OwnedEventId>,
}

impl Walk {
    /// The next events, newest first, down to the boundary events of the join.
    async fn next_page(mut self) -> Option<(Vec<Unverified>, Self)> {
        self.unseen.retain(|(_, id)| !self.seen.contains(id));
        let deepest = self.unseen.iter().rev().map(|(_, id)| id.clone());
        let from = BTreeSet::from_iter(deepest.take(MAX_STARTING_POINTS));
        let from = Some(Vec::from_iter(from)).filter(|from| !from.is_empty())?;
        let (version, room) = (self.room.version(), self.room.id().to_owned());
        let request = get_backfill::v1::Request::new(room.clone(), from, EVENTS.into());
        let mut pdus = usable(
            self.peer_clients
                .transport
                .send_within(&self.resident, request, Limits::up_to(sizes::PAGE_ANSWER))
                .await,
        )?
        .pdus;
        pdus.truncate(EVENTS as usize);
        let parse = move |json: Box<_>| usable(parse(version, &room, &json));
        let events = self.peer_clients.verifier.map(pdus, parse).await.into_iter().flatten();

        let horizon = self.room.status().join_boundary;
        let new = Vec::from_iter(events.filter(|event| self.seen.insert(event.id().to_owned())));
        for event in &new {
            // Its signature is still to be checked, so this decides only what we ask for.
            let claim = event.claimed();
            if !horizon.is_after(claim) {
                self.unseen
                    .extend(claim.prev_events().iter().map(|id| (claim.depth(), id.clone())));
            }
        }
        (!new.is_empty()).then_some((new, self))
    }
}
