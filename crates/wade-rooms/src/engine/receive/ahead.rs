//! Showing the room's present while a long gap is filled behind it (ruling 23, journal/the-present-first.md).
//!
//! During a *reading* a witness gives us its newest messages. Each is stored and [shown
//! early](super::early_messages), if the room is open. But it is not pending, so it takes no memory
//! and starts no search: the pull that fills the gap brings it again in its turn, and it is authorized then.
//! If no pull does, the oldest that lack a verdict are made pending, a few at a time.
//!
//! The gap may put our users out. The witness names those, and they read nothing whose state is unknown until
//! all that was shown ahead has its verdict. Its word can only withhold, so it needs no proof.

use std::ops::Range;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, ServerName, api::Direction};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Pdu};
use wade_store::{
    Batch,
    rooms::{Display, EventMeta, LogIndex, LogRow},
};

use super::intake::Arrival;
use crate::{
    NeededAs, ReportedRemoval, Result,
    cache::ReadCache,
    engine::{
        Engine, is_never_told,
        saved::{Part, Saved},
    },
};

pub(crate) const READINGS_FIELD: &str = "readings of the present";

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

pub(crate) struct Ahead {
    /// The rows that were added during each reading. The last has no end while it goes on.
    readings: Saved<Vec<Range<LogIndex>>>,
    unjudged: Saved<Option<Unjudged>>,
    /// The message in [`Unjudged::from`], once that row has been read.
    awaited: Option<EventIndex>,
    /// The messages before this row have been made pending.
    pending_until: LogIndex,
    has_work: bool,
}

/// There are messages that were shown ahead, and have no verdict.
#[derive(Serialize, Deserialize)]
struct Unjudged {
    /// None of them is before this row.
    from: LogIndex,
    witness: OwnedServerName,
    /// The first row after each gap, with its depth and its time.
    after_gaps: Vec<(LogIndex, u64, u64)>,
    deepest: u64,
    /// No later than our clock was.
    latest_ms: u64,
    /// The gap is not going to be filled soon.
    is_given_up: bool,
}

impl Ahead {
    pub(crate) fn load(cache: &ReadCache, log_end: LogIndex) -> Result<Self> {
        let unjudged: Saved<Option<_>> = Saved::load(cache, "shown ahead")?;
        let mut ahead = Self {
            readings: Saved::load(cache, READINGS_FIELD)?,
            has_work: unjudged.is_some(),
            unjudged,
            awaited: None,
            pending_until: LogIndex::MIN,
        };
        ahead.end_reading(log_end);
        Ok(ahead)
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.readings.last().is_some_and(|it| it.end == LogIndex::MAX)
    }

    /// Whether the reading that goes on has shown that message. If it became pending for a child's sake, so would
    /// all before it.
    pub(super) fn is_left_to_the_pull(&self, message: &EventMeta) -> bool {
        let reading = self.readings.last().filter(|_| self.is_reading());
        reading.zip(message.shown_early).is_some_and(|(rows, row)| rows.contains(&row))
    }

    pub(crate) fn awaits_verdicts(&self) -> bool {
        self.unjudged.is_some()
    }

    pub(crate) fn has_work(&self) -> bool {
        self.has_work
    }

    /// The rows that follow a gap in which `event` seems to belong. The earliest come first.
    pub(crate) fn rows_that_may_follow(&self, event: &Pdu) -> impl Iterator<Item = LogIndex> {
        let after_gaps = self.unjudged.iter().flat_map(|it| &it.after_gaps);
        after_gaps.filter(|it| it.1 > event.depth() && it.2 >= time_of(event)).map(|it| it.0)
    }

    fn end_reading(&mut self, log_end: LogIndex) {
        if self.is_reading()
            && let Some(last) = self.readings.last_mut()
        {
            last.end = log_end;
        }
    }
}

impl Part for Ahead {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.readings.save(cache, batch);
        self.unjudged.save(cache, batch);
    }
}

