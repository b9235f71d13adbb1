//! Judging a stretch of the log again under full state, a slice at a time, while live events go
//! on being added to its end.
//!
//! A review ends partial state, and it is also how any later surprise is put right. Verdicts are
//! corrected as it passes them. The heads and the current state change in the one commit in
//! which it catches up.

use std::ops::Range;

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph, State};
use wade_store::rooms::{Display, Judgement, LogIndex, LogRow, Verdict};

use super::{
    Engine,
    heads::{Author, Behind, Heads, Predecessors},
    judge::{Basis, World},
};
use crate::Result;

const ROWS_AT_ONCE: usize = if cfg!(test) { 7 } else { 32 };
/// A review begins at a checkpoint, since only there do we know what the heads were.
const CHECKPOINT_EVERY: u64 = if cfg!(test) { 16 } else { 1024 };

/// It is not saved: after a restart the review begins again.
pub(super) struct Review {
    next: LogIndex,
    is_blocked: bool,
    heads: Heads,
    behind: Behind,
    /// The edges that were set aside, and their descendants.
    unsettled: Vec<EventIndex>,
    /// The backfilled rows that rest on the state at the join, and have yet to be looked at.
    history: Range<LogIndex>,
}

/// What a review can say of the state before an event.
enum Before {
    Known(State),
    Merging,
    Unknown,
}

impl Engine {
    /// Sees to it that everything from `place` on is judged again.
    pub(super) fn review_from(&mut self, place: LogIndex) {
        let checkpoint = LogIndex(place.0 - place.0 % CHECKPOINT_EVERY).max(self.progress.floor);
        if self.reviewed_until.is_some_and(|until| until <= place) {
            return;
        }
        let earliest = |other: Option<LogIndex>| other.map_or(checkpoint, |o| o.min(checkpoint));
        self.progress.review_start = Some(earliest(self.progress.review_start));
        self.rewind = Some(earliest(self.rewind));
    }

    pub(super) fn can_review(&self) -> bool {
        self.rewind.is_some() || self.review.as_ref().is_some_and(|review| !review.is_blocked)
    }

    pub(super) fn unblock_review(&mut self) {
        self.review.iter_mut().for_each(|review| review.is_blocked = false);
    }

