//! Rejecting an invite, or taking back a knock, in a room that we are not in.
//!
//! The user gets their way whatever the room says. So their leave is recorded when it is signed, and
//! the resident's answer changes nothing here: an invite may have overtaken it.

use std::{
    slice,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedServerName, RoomId, UserId,
    api::federation::membership::{create_leave_event, prepare_leave_event},
};
use wade_delivery::outside::outside_event;
use wade_graph::{Membership, Pdu};
use wade_net::Limits;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, RemoteError, Result};
use wade_rooms::MembershipRecord;
use wade_store::{Batch, Store, StreamPosition, joins::UnheardLeave};
use wade_tasks::spawn_worker;

use super::{
    Remote,
    handshake::{MembershipRequest, Signed, for_a_week, may_pass, sent_singly},
    membership_at_peer::MembershipAtPeer,
};
use crate::handshake_event;

/// The user gets their way whatever the answer, so it is not worth a long wait.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(10), max_bytes: 1 << 20 };

/// What came of a user's wish to leave from outside.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leaving {
    Done,
    /// A join has put them in first, and only an event of the room can end that.
    TooLate,
}

impl Remote {
    /// Ends the user's invite or knock, and any knock or join that is under way. The room is told
    /// through one of `via`, the servers of the knock or the join, the inviter's, or one that the invite names.
    /// If none will listen it ends here all the same, and the room is told later: an invite from a
    /// dead or spiteful server must not stay for ever.
    pub async fn leave(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<Leaving, RemoteError> {
        let wish = MembershipRequest::new(room, user, Membership::Leave, content);
        Ok(self.leave_as(&wish, via).await?)
    }

    async fn leave_as(&self, wish: &MembershipRequest, via: &[OwnedServerName]) -> Result<Leaving> {
        // These first, since a knock is recorded before its note is removed.
        let knocks = self.unanswered_knocks(&wish.room, &wish.user).await?;
        let before = self.record(&wish.room, &wish.user).await?;
        if before.as_ref().is_some_and(|it| it.membership == Membership::Join) {
            return Ok(Leaving::TooLate);
        }
        let open = (before.as_ref())
            .filter(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
        let mut via = via.to_vec();
        via.extend(open.and_then(|it| it.outside.clone()).into_iter().flat_map(|it| it.via));
        via.extend(knocks.iter().flat_map(|knock| knock.via.clone()));
        via.extend(self.via_of_begun_join(&wish.room, &wish.user).await?.unwrap_or_default());
        let via = self.servers_for(wish, &via).await?;
        let mut knocks = knocks.into_iter().map(|knock| knock.id).peekable();
        let may_follow_a_knock = knocks.peek().is_some();
        let ended = open.and_then(|it| it.event_id.clone()).or_else(|| knocks.peek().cloned());
        let note = ended.map(|ended| {
            let MembershipRequest { room, user, content, .. } = wish.clone();
            UnheardLeave { room, user, via: via.clone(), content, ended, may_follow_a_knock }
        });
        let known =
            &Vec::from_iter(knocks.chain(before.as_ref().and_then(|it| it.event_id.clone())));
        if let Some(note) = &note {
            let mut batch = Batch::default();
            batch.add_unheard_leave(note.clone());
            self.store.commit(batch).await?;
        }

        let outcome = self.tell_of_leave(wish, &via, known, None).await;
        if outcome.is_err() {
            self.end_here(known, &self.unheard_leave(wish).await?).await?;
        }
        // A join that follows the recorded leave is the user's later wish.
        let exit = before.and_then(|it| it.outside_exit);
        let is_too_late = (self.record(&wish.room, &wish.user).await?)
            .is_some_and(|it| it.membership == Membership::Join && it.outside_exit == exit);
        match note {
            // Even the inviter's server refuses a leave that overtakes our answer to the invite.
            Some(note) if !is_too_late && outcome.is_err() => self.tell_later(note),
            Some(note) => self.remove_note(&note).await,
            None => {}
        }
        Ok(if is_too_late { Leaving::TooLate } else { Leaving::Done })
    }

    pub(crate) async fn resume_leaves(&self) -> wade_store::Result<()> {
        let leaves = self.store.read(Store::unheard_leaves).await?;
        leaves.into_iter().for_each(|leave| self.tell_later(leave));
        Ok(())
    }

    fn tell_later(&self, leave: UnheardLeave) {
        let remote = self.clone();
        spawn_worker("unheard leave", async move {
            for_a_week(|| remote.tell_again(&leave)).await;
            remote.remove_note(&leave).await;
        });
    }

    async fn remove_note(&self, leave: &UnheardLeave) {
        let mut batch = Batch::default();
        batch.remove_unheard_leave(&leave.room, &leave.user, &leave.ended);
        if let Err(error) = self.store.commit(batch).await {
            tracing::warn!(room = %leave.room, "a leave stays noted until a restart: {error}");
        }
    }

    /// Does nothing if the user has since been invited again, or has knocked or joined.
    async fn tell_again(&self, leave: &UnheardLeave) -> Result<()> {
        let UnheardLeave { room, user, via, content, ended, may_follow_a_knock } = leave;
        let to_end = match self.record(room, user).await? {
            // A second leave on record would end a join that has begun since the first.
            Some(record) if record.membership == Membership::Leave => &[],
            Some(record) if record.event_id.as_ref() == Some(ended) => slice::from_ref(ended),
            _ => return Ok(()),
        };
        let wish = MembershipRequest::new(room, user, Membership::Leave, content.clone());
        let servers = self.servers_for(&wish, via).await?;
        let must_cite = Some(ended).filter(|_| !may_follow_a_knock);
        self.tell_of_leave(&wish, &servers, to_end, must_cite).await
    }

    /// `ended` are the user's member event and their unanswered knocks when they asked to leave.
    /// A refusal is final only if every server gives one, since any may have yet to hear of those events.
    async fn tell_of_leave(
        &self,
        wish: &MembershipRequest,
        servers: &[OwnedServerName],
        ended: &[OwnedEventId],
        must_cite: Option<&OwnedEventId>,
    ) -> Result<()> {
        let (room, transport) = (&wish.room, &self.peer_clients.transport);
        let refusals = AtomicUsize::new(0);
        let count = &|failure: &Failure| {
            refusals.fetch_add((!may_pass(failure)).into(), Ordering::Relaxed);
        };
        let make = |server: OwnedServerName| async move {
            let request = prepare_leave_event::v1::Request::new(room.clone(), wish.user.clone());
            let answer = transport.send_within(&server, request, LIMITS).await;
            let answer = answer.map_err(Failure::at(&server)).inspect_err(count)?;
            Ok((
                server,
                Offer { room_version: answer.room_version, event: answer.event, key_hints: None },
            ))
        };
        let send = |Signed { server, event, .. }: Signed| async move {
            // We record an invite before the room can have it, so here we know of any that is cited.
            if !self.end_here(ended, &event).await? {
                let is_out = |it: &MembershipRecord| {
                    matches!(it.membership, Membership::Leave | Membership::Ban)
                };
                let Some(left) = self.record(room, &wish.user).await?.filter(is_out) else {
                    return Ok(());
                };
                let is_meant = must_cite.is_none_or(|id| event.auth_events().contains(id));
                if !self.may_still_send(wish, left, is_meant).await? {
                    return Err(Failure::bad_answer(&server, "it may end a later membership"));
                }
            }
            let (id, pdu) = (event.id().to_owned(), handshake_event::json(&event).to_owned());
            let request = create_leave_event::v2::Request::new(room.clone(), id, pdu);
            let answer = transport.send_within(&server, request, LIMITS).await;
            answer.map_err(Failure::at(&server)).inspect_err(count)?;
            self.hand_to_room(event, server).await;
            Ok(())
        };
        match self.handshake(wish, servers, make, sent_singly, send).await {
            Err(Failure::Peer(..)) if refusals.load(Ordering::Relaxed) < servers.len() => {
                Err(Failure::Behind)
            }
            outcome => outcome,
        }
    }

    /// Records `leave` if the user's member event is still one that it is to have `ended`. A join
    /// that is under way is either saved before this, or not at all.
    async fn end_here(&self, ended: &[OwnedEventId], leave: &Pdu) -> Result<bool> {
        let _turn = self.entries.take(leave.room_id().to_owned()).await;
        let is_unchanged = |present: Option<&MembershipRecord>| {
            present.and_then(|it| it.event_id.as_ref()).is_none_or(|id| ended.contains(id))
        };
        Ok(self.rooms.record_outside_if(is_unchanged, leave, Vec::new(), Vec::new()).await?)
    }

    /// A join that the room may have taken has since been refused. If it was taken it has used up the
    /// user's invite, and whatever then put them out does not cite that, so nobody tells us. The inviter's
    /// server knows the invite and could take it back, so its word counts that it is of no more use.
    pub(super) async fn end_spent_invite(
        &self,
        room: &RoomId,
        user: &UserId,
        began: StreamPosition,
    ) -> Result<()> {
        let invite = outside_event(&self.store, user, room).await?.map(|(_, event)| event);
        // A later invite is recorded here before its own server has it.
        let record = self.record(room, user).await?.filter(|it| it.position <= began);
        if let Some(invite) =
            invite.filter(|_| record.is_some_and(|it| it.membership == Membership::Invite))
            && let MembershipAtPeer::Barred =
                self.regard(invite.sender().server_name(), room, user).await
        {
            let wish = MembershipRequest::new(room, user, Membership::Leave, Default::default());
            self.end_here(&[invite.id().to_owned()], &self.unheard_leave(&wish).await?).await?;
        }
        Ok(())
    }

    /// Whether the room may be told now of a user who has `left` here. Not while they are trying to
    /// get in again. And if the room does not have what the leave `is_meant` to end, then only if that
    /// may be a join which we have given up.
    async fn may_still_send(
        &self,
        wish: &MembershipRequest,
        left: MembershipRecord,
        is_meant: bool,
    ) -> Result<bool> {
        let (room, user) = (wish.room.clone(), wish.user.clone());
        let look_up = move |store: &Store| -> Result<_> {
            let join = store.join_began(&room, &user)?;
            let knocks = store.begun_knocks_of(&room, &user)?;
            let is_returning = join.is_some_and(|began| began > left.position)
                || knocks.iter().any(|knock| knock.replaces == left.event_id);
            Ok(!is_returning
                && (is_meant || join.is_some() || store.has_abandoned_joins(&room, &user)?))
        };
        self.store.read(look_up).await
    }

    async fn unheard_leave(&self, wish: &MembershipRequest) -> Result<Pdu> {
        Ok(self.rooms.unheard_leave(&wish.room, wish.draft(), None).await?)
    }
}
