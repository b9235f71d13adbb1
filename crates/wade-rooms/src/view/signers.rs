//! Finding the events whose signatures must be checked again.

use std::{collections::BTreeSet, sync::Arc};

use ruma::ServerName;
use wade_graph::{Event, EventIndex, FullState, Graph, Pdu, Prefix};

use crate::{Lacking, Result, StateIds, View};

impl View {
    /// The next few stored events, starting at `from`, that may bear `server`'s signature.
    pub fn signed_by(&self, server: &ServerName, from: EventIndex) -> Result<Vec<Arc<Event>>> {
        let found = self.cache.store.signed_by(self.cache.number, server, from)?;
        found.into_iter().map(|index| self.event(index)).collect()
    }

    /// The unlisted unproven events that `state` has, or has in its auth chain.
    pub(crate) fn unproven_behind(&self, state: FullState) -> Result<Vec<EventIndex>> {
        let events = state.entries(self, Prefix::ALL).map(|entry| Ok(entry?.event));
        let events = events.collect::<Result<Vec<_>>>()?;
        let all = self.auth_chain(events.iter().copied())?.chain(events.iter().copied());
        Ok(all.filter(|index| self.status.unproven.unlisted().contains(index)).collect())
    }

    /// The events that `ours` has or rests on, and that `theirs` neither has nor rests on.
    pub fn beyond(&self, ours: FullState, theirs: &StateIds) -> Result<Vec<Arc<Event>>> {
        let edits = match self.edits_towards(ours.state(), theirs)? {
            Err(Lacking::Few(few)) => self.edits_towards(ours.state(), &theirs.without(&few))?,
            edits => edits,
        };
        let Ok(edits) = edits else { return Ok(Vec::new()) };
        let mut beyond = BTreeSet::new();
        for (&slot, new) in &edits {
            beyond.extend(
                ours.state().get(self, slot)?.filter(|old| Some(*old) != *new).map(|old| old.event),
            );
        }
        if beyond.is_empty() {
            return Ok(Vec::new());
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
        beyond.into_iter().map(|index| self.event(index)).collect()
    }

    /// The pushed events that still wait for others.
    pub fn pending_events(&self) -> Result<Vec<Pdu>> {
        let pending = self.cache.store.pending(self.cache.number)?;
        Ok(pending.into_iter().map(|record| record.event.into_pdu()).collect())
    }
}