    /// Reviews at least a little, and goes on while there is time. Call it first in a turn: it
    /// reads the log and the checkpoints from disk.
    pub(crate) fn review_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.review_some()?;
        while self.rewind.is_none() && self.can_review() && has_time() {
            self.review_some()?;
        }
        Ok(())
    }

    fn review_some(&mut self) -> Result<()> {
        if let Some(next) = self.rewind.take() {
            let archive = self.archive();
            let saved = archive.store.room_note(archive.number, &checkpoint_note(next))?;
            let (heads, behind) = saved.unwrap_or_default();
            let earlier = self.review.take().map(|review| (review.unsettled, review.history));
            let (mut unsettled, history) = earlier.unwrap_or_default();
            unsettled.retain(|_| next > self.progress.floor);
            self.review =
                Some(Review { next, is_blocked: false, heads, behind, unsettled, history });
            self.reviewed_until = Some(next);
        }
        let Some(mut review) = self.review.take_if(|review| !review.is_blocked) else {
            return Ok(());
        };
        let (archive, rest) = (self.archive(), review.next..self.progress.log_end);
        let (forward, all) = (Direction::Forward, Display::Hidden);
        let rows = archive.store.log(archive.number, rest, forward, all, ROWS_AT_ONCE)?;
        archive.preload(rows.iter().map(|row| row.event))?;
        for row in rows {
            self.checkpoint_if_due(row.place, Some((&review.heads, &review.behind)));
            self.review_row(&mut review, row)?;
            if review.is_blocked {
                break;
            }
            if row.place == self.progress.floor {
                review.history = self.backfilled()?;
            }
            review.next = row.place.next();
            self.reviewed_until = Some(review.next);
        }
        if review.next == self.progress.log_end && self.rewind.is_none() {
            if review.history.is_empty() {
                return self.conclude(review);
            }
            review.history = self.review_history(review.history)?;
        }
        self.review = Some(review);
        Ok(())
    }

    /// Saves a review's heads, or else the room's own, as they are just before `place`.
    pub(super) fn checkpoint_if_due(
        &mut self,
        place: LogIndex,
        of_review: Option<(&Heads, &Behind)>,
    ) {
        if place.0.is_multiple_of(CHECKPOINT_EVERY) || place == self.progress.floor {
            let heads = of_review.unwrap_or((&self.heads, &self.behind));
            let room = self.ledger.archive.number;
            self.ledger.batch.set_room_note(room, &checkpoint_note(place), &heads);
        }
    }

    fn review_row(&mut self, review: &mut Review, row: LogRow) -> Result<()> {
        let event = self.ledger.event(row.event)?;
        self.ledger.expect_children(&event);
        let is_first = row.place == LogIndex::start_of(row.place.stay());
        if is_first {
            // They were fetched after the join, so their rows come after its own.
            for parent in event.prev_events() {
                if let Some(index) = self.ledger.find(parent)? {
                    // One that is not ready shows in the join's own outcome.
                    let _ = self.review_event(&*self.ledger.event(index)?, row.place)?;
                }
            }
        }
        let judgement = match self.review_event(&event, row.place)? {
            Ok(judgement) => judgement,
            Err(Before::Unknown) if !is_first && !self.is_guessed(row.event) => {
                if self.author(&event) == Author::Theirs {
                    review.unsettled.push(row.event);
                } else if let Some(state) = self.state_so_far(review)? {
                    self.shore_up(&event, state)?;
                    return self.review_row(review, row);
                }
                return Ok(());
            }
            Err(before) => {
                if matches!(before, Before::Unknown) && !is_first {
                    self.await_guess(row.place);
                }
                review.is_blocked = true;
                return Ok(());
            }
        };
        if self.is_guessed(row.event) {
            self.close_edge(row.event, event.id());
        }
        let standing = self.ledger.standing(row.event)?;
        // It was set aside, and counts from the row at which it came back.
        if standing.place > Some(row.place) {
            return Ok(());
        }
        let counts = judgement.verdict == Verdict::Accepted && !standing.presumed_past;
        if counts || review.behind.contains(&event.hash()) {
            if counts
                && self.claims_power_to_redact(&event)?
                && review.heads.indexes().next().is_some()
            {
                let Some(current) = self.state_so_far(review)? else { return Ok(()) };
                self.weigh_redaction(&event, self.levels_in(current)?)?;
            }
            let predecessors =
                Predecessors::of(&mut self.ledger, World::Settled, &event, row.place)?;
            review.behind.extend(&predecessors.unplaced);
            review.heads.supersede(&predecessors);
            if !review.behind.contains(&event.hash()) {
                let after = Basis::firm(judgement.after);
                review.heads.add(row.event, after, self.author(&event), &predecessors);
            }
        }
        Ok(())
    }

    /// The resolution of the review's heads. If that is costly, the review is blocked meanwhile.
    fn state_so_far(&mut self, review: &mut Review) -> Result<Option<State>> {
        let heads = review.heads.merge();
        let state = self.resolve_for_review(&heads)?;
        if state.is_none() {
            self.merges.request(heads, None);
            review.is_blocked = true;
        }
        Ok(state)
    }

    fn review_event(
        &mut self,
        event: &Event,
        place: LogIndex,
    ) -> Result<Result<Judgement, Before>> {
        let before = match self.full_state_before(event)? {
            Before::Known(state) => state,
            other => return Ok(Err(other)),
        };
        let standing = self.ledger.standing(event.index)?;
        let earlier = standing.settled.or(standing.provisional.map(|p| p.judgement));
        if self.may_be_misassessed(event)? && self.reassess(event)? {
            self.cascade(event.index)?;
        }
        let judgement = self.judge(World::Settled, event, Basis::firm(before), place)?;
        match earlier.filter(|earlier| earlier.verdict != judgement.verdict).map(|e| e.verdict) {
            Some(Verdict::Accepted) => self.withdraw(event.index)?,
            Some(Verdict::Rejected) => self.reinstate(event.index)?,
            None => {}
        }
        Ok(Ok(judgement))
    }

    fn full_state_before(&mut self, event: &Event) -> Result<Before> {
        let standing = self.ledger.standing(event.index)?;
        if let Some(told) = standing.told {
            return Ok(Before::Known(told));
        }
        let Some(parents) = self.parents(World::Settled, event)? else {
            return Ok(standing.settled.map_or(Before::Unknown, |s| Before::Known(s.before)));
        };
        let resolved = self.resolve_for_review(&parents.states)?;
        if resolved.is_none() {
            self.merges.request(parents.states, None);
        }
        Ok(resolved.map_or(Before::Merging, Before::Known))
    }

    fn conclude(&mut self, review: Review) -> Result<()> {
        (self.progress.review_start, self.reviewed_until) = (None, None);
        self.progress.has_restored = false;
        *self.heads = review.heads;
        *self.behind = review.behind;
        if self.heads.indexes().next().is_none() {
            self.fall_back_on_first_event()?;
        }
        let current = self.resolve_now(&self.heads.merge())?;
        self.set_current(current);
        self.turn_full(&review.unsettled)?;
        self.make_amends()?;
        self.check_all_bridges()?;
        self.pending.look_at_all();
        self.announce()
    }

    /// Our join itself was rejected, and nothing accepted came after it.
    fn fall_back_on_first_event(&mut self) -> Result<()> {
        let first = self.ledger.log_row(LogIndex::start_of(self.progress.log_end.stay()))?;
        let Some(event) = first.map(|row| self.ledger.event(row.event)).transpose()? else {
            return Ok(());
        };
        let after = self.ledger.standing(event.index)?.settled.map_or(State::EMPTY, |j| j.after);
        let author = self.author(&event);
        self.heads.add(event.index, Basis::firm(after), author, &Predecessors::default());
        Ok(())
    }

    pub(super) fn withdraw(&mut self, event: EventIndex) -> Result<()> {
        if let Some(row) = self.row_of(event)?.filter(|row| row.display != Display::Hidden) {
            self.ledger.set_log_row(LogRow { display: Display::Hidden, ..row });
            let (room, event) = (self.archive().number, self.ledger.event(event)?);
            self.ledger.batch.add_withdrawal(room, event.id());
            self.progress.withdrawals += 1;
        }
        Ok(())
    }

    /// Its successors have been shown, so it is too late for the sync timeline.
    fn reinstate(&mut self, event: EventIndex) -> Result<()> {
        if let Some(row) = self.row_of(event)?.filter(|row| row.display == Display::Hidden) {
            self.ledger.set_log_row(LogRow { display: Display::Quiet, ..row });
        }
        Ok(())
    }
}

fn checkpoint_note(place: LogIndex) -> String {
    format!("heads before {}", place.0)
}
