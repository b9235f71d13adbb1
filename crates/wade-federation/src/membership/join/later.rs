//! Joining a room that we are in already, or have been in (ruling 4).
//!
//! In a room that we are in, only its own servers are joined through. But the join that brought us
//! in may have been to a made-up state, and then a later one must be able to put that right.

use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use ruma::{
    OwnedServerName, RoomId, ServerName, UserId,
    api::federation::membership::prepare_join_event::v1 as make_join, events::StateEventType,
};
use serde_json::Value;
use tokio::time;
use wade_delivery::outside::outside_event;
use wade_graph::{Event, EventIndex, Graph, Listed, RoomVersion, Slot, Verified};
use wade_keys::KeyRing;
use wade_net::Limits;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::{Sighting, TEMPLATE_LIMITS},
};
use wade_rooms::{Room, View};

use crate::membership::Remote;

/// How many doubtful events a resident is asked about.
const MAX_ASKED_ABOUT: usize = 16;
const EARLIER_SERVERS_ASKED: usize = 3;
const FIRST_BYTE: Duration = Duration::from_secs(10);
/// How long a server that may know another room of this ID can hold up a join.
const RIVALS_TIME: Duration = Duration::from_secs(2);

/// Whether our join rests on an unproven event in the name of a server whose keys we know. That
/// server has lost a key, or the event is a forgery.
pub(crate) async fn is_contested(keys: &KeyRing, room: &Room) -> Result<bool> {
    let unproven = room.read(View::unproven_under_join).await?;
    Ok(unproven.iter().any(|it| keys.has_met(it.sender().server_name())))
}

impl Remote {
    /// Those of the servers that a user names that may be joined through.
    pub async fn residents_among(
        &self,
        room: &Room,
        mut via: Vec<OwnedServerName>,
    ) -> Result<Vec<OwnedServerName>, RemoteError> {
        let status = room.status();
        if status.is_comparable() && !is_contested(&self.peer_clients.keys, room).await? {
            via.retain(|server| status.destinations.contains(server));
        }
        Ok(via)
    }

    /// Whether `user` has an invite that the room may be about to get.
    pub async fn is_invite_ahead(&self, room: &RoomId, user: &UserId) -> Result<bool, RemoteError> {
        let outside = outside_event(&self.store, user, room).await.map_err(Failure::from)?;
        let Some((_, invite)) = outside else { return Ok(false) };
        Ok(invite.sender() != user && self.has_a_say(room, invite.sender().server_name()).await?)
    }

    /// Whether an invite from `server` counts for anything.
    pub(crate) async fn has_a_say(&self, room: &RoomId, server: &ServerName) -> Result<bool> {
        match self.rooms.get(room).filter(|room| room.status().local_members > 0) {
            Some(room) if !room.status().destinations.contains(server) => {
                is_contested(&self.peer_clients.keys, &room).await
            }
            _ => Ok(true),
        }
    }

    /// Whether `user` has been invited to another room of this ID than ours, and nothing shows which is
    /// the true one: the inviter denies unproven events that our join rests on, and nobody has their
    /// key. A user who names one of our room's servers in `via` has chosen ours.
    pub async fn is_invited_to_a_rival(
        &self,
        room: &Room,
        user: &UserId,
        via: &[OwnedServerName],
    ) -> Result<bool, RemoteError> {
        let outside = outside_event(&self.store, user, room.id()).await.map_err(Failure::from)?;
        let Some((_, invite)) = outside else { return Ok(false) };
        let (inviter, status) = (invite.sender().server_name(), room.status());
        if via.iter().any(|server| status.destinations.contains(server))
            || self.has_a_say(room.id(), inviter).await?
        {
            return Ok(false);
        }
        let unproven = room.read(View::unproven_under_join).await.map_err(Failure::from)?;
        let inviter = self.peer_clients.source(room, inviter.to_owned());
        let asked = unproven.iter().take(MAX_ASKED_ABOUT).map(|event| inviter.sighting(event.id()));
        let sightings = time::timeout(RIVALS_TIME, join_all(asked)).await.unwrap_or_default();
        let is_rival = sightings.iter().any(|it| matches!(it, Sighting::Denied));
        if is_rival {
            tracing::warn!(room = %room.id(), inviter = %inviter.server, "two servers tell different pasts of this room, and no key shows which is true");
        }
        Ok(is_rival)
    }

    /// Asks a few servers of our earlier states whether the state at our latest join is theirs too.
    pub(super) async fn have_rejoin_confirmed(&self, room: &Room) -> Result<()> {
        let status = room.status();
        let servers = status.sealed_servers().sample(&mut rand::rng(), EARLIER_SERVERS_ASKED);
        for server in servers {
            let at_join = |view: &View| -> wade_rooms::Result<_> {
                let Some(join) = view.latest_join()? else { return Ok(None) };
                Ok(Some(view.event(join)?).zip(view.steady_state_before(join)?))
            };
            let source = self.peer_clients.source(room, server.clone());
            if room.status().sealed_servers().any(|it| it == server)
                && let Some((join, ours)) = room.read(at_join).await?
                && let Ok(theirs) = source.state_ids(join.id(), FIRST_BYTE).await
                && room.read(move |view| view.is_same(ours, &theirs)).await?
            {
                room.lift_seals_of(server.clone(), join.index).await?;
            }
        }
        Ok(())
    }

