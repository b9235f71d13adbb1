//! What a peer's state at a later event says of the state at our join.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Event, EventIndex, FullState, Graph, Prefix};

use crate::{Result, StateIds, View, join_boundary::seems_newer, our_join::own_state_after};

impl View {
    /// Those of the `supplied` states from which the one at our join derives.
    pub fn behind_state_at_join(&self, supplied: &[EventIndex]) -> Result<Vec<EventIndex>> {
        let mut behind = Vec::new();
        for &index in supplied {
            let event = self.event(index)?;
            if self.has_only_a_told_state(&event)? && self.may_lead_to_state_at_join(&event)? {
                behind.push(index);
            }
        }
        Ok(behind)
    }

    /// Each of those `supplied` states, with the old events that a peer has in `theirs`, its state before
    /// `later`, and that we lack there. A state is left out if that adds nothing to it.
    pub fn omitted_from(
        &self,
        supplied: &[EventIndex],
        later: EventIndex,
        theirs: FullState,
    ) -> Result<Vec<(Arc<Event>, StateIds)>> {
        let (mut lacking, mut words) = (Vec::new(), Vec::new());
        let Some(ours) = self.meta(later)?.under_full_state else { return Ok(words) };
        for change in ours.before.diff(self, theirs.state(), Prefix::ALL)? {
            // Our own graph decides what becomes of an event since our join.
            if let Some(new) = change.new
                && own_state_after(&self.meta(new.event)?, self.row_of_join()).is_none()
            {
                lacking.push(self.event(new.event)?);
            }
        }
        for &index in supplied {
            let event = self.event(index)?;
            let older = lacking.iter().filter(|it| it.index != index && !seems_newer(it, &event));
            let added = BTreeSet::from_iter(older.map(|it| it.hash()));
            if let Some(base) = self.meta(index)?.supplied().filter(|_| !added.is_empty()) {
                words.push((event, StateIds::Relative { base, removed: BTreeSet::new(), added }));
            }
        }
        Ok(words)
    }
}
