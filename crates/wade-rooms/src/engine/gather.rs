//! The members of a resync's first state, put together one subtree at a time.
//!
//! Nothing rests on them until a state is [told](Engine::tell). They are kept with the join, so
//! that neither a crash nor a change of teller has a subtree fetched twice.

use wade_graph::{Edits, EventHash, Graph, Prefix, State};

use super::Engine;
use crate::{Error, Result};

impl Engine {
    pub(crate) fn gathered(&self) -> Result<State> {
        let partial = self.partial.as_ref();
        Ok(partial.ok_or_else(|| Error::invalid("no resync is under way"))?.gathered)
    }

    pub(crate) fn gather(
        &mut self,
        within: Prefix,
        listed: &[EventHash],
    ) -> Result<Vec<EventHash>> {
        let (old, mut edits, mut lacking) = (self.gathered()?, Edits::new(), Vec::new());
        for entry in old.entries(&self.ledger, within) {
            edits.insert(entry?.slot, None);
        }
        for &hash in listed {
            match self.ledger.find_standing(&hash.event_id())? {
                None => lacking.push(hash),
                Some((_, standing)) if standing.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some((index, _)) => {
                    let entry = self.ledger.event(index)?.entry();
                    let entry = entry.filter(|entry| within.contains(&entry.slot));
                    edits.extend(entry.map(|entry| (entry.slot, Some(entry))));
                }
            }
        }
        let new = old.edited(&mut self.ledger, edits)?;
        self.partial.iter_mut().for_each(|partial| partial.gathered = new);
        Ok(lacking)
    }
}
