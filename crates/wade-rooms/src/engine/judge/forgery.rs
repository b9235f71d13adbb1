//! Events that we took in under a key which has since proved false.
//!
//! A forgery counts as failing its auth events, so re-authorization withdraws it and all that cites
//! it.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Body, Edits, Event, EventIndex, Graph, State, Verified};

use super::Judge;
use crate::Result;

/// What has been found out about a stored event whose signing key was contradicted.
#[derive(Debug)]
pub enum Authenticity {
    /// This copy of it verifies.
    Proven(Box<Verified>),
    /// No copy does, but the room has it, and so must we.
    Upheld,
    Forged,
}

impl Judge<'_> {
    pub(crate) fn authenticate(&mut self, index: EventIndex, finding: Authenticity) -> Result<()> {
        let event = self.base.buffer.event(index)?;
        // Without its create event there is no room to be right about.
        let is_forged = matches!(finding, Authenticity::Forged) && !event.auth.is_empty();
        if let Authenticity::Proven(copy) = finding
            && copy.hash() == event.hash()
        {
            self.stored_copy(&copy)?;
            if copy.body() == Body::Intact {
                // Ours has a signature that no other server would accept.
                self.base.buffer.restore(index, copy.into_pdu())?;
            }
        }
        self.set_forged(&event, is_forged)
    }

    pub(super) fn set_forged(&mut self, event: &Event, is_forged: bool) -> Result<()> {
        let index = event.index;
        if is_forged == self.base.evidence.forgeries.contains(&index) {
            return Ok(());
        }
        if is_forged {
            Arc::make_mut(&mut self.base.evidence.forgeries).insert(index);
        } else {
            Arc::make_mut(&mut self.base.evidence.forgeries).remove(&index);
        }
        self.base.agenda.merges.forget();
        self.reassess(event)?;
        if let Some(log_index) = self.base.buffer.meta(index)?.log_index {
            self.base.reauthorize_from(log_index);
        }
        self.cascade(index)?;
        if event.state_key().is_some() { self.purge_supplied_states(index) } else { Ok(()) }
    }

    /// Takes forgeries out of the peer-supplied states. Witnesses will say what belongs there.
    fn purge_supplied_states(&mut self, changed: EventIndex) -> Result<()> {
        for supplied_at in self.base.supplied.at().clone() {
            let Some(supplied_state) = self.base.buffer.meta(supplied_at)?.supplied_state else {
                continue;
            };
            let purged = self.without_forgeries(supplied_state)?;
            if purged != supplied_state {
                self.replace_supplied_state(supplied_at, supplied_state, purged)?;
            } else if self.base.evidence.forgeries.contains(&changed) {
                continue;
            }
            // No one server supplied the state as it now is, so every witness may be asked.
            self.base.supplied.check(supplied_at, &self.base.identity.server_name);
        }
        Ok(())
    }

    /// `state` less the forgeries, and less every event that has one in its auth chain.
    pub(crate) fn without_forgeries(&mut self, state: State) -> Result<State> {
        self.without(BTreeSet::clone(&self.base.evidence.forgeries), state)
    }

    /// `state` less the `tainted` events, and less every event that has one in its auth chain.
    pub(crate) fn without(
        &mut self,
        mut tainted: BTreeSet<EventIndex>,
        state: State,
    ) -> Result<State> {
        let mut unvisited = Vec::from_iter(tainted.iter().map(|&index| (index, index)));
        let mut edits = Edits::new();
        while let Some((cited, after)) = unvisited.pop() {
            let citers = self.base.buffer.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            unvisited.extend(citers.into_iter().filter(|&c| tainted.insert(c)).map(|c| (c, c)));
        }
        for index in tainted {
            if let Some(entry) = self.base.buffer.event(index)?.entry()
                && state.get(&self.base.buffer, entry.slot)? == Some(entry)
            {
                edits.insert(entry.slot, None);
            }
        }
        if edits.is_empty() { Ok(state) } else { self.base.edit_state(state, edits) }
    }
}
