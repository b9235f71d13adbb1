//! The events that were pushed from long before our join, and were stored without asking for a state.
//!
//! Backfill finds most of them by itself, as ancestors of the join. Nothing may lead to the others.
//! So each is put in the frontier when backfill has come down to its depth without passing it.

use std::collections::BTreeSet;

use wade_graph::{Event, EventHash};

use super::history::FRONTIER_LIMIT;
use crate::{Result, engine::Engine};

/// The list is written whole at each commit that changes it.
const MOST_LISTED: usize = 8192;

/// Each event, after its participation and its depth.
pub(crate) type Backlog = BTreeSet<(u32, u64, EventHash)>;

impl Engine {
    pub(crate) fn backlog_has_room(&self) -> bool {
        self.backlog.len() < MOST_LISTED
    }

    /// Backfill judges an event by the state at the depth that it claims. So it must pass the current
    /// state first, or whoever once could send could add to history for ever. A partial state may
    /// omit a ban or hold a forged one, so [another rule](super::backdated) then applies.
    pub(crate) fn may_join_backlog(&mut self, event: &Event) -> Result<bool> {
        // Once history has expired, no backfill will come to it.
        if self.horizon.closes_gap(self.log.participation()) && self.is_owed_redaction(event)? {
            return Ok(false);
        }
        Ok(self.join.is_partial() || !self.soft_fails_against(event, self.current.state())?)
    }

    pub(crate) fn add_to_backlog(&mut self, event: &Event) -> Result<()> {
        let participation = self.log.participation();
        self.backlog.insert((participation, event.depth(), event.hash()));
        self.hand_backlog_to_backfill(participation)
    }

    pub(crate) fn hand_backlog_to_backfill(&mut self, participation: u32) -> Result<()> {
        if self.backlog.is_empty() || self.join.is_partial() {
            return Ok(());
        }
        let frontier = self.gap(participation)?.frontier.len();
        let reached = if frontier == 0 { 0 } else { self.depth_reached(participation)? };
        let is_due =
            |&&(within, depth, _): &&(_, _, _)| within == participation && depth >= reached;
        let due = Vec::from_iter(self.backlog.iter().rev().filter(is_due).copied());
        let mut vacancies = FRONTIER_LIMIT.saturating_sub(frontier);
        for entry @ (_, _, event) in due {
            if self.buffer.find_meta_of(event)?.is_some_and(|(_, meta)| meta.log_index.is_none()) {
                let Some(left) = vacancies.checked_sub(1) else { break };
                vacancies = left;
                let in_force = self.levels_in(self.current.state())?;
                self.add_to_frontier(participation, &[event.event_id()], in_force)?;
            }
            self.backlog.remove(&entry);
        }
        Ok(())
    }
}
