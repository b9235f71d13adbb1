//! One outgoing EDU.

use std::{sync::Arc, time::Duration};

use ruma::{CanonicalJsonValue, MilliSecondsSinceUnixEpoch, presence::PresenceState};
use serde::Serialize;
use serde_json::json;
use wade_http::{MatrixError, Result};
use wade_limits::sizes;
use wade_store::{receipts::Receipt, seen_users::SeenUser};

/// The most in one transaction (Server-Server API, "Transactions").
pub const MAX_EDUS: usize = 100;

/// A user is offline after this long without a word, as Synapse expects.
pub const PRESENCE_LIFETIME: Duration = Duration::from_mins(30);

/// An EDU as canonical JSON, which a transaction must be in order to be signed. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Edu(pub(crate) Arc<str>);

impl Edu {
    /// Fails if `content` is too large, or has numbers that canonical JSON does not allow.
    pub fn new(edu_type: &str, content: &impl Serialize) -> Result<Self> {
        let content = serde_json::to_value(content).map_err(MatrixError::bad_json)?;
        let edu = json!({ "edu_type": edu_type, "content": content });
        let json = CanonicalJsonValue::try_from(edu).map_err(MatrixError::bad_json)?.to_string();
        if json.len() > sizes::EDU {
            return Err(MatrixError::too_large("That is too large to send to another server"));
        }
        Ok(Self(json.into()))
    }

    pub(crate) fn of_receipt(receipt: &Receipt) -> Self {
        let Receipt { room_id, user_id, thread, event_id, time, .. } = receipt;
        let mut data = json!({ "ts": time });
        thread.iter().for_each(|thread| data["thread_id"] = json!(thread));
        let read = json!({ user_id.as_str(): { "event_ids": [event_id], "data": data } });
        Self::new("m.receipt", &json!({ room_id.as_str(): { "m.read": read } }))
            .expect("it has only IDs and a time")
    }

    /// What `seen` comes to at this moment.
    pub(crate) fn of_presence(seen: &SeenUser) -> Self {
        let ago = |time| u64::from(MilliSecondsSinceUnixEpoch::now().get()).saturating_sub(time);
        let has_lapsed = Duration::from_millis(ago(seen.exchanged)) > PRESENCE_LIFETIME;
        let state = if has_lapsed { &PresenceState::Offline } else { &seen.state };
        let mut update = json!({
            "user_id": seen.user_id,
            "presence": state,
            "last_active_ago": ago(seen.last_active),
            "currently_active": *state == PresenceState::Online,
        });
        seen.status.iter().for_each(|status| update["status_msg"] = json!(status));
        Self::new("m.presence", &json!({ "push": [update] })).expect("a status is short")
    }

    pub fn json(&self) -> &str {
        &self.0
    }
}
