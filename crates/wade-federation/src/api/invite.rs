//! Taking an invite for one of our users.

use ruma::{
    api::{
        error::ErrorCode,
        federation::membership::{RawStrippedState, create_invite::v2 as invite},
    },
    events::AnyStrippedStateEvent,
    serde::Raw,
};
use serde::{Deserialize, Serialize};
use serde_json::value::to_raw_value;
use wade_graph::{MAX_PDU_BYTES, Membership, RoomVersion};
use wade_http::MatrixError;

use super::{
    gate::{Denial, apply_acl},
    membership::Resident,
    offer::Offer,
    peer::Peer,
};

/// A preview has seven events or so, and it is kept on a stranger's say-so.
const MAX_PREVIEW_EVENTS: usize = 20;

pub(crate) async fn invite(
    Resident { identity, keys, rooms }: Resident,
    Peer(origin): Peer,
    request: invite::Request,
) -> wade_http::Result<invite::Response> {
    let version = RoomVersion::try_from(&request.room_version).map_err(|error| {
        MatrixError::bad_request(ErrorCode::IncompatibleRoomVersion, error)
            .with_field("room_version", request.room_version.as_str())
    })?;
    let (room, id) = (&*request.room_id, &*request.event_id);
    // An ACL that we saw before we left may long have been lifted.
    if let Some(room) = rooms.get(room).filter(|room| room.status().is_live()) {
        apply_acl(&room, &origin).await?;
    }
    let offer = Offer { origin: &origin, room, id, membership: Membership::Invite };
    let event = offer.parse(version, &request.event)?;
    if event.target.server_name() != identity.server_name {
        return Err(MatrixError::invalid_param("The invited user is not on this server"));
    }
    let event = event.countersign(&identity)?.verify(&keys).await?;
    let preview = stripped_state(request.invite_room_state);
    rooms.record_outside(&event, preview).await.map_err(Denial::from)?;
    Ok(invite::Response::new(event.json().to_owned()))
}

/// A room's preview as clients are given it. It is a peer's unchecked word, and what is malformed
/// is left out.
pub(crate) fn stripped_state(events: Vec<RawStrippedState>) -> Vec<Raw<AnyStrippedStateEvent>> {
    #[derive(Deserialize, Serialize)]
    struct Stripped {
        content: ruma::CanonicalJsonObject,
        sender: ruma::OwnedUserId,
        state_key: String,
        #[serde(rename = "type")]
        kind: String,
    }

    let strip = |event: &RawStrippedState| {
        let json = serde_json::to_string(event).ok().filter(|json| json.len() <= MAX_PDU_BYTES)?;
        to_raw_value(&serde_json::from_str::<Stripped>(&json).ok()?).ok().map(Raw::from_json)
    };
    events.iter().filter_map(strip).take(MAX_PREVIEW_EVENTS).collect()
}
