//! What Synapse showed redacted stays redacted.
//!
//! Synapse also applies a redaction that has soft-failed, or that a purge of history has made an outlier.
//! By our own rules neither counts.

use ruma::OwnedEventId;
use serde::Deserialize;

use super::events::Events;
use crate::{Result, source::Json};

const REDACTIONS: &str = "SELECT r.event_id, j.internal_metadata, e.sender, t.sender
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

pub(super) fn keep_in_force(events: &mut Events<'_>) -> Result<()> {
    let redactions: Vec<(OwnedEventId, Json<Metadata>, String, String)> =
        events.source.all(REDACTIONS, &[events.room_id.into()])?;
    for (id, Json(metadata), redactor, author) in redactions {
        let [by, of] = [&redactor, &author].map(|user| user.split_once(':').map(|it| it.1));
        if (!metadata.recheck_redaction || by == of)
            && let Some(redaction) = events.fetch(&id)?
        {
            events.room.enforce_redaction(&redaction)?;
        }
    }
    Ok(())
}
