//! When each event is next to be asked about.

use std::{
    collections::{BTreeSet, HashMap},
    time::Instant,
};

use ruma::{EventId, OwnedEventId};

#[derive(Default)]
pub(super) struct Agenda {
    in_order: BTreeSet<(Instant, OwnedEventId)>,
    by_event: HashMap<OwnedEventId, Instant>,
}

impl Agenda {
    /// Replaces any time that `event` had.
    pub(super) fn set(&mut self, event: &EventId, due: Instant) {
        self.remove(event);
        self.by_event.insert(event.to_owned(), due);
        self.in_order.insert((due, event.to_owned()));
    }

    pub(super) fn remove(&mut self, event: &EventId) {
        if let Some((event, due)) = self.by_event.remove_entry(event) {
            self.in_order.remove(&(due, event));
        }
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.in_order.first().map(|&(due, _)| due)
    }

    pub(super) fn next_due_among<'a>(
        &self,
        events: impl Iterator<Item = &'a OwnedEventId>,
    ) -> Option<Instant> {
        self.first_among(events).map(|(due, _)| due)
    }

    fn first_among<'a>(
        &self,
        events: impl Iterator<Item = &'a OwnedEventId>,
    ) -> Option<(Instant, &'a OwnedEventId)> {
        events.filter_map(|event| Some((*self.by_event.get(event)?, event))).min()
    }

    pub(super) fn pop_due_among<'a>(
        &mut self,
        now: Instant,
        events: impl Iterator<Item = &'a OwnedEventId>,
    ) -> Option<OwnedEventId> {
        let (_, event) = self.first_among(events).filter(|&(due, _)| due <= now)?;
        self.remove(event);
        Some(event.clone())
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<OwnedEventId> {
        self.next_due().filter(|&due| due <= now)?;
        let (_, event) = self.in_order.pop_first()?;
        self.by_event.remove(&event);
        Some(event)
    }
}
