//! One outgoing EDU.

use std::sync::Arc;

use ruma::CanonicalJsonValue;
use serde::Serialize;
use serde_json::json;
use wade_http::{MatrixError, Result};
use wade_limits::sizes;
use wade_store::receipts::Receipt;

/// The most in one transaction (Server-Server API, "Transactions").
pub const MAX_EDUS: usize = 100;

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

    pub fn json(&self) -> &str {
        &self.0
    }
}
