//! How another server regards one of our users.
//!
//! The template for a join cites the user's member event, if that server's state has one. So a
//! request that every server answers, and that changes nothing, shows which event it counts.

use ruma::{
    OwnedEventId, RoomId, RoomVersionId, ServerName, UserId,
    api::federation::membership::prepare_join_event::v1 as make_join,
};
use serde::Deserialize;
use serde_json::Value;
use wade_graph::RoomVersion;
use wade_resync::peer_client::TEMPLATE_LIMITS;

use super::Remote;
use crate::restricted::AUTHORISER;

pub(super) enum MembershipAtPeer {
    Welcome(Terms),
    /// The user may not join.
    Barred,
    /// The server is not in the room, or has no full state.
    Ignorant,
    Silent,
}

/// What a join of the user would cite.
pub(super) struct Terms {
    pub(super) version: RoomVersion,
    pub(super) auth_events: Vec<OwnedEventId>,
    pub(super) has_authoriser: bool,
    pub(super) depth: u64,
}

impl Remote {
    pub(super) async fn regard(
        &self,
        server: &ServerName,
        room: &RoomId,
        user: &UserId,
    ) -> MembershipAtPeer {
        let mut request = make_join::Request::new(room.to_owned(), user.to_owned());
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        match self.peer_clients.transport.send_within(server, request, TEMPLATE_LIMITS).await {
            Ok(offer) => {
                Terms::of(&offer).map_or(MembershipAtPeer::Ignorant, MembershipAtPeer::Welcome)
            }
            Err(error) => match error.denial().map(u16::from) {
                Some(403) => MembershipAtPeer::Barred,
                Some(400 | 404) => MembershipAtPeer::Ignorant,
                _ => MembershipAtPeer::Silent,
            },
        }
    }
}

impl Terms {
    fn of(offer: &make_join::Response) -> Option<Self> {
        #[derive(Deserialize)]
        struct Template {
            auth_events: Vec<OwnedEventId>,
            content: Value,
            #[serde(default)]
            depth: Value,
        }
        let version = offer.room_version.as_ref().unwrap_or(&RoomVersionId::V1).try_into().ok()?;
        let Template { auth_events, content, depth } =
            serde_json::from_str(offer.event.get()).ok()?;
        let has_authoriser = content.get(AUTHORISER).is_some();
        (auth_events.len() <= MAX_AUTH_EVENTS).then_some(Self {
            version,
            auth_events,
            has_authoriser,
            depth: depth.as_u64().unwrap_or(0).min(wade_graph::GREATEST_DEPTH),
        })
    }
}

/// The most that the specification allows.
const MAX_AUTH_EVENTS: usize = 10;
