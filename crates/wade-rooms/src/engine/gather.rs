//! The members of a resync's first state, put together one subtree at a time.
//!
//! Nothing rests on them until a state is [told](Engine::tell). They are kept with the join, so
//! that neither a crash nor a change of teller has a subtree fetched twice.

use wade_graph::{Edits, Entry, EventHash, Listed, Prefix, State};

use super::Engine;
use crate::{Error, Result};

impl Engine {
    pub(crate) fn gathered(&self) -> Result<State> {
        let partial = self.partial.as_ref();
        Ok(partial.ok_or_else(|| Error::invalid("no resync is under way"))?.gathered)
    }

    pub(crate) fn gather(&mut self, within: Prefix, listed: &[Listed]) -> Result<Vec<EventHash>> {
        let (old, mut edits, mut lacking) = (self.gathered()?, Edits::new(), Vec::new());
        for entry in old.entries(&self.ledger, within) {
            edits.insert(entry?.slot, None);
        }
        for &Listed { hash, slot, membership } in
            listed.iter().filter(|it| within.contains(&it.slot))
        {
            match self.ledger.find_standing(&hash.event_id())? {
                None => lacking.push(hash),
                Some((_, standing)) if standing.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some((event, _)) => {
                    edits.insert(slot, Some(Entry { slot, event, hash, membership }));
                }
            }
        }
        let new = old.edited(&mut self.ledger, edits)?;
        self.partial.iter_mut().for_each(|partial| partial.gathered = new);
        Ok(lacking)
    }
}
