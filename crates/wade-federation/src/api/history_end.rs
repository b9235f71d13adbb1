//! Saying with an offer [where history ends](HistoryEnd).

use std::{collections::HashSet, sync::Arc};

use ruma::OwnedEventId;
use serde::Deserialize;
use wade_graph::{Event, GREATEST_DEPTH, Graph};
use wade_protocol::feed::SCREEN;
use wade_rooms::{HistoryEnd, Result, View, is_dummy};

use super::events::walk_back_while;

/// A client fills its screen with messages, and a few may prove not to be for this user's eyes.
const MESSAGES: usize = SCREEN + 2;
/// The branch of any other head is then news, if it is deep enough to matter.
const MOST_SIDE_HEADS: usize = 64;

#[derive(Deserialize)]
pub(super) struct Template {
    depth: u64,
    prev_events: Vec<OwnedEventId>,
}

/// Also gives its events. `None` if we lack a parent of one, since that might belong among them, or if
/// depths say nothing here.
pub(super) fn history_end(
    view: &View,
    template: &Template,
) -> Result<Option<(HistoryEnd, Vec<Arc<Event>>)>> {
    let mut heads = template.prev_events.clone();
    for &head in view.status().heads.iter().rev().take(MOST_SIDE_HEADS) {
        let head = view.event(head)?;
        heads.extend((head.depth() < template.depth).then(|| head.id().to_owned()));
    }
    let are_too_few = |events: &[Arc<Event>]| {
        let messages = events.iter().filter(|it| it.state_key().is_none() && !is_dummy(it));
        messages.count() < MESSAGES && events.len() < HistoryEnd::MOST_EVENTS
    };
    let events = walk_back_while(view, &heads, HashSet::new(), are_too_few)?;
    let ids = Vec::from_iter(events.iter().map(|event| event.id().to_owned()));
    let parents = events.iter().flat_map(|event| event.prev_events());
    let cited = HashSet::<_>::from_iter(parents.chain(&template.prev_events));
    let mut rest_depth = 0;
    for id in cited.iter().copied().chain(&heads).filter(|id| !ids.contains(id)) {
        let Some(older) = view.find(id)? else { return Ok(None) };
        rest_depth = rest_depth.max(older.depth());
    }
    let side_heads = ids.iter().filter(|id| !cited.contains(id)).cloned().collect();
    let end = HistoryEnd { events: ids, side_heads, rest_depth }.if_plausible(template.depth);
    let is_in_order = |event: &Arc<Event>| (rest_depth..template.depth).contains(&event.depth());
    let is_usable = template.depth < GREATEST_DEPTH && events.iter().all(is_in_order);
    Ok(end.filter(|_| is_usable).map(|end| (end, events)))
}
