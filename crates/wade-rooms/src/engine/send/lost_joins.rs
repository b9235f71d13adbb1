//! Which event to show a server whose join reaches a closed room long after it has lost.
//!
//! Anybody can join on old parents, so it earns no [recent heads](super::removals). It is shown the event
//! that first kept it out. Until then it could have joined, and seen all that leads to that event.

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::Engine, restrictions::lets_anybody_join};

impl Engine {
    /// The event since which `join` would have been refused, and its row. A server that `was_out` before
    /// may have authorized its own join to a restricted room, so that shows nothing.
    pub(super) fn first_bar_to(
        &mut self,
        join: EventIndex,
        was_out: bool,
    ) -> Result<Option<(LogIndex, EventIndex)>> {
        let join = self.buffer.event(join)?;
        if self.join.is_partial() || join.membership() != Some(Membership::Join) {
            return Ok(None);
        }
        let (member, rule) = (Slot::member(join.sender()), Slot::of(StateEventType::RoomJoinRules));
        let cited = AuthEvents::load(&self.buffer, &join.auth)?;
        let is_let_in =
            |it: &Event| matches!(it.membership(), Some(Membership::Invite | Membership::Join));
        if cited.in_slot(member).is_some_and(|it| is_let_in(it)) {
            return self.change_after_last(member, is_let_in);
        }
        self.change_after_last(rule, |it| {
            lets_anybody_join(it) || !was_out && join.auth.contains(&it.index)
        })
    }

    /// What replaced the last event in `slot` that `admits`. `None` unless we saw that happen, since an older
    /// event was stored together with later ones, which would be shown with it.
    fn change_after_last(
        &mut self,
        slot: Slot,
        admits: impl Fn(&Event) -> bool,
    ) -> Result<Option<(LogIndex, EventIndex)>> {
        let (mut state, mut change) = (self.current.state(), None);
        while let Some(event) = state.event(&self.buffer, slot)? {
            if admits(&event) {
                return Ok(change);
            }
            let meta = self.buffer.meta(event.index)?;
            let is_earlier_news = |&row: &LogIndex| {
                row > LogIndex::start_of(row.participation())
                    && !meta.below_join
                    && change.is_none_or(|(later, _)| row < later)
            };
            let row = meta.log_index.filter(is_earlier_news);
            let Some((row, result)) = row.zip(meta.under_full_state) else { break };
            (state, change) = (result.before, Some((row, event.index)));
        }
        Ok(None)
    }
}
