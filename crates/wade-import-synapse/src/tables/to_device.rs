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

    // A server repeats only what it has yet to see acknowledged, which is the last that it sent.
    let sql = "SELECT origin, message_id FROM (
            SELECT origin, message_id,
                ROW_NUMBER() OVER (PARTITION BY origin ORDER BY MAX(received_ts) DESC, message_id) AS age
            FROM device_federation_inbox GROUP BY origin, message_id
        ) AS taken WHERE age <= 1000 ORDER BY origin, age DESC";
    steps.copy(
        "IDs of messages for devices",
        sql,
        |(origin, id): (OwnedServerName, String), batch| {
            wade_encryption::remember_imported_message(batch, &origin, &id);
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
