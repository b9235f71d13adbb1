//! What a peer's word across a gap does not open (journal/bugs/a-false-state-opened-messages-to-later-members.md).
//!
//! The state across a gap may have a join, an invite or a history visibility from long afterwards:
//! the peer may lie, and where its word is not believed our present state stands in. Every honest
//! message behind the gap then has that entry too. Such a message bears its true date, though. So an
//! entry that is dated after it opens it only if the graph shows that the entry came first.

use std::{collections::HashSet, sync::Arc};

use ruma::{UserId, events::StateEventType};
use wade_graph::{Event, EventIndex, Graph, HistoryVisibility, RoomState, Slot, State};
use wade_store::rooms::LogIndex;

use super::visibility::MAX_PROFILE_CHANGES;
use crate::{
    LogEntry, Result, View,
    engine::{SUPPLIED_FIELD, SuppliedAt},
};

/// Among how many of a message's ancestors the way back to an entry is sought.
const MOST_VISITED: usize = 512;

impl View {
    /// Whether only a peer's word puts the history visibility of the state `before` a message there.
    pub(super) fn is_setting_hearsay(&self, message: &LogEntry, before: RoomState) -> Result<bool> {
        let setting = before.event(self, StateEventType::RoomHistoryVisibility)?;
        self.is_hearsay(message, setting.as_slice())
    }

    /// The same for the membership by which `visibility` shows the message to `user`.
    pub(super) fn is_membership_hearsay(
        &self,
        message: &LogEntry,
        before: RoomState,
        user: &UserId,
        visibility: HistoryVisibility,
    ) -> Result<bool> {
        let member = before.known().event(self, Slot::member(user))?;
        let is_later = |it: &Arc<Event>| it.origin_server_ts() > message.event.origin_server_ts();
        let Some(member) = member.filter(is_later) else { return Ok(false) };
        let line = self.member_line(member, MAX_PROFILE_CHANGES)?.into_iter();
        let stay = Vec::from_iter(line.take_while(|it| visibility.shows_to(it.membership())));
        self.is_hearsay(message, &stay)
    }

    /// Whether all these `events`, which are in one slot, are dated after `message`, and may have come
    /// into its state across a gap.
    fn is_hearsay(&self, entry: &LogEntry, events: &[Arc<Event>]) -> Result<bool> {
        let message = &entry.event;
        let Some(slot) = events.first().and_then(|it| it.slot()) else { return Ok(false) };
        if events.iter().any(|it| it.origin_server_ts() <= message.origin_server_ts())
            || message.state_key().is_some()
            || entry.is_backfilled()
        {
            return Ok(false);
        }
        let is_one = |index| events.iter().any(|it| it.index == index);
        let has_one = |state: State| -> Result<_> {
            Ok(state.get(self, slot)?.is_some_and(|it| is_one(it.event)))
        };
        // All that we know rests on the state at our join.
        let at_join = self.state_before_join(entry.log_index.participation())?;
        Ok(at_join.map(has_one).transpose()? != Some(true)
            && self.meta(message.index)?.under_full_state.is_some()
            && self.is_told_across_a_gap(has_one)?
            && !self.leads_back_to(message, is_one, has_one)?)
    }

    /// The full state before a participation, or before the first of its rows that has not expired.
    fn state_before_join(&self, participation: u32) -> Result<Option<State>> {
        let first = LogIndex::start_of(participation).max(self.status.horizon.kept_from);
        let Some(row) = self.store().log_row(self.number(), first)? else { return Ok(None) };
        Ok(self.meta(row.event)?.under_full_state.map(|result| result.before))
    }

    /// Whether a peer has supplied such a state for an event that still lacks a parent.
    fn is_told_across_a_gap(&self, is_such: impl Fn(State) -> Result<bool>) -> Result<bool> {
        let supplied = self.store().room_field::<SuppliedAt>(self.number(), SUPPLIED_FIELD)?;
        for index in supplied.into_iter().flatten().rev() {
            if self.meta(index)?.supplied_state.map(&is_such).transpose()? != Some(true) {
                continue;
            }
            for parent in self.event(index)?.prev_events() {
                let meta = self.find(parent)?.map(|it| self.meta(it.index)).transpose()?;
                if meta.is_none_or(|it| it.under_full_state.is_none()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether stored events lead from `message` to one that `is_sought`. The way goes only through
    /// those whose state has one, or is unknown.
    fn leads_back_to(
        &self,
        message: &Arc<Event>,
        is_sought: impl Fn(EventIndex) -> bool,
        has_one: impl Fn(State) -> Result<bool>,
    ) -> Result<bool> {
        let (mut unvisited, mut seen) = (vec![message.clone()], HashSet::new());
        for _ in 0..MOST_VISITED {
            let Some(event) = unvisited.pop() else { break };
            if is_sought(event.index) || event.auth.iter().any(|&it| is_sought(it)) {
                return Ok(true);
            }
            let known = unvisited.len();
            for id in event.prev_events() {
                if let Some(parent) = self.find(id)?.filter(|it| seen.insert(it.index))
                    && self.meta(parent.index)?.state_after().map_or(Ok(true), &has_one)?
                {
                    unvisited.push(parent);
                }
            }
            // The oldest parent leads back the fastest.
            unvisited[known..].sort_by_key(|it| std::cmp::Reverse(it.index));
        }
        Ok(false)
    }
}
