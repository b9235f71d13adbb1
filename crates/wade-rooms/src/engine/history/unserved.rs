//! Going on with history when no server gives the events at a gap's frontier.
//!
//! We may hold them already, from a check of the state or the join feed. Or they are lost. What came
//! before a lost event is then reached through the state, whose events have parents too.

use std::{cmp::Reverse, collections::BTreeSet};

use wade_graph::{EventIndex, Graph, Membership, Prefix};

use super::{
    Backfill,
    backfill::{Giver, History},
    states::MOST_DERIVED,
};
use crate::Result;

/// From how many state events history goes on at once. The deepest leads to most of the others.
const RESUMED_AT_ONCE: usize = 4;

impl Backfill<'_> {
    /// What we hold of the frontier before `participation`, and of its ancestors.
    pub(crate) fn stored_history(&mut self, participation: u32) -> Result<History> {
        let mut frontier = Vec::new();
        for id in self.gap(participation)?.frontier {
            if let Some(index) = self.base.buffer.find(&id)? {
                frontier.push(self.base.buffer.event(index)?);
            }
        }
        let giver = Giver::Store { was_attended: false };
        let mut history = History { giver, ..History::default() };
        for event in self.with_ancestors(frontier, |_| false)? {
            history.events.push(event.id().to_owned());
            if self.base.evidence.unproven.unlisted.contains(&event.index) {
                history.disowned.push(event.id().to_owned());
            }
        }
        Ok(history)
    }

    /// See [`crate::Room::pass_lost_history`].
    pub(crate) fn pass_lost_history(&mut self, participation: u32) -> Result<bool> {
        let gap = self.gap(participation)?;
        let has_changed = self.give_overflow_a_turn(participation)?;
        let Some(oldest) = self.base.buffer.log_row(gap.oldest)? else { return Ok(has_changed) };
        let (reached, mut beyond) = (self.base.buffer.event(oldest.event)?.depth(), Vec::new());
        for index in self.small_state_with_auth_chain()? {
            let event = self.base.buffer.event(index)?;
            let is_ban =
                event.membership() == Some(Membership::Ban) && self.base.is_boundary_event(&event);
            // A side branch may have led below a ban, and have missed what its user said last.
            if (event.depth() < reached || is_ban && participation == self.base.log.participation())
                && self.base.buffer.meta(index)?.log_index.is_none()
                && !gap.frontier.iter().any(|id| id == event.id())
            {
                beyond.push(event);
            }
        }
        beyond.sort_by_key(|event| Reverse(event.depth()));
        let ids = Vec::from_iter(beyond.iter().take(RESUMED_AT_ONCE).map(|it| it.id().to_owned()));
        self.resume_at(participation, &ids)?;
        Ok(has_changed || !ids.is_empty())
    }

    /// Nothing if they are too many to read on the room's writer. A room of that size loses no event.
    fn small_state_with_auth_chain(&self) -> Result<BTreeSet<EventIndex>> {
        let entries =
            self.present.current.state().entries(&self.base.buffer, Prefix::ALL).take(MOST_DERIVED);
        let mut unvisited = entries.map(|entry| Ok(entry?.event)).collect::<Result<Vec<_>>>()?;
        let mut found = BTreeSet::from_iter(unvisited.iter().copied());
        while let Some(index) = unvisited.pop() {
            if found.len() >= MOST_DERIVED {
                return Ok(BTreeSet::new());
            }
            let event = self.base.buffer.event(index)?;
            unvisited.extend(event.auth.iter().filter(|&&cited| found.insert(cited)));
        }
        Ok(found)
    }
}
