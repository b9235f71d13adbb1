//! The events that were pushed from long before our join, and were stored without asking for a state.
//!
//! Backfill finds most of them by itself, as ancestors of the join. Nothing may lead to the others.
//! So each is put in the frontier when backfill has come down to its depth without passing it.

use std::collections::BTreeSet;

use wade_graph::{Event, EventHash};
use wade_store::rooms::EventMeta;

use super::Backfill;
use crate::{Result, engine::base::FRONTIER_LIMIT};

/// The list is written whole at each commit that changes it.
const MOST_LISTED: usize = 8192;
/// While so many states are being asked for, [a backlog](Backfill::is_backlog) adds no more.
const STATES_FOR_A_BACKLOG: usize = 16;
/// What was on its way when we joined lies no more generations than this below our join.
const BESIDE_THE_JOIN: u64 = 10;

/// Each event, after its participation and its depth.
pub(crate) type Backlog = BTreeSet<(u32, u64, EventHash)>;

impl Backfill<'_> {
    fn backlog_has_room(&self) -> bool {
        self.own.backlog.len() < MOST_LISTED
    }

    /// Backfill judges an event by the state at the depth that it claims. So it must pass the current
    /// state first, or whoever once could send could add to history for ever. A partial state may
    /// omit a ban or hold a forged one, so [another rule](crate::engine::timeline::backdated) then applies.
    pub(crate) fn may_join_backlog(&mut self, event: &Event) -> Result<bool> {
        // Once history has expired, no backfill will come to it.
        if self.base.horizon.closes_gap(self.base.log.participation())
            && self.judge().is_owed_redaction(event)?
        {
            return Ok(false);
        }
        let current = self.present.current.state();
        Ok(self.base.join.is_partial() || !self.judge().soft_fails_against(event, current)?)
    }

    pub(crate) fn add_to_backlog(&mut self, event: &Event) -> Result<()> {
        let participation = self.base.log.participation();
        self.own.backlog.insert((participation, event.depth(), event.hash()));
        self.hand_backlog_to_backfill(participation)
    }

    pub(crate) fn hand_backlog_to_backfill(&mut self, participation: u32) -> Result<()> {
        if self.own.backlog.is_empty() || self.base.join.is_partial() {
            return Ok(());
        }
        let frontier = self.gap(participation)?.frontier.len();
        let reached = if frontier == 0 { 0 } else { self.depth_reached(participation)? };
        let is_due =
            |&&(within, depth, _): &&(_, _, _)| within == participation && depth >= reached;
        let due = Vec::from_iter(self.own.backlog.iter().rev().filter(is_due).copied());
        let mut vacancies = FRONTIER_LIMIT.saturating_sub(frontier);
        for entry @ (_, _, event) in due {
            if self
                .base
                .buffer
                .find_meta_of(event)?
                .is_some_and(|(_, meta)| meta.log_index.is_none())
            {
                let Some(left) = vacancies.checked_sub(1) else { break };
                vacancies = left;
                let in_force = self.base.levels_in(self.present.current.state())?;
                self.add_to_frontier(participation, &[event.event_id()], in_force)?;
            }
            self.own.backlog.remove(&entry);
        }
        Ok(())
    }

    /// Whether `event` is one of many from long before our join, and no news cites it. Peers may have
    /// queued thousands while we were away, and each would cost a whole state. It counts for nothing
    /// until it is cited, and is then added after all.
    pub(crate) fn is_backlog(&self, event: &Event, meta: &EventMeta) -> bool {
        let (asked_about, us) =
            (&self.base.pending.boundary_events, &self.base.identity.server_name);
        asked_about.len() >= STATES_FOR_A_BACKLOG
            && self.backlog_has_room()
            && !asked_about.contains_key(event.id())
            && self.base.log.join_boundary().is_after(event)
            && event.depth() + BESIDE_THE_JOIN < self.base.log.join_boundary().depth
            && !self.base.pending.is_needed(event.id())
            && !self.base.is_bridged(event.hash())
            && !self.base.is_join_parent(event)
            && meta.supplied_state.is_none()
            && meta.log_index.or(meta.shown_early).is_none()
            // Nobody need tell us again that one of our users has been put out.
            && event.target().is_none_or(|user| user.server_name() != us)
    }
}
