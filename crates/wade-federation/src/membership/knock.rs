//! Knocking on a room that we are not in.

use std::iter;

use ruma::{
    CanonicalJsonObject, OwnedServerName, RoomId, UserId,
    api::federation::membership::{create_knock_event, prepare_knock_event},
};
use wade_graph::{Membership, RoomVersion};
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, RemoteError};

use super::{
    Remote,
    handshake::{MembershipRequest, Signed, sent_singly},
};
use crate::handshake_event;
use crate::preview::stripped_state;

impl Remote {
    /// Knocks through one of `via`, and records the knock with what the room shows of itself.
    pub async fn knock(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        self.rooms.check_not_blocked(room).await?;
        let (wish, transport) = (
            MembershipRequest::new(room, user, Membership::Knock, content),
            &self.peer_clients.transport,
        );
        let make = |server: OwnedServerName| async move {
            let mut request = prepare_knock_event::v1::Request::new(room.into(), user.into());
            request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
            let answer =
                transport.send_within(&server, request, Limits::up_to(sizes::EVENT_ANSWER)).await?;
            Ok(Offer {
                room_version: Some(answer.room_version),
                event: answer.event,
                key_hints: None,
            })
        };
        let servers = &self.servers_for(&wish, via).await?;
        let send = |signed: Signed| async move {
            let Signed { server, event, .. } = &signed;
            let (id, pdu) = (event.id().to_owned(), handshake_event::json(event).to_owned());
            let request = create_knock_event::v1::Request::new(room.into(), id, pdu);
            let answer = transport
                .send_within(server, request, Limits::up_to(sizes::EVENT_ANSWER))
                .await
                .map_err(Failure::at(server))?;
            let shown = stripped_state(answer.knock_room_state);
            let via = iter::once(server).chain(servers.iter().filter(|&other| other != server));
            self.rooms.record_outside_via(event, shown, via.cloned().collect()).await?;
            self.hand_to_room(signed).await;
            Ok(())
        };
        Ok(self.handshake(&wish, servers, make, sent_singly, send).await?)
    }
}
