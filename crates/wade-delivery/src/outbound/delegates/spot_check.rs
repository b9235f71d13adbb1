//! Asking a peer for events that a delegate says it took.
//!
//! Its heads would not do: Synapse fetches ten missing ancestors of an event, and then shows no
//! sign of a longer hole. A short stretch is asked for whole, and a long one at a stride.

use std::{collections::HashSet, ops::Range, time::Duration};

use futures_util::future::join_all;
use http::StatusCode;
use ruma::{
    OwnedEventId, ServerName,
    api::{Direction, federation::event::get_event::v1::Request},
};
use tokio::time;
use wade_graph::{Body, Unverified};
use wade_keys::verify::parse;
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_rooms::{Display, LogIndex, OutboxIndex, Result, Room, Shown, View};

use crate::roster::Servers;

/// Up to this many events are all asked for. So long a run is also less than Synapse fetches.
const STRIDE: u32 = 8;
const MAX_SAMPLES: u32 = 32;

/// Synapse acknowledges an event before it has stored it.
const RIPENING: Duration = Duration::from_secs(4);
/// Among so many, a room that is busy enough to leave a peer behind has a plain server's.
const RECENT_EVENTS: usize = 16;
/// A peer that is behind may be so with some senders only.
const CONTROLS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::outbound) enum Finding {
    HasAll,
    HasOnly {
        before: OutboxIndex,
    },
    /// It has only so much, and lacks a later event too that no delegate had a hand in.
    IsBehind {
        before: OutboxIndex,
    },
    Unanswered,
}

/// How many events of `range` are asked for.
pub(in crate::outbound) fn samples(range: &Range<OutboxIndex>) -> u32 {
    let length = range.end.0 - range.start.0;
    length.div_ceil(STRIDE).clamp(STRIDE, MAX_SAMPLES).min(length)
}

/// The last event, and one at random from each of the equal parts before it.
pub(super) fn sample(range: &Range<OutboxIndex>) -> Vec<OutboxIndex> {
    let (length, parts) = (u64::from(range.end.0 - range.start.0), u64::from(samples(range)));
    let offset = rand::random_range(0..length);
    let places = (0..parts).map(|part| (part * length + offset) / parts).chain([length - 1]);
    let mut sample = Vec::from_iter(places.map(|place| OutboxIndex(range.start.0 + place as u32)));
    sample.dedup();
    sample
}

pub(in crate::outbound) async fn inquire(
    transport: &Transport,
    room: &Room,
    peer: &ServerName,
    range: Range<OutboxIndex>,
    plain: Servers,
) -> Finding {
    time::sleep(RIPENING).await;
    let mut before = range.start;
    for index in sample(&range) {
        let next = OutboxIndex(index.0 + 1);
        let read = move |view: &View| -> Result<Vec<_>> {
            view.outbox(index..next)?.into_iter().map(|event| view.shown(event)).collect()
        };
        let Ok(events) = room.read(read).await else { return Finding::Unanswered };
        for event in events {
            let (mut has_it, mut is_behind) = (has(transport, peer, room, &event).await, false);
            if has_it == Some(false) {
                let others = plain.without(peer);
                let controls = room.read(move |view| controls(view, &others)).await;
                time::sleep(RIPENING).await;
                // These come first, since the peer may catch up between two questions.
                is_behind = lacks_any(transport, peer, controls.unwrap_or_default()).await;
                has_it = has(transport, peer, room, &event).await;
            }
            match has_it {
                Some(true) => before = next,
                Some(false) if is_behind => return Finding::IsBehind { before },
                Some(false) => return Finding::HasOnly { before },
                None => return Finding::Unanswered,
            }
        }
    }
    Finding::HasAll
}

/// The latest events of a few `plain` servers, which push their events themselves.
fn controls(view: &View, plain: &Servers) -> Result<Vec<OwnedEventId>> {
    let end = view.status().log_end;
    let rows = LogIndex::start_of(end.participation())..end;
    let recent = view.log(rows, Direction::Backward, Display::Live, RECENT_EVENTS)?;
    let mut senders = HashSet::new();
    let pushed = recent.iter().map(|entry| &entry.event).filter(|event| {
        let sender = event.sender().server_name();
        event.membership().is_none() && plain.contains(sender) && senders.insert(sender)
    });
    Ok(pushed.take(CONTROLS).map(|event| event.id().to_owned()).collect())
}

/// A peer that lacks what no delegate had a hand in says nothing about delegates (ruling 33).
async fn lacks_any(transport: &Transport, peer: &ServerName, controls: Vec<OwnedEventId>) -> bool {
    let transport = transport.in_passing();
    let answers = controls.into_iter().map(|id| transport.send(peer, Request::new(id)));
    join_all(answers).await.iter().any(|answer| answer.is_err())
}

async fn has(transport: &Transport, peer: &ServerName, room: &Room, ours: &Shown) -> Option<bool> {
    // Whoever passes an event on can strip it of its content, and leave the signature good.
    let is_as_good = |theirs: Unverified| {
        theirs.id() == ours.event.id()
            && (theirs.body() == Body::Intact || ours.redacted_because.is_some())
    };
    let (request, limits) =
        (Request::new(ours.event.id().to_owned()), Limits::up_to(sizes::EVENT_ANSWER));
    match transport.in_passing().send_within(peer, request, limits).await {
        Ok(answer) => Some(is_as_good(parse(room.version(), room.id(), &answer.pdu).ok()?)),
        Err(error) => (error.denial()? == StatusCode::NOT_FOUND).then_some(false),
    }
}
