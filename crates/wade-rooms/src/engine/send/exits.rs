//! Our users' leaves, kicks and bans that a later join's resident has not heard of.
//!
//! A new participation starts from the resident's state, in which such a user is still joined. But we
//! hold their exit, and it counts: it stands in the partial state, and is a head under full state.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot, State};
use wade_store::rooms::{LogIndex, Verdict};

use crate::{
    Result,
    engine::{Engine, heads::resolve::Merge, receive::authorize::Basis},
};

/// An exit is kept in mind if it is among so many of our last events, or no older than a day. Any other
/// has had time to spread, and to cite it would merge a distant past into the present.
const ROWS: u64 = 1000;
const DAY_IN_MS: u32 = 24 * 3_600_000;

/// The exits of earlier participations, until their users' memberships change again.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exits(BTreeMap<Slot, EventIndex>);

impl Exits {
    /// Every event that it names.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.0.values().copied()
    }
}

impl Engine {
    /// Before a new participation begins with `join`. Gives the resident's `state` with the exits that it lacks.
    pub(crate) fn carry_exits_into(&mut self, join: &Event, mut state: State) -> Result<State> {
        // Nobody could add the events of such a participation to the graph.
        if self.confirmation.is_refuted() {
            self.exits.0.clear();
            return Ok(state);
        }
        let since = Some(LogIndex(self.log.end().0.saturating_sub(ROWS)).max(self.log.start()));
        let day_ago = join.origin_server_ts().0.saturating_sub(DAY_IN_MS.into());
        let ours = self.current.state().entries(&self.buffer, self.local_prefix());
        for entry in ours.collect::<Result<Vec<_>>>()? {
            if !matches!(entry.membership, Some(Membership::Leave | Membership::Ban)) {
                continue;
            }
            let row = self.buffer.meta(entry.event)?.log_index;
            if row >= since
                || row.is_some() && self.buffer.event(entry.event)?.origin_server_ts().0 >= day_ago
            {
                self.exits.0.insert(entry.slot, entry.event);
            }
        }
        self.exits.0.remove(&Slot::member(join.sender()));
        for slot in Vec::from_iter(self.exits.0.keys().copied()) {
            let exit = self.exit_missing_from(state, slot, join.index)?;
            if let Some(entry) = exit.and_then(|exit| exit.entry()) {
                state = state.with(&mut self.buffer, entry)?;
            }
        }
        Ok(state)
    }

    /// Makes a head of each exit whose user the current state has gone back on, now that it is full.
    pub(crate) fn count_missing_exits(&mut self, announced: State) -> Result<()> {
        if self.exits.0.is_empty() || self.join.is_partial() {
            return Ok(());
        }
        for change in announced.diff(&self.buffer, self.current.state(), self.local_prefix())? {
            if let Some(first) = self.buffer.log_row(self.log.start())?
                && let Some(exit) =
                    self.exit_missing_from(self.current.state(), change.slot, first.event)?
                && let Some(result) = self.buffer.meta(exit.index)?.under_full_state
                && result.verdict == Verdict::Accepted
            {
                // From now on resolution decides.
                self.exits.0.remove(&change.slot);
                // One that loses may be an ancestor of our join, and have lost while we were out. As
                // a head it would get a second chance with every change of the power levels.
                let both = Merge::from_iter([self.current.state(), result.after]);
                if self.resolve_now(&both)?.get(&self.buffer, change.slot)? == exit.entry() {
                    self.add_as_head(&exit, Basis::firm(result.before))?;
                }
            }
        }
        Ok(())
    }

    /// The exit in `slot`, if `state` has an event there that it has replaced, or a join that has lost to it.
    /// The participation begins with `first`.
    fn exit_missing_from(
        &mut self,
        state: State,
        slot: Slot,
        first: EventIndex,
    ) -> Result<Option<Arc<Event>>> {
        let (Some(&exit), Some(entry)) = (self.exits.0.get(&slot), state.get(&self.buffer, slot)?)
        else {
            return Ok(None);
        };
        if entry.event == exit || self.buffer.meta(exit)?.is_rejected() {
            return Ok(None);
        }
        // Events are numbered as we store them, and we store our users' joins from the start.
        let was_known = entry.event < exit
            || entry.event < first && self.buffer.meta(entry.event)?.log_index.is_some();
        let has_lost = entry.membership == Some(Membership::Join)
            && was_known
            && !self.is_or_replaces(self.buffer.event(entry.event)?, exit)?;
        let exit = self.buffer.event(exit)?;
        if has_lost || self.is_or_replaces(exit.clone(), entry.event)? {
            return Ok(Some(exit));
        }
        self.exits.0.remove(&slot);
        Ok(None)
    }

    /// For a member event or power levels, each of which cites the one before it.
    pub(crate) fn is_or_replaces(&self, event: Arc<Event>, earlier: EventIndex) -> Result<bool> {
        Ok(self.follow_back(event, earlier)? == earlier)
    }

    /// The first event in the line of `event` that was stored no later than `earlier`, or else the last.
    pub(crate) fn follow_back(
        &self,
        mut event: Arc<Event>,
        earlier: EventIndex,
    ) -> Result<EventIndex> {
        loop {
            let cited = AuthEvents::load(&self.buffer, &event.auth)?;
            match event.slot().and_then(|slot| cited.in_slot(slot)) {
                Some(replaced) if event.index > earlier => event = replaced.clone(),
                _ => break,
            }
        }
        Ok(event.index)
    }
}
