//! Who may read a message that is [shown early](super::early_messages).
//!
//! History visibility goes by the state before a message, which is just what we lack. The current state
//! will do where history is shared. Elsewhere it would give a new member what was said before they
//! came. So there we record which events the message is known to follow, and only a user who has
//! been joined ever since one of those may read it. The others are told when its state is known.
//! Under any setting, it is kept from a user whose removal is waiting too.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use ruma::events::{StateEventType, TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{
    Entry, Event, EventIndex, Graph, HistoryVisibility, Membership, RoomState, Slot, State,
};
use wade_store::rooms::LogRow;

use crate::{
    Result,
    engine::{Engine, may_be_secret_below, may_predate_its_setting},
};

/// The latest few ancestors may be on different branches.
const MOST_FOLLOWED: usize = 4;
/// How many ancestors and auth events are looked at.
const MOST_VISITED: usize = 64;
const MOST_REMOVALS: usize = 16;

/// What is known of the readers of a message that may not be for every member.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Readers {
    /// Ancestors that are in the graph.
    pub(crate) follows: Vec<EventIndex>,
    /// Pending events that remove one of our users, and may be ancestors too.
    pub(crate) removals: Vec<EventIndex>,
    /// History is shared, so it is kept only from those whom `removals` remove.
    pub(crate) is_shared: bool,
}

pub(crate) fn readers_field(message: EventIndex) -> String {
    format!("early readers {}", message.0)
}

#[derive(Default)]
pub(crate) struct EarlyReaders {
    /// Pending events that remove one of our users, or restrict the history.
    restrictions: BTreeSet<EventIndex>,
    /// [`Readers::follows`] of the latest messages, from which their children take theirs.
    recent: BTreeMap<EventIndex, Vec<EventIndex>>,
}

impl Engine {
    /// `event` is stored, and has to wait before it is added to the graph.
    pub(super) fn record_waiting_restriction(&mut self, event: &Event) -> Result<()> {
        let is_ours =
            event.target().is_some_and(|it| it.server_name() == self.identity.server_name);
        let restricts = match event.kind() {
            TimelineEventType::RoomHistoryVisibility => {
                event.state_key() == Some("") && may_be_secret_below(event) == u64::MAX
            }
            _ => is_ours && matches!(event.membership(), Some(Membership::Leave | Membership::Ban)),
        };
        if event.state_key().is_some() && !self.buffer.meta(event.index)?.fails_auth_events {
            self.early.readers.restrictions.extend(restricts.then_some(event.index));
            self.pending.closers.insert(event);
        }
        Ok(())
    }

    /// `message` is being shown early.
    pub(super) fn limit_readers(&mut self, message: &Event) -> Result<()> {
        let (mut removals, mut is_being_restricted) = (Vec::new(), false);
        for index in self.early.readers.restrictions.clone() {
            let event = self.buffer.event(index)?;
            if !self.is_pending_or_shelved(&event) {
                self.early.readers.restrictions.remove(&index);
            } else if may_precede(&event, message) {
                removals.extend(event.target().map(|_| index));
                is_being_restricted |= event.target().is_none();
            }
        }
        let mut readers = match self.ancestors_if_secret(message, is_being_restricted)? {
            Some(follows) => Readers { follows, removals, is_shared: false },
            None => {
                let removals = self.removals_that_would_count(removals)?;
                if removals.is_empty() {
                    return Ok(());
                }
                Readers { follows: Vec::new(), removals, is_shared: true }
            }
        };
        if readers.removals.len() > MOST_REMOVALS {
            readers = Readers::default();
        }
        let room = self.cache().number;
        self.buffer.batch.set_room_field(room, &readers_field(message.index), &readers);
        Ok(())
    }

    /// [`Readers::follows`], or `None` if `message` was sent while history was shared.
    fn ancestors_if_secret(
        &mut self,
        message: &Event,
        is_being_restricted: bool,
    ) -> Result<Option<Vec<EventIndex>>> {
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        let setting = self.current.state().event(&self.buffer, slot)?;
        let secret_below = setting.as_deref().map_or(0, may_be_secret_below);
        if !is_being_restricted && message.depth() >= secret_below {
            return Ok(None);
        }
        let follows = self.ancestors_in_graph(message)?;
        let is_open = |it: &Event| HistoryVisibility::set_by(it) >= HistoryVisibility::Shared;
        if let Some(opening) = setting.filter(|it| is_open(it) && !is_being_restricted) {
            for &index in &follows {
                let meta = self.buffer.meta(index)?;
                if let Some(state) = meta.state_after()
                    && state.get(&self.buffer, slot)?.is_some_and(|it| it.event == opening.index)
                    && !may_predate_its_setting(&self.buffer, &*self.buffer.event(index)?, &meta)?
                {
                    return Ok(None);
                }
            }
        }
        Ok(Some(follows))
    }

    /// Where history is shared, a user who has come back since may read what was said meanwhile.
    fn removals_that_would_count(&mut self, removals: Vec<EventIndex>) -> Result<Vec<EventIndex>> {
        let mut counting = Vec::new();
        for index in removals {
            let removal = self.buffer.event(index)?;
            let Some(slot) = removal.slot() else { continue };
            let member = self.current.state().event(&self.buffer, slot)?;
            if member.is_some_and(|member| may_precede(&member, &removal))
                && self.passes_current_state(&removal)?
            {
                counting.push(index);
            }
        }
        Ok(counting)
    }

