//! The routes by which events reach us, and what each of them demands of an event.

use std::time::Duration;

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::time::Instant;
use wade_graph::Unverified;
use wade_rooms::{Room, Rooms};

use crate::{
    Witnesses,
    key_ring::{Asker, KeyUse},
};

/// Every way in which a peer can give us an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// `PUT /send`.
    Transaction,
    /// A neighbour's gossip stream.
    Gossip,
    /// Events that we are asked to deliver for another server.
    Delegation,
    /// What a repair round shows that we have missed.
    Repair,
    /// A pushed event that had to wait for a key.
    KeyQueue,
    /// `/event`, `/event_auth` and `/get_missing_events`, for events that a room lacks.
    MissingEvents,
    /// Another copy of an event that we hold, for its content or for its signature.
    BetterCopy,
    /// The member event of an invite, a join, a knock or a leave.
    Handshake,
    /// The state and auth chain in the answer to `send_join`.
    JoinAnswer,
    /// The events beside our join, from a Wade resident's feed or a plain one's `/backfill`.
    JoinFeed,
    /// The events of the state at our join, from `/state` or one by one.
    StateAtJoin,
    /// The same, in the chunks of a state snapshot.
    Snapshot,
    /// The events of any other state that a peer supplies.
    State,
    /// History from before our join.
    Backfill,
}

impl Route {
    /// How long its events wait for missing keys.
    fn key_timeout(self) -> Duration {
        match self {
            // A join does not wait for dead servers. This is time enough for a cold request.
            Self::JoinAnswer => Duration::from_millis(400),
            // Later events are waiting behind these, and the key queue will try again.
            Self::Transaction | Self::Gossip | Self::Delegation | Self::Repair => {
                Duration::from_secs(1)
            }
            // So they are here, and whatever is left out is fetched again.
            Self::JoinFeed => Duration::from_secs(1),
            // A user is waiting, and whatever is left out is fetched again.
            Self::Backfill => Duration::from_secs(3),
            // Only these events are waiting, so they can outlast a whole search.
            Self::KeyQueue | Self::MissingEvents | Self::BetterCopy | Self::Handshake => {
                Duration::from_secs(20)
            }
            // It is for a whole state, whose events need many searches.
            Self::StateAtJoin | Self::Snapshot | Self::State => Duration::from_secs(120),
        }
    }

    /// Whether it brings the state at our join. There an event whose key cannot be had is taken
    /// without proof, and counts unless a witness's state lacks it (ruling 4).
    pub(crate) fn brings_state_at_join(self) -> bool {
        matches!(self, Self::JoinAnswer | Self::StateAtJoin | Self::Snapshot)
    }

    pub(crate) fn key_use(self) -> KeyUse {
        match self {
            // Until we are in the room, its witnesses would be whoever the resident says.
            Self::JoinAnswer | Self::Handshake => KeyUse::FirstHandOnly,
            Self::StateAtJoin | Self::Snapshot | Self::Backfill => KeyUse::OldEvents,
            Self::Transaction
            | Self::Gossip
            | Self::Delegation
            | Self::Repair
            | Self::KeyQueue
            | Self::MissingEvents
            | Self::BetterCopy
            | Self::JoinFeed
            | Self::State => KeyUse::NewEvents,
        }
    }
}

/// One delivery of events: by which route, for which room, and from whom.
#[derive(Clone)]
pub struct WayIn {
    pub(crate) route: Route,
    pub(crate) room_id: OwnedRoomId,
    /// `None` for a room that we are not in.
    pub(crate) room: Option<Room>,
    pub(crate) origin: OwnedServerName,
    /// When its events stop waiting for keys.
    pub(crate) deadline: Instant,
    heeds_acl: bool,
    /// Whether its events were asked for as part of the room's past.
    pub(crate) is_before_our_join: bool,
}

impl WayIn {
    /// For events of `room` that `origin` gives us.
    pub fn new(route: Route, room: &Room, origin: &ServerName) -> Self {
        Self { room: Some(room.clone()), ..Self::outside(route, room.id(), origin) }
    }

