//! Inviting a user of another server, which signs the invite before the room hears of it.

use std::time::Duration;

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, TransactionId,
    api::federation::{
        membership::create_invite, transactions::send_transaction_message::v1 as send,
    },
    serde::Raw,
};
use serde_json::value::to_raw_value;
use tokio::time;
use wade_graph::Draft;
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::{
    Extension,
    failed_invite::{EDU_TYPE, Edu, FailedInvite},
};
use wade_resync::failure::{Failure, RemoteError};
use wade_rooms::{Error, Room};

use super::{Remote, handshake::countersigned};
use crate::handshake_event;
use crate::preview;

/// The inviter has waited in vain once already.
const NOTICE: Limits = Limits { timeout: Duration::from_secs(5), max_bytes: 1 << 16 };
const TO_MEET: Duration = Duration::from_secs(2);

impl Remote {
    /// Sends `invite`, a member event about another server's user, to that server and the room.
    pub async fn invite(&self, room: &Room, invite: Draft) -> Result<OwnedEventId, RemoteError> {
        // First, so that nobody is shown an invite that the policy server refuses.
        let event = room.with_policy_signature(room.build(invite).await?).await?;
        let invitee =
            event.target().ok_or_else(|| Error::Invalid("that is not an invite".to_owned()))?;
        let server = invitee.server_name();
        let inviter = event.sender().to_owned();
        let shown = room.read(move |view| preview::of(view, Some(&inviter))).await?;

        let (id, pdu) = (event.id().to_owned(), handshake_event::json(&event).to_owned());
        let request =
            create_invite::v2::Request::new(room.id().into(), id, room.version().id(), pdu, shown);
        let send = async {
            let limits = Limits::up_to(sizes::EVENT_ANSWER);
            let answer = self.peer_clients.transport.send_within(server, request, limits).await;
            let copy = answer.map_err(Failure::at(server))?.event;
            let signed = countersigned(room.version(), &event, &copy, server);
            // No verdict depends on the invitee's signature, and ours is still on it.
            let signed = signed.map_err(|why| Failure::bad_answer(server, why))?;
            let signed = event.with_signatures_of(room.version(), signed);
            let signed =
                signed.ok_or_else(|| Failure::bad_answer(server, "it has changed the invite"))?;
            Ok(room.admit(signed).await?.id().to_owned())
        };
        let outcome: Result<_, Failure> = send.await;
        if outcome.as_ref().is_err_and(|failure| failure.denial().is_none()) {
            let (room_id, user_id, event_id) =
                (room.id().into(), invitee.into(), event.id().into());
            self.tell_of_failure(FailedInvite { room_id, user_id, event_id }).await;
        }
        Ok(outcome?)
    }

    /// The invitee's server may have shown them the invite.
    async fn tell_of_failure(&self, content: FailedInvite) {
        let server = content.user_id.server_name().to_owned();
        let keys = &self.peer_clients.keys;
        // An invite can be our first dealing with it, and its keys say whether it takes such a notice.
        keys.meet([&server].into_iter());
        time::timeout(TO_MEET, keys.answer_of(&server)).await.ok();
        if !keys.shares(&server, Extension::Heads) {
            return;
        }
        let (us, now) = (self.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
        let mut request = send::Request::new(TransactionId::new(), us, now);
        let edu = to_raw_value(&Edu { edu_type: EDU_TYPE.to_owned(), content });
        request.edus.push(Raw::from_json(edu.expect("it is made of strings")));
        if let Err(error) = self.peer_clients.transport.send_within(&server, request, NOTICE).await
        {
            tracing::debug!(%server, "a failed invite may still be shown: {error}");
        }
    }
}
