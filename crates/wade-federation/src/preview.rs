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
    }

    let mut space = sizes::ROOM_PREVIEW;
    let strip = |event: &RawStrippedState| {
        let json = serde_json::to_string(event).ok().filter(|json| json.len() <= space)?;
        let stripped = to_raw_value(&serde_json::from_str::<Stripped>(&json).ok()?).ok()?;
        space = space.checked_sub(stripped.get().len())?;
        Some(Raw::from_json(stripped))
    };
    events.iter().filter_map(strip).collect()
}
