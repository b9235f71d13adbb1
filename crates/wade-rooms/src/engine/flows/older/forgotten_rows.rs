//! Hidden rows of which an early build kept no record. A room that is older than this check has its log read once.
//!
//! `5cb5c065` forgot all but 2,048 of the messages that were
//! [hidden while their senders were out](crate::engine::base::evidence::hidden_rows).
//! An import before `0def56d0` left void the redactions that had soft-failed, which Synapse applies.

use std::collections::BTreeMap;

use ruma::api::Direction::Forward;
use wade_graph::{Event, Graph, Slot};
use wade_store::rooms::{Display, LogIndex};

use super::Upgrade;
use crate::{
    Result,
    redactions::{inherited_field, is_by_same_server},
};

const SCANNED_IN_A_TURN: usize = 2048;

impl Upgrade<'_> {
    pub(super) fn scan_for_forgotten_rows(&mut self) -> Result<()> {
        if *self.0.older.rows_scanned == LogIndex::MAX {
            return Ok(());
        }
        let (cache, end_of_import) =
            (self.0.base.cache().clone(), self.0.older.import_holes.end_of_import);
        let end = end_of_import.max(self.0.base.evidence.soft_failures.last_row.next());
        let rest = self.0.base.horizon.shown_from.max(*self.0.older.rows_scanned)..end;
        let rows =
            cache.store.log(cache.number, rest, Forward, Display::Hidden, SCANNED_IN_A_TURN)?;
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for row in rows.iter().filter(|row| row.display == Display::Hidden) {
            if row.log_index < end_of_import {
                if let Some(event) = self.0.judge().hidden_message(row.log_index)? {
                    self.inherit_if_redaction(&event)?;
                }
            } else if let Some((message, _)) = self.0.timeline().hidden_while_out(row.log_index)? {
                by_sender.entry(Slot::member(message.sender())).or_default().push(row.log_index);
            }
        }
        for (sender, found) in by_sender {
            let known = self.0.base.evidence.soft_failures.while_out.of(&cache, sender)?;
            let forgotten = Vec::from_iter(found.into_iter().filter(|row| !known.contains(row)));
            for &row in &forgotten {
                self.0.base.evidence.soft_failures.while_out.add(&cache, sender, row)?;
            }
            // The end of a resync looks at all of them.
            if !forgotten.is_empty() && !self.0.base.join.is_partial() {
                self.0.timeline().reconsider_if_out(sender, None)?;
            }
        }
        let last = rows.last().filter(|_| rows.len() == SCANNED_IN_A_TURN);
        *self.0.older.rows_scanned = last.map_or(LogIndex::MAX, |it| it.log_index.next());
        Ok(())
    }

    fn inherit_if_redaction(&mut self, event: &Event) -> Result<()> {
        let target = event
            .redacts(self.0.base.version)
            .map(|id| self.0.base.buffer.find(&id))
            .transpose()?;
        let Some(target) = target.flatten().map(|it| self.0.base.buffer.event(it)).transpose()?
        else {
            return Ok(());
        };
        if (is_by_same_server(event, &target) || self.0.timeline().claims_power_to_redact(event)?)
            && self.0.base.cache().redaction_of(&target)?.is_none()
        {
            let room = self.0.base.cache().number;
            self.0.base.buffer.batch.set_room_field(room, &inherited_field(event.index), &true);
            self.0.base.buffer.batch.add_erasure(room, target.hash());
            self.0.base.review_if_levels(&target);
            self.0.judge().give_again_if_current(&target)?;
        }
        Ok(())
    }
}
