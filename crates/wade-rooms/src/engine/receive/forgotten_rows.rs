//! Hidden rows of which an early build kept no record. A room that is older than this check has its log read once.
//!
//! `5cb5c065` forgot all but 2,048 of the messages that were [hidden while their senders were out](super::hidden_rows).
//! An import before `0def56d0` left void the redactions that had soft-failed, which Synapse applies.

use std::collections::BTreeMap;

use ruma::api::Direction::Forward;
use wade_graph::{Event, Graph, Slot};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Result,
    engine::Engine,
    redactions::{inherited_field, is_by_same_server},
};

const SCANNED_IN_A_TURN: usize = 2048;

impl Engine {
    pub(crate) fn may_have_forgotten_rows(&self) -> bool {
        *self.soft_failures.scanned_until != LogIndex::MAX
    }

    pub(crate) fn skip_scan_for_forgotten_rows(&mut self) {
        *self.soft_failures.scanned_until = LogIndex::MAX;
    }

    pub(crate) fn scan_for_forgotten_rows(&mut self) -> Result<()> {
        if !self.may_have_forgotten_rows() {
            return Ok(());
        }
        let (cache, end_of_import) = (self.cache().clone(), self.import_holes.end_of_import);
        let end = end_of_import.max(self.soft_failures.last_row.next());
        let rest = self.horizon.shown_from.max(*self.soft_failures.scanned_until)..end;
        let rows =
            cache.store.log(cache.number, rest, Forward, Display::Hidden, SCANNED_IN_A_TURN)?;
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for row in rows.iter().filter(|row| row.display == Display::Hidden) {
            if row.log_index < end_of_import {
                if let Some(event) = self.hidden_message(row.log_index)? {
                    self.inherit_if_redaction(&event)?;
                }
            } else if let Some((message, _)) = self.hidden_while_out(row.log_index)? {
                by_sender.entry(Slot::member(message.sender())).or_default().push(row.log_index);
            }
        }
        for (sender, found) in by_sender {
            let known = self.soft_failures.while_out.of(&cache, sender)?;
            let forgotten = Vec::from_iter(found.into_iter().filter(|row| !known.contains(row)));
            for &row in &forgotten {
                self.soft_failures.while_out.add(&cache, sender, row)?;
            }
            // The end of a resync looks at all of them.
            if !forgotten.is_empty() && !self.join.is_partial() {
                self.reconsider_if_out(sender, None)?;
            }
        }
        let last = rows.last().filter(|_| rows.len() == SCANNED_IN_A_TURN);
        *self.soft_failures.scanned_until = last.map_or(LogIndex::MAX, |it| it.log_index.next());
        Ok(())
    }

    fn inherit_if_redaction(&mut self, event: &Event) -> Result<()> {
        let target = event.redacts(self.version).map(|id| self.buffer.find(&id)).transpose()?;
        let Some(target) = target.flatten().map(|it| self.buffer.event(it)).transpose()? else {
            return Ok(());
        };
        if (is_by_same_server(event, &target) || self.claims_power_to_redact(event)?)
            && self.cache().redaction_of(&target)?.is_none()
        {
            let room = self.cache().number;
            self.buffer.batch.set_room_field(room, &inherited_field(event.index), &true);
            self.buffer.batch.add_erasure(room, target.hash());
            self.review_if_levels(&target);
            self.give_again_if_current(&target)?;
        }
        Ok(())
    }
}
