//! The state from before a [filled gap](super::filled_gaps), as that gap has changed it step by step.
//!
//! A user may have been let in, and have left again, within the gap. Then neither the state before it nor
//! the one after it allows their messages. So an event's own auth events count if they continue that state, and
//! if each was allowed in the same way. A stay that forks from before a closing or a removal is not.

use std::collections::{BTreeMap, HashMap};

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};
use wade_store::rooms::LogIndex;

use super::Timeline;
use crate::Result;

/// How many auth events are looked at for one message, on the room's writer.
const MOST_FOLLOWED: usize = 1024;

/// The current `state` when the `row` was added.
#[derive(Clone, Copy)]
pub(super) struct StateBeforeGap {
    pub(super) row: LogIndex,
    pub(super) state: State,
}

/// What an auth event makes of its slot in the state before a gap.
#[derive(Clone, Copy)]
pub(crate) struct Continuation {
    /// It has replaced that state's entry, or has replaced an event of which this is true.
    follows_entry: bool,
    /// The event itself, if it follows and is allowed. Otherwise it is passed over.
    in_force: Option<EventIndex>,
}

/// For the state at a row, and an auth event. The messages of a gap share most of theirs.
pub(super) type Continuations = HashMap<(LogIndex, EventIndex), Continuation>;

impl Timeline<'_> {
    /// Whether `message` has evaded nothing that was in force `before` its gap.
    pub(super) fn passes_from(
        &mut self,
        before: StateBeforeGap,
        message: &Event,
        known: &mut Continuations,
    ) -> Result<bool> {
        if !self.judge().soft_fails_against(message, before.state)? {
            return Ok(true);
        }
        let (mut newer, mut unvisited) = (BTreeMap::new(), message.auth.to_vec());
        while let Some(index) = unvisited.pop().filter(|_| newer.len() < MOST_FOLLOWED) {
            if !known.contains_key(&(before.row, index))
                && !newer.contains_key(&index)
                && let cited = self.base.buffer.event(index)?
                && self.may_be_newer(before, &cited)?
            {
                unvisited.extend(cited.auth.iter());
                newer.insert(index, cited);
            }
        }
        for (index, event) in newer {
            let continuation = self.continue_from(before, &event, known)?;
            known.insert((before.row, index), continuation);
        }
        Ok(self.continue_from(before, message, known)?.in_force.is_some())
    }

    /// Events are numbered after their auth events, so a lower number replaces no higher one. But no join
    /// rule cites another, so one must have come in the gap.
    fn may_be_newer(&mut self, before: StateBeforeGap, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        Ok(if slot == Slot::of(StateEventType::RoomJoinRules) {
            self.base.buffer.meta(event.index)?.log_index.is_none_or(|row| row >= before.row)
                && !self.base.is_boundary_event(event)
        } else {
            before.state.get(&self.base.buffer, slot)?.is_none_or(|it| it.event < event.index)
        })
    }

    fn continue_from(
        &self,
        StateBeforeGap { row, state }: StateBeforeGap,
        event: &Event,
        known: &Continuations,
    ) -> Result<Continuation> {
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let so_far = |slot| -> Result<_> {
            let in_force = state.get(&self.base.buffer, slot)?.map(|it| it.event);
            let follows_entry = in_force.is_none_or(|it| event.auth.contains(&it))
                || slot == Slot::of(StateEventType::RoomJoinRules);
            let newer = cited.in_slot(slot).and_then(|it| known.get(&(row, it.index)));
            Ok(newer.copied().unwrap_or(Continuation { follows_entry, in_force }))
        };
        let own = event.slot().map(so_far).transpose()?;
        let own = own.unwrap_or(Continuation { follows_entry: true, in_force: None });
        // A removal or a mute is replaced only by an event that knew of it.
        let (true, Ok(slots)) = (own.follows_entry, event.auth_slots(self.base.version)) else {
            return Ok(own);
        };
        let mut auth = Vec::new();
        for slot in slots {
            auth.extend(so_far(slot)?.in_force);
        }
        let is_allowed =
            AuthEvents::load(&self.base.buffer, &auth)?.check(self.base.version, event).is_ok();
        Ok(Continuation { in_force: is_allowed.then_some(event.index).or(own.in_force), ..own })
    }
}
