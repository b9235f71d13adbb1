//! Inviting a user of another server, which signs the invite before the room hears of it.

use ruma::{OwnedEventId, api::federation::membership::create_invite};
use wade_graph::Draft;
use wade_limits::sizes;
use wade_net::Limits;
use wade_resync::failure::{Failure, RemoteError};
use wade_rooms::{Error, Room};

use super::{Remote, handshake::countersigned};
use crate::handshake_event;
use crate::preview;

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
        let answer = self
            .peer_clients
            .transport
            .send_within(server, request, Limits::up_to(sizes::EVENT_ANSWER))
            .await;
        let copy = answer.map_err(Failure::at(server))?.event;
        let signed = countersigned(room.version(), &event, &copy, server);
        // No verdict depends on the invitee's signature, and ours is still on it.
        let signed = signed.map_err(|why| Failure::bad_answer(server, why))?;
        let signed = event.with_signatures_of(room.version(), signed);
        let signed =
            signed.ok_or_else(|| Failure::bad_answer(server, "it has changed the invite"))?;
        Ok(room.admit(signed).await?.id().to_owned())
    }
}
