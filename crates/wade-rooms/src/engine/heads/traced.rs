//! The graph behind the heads, read from parents to children.
//!
//! A branch is [set aside](super::removed_senders) event by event, and each step asks what else descends from
//! a parent. They share one walk, so a fork of any depth is read once.

use std::collections::BTreeSet;

use roaring::RoaringBitmap;
use wade_graph::{EventIndex, Graph};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::base::WriteBuffer};

pub(super) struct Traced {
    reached: RoaringBitmap,
    /// Those whose parents have not been looked at.
    frontier: Vec<EventIndex>,
    /// Each parent with each of its children.
    links: BTreeSet<(EventIndex, EventIndex)>,
}

impl Traced {
    pub(super) fn behind(heads: impl Iterator<Item = EventIndex>) -> Self {
        let frontier = Vec::from_iter(heads);
        Self { reached: frontier.iter().map(|it| it.0).collect(), frontier, links: BTreeSet::new() }
    }

    /// Goes on until whatever may descend from one of `events` has been passed.
    pub(super) fn go_back_to(
        &mut self,
        buffer: &mut WriteBuffer,
        events: impl Iterator<Item = EventIndex>,
    ) -> Result<()> {
        // An event that is neither deeper nor later in the log than another does not descend from it.
        // Each of the two can mislead: a depth is a claim, and a gap is filled late.
        let (mut depth, mut row) = (u64::MAX, Some(LogIndex::MAX));
        for event in events {
            depth = depth.min(buffer.event(event)?.depth());
            row = row.min(buffer.meta(event)?.log_index);
        }
        let mut unvisited = std::mem::take(&mut self.frontier);
        while let Some(index) = unvisited.pop() {
            let event = buffer.event(index)?;
            if event.depth() <= depth && buffer.meta(index)?.log_index <= row {
                self.frontier.push(index);
                continue;
            }
            for id in event.prev_events() {
                if let Some(parent) = buffer.find(id)? {
                    self.links.insert((parent, index));
                    unvisited.extend(self.reached.insert(parent.0).then_some(parent));
                }
            }
        }
        Ok(())
    }

    /// A descendant of `event` that `is_wanted`. None is sought beyond an event that `is_gone`.
    pub(super) fn descendant(
        &self,
        event: EventIndex,
        is_wanted: impl Fn(EventIndex) -> bool,
        is_gone: impl Fn(EventIndex) -> bool,
    ) -> Option<EventIndex> {
        let (mut unvisited, mut seen) = (vec![event], RoaringBitmap::new());
        while let Some(parent) = unvisited.pop() {
            let links = self.links.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
            for &(_, child) in links.filter(|&&(_, it)| !is_gone(it) && seen.insert(it.0)) {
                if is_wanted(child) {
                    return Some(child);
                }
                unvisited.push(child);
            }
        }
        None
    }
}
