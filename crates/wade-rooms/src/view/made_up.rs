//! Corrections in standard terms, for clients and bridges that read no notices (ruling 6).
//!
//! These events are in no room's graph, are not stored, and never go to a peer.

use std::sync::Arc;

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId,
    api::Direction,
    serde::{Base64, base64::UrlSafe},
};
use serde::Serialize;
use serde_json::{Value, json};
use wade_graph::{Event, Membership, RoomState, Slot};
use wade_store::{
    Moment,
    rooms::{Display, Verdict},
};

use crate::{LogIndex, Result, View};

const REDACTION: &str = "$withdrawn-";
const EMPTIED: &str = "$emptied-";
const MEMBER: &str = "m.room.member";
/// In `unsigned`, for a client that does read notices.
const FLAG: &str = "org.riverbendcommons.made_up";
const REASON: &str = "The room's rules did not allow this event";

/// An event in the form that clients know. Its ID differs for each moment at which it is made, so
/// no timeline has it twice.
#[derive(Serialize)]
pub struct MadeUp(Value);

impl MadeUp {
    /// For a timeline whose real events begin at `row`. It is in the name of the target's sender,
    /// whose power to redact no client doubts.
    pub fn redaction(target: &Event, row: LogIndex, now: Moment) -> Self {
        let mut event = base(&format!("{REDACTION}{}-", row.0), target, now);
        (event["type"], event["redacts"]) = (json!("m.room.redaction"), json!(target.id()));
        event["content"] = json!({ "redacts": target.id(), "reason": REASON });
        Self(event)
    }

    /// Takes the place of `last`, whose slot of the state is now empty.
    pub fn emptied(last: &Event, now: Moment) -> Self {
        let Some(member) = last.target() else {
            let (kind, state_key) = (last.type_name(), last.state_key().unwrap_or_default());
            return Self::without_content(kind, state_key, base(EMPTIED, last, now), last, now);
        };
        Self::leave(member.as_str(), base(EMPTIED, last, now))
    }

    /// For a slot whose events were lost with a disk. The room's `create` event lends its sender.
    pub fn lost(kind: &str, state_key: &str, create: &Event, now: Moment) -> Self {
        let slot = Base64::<UrlSafe, _>::new(Slot::new(kind, state_key).0);
        let event = base(&format!("{EMPTIED}{slot}-"), create, now);
        match kind {
            MEMBER => Self::leave(state_key, event),
            _ => Self::without_content(kind, state_key, event, create, now),
        }
    }

    fn leave(member: &str, mut event: Value) -> Self {
        (event["type"], event["state_key"]) = (json!(MEMBER), json!(member));
        (event["sender"], event["content"]) = (json!(member), json!({ "membership": "leave" }));
        Self(event)
    }

    fn without_content(
        kind: &str,
        state_key: &str,
        mut event: Value,
        like: &Event,
        now: Moment,
    ) -> Self {
        (event["type"], event["state_key"]) = (json!(kind), json!(state_key));
        // Typed clients take an event without its required fields only if it is redacted.
        let Self(mut because) = Self::redaction(like, LogIndex::MIN, now);
        (because["redacts"], because["content"]) =
            (event["event_id"].clone(), json!({ "redacts": event["event_id"] }));
        (event["content"], event["unsigned"]["redacted_because"]) = (json!({}), because);
        Self(event)
    }
}

fn base(prefix: &str, about: &Event, Moment { position, run }: Moment) -> Value {
    json!({
        "event_id": format!("{prefix}{}-{run}-{}", position.0, &about.id().as_str()[1..]),
        "room_id": about.room_id(),
        "sender": about.sender(),
        "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
        "unsigned": { FLAG: true },
    })
}

impl View {
    /// The event with this ID, if it was withdrawn and a client is to redact it. That cannot be undone,
    /// so one that is back is spared, and so is one that counts in `state` though it is hidden.
    /// A rejected one stays in a partial state until that is full, and does not count.
    pub fn to_be_redacted(&self, id: &EventId, state: RoomState) -> Result<Option<Arc<Event>>> {
        let Some(event) = self.find(id)? else { return Ok(None) };
        let standing = event.slot().map(|slot| state.known().get(self, slot)).transpose()?;
        let counts = standing.flatten().is_some_and(|entry| entry.event == event.index)
            && !self.meta(event.index)?.is_rejected();
        Ok((!counts && self.log_entry(event.index)?.is_none()).then_some(event))
    }

    /// Whether a withdrawn event has passed its only check, and is hidden just until somebody supplies
    /// the state before it. A banned sender has not the benefit of that doubt.
    pub fn awaits_its_verdict(&self, event: &Event, state: RoomState) -> Result<bool> {
        let meta = self.meta(event.index)?;
        Ok(meta.under_full_state.is_none()
            && !meta.fails_auth_events
            && meta.provisional.is_some_and(|it| it.auth_result.verdict == Verdict::Accepted)
            && state.known_membership(self, event.sender())? != Some(Membership::Ban))
    }

    /// A client may send a receipt for a made-up redaction. That stands for the event before it.
    pub fn read_with(&self, id: OwnedEventId) -> Result<OwnedEventId> {
        let row = id.as_str().strip_prefix(REDACTION).and_then(|rest| rest.split_once('-'));
        let Some(row) = row.and_then(|(row, _)| row.parse().ok()) else { return Ok(id) };
        let earlier = LogIndex::MIN..LogIndex(row).min(LogIndex::MAX);
        let last = self.log(earlier, Direction::Backward, Display::Quiet, 1)?.pop();
        Ok(last.map_or(id, |entry| entry.event.id().to_owned()))
    }
}
