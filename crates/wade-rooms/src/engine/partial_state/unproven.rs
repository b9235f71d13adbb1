//! Old events that are stored although their signatures could not be checked (ruling 4).
//!
//! Such an event counts only as a part of the state at our join, which witnesses check. Anybody
//! could have written it, so it is never added to the graph. And if that state does not rest on
//! it, as when it came in the answer to a join that failed, nothing else may rest on it either.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Body, Event, EventIndex, Graph, Pdu, Unverified, Verified};

use crate::{Authenticity, Result, engine::Engine};

impl Engine {
    pub(crate) fn note_unproven(&mut self, event: EventIndex) {
        let unproven = Arc::make_mut(&mut self.unproven);
        unproven.all.insert(event);
        unproven.unlisted.insert(event);
    }

    /// Whether we cannot tell that we signed `join`, which is in the name of one of our users. If it is
    /// unproven only for want of its authoriser's key, we can.
    pub(crate) fn may_not_be_ours(&self, join: &Event) -> bool {
        let us = &self.identity;
        let is_signed_by_us = |copy: Unverified| {
            copy.is_signed_by(&us.server_name, |id| (id == us.key_id()).then(|| us.verify_key()))
        };
        self.unproven.contains(join.index)
            && !Unverified::of_stored(self.version, join).is_ok_and(is_signed_by_us)
    }

    /// Replaces the stored, unproven event with a proven `copy`.
    pub(crate) fn prove(&mut self, event: EventIndex, copy: &Verified) -> Result<()> {
        let unproven = Arc::make_mut(&mut self.unproven);
        unproven.all.remove(&event);
        unproven.unlisted.remove(&event);
        if copy.body() == Body::Intact {
            self.buffer.restore(event, Pdu::clone(copy))?;
        }
        // It may have been asked for as a parent, and no answer will bring it now that it is held.
        self.pending.stored(copy.id());
        self.authenticate(event, Authenticity::Upheld)
    }

    /// Records that the state at our join has `events`, or has them in its auth chain.
    pub(crate) fn list_unproven(&mut self, events: &[EventIndex]) {
        let unproven = Arc::make_mut(&mut self.unproven);
        events.iter().for_each(|event| _ = unproven.unlisted.remove(event));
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
