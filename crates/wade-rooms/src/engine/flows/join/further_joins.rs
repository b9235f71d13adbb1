//! A further user's join that a resident has taken, in a room that we are in already.
//!
//! It is received like any event, and its parents are nearly always here or soon fetched. If not, its
//! user must not wait for them. But all our users' events will follow it, and are lost if its parents
//! are invented. So that takes the word of a server that we came in by, or could have.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{EventId, ServerName, events::StateEventType};
use wade_graph::{Event, Graph, Membership, Slot};
use wade_store::rooms::{LogIndex, Provenance, Verdict};

use crate::{
    Error, Result,
    engine::{Engine, base::Basis},
};

/// Among how many of a join's ancestors a leave or a ban is sought.
const MAX_ANCESTORS: usize = 64;
/// How many rows before a join are searched for a descendant that has overtaken it.
const OVERTAKING_ROWS: u64 = 1000;

impl Engine {
    /// See [`crate::Room::parents_for_a_further_join`].
    pub(crate) fn parents_for_a_further_join(&mut self) -> Result<Option<Vec<Arc<Event>>>> {
        if self.base.participation.confirmation.is_refuted()
            || self.audience.announced.local_members() == 0
        {
            return Ok(None);
        }
        let parents =
            self.present.heads.to_cite().into_iter().map(|parent| self.base.buffer.event(parent));
        Ok(Some(parents.collect::<Result<Vec<_>>>()?).filter(|parents| !parents.is_empty()))
    }

    /// See [`crate::Room::count_join`].
    pub(crate) fn count_join(&mut self, id: &EventId, resident: &ServerName) -> Result<bool> {
        let Some((index, meta)) = self.base.buffer.find_meta(id)? else { return Ok(false) };
        let (join, mode, current) =
            (self.base.buffer.event(index)?, self.base.mode(), self.present.current.state());
        let has_its_place =
            current.get(&self.base.buffer, Slot::member(join.sender()))? == join.entry();
        let is_trusted = self.base.join.via().iter().any(|server| server == resident);
        let added = match mode.auth_result(&meta) {
            _ if has_its_place => None,
            // It was overtaken by the join with which we came in, and may be an ancestor of that.
            _ if self.base.is_boundary_event(&join) => return Err(Error::PartialState),
            // A later event has cited it, so resolution has already decided on it.
            Some(_) if meta.below_join && self.is_behind_a_head(&join)? => None,
            // A resident that lags behind makes a shallow join, which is no ancestor of our first one.
            Some((result, provenance))
                if meta.below_join
                    && result.verdict == Verdict::Accepted
                    && (is_trusted || provenance == Provenance::Join) =>
            {
                let result = self.add_as_head(&join, Basis::firm(result.before))?;
                if self.base.has_assumed_state(index) {
                    self.seek_true_state(&join, resident)?;
                }
                Some(result)
            }
            // Nothing speaks against it. It counts once it is cited, or its state is known.
            Some((result, _))
                if meta.below_join
                    && result.verdict == Verdict::Accepted
                    && self.base.join.is_partial() =>
            {
                return Ok(false);
            }
            Some(_) => None,
            None if !is_trusted => return Ok(false),
            None if self.base.join.is_partial()
                && self.judge().check_at(mode, &join, &join.auth, current)?.is_ok()
                && !self.follows_a_waiting_exit(&join)? =>
            {
                self.told().bridge(&join);
                let result = self.add_as_head(&join, Basis::firm(current))?;
                self.seek_true_state(&join, resident)?;
                self.base.seek_holes(&join, resident)?;
                Some(result)
            }
            None => {
                if !self.base.join.is_partial() && self.base.pending.get(id).is_some() {
                    self.base.pending.boundary_events.insert(id.to_owned(), resident.to_owned());
                }
                return Ok(false);
            }
        };
        if let Some(result) = added.filter(|result| result.verdict == Verdict::Accepted) {
            self.outbox().push_out_if_lost(&join, result)?;
            self.confirm_member(join.sender(), Some(id))?;
        }
        self.refresh_current()?;
        self.repeat_if_dated_too_early(&join)?;
        self.announce()?;
        Ok(!self.present.current.is_interim())
    }

    /// Whether a head descends from `join`, by way of states that are not just assumed. If the room would let
    /// its user in, only states that we have worked out from the join count, since a told one may leave it out.
    fn is_behind_a_head(&mut self, join: &Event) -> Result<bool> {
        let (mode, current) = (self.base.mode(), self.present.current.state());
        let is_allowed = self.judge().check_at(mode, join, &join.auth, current)?.is_ok();
        let back = if is_allowed { 0 } else { OVERTAKING_ROWS };
        let row = self.base.buffer.meta(join.index)?.log_index;
        let since = row.map(|row| LogIndex(row.0.saturating_sub(back)).max(self.base.log.start()));
        let (mut unvisited, mut seen) =
            (Vec::from_iter(self.present.heads.indexes()), BTreeSet::new());
        while let Some(index) = unvisited.pop() {
            let meta = self.base.buffer.meta(index)?;
            if index == join.index {
                return Ok(true);
            } else if seen.insert(index)
                && meta.log_index > since
                && !self.base.has_assumed_state(index)
                && (meta.supplied_state.is_none() || !is_allowed)
            {
                for parent in self.base.buffer.event(index)?.prev_events() {
                    unvisited.extend(self.base.buffer.find(parent)?);
                }
            }
        }
        Ok(false)
    }

    /// Whether a pending ancestor of `join` puts another server's user out of a room that is not open to
    /// all, or that another such ancestor may close. Our present state is then known not to be the one
    /// before it. If that stood in, the messages that follow would be given to that server.
    fn follows_a_waiting_exit(&mut self, join: &Event) -> Result<bool> {
        let (mut is_open, mut has_exit) =
            (self.outbox().is_surely_public()? && self.outbox().history_is_shared()?, false);
        let settings =
            [StateEventType::RoomJoinRules, StateEventType::RoomHistoryVisibility].map(Slot::of);
        let mut ancestors = Vec::from_iter(join.prev_events());
        for next in 0..MAX_ANCESTORS {
            let Some(id) = ancestors.get(next) else { break };
            let Some(ancestor) = self.base.pending.get(id).map(|it| &it.event) else { continue };
            is_open &= ancestor.slot().is_none_or(|slot| !settings.contains(&slot));
            has_exit |= matches!(ancestor.membership(), Some(Membership::Leave | Membership::Ban))
                && ancestor
                    .target()
                    .is_some_and(|it| it.server_name() != self.base.identity.server_name);
            for parent in ancestor.prev_events() {
                ancestors.extend((!ancestors.contains(&parent)).then_some(parent));
            }
        }
        Ok(has_exit && !is_open)
    }
}
