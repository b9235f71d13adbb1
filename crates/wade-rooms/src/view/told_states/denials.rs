//! Which events a witness denies by leaving them out of a state. One that nobody can prove then falls (ruling 4,
//! unknown is not absent).

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Event, EventIndex, FullState, Graph, Prefix};

use crate::{Lacking, Result, StateIds, View, full_state::full, our_join::own_state_after};

impl View {
    /// The events that a witness speaks against by telling `theirs` as the state before `event`, where we have `ours`.
    ///
    /// A state beside our join may have been filled in with later events, which no true one there has. So what is
    /// in the state at our join is judged only there, and what has come since is not judged.
    pub fn denied_by(
        &self,
        event: EventIndex,
        ours: FullState,
        theirs: &StateIds,
    ) -> Result<Vec<Arc<Event>>> {
        let mut denied = self.beyond(ours, theirs)?;
        if !denied.is_empty()
            && self.behind_state_at_join(&[event])?.is_empty()
            && let Some(at_join) = self.state_at_join()?
        {
            let (removed, added) = Default::default();
            denied = &denied
                & &self
                    .beyond(ours, &StateIds::Relative { base: full(at_join), removed, added })?;
            for index in denied.clone() {
                if own_state_after(&self.meta(index)?, self.row_of_join()).is_some() {
                    denied.remove(&index);
                }
            }
        }
        denied.into_iter().map(|index| self.event(index)).collect()
    }

    /// The events that `ours` has or rests on, and that `theirs` neither has nor rests on.
    fn beyond(&self, ours: FullState, theirs: &StateIds) -> Result<BTreeSet<EventIndex>> {
        let edits = match self.edits_towards(ours.state(), theirs)? {
            Err(Lacking::Few(few)) => self.edits_towards(ours.state(), &theirs.without(&few))?,
            edits => edits,
        };
        let Ok(edits) = edits else { return Ok(BTreeSet::new()) };
        let mut beyond = BTreeSet::new();
        for (&slot, new) in &edits {
            beyond.extend(
                ours.state().get(self, slot)?.filter(|old| Some(*old) != *new).map(|old| old.event),
            );
        }
        if beyond.is_empty() {
            return Ok(beyond);
        }
        beyond.extend(self.auth_chain(beyond.clone())?);

        let mut their_events = Vec::from_iter(edits.values().flatten().map(|entry| entry.event));
        for entry in ours.entries(self, Prefix::ALL) {
            let entry = entry?;
            their_events.extend((!edits.contains_key(&entry.slot)).then_some(entry.event));
        }
        for index in
            self.auth_chain(their_events.iter().copied())?.chain(their_events.iter().copied())
        {
            beyond.remove(&index);
        }
        Ok(beyond)
    }
}
