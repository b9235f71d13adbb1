//! An old event is held back if it is [unanchored](super::anchors) and its sender is shut out.
//!
//! That is what soft failure does to an event that is pushed under full state. This rule covers those
//! that come earlier, or as history. It is shown after all once it is anchored, or once its sender is
//! let in. That an ancestor of our join is lost anchors nothing, or whoever withholds one could have it shown.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Slot, State};
use wade_store::rooms::Display;

use super::{Timeline, display::Finding, standing::Standing};
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Flags, Saved, impl_part},
    redactions::backdated_field,
};

/// Each is looked up when the state changes. The rest are gone through when somebody is let in.
const MOST_SENDERS: usize = 256;
const MOST_PER_SENDER: usize = 1000;
/// One turn of that goes through so many events at most, and weighs so many that are held back.
const PASSED_IN_A_TURN: u32 = 16_384;
const WEIGHED_IN_A_TURN: usize = 128;

pub(crate) struct Backdated {
    /// The events that nothing else hides.
    held_back: Flags,
    /// Those that an earlier participation hid, whatever rows they have got since.
    carried_over: Flags,
    /// Those of them that had soft-failed as news. Nobody can vouch for these (ruling 25).
    soft_failed: Flags,
    lists: Saved<Lists>,
    /// The current state that they were last checked against.
    checked: Option<State>,
    /// Whether the lists have ever had no room for an event.
    has_unlisted: Saved<bool>,
    /// Where the search of those goes on. A restart begins it again.
    unsearched: Option<EventIndex>,
}

#[derive(Default, Serialize, Deserialize)]
struct Lists {
    /// The participations in which backfill follows the join's ancestry. An older build gave that up at a loss.
    traced: BTreeSet<u32>,
    held_back: BTreeMap<Slot, BTreeSet<EventIndex>>,
}

impl Backdated {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let lists = Saved::<Lists>::load(cache, "backdated")?;
        let mut has_unlisted = Saved::<bool>::load(cache, "has unlisted backdated events")?;
        // An older build did not note it.
        if !*has_unlisted
            && (lists.held_back.len() >= MOST_SENDERS
                || lists.held_back.values().any(|it| it.len() >= MOST_PER_SENDER))
        {
            *has_unlisted = true;
        }
        let [held_back, carried_over, soft_failed] =
            ["held back", "hidden before", "soft-failed before"].map(Flags::named);
        Ok(Self {
            held_back,
            carried_over,
            soft_failed,
            lists,
            checked: None,
            has_unlisted,
            unsearched: None,
        })
    }

    pub(crate) fn has_work(&self) -> bool {
        self.unsearched.is_some()
    }
}

impl_part!(Backdated {
    parts: [held_back, carried_over, soft_failed, lists, has_unlisted],
    rest: [checked, unsearched],
});

