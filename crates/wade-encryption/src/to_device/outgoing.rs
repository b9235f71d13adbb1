//! Packing messages for other servers' devices into EDUs.

use std::collections::BTreeMap;

use ruma::{OwnedServerName, TransactionId, UserId};
use serde_json::{json, value::RawValue};
use wade_edus::{Durable, Edu};
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;

use super::Messages;
use crate::{
    checks, json,
    peers::{ByUser, Peers},
};

/// The quotes, colons, commas and braces around one message and its address.
const PUNCTUATION: usize = 16;

/// The messages of one EDU, and their size.
type Part<'m> = (usize, ByUser<BTreeMap<String, &'m RawValue>>);

/// Checks a client's messages, and gives one EDU for each other server, or several where one would
/// be too large. The client answers for its contents. Others choose the names of its recipients, so
/// one that cannot exist is passed over alone.
pub(super) fn edus(peers: &Peers, messages: &Messages<'_>) -> Result<Vec<Durable>> {
    let Messages { sender, event_type, contents, .. } = *messages;
    let (mut by_server, mut count) = (BTreeMap::<OwnedServerName, Vec<Part<'_>>>::new(), 0);
    json::each_field(contents.get(), |user, contents| {
        if !contents.get().starts_with('{') {
            return Err(MatrixError::bad_json("A user's messages are an object"));
        }
        let user = <&UserId>::try_from(user).ok().filter(|user| !peers.is_local(user));
        json::each_field(contents.get(), |device, content| {
            count += 1;
            if count > limits::TO_DEVICE_RECIPIENTS {
                return Err(MatrixError::too_large("That is too many recipients for one request"));
            }
            checks::size("A message to a device", content.get(), limits::TO_DEVICE_BYTES)?;
            if !json::is_shallow_object(content) {
                let why = "A message's content is an object, of modest depth";
                return Err(MatrixError::bad_json(why));
            }
            let Some(user) = user.filter(|_| device.len() <= limits::DEVICE_ID_BYTES) else {
                return Ok(());
            };
            let parts = by_server.entry(user.server_name().to_owned()).or_default();
            let size = json!([user, device]).to_string().len() + content.get().len() + PUNCTUATION;
            let part = parts.pop_if(|(bytes, _)| *bytes + size <= limits::TO_DEVICE_BYTES);
            let (bytes, mut messages) = part.unwrap_or_default();
            messages.entry(user.to_owned()).or_default().insert(device.to_owned(), content);
            parts.push((bytes + size, messages));
            Ok(())
        })
    })?;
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
