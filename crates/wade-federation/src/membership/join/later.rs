//! Joining a room that we are in already, or have been in (ruling 4).
//!
//! In a room that we are in, only its own servers are joined through. But the join that brought us
//! in may have been to a made-up state, and then a later one must be able to put that right.

use std::time::Duration;

use rand::seq::IteratorRandom;
use ruma::{OwnedServerName, RoomId, ServerName, UserId, events::StateEventType};
use wade_delivery::outside::outside_event;
use wade_graph::{Event, Graph, Listed, Verified};
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::Sighting,
};
use wade_rooms::{Room, View};

use crate::membership::Remote;

/// How many doubtful events a resident is asked about.
const MAX_ASKED_ABOUT: usize = 16;
const EARLIER_SERVERS_ASKED: usize = 3;
const FIRST_BYTE: Duration = Duration::from_secs(10);

impl Remote {
    /// Those of the servers that a user names that may be joined through.
    pub async fn residents_among(
        &self,
        room: &Room,
        mut via: Vec<OwnedServerName>,
    ) -> Result<Vec<OwnedServerName>, RemoteError> {
        let status = room.status();
        if status.is_comparable() && !self.is_contested(room).await? {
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
                self.is_contested(&room).await
            }
            _ => Ok(true),
        }
    }

    /// Whether our join rests on an unproven event in the name of a server whose keys we know. That
    /// server has lost a key, or the event is a forgery.
    async fn is_contested(&self, room: &Room) -> Result<bool> {
        let unproven = room.read(View::unproven_under_join).await?;
        Ok(unproven.iter().any(|it| self.peer_clients.keys.has_met(it.sender().server_name())))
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
        let denies = async |server: &ServerName, event: &Event| {
            let source = self.peer_clients.source(room, server.to_owned());
            server != room.status().us
                && matches!(source.sighting(event.id()).await, Sighting::Denied)
        };
        // An answer omits members and whatever has been replaced, which its resident still holds.
        // And a former member could drop its key and disown its own events, so the server at the
        // root of both states has a say.
        for event in doubtful.iter().take(MAX_ASKED_ABOUT) {
            if denies(resident, event).await
                && (event.sender().server_name() == creator || denies(creator, event).await)
            {
                forged.push(event.index);
            }
        }
        if forged.is_empty() {
            return Ok(false);
        }
        tracing::warn!(room = %room.id(), %resident, "our last join was to a made-up state, so we begin afresh");
        room.overturn_join(forged).await?;
        Ok(true)
    }
}
