//! Events whose verdict turns on what a redaction strips from the power levels, or in room version 8 from a restricted join.
//!
//! We may lack those fields. Or we have them, and lack a redaction that was sent while we were out of the room.
//! Unknown is not absent (ruling 4), so a witness decides (journal/stripped-levels.md). Such an event
//! does not count until the state of a witness other than its sender's server has it or rests on it. Until
//! then the state after it is a guess, and that gets the witnesses asked.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{ServerName, events::StateEventType::RoomPowerLevels};
use wade_graph::{AuthEvents, Body, Event, EventHash, EventIndex, Graph, Pdu, Slot, State};

use super::Judge;
use crate::Result;

/// The list is saved whole.
const MAX_DOUBTFUL: usize = 256;
/// What the redacted form allows can void the redaction, which would go round for ever. So in the end
/// the levels stay redacted.
const MAX_CHANGES: u8 = 5;

fn is_levels(event: &Event) -> bool {
    event.slot() == Some(Slot::of(RoomPowerLevels))
}

impl Judge<'_> {
    /// `event` has just been stored, and its auth events reject it.
    pub(super) fn list_if_doubtful(&mut self, event: &Event) -> Result<()> {
        let may_be_doubtful = is_levels(event)
            || event.slot().is_some() && (self.has_been_absent() || self.cites_a_doubtful(event))
            || self.stripped_authorizer(event)?.is_some();
        if !may_be_doubtful {
            return Ok(());
        }
        for cited in &event.auth {
            if self.base.buffer.meta(*cited)?.is_rejected() && !self.is_doubtful(*cited)? {
                return Ok(());
            }
        }
        let auth = AuthEvents::load(&self.base.buffer, &event.auth)?;
        if !event.auth.is_empty() && self.passes_if_vouched_for(&auth, event)
            || self.levels_to_strip_for(event)?.is_some()
        {
            Arc::make_mut(&mut self.base.supplied.doubtful_levels).insert(event.index);
            self.trim_doubtful()?;
        }
        Ok(())
    }

    fn cites_a_doubtful(&self, event: &Event) -> bool {
        event.auth.iter().any(|cited| self.base.supplied.doubtful_levels.contains(cited))
    }

    fn stripped_authorizer(&self, join: &Event) -> Result<Option<String>> {
        if !join.is_join_that_can_lose_its_authorizer(self.base.version) {
            return Ok(None);
        }
        let cited = AuthEvents::load(&self.base.buffer, &join.auth)?;
        Ok(cited.stripped_authorizer(self.base.version, join).map(String::from))
    }

    fn passes_if_vouched_for(&self, cited: &AuthEvents, event: &Event) -> bool {
        cited
            .check_cited(self.base.version, &cited.vouched_form_of(self.base.version, event))
            .is_ok()
    }

    /// Any member can add other events than levels, so the oldest of those makes way first.
    fn trim_doubtful(&mut self) -> Result<()> {
        let all = Arc::make_mut(&mut self.base.supplied.doubtful_levels);
        if all.len() > MAX_DOUBTFUL {
            let rank =
                |&index: &EventIndex| Ok((is_levels(&*self.base.buffer.event(index)?), index));
            let ranked = all.iter().map(rank).collect::<Result<BTreeSet<_>>>()?;
            ranked.first().inspect(|(_, index)| _ = all.remove(index));
        }
        Ok(())
    }

    pub(crate) fn is_absent(&self) -> bool {
        self.base.log.participation() > 0 && self.audience.announced.local_members() == 0
    }

    fn has_been_absent(&self) -> bool {
        self.base.log.participation() > 1 || self.is_absent()
    }

    /// The levels that `event` cites, if it passes only once they are redacted, and we may have missed that.
    fn levels_to_strip_for(&mut self, event: &Event) -> Result<Option<Arc<Event>>> {
        let (auth, version) =
            (AuthEvents::load(&self.base.buffer, &event.auth)?, self.base.version);
        let levels = auth.in_slot(Slot::of(RoomPowerLevels));
        let Some(levels) = levels.filter(|it| it.allows_more_when_redacted(version)) else {
            return Ok(None);
        };
        let meta = self.base.buffer.meta(levels.index)?;
        let are_of_this_stay = !meta.below_join && meta.log_index > Some(self.base.log.start());
        if !self.has_been_absent() || are_of_this_stay && !self.is_absent() {
            return Ok(None);
        }
        let strip = |it: &Arc<Event>| match is_levels(it) {
            true => self.base.cache().redacted_copy(it),
            false => it.clone(),
        };
        // What fails only because it is a redacted copy itself shows nothing about the levels before it.
        let is_decisive = !self.passes_if_vouched_for(&auth, event)
            && AuthEvents::from_iter(auth.iter().map(strip)).check_cited(version, event).is_ok();
        Ok(is_decisive.then(|| levels.clone()))
    }

    /// Whether the state after `event` is a guess. A missed redaction makes it one only once we have joined
    /// again, since until then no witness can clear the event.
    pub(super) fn leaves_state_in_doubt(&mut self, event: EventIndex) -> Result<bool> {
        if !self.is_doubtful(event)? {
            return Ok(false);
        }
        let has_returned = self.has_been_absent() && !self.is_absent();
        let mut unvisited = BTreeSet::from([event]);
        while let Some(index) = unvisited.pop_last() {
            if self.is_doubtful(index)? {
                let event = self.base.buffer.event(index)?;
                let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
                let can_be_cleared = match self.passes_if_vouched_for(&cited, &event) {
                    true => {
                        has_returned
                            || is_levels(&event)
                            || self.stripped_authorizer(&event)?.is_some()
                    }
                    false => has_returned && self.levels_to_strip_for(&event)?.is_some(),
                };
                if !can_be_cleared {
                    return Ok(false);
                }
                unvisited.extend(event.auth.iter());
            }
        }
        Ok(true)
    }

    /// An intact copy may have cleared a listed event.
    fn is_doubtful(&mut self, event: EventIndex) -> Result<bool> {
        Ok(self.base.supplied.doubtful_levels.contains(&event)
            && self.base.buffer.meta(event)?.fails_auth_events)
    }

    /// See [`crate::Room::hear_on_levels`].
    pub(crate) fn hear_on_levels(
        &mut self,
        listed: &BTreeSet<EventHash>,
        witness: &ServerName,
    ) -> Result<()> {
        self.vouch_for_doubtful(listed, Some(witness))
    }

    /// The resident's word alone will do for what our own `join` cites, since no witness can be asked yet.
    pub(crate) fn vouch_for_auth_events_of(&mut self, join: &Pdu) -> Result<()> {
        let cited = join.auth_events().iter().filter_map(|id| EventHash::of(id));
        self.vouch_for_doubtful(&cited.collect(), None)
    }

    /// Only for fields that we lack. It has no other levels count as redacted.
    pub(super) fn vouch_if_doubtful(&mut self, event: &Event) -> Result<()> {
        if !is_levels(event) || !self.base.supplied.doubtful_levels.contains(&event.index) {
            return Ok(());
        }
        self.base.buffer.vouch_for(event)?;
        self.reconsider_restored(event.index)?;
        self.unlist_if_cleared(event.index)
    }

    /// A witness's state has `join`, or rests on it. If it is a redacted copy that fails for want of its
    /// authorizer, the member whom it cites counts as that.
    pub(super) fn vouch_for_stripped_join(&mut self, join: &Event) -> Result<()> {
        if self.base.buffer.meta(join.index)?.fails_auth_events
            && let Some(authorizer) = self.stripped_authorizer(join)?
        {
            self.base.buffer.vouch_for_authorizer(join, &authorizer)?;
            self.reconsider_restored(join.index)?;
            self.unlist_if_cleared(join.index)?;
        }
        Ok(())
    }

    fn unlist_if_cleared(&mut self, event: EventIndex) -> Result<()> {
        if !self.is_doubtful(event)? {
            Arc::make_mut(&mut self.base.supplied.doubtful_levels).remove(&event);
        }
        Ok(())
    }

    /// For the `listed` events and all that they rest on, but not for those of the `witness` itself.
    fn vouch_for_doubtful(
        &mut self,
        listed: &BTreeSet<EventHash>,
        witness: Option<&ServerName>,
    ) -> Result<()> {
        let is_its_own = |event: &Event| Some(event.sender().server_name()) == witness;
        let (mut cited, mut heard) = (BTreeSet::new(), Vec::new());
        for &index in self.base.supplied.doubtful_levels.iter().rev() {
            let event = self.base.buffer.event(index)?;
            if listed.contains(&event.hash()) || cited.contains(&index) {
                cited.extend(event.auth.iter().copied());
                heard.push(index);
            }
        }
        for index in heard.into_iter().rev() {
            let event = self.base.buffer.event(index)?;
            // A server can redact its own levels anyway.
            if let Some(levels) = self.levels_to_strip_for(&event)?
                && (!is_its_own(&event) || is_its_own(&levels))
            {
                self.claim_redaction(&levels, witness)?;
            }
            if !is_its_own(&event) {
                self.vouch_if_doubtful(&event)?;
                self.vouch_for_stripped_join(&event)?;
            }
            self.unlist_if_cleared(index)?;
        }
        Ok(())
    }

    /// Whether `states` differ in their power levels, of which we have some only as a redacted copy.
    pub(crate) fn differ_in_redacted_levels(&mut self, states: &[State]) -> Result<bool> {
        if states.iter().all(|state| *state == states[0]) {
            return Ok(false);
        }
        let mut levels = BTreeSet::new();
        for state in states {
            levels
                .extend(state.get(&self.base.buffer, Slot::of(RoomPowerLevels))?.map(|it| it.hash));
        }
        for hash in levels.iter().filter(|_| levels.len() > 1) {
            if self
                .base
                .buffer
                .find_copy(&hash.event_id())?
                .is_some_and(|it| it.1 == Body::Redacted)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call it first in a turn: which redactions are in force is read from disk.
    pub(crate) fn review_redacted_levels(&mut self) -> Result<()> {
        while !self.base.agenda.redacted_levels.is_empty()
            && let Some(index) = self.base.agenda.redacted_levels.pop_first()
        {
            let levels = self.base.buffer.event(index)?;
            let is_stripped = self.base.cache().redaction_of(&levels)?.is_some()
                || self.base.cache().were_stripped_in_absence(index)?;
            let changes = self.base.cache().times_stripped_or_restored(index)?;
            if is_stripped != levels.is_stripped && changes < MAX_CHANGES {
                self.base.buffer.toggle_stripped(&levels, changes)?;
                self.reconsider_restored(index)?;
            }
        }
        Ok(())
    }
}
