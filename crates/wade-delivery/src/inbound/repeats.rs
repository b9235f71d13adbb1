//! Acknowledging at little cost the events that a member sends again.
//!
//! After a partition we pull a backlog ten times as fast as its origin can push it, and the origin
//! pushes all of it none the less. Its live events wait behind those copies.

use ruma::{OwnedEventId, ServerName};
use serde_json::value::RawValue;
use wade_keys::verify::parse;
use wade_rooms::{HeadStatus, Result, Room, View};

use crate::transaction::MAX_PDUS;

type Pdus = Vec<Box<RawValue>>;

/// Splits off those at the start of `pdus` that the room has taken before. Only a full transaction is
/// looked at, so that live events cost nothing more.
pub(super) async fn set_aside(
    room: &Room,
    pdus: Pdus,
    origin: &ServerName,
) -> Result<(Vec<OwnedEventId>, Pdus)> {
    // A push from any other server also tells the room that it may not know that it is out.
    if pdus.len() < MAX_PDUS as usize || !room.watch().borrow().destinations.contains(origin) {
        return Ok((Vec::new(), pdus));
    }
    let id = room.id().to_owned();
    let split = move |view: &View| {
        let mut repeated = Vec::new();
        for pdu in &pdus {
            let Ok(event) = parse(view.version(), &id, pdu) else { break };
            let is_known = matches!(view.head_status(event.id())?, HeadStatus::Known);
            if !is_known || !view.has_intact(event.id())? {
                break;
            }
            repeated.push(event.id().to_owned());
        }
        let rest = pdus.into_iter().skip(repeated.len()).collect();
        Ok((repeated, rest))
    };
    room.read(split).await
}
