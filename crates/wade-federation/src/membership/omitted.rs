//! Members that a resident omitted, and whose member events our own events must cite (ruling 5).
//!
//! One is a user whom one of ours invites or removes, for whom a Wade resident can be asked.
//!
//! The other is a user of ours. After a lost disk one user joins again, and the others are still members
//! without our knowing. A Wade resident sends their member events with the join. Through a plain one, a
//! user who tries to speak is looked up, and if they count we sign their join again, so that the partial
//! state has them. If no witness counts them, they need not wait for full state to be told so.

use std::time::Duration;

use futures_util::future::join_all;
use ruma::{
    OwnedEventId, OwnedServerName, ServerName, UserId,
    api::federation::event::get_event::v1 as get_event, events::StateEventType,
};
use serde_json::Value;
use tokio::time::timeout;
use wade_graph::{Draft, Membership, Pdu, Slot};
use wade_keys::{
    Witnesses,
    verify::{parse, usable},
};
use wade_protocol::{Extension, member};
use wade_resync::{
    failure::{Failure, Result},
    peer_client::TEMPLATE_LIMITS,
};
use wade_rooms::{Room, View};

use super::{Remote, content_of, membership_at_peer::MembershipAtPeer};
use crate::restricted::AUTHORISER;

/// How long a witness has to contradict a resident that does not count a user.
const TO_OBJECT: Duration = Duration::from_secs(1);

/// Whether another server counts one of our users as joined.
enum Counted {
    /// By this join, which we signed.
    Yes(Pdu),
    No,
    /// It has a state, and its answer does not show the user to be out of it.
    Perhaps,
    /// It is silent, or has no full state.
    Unheard,
}

impl Remote {
    /// Makes `user` known as a member of a `room` with partial state, if its resident counts a join
    /// that we signed for them. `false` if they are not joined, by the word of the resident and of each
    /// witness that answers, on which full state would rest too. Otherwise full state will tell.
    pub async fn recover_membership(&self, room: &Room, user: &UserId) -> bool {
        let Some(resident) = room.status().resync.map(|resync| resync.resident) else {
            return true;
        };
        match self.counted_by(&resident, room, user).await {
            Counted::Yes(join) => self.repeat_join(room, resident, &join).await,
            Counted::No => return self.witness_objects(room, &resident, user).await,
            Counted::Perhaps | Counted::Unheard => {}
        }
        true
    }

    async fn witness_objects(&self, room: &Room, resident: &ServerName, user: &UserId) -> bool {
        let Ok(witnesses) = Witnesses::named_in(room).await else { return true };
        let us = room.status().us;
        let others = witnesses.all().filter(|&it| it != resident && *it != us);
        let answers = others.map(|it| timeout(TO_OBJECT, self.counted_by(it, room, user)));
        let answers = join_all(answers).await;
        answers.iter().any(|it| matches!(it, Ok(Counted::Yes(_) | Counted::Perhaps)))
    }

    async fn repeat_join(&self, room: &Room, resident: OwnedServerName, join: &Pdu) {
        let (user, status) = (join.sender(), room.status());
        let mut content = content_of(join);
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

    async fn counted_by(&self, server: &ServerName, room: &Room, user: &UserId) -> Counted {
        let mut cited = match self.regard(server, room.id(), user).await {
            MembershipAtPeer::Welcome(terms) => terms.auth_events,
            MembershipAtPeer::Barred => {
                return match room.read(lets_members_join_again).await {
                    Ok(true) => Counted::No,
                    _ => Counted::Perhaps,
                };
            }
            MembershipAtPeer::Ignorant | MembershipAtPeer::Silent => return Counted::Unheard,
        };
        let find = move |view: &View| -> wade_rooms::Result<_> {
            // The room's settings are here already, and a stranger's template cites nothing else.
            cited.retain(
                |id| !matches!(view.find(id), Ok(Some(event)) if event.membership().is_none()),
            );
            Ok(cited)
        };
        let Ok(unknown) = room.read(find).await else { return Counted::Perhaps };
        let answers = unknown.into_iter().map(|id| self.counted_in(id, server, room, user));
        let weight = |it: &Counted| (matches!(it, Counted::Yes(_)), !matches!(it, Counted::No));
        join_all(answers).await.into_iter().max_by_key(weight).unwrap_or(Counted::No)
    }

    /// Whether the event `id`, which a template of `server` cites, is a join of `user`.
    async fn counted_in(
        &self,
        id: OwnedEventId,
        server: &ServerName,
        room: &Room,
        user: &UserId,
    ) -> Counted {
        let (transport, request) =
            (&self.peer_clients.transport, get_event::Request::new(id.clone()));
        let answer = transport.send_within(server, request, TEMPLATE_LIMITS).await.ok();
        let event = answer.and_then(|it| usable(parse(room.version(), room.id(), &it.pdu)));
        let Some(event) = event.filter(|event| event.id() == id) else { return Counted::Perhaps };
        if event.claimed_sender() != user || event.claimed().membership() != Some(Membership::Join)
        {
            return Counted::No;
        }
        self.peer_clients.verifier.our_own(room.id(), event).map_or(Counted::Perhaps, Counted::Yes)
    }
}

/// Under any other join rule, a template is refused to members too.
pub(super) fn lets_members_join_again(view: &View) -> wade_rooms::Result<bool> {
    let rules = view.status().state.event(view, StateEventType::RoomJoinRules)?;
    let rules: Value = rules.and_then(|event| event.content_as()).unwrap_or_default();
    let version = &view.version().rules().authorization;
    Ok(match rules["join_rule"].as_str() {
        Some("public" | "invite") => true,
        Some("knock") => version.knocking,
        Some("restricted") => version.restricted_join_rule,
        Some("knock_restricted") => version.knock_restricted_join_rule,
        _ => false,
    })
}
