//! What we hid in an earlier participation, because its sender had been put out.
//!
//! Honest servers cite what they hide, so our next join may descend from it. That is no reason to think
//! better of it. It does not count among the join's [ancestors](crate::history_gap::ancestry), and is
//! [held back](crate::engine::timeline::backdated), until its sender is back.
//! If it seemed older than the earlier join, it is also enough that a member has built on it
//! before hearing of the removal.

use ruma::{EventId, api::Direction::Backward};
use wade_graph::{Event, Graph, State};
use wade_store::rooms::{Display, LogIndex};

use super::Backfill;
use crate::{
    JoinBoundary, Result,
    engine::{judge::is_removal, timeline::Standing},
};

impl Backfill<'_> {
    /// Whether a participation before this one has held it back, or soft-failed it for a ban or a kick.
    pub(crate) fn was_hidden_before(&mut self, id: &EventId, participation: u32) -> Result<bool> {
        let Some(index) = self.base.buffer.find(id)?.filter(|_| participation > 1) else {
            return Ok(false);
        };
        let Some(row) = self.base.row_of(index)? else { return Ok(false) };
        let then = row.log_index.participation();
        let has_new_row = then == participation && row.log_index >= LogIndex::start_of(then);
        let is_earlier =
            then < participation || has_new_row && self.timeline().is_carried_over(index)?;
        if !is_earlier || !self.timeline().traces_ancestry(then) {
            return Ok(false);
        } else if self.timeline().is_held_back(index)? {
            return Ok(true);
        }
        let Some(state) = row.state.full().filter(|_| row.display == Display::Hidden) else {
            return Ok(false);
        };
        let event = self.base.buffer.event(index)?;
        let Standing::ShutOut(cause) = self.timeline().standing_in(state.state(), &event)? else {
            return Ok(false);
        };
        Ok(is_removal(&*self.base.buffer.event(cause)?) && !self.was_anchored(&event, then)?)
    }

    /// Only an event that seemed older than the join of its `participation` was ever unanchored.
    fn was_anchored(&mut self, event: &Event, participation: u32) -> Result<bool> {
        let Some(join) = self.base.buffer.log_row(LogIndex::start_of(participation))? else {
            return Ok(false);
        };
        Ok(JoinBoundary::at(&*self.base.buffer.event(join.event)?).is_after(event)
            && !self.timeline().is_unanchored(event.index)?)
    }

    /// Whether `child` is a member's, and the state `before` it still had the sender of `parent` in.
    pub(super) fn is_an_answer(
        &mut self,
        child: &Event,
        before: Option<State>,
        parent: &EventId,
    ) -> Result<bool> {
        let Some(parent) = self.base.buffer.find(parent)? else { return Ok(false) };
        let had_them_in = match before {
            _ if self.timeline().was_soft_failed(parent)? => return Ok(false),
            Some(before) => {
                let parent = self.base.buffer.event(parent)?;
                !matches!(self.timeline().standing_in(before, &parent)?, Standing::ShutOut(_))
            }
            // Only another parent could have told it of the removal.
            None => child.prev_events().len() == 1,
        };
        let Some(latest) = self.latest_full_state()? else { return Ok(false) };
        Ok(had_them_in
            && match self.timeline().standing_in(latest, child)? {
                Standing::Member => true,
                // They may have joined while we were away.
                Standing::Stranger => self.base.join.is_partial(),
                Standing::ShutOut(_) => false,
            })
    }

    /// The current state, or else the one with which the last participation ended.
    fn latest_full_state(&self) -> Result<Option<State>> {
        if !self.base.join.is_partial() {
            return Ok(Some(self.present.current.state()));
        }
        let (cache, earlier) =
            (self.base.cache(), LogIndex::MIN..LogIndex::floor_of(self.base.log.participation()));
        let last = cache.store.log(cache.number, earlier, Backward, Display::Hidden, 1)?.pop();
        Ok(last.and_then(|row| row.state.full()).map(|it| it.state()))
    }
}
