//! A room's members and state. No list is ever made from a partial state (ruling 7).

use std::io::{self, Write};

use serde_json::{Value, json};
use wade_graph::{Entry, Event, Membership, Prefix};
use wade_http::{Incoming, JsonStream, Result};
use wade_rooms::{Error, Room, Rooms, View};

use super::named;
use crate::admin::Admin;

pub(crate) async fn members(rooms: Rooms, _: Admin, request: Incoming) -> Result<JsonStream> {
    let is_joined = |entry: &Entry| entry.membership == Some(Membership::Join);
    list(&named(&rooms, &request).await?, "members", is_joined, |event| json!(event.state_key()))
        .await
}

pub(crate) async fn all(rooms: Rooms, _: Admin, request: Incoming) -> Result<JsonStream> {
    list(&named(&rooms, &request).await?, "state", |_| true, describe).await
}

pub(super) fn describe(event: &Event) -> Value {
    let mut described = json!({
        "event_id": event.id(),
        "room_id": event.room_id(),
        "type": event.type_name(),
        "sender": event.sender(),
        "origin_server_ts": event.origin_server_ts(),
        "content": event.content_as::<Value>(),
        "unsigned": {},
    });
    if let Some(key) = event.state_key() {
        described["state_key"] = key.into();
    }
    described
}

/// Answers with `total`, and a list under `name`. The events are read as they are written out, since
/// there may be hundreds of thousands.
async fn list(
    room: &Room,
    name: &'static str,
    is_wanted: fn(&Entry) -> bool,
    describe: fn(&Event) -> Value,
) -> Result<JsonStream> {
    let find = move |view: &View| -> Result<_, Error> {
        let mut events = Vec::new();
        for entry in
            view.status().state.full().ok_or(Error::PartialState)?.entries(view, Prefix::ALL)
        {
            events.extend(Some(entry?).filter(is_wanted).map(|entry| entry.event));
        }
        events.sort_unstable();
        Ok((view.clone(), events))
    };
    let (view, events) = room.read(find).await?;
    Ok(JsonStream::spawn(move |out: &mut dyn Write| {
        write!(out, r#"{{"total":{},"{name}":["#, events.len())?;
        let mut separator = "";
        let written = view.visit_shown(events, |shown| {
            let written = write!(out, "{separator}{}", describe(&shown.event));
            separator = ",";
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(written?)
        });
        written.map_err(io::Error::other)?;
        out.write_all(b"]}")
    }))
}
