//! The members of a resync's first state, put together one subtree at a time.
//!
//! Nothing rests on them until a state is [told](Engine::tell). They are kept with the join, so
//! that neither a crash nor a change of teller has a subtree fetched twice.

use wade_graph::{Edits, Entry, EventHash, Listed, Prefix, State, Verified};

use super::{Demand, Engine};
use crate::{Error, Result};

/// The members of one subtree that have been listed so far, less those that we reject.
#[derive(Default)]
pub struct Haul {
    entries: Vec<Entry>,
    lacking: Vec<Listed>,
}

impl Engine {
    pub(crate) fn gathered(&self) -> Result<State> {
        let partial = self.partial.as_ref();
        Ok(partial.ok_or_else(|| Error::invalid("no resync is under way"))?.gathered)
    }

    /// Looks `listed` up in the turn that holds `events`, when that takes no search on disk.
    pub(crate) fn hold_listed(
        &mut self,
        events: Vec<Verified>,
        listed: Vec<Listed>,
        haul: &mut Haul,
    ) -> Result<Vec<Verified>> {
        let early = self.hold_all(events, Demand::Seldom)?;
        self.look_up(listed, haul).map(|()| early)
    }

    pub(crate) fn gather(&mut self, within: Prefix, mut haul: Haul) -> Result<Vec<EventHash>> {
        let (old, mut edits) = (self.gathered()?, Edits::new());
        for entry in old.entries(&self.ledger, within) {
            edits.insert(entry?.slot, None);
        }
        self.look_up(std::mem::take(&mut haul.lacking), &mut haul)?;
        let entries = haul.entries.into_iter().filter(|entry| within.contains(&entry.slot));
        edits.extend(entries.map(|entry| (entry.slot, Some(entry))));
        let new = old.edited(&mut self.ledger, edits)?;
        self.partial.iter_mut().for_each(|partial| partial.gathered = new);
        Ok(haul.lacking.iter().filter(|it| within.contains(&it.slot)).map(|it| it.hash).collect())
    }

    fn look_up(&mut self, listed: Vec<Listed>, haul: &mut Haul) -> Result<()> {
        for listed @ Listed { hash, slot, membership } in listed {
            match self.ledger.find_hash(hash)? {
                None => haul.lacking.push(listed),
                Some(event) if self.ledger.standing(event)?.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some(event) => haul.entries.push(Entry { slot, event, hash, membership }),
            }
        }
        Ok(())
    }
}
