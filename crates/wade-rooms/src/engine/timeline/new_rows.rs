//! Giving an event its row in the log, and deciding whether that puts it into sync timelines.

use wade_graph::Event;
use wade_store::rooms::Display;

use super::Timeline;
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Arrival, Author},
    is_dummy,
};

impl Timeline<'_> {
    /// Adds a row to the log, and says how it is shown: no event is shown twice.
    pub(crate) fn append(&mut self, event: &Event, display: Display) -> Result<Display> {
        let earlier = self.base.row_of(event.index)?;
        let display = match earlier.map(|row| row.display) {
            None => display,
            Some(Display::Hidden) => display.min(Display::Late),
            Some(_) => Display::Hidden,
        };
        let log_index = self.base.append_row(self.present, event.index, display);
        let ReadCache { caches, number, .. } = self.base.cache();
        caches.latest_rows.record(*number, event.sender().server_name(), log_index);
        let is_shown_early = self.base.early_row(event.index)?.is_some();
        if is_shown_early || earlier.is_none_or(|row| row.display == Display::Hidden) {
            self.base.buffer.set_own_row(event.index, log_index)?;
        }
        if earlier.is_none_or(|row| row.display == Display::Hidden) {
            self.order_new_row(event, earlier.map(|row| row.log_index))?;
        }
        Ok(display)
    }

    /// Where an accepted event is shown. A sync timeline gets it only if it would be in order there.
    pub(crate) fn display(&mut self, event: &Event, arrival: Arrival) -> Result<Display> {
        // What came with the join's answer is history, and backfill will show it where it belongs.
        // So is the room's creation, to which only a wrong clock has us follow parents.
        let is_late_creation =
            event.prev_events().is_empty() && self.base.log.end() > self.base.log.floor();
        if is_dummy(event)
            || self.base.came_as_history(event)
            || is_late_creation
            || self.is_refused_by_policy(event.id())?
            || self.judge().has_expired(event)?
        {
            return Ok(Display::Hidden);
        }
        // What follows our join is news whatever it claims. At the greatest depth one wrong clock
        // makes an honest event seem old.
        let is_old =
            self.base.log.join_boundary().is_after(event) && self.judge().is_below_join(event)?;
        let is_history = is_old && arrival == Arrival::Fetched;
        // A client takes a change of state in its timeline for state, and this one may prove to be backdated.
        let is_doubtful = is_old && event.state_key().is_some() && self.base.join.is_partial();
        // Our own join is always shown, even if it is shallower than the user's earlier events.
        let is_late = is_history
            || is_doubtful
            || self.present.heads.behind().contains(&event.hash())
            || self.is_lost_and_overtaken(event)
            || arrival == Arrival::Fetched && self.may_be_postdated_history(event)?
            || self.base.author(event) == Author::Theirs && self.predates_senders_rejoin(event)?
            || self.base.log.end() > self.base.log.floor() && self.is_overtaken(event)?;
        Ok(match is_late {
            true if is_history => Display::Quiet,
            true => Display::Late,
            false => Display::Live,
        })
    }
}
