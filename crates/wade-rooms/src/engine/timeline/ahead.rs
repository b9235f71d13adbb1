//! Showing the room's present while a long gap is filled behind it (ruling 23, journal/the-present-first.md).
//!
//! During a *reading* a witness gives us its newest messages. Each is stored and [shown
//! early](super::early_messages), if the room is open. But it is not pending, so it takes no memory
//! and starts no search: the pull that fills the gap brings it again in its turn, and it is authorized then.
//! If no pull does, the oldest that lack a verdict are made pending, a few at a time.
//!
//! The gap may put our users out. The witness names those, and they read nothing whose state is unknown until
//! all that was shown ahead has its verdict. Its word can only withhold, so it needs no proof.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, ServerName, api::Direction};
use wade_graph::{Event, EventIndex, Graph, Pdu};
use wade_store::rooms::{Display, LogIndex, LogRow};

use super::Timeline;
use crate::{
    NeededAs, ReportedRemoval, Result,
    cache::ReadCache,
    engine::base::{Arrival, Unjudged, time_of},
    who_reads::is_never_told,
};

/// For how many readings a bridge that is behind still gets the gap first.
const READINGS_KEPT: usize = 64;
/// What fills any further gap is put in its place only when the message after it has its verdict.
const MOST_GAPS: usize = 8;
/// Another server's message that is this much older than the newest that we have shown is no news.
const IN_FLIGHT_MS: u64 = 3000;
/// How many rows a turn looks at for their verdicts.
const ROWS_IN_A_TURN: usize = 256;
/// How many messages are made pending at once.
const PENDING_AT_ONCE: usize = 32;

/// One answer of a witness. Its messages have been stored, if their auth events could be.
pub struct Glimpse {
    pub witness: OwnedServerName,
    pub messages: Vec<OwnedEventId>,
    /// Whether the witness has left out messages before these.
    pub has_skipped: bool,
    /// All that the witness has reported in this reading.
    pub removals: Vec<ReportedRemoval>,
}

