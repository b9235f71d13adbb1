//! Old messages that a scroll under partial state hid because the state at a join had never had
//! their senders.
//!
//! Such a sender's join has either lost, or is on a branch that our join did not cite. Only a full
//! state can tell which, so the messages are judged again as a scroll at that time would judge them.

use std::collections::{BTreeMap, BTreeSet};

use wade_graph::{EventIndex, Graph};
use wade_store::rooms::{Display, LogIndex, LogRow};

use super::{Backfill, authorize::BackfillVerdict};
use crate::Result;

impl Backfill<'_> {
    /// The state has become full.
    pub(crate) fn reconsider_unknown_senders(&mut self) -> Result<()> {
        let all = EventIndex(0)..self.base.buffer.events_end();
        let mut by_participation = BTreeMap::<u32, Vec<LogRow>>::new();
        for event in self.own.of_unknown_senders.within(&self.base.buffer.cache, all)? {
            self.own.of_unknown_senders.remove(&self.base.buffer.cache, event)?;
            let Some(row) = self.base.row_of(event)? else { continue };
            let participation = row.log_index.participation();
            if row.display == Display::Hidden
                && row.log_index < LogIndex::start_of(participation)
                && self.is_estimate(&row)
            {
                by_participation.entry(participation).or_default().push(row);
            }
        }
        for (participation, rows) in by_participation {
            let (mut auth, mut cleared) =
                (self.backfill_auth(participation, &[])?, BTreeSet::new());
            for row in &rows {
                let event = self.base.buffer.event(row.event)?;
                if self.authorize_backfilled(&mut auth, &event)? == BackfillVerdict::Good {
                    cleared.insert(row.event);
                }
            }
            // The state at that join knows of no ban or mute on the sender's branch. The latest does.
            self.reauthorize_rows_of_history(&rows, Some(&cleared))?;
        }
        Ok(())
    }
}