impl Timeline<'_> {
    pub(crate) fn begin_tracing_ancestry(&mut self, participation: u32) {
        self.own.backdated.lists.traced.insert(participation);
    }

    pub(crate) fn traces_ancestry(&self, participation: u32) -> bool {
        self.own.backdated.lists.traced.contains(&participation)
    }

    /// Whether this rule hides `event`, which would be shown otherwise. A hidden redaction would not
    /// apply at all, so one is only denied a moderator's power.
    pub(crate) fn holds_back(&mut self, event: &Event) -> Result<bool> {
        if !self.is_backdated(event)? {
            return Ok(false);
        }
        self.mark_held_back(event)?;
        let (listed, sender) = (&self.own.backdated.lists.held_back, Slot::member(event.sender()));
        let has_room = match listed.get(&sender) {
            Some(events) => events.len() < MOST_PER_SENDER,
            None => listed.len() < MOST_SENDERS,
        };
        if has_room {
            self.own.backdated.lists.held_back.entry(sender).or_default().insert(event.index);
        } else if !*self.own.backdated.has_unlisted {
            *self.own.backdated.has_unlisted = true;
        }
        Ok(!event.is_redaction())
    }

    fn mark_held_back(&mut self, event: &Event) -> Result<()> {
        if !self.is_held_back(event.index)? {
            self.own.backdated.held_back.add(&self.base.buffer.cache, event.index)?;
            if self.claims_power_to_redact(event)? {
                let room = self.base.cache().number;
                self.base.buffer.batch.set_room_field(room, &backdated_field(event.index), &true);
                self.owe_notice_of_redaction(event)?;
            }
        }
        Ok(())
    }

    pub(crate) fn is_held_back(&mut self, event: EventIndex) -> Result<bool> {
        self.own.backdated.held_back.has(&self.base.buffer.cache, event)
    }

    pub(crate) fn is_carried_over(&mut self, event: EventIndex) -> Result<bool> {
        self.own.backdated.carried_over.has(&self.base.buffer.cache, event)
    }

    /// For an event that [was hidden before](crate::engine::history::hidden_before).
    pub(crate) fn was_soft_failed(&mut self, event: EventIndex) -> Result<bool> {
        Ok(self.own.backdated.soft_failed.has(&self.base.buffer.cache, event)?
            || !self.is_held_back(event)? && !self.is_unanchored(event)?)
    }

    /// Puts an event that [was hidden before](crate::engine::history::hidden_before) under this rule. A partial state
    /// cannot say that its sender is back.
    pub(crate) fn keep_holding_back(&mut self, event: &Event) -> Result<()> {
        if self.was_soft_failed(event.index)? {
            self.own.backdated.soft_failed.add(&self.base.buffer.cache, event.index)?;
        }
        self.unanchor(event.index)?;
        self.own.backdated.carried_over.add(&self.base.buffer.cache, event.index)?;
        if self.base.join.is_partial() { self.mark_held_back(event) } else { Ok(()) }
    }

    /// For an event that may have been shown before we knew.
    pub(super) fn hold_back_if_backdated(&mut self, event: &Event) -> Result<()> {
        if self.is_backdated(event)?
            && self.base.row_of(event.index)?.is_some_and(|row| row.display != Display::Hidden)
        {
            self.reconcile(event, Finding::CurrentState { is_allowed: true })?;
        }
        Ok(())
    }

    /// Says whether `event` was held back.
    pub(super) fn forget_held_back(&mut self, event: &Event) -> Result<bool> {
        let (is_listed, sender) =
            (self.is_listed_as_held_back(event), Slot::member(event.sender()));
        if is_listed {
            let listed = &mut self.own.backdated.lists.held_back;
            if listed.get_mut(&sender).is_some_and(|it| it.remove(&event.index) && it.is_empty()) {
                listed.remove(&sender);
            }
        }
        self.own.backdated.carried_over.remove(&self.base.buffer.cache, event.index)?;
        self.own.backdated.soft_failed.remove(&self.base.buffer.cache, event.index)?;
        let was_marked =
            self.own.backdated.held_back.remove(&self.base.buffer.cache, event.index)?;
        if was_marked && event.is_redaction() {
            let room = self.base.cache().number;
            self.base.buffer.batch.remove_room_field(room, &backdated_field(event.index));
        }
        Ok(was_marked || is_listed)
    }

    /// Shows the events of those whom the current state no longer shuts out.
    pub(crate) fn review_held_back(&mut self) -> Result<()> {
        let state = self.present.current.state();
        if self.base.join.is_partial() {
            self.own.backdated.unsearched = None;
            return Ok(());
        }
        let checked = self.own.backdated.checked.replace(state);
        if *self.own.backdated.has_unlisted
            && checked.map_or(Ok(true), |old| self.lets_somebody_in(old, state))?
        {
            self.own.backdated.unsearched = Some(EventIndex(0));
        }
        self.search_unlisted()?;
        if checked == Some(state) {
            return Ok(());
        }
        let listed = self.own.backdated.lists.held_back.iter();
        let listed = listed.filter_map(|(&sender, its)| Some((sender, *its.first()?)));
        for (sender, first) in Vec::from_iter(listed) {
            if self.base.row_of(first)?.is_some()
                && self.is_backdated(&*self.base.buffer.event(first)?)?
            {
                continue;
            }
            // An older build has left events in the list that have expired.
            let events =
                self.own.backdated.lists.held_back.get(&sender).cloned().unwrap_or_default();
            let (listed, events) = (events.len(), self.unexpired(events)?);
            if events.is_empty() {
                self.own.backdated.lists.held_back.remove(&sender);
            } else if events.len() < listed {
                self.own.backdated.lists.held_back.insert(sender, events.iter().copied().collect());
            }
            for index in events {
                let event = self.base.buffer.event(index)?;
                self.anchor_if_a_members(&event)?;
                self.release_unless_backdated(&event)?;
            }
        }
        Ok(())
    }

    /// Takes one turn through the events that are held back, listed or not.
    fn search_unlisted(&mut self) -> Result<()> {
        let Some(start) = self.own.backdated.unsearched else { return Ok(()) };
        let all = self.base.buffer.events_end();
        let end = all.min(EventIndex(start.0.saturating_add(PASSED_IN_A_TURN)));
        let mut events =
            self.own.backdated.held_back.within(&self.base.buffer.cache, start..end)?;
        let next = events.get(WEIGHED_IN_A_TURN).copied().unwrap_or(end);
        events.truncate(WEIGHED_IN_A_TURN);
        self.own.backdated.unsearched = Some(next).filter(|&next| next < all);
        for index in self.unexpired(events)? {
            let event = self.base.buffer.event(index)?;
            self.anchor_if_a_members(&event)?;
            self.release_unless_backdated(&event)?;
        }
        Ok(())
    }

    pub(super) fn release_unless_backdated(&mut self, event: &Event) -> Result<()> {
        if !self.is_backdated(event)? && self.forget_held_back(event)? {
            self.owe_notice_of_redaction(event)?;
            self.reconcile(event, Finding::CurrentState { is_allowed: true })?;
        }
        Ok(())
    }

    fn is_backdated(&mut self, event: &Event) -> Result<bool> {
        if !self.is_unanchored(event.index)?
            && !self.own.backdated.soft_failed.has(&self.base.buffer.cache, event.index)?
        {
            return Ok(false);
        }
        let row = self.base.row_of(event.index)?.map_or(self.base.log.end(), |row| row.log_index);
        Ok(self.traces_ancestry(row.participation())
            && match self.base.join.is_partial() {
                // An earlier participation knew better.
                true => self.is_held_back(event.index)? || self.is_listed_as_held_back(event),
                false => matches!(self.standing(event)?, Standing::ShutOut(_)),
            })
    }

    /// An older build has only listed them.
    fn is_listed_as_held_back(&self, event: &Event) -> bool {
        let listed = self.own.backdated.lists.held_back.get(&Slot::member(event.sender()));
        listed.is_some_and(|it| it.contains(&event.index))
    }

    /// A client can neither undo a redaction nor apply one that it was not given.
    fn owe_notice_of_redaction(&mut self, event: &Event) -> Result<()> {
        if self.claims_power_to_redact(event)?
            && let Some(row) = self.base.row_of(event.index)?
        {
            self.base.agenda.gap_notices.owe(row.log_index);
        }
        Ok(())
    }
}
