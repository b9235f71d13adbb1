//! Users of ours who are among the members that a resident omitted.
//!
//! After a lost disk one user joins again, and the others are still members without our knowing.
//! A Wade resident sends their member events with the join. Through a plain one they could not
//! speak until the state is full, so one who tries to is looked up, and joins again if they count.

use futures_util::future::join_all;
use ruma::{OwnedEventId, ServerName, UserId, api::federation::event::get_event::v1 as get_event};
use wade_graph::{Membership, Pdu};
use wade_keys::verify::{parse, usable};
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::{Room, View};

use super::{Remote, content_of, membership_at_peer::MembershipAtPeer};

impl Remote {
    /// Makes `user` known as a member of a `room` with partial state, if its resident counts a join
    /// that we signed for them. If this fails, full state will tell.
    pub async fn recover_membership(&self, room: &Room, user: &UserId) {
        let status = room.status();
        let Some(resident) = status.resync.map(|resync| resync.resident) else { return };
        let Some(join) = self.join_counted_by(&resident, room, user).await else { return };
        if let Err(error) = self.join(room.id(), user, &status.via, content_of(&join)).await {
            tracing::info!(room = %room.id(), %user, "an omitted member could not join again: {error}");
        }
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
