//! Recognizing at little cost the events that a member sends again, however late.
//!
//! After a partition we pull a backlog ten times as fast as its origin can push it, and the origin
//! pushes all of it none the less. In an overload, each neighbour's stream brings what we pulled minutes ago.

use ruma::{OwnedEventId, ServerName};
use serde_json::value::RawValue;
use wade_graph::Unverified;
use wade_keys::{
    WayIn,
    verify::{Outcome, Verifier, parse, usable},
};
use wade_rooms::{HeadStatus, Result, Room, View};

use crate::transaction::MAX_PDUS;

/// Whether the room has taken `event` before, so that this copy need not be verified.
pub(crate) fn is_repeat(view: &View, event: &Unverified) -> Result<bool> {
    Ok(view.has_intact(event.id())? && matches!(view.head_status(event.id())?, HeadStatus::Known))
}

/// Gives the IDs of the repeats among `pdus`, and verifies the rest. Less than a full transaction is
/// not searched for repeats, so that live events cost nothing more.
pub(super) async fn verify_the_new(
    verifier: &Verifier,
    way: &WayIn,
    room: &Room,
    pdus: Vec<Box<RawValue>>,
    origin: &ServerName,
) -> Result<(Vec<OwnedEventId>, Vec<(OwnedEventId, Outcome)>)> {
    // A push from any other server also tells the room that it may not know that it is out.
    if pdus.len() < MAX_PDUS as usize || !room.watch().borrow().destinations.contains(origin) {
        return Ok((Vec::new(), verifier.parse_and_verify(way, room.version(), pdus).await));
    }
    let view = room.view();
    let split = move || -> Result<_> {
        let (mut repeated, mut new) = (Vec::new(), Vec::new());
        for event in pdus.iter().filter_map(|pdu| usable(parse(view.version(), view.id(), pdu))) {
            match is_repeat(&view, &event)? {
                true => repeated.push(event.id().to_owned()),
                false => new.push(event),
            }
        }
        Ok((repeated, new))
    };
    let (repeated, new) = verifier.run(split).await?;
    let ids = Vec::from_iter(new.iter().map(|event| event.id().to_owned()));
    Ok((repeated, ids.into_iter().zip(verifier.verify(way, new).await).collect()))
}
