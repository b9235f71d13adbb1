//! Replacing peers' word for the states at our join by what follows from the room's whole history.
//!
//! A witness can only add to a supplied state, so some differences between two servers cannot be
//! settled by comparing them (journal/cross-checking-state.md). The history settles them all, and
//! is used if it is short enough to fetch. It also gives the states that no peer can tell.

use std::{collections::BTreeSet, sync::Arc};

use ruma::OwnedEventId;
use wade_graph::{Edits, Event, EventIndex, Graph, Prefix};

use super::Corrections;
use crate::{
    NeededAs, Result,
    engine::{
        base::Arrival,
        history::{BackfillAuth, MOST_DERIVED},
    },
};

/// A member can make any number of events that await a state, and must not crowd out the history.
const MOST_AWAITING: usize = 200;

impl Corrections<'_> {
    /// See [`crate::Room::history_to_fetch`].
    pub(crate) fn history_to_fetch(&mut self) -> Result<Option<Vec<OwnedEventId>>> {
        let Some(past) = self.past_of_supplied_states()? else { return Ok(None) };
        let mut lacking = Vec::new();
        for event in past {
            for parent in event.prev_events() {
                if self.base.buffer.find(parent)?.is_none() && !lacking.contains(parent) {
                    lacking.push(parent.clone());
                }
            }
        }
        Ok(Some(lacking))
    }

    /// See [`crate::Room::history_to_prove`].
    pub(crate) fn history_to_prove(&mut self) -> Result<Vec<Arc<Event>>> {
        let mut past = self.past_of_supplied_states()?.unwrap_or_default();
        past.retain(|event| self.is_in_doubt(event));
        Ok(past)
    }

    /// Whether `event` is taken for a forgery, or is held on nobody's word.
    pub(crate) fn is_in_doubt(&self, event: &Event) -> bool {
        self.base.evidence.forgeries.contains(&event.index)
            || self.base.evidence.unproven.unlisted.contains(&event.index)
    }

    /// See [`crate::Room::derive_supplied_states`].
    pub(crate) fn derive_supplied_states(&mut self) -> Result<usize> {
        let mut past = self.past_of_supplied_states()?.unwrap_or_default();
        // Other servers may or may not count these, so nothing is known of what follows them.
        past.retain(|event| !self.is_in_doubt(event));
        let participation = self.base.log.participation();
        let mut auth = self.history().backfill_auth(participation, &[])?;
        self.history().derive_states(&mut auth, &past, None)?;
        for event in self.awaiting_a_state()? {
            if let Some(derived) = auth.state_before(event) {
                let (stored, us) =
                    (self.base.buffer.event(event)?, self.base.identity.server_name.clone());
                self.supply_state(stored.id(), derived, &us)?;
            }
        }
        let mut corrected = self.take_out_rejected(&auth, &past)?;
        for event in self.base.supplied.at().clone() {
            let supplied = self.base.buffer.meta(event)?.supplied_state;
            let Some((supplied, derived)) = supplied.zip(auth.state_before(event)) else {
                continue;
            };
            corrected += usize::from(!self.judge().is_same_state(supplied, derived)?);
            self.overrule_supplied_state(event, derived, Some(derived))?;
            self.base.supplied.remove(event);
        }
        if !self.base.join.is_partial() {
            past.retain(|event| auth.state_before(event.index).is_some());
            self.history().replace_estimates_of(&past)?;
        }
        Ok(corrected)
    }

    /// Behind a lost parent the history gives no state. But the one that was supplied there must not rest on an
    /// event of the `past` that its own state forbids. Says how many did.
    fn take_out_rejected(&mut self, auth: &BackfillAuth, past: &[Arc<Event>]) -> Result<usize> {
        let (us, mut corrected) = (self.base.identity.server_name.clone(), BTreeSet::new());
        let mut underived = self.base.supplied.at().clone();
        underived.retain(|&at| auth.state_before(at).is_none());
        for event in past {
            let Some((entry, before)) = event.entry().zip(auth.state_before(event.index)) else {
                continue;
            };
            if underived.is_empty() || self.history().passes_at(event, before)? {
                continue;
            }
            let mut was_relied_on = false;
            for &at in &underived {
                let Some(told) = self.base.buffer.meta(at)?.supplied_state else { continue };
                let rest = self.judge().without([entry.event].into(), told)?;
                let mut edits = Edits::new();
                for change in told.diff(&self.base.buffer, rest, Prefix::ALL)? {
                    edits.insert(change.slot, before.get(&self.base.buffer, change.slot)?);
                }
                if !edits.is_empty() {
                    let state = self.base.edit_state(told, edits)?;
                    self.judge().replace_supplied_state(at, told, state)?;
                    // It may have beaten what the witnesses showed us.
                    self.base.supplied.suspect(at, &us);
                    corrected.insert(at);
                    was_relied_on = true;
                }
            }
            // Only a verdict keeps a witness from adding it again, and it gets one in the graph.
            if was_relied_on
                && self.base.buffer.meta(event.index)?.under_full_state.is_none()
                && let Some(stored) = self.base.stored_as_received(event.index)?
            {
                self.base.pending.add(stored, &us, NeededAs::Parent, Arrival::Fetched);
                self.supply_state(event.id(), before, &us)?;
            }
        }
        Ok(corrected.len())
    }

    /// Some of the stored events before which peers are being asked for the state.
    fn awaiting_a_state(&mut self) -> Result<Vec<EventIndex>> {
        let join = self.base.join.resync().map(|resync| &resync.join);
        let ids =
            join.into_iter().chain(self.base.pending.boundary_events.keys()).take(MOST_AWAITING);
        let found = Vec::from_iter(ids.cloned()).into_iter().map(|id| self.base.buffer.find(&id));
        found.filter_map(Result::transpose).collect()
    }

    /// The events that have or await a supplied state, and their stored ancestors, unless those are
    /// too many, or must not be merged with a sealed past.
    fn past_of_supplied_states(&mut self) -> Result<Option<Vec<Arc<Event>>>> {
        if self.base.log.join_boundary().depth > MOST_DERIVED as u64 || self.base.may_be_made_up() {
            return Ok(None);
        }
        let mut events = BTreeSet::from_iter(self.awaiting_a_state()?);
        events.extend(self.base.supplied.at().iter().take(MOST_DERIVED));
        let events = events.into_iter().map(|it| self.base.buffer.event(it));
        let events = events.collect::<Result<_>>()?;
        let past = self.history().with_ancestors(events, |_| false)?;
        Ok(Some(past).filter(|past| past.len() < MOST_DERIVED))
    }
}
