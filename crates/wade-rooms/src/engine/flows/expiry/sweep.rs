//! Taking expired events off the disk, some rows at a time.
//!
//! A state event becomes an outlier, as it is for a server that joined later. A message is removed.
//! Whatever is still needed keeps its row, so the rows before the horizon are the list of what is to
//! be looked at again.

use std::{collections::BTreeSet, ops::Range};

use ruma::api::Direction::Forward;
use wade_graph::{Event, EventIndex};
use wade_store::rooms::{Display, EventMeta, LogIndex, LogRow};

use super::erasure::Edits;
use crate::{
    Result,
    engine::{Engine, judge::heads_before},
    redactions::{inherited_field, too_late_field},
};

/// How far a sweep of the log has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Swept {
    /// `None` once it has reached the horizon.
    pub(crate) next: Option<LogIndex>,
    /// The first row that it passed over because the event is still to be delivered.
    pub(crate) first_owed: Option<LogIndex>,
}

/// The events that the engine names by their numbers.
struct Named {
    events: BTreeSet<EventIndex>,
    /// The row of the oldest head at the checkpoint where a re-authorization could begin.
    oldest_head: LogIndex,
}

impl Engine {
    /// Our own events from `owed_from` on are left as they are. Call it first in a turn.
    pub(crate) fn sweep_rows(
        &mut self,
        from: LogIndex,
        is_owed: impl Fn(EventIndex) -> bool,
    ) -> Result<Swept> {
        let (cache, rest) = (self.base.cache().clone(), from..self.base.horizon.shown_from);
        let most = cache.store.make_room_to_delete(cache.tuning.sweep_rows)?;
        let rows = cache.store.log(cache.number, rest, Forward, Display::Hidden, most)?;
        let Some(end) = rows.last().map(|row| row.log_index.next()) else {
            return Ok(Swept { next: None, first_owed: None });
        };
        let indexes = Vec::from_iter(rows.iter().map(|row| row.event));
        let events = cache.store.events(cache.number, &cache.id, &indexes)?;
        let (named, mut edits, mut first_owed) = (self.named()?, Edits::new(self), None);
        for (row, event) in rows.iter().zip(events) {
            if self.is_ours(&event) && is_owed(event.index) {
                first_owed.get_or_insert(row.log_index);
            } else {
                self.sweep_row(row, event, &named, &mut edits)?;
            }
        }
        self.base.buffer.batch.trim_index(cache.number, end);
        self.base.buffer.batch.forget_moves_before(cache.number, end);
        self.commit_edits(edits)?;
        Ok(Swept { next: Some(end).filter(|_| rows.len() == most), first_owed })
    }

    fn sweep_row(
        &mut self,
        row: &LogRow,
        event: Event,
        named: &Named,
        edits: &mut Edits,
    ) -> Result<()> {
        let (meta, is_due) =
            (self.base.buffer.meta(event.index)?, row.log_index < self.base.horizon.kept_from);
        if is_due {
            self.remove_checkpoint(row.log_index);
        }
        // Of an event's rows, its last decides.
        if Some(row.log_index) != meta.log_index.max(meta.shown_early) {
            if is_due && !self.base.is_pending_or_shelved(&event) {
                self.base.buffer.remove_log_row(row.log_index);
            }
            return Ok(());
        }
        if self.base.is_pending_or_shelved(&event) || !self.finish_redaction(&event, edits)? {
            return Ok(());
        }
        // Re-authorization looks through these to find which head an event follows.
        let is_from_outside = self.base.buffer.is_from_outside(event.index)?;
        let hides_a_head = (meta.is_rejected() || meta.below_join || is_from_outside)
            && row.log_index > named.oldest_head;
        let leaves = is_due
            && !hides_a_head
            && !self.is_named(event.index, named)
            && (self.judge().looks_old(&event) || meta.is_rejected());
        if leaves {
            self.base.buffer.remove_log_row(row.log_index);
            self.take_out_of_graph(&event, meta)?;
        }
        match event.state_key() {
            Some(_) => {}
            None if leaves && meta.first_cited.is_none() => self.remove_message(event, edits)?,
            None => edits.erase(&event)?,
        }
        Ok(())
    }