impl Timeline<'_> {
    /// See [`crate::Room::show_ahead`]. Gives how many messages it has shown.
    pub(crate) fn show_ahead(
        &mut self,
        Glimpse { witness, messages, mut has_skipped, removals }: Glimpse,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<usize> {
        if self.base.join.is_partial()
            || self.base.participation.catching_up.is_some()
            || !self.judge().is_open()?
            || !self.report_removals(&removals)
        {
            return Ok(0);
        }
        let mut shown = 0;
        for id in messages {
            let Some(message) = self.base.buffer.find(&id)? else { continue };
            let message = self.base.buffer.event(message)?;
            if self.may_be_shown_ahead(&message)? {
                let follows_a_gap =
                    std::mem::take(&mut has_skipped) || !self.base.agenda.ahead.is_reading();
                self.show_one_ahead(&message, &witness, follows_a_gap, now)?;
                shown += 1;
            }
        }
        Ok(shown)
    }

    /// See [`crate::Room::report_removals`]. Says whether they are kept.
    pub(crate) fn report_removals(&mut self, removals: &[ReportedRemoval]) -> bool {
        let restrictions = &mut self.base.evidence.restrictions;
        let has_room = restrictions.count_reported() <= 2 * ReportedRemoval::MOST;
        if has_room {
            restrictions.note_reported(removals);
        }
        has_room
    }

    /// The witness has seen that its state shares history, so it need not follow a state that we know.
    /// A sticky message is read by every member whatever the state, so no removal would keep them from it.
    fn may_be_shown_ahead(&mut self, message: &Event) -> Result<bool> {
        let meta = self.base.buffer.meta(message.index)?;
        Ok(meta.log_index.or(meta.shown_early).is_none()
            && message.sender().server_name() != self.base.identity.server_name
            && message.sticky_duration_ms().is_none()
            && !self.base.is_boundary_event(message)
            && !self.is_ancestor_of_a_row(message)
            && self.deeper_one_shown(message)?.is_none()
            && self.may_be_shown_early_if(message, |_, join| join.log_index.is_none())?
            && self.display(message, Arrival::Pushed)? == Display::Live
            && self.audience.announced.local_members() > 0)
    }

    fn show_one_ahead(
        &mut self,
        message: &Event,
        witness: &ServerName,
        follows_a_gap: bool,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        let (row, depth, time) = (self.base.log.end(), message.depth(), time_of(message));
        let follows_a_gap = follows_a_gap && self.lacks_the_row_of_a_parent(message)?;
        if !self.base.agenda.ahead.is_reading() {
            let forgotten = self.base.agenda.ahead.readings.len().saturating_sub(READINGS_KEPT - 1);
            self.base.agenda.ahead.readings.drain(..forgotten);
            self.base.agenda.ahead.readings.push(row..LogIndex::MAX);
        }
        let unjudged = self.base.agenda.ahead.unjudged.get_or_insert_with(|| Unjudged {
            from: row,
            witness: witness.to_owned(),
            after_gaps: Vec::new(),
            deepest: 0,
            latest_ms: 0,
            is_given_up: false,
        });
        witness.clone_into(&mut unjudged.witness);
        unjudged.is_given_up = false;
        unjudged.deepest = unjudged.deepest.max(depth);
        unjudged.latest_ms = unjudged.latest_ms.max(time.min(now.get().into()));
        let is_new_gap = follows_a_gap && unjudged.after_gaps.len() < MOST_GAPS;
        unjudged.after_gaps.extend(is_new_gap.then_some((row, depth, time)));
        self.show_early(message, Display::Live)?;
        if is_new_gap {
            self.open_gap_before(message.id())?;
            self.base.agenda.gap_notices.owe_for_new(row);
            self.base.agenda.gap_notices.end_pause();
        }
        Ok(())
    }

    fn lacks_the_row_of_a_parent(&mut self, message: &Pdu) -> Result<bool> {
        for parent in message.prev_events() {
            let found = self.base.buffer.find_meta(parent)?;
            if found.is_none_or(|(_, meta)| meta.log_index.or(meta.shown_early).is_none()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn end_reading(&mut self) {
        if self.base.agenda.ahead.is_reading() {
            self.base.agenda.ahead.end_reading(self.base.log.end());
            self.base.agenda.gap_notices.end_pause();
            self.base.pending.look_at_all();
        }
    }

    /// Whether `message` seems to be from the gap, so that in a timeline it would bury the present. What the
    /// witness brings by itself it had when it gave us newer messages.
    pub(super) fn is_behind_the_present(&self, message: &Pdu) -> bool {
        self.base.agenda.ahead.unjudged.as_ref().is_some_and(|shown| {
            let origin = self.base.pending.get(message.id()).map(|it| &it.origin);
            let in_flight = if origin == Some(&shown.witness) { 0 } else { IN_FLIGHT_MS };
            message.sender().server_name() != self.base.identity.server_name
                && message.depth() < shown.deepest
                && time_of(message) + in_flight <= shown.latest_ms
        })
    }

    /// Whether `message` was shown ahead of a gap that is still being filled, or may have been.
    pub(super) fn awaits_the_fill(&mut self, message: &ruma::EventId) -> Result<bool> {
        Ok(self.base.agenda.ahead.awaits_verdicts()
            && self
                .base
                .buffer
                .find_meta(message)?
                .is_some_and(|(_, meta)| meta.log_index.is_none()))
    }

    /// Goes past the messages that have their verdicts, and sees to it that the next get theirs. Call it
    /// once in each turn.
    pub(super) fn follow_verdicts(&mut self) -> Result<()> {
        self.base.agenda.ahead.has_work = false;
        let Some(Unjudged { from, is_given_up, .. }) = *self.base.agenda.ahead.unjudged else {
            if !self.base.agenda.ahead.is_reading() && self.base.pending.len() == 0 {
                self.base.evidence.restrictions.forget_reported();
            }
            return Ok(());
        };
        if from < self.base.log.start() {
            // Nobody reads what an earlier participation has left without a state.
            self.base.agenda.ahead.end_reading(self.base.log.start());
            self.base.agenda.gap_notices.end_pause();
            self.release_all_from(from)?;
            (*self.base.agenda.ahead.unjudged, self.base.agenda.ahead.awaited) = (None, None);
            return Ok(());
        }
        let is_being_filled =
            self.base.agenda.ahead.is_reading() || self.own.stalled.behind_until().is_some();
        if let Some(awaited) = self.base.agenda.ahead.awaited
            && self.base.buffer.meta(awaited)?.log_index.is_none()
        {
            return if is_being_filled { Ok(()) } else { self.seek_verdict(awaited, from) };
        }
        let (rows, end) = self.live_rows_from(from, ROWS_IN_A_TURN)?;
        let mut next = (None, end);
        for row in rows {
            if !self.lacks_its_verdict(row)? {
                continue;
            } else if !is_given_up {
                next = (Some(row.event), row.log_index);
                break;
            }
            self.release(row);
        }
        self.base.agenda.ahead.awaited = next.0;
        // The rows of this turn are not on disk yet, and are looked at in the next.
        let last_reading_ends =
            self.base.agenda.ahead.readings.last().map_or(LogIndex::MIN, |it| it.end);
        if next.0.is_none() && next.1 >= last_reading_ends {
            *self.base.agenda.ahead.unjudged = None;
        } else if next.1 > from {
            self.base.agenda.ahead.unjudged.iter_mut().for_each(|it| it.from = next.1);
        }
        self.base.agenda.ahead.has_work = !self.base.agenda.ahead.is_reading()
            || next.0.is_none() && next.1 < self.base.log.end();
        Ok(())
    }

    /// Bridges have been waiting for the verdict of the message in `row`, and now get it without.
    fn release(&mut self, row: LogRow) {
        self.base.buffer.batch.add_reinstatement(self.base.buffer.cache.number, row.log_index);
        self.base.log.count_notice();
    }

    fn release_all_from(&mut self, mut from: LogIndex) -> Result<()> {
        while let (rows, next) = self.live_rows_from(from, ROWS_IN_A_TURN)?
            && next > from
        {
            for row in rows {
                if self.lacks_its_verdict(row)? {
                    self.release(row);
                }
            }
            from = next;
        }
        Ok(())
    }

    /// The live rows that are on disk, up to the end of the last reading. Also gives the row to go on from.
    fn live_rows_from(&self, from: LogIndex, limit: usize) -> Result<(Vec<LogRow>, LogIndex)> {
        let end = self.base.agenda.ahead.readings.last().map_or(from, |it| it.end);
        let end = end.min(self.base.log.marked().1.log_end).max(from);
        let ReadCache { store, number, .. } = self.base.cache();
        let rows = store.log(*number, from..end, Direction::Forward, Display::Live, limit)?;
        let next = rows.get(limit - 1).map_or(end, |last| last.log_index.next());
        Ok((rows, next))
    }

    fn lacks_its_verdict(&mut self, row: LogRow) -> Result<bool> {
        Ok(self.base.agenda.ahead.readings.iter().any(|it| it.contains(&row.log_index))
            && self.base.buffer.meta(row.event)?.log_index.is_none())
    }

    /// No pull is on its way to the `awaited` message, which is in the row `from`.
    fn seek_verdict(&mut self, awaited: EventIndex, from: LogIndex) -> Result<()> {
        if from >= self.base.agenda.ahead.pending_until {
            let (rows, next) = self.live_rows_from(from, PENDING_AT_ONCE)?;
            self.base.agenda.ahead.pending_until = next;
            for row in rows {
                if self.lacks_its_verdict(row)?
                    && let Some(message) = self.base.stored_as_received(row.event)?
                    && let Some(Unjudged { witness, .. }) = &*self.base.agenda.ahead.unjudged
                {
                    self.base.pending.add(message, witness, NeededAs::Parent, Arrival::Pushed);
                }
            }
            return Ok(());
        }
        let message = self.base.buffer.event(awaited)?;
        if self.base.pending.get(message.id()).is_none()
            || self.base.pending.overdue.contains(&message.hash())
            || is_never_told(&self.base.buffer.meta(awaited)?)
        {
            self.base.agenda.ahead.unjudged.iter_mut().for_each(|it| it.is_given_up = true);
            (self.base.agenda.ahead.awaited, self.base.agenda.ahead.has_work) = (None, true);
            self.base.evidence.restrictions.keep_reported();
        }
        Ok(())
    }
}
