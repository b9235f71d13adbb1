//! Keeping a message out of the sync timeline if that has gone past it (journal/the-order-of-a-timeline.md).
//!
//! It then goes only into `/messages`, with a [notice](crate::engine::base::agenda::gap_notices). Any member can show us
//! a message with a great depth, a late date and an invented parent. So depths and dates alone never keep
//! a message out that was pushed as news.

use wade_graph::Pdu;
use wade_store::rooms::Display;

use super::Timeline;
use crate::engine::base::Arrival;

impl Timeline<'_> {
    /// `display`, unless that would put a message into the timeline after one that follows it.
    pub(crate) fn unless_passed(&self, display: Display, event: &Pdu, arrival: Arrival) -> Display {
        // These are never shown early, so any message may pass them, and a client needs them to act on.
        let takes_effect = event.state_key().is_some() || event.is_redaction();
        match !takes_effect && display == Display::Live && self.is_passed(event, arrival) {
            true => Display::Late,
            false => display,
        }
    }

    fn is_passed(&self, message: &Pdu, arrival: Arrival) -> bool {
        self.is_ancestor_of_a_row(message)
            || self.is_behind_the_present(message)
            || arrival == Arrival::Fetched && self.may_belong_in_an_open_gap(message)
            // No parent of an old message is fetched before it is shown, so no path could prove more.
            || self.base.log.join_boundary().is_after(message)
                && self.rows_that_may_follow(message).next().is_some()
    }
}
