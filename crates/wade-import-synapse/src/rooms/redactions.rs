//! What Synapse showed redacted stays redacted.
//!
//! Synapse also applies a redaction that has soft-failed, or that a purge of history has made an outlier.
//! By our own rules neither counts.

use ruma::{OwnedEventId, RoomId};
use serde::Deserialize;

use super::events::Events;
use crate::{
    Result,
    source::{Json, Source},
};

const REDACTIONS: &str = "SELECT r.event_id, r.redacts, j.internal_metadata, e.sender, t.sender
    FROM events t JOIN redactions r ON r.redacts = t.event_id
    JOIN events e ON e.event_id = r.event_id AND e.room_id = t.room_id
    JOIN event_json j ON j.event_id = r.event_id
    WHERE t.room_id = $1 AND NOT EXISTS (SELECT 1 FROM rejections x WHERE x.event_id = r.event_id)
    ORDER BY r.event_id";

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    /// Its sender lacked the power to redact others' events, so it counts only on its own server's.
    recheck_redaction: bool,
}

/// The redactions that Synapse applies in `room`, each with its target.
pub(crate) fn in_force(
    source: &Source,
    room: &RoomId,
) -> Result<Vec<(OwnedEventId, OwnedEventId)>> {
    let redactions: Vec<(OwnedEventId, OwnedEventId, Json<Metadata>, String, String)> =
        source.all(REDACTIONS, &[room.into()])?;
    let applied = redactions.into_iter().filter(|(_, _, Json(metadata), redactor, author)| {
        let [by, of] = [redactor, author].map(|user| user.split_once(':').map(|it| it.1));
        !metadata.recheck_redaction || by == of
    });
    Ok(applied.map(|(id, target, ..)| (id, target)).collect())
}

pub(super) fn keep_in_force(events: &mut Events<'_>) -> Result<()> {
    for (id, _) in in_force(events.source, events.room_id)? {
        if let Some(redaction) = events.fetch(&id)? {
            events.room.enforce_redaction(&redaction)?;
        }
    }
    Ok(())
}
