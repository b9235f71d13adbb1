//! Members that a resident omitted, and whose member events our own events must cite (ruling 5).
//!
//! One is a user whom one of ours invites or removes, for whom a Wade resident can be asked.
//!
//! The other is a user of ours. After a lost disk one user joins again, and the others are still members
//! without our knowing. A Wade resident sends their member events with the join. Through a plain one, a
//! user who tries to speak is looked up, and if they count we sign their join again, so that the partial
//! state has them.

use futures_util::future::join_all;
use ruma::{
    OwnedEventId, OwnedServerName, ServerName, UserId,
    api::federation::event::get_event::v1 as get_event,
};
use wade_graph::{Draft, Membership, Pdu, Slot};
use wade_keys::verify::{parse, usable};
use wade_protocol::{Extension, member};
use wade_resync::{
    failure::{Failure, Result},
    peer_client::TEMPLATE_LIMITS,
};
use wade_rooms::{Room, View};

use super::{Remote, content_of, membership_at_peer::MembershipAtPeer};
use crate::restricted::AUTHORISER;

impl Remote {
    /// Makes `user` known as a member of a `room` with partial state, if its resident counts a join
    /// that we signed for them. If this fails, full state will tell.
    pub async fn recover_membership(&self, room: &Room, user: &UserId) {
        let status = room.status();
        let Some(resident) = status.resync.map(|resync| resync.resident) else { return };
        let Some(join) = self.join_counted_by(&resident, room, user).await else { return };
        let mut content = content_of(&join);
        content.remove(AUTHORISER);
        let repeat = async {
            self.confirm(room, &resident, user, join.id().to_owned()).await?;
            let draft = Draft::membership(user, user, Membership::Join, content.clone());
            Ok::<_, Failure>(room.send(draft, None).await?)
        };
        // The old join's auth chain may need a key that nobody has, and a handshake does not.
        if repeat.await.is_err()
            && let Err(error) = self.join_again(room.id(), user, &status.via, content).await
        {
            tracing::info!(room = %room.id(), %user, "an omitted member could not join again: {error}");
        }
    }

    /// Asks a Wade resident for the member event of `user`, unless our events have one to cite. Says
    /// whether they now know what to cite. If not, full state will tell.
    pub async fn confirm_member(&self, room: &Room, user: &UserId) -> bool {
        let Some(resident) = room.status().resync.map(|resync| resync.resident) else {
            return false;
        };
        let ask = async {
            let slot = Slot::member(user);
            let is_known = room.read(move |view| view.confirmed_in(slot)).await?.is_some();
            if is_known || !self.peer_clients.keys.shares(&resident, Extension::StateDigests) {
                return Ok(is_known);
            }
            let request = member::Request::new(room.id().to_owned(), user.to_owned());
            let answer =
                self.peer_clients.transport.send_within(&resident, request, TEMPLATE_LIMITS);
            match answer.await.map_err(Failure::at(&resident))?.event_id {
                Some(event) => self.confirm(room, &resident, user, event).await?,
                None => room.confirm_member(user.to_owned(), None).await?,
            }
            Ok(true)
        };
        ask.await.unwrap_or_else(|failure: Failure| {
            tracing::debug!(room = %room.id(), %user, "a member was not confirmed: {failure}");
            false
        })
    }

    async fn confirm(
        &self,
        room: &Room,
        resident: &OwnedServerName,
        user: &UserId,
        event: OwnedEventId,
    ) -> Result<()> {
        let id = event.clone();
        if !room.read(move |view| view.has_intact(&id)).await? {
            let source = self.peer_clients.source(room, resident.clone());
            source.hold(source.fetch(vec![event.clone()]).await?).await?;
        }
        Ok(room.confirm_member(user.to_owned(), Some(event)).await?)
    }

    async fn join_counted_by(
        &self,
        server: &ServerName,
        room: &Room,
        user: &UserId,
    ) -> Option<Pdu> {
        let MembershipAtPeer::Welcome(terms) = self.regard(server, room.id(), user).await else {
            return None;
        };
        let own_join = async |id: OwnedEventId| {
            let (transport, request) =
                (&self.peer_clients.transport, get_event::Request::new(id.clone()));
            let answer = transport.send_within(server, request, TEMPLATE_LIMITS).await.ok()?;
            let event = usable(parse(room.version(), room.id(), &answer.pdu))?;
            let event = self.peer_clients.verifier.our_own(room.id(), event)?;
            let is_it = event.id() == id
                && event.sender() == user
                && event.membership() == Some(Membership::Join);
            is_it.then_some(event)
        };
        let mut unknown = terms.auth_events;
        let find = move |view: &View| -> wade_rooms::Result<_> {
            // The room's settings are here already, and a stranger's template cites nothing else.
            unknown.retain(
                |id| !matches!(view.find(id), Ok(Some(event)) if event.membership().is_none()),
            );
            Ok(unknown)
        };
        let unknown = room.read(find).await.ok()?;
        join_all(unknown.into_iter().map(own_join)).await.into_iter().flatten().next()
    }
}
