//! Rejecting an invite, or taking back a knock, in a room that we are not in.

use std::time::Duration;

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId, UserId,
    api::federation::membership::{create_leave_event, prepare_leave_event},
};
use wade_graph::{Citations, Membership, RoomVersion};
use wade_net::Limits;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, RemoteError, Result};

use super::{
    Remote,
    handshake::{MembershipRequest, Signed, sent_singly},
};
use crate::handshake_event;

/// The user gets their way whatever the answer, so it is not worth a long wait.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(10), max_bytes: 1 << 20 };

impl Remote {
    /// Ends the user's invite or knock. The room is told through one of `via`, or through the
    /// inviter's server. If none will listen it ends here all the same: an invite from a dead or
    /// spiteful server must not stay for ever.
    pub async fn leave(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        let (wish, transport) = (
            MembershipRequest::new(room, user, Membership::Leave, content),
            &self.peer_clients.transport,
        );
        let make = |server: OwnedServerName| async move {
            let request = prepare_leave_event::v1::Request::new(room.into(), user.into());
            let answer = transport.send_within(&server, request, LIMITS).await?;
            Ok(Offer { room_version: answer.room_version, event: answer.event, key_hints: None })
        };
        let send = |Signed { server, event, .. }| async move {
            let (id, pdu) = (event.id().to_owned(), handshake_event::json(&event).to_owned());
            let request = create_leave_event::v2::Request::new(room.into(), id, pdu);
            transport.send_within(&server, request, LIMITS).await.map_err(Failure::at(&server))?;
            Ok(self.rooms.record_outside(&event, Vec::new()).await?)
        };
        match self
            .handshake(&wish, &self.servers_for(&wish, via).await?, make, sent_singly, send)
            .await
        {
            Err(Failure::Room(error)) => Err(error.into()),
            Err(_) => Ok(self.leave_unheard(&wish).await?),
            Ok(()) => Ok(()),
        }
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
