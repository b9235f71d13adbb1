//! The events that users have asked Synapse to send later. They keep their IDs and their times.

use ruma::{OwnedDeviceId, OwnedRoomId, UserId, serde::JsonObject};
use serde_json::value::to_raw_value;
use wade_store::delayed_events::DelayedEvent;

use super::CopiedRooms;
use crate::{Error, Result, source::Json, steps::Steps};

type Row = (
    String,
    String,
    OwnedDeviceId,
    OwnedRoomId,
    String,
    Option<String>,
    Json<JsonObject>,
    u64,
    u64,
    Option<u64>,
);

pub(super) fn copy(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    // The column came in the course of schema 93.
    let sql = "SELECT COUNT(*) FROM applied_schema_deltas WHERE file LIKE '%sticky_events%'";
    let sticky_for = match steps.source.number(sql)? {
        0 => "CAST(NULL AS BIGINT)",
        _ => "sticky_duration_ms",
    };
    let sql = format!(
        "SELECT user_localpart, delay_id, COALESCE(device_id, ''), room_id, event_type, state_key,
            content, delay, send_ts, {sticky_for}
         FROM delayed_events ORDER BY user_localpart, delay_id"
    );
    steps.copy("scheduled events", &sql, |row: Row, batch| {
        let (user, id, device, room_id, kind, state_key, Json(content), delay, due, sticky_for) =
            row;
        if rooms.get(&room_id).is_none() {
            return Ok(());
        }
        let is_exit = content.get("membership").is_some_and(|it| it == "leave" || it == "ban")
            && !content.contains_key("join_authorised_via_users_server");
        if kind == "m.room.canonical_alias" || kind == "m.room.member" && !is_exit {
            let reason = "joins, invites, knocks and aliases cannot be delayed";
            return Err(Error::unfit(reason, room_id));
        }
        let sender = UserId::parse(format!("@{user}:{}", steps.config.server_name));
        let event = DelayedEvent {
            id,
            sender: sender.map_err(Error::malformed)?,
            room_id,
            kind,
            state_key,
            content: to_raw_value(&content)?,
            sticky_for,
            delay,
            since: due.saturating_sub(delay),
            outcome: None,
        };
        batch.schedule_event(event, &device);
        Ok(())
    })
}
