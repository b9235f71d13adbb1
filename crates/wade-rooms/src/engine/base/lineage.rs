//! What a state says of its own past. A member event or a change of the power levels cites the one
//! that it replaces, so each of those slots has a line of predecessors, all of them accepted.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot, State};

use super::{Base, buffer::WriteBuffer};
use crate::Result;

pub(crate) const NOT_FAR: usize = 64;
/// How many changes of a user's membership are looked through, for the one that took them out.
pub(crate) const REACH: usize = 32;

/// The lines of one state, each followed as far as it has been needed.
pub(crate) struct Lineage {
    state: State,
    reach: usize,
    lines: HashMap<Slot, Line>,
}

struct Line {
    newest_first: Vec<Holder>,
    next: Option<EventIndex>,
}

#[derive(Clone, Copy)]
struct Holder {
    event: EventIndex,
    depth: u64,
    is_join: bool,
}

impl Lineage {
    /// No line is followed for more than `reach` events.
    pub(crate) fn of(state: State, reach: usize) -> Self {
        Self { state, reach, lines: HashMap::new() }
    }

    /// Whether the event is in the state, or is one that the state has replaced.
    pub(crate) fn includes(&mut self, buffer: &WriteBuffer, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        let found = self.newest(buffer, slot, |holder| holder.event <= event.index)?;
        Ok(found == Some(event.index))
    }

    /// What filled `slot` just short of `depth`, if the line goes back that far. Those that are known
    /// to have come `later` are passed over.
    pub(crate) fn below(
        &mut self,
        buffer: &WriteBuffer,
        slot: Slot,
        depth: u64,
        later: &[EventIndex],
    ) -> Result<Option<EventIndex>> {
        self.newest(buffer, slot, |holder| holder.depth < depth && !later.contains(&holder.event))
    }

    /// Whether `earlier` is in the line that ends with `event`, and not far back.
    pub(crate) fn leads_to(
        buffer: &WriteBuffer,
        event: &Event,
        earlier: EventIndex,
    ) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        let line = Line { newest_first: Vec::new(), next: Some(event.index) };
        let mut lineage =
            Self { state: State::EMPTY, reach: NOT_FAR, lines: HashMap::from([(slot, line)]) };
        Ok(lineage.newest(buffer, slot, |holder| holder.event <= earlier)? == Some(earlier))
    }

    pub(crate) fn has_join(&mut self, buffer: &WriteBuffer, slot: Slot) -> Result<bool> {
        Ok(self.newest(buffer, slot, |holder| holder.is_join)?.is_some())
    }

    /// Whether the line of `slot` has been followed as far as it may be, and goes on.
    pub(crate) fn goes_beyond_reach(&self, slot: Slot) -> bool {
        let line = self.lines.get(&slot);
        line.is_some_and(|line| line.next.is_some() && line.newest_first.len() == self.reach)
    }

    fn newest(
        &mut self,
        buffer: &WriteBuffer,
        slot: Slot,
        will_do: impl Fn(&Holder) -> bool,
    ) -> Result<Option<EventIndex>> {
        let line = match self.lines.entry(slot) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let next = self.state.get(buffer, slot)?.map(|entry| entry.event);
                new.insert(Line { newest_first: Vec::new(), next })
            }
        };
        let mut found = line.newest_first.iter().copied().find(&will_do);
        while found.is_none()
            && line.newest_first.len() < self.reach
            && let Some(index) = line.next
        {
            let event = buffer.event(index)?;
            let is_join = event.membership() == Some(Membership::Join);
            let holder = Holder { event: index, depth: event.depth(), is_join };
            line.newest_first.push(holder);
            line.next = AuthEvents::load(buffer, &event.auth)?.in_slot(slot).map(|e| e.index);
            found = Some(holder).filter(&will_do);
        }
        Ok(found.map(|holder| holder.event))
    }
}

impl Base {
    /// The first event in the line of `event` that was stored no later than `earlier`, or else the last.
    pub(crate) fn follow_back(
        &self,
        mut event: Arc<Event>,
        earlier: EventIndex,
    ) -> Result<EventIndex> {
        loop {
            let cited = AuthEvents::load(&self.buffer, &event.auth)?;
            match event.slot().and_then(|slot| cited.in_slot(slot)) {
                Some(replaced) if event.index > earlier => event = replaced.clone(),
                _ => break,
            }
        }
        Ok(event.index)
    }
}
