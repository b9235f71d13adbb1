//! Whole lines of one user's member events, each of which cites the one before.

use std::collections::{
    HashMap,
    hash_map::Entry::{Occupied, Vacant},
};

use wade_graph::{AuthEvents, EventIndex, Graph, Membership, Slot, State};

use crate::{
    Result,
    engine::{base::WriteBuffer, judge::is_removal},
};

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(super) index: EventIndex,
    pub(super) membership: Option<Membership>,
    pub(super) is_removal: bool,
    replaced: Option<EventIndex>,
}

impl Change {
    fn read(buffer: &WriteBuffer, index: EventIndex) -> Result<Self> {
        let event = buffer.event(index)?;
        let cited = AuthEvents::load(buffer, &event.auth)?;
        let replaced = event.slot().and_then(|slot| cited.in_slot(slot)).map(|it| it.index);
        Ok(Self { index, membership: event.membership(), is_removal: is_removal(&event), replaced })
    }

    pub(super) fn is_exit(&self) -> bool {
        matches!(self.membership, Some(Membership::Leave | Membership::Ban))
    }
}

/// Reads each event once, however many lines have it.
#[derive(Default)]
pub(super) struct Lines(HashMap<EventIndex, Change>);

impl Lines {
    pub(super) fn in_state(
        &mut self,
        buffer: &WriteBuffer,
        state: State,
        user: Slot,
    ) -> Result<Line> {
        self.ending_with(buffer, state.get(buffer, user)?.map(|it| it.event))
    }

    pub(super) fn ending_with(
        &mut self,
        buffer: &WriteBuffer,
        mut next: Option<EventIndex>,
    ) -> Result<Line> {
        let mut line = Vec::new();
        while let Some(index) = next {
            let change = match self.0.entry(index) {
                Occupied(known) => *known.get(),
                Vacant(new) => *new.insert(Change::read(buffer, index)?),
            };
            line.push(change);
            next = change.replaced;
        }
        Ok(Line(line))
    }
}

/// A member event, and those that it has replaced one after another.
pub(super) struct Line(pub(super) Vec<Change>);

impl Line {
    pub(super) fn is_joined(&self) -> bool {
        self.0.first().is_some_and(|it| it.membership == Some(Membership::Join))
    }

    /// Events are numbered after their auth events, so a line's numbers fall.
    pub(super) fn has(&self, event: EventIndex) -> bool {
        self.0.binary_search_by(|it| event.cmp(&it.index)).is_ok()
    }

    /// Its events since it parted from `other`.
    pub(super) fn since(&self, other: &Self) -> &[Change] {
        &self.0[..self.0.partition_point(|it| !other.has(it.index))]
    }

    pub(super) fn has_exit_unknown_to(&self, other: &Self) -> bool {
        self.since(other).iter().any(Change::is_exit)
    }
}
