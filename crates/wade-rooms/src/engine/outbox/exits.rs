//! Our users' leaves, kicks and bans that a later join's resident has not heard of.
//!
//! A new participation starts from the resident's state, in which such a user is still joined. But we
//! hold their exit, and it counts: it stands in the partial state, and is a head under full state.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Membership, Slot, State};
use wade_store::rooms::LogIndex;

use super::Dispatch;
use crate::{Result, engine::judge::is_removal};

/// An exit is kept in mind if it is among so many of our last events, or no older than a day. Any other
/// has had time to spread, and to cite it would merge a distant past into the present.
const ROWS: u64 = 1000;
const DAY_IN_MS: u32 = 24 * 3_600_000;

/// The exits of earlier participations, until their users' memberships change again.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exits(pub(crate) BTreeMap<Slot, EventIndex>);

impl Exits {
    /// Every event that it names.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.0.values().copied()
    }
}

impl Dispatch<'_> {
    /// Before a new participation begins with `join`. Gives the resident's `state` with the exits that it lacks.
    pub(crate) fn carry_exits_into(&mut self, join: &Event, mut state: State) -> Result<State> {
        // Nobody could add the events of such a participation to the graph.
        if self.base.participation.confirmation.is_refuted() {
            self.own.exits.0.clear();
            return Ok(state);
        }
        let since =
            Some(LogIndex(self.base.log.end().0.saturating_sub(ROWS)).max(self.base.log.start()));
        let day_ago = join.origin_server_ts().0.saturating_sub(DAY_IN_MS.into());
        let ours =
            self.present.current.state().entries(&self.base.buffer, self.base.local_prefix());
        for entry in ours.collect::<Result<Vec<_>>>()? {
            if !matches!(entry.membership, Some(Membership::Leave | Membership::Ban)) {
                continue;
            }
            let row = self.base.buffer.meta(entry.event)?.log_index;
            if row >= since
                || row.is_some()
                    && self.base.buffer.event(entry.event)?.origin_server_ts().0 >= day_ago
            {
                self.own.exits.0.insert(entry.slot, entry.event);
            }
        }
        let own_slot = Slot::member(join.sender());
        let own_exit = self.own.exits.0.remove(&own_slot);
        for slot in Vec::from_iter(self.own.exits.0.keys().copied()) {
            let exit = self.exit_missing_from(state, slot, join.index)?;
            if let Some(entry) = exit.and_then(|exit| exit.entry()) {
                state = state.with(&mut self.base.buffer, entry)?;
            }
        }
        // The room will resolve the join with a removal that it does not follow, and may then show us nothing more.
        if let Some(exit) = own_exit
            && let removal = self.base.buffer.event(exit)?
            && is_removal(&removal)
            && let Some(told) =
                state.get(&self.base.buffer, own_slot)?.filter(|it| it.event != exit)
            && self.is_or_replaces(removal, told.event)?
        {
            self.own.exits.0.insert(own_slot, exit);
        }
        Ok(state)
    }

    /// The exit in `slot`, if `state` has an event there that it has replaced, or a join that has lost to it.
    /// The participation begins with `first`.
    pub(crate) fn exit_missing_from(
        &mut self,
        state: State,
        slot: Slot,
        first: EventIndex,
    ) -> Result<Option<Arc<Event>>> {
        let (Some(&exit), Some(entry)) =
            (self.own.exits.0.get(&slot), state.get(&self.base.buffer, slot)?)
        else {
            return Ok(None);
        };
        if entry.event == exit || self.base.buffer.meta(exit)?.is_rejected() {
            return Ok(None);
        }
        // Events are numbered as we store them, and we store our users' joins from the start.
        let was_known = entry.event < exit
            || entry.event == first
            || entry.event < first && self.base.buffer.meta(entry.event)?.log_index.is_some();
        let has_lost = entry.membership == Some(Membership::Join)
            && was_known
            && !self.is_or_replaces(self.base.buffer.event(entry.event)?, exit)?;
        let exit = self.base.buffer.event(exit)?;
        if has_lost || self.is_or_replaces(exit.clone(), entry.event)? {
            return Ok(Some(exit));
        }
        self.own.exits.0.remove(&slot);
        Ok(None)
    }

    /// For a member event or power levels, each of which cites the one before it.
    pub(super) fn is_or_replaces(&self, event: Arc<Event>, earlier: EventIndex) -> Result<bool> {
        Ok(self.base.follow_back(event, earlier)? == earlier)
    }
}
