//! The state from before a [filled gap](super::filled_gaps), as that gap has changed it step by step.
//!
//! A user may have been let in, and have left again, within the gap. Then neither the state before it nor
//! the one after it allows their messages. So an event's own auth events count if they came in the gap, and
//! if each was allowed in the same way. A stay that forks from before a closing or a removal is not.

use std::collections::{BTreeMap, HashMap};

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::Engine};

/// How many auth events are looked at for one message, on the room's writer.
const MOST_FOLLOWED: usize = 1024;

/// The current `state` when the `row` was added.
#[derive(Clone, Copy)]
pub(super) struct StateBeforeGap {
    pub(super) row: LogIndex,
    pub(super) state: State,
}

/// Whether auth events continue the state at a row. The messages of a gap share most of theirs.
pub(super) type Continuations = HashMap<(LogIndex, EventIndex), bool>;

impl Engine {
    /// Whether `message` has evaded nothing that was in force `before` its gap.
    pub(super) fn passes_from(
        &mut self,
        before: StateBeforeGap,
        message: &Event,
        known: &mut Continuations,
    ) -> Result<bool> {
        if !self.soft_fails_against(message, before.state)? {
            return Ok(true);
        }
        let (mut in_gap, mut unvisited) = (BTreeMap::new(), message.auth.to_vec());
        while let Some(index) = unvisited.pop().filter(|_| in_gap.len() < MOST_FOLLOWED) {
            if !known.contains_key(&(before.row, index))
                && !in_gap.contains_key(&index)
                && self.buffer.meta(index)?.log_index.is_none_or(|row| row >= before.row)
                && let cited = self.buffer.event(index)?
                && !self.is_boundary_event(&cited)
            {
                unvisited.extend(cited.auth.iter());
                in_gap.insert(index, cited);
            }
        }
        // Events are numbered after their auth events.
        for (index, event) in in_gap {
            let continues = self.continues_from(before, &event, known)?;
            known.insert((before.row, index), continues);
        }
        self.continues_from(before, message, known)
    }

    fn continues_from(
        &self,
        StateBeforeGap { row, state }: StateBeforeGap,
        event: &Event,
        known: &Continuations,
    ) -> Result<bool> {
        let (version, cited) =
            (self.cache().version.get(), AuthEvents::load(&self.buffer, &event.auth)?);
        let in_force = |slot| match cited.in_slot(slot) {
            Some(it) if known.get(&(row, it.index)) == Some(&true) => Ok(Some(it.clone())),
            _ => state.event(&self.buffer, slot),
        };
        // A removal or a mute is replaced only by an event that knew of it. No join rule cites another.
        let slot = event.slot().filter(|&it| it != Slot::of(StateEventType::RoomJoinRules));
        let replaced = slot.map(in_force).transpose()?.flatten();
        let Ok(slots) = event.auth_slots(version) else { return Ok(false) };
        let auth = slots.into_iter().filter_map(|slot| in_force(slot).transpose());
        Ok(replaced.is_none_or(|it| event.auth.contains(&it.index))
            && auth.collect::<Result<AuthEvents>>()?.check(version, event).is_ok())
    }
}
