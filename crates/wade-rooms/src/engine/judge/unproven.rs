//! Old events that are stored although their signatures could not be checked (ruling 4).
//!
//! Such an event counts only as a part of the state at our join, which witnesses check. Anybody
//! could have written it, so it is never added to the graph. And if that state does not rest on
//! it, as when it came in the answer to a join that failed, it is *unlisted*: no other state may
//! hold it, and nothing may rest on it.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Body, Event, EventIndex, Graph, Pdu, State, Verified};

use super::{Judge, forgery::Authenticity};
use crate::{Result, engine::base::Merges, unproven::is_in};

impl Judge<'_> {
    /// Whether a peer may give us `event` without proof. Only a join that begins a participation has
    /// use for that, and we can have lost a key of our own only together with the room.
    pub(super) fn takes_unproven(&self, event: &Pdu) -> bool {
        let is_in_our_name = event.sender().server_name() == self.base.identity.server_name;
        self.is_joining()
            && (!is_in_our_name
                || !self.base.has_had_full_state()
                || self.base.is_signed_by_us(event))
    }

    pub(super) fn is_joining(&self) -> bool {
        self.base.join.is_partial()
            || self.audience.announced.local_members() == 0
            || self.base.participation.confirmation.is_refuted()
    }

    pub(crate) fn note_unproven(&mut self, event: &Event) {
        let unproven = Arc::make_mut(&mut self.base.evidence.unproven);
        unproven.all.insert(event.index);
        unproven.unlisted.insert(event.index);
        self.base.note_if_it_uses_power(event);
    }

    /// Replaces the stored, unproven event with a proven `copy`.
    pub(super) fn prove(&mut self, event: EventIndex, copy: &Verified) -> Result<()> {
        let unproven = Arc::make_mut(&mut self.base.evidence.unproven);
        unproven.all.remove(&event);
        unproven.unlisted.remove(&event);
        self.base.forget_unproven_power(event);
        if copy.body() == Body::Intact {
            self.base.buffer.restore(event, Pdu::clone(copy))?;
        }
        // It may have been asked for as a parent, and no answer will bring it now that it is held.
        self.base.pending.stored(copy.id());
        if let Some(citer) = self.base.evidence.unconfirmed_auth.cited_by(event) {
            self.base.supplied.has_given_up_on_auth = false;
            self.check_unconfirmed_auth(event, &citer)?;
        }
        self.authenticate(event, Authenticity::Upheld)
    }

    /// Records that the state at our join has `events`, or has them in its auth chain.
    pub(crate) fn list_unproven(&mut self, events: &[EventIndex]) {
        let unproven = Arc::make_mut(&mut self.base.evidence.unproven);
        events.iter().for_each(|event| _ = unproven.unlisted.remove(event));
    }

    /// The same for a `state` at our join that no resync has brought.
    pub(crate) fn list_unproven_behind(&mut self, state: State) -> Result<()> {
        let listed = self.base.evidence.unproven.behind(&self.base.buffer, state)?;
        if !listed.is_empty() {
            self.list_unproven(&listed);
        }
        Ok(())
    }

    pub(super) fn is_in(&self, state: State, event: EventIndex) -> Result<bool> {
        is_in(&self.base.buffer, state, event)
    }

    /// What a peer's `state` before `event` may have: no forgery, nothing unlisted, and nothing that
    /// rests on either. Until the state at our join is known, only that itself can be judged so. An
    /// earlier participation had its own list.
    pub(crate) fn without_unlisted(&mut self, event: EventIndex, state: State) -> Result<State> {
        let pdu = &self.base.buffer.event(event)?.pdu;
        let is_at_join = self.base.is_join_parent(pdu)
            || self.base.join.resync().is_some_and(|it| it.join == pdu.id());
        let mut unfit = BTreeSet::clone(&self.base.evidence.forgeries);
        if is_at_join || !self.base.join.is_partial() && !self.base.supplied.is_earlier(event) {
            unfit.extend(&self.base.evidence.unproven.unlisted);
        }
        self.without(unfit, state)
    }

    /// Before the room turns full: takes the unlisted events out of the states that were supplied
    /// meanwhile. Re-authorization begins again if there were any.
    pub(crate) fn drop_unlisted_from_states(&mut self) -> Result<()> {
        let join = self.base.latest_join()?;
        let Some(join) = join.filter(|_| !self.base.evidence.unproven.unlisted.is_empty()) else {
            return Ok(());
        };
        // After a short absence we have worked that state out ourselves.
        if let Some(at_join) = self.base.buffer.meta(join)?.under_full_state {
            self.list_unproven_behind(at_join.before)?;
        }
        for event in self.base.supplied.at().clone() {
            if let Some(state) = self.base.buffer.meta(event)?.supplied_state
                && !self.base.supplied.is_earlier(event)
                && let fit = self.without(self.base.evidence.unproven.unlisted.clone(), state)?
                && fit != state
            {
                self.replace_supplied_state(event, state, fit)?;
            }
        }
        Ok(())
    }

    /// A later join has shown that `events`, on which our last one rests, are forgeries. The next
    /// join begins a new participation, whoever of our users seems to be in the room.
    ///
    /// A create event falls only to a `proven_create`, which has so far been rejected as not ours.
    pub(crate) fn overturn_join(
        &mut self,
        events: &[EventIndex],
        proven_create: Option<EventIndex>,
    ) -> Result<()> {
        if let (Some(ours), Some(proven)) = (self.create_entry()?, proven_create)
            && events.contains(&ours.event)
        {
            self.set_forged(&*self.base.buffer.event(ours.event)?, true)?;
            self.reassess(&*self.base.buffer.event(proven)?)?;
            self.cascade(proven)?;
        }
        let events = events.iter().filter(|event| !self.base.evidence.forgeries.contains(event));
        let events = Vec::from_iter(events.copied());
        events.iter().try_for_each(|&event| self.authenticate(event, Authenticity::Forged))?;
        self.base.participation.confirmation.refute();
        Ok(())
    }

    /// Goes by the room's version, which has been [corrected](crate::Room::correct_version).
    pub(crate) fn follow_version(&mut self) -> Result<()> {
        self.base.version = self.base.cache().version.get();
        self.base.agenda.merges = Merges::new(self.base.version);
        Ok(())
    }

    /// An earlier resident's word does not carry over to a new join.
    pub(crate) fn unlist_unproven(&mut self) {
        if self.base.evidence.unproven.unlisted.len() < self.base.evidence.unproven.all.len() {
            let unproven = Arc::make_mut(&mut self.base.evidence.unproven);
            unproven.unlisted = unproven.all.clone();
        }
    }

    /// Rejects the unlisted events among `auth_event` and its auth chain. State resolution could
    /// otherwise bring one of them into the state. A proven copy would still clear it.
    pub(super) fn reject_unlisted_behind(&mut self, auth_event: EventIndex) -> Result<()> {
        let Some(&oldest) = self.base.evidence.unproven.unlisted.first() else { return Ok(()) };
        let mut unvisited = BTreeSet::from([auth_event]);
        while let Some(index) = unvisited.pop_last().filter(|&index| index >= oldest) {
            if self.base.evidence.unproven.unlisted.contains(&index) {
                self.authenticate(index, Authenticity::Forged)?;
            } else if self.base.buffer.meta(index)?.under_full_state.is_none() {
                unvisited.extend(&self.base.buffer.event(index)?.auth);
            }
        }
        Ok(())
    }

    /// Whether `event`, which passed its auth events, has just lost one in that way.
    pub(super) fn rests_on_rejected(&mut self, event: &Event) -> Result<bool> {
        if self.base.evidence.unproven.unlisted.is_empty() {
            return Ok(false);
        }
        self.reassess(event)?;
        Ok(self.base.buffer.meta(event.index)?.fails_auth_events)
    }
}
