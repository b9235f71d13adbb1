//! The messages that wait for our users' devices, and those that wait to be sent to other servers'.

use ruma::{OwnedDeviceId, OwnedServerName, OwnedUserId};
use serde_json::{Map, Value, json};
use wade_edus::{Durable, Edu};

use crate::{Error, Result, source::Json, steps::Steps};

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    type Incoming = (OwnedUserId, OwnedDeviceId, u64, Json<Map<String, Value>>);
    let sql = "SELECT user_id, device_id, stream_id, message_json FROM device_inbox
               ORDER BY user_id, device_id, stream_id, message_json";
    steps.copy(
        "messages for devices",
        sql,
        |(user, device, number, Json(message)): Incoming, batch| {
            batch.add_imported_to_device(&user, &device, number, &json!(message).to_string());
            Ok(())
        },
    )?;

    let sql = "SELECT destination, messages_json FROM device_federation_outbox
               ORDER BY destination, stream_id, messages_json";
    let (step, mut number) = ("undelivered messages for devices", 0);
    steps.copy(step, sql, |(destination, Json(content)): (OwnedServerName, Json<Value>), batch| {
        let sender: OwnedUserId = serde_json::from_value(content["sender"].clone())?;
        let edu = Edu::new("m.direct_to_device", &content).map_err(Error::malformed)?;
        number += 1;
        Durable { destination, subject: None, edu }.add_to(batch, &sender, number);
        Ok(())
    })
}
