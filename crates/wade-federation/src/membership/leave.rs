//! Rejecting an invite, or taking back a knock, in a room that we are not in.

use std::time::Duration;

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId, UserId,
    api::federation::membership::{create_leave_event, prepare_leave_event},
};
use tokio::time;
use wade_graph::{Citations, Membership, RoomVersion};
use wade_net::Limits;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, RemoteError, Result};
use wade_rooms::MembershipRecord;
use wade_store::{Batch, Store, joins::UnheardLeave};
use wade_tasks::{Backoff, spawn_worker};

use super::{
    Remote,
    handshake::{MembershipRequest, Signed, may_pass, sent_singly},
};
use crate::handshake_event;

/// The user gets their way whatever the answer, so it is not worth a long wait.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(10), max_bytes: 1 << 20 };

/// With these pauses the attempts to tell a room span about a week. A restart begins them afresh.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
const ATTEMPTS: u32 = 180;

impl Remote {
    /// Ends the user's invite or knock. The room is told through one of `via`, the servers of the knock,
    /// or the inviter's. If none will listen it ends here all the same, and the room is told later: an
    /// invite from a dead or spiteful server must not stay for ever.
    pub async fn leave(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        let wish = MembershipRequest::new(room, user, Membership::Leave, content);
        let record = self.record(room, user).await?;
        let record =
            record.filter(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
        let (ended, outside) = record.map_or((None, None), |it| (it.event_id, it.outside));
        let via = [via, &outside.map(|it| it.via).unwrap_or_default()].concat();
        let via = self.servers_for(&wish, &via).await?;
        let record = |signed: Signed| async move {
            self.rooms.record_outside(&signed.event, Vec::new()).await?;
            self.hand_to_room(signed).await;
            Ok(())
        };
        match self.tell_of_leave(&wish, &via, None, record).await {
            Err(Failure::Room(error)) => Err(error.into()),
            Err(failure) => {
                if let Some(ended) = ended.filter(|_| may_pass(&failure)) {
                    let MembershipRequest { room, user, content, .. } = wish.clone();
                    let (leave, mut batch) =
                        (UnheardLeave { room, user, via, content, ended }, Batch::default());
                    batch.add_unheard_leave(leave.clone());
                    self.store.commit(batch).await.map_err(Failure::from)?;
                    self.tell_later(leave);
                }
                Ok(self.leave_unheard(&wish).await?)
            }
            Ok(()) => Ok(()),
        }
    }

    pub(crate) async fn resume_leaves(&self) -> wade_store::Result<()> {
        let leaves = self.store.read(Store::unheard_leaves).await?;
        leaves.into_iter().for_each(|leave| self.tell_later(leave));
        Ok(())
    }

    fn tell_later(&self, leave: UnheardLeave) {
        let remote = self.clone();
        spawn_worker("unheard leave", async move {
            for attempt in 0..ATTEMPTS {
                time::sleep(BACKOFF.nth(attempt)).await;
                if !remote.tell_again(&leave).await.is_err_and(|failure| may_pass(&failure)) {
                    break;
                }
            }
            let mut batch = Batch::default();
            batch.remove_unheard_leave(&leave.room, &leave.user, &leave.ended);
            if let Err(error) = remote.store.commit(batch).await {
                tracing::warn!(room = %leave.room, "a leave stays noted until a restart: {error}");
            }
        });
    }

    /// Does nothing if the user has since been invited again, or has knocked or joined.
    async fn tell_again(&self, leave: &UnheardLeave) -> Result<()> {
        let UnheardLeave { room, user, via, content, ended } = leave;
        let is_due = |it: MembershipRecord| {
            it.membership == Membership::Leave || it.event_id.as_ref() == Some(ended)
        };
        if !self.record(room, user).await?.is_some_and(is_due) {
            return Ok(());
        }
        let wish = MembershipRequest::new(room, user, Membership::Leave, content.clone());
        // The user's clients have been shown a leave.
        let take_in = |signed| async move {
            self.hand_to_room(signed).await;
            Ok(())
        };
        self.tell_of_leave(&wish, &self.servers_for(&wish, via).await?, Some(ended), take_in).await
    }

    /// If there is an event that the leave `must_end`, it ends no other.
    async fn tell_of_leave<Taken: Future<Output = Result<()>>>(
        &self,
        wish: &MembershipRequest,
        servers: &[OwnedServerName],
        must_end: Option<&EventId>,
        on_taken: impl Fn(Signed) -> Taken,
    ) -> Result<()> {
        let (room, transport, on_taken) = (&wish.room, &self.peer_clients.transport, &on_taken);
        let make = |server: OwnedServerName| async move {
            let request = prepare_leave_event::v1::Request::new(room.clone(), wish.user.clone());
            let answer = transport.send_within(&server, request, LIMITS).await?;
            Ok(Offer { room_version: answer.room_version, event: answer.event, key_hints: None })
        };
        let send = |signed: Signed| async move {
            let Signed { server, event, .. } = &signed;
            if must_end.is_some_and(|ended| event.auth_events().iter().all(|cited| cited != ended))
            {
                return Err(Failure::bad_answer(server, "it has another membership for the user"));
            }
            let (id, pdu) = (event.id().to_owned(), handshake_event::json(event).to_owned());
            let request = create_leave_event::v2::Request::new(room.clone(), id, pdu);
            transport.send_within(server, request, LIMITS).await.map_err(Failure::at(server))?;
            on_taken(signed).await
        };
        self.handshake(wish, servers, make, sent_singly, send).await
    }

    async fn record(&self, room: &RoomId, user: &UserId) -> Result<Option<MembershipRecord>> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.membership(&user, &room)).await?)
    }

    /// Only the user's own clients see this event, so it needs no place in the room's graph.
    async fn leave_unheard(&self, wish: &MembershipRequest) -> Result<()> {
        let origin_server_ts = MilliSecondsSinceUnixEpoch::now();
        let nowhere =
            Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts };
        let event = wish.draft().sign(RoomVersion::V11, Some(&wish.room), &nowhere, &self.identity);
        let event = event.map_err(wade_rooms::Error::from)?;
        Ok(self.rooms.record_outside(&event, Vec::new()).await?)
    }
}
