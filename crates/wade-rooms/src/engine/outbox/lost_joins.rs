//! What to show a server whose join had lost before it reached us, so that we never counted it in.
//!
//! Anybody can join on old parents, so it earns no later events. It is shown the event
//! that first kept it out. Until then it could have joined, and seen all that leads to that event.

use std::sync::Arc;

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot};
use wade_store::rooms::LogIndex;

use super::Dispatch;
use crate::{Removal, Result, restrictions::lets_anybody_join};

impl Dispatch<'_> {
    /// What the server of `event`, which counts its sender in, needs beyond its `earlier` removal.
    pub(super) fn removal_for_lost_join(
        &mut self,
        event: EventIndex,
        earlier: Option<&Removal>,
    ) -> Result<Option<Removal>> {
        let Some(join) = self.join_behind(event)?.filter(|_| !self.base.join.is_partial()) else {
            return Ok(None);
        };
        let readable_until = earlier.map_or(LogIndex::MIN, |earlier| earlier.readable_until);
        let is_public = self.base.is_public_in(self.present.current.state())?;
        let Some((mut row, bar)) = self.first_bar_to(&join, earlier.is_some())? else {
            // Another of its users could join, and would be shown as much.
            let is_new = is_public && earlier.is_none_or(|earlier| !earlier.covers(join.index));
            return Ok(is_new.then(|| self.removal_at_heads(readable_until)));
        };
        // For the same reason it may have the state at its join, which it needs in order to see that it is out.
        let mut last = bar;
        for parent in join.prev_events().iter().filter(|_| is_public) {
            if let Some((index, meta)) = self.base.buffer.find_meta(parent)? {
                (last, row) = (last.max(index), row.max(meta.log_index.unwrap_or(row)));
            }
        }
        let (heads, events_end) = (vec![bar], EventIndex(last.0 + 1));
        let removal = Removal { heads, log_end: row.next(), events_end, readable_until };
        Ok(earlier.is_none_or(|earlier| !earlier.covers(last)).then_some(removal))
    }

    /// The join by which the sender of `event` claims to be in the room.
    fn join_behind(&self, event: EventIndex) -> Result<Option<Arc<Event>>> {
        let event = self.base.buffer.event(event)?;
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let member = cited.in_slot(Slot::member(event.sender())).cloned();
        Ok([event].into_iter().chain(member).find(|it| it.membership() == Some(Membership::Join)))
    }

    /// The event since which `join` would have been refused, and its row. A server that `was_out` before
    /// may have authorized its own join to a restricted room, so that shows nothing.
    fn first_bar_to(
        &mut self,
        join: &Event,
        was_out: bool,
    ) -> Result<Option<(LogIndex, EventIndex)>> {
        let (member, rule) = (Slot::member(join.sender()), Slot::of(StateEventType::RoomJoinRules));
        let cited = AuthEvents::load(&self.base.buffer, &join.auth)?;
        let is_let_in =
            |it: &Event| matches!(it.membership(), Some(Membership::Invite | Membership::Join));
        if cited.in_slot(member).is_some_and(|it| is_let_in(it)) {
            return self.change_after_last(member, is_let_in);
        }
        let closing = self.change_after_last(rule, |it| {
            lets_anybody_join(it) || !was_out && join.auth.contains(&it.index)
        })?;
        match closing {
            None => self.change_after_last(member, |it| it.membership() != Some(Membership::Ban)),
            closing => Ok(closing),
        }
    }

    /// What replaced the last event in `slot` that `admits`. `None` unless we saw that happen, since an older
    /// event was stored together with later ones, which would be shown with it.
    fn change_after_last(
        &mut self,
        slot: Slot,
        admits: impl Fn(&Event) -> bool,
    ) -> Result<Option<(LogIndex, EventIndex)>> {
        let (mut state, mut change) = (self.present.current.state(), None);
        while let Some(event) = state.event(&self.base.buffer, slot)?.filter(|it| !admits(it)) {
            let meta = self.base.buffer.meta(event.index)?;
            let is_earlier_news = |&row: &LogIndex| {
                row > LogIndex::start_of(row.participation())
                    && !meta.below_join
                    && change.is_none_or(|(later, _)| row < later)
            };
            let row = meta.log_index.filter(is_earlier_news);
            let Some((row, result)) = row.zip(meta.under_full_state) else { return Ok(None) };
            (state, change) = (result.before, Some((row, event.index)));
        }
        Ok(change)
    }
}
