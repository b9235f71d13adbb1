//! Saying with an offer [where history ends](HistoryEnd).

use std::{collections::HashSet, sync::Arc};

use ruma::OwnedEventId;
use serde::Deserialize;
use wade_graph::{Event, Graph, Pdu};
use wade_rooms::{HistoryEnd, Link, Result, Room, View};

use super::events::walk_back_while;
use crate::first_screen::{Screen, are_too_few};

/// The branch of any other head is then news, if it is deep enough to matter.
const MOST_SIDE_HEADS: usize = 64;

#[derive(Deserialize)]
pub(super) struct Template {
    depth: u64,
    prev_events: Vec<OwnedEventId>,
}

/// Also gives its events. `None` if we lack a parent of one that might belong among them, or if depths say
/// nothing here.
pub(super) async fn history_end(
    room: &Room,
    template: Template,
) -> Result<Option<(HistoryEnd, Vec<Arc<Event>>)>> {
    let (Deepest { events, heads, mut rest_depth, lacking }, template) =
        room.read(move |view| deepest(view, &template).map(|it| (it, template))).await?;
    if !lacking.is_empty() {
        let Some(depth) = room.greatest_depth_of_passed(lacking).await? else { return Ok(None) };
        rest_depth = rest_depth.max(depth);
    }
    Ok(screen(&events, &heads, &template).end(rest_depth).map(|end| (end, events)))
}

struct Deepest {
    events: Vec<Arc<Event>>,
    heads: Vec<OwnedEventId>,
    /// The greatest among the events that we hold, and with which the rest of history ends.
    rest_depth: u64,
    /// The others with which it ends.
    lacking: Vec<OwnedEventId>,
}

fn screen<'a>(
    events: &[Arc<Event>],
    heads: &'a [OwnedEventId],
    template: &'a Template,
) -> Screen<'a> {
    let events = events.iter().map(|event| Link::of(event)).collect();
    Screen { events, heads, parents: &template.prev_events, depth: template.depth }
}

fn deepest(view: &View, template: &Template) -> Result<Deepest> {
    let mut heads = template.prev_events.clone();
    for &head in view.status().heads.iter().rev().take(MOST_SIDE_HEADS) {
        let head = view.event(head)?;
        heads.extend((head.depth() < template.depth).then(|| head.id().to_owned()));
    }
    let are_too_few = |events: &[Arc<Event>]| are_too_few(events.iter().map(|it| -> &Pdu { it }));
    let events = walk_back_while(view, &heads, HashSet::new(), are_too_few)?;
    let (mut rest_depth, mut lacking) = (0, Vec::new());
    for id in screen(&events, &heads, template).rest() {
        match view.find(&id)? {
            Some(older) => rest_depth = rest_depth.max(older.depth()),
            None => lacking.push(id),
        }
    }
    Ok(Deepest { events, heads, rest_depth, lacking })
}
