//! The members of a resync's first state, put together one subtree at a time.
//!
//! Nothing depends on them until a state is [supplied](Engine::supply_state). They are saved with the
//! join, so that neither a crash nor a change of source has a subtree fetched twice.

use wade_graph::{Edits, Entry, EventHash, Listed, Prefix, State, Verified};

use crate::{
    Error, Result,
    engine::{Demand, Engine},
};

/// The members of one subtree that have been listed so far, less those that we reject.
#[derive(Default)]
pub struct MemberBatch {
    entries: Vec<Entry>,
    lacking: Vec<Listed>,
}

impl Engine {
    pub(crate) fn gathered(&self) -> Result<State> {
        self.join.gathered().ok_or_else(|| Error::invalid("no resync is under way"))
    }

    /// Looks `listed` up in the turn that stores `events`, when that takes no search on disk.
    pub(crate) fn store_listed(
        &mut self,
        events: Vec<Verified>,
        listed: Vec<Listed>,
        members: &mut MemberBatch,
    ) -> Result<Vec<Verified>> {
        let early = self.store_outliers(events, Demand::Seldom)?;
        self.look_up(listed, members).map(|()| early)
    }

    pub(crate) fn gather(
        &mut self,
        within: Prefix,
        mut members: MemberBatch,
    ) -> Result<Vec<EventHash>> {
        let (old, mut edits) = (self.gathered()?, Edits::new());
        for entry in old.entries(&self.buffer, within) {
            edits.insert(entry?.slot, None);
        }
        self.look_up(std::mem::take(&mut members.lacking), &mut members)?;
        let entries = members.entries.into_iter().filter(|entry| within.contains(&entry.slot));
        edits.extend(entries.map(|entry| (entry.slot, Some(entry))));
        let new = old.edited(&mut self.buffer, edits)?;
        self.join.set_gathered(new);
        Ok(members
            .lacking
            .iter()
            .filter(|it| within.contains(&it.slot))
            .map(|it| it.hash)
            .collect())
    }

    fn look_up(&mut self, listed: Vec<Listed>, members: &mut MemberBatch) -> Result<()> {
        for listed @ Listed { hash, slot, membership } in listed {
            match self.buffer.find_hash(hash)? {
                None => members.lacking.push(listed),
                Some(event) if self.buffer.meta(event)?.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some(event) => members.entries.push(Entry { slot, event, hash, membership }),
            }
        }
        Ok(())
    }
}
