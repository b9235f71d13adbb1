//! What our users' events cite while the state at our join is still one peer's word (ruling 5).
//!
//! That state may be a lie that lets a removed moderator change the power levels or the join rules.
//! Whatever cites such a change is rejected with it once a witness has been heard. So until then,
//! messages and our users' own memberships cite those two as they were at the join. Under partial
//! state even a change by one of our own moderators may yet be rejected.

use std::sync::Arc;

use ruma::events::{StateEventType, TimelineEventType};
use wade_graph::{AuthEvents, Draft, Event, Graph, Slot, State};

use super::Dispatch;
use crate::Result;

impl Dispatch<'_> {
    /// What `draft` should cite in place of `actual`, which the state before it has.
    pub(crate) fn without_unchecked_auth(
        &mut self,
        draft: &Draft,
        actual: &AuthEvents,
    ) -> Result<AuthEvents> {
        let Some(at_join) = self.unchecked_state_at_join()? else { return Ok(actual.clone()) };
        let (levels, rules) =
            (Slot::of(StateEventType::RoomPowerLevels), Slot::of(StateEventType::RoomJoinRules));
        let replaced = draft.slot().and_then(|slot| actual.in_slot(slot));
        let its_auth =
            AuthEvents::load(&self.base.buffer, replaced.map_or(&[][..], |it| &it.auth))?;
        let levels_in = |auth: &AuthEvents| auth.in_slot(levels).map(|event| event.index);
        let may_cite_older = match draft.slot() {
            None => draft.kind != TimelineEventType::RoomRedaction,
            // In a resolution it would lose to a membership that cites newer levels than it does.
            Some(slot) if slot == Slot::member(&draft.sender) => {
                levels_in(&its_auth)
                    <= at_join.get(&self.base.buffer, levels)?.map(|entry| entry.event)
            }
            Some(_) => false,
        };
        // A resident that doubts its own levels has put older ones into our join's template. And after
        // a rejoin, the state there has the changes that were made on the strength of the earlier one.
        let follows_join = draft.slot().is_none() || self.has_unchecked_earlier_state();
        let join = self.base.latest_join()?.filter(|_| follows_join);
        let join = join.map(|join| self.base.buffer.event(join)).transpose()?;
        let by_join =
            AuthEvents::load(&self.base.buffer, join.as_ref().map_or(&[][..], |it| &it.auth))?;
        // The join's levels may have lost a race to those that the replaced membership cites.
        let mut rests_on = levels_in(&by_join);
        while let Some((later, _)) = rests_on.zip(levels_in(&its_auth)).filter(|(a, b)| a > b) {
            let later = self.base.buffer.event(later)?;
            rests_on = levels_in(&AuthEvents::load(&self.base.buffer, &later.auth)?);
        }
        let as_at_join = |event: &Arc<Event>| {
            let slot = event.slot().filter(|slot| may_cite_older && [levels, rules].contains(slot));
            if let Some(cited) = slot.and_then(|slot| by_join.in_slot(slot))
                && levels_in(&its_auth).is_none_or(|its| Some(its) == rests_on)
            {
                return Ok(cited.clone());
            }
            let older = slot.map(|slot| at_join.event(&self.base.buffer, slot)).transpose()?;
            Ok(older.flatten().unwrap_or_else(|| event.clone()))
        };
        actual.iter().map(as_at_join).collect()
    }

    /// The state before our join, if it is partial or the witnesses are yet to be heard on it.
    fn unchecked_state_at_join(&mut self) -> Result<Option<State>> {
        let unchecked = self.base.supplied.unchecked();
        if unchecked.is_empty() || self.base.join.is_partial() {
            return Ok(self.base.join.assumed_state());
        }
        let Some(join) = self.base.latest_join()? else { return Ok(None) };
        let mut is_unchecked = unchecked.contains_key(&join) || self.has_unchecked_earlier_state();
        for parent in self.base.buffer.event(join)?.prev_events() {
            is_unchecked |=
                self.base.buffer.find(parent)?.is_some_and(|it| unchecked.contains_key(&it));
        }
        let at_join = self.base.buffer.meta(join)?.under_full_state.map(|result| result.before);
        Ok(at_join.filter(|_| is_unchecked))
    }

    /// After a short absence, the state before our join is worked out from such a one.
    fn has_unchecked_earlier_state(&self) -> bool {
        self.base.supplied.unchecked().keys().any(|&it| self.base.supplied.is_earlier(it))
    }
}