    /// Refuses a `state` whose create event is unproven, if the server that the room's ID names knows the
    /// room in another version.
    pub(super) async fn check_version(
        &self,
        room: &Room,
        join: &Verified,
        state: &[Listed],
        resident: &ServerName,
    ) -> Result<()> {
        let is_doubtful = !room.status().is_established()
            && create_in(room, state).await?.is_some_and(|it| room.status().unproven.contains(it));
        let has_met = room.id().server_name().is_some_and(|it| self.peer_clients.keys.has_met(it));
        if is_doubtful
            && has_met
            && self.creators_other_version(room, join.sender(), RIVALS_TIME).await.is_some()
        {
            let why = "the room's creator knows it in another version";
            return Err(Failure::bad_answer(resident, why));
        }
        Ok(())
    }

    /// Gives the room the `version` of this `join`, if ours rests on an unproven create event and the
    /// creator's server agrees with the resident. It may have been silent at our first join.
    pub(super) async fn correct_version(
        &self,
        join: &Verified,
        version: RoomVersion,
    ) -> Result<()> {
        // From version 12 a room's ID is that of its create event, and names no server.
        let differs = |room: &Room| room.version() != version && version < RoomVersion::V12;
        let Some(room) = self.rooms.get(join.room_id()).filter(differs) else { return Ok(()) };
        let create = |view: &View| view.status().state.event(view, StateEventType::RoomCreate);
        if room.read(create).await?.is_some_and(|it| room.status().unproven.contains(it.index))
            && let Some(theirs) =
                self.creators_other_version(&room, join.sender(), FIRST_BYTE).await
            && theirs == version.id().as_str()
        {
            room.correct_version(version).await?;
        }
        Ok(())
    }

    /// What the server that the room's ID names gives as its version, if it says that ours is wrong.
    async fn creators_other_version(
        &self,
        room: &Room,
        user: &UserId,
        timeout: Duration,
    ) -> Option<Value> {
        let creator = room.id().server_name().filter(|&it| it != self.identity.server_name)?;
        let mut request = make_join::Request::new(room.id().to_owned(), user.to_owned());
        request.ver = vec![room.version().id()];
        let limits = Limits { timeout, ..TEMPLATE_LIMITS };
        let error =
            self.peer_clients.transport.send_within(creator, request, limits).await.err()?;
        let refusal = error.refusal().filter(|it| it.is("M_INCOMPATIBLE_ROOM_VERSION"))?;
        Some(serde_json::from_slice::<Value>(&refusal.body).ok()?["room_version"].clone())
    }

    /// Overturns our last join if the `resident`'s answer to this `join`, which has been taken in,
    /// shows it to rest on forgeries. Says whether it did.
    pub(super) async fn overturn_false_join(
        &self,
        room: &Room,
        join: &Verified,
        state: &[Listed],
        resident: &ServerName,
    ) -> Result<bool> {
        if !room.status().is_established() {
            return Ok(false);
        }
        let mut answer = join.authorizers(room.version());
        answer.extend(state.iter().map(|listed| listed.hash.event_id()));
        let doubtful = room.read(move |view| view.contradicted_by(&answer)).await?;
        let create = |view: &View| view.status().state.event(view, StateEventType::RoomCreate);
        let Some(create) = room.read(create).await? else { return Ok(false) };
        let (creator, mut forged) = (create.sender().server_name(), Vec::new());
        let has_creator_gone = room.read(View::has_creator_provably_gone).await?;
        let denies = async |server: &ServerName, event: &Event| {
            let source = self.peer_clients.source(room, server.to_owned());
            server != room.status().us
                && matches!(source.sighting(event.id()).await, Sighting::Denied)
        };
        // An answer omits members and whatever has been replaced, which its resident still holds.
        // And a former member could drop its key and disown its own events, so the server at the
        // root of both states has a say. But once that has left, it denies later events honestly.
        for event in doubtful.iter().take(MAX_ASKED_ABOUT) {
            if denies(resident, event).await
                && (event.sender().server_name() == creator
                    || !has_creator_gone && denies(creator, event).await)
            {
                forged.push(event.index);
            }
        }
        if forged.is_empty() {
            return Ok(false);
        }
        tracing::warn!(room = %room.id(), %resident, "our last join was to a made-up state, so we begin afresh");
        let theirs = create_in(room, state).await?;
        room.overturn_join(forged, theirs.filter(|&it| !room.status().unproven.contains(it)))
            .await?;
        Ok(true)
    }
}

/// The create event of `state`, if it is stored.
async fn create_in(room: &Room, state: &[Listed]) -> Result<Option<EventIndex>> {
    let create = state.iter().find(|it| it.slot == Slot::of(StateEventType::RoomCreate));
    let id = create.map(|listed| listed.hash.event_id());
    let found = room.read(move |view| id.map(|id| view.find(&id)).transpose()).await?;
    Ok(found.flatten().map(|event| event.index))
}
