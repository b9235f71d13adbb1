//! Events that earlier attempts at joining have left here.
//!
//! They came in a resident's answer or as history, and so never were tips. If that resident has
//! since been lost with the events that follow them, nothing leads to them, and ours may be the only copy.

use std::{collections::HashSet, sync::Arc};

use wade_graph::{Event, EventIndex, Graph, Prefix, State};
use wade_store::rooms::LogIndex;

use crate::{Horizon, Result, engine::Engine};

/// They are read on the room's writer. A resident's answer without members is far smaller.
const MOST_SEARCHED: u32 = 2000;

impl Engine {
    /// Makes tips of the stored events that neither another event nor the state `at_join` leads to.
    pub(super) fn add_leftovers_to_tips(&mut self, at_join: State) -> Result<()> {
        let Some(join) = self.base.latest_join()? else { return Ok(()) };
        let events = self.possible_leftovers(join, at_join)?;
        let cited = events.iter().flat_map(|it| it.prev_events().iter().chain(it.auth_events()));
        let cited = HashSet::<_>::from_iter(cited.map(|id| &**id));
        for event in events.iter().filter(|event| !cited.contains(event.id())) {
            let meta = self.base.buffer.meta(event.index)?;
            let is_in_state = match event.entry() {
                Some(entry) => at_join.get(&self.base.buffer, entry.slot)? == Some(entry),
                None => false,
            };
            let is_accounted_for = is_in_state
                || meta.log_index.is_some_and(|row| row >= self.base.log.floor())
                // Its children may have expired.
                || meta.log_index.is_some_and(|row| row < self.base.horizon.shown_from)
                || self.base.pending.get(event.id()).is_some()
                || !self.base.buffer.citers(event.index, event.index)?.is_empty();
            if !is_accounted_for && !meta.is_rejected() && !self.told().is_in_doubt(event) {
                self.heads().add_lasting_tip(event)?;
                // Our own events do not wait for repair. This one only a resident has ever had.
                let is_ours = event.sender().server_name() == self.base.identity.server_name;
                if is_ours && event.membership().is_some() && meta.log_index.is_none() {
                    self.outbox().push_out(event)?;
                }
            }
        }
        Ok(())
    }

    /// In a small room, every event. In a large one, those that were stored just before `join`, and
    /// those of the state at our previous join that the room has lost since.
    fn possible_leftovers(&mut self, join: EventIndex, at_join: State) -> Result<Vec<Arc<Event>>> {
        let EventIndex(count) = self.base.buffer.events_end();
        let end = if count > MOST_SEARCHED { join.0 + 1 } else { count };
        let first = EventIndex(end.saturating_sub(MOST_SEARCHED));
        let mut found = Vec::from_iter((first.0..end).map(EventIndex));
        // Old messages and states may be gone from the disk.
        if *self.base.horizon != Horizon::default() {
            found = self.base.cache().still_stored(found)?;
        }
        let previous = self.base.log.participation().saturating_sub(1);
        if LogIndex::start_of(previous) >= self.base.horizon.kept_from
            && let Some(earlier) = self.base.state_at_start_of(previous)?
        {
            for change in earlier.known().diff(&self.base.buffer, at_join, Prefix::ALL)? {
                // A member event is numbered after the one that it replaces.
                let next = change.new.filter(|new| new.slot.is_member()).map(|new| new.event);
                let old = change.old.map(|old| old.event);
                found.extend(old.filter(|&old| old < first && next < Some(old)));
            }
        }
        found.into_iter().map(|index| self.base.buffer.event(index)).collect()
    }
}
