//! Checking the states of earlier pages by those of the next, from which they must follow.
//!
//! Either may be one server's lie. So where they differ the stricter counts: for who reads (ruling 16), and for
//! whether a message is shown at all.

use std::ops::Range;

use ruma::api::Direction;
use wade_graph::{Graph, RoomState};
use wade_store::rooms::{Display, LogIndex};

use super::{Backfill, backfill::History, states::MOST_DERIVED};
use crate::{Result, engine::timeline::Finding, full_state::full, more_readers::edits_to_close};

/// The rows that are checked after every page. The rest are only if one of these is wrong.
const NEAREST: usize = 32;

impl Backfill<'_> {
    /// `history` has just been added below the `rows` of earlier pages.
    pub(super) fn close_disproved_rows(
        &mut self,
        rows: Range<LogIndex>,
        history: &History,
    ) -> Result<()> {
        if self.close_oldest(NEAREST, rows.clone(), history)? {
            self.close_oldest(MOST_DERIVED / 2, rows, history)?;
        }
        Ok(())
    }

    /// Says whether it has changed any.
    fn close_oldest(
        &mut self,
        count: usize,
        rows: Range<LogIndex>,
        history: &History,
    ) -> Result<bool> {
        let cache = self.base.cache();
        let mut rows =
            cache.store.log(cache.number, rows, Direction::Forward, Display::Hidden, count)?;
        rows.retain(|row| !row.state.is_partial());
        let Some(oldest) = rows.first() else { return Ok(false) };
        let mut auth = self.backfill_auth(oldest.log_index.participation(), &history.disowned)?;
        let events =
            rows.iter().map(|row| self.base.buffer.event(row.event)).collect::<Result<_>>()?;
        self.derive_page(&mut auth, events, &history.states)?;
        let mut has_changed = false;
        for row in rows {
            let Some(row) = self.base.buffer.log_row(row.log_index)? else { continue };
            let told = row.state.known();
            let Some(derived) = auth.state_before(row.event) else { continue };
            if self.judge().is_same_state(told, derived)? {
                continue;
            }
            let event = self.base.buffer.event(row.event)?;
            if row.display != Display::Hidden
                && event.state_key().is_none()
                && auth.is_allowed.get(&row.event) == Some(&false)
            {
                self.timeline().reconcile(&event, Finding::Exact { is_allowed: false })?;
                has_changed = true;
            }
            let Some(row) = self.base.buffer.log_row(row.log_index)? else { continue };
            let mut edits =
                edits_to_close(&mut self.base.buffer, self.base.version, derived, told)?;
            // What a peer omits removes nothing.
            edits.retain(|_, entry| entry.is_some());
            if !edits.is_empty() {
                let state = RoomState::Full(full(self.base.edit_state(told, edits)?));
                self.base.buffer.set_row_state(row, state);
                has_changed = true;
            }
        }
        Ok(has_changed)
    }
}
