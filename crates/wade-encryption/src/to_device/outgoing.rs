//! Packing messages for other servers' devices into EDUs.

use std::collections::BTreeMap;

use ruma::{OwnedServerName, TransactionId, UserId};
use serde_json::json;
use wade_edus::{Durable, Edu};
use wade_http::Result;
use wade_limits::encryption as limits;

use super::Messages;

/// The quotes, colons, commas and braces around one message and its address.
const PUNCTUATION: usize = 16;

/// One EDU for each server, or several where one would be too large.
pub(super) fn edus(sender: &UserId, event_type: &str, messages: Messages) -> Result<Vec<Durable>> {
    let mut by_server = BTreeMap::<OwnedServerName, Vec<(usize, Messages)>>::new();
    for (user, contents) in messages {
        let parts = by_server.entry(user.server_name().to_owned()).or_default();
        for (device, content) in contents {
            let size = json!([user, device]).to_string().len() + content.get().len() + PUNCTUATION;
            let part = parts.pop_if(|(bytes, _)| *bytes + size <= limits::TO_DEVICE_BYTES);
            let (bytes, mut messages) = part.unwrap_or_default();
            messages.entry(user.clone()).or_default().insert(device, content);
            parts.push((bytes + size, messages));
        }
    }
    let mut edus = Vec::new();
    for (server, parts) in by_server {
        for (_, messages) in parts {
            let content = json!({
                "sender": sender,
                "type": event_type,
                "message_id": TransactionId::new(),
                "messages": messages,
            });
            let edu = Edu::new("m.direct_to_device", &content)?;
            edus.push(Durable { destination: server.clone(), subject: None, edu });
        }
    }
    Ok(edus)
}
