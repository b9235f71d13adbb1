//! Which rooms each of our users has to do with, and since when.
//!
//! A room's copy has recorded what its state says. This adds the invites and knocks from outside
//! any graph, and dates each membership, so that a sync shows only those after a client's token.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId, serde::Raw,
};
use serde::Deserialize;
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};
use wade_graph::{EventHash, Membership, RoomVersion, Unverified};
use wade_store::{Batch, StreamPosition, rooms::Outside};

use super::in_rooms::CopiedRooms;
use crate::{Error, Result, source::Json, steps::Steps};

const MEMBERSHIPS: &str = "SELECT c.user_id, c.room_id, r.room_version, c.event_id, c.membership,
        e.stream_ordering, m.forgotten, j.json
    FROM local_current_membership c JOIN events e ON e.event_id = c.event_id
    JOIN event_json j ON j.event_id = c.event_id
    LEFT JOIN rooms r ON r.room_id = c.room_id
    LEFT JOIN room_memberships m ON m.event_id = c.event_id
    ORDER BY c.user_id, c.room_id";

type Row = (
    OwnedUserId,
    OwnedRoomId,
    Option<String>,
    OwnedEventId,
    String,
    i64,
    bool,
    Json<Box<RawValue>>,
);

pub(super) fn copy(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    let sql = "SELECT room_id, stream_id FROM un_partial_stated_room_stream ORDER BY stream_id";
    steps.copy("ends of partial states", sql, |(id, place): (OwnedRoomId, u64), batch| {
        rooms.get(&id).inspect(|room| batch.set_full_in_synapse_since(room.number, place));
        Ok(())
    })?;
    steps.copy("memberships", MEMBERSHIPS, |row: Row, batch| {
        let (user, room, version, event, membership, ordering, is_forgotten, Json(json)) = row;
        let version = version.and_then(|version| version.parse().ok());
        let recorded = steps.store.membership(&user, &room)?;
        if recorded.as_ref().and_then(|it| it.event_id.as_ref()) != Some(&event) {
            let is_joined = recorded.is_some_and(|it| it.membership == Membership::Join);
            match (membership.as_str(), version) {
                // The states differ, which has been noted, and ours counts.
                (membership, _)
                    if is_joined || membership == "join" && rooms.get(&room).is_some() =>
                {
                    return Ok(());
                }
                ("join", _) | ("invite" | "knock", None) => return show_out(batch, &user, &room),
                (_, None) => return Ok(()),
                (_, Some(version)) => record_outside(batch, &user, version, &json)?,
            }
        }
        let position = StreamPosition(ordering.try_into().unwrap_or(0));
        batch.backdate_membership(&user, &room, position);
        if is_forgotten {
            batch.forget_membership(&user, &room, position);
        }
        Ok(())
    })
}

fn record_outside(
    batch: &mut Batch,
    user: &UserId,
    version: RoomVersion,
    json: &RawValue,
) -> Result<()> {
    #[derive(Default, Deserialize)]
    struct Fields {
        unsigned: Unsigned,
    }
    #[derive(Default, Deserialize)]
    struct Unsigned {
        #[serde(alias = "knock_room_state")]
        invite_room_state: Vec<Box<RawValue>>,
    }
    let event = Unverified::parse(version, json).map_err(Error::malformed)?;
    let pdu = event.claimed();
    let membership = pdu.membership().ok_or_else(|| Error::malformed("it has no membership"))?;
    let Fields { unsigned } = serde_json::from_str(json.get()).unwrap_or_default();
    let has_declined = membership == Membership::Leave && pdu.sender() == user;
    let outside = Outside {
        pdu: pdu.json().to_owned(),
        stripped_state: unsigned.invite_room_state.into_iter().map(Raw::from_json).collect(),
        declined_at: has_declined.then(|| pdu.origin_server_ts()),
        via: Vec::new(),
    };
    batch.set_outside_membership(user, pdu.room_id(), membership, pdu.id(), outside);
    Ok(())
}

/// Tells a user's clients that they are out of a room that was left behind, which they would
/// otherwise go on showing. The event is not signed, and no other server ever sees it.
fn show_out(batch: &mut Batch, user: &UserId, room: &RoomId) -> Result<()> {
    let reason = "This room could not be kept when the server's software was changed";
    let pdu = to_raw_value(&json!({
        "type": "m.room.member",
        "room_id": room,
        "sender": user,
        "state_key": user,
        "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
        "content": { "membership": "leave", "reason": reason },
    }))?;
    let outside = Outside { pdu, stripped_state: Vec::new(), declined_at: None, via: Vec::new() };
    let id = EventHash(rand::random()).event_id();
    batch.set_outside_membership(user, room, Membership::Leave, &id, outside);
    Ok(())
}