    /// The latest of those that we can reach, and first those that have most of our users as they are now. A
    /// message descends from its auth events too.
    fn ancestors_in_graph(&mut self, message: &Event) -> Result<Vec<EventIndex>> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![message.index]);
        for next in 0..MOST_VISITED {
            let Some(&index) = unvisited.get(next) else { break };
            let meta = self.buffer.meta(index)?;
            if let Some((result, _)) = self.mode().auth_result(&meta)
                && index != message.index
            {
                let (now, ours) = (self.current.state(), self.local_prefix());
                let changes = result.after.diff(&self.buffer, now, ours)?;
                let membership = |entry: Option<Entry>| entry?.membership;
                let moved = changes.iter().filter(|it| membership(it.old) != membership(it.new));
                found.insert((moved.count(), !changes.is_empty(), Reverse(meta.log_index), index));
                continue;
            }
            let mut earlier = self.early.readers.recent.get(&index).cloned().unwrap_or_default();
            if earlier.is_empty() {
                let event = self.buffer.event(index)?;
                earlier.extend(&event.auth);
                earlier.extend(self.nearest_stored_ancestors(&event)?);
            }
            for index in earlier {
                unvisited.extend((!unvisited.contains(&index)).then_some(index));
            }
        }
        let latest = Vec::from_iter(found.into_iter().take(MOST_FOLLOWED).map(|(.., index)| index));
        let recent = &mut self.early.readers.recent;
        if recent.len() > self.pending.len() {
            recent.pop_first();
        }
        recent.insert(message.index, latest.clone());
        Ok(latest)
    }

    /// An event is not stored while it lacks an auth event, but its ID proves its parents. If one
    /// of them may change who can read, the way past it shows nothing.
    fn nearest_stored_ancestors(&mut self, event: &Event) -> Result<Vec<EventIndex>> {
        let (mut found, mut ancestors) = (Vec::new(), event.prev_events().to_vec());
        for next in 0..MOST_VISITED {
            let Some(id) = ancestors.get(next) else { break };
            if let Some(index) = self.buffer.find(id)? {
                found.push(index);
            } else if let Some(unstored) = self.pending.get(id).map(|it| &it.event) {
                if *unstored.kind() == TimelineEventType::RoomHistoryVisibility
                    || unstored
                        .target()
                        .is_some_and(|it| it.server_name() == self.identity.server_name)
                {
                    return Ok(Vec::new());
                }
                for parent in unstored.prev_events() {
                    ancestors.extend((!ancestors.contains(parent)).then(|| parent.clone()));
                }
            }
        }
        Ok(found)
    }

    fn states_after(&mut self, events: &[EventIndex]) -> Result<Vec<State>> {
        let after = |&index: &_| self.buffer.meta(index).map(|meta| meta.state_after());
        events.iter().map(after).filter_map(Result::transpose).collect()
    }

    /// Backfill has reached `message`, which will not be added to the graph if it is only shown early.
    /// `state` is as in the rows that backfill adds.
    pub(crate) fn place_early_message(
        &mut self,
        message: EventIndex,
        state: RoomState,
    ) -> Result<()> {
        let Some(row) = self.early_row(message)? else { return Ok(()) };
        if self.buffer.meta(message)?.state_before().is_some() {
            return Ok(());
        } else if !state.is_partial() {
            self.buffer.set_log_row(LogRow { state, ..row });
        }
        let (room, field) = (self.cache().number, readers_field(message));
        if self.cache().store.room_field::<Readers>(room, &field)?.is_some() {
            self.buffer.batch.remove_room_field(room, &field);
            self.gap_notices.owe(row.log_index);
        }
        Ok(())
    }

    /// The state `before` a message is now known, and decides who may read it. If we may have kept
    /// it from somebody, clients are told. The record then stays, for those who fill that gap.
    pub(crate) fn stop_limiting_readers(
        &mut self,
        message: EventIndex,
        before: State,
    ) -> Result<()> {
        let Some(row) = self.early_row(message)? else { return Ok(()) };
        let (room, field) = (self.cache().number, readers_field(message));
        let Some(Readers { follows, removals, .. }) =
            self.cache().store.room_field(room, &field)?
        else {
            return Ok(());
        };
        let (states, ours) = (self.states_after(&follows)?, self.local_prefix());
        let has_same_users =
            |it: State| it.diff(&self.buffer, before, ours).map(|it| it.is_empty());
        let mut was_right = false;
        for state in states {
            was_right |= has_same_users(state)?;
        }
        if was_right && removals.is_empty() && has_same_users(row.state.known())? {
            self.buffer.batch.remove_room_field(room, &field);
        } else {
            self.gap_notices.owe(row.log_index);
        }
        Ok(())
    }
}

/// Any member can pull depths down, and any clock can be wrong, so either will do.
fn may_precede(one: &Event, other: &Event) -> bool {
    one.depth() < other.depth() || one.origin_server_ts() < other.origin_server_ts()
}