    /// Takes some events off the start of `range`, and removes the messages among them that never got
    /// a row. Gives the rest of `range`. Call it first in a turn.
    pub(crate) fn sweep_outliers(
        &mut self,
        mut range: Range<EventIndex>,
    ) -> Result<Range<EventIndex>> {
        let (cache, named, mut edits) =
            (self.base.cache().clone(), self.named()?, Edits::new(self));
        let most = cache.store.make_room_to_delete(cache.tuning.sweep_rows)?;
        for index in cache.store.messages_among(cache.number, &mut range, most)? {
            let meta = self.base.buffer.meta(index)?;
            if meta.log_index.or(meta.shown_early).is_some() {
                continue;
            }
            let event = cache.store.event(cache.number, &cache.id, index)?;
            if self.base.is_pending_or_shelved(&event)
                || !self.finish_redaction(&event, &mut edits)?
            {
                continue;
            } else if meta.first_cited.is_some() || self.is_named(index, &named) {
                edits.erase(&event)?;
            } else {
                self.take_out_of_graph(&event, meta)?;
                self.remove_message(event, &mut edits)?;
            }
        }
        self.commit_edits(edits)?;
        Ok(range)
    }

    /// A verdict of rejection stays, since later events may cite the event.
    fn take_out_of_graph(&mut self, event: &Event, meta: EventMeta) -> Result<()> {
        self.base.agenda.tips.remove(event.hash());
        self.base.supplied.forget(event.index);
        self.told().forget_bridge(event);
        let rejection = meta.under_full_state.filter(|_| meta.is_rejected());
        self.base.buffer.forget_states(event.index, rejection)
    }

    fn remove_message(&mut self, message: Event, edits: &mut Edits) -> Result<()> {
        let (room, is_ours) = (self.base.cache().number, self.is_ours(&message));
        let batch = &mut self.base.buffer.batch;
        if is_ours {
            batch.remove_client_transaction(room, message.index);
        }
        if message.is_redaction() {
            batch.remove_redaction(room, message.index);
            batch.remove_room_field(room, &too_late_field(message.index));
            batch.remove_room_field(room, &inherited_field(message.index));
        }
        self.base.agenda.shelf_quota.refund(message.index);
        self.timeline().forget_anchors(&message)?;
        edits.remove(&message);
        self.timeline().forget_refusal(message.id())
    }

    fn named(&mut self) -> Result<Named> {
        let mut events = BTreeSet::new();
        for checkpoint in
            [self.base.horizon.kept_from, self.base.horizon.kept_from.max(self.base.log.floor())]
        {
            events.extend(
                heads_before(self.base.cache(), checkpoint)?.iter().flat_map(|heads| heads.named()),
            );
        }
        let mut oldest_head = LogIndex::MAX;
        for &head in &events {
            oldest_head = self
                .base
                .buffer
                .meta(head)?
                .log_index
                .map_or(oldest_head, |it| it.min(oldest_head));
        }
        events.extend(
            self.present
                .heads
                .named()
                .chain(self.outbox.last_sent.named())
                .chain(self.outbox.exits.named()),
        );
        events.extend(
            self.outbox
                .departures
                .named()
                .chain(self.base.participation.confirmation.unconfirmed()),
        );
        Ok(Named { events, oldest_head })
    }

    fn is_named(&self, event: EventIndex, named: &Named) -> bool {
        named.events.contains(&event)
            || self.base.evidence.forgeries.contains(&event)
            || self.base.evidence.unconfirmed_auth.cited_by(event).is_some()
    }

    fn is_ours(&self, event: &Event) -> bool {
        event.sender().server_name() == self.base.identity.server_name
    }
}
