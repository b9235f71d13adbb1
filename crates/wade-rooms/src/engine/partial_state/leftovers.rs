//! Events that earlier attempts at joining have left here.
//!
//! They came in a resident's answer or as history, and so never were tips. If that resident has
//! since been lost with the events that follow them, nothing leads to them, and ours may be the only copy.

use std::collections::HashSet;

use wade_graph::{EventIndex, Graph, State};

use crate::{Horizon, Result, engine::Engine};

/// Finding them means reading every stored event, which happens on the room's writer.
const MOST_SEARCHED: u32 = 2000;

impl Engine {
    /// Makes tips of the stored events that neither another event nor the state `at_join` leads to.
    pub(super) fn add_leftovers_to_tips(&mut self, at_join: State) -> Result<()> {
        let EventIndex(count) = self.buffer.events_end();
        if count > MOST_SEARCHED || *self.horizon != Horizon::default() {
            return Ok(());
        }
        let events = (0..count).map(|index| self.buffer.event(EventIndex(index)));
        let events = events.collect::<Result<Vec<_>>>()?;
        let cited = events.iter().flat_map(|it| it.prev_events().iter().chain(it.auth_events()));
        let cited = HashSet::<_>::from_iter(cited.map(|id| &**id));
        for event in events.iter().filter(|event| !cited.contains(event.id())) {
            let meta = self.buffer.meta(event.index)?;
            let is_in_state = match event.entry() {
                Some(entry) => at_join.get(&self.buffer, entry.slot)? == Some(entry),
                None => false,
            };
            let is_accounted_for = is_in_state
                || meta.log_index.is_some_and(|row| row >= self.log.floor())
                || self.pending.get(event.id()).is_some();
            if !is_accounted_for && !meta.is_rejected() && !self.is_in_doubt(event) {
                self.add_lasting_tip(event)?;
                // Our own events do not wait for repair. This one only a resident has ever had.
                let is_ours = event.sender().server_name() == self.identity.server_name;
                if is_ours && event.membership().is_some() && meta.log_index.is_none() {
                    self.push_out(event)?;
                }
            }
        }
        Ok(())
    }
}
