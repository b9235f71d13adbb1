//! What Synapse hid without a redaction is erased, since we have no other way to hide it.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId};
use wade_store::Value;

use super::events::Events;
use crate::{Result, config::Config};

/// A kick or a ban can redact all that its target sends until their next membership (MSC4293).
const REDACTED_WITH_A_BAN: &str = "SELECT e.event_id FROM events e
    JOIN room_ban_redactions b ON b.room_id = e.room_id AND b.user_id = e.sender
    WHERE e.room_id = $1
    AND (b.redact_end_ordering IS NULL OR e.stream_ordering < b.redact_end_ordering)";
const PAST_THEIR_DATE: &str = "SELECT e.event_id FROM events e
    JOIN event_expiry x ON x.event_id = e.event_id WHERE e.room_id = $1 AND x.expiry_ts <= $2";
const SENT_BEFORE: &str = "SELECT event_id FROM events
    WHERE room_id = $1 AND state_key IS NULL AND origin_server_ts < $2";
const LIFETIME: &str = "SELECT r.max_lifetime FROM room_retention r
    JOIN current_state_events s ON s.event_id = r.event_id
    WHERE r.room_id = $1 AND r.max_lifetime IS NOT NULL";

const ERASED_AT_ONCE: usize = 256;

pub(super) fn erase(events: &mut Events<'_>, config: &Config) -> Result<()> {
    let (source, room) = (events.source, || Value::from(events.room_id));
    let now = i64::from(MilliSecondsSinceUnixEpoch::now().get());
    let mut hidden: Vec<(OwnedEventId,)> = source.all(REDACTED_WITH_A_BAN, &[room()])?;
    hidden.extend(source.all(PAST_THEIR_DATE, &[room(), now.into()])?);
    if let Some(retention) = &config.retention {
        let own = source.first(LIFETIME, &[room()])?.map(|(lifetime,): (i64,)| lifetime);
        if let Some(lifetime) = own.or(retention.default_lifetime_ms) {
            hidden.extend(source.all(SENT_BEFORE, &[room(), now.saturating_sub(lifetime).into()])?);
        }
    }
    hidden.sort_unstable();
    hidden.dedup();
    for some in hidden.chunks(ERASED_AT_ONCE) {
        let mut stored = Vec::new();
        for (id,) in some {
            stored.extend(events.room.find(id)?);
        }
        events.room.erase(&stored)?;
    }
    Ok(())
}
