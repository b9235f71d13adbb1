//! Old events that are stored although their signatures could not be checked (ruling 4).
//!
//! Such an event counts only as a part of the state at our join, which witnesses check. Anybody
//! could have written it, so it is never added to the graph. And if that state does not rest on
//! it, as when it came in the answer to a join that failed, it is *unlisted*: no other state may
//! hold it, and nothing may rest on it.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Body, Event, EventIndex, Graph, Pdu, State, Unverified, Verified};

use crate::{
    Authenticity, Result,
    engine::{Engine, Merges},
    unproven::is_in,
};

impl Engine {
    /// Whether a peer may give us `event` without proof. Only a join that begins a participation has
    /// use for that, and we can have lost a key of our own only together with the room.
    pub(crate) fn takes_unproven(&self, event: &Pdu) -> bool {
        let is_in_our_name = event.sender().server_name() == self.identity.server_name;
        self.is_joining()
            && (!is_in_our_name || !self.has_had_full_state() || self.is_signed_by_us(event))
    }

    pub(crate) fn is_joining(&self) -> bool {
        self.join.is_partial()
            || self.announced.local_members() == 0
            || self.confirmation.is_refuted()
    }

    pub(crate) fn note_unproven(&mut self, event: &Event) {
        let unproven = Arc::make_mut(&mut self.unproven);
        unproven.all.insert(event.index);
        unproven.unlisted.insert(event.index);
        self.note_if_it_uses_power(event);
    }

    /// Whether we cannot tell that we signed `join`, which is in the name of one of our users. If it is
    /// unproven only for want of its authoriser's key, we can.
    pub(crate) fn may_not_be_ours(&self, join: &Event) -> bool {
        self.unproven.contains(join.index) && !self.is_signed_by_us(join)
    }

    fn is_signed_by_us(&self, event: &Pdu) -> bool {
        let us = &self.identity;
        Unverified::of_stored(self.version, event).is_ok_and(|copy| {
            copy.is_signed_by(&us.server_name, |id| (id == us.key_id()).then(|| us.verify_key()))
        })
    }

    /// Replaces the stored, unproven event with a proven `copy`.
    pub(crate) fn prove(&mut self, event: EventIndex, copy: &Verified) -> Result<()> {
        let unproven = Arc::make_mut(&mut self.unproven);
        unproven.all.remove(&event);
        unproven.unlisted.remove(&event);
        self.forget_unproven_power(event);
        if copy.body() == Body::Intact {
            self.buffer.restore(event, Pdu::clone(copy))?;
        }
        // It may have been asked for as a parent, and no answer will bring it now that it is held.
        self.pending.stored(copy.id());
        if let Some(citer) = self.unconfirmed_auth.cited_by(event) {
            self.supplied.has_given_up_on_auth = false;
            self.check_unconfirmed_auth(event, &citer)?;
        }
        self.authenticate(event, Authenticity::Upheld)
    }

    /// Records that the state at our join has `events`, or has them in its auth chain.
    pub(crate) fn list_unproven(&mut self, events: &[EventIndex]) {
        let unproven = Arc::make_mut(&mut self.unproven);
        events.iter().for_each(|event| _ = unproven.unlisted.remove(event));
    }

    /// The same for a `state` at our join that no resync has brought.
    pub(crate) fn list_unproven_behind(&mut self, state: State) -> Result<()> {
        let listed = self.unproven.behind(&self.buffer, state)?;
        if !listed.is_empty() {
            self.list_unproven(&listed);
        }
        Ok(())
    }

    pub(crate) fn is_in(&self, state: State, event: EventIndex) -> Result<bool> {
        is_in(&self.buffer, state, event)
    }

    /// What a peer's `state` before `event` may have: no forgery, nothing unlisted, and nothing that
    /// rests on either. Until the state at our join is known, only that itself can be judged so. An
    /// earlier participation had its own list.
    pub(crate) fn without_unlisted(&mut self, event: EventIndex, state: State) -> Result<State> {
        let pdu = &self.buffer.event(event)?.pdu;
        let is_at_join =
            self.is_join_parent(pdu) || self.join.resync().is_some_and(|it| it.join == pdu.id());
        let mut unfit = BTreeSet::clone(&self.forgeries);
        if is_at_join || !self.join.is_partial() && !self.supplied.is_earlier(event) {
            unfit.extend(&self.unproven.unlisted);
        }
        self.without(unfit, state)
    }

    /// Before the room turns full: takes the unlisted events out of the states that were supplied
    /// meanwhile. Re-authorization begins again if there were any.
    pub(crate) fn drop_unlisted_from_states(&mut self) -> Result<()> {
        let join = self.buffer.log_row(self.log.start())?;
        let Some(join) = join.filter(|_| !self.unproven.unlisted.is_empty()) else { return Ok(()) };
        // After a short absence we have worked that state out ourselves.
        if let Some(at_join) = self.buffer.meta(join.event)?.under_full_state {
            self.list_unproven_behind(at_join.before)?;
        }
        for event in self.supplied.at().clone() {
            if let Some(state) = self.buffer.meta(event)?.supplied_state
                && !self.supplied.is_earlier(event)
                && let fit = self.without(self.unproven.unlisted.clone(), state)?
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
            self.set_forged(&*self.buffer.event(ours.event)?, true)?;
            self.reassess(&*self.buffer.event(proven)?)?;
            self.cascade(proven)?;
        }
        let events = events.iter().filter(|event| !self.forgeries.contains(event));
        let events = Vec::from_iter(events.copied());
        events.iter().try_for_each(|&event| self.authenticate(event, Authenticity::Forged))?;
        self.confirmation.refute();
        Ok(())
    }

    /// Goes by the room's version, which has been [corrected](crate::Room::correct_version).
    pub(crate) fn follow_version(&mut self) -> Result<()> {
        self.version = self.cache().version.get();
        self.merges = Merges::new(self.version);
        Ok(())
    }

    /// An earlier resident's word does not carry over to a new join.
    pub(crate) fn unlist_unproven(&mut self) {
        if self.unproven.unlisted.len() < self.unproven.all.len() {
            let unproven = Arc::make_mut(&mut self.unproven);
            unproven.unlisted = unproven.all.clone();
        }
    }

    /// Rejects the unlisted events among `auth_event` and its auth chain. State resolution could
    /// otherwise bring one of them into the state. A proven copy would still clear it.
    pub(crate) fn reject_unlisted_behind(&mut self, auth_event: EventIndex) -> Result<()> {
        let Some(&oldest) = self.unproven.unlisted.first() else { return Ok(()) };
        let mut unvisited = BTreeSet::from([auth_event]);
        while let Some(index) = unvisited.pop_last().filter(|&index| index >= oldest) {
            if self.unproven.unlisted.contains(&index) {
                self.authenticate(index, Authenticity::Forged)?;
            } else if self.buffer.meta(index)?.under_full_state.is_none() {
                unvisited.extend(&self.buffer.event(index)?.auth);
            }
        }
        Ok(())
    }

    /// Whether `event`, which passed its auth events, has just lost one in that way.
    pub(crate) fn rests_on_rejected(&mut self, event: &Event) -> Result<bool> {
        if self.unproven.unlisted.is_empty() {
            return Ok(false);
        }
        self.reassess(event)?;
        Ok(self.buffer.meta(event.index)?.fails_auth_events)
    }
}