    /// Whether its events are the answer to our join, or come from a witness.
    pub fn is_from_a_witness(&self, view: &wade_rooms::View) -> wade_rooms::Result<bool> {
        Ok(self.route == Route::JoinAnswer || view.is_witness(&self.origin)?)
    }

    /// For a room that we are not in, which has no ACL and no witnesses that we know of.
    pub fn outside(route: Route, room: &RoomId, origin: &ServerName) -> Self {
        let (room_id, origin) = (room.to_owned(), origin.to_owned());
        let deadline = Instant::now() + route.key_timeout();
        Self {
            route,
            room_id,
            room: None,
            origin,
            deadline,
            heeds_acl: true,
            is_before_our_join: false,
        }
    }

    /// For a room that we may or may not be in.
    pub fn among(route: Route, rooms: &Rooms, room: &RoomId, origin: &ServerName) -> Self {
        Self { room: rooms.get(room), ..Self::outside(route, room, origin) }
    }

    /// The same, with more time for keys than its route gives.
    pub fn waiting_longer(self, extra: Duration) -> Self {
        Self { deadline: self.deadline + extra, ..self }
    }

    /// The same, with no more than `time` for keys.
    pub fn waiting_at_most(self, time: Duration) -> Self {
        Self { deadline: self.deadline.min(Instant::now() + time), ..self }
    }

    /// The same, for a caller that has waited for the keys already.
    pub fn without_waiting(self) -> Self {
        Self { deadline: Instant::now(), ..self }
    }

    /// The same, for history and for the events of a state that was told at our join.
    pub fn before_our_join(self) -> Self {
        Self { is_before_our_join: true, ..self }
    }

    /// The same, for events that may show the room's state to be made up, and so its ACL too.
    pub fn despite_the_acl(self) -> Self {
        Self { heeds_acl: false, ..self }
    }

    /// Whether its events do not wait for a key that has just been sought in vain. They are fetched again.
    pub(crate) fn waits_once_for_a_server(&self) -> bool {
        matches!(self.route, Route::MissingEvents | Route::Repair) && !self.is_before_our_join
    }

    pub(crate) fn is_during_resync(&self) -> bool {
        self.room.as_ref().is_some_and(|room| room.watch().borrow().resync.is_some())
    }

    /// Our join names its parents, so they were not made up afterwards.
    pub(crate) fn is_parent_of_our_join(&self, event: &Unverified) -> bool {
        let resync = self.room.as_ref().and_then(|room| room.status().resync);
        resync.is_some_and(|it| it.join_parents.iter().any(|id| id == event.id()))
    }

    /// Whether the room's ACL denies the server that gives us the events (Server-Server API,
    /// "Server Access Control Lists"). An ACL that we saw before we left may long have been lifted.
    pub(crate) fn is_banned(&self) -> bool {
        self.room.as_ref().is_some_and(|room| {
            let status = room.watch();
            let status = status.borrow();
            self.heeds_acl && status.is_live() && !status.acl.allows(&self.origin)
        })
    }

    /// Whether `event` is taken without proof if no key verifies it (ruling 4). One that lacks a
    /// signature altogether was never valid anywhere.
    pub(crate) fn takes_unproven(&self, event: &Unverified) -> bool {
        self.route.brings_state_at_join()
            && event.claimed().state_key().is_some()
            && event.required_signatures().iter().all(|by| by.key_ids().next().is_some())
    }

    pub(crate) fn asker(&self) -> Asker {
        let is_member = |room: &Room| room.watch().borrow().destinations.contains(&self.origin);
        let is_our_join = self.route.brings_state_at_join() || self.route == Route::JoinFeed;
        if is_our_join || self.room.as_ref().is_some_and(is_member) {
            Asker::Rooms
        } else {
            Asker::Outsiders
        }
    }

    /// Failing to read them costs only the keys of dead servers, and only this time.
    pub(crate) async fn witnesses(&self) -> Witnesses {
        match &self.room {
            Some(room) if let Ok(witnesses) = Witnesses::for_keys(room, &self.origin).await => {
                witnesses
            }
            _ => Witnesses::none(&self.room_id),
        }
    }
}
