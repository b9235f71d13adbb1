//! A member's side of the question for [many auth events](wade_protocol::auth_events).

use std::collections::{HashSet, VecDeque};

use ruma::{OwnedEventId, ServerName};
use serde_json::value::RawValue;
use wade_graph::Graph;
use wade_protocol::auth_events::{MAX_ANSWER_BYTES, MAX_ASKED, Request, Response};
use wade_rooms::{Error, Rooms, View};

use super::{
    events::as_seen_by,
    gate::{Result, read_as_member},
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

/// The caller asks again for what this leaves out.
const MAX_READ: usize = 4 * MAX_ASKED;

pub(crate) async fn auth_events(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    Request { room_id, events, .. }: Request,
) -> wade_http::Result<Response> {
    let read = move |view: &View, server: &_| with_earlier_members(view, server, &events);
    let read = read_as_member(&rooms, &room_id, &origin, read);
    Ok(Response { pdus: read_limiter.in_turn(ReadKind::Small, read).await? })
}

/// Any other auth event came with the answer to `send_join`, or is news itself.
fn with_earlier_members(
    view: &View,
    server: &ServerName,
    ids: &[OwnedEventId],
) -> Result<Vec<Box<RawValue>>> {
    view.status().state.full().ok_or(Error::PartialState)?;
    let (mut unvisited, mut seen) = (VecDeque::new(), HashSet::new());
    for id in ids.iter().take(MAX_ASKED) {
        unvisited.extend(view.find(id)?.filter(|event| seen.insert(event.index)));
    }
    let (mut pdus, mut bytes) = (Vec::new(), 0);
    while let Some(event) = unvisited.pop_front().filter(|_| bytes <= MAX_ANSWER_BYTES) {
        for &cited in &event.auth {
            if seen.len() < MAX_READ && seen.insert(cited) {
                unvisited.extend(Some(view.event(cited)?).filter(|it| it.membership().is_some()));
            }
        }
        if event.state_key().is_some()
            && let Some(json) = as_seen_by(view, server, event)?
        {
            bytes += json.get().len();
            pdus.push(json);
        }
    }
    Ok(pdus)
}