fn time_of(event: &Pdu) -> u64 {
    event.origin_server_ts().get().into()
}

impl Engine {
    /// See [`crate::Room::show_ahead`]. Gives how many messages it has shown.
    pub(crate) fn show_ahead(
        &mut self,
        Glimpse { witness, messages, mut has_skipped, removals }: Glimpse,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<usize> {
        if self.join.is_partial()
            || self.catching_up.is_some()
            || self.restrictions.count_reported() > 2 * ReportedRemoval::MOST
            || !self.is_open()?
        {
            return Ok(0);
        }
        self.restrictions.note_reported(&removals);
        let mut shown = 0;
        for id in messages {
            let Some(message) = self.buffer.find(&id)? else { continue };
            let message = self.buffer.event(message)?;
            if self.may_be_shown_ahead(&message)? {
                let follows_a_gap = std::mem::take(&mut has_skipped) || !self.ahead.is_reading();
                self.show_one_ahead(&message, &witness, follows_a_gap, now)?;
                shown += 1;
            }
        }
        Ok(shown)
    }

    /// The witness has seen that its state shares history, so it need not follow a state that we know.
    /// A sticky message is read by every member whatever the state, so no removal would keep them from it.
    fn may_be_shown_ahead(&mut self, message: &Event) -> Result<bool> {
        let meta = self.buffer.meta(message.index)?;
        Ok(meta.log_index.or(meta.shown_early).is_none()
            && message.sender().server_name() != self.identity.server_name
            && message.sticky_duration_ms().is_none()
            && !self.is_boundary_event(message)
            && !self.is_ancestor_of_a_row(message)
            && self.deeper_one_shown(message)?.is_none()
            && self.may_be_shown_early_if(message, |_, join| join.log_index.is_none())?
            && self.display(message, Arrival::Pushed)? == Display::Live
            && self.announced.local_members() > 0)
    }

    fn show_one_ahead(
        &mut self,
        message: &Event,
        witness: &ServerName,
        follows_a_gap: bool,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        let (row, depth, time) = (self.log.end(), message.depth(), time_of(message));
        let follows_a_gap = follows_a_gap && self.lacks_the_row_of_a_parent(message)?;
        if !self.ahead.is_reading() {
            let forgotten = self.ahead.readings.len().saturating_sub(READINGS_KEPT - 1);
            self.ahead.readings.drain(..forgotten);
            self.ahead.readings.push(row..LogIndex::MAX);
        }
        let unjudged = self.ahead.unjudged.get_or_insert_with(|| Unjudged {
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
            self.gap_notices.owe_for_new(row);
            self.gap_notices.end_pause();
        }
        Ok(())
    }

    fn lacks_the_row_of_a_parent(&mut self, message: &Pdu) -> Result<bool> {
        for parent in message.prev_events() {
            let found = self.buffer.find_meta(parent)?;
            if found.is_none_or(|(_, meta)| meta.log_index.or(meta.shown_early).is_none()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn end_reading(&mut self) {
        if self.ahead.is_reading() {
            self.ahead.end_reading(self.log.end());
            self.gap_notices.end_pause();
            self.pending.look_at_all();
        }
    }

    /// Whether `message` seems to be from the gap, so that in a timeline it would bury the present. What the
    /// witness brings by itself it had when it gave us newer messages.
    pub(super) fn is_behind_the_present(&self, message: &Pdu) -> bool {
        self.ahead.unjudged.as_ref().is_some_and(|shown| {
            let origin = self.pending.get(message.id()).map(|it| &it.origin);
            let in_flight = if origin == Some(&shown.witness) { 0 } else { IN_FLIGHT_MS };
            message.sender().server_name() != self.identity.server_name
                && message.depth() < shown.deepest
                && time_of(message) + in_flight <= shown.latest_ms
        })
    }

    /// Whether `message` was shown ahead of a gap that is still being filled, or may have been.
    pub(super) fn awaits_the_fill(&mut self, message: &ruma::EventId) -> Result<bool> {
        Ok(self.ahead.awaits_verdicts()
            && self.buffer.find_meta(message)?.is_some_and(|(_, meta)| meta.log_index.is_none()))
    }

    /// Goes past the messages that have their verdicts, and sees to it that the next get theirs. Call it
    /// once in each turn.
    pub(super) fn follow_verdicts(&mut self) -> Result<()> {
        self.ahead.has_work = false;
        let Some(Unjudged { from, is_given_up, .. }) = *self.ahead.unjudged else {
            if !self.ahead.is_reading() {
                self.restrictions.forget_reported();
            }
            return Ok(());
        };
        if from < self.log.start() {
            // Nobody reads what an earlier participation has left without a state.
            self.ahead.end_reading(self.log.start());
            self.gap_notices.end_pause();
            (*self.ahead.unjudged, self.ahead.awaited) = (None, None);
            return Ok(());
        }
        let is_being_filled = self.ahead.is_reading() || self.stalled.behind_until().is_some();
        if let Some(awaited) = self.ahead.awaited
            && self.buffer.meta(awaited)?.log_index.is_none()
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
            // Bridges have been waiting for its verdict.
            self.buffer.batch.add_reinstatement(self.buffer.cache.number, row.log_index);
            self.log.count_notice();
        }
        self.ahead.awaited = next.0;
        // The rows of this turn are not on disk yet, and are looked at in the next.
        let last_reading_ends = self.ahead.readings.last().map_or(LogIndex::MIN, |it| it.end);
        if next.0.is_none() && next.1 >= last_reading_ends {
            *self.ahead.unjudged = None;
        } else if next.1 > from {
            self.ahead.unjudged.iter_mut().for_each(|it| it.from = next.1);
        }
        self.ahead.has_work =
            !self.ahead.is_reading() || next.0.is_none() && next.1 < self.log.end();
        Ok(())
    }

    /// The live rows that are on disk, up to the end of the last reading. Also gives the row to go on from.
    fn live_rows_from(&self, from: LogIndex, limit: usize) -> Result<(Vec<LogRow>, LogIndex)> {
        let end = self.ahead.readings.last().map_or(from, |it| it.end);
        let end = end.min(self.log.marked().1.log_end).max(from);
        let ReadCache { store, number, .. } = self.cache();
        let rows = store.log(*number, from..end, Direction::Forward, Display::Live, limit)?;
        let next = rows.get(limit - 1).map_or(end, |last| last.log_index.next());
        Ok((rows, next))
    }

    fn lacks_its_verdict(&mut self, row: LogRow) -> Result<bool> {
        Ok(self.ahead.readings.iter().any(|it| it.contains(&row.log_index))
            && self.buffer.meta(row.event)?.log_index.is_none())
    }

    /// No pull is on its way to the `awaited` message, which is in the row `from`.
    fn seek_verdict(&mut self, awaited: EventIndex, from: LogIndex) -> Result<()> {
        if from >= self.ahead.pending_until {
            let (rows, next) = self.live_rows_from(from, PENDING_AT_ONCE)?;
            self.ahead.pending_until = next;
            for row in rows {
                if self.lacks_its_verdict(row)?
                    && let Some(message) = self.stored_as_received(row.event)?
                    && let Some(Unjudged { witness, .. }) = &*self.ahead.unjudged
                {
                    self.pending.add(message, witness, NeededAs::Parent, Arrival::Pushed);
                }
            }
            return Ok(());
        }
        let message = self.buffer.event(awaited)?;
        if self.pending.get(message.id()).is_none()
            || self.pending.overdue.contains(&message.hash())
            || is_never_told(&self.buffer.meta(awaited)?)
        {
            self.ahead.unjudged.iter_mut().for_each(|it| it.is_given_up = true);
            (self.ahead.awaited, self.ahead.has_work) = (None, true);
            self.restrictions.keep_reported();
        }
        Ok(())
    }
}
