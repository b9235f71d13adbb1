//! What a state says of its own past. A member event or a change of the power levels cites the one
//! that it replaces, so each of those slots has a line of predecessors, all of them accepted.

use std::collections::{HashMap, hash_map::Entry};

use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};

use super::ledger::Ledger;
use crate::Result;

/// The lines of one state, each followed as far as it has been needed.
pub(super) struct Lineage {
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
}

impl Lineage {
    /// No line is followed for more than `reach` events.
    pub(super) fn of(state: State, reach: usize) -> Self {
        Self { state, reach, lines: HashMap::new() }
    }

    /// Whether the event is in the state, or is one that the state has replaced.
    pub(super) fn includes(&mut self, ledger: &Ledger, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        let found = self.newest(ledger, slot, |holder| holder.event <= event.index)?;
        Ok(found == Some(event.index))
    }

    /// What held `slot` just short of `depth`, if the line goes back that far.
    pub(super) fn below(
        &mut self,
        ledger: &Ledger,
        slot: Slot,
        depth: u64,
    ) -> Result<Option<EventIndex>> {
        self.newest(ledger, slot, |holder| holder.depth < depth)
    }

    fn newest(
        &mut self,
        ledger: &Ledger,
        slot: Slot,
        will_do: impl Fn(&Holder) -> bool,
    ) -> Result<Option<EventIndex>> {
        let line = match self.lines.entry(slot) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let next = self.state.get(ledger, slot)?.map(|entry| entry.event);
                new.insert(Line { newest_first: Vec::new(), next })
            }
        };
        let mut found = line.newest_first.iter().copied().find(&will_do);
        while found.is_none()
            && line.newest_first.len() < self.reach
            && let Some(index) = line.next
        {
            let event = ledger.event(index)?;
            let holder = Holder { event: index, depth: event.depth() };
            line.newest_first.push(holder);
            line.next = AuthEvents::load(ledger, &event.auth)?.in_slot(slot).map(|e| e.index);
            found = Some(holder).filter(&will_do);
        }
        Ok(found.map(|holder| holder.event))
    }
}
