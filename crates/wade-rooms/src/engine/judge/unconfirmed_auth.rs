//! Auth events that nothing vouches for (journal/two-verdicts.md).
//!
//! An event that was fetched only as an auth event has been checked only against its own auth events.
//! If the state knows nothing of it, it may be a forgery that everyone else rejects. So it is added
//! to the graph like any other old event, and its verdict cascades. Events that cite it do not wait,
//! since no peer may be able to supply the state before it. But the state is flagged as interim while one may yet do so.

use std::{collections::BTreeSet, sync::Arc};

use ruma::ServerName;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};

use super::Judge;
use crate::{
    NeededAs, Result,
    engine::base::{Arrival, Lineage},
};

/// One that has been replaced more often than this is unconfirmed too.
const STALE: usize = 64;
/// An event that nobody can confirm is listed for good, and must not make every send slower.
const MAX_TRACED: usize = 256;

impl Judge<'_> {
    pub(super) fn find_unconfirmed_auth(&mut self, citer: &Event, before: State) -> Result<()> {
        let mut lineage = Lineage::of(before, STALE);
        for &cited in &citer.auth {
            if self.base.supplied.is_unused(cited)
                && !lineage.includes(&self.base.buffer, &*self.base.buffer.event(cited)?)?
            {
                // Only its supplied state vouches for it.
                self.base.supplied.mark_used(cited);
            }
            if self.base.buffer.meta(cited)?.under_full_state.is_none()
                && !self.base.evidence.unconfirmed_auth.0.contains_key(&cited)
                && !lineage.includes(&self.base.buffer, &*self.base.buffer.event(cited)?)?
            {
                self.add_unconfirmed_auth(cited, citer.sender().server_name())?;
            }
        }
        Ok(())
    }

    pub(super) fn add_unconfirmed_auth(
        &mut self,
        cited: EventIndex,
        citer: &ServerName,
    ) -> Result<()> {
        if self.base.evidence.unconfirmed_auth.cited_by(cited).is_none() {
            self.base.evidence.unconfirmed_auth.0.insert(cited, citer.to_owned());
            self.base.supplied.has_given_up_on_auth = false;
            self.reject_unlisted_behind(cited)?;
            self.check_unconfirmed_auth(cited, citer)?;
        }
        Ok(())
    }

    /// What was fetched is pending in memory only, and is forgotten at a restart and at a new join.
    pub(crate) fn check_all_unconfirmed_auth(&mut self) -> Result<()> {
        self.base
            .evidence
            .unconfirmed_auth
            .0
            .clone()
            .iter()
            .try_for_each(|(&auth_event, origin)| self.check_unconfirmed_auth(auth_event, origin))
    }

    pub(super) fn confirm_auth_event(&mut self, under_full_state: EventIndex) {
        if self.base.evidence.unconfirmed_auth.0.contains_key(&under_full_state) {
            self.base.evidence.unconfirmed_auth.0.remove(&under_full_state);
        }
    }

    /// `cited`, with each event that depends on an unconfirmed one put back to the one it replaced.
    /// Resolution can bring a forgery into the state, and our users' events must not be rejected with
    /// it. The event in the slot `kept` stays as it is.
    pub(crate) fn without_unconfirmed_auth(
        &self,
        cited: &AuthEvents,
        kept: Option<Slot>,
    ) -> Result<AuthEvents> {
        let doubtful = self.unconfirmed_behind(cited)?;
        let firm = |event: &Arc<Event>| {
            let mut event = event.clone();
            while doubtful.contains(&event.index)
                && let Some(slot) = event.slot().filter(|&slot| Some(slot) != kept)
                && let Some(replaced) =
                    AuthEvents::load(&self.base.buffer, &event.auth)?.in_slot(slot)
            {
                event = self.base.buffer.event(replaced.index)?;
            }
            Ok(event)
        };
        cited.iter().map(firm).collect()
    }

    /// The events among `cited` and in their auth chain that are unconfirmed, or depend on one that
    /// is.
    fn unconfirmed_behind(&self, cited: &AuthEvents) -> Result<BTreeSet<EventIndex>> {
        let Some(&oldest) = self.base.evidence.unconfirmed_auth.0.keys().next() else {
            return Ok(BTreeSet::new());
        };
        let (mut unvisited, mut chain) =
            (BTreeSet::from_iter(cited.iter().map(|event| event.index)), Vec::new());
        while chain.len() < MAX_TRACED
            && let Some(index) = unvisited.pop_last().filter(|&index| index >= oldest)
        {
            let event = self.base.buffer.event(index)?;
            unvisited.extend(&event.auth);
            chain.push(event);
        }
        let mut doubtful = BTreeSet::new();
        for event in chain.iter().rev() {
            let is_doubtful = |index| {
                self.base.evidence.unconfirmed_auth.0.contains_key(index)
                    || doubtful.contains(index)
            };
            if is_doubtful(&event.index) || event.auth.iter().any(is_doubtful) {
                doubtful.insert(event.index);
            }
        }
        Ok(doubtful)
    }

    pub(super) fn check_unconfirmed_auth(
        &mut self,
        auth_event: EventIndex,
        origin: &ServerName,
    ) -> Result<()> {
        // If it has a row already, re-authorization will reach it.
        if self.base.mode().auth_result(&self.base.buffer.meta(auth_event)?).is_none()
            && let Some(stored) = self.base.stored_as_received(auth_event)?
        {
            self.base.pending.add(stored, origin, NeededAs::Parent, Arrival::Fetched);
        }
        Ok(())
    }
}
