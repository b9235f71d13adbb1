//! The preview of a room that goes with an invite, and with the answer to a knock.

use ruma::{
    UserId, api::federation::membership::RawStrippedState, events::AnyStrippedStateEvent,
    serde::Raw,
};
use serde::{Deserialize, Serialize};
use serde_json::value::to_raw_value;
use wade_limits::sizes;
use wade_rooms::View;

/// Our own preview of a room, for another server.
pub(crate) fn of(
    view: &View,
    inviter: Option<&UserId>,
) -> wade_rooms::Result<Vec<RawStrippedState>> {
    let events = view.preview_for_outsiders(inviter)?;
    Ok(events.iter().map(|event| RawStrippedState::Pdu(event.json().to_owned())).collect())
}

/// Another server's preview, as clients are given it. Events that are malformed, or that do not fit
/// in [`sizes::ROOM_PREVIEW`], are left out.
pub(crate) fn stripped_state(events: Vec<RawStrippedState>) -> Vec<Raw<AnyStrippedStateEvent>> {
    #[derive(Deserialize, Serialize)]
    struct Stripped {
        content: ruma::CanonicalJsonObject,
        sender: ruma::OwnedUserId,
        state_key: String,
        #[serde(rename = "type")]
        kind: String,
        /// Clients are told when the room was created (MSC4311), and no other event's time.
        #[serde(skip_serializing_if = "Option::is_none")]
        origin_server_ts: Option<ruma::UInt>,
    }

    let mut space = sizes::ROOM_PREVIEW;
    let strip = |event: &RawStrippedState| {
        let json = serde_json::to_string(event).ok().filter(|json| json.len() <= space)?;
        let mut stripped: Stripped = serde_json::from_str(&json).ok()?;
        stripped.origin_server_ts.take_if(|_| stripped.kind != "m.room.create");
        let stripped = to_raw_value(&stripped).ok()?;
        space = space.checked_sub(stripped.get().len())?;
        Some(Raw::from_json(stripped))
    };
    events.iter().filter_map(strip).collect()
}
