//! Judging a stretch of the log again under full state, a slice at a time, while live events go
//! on being added to its end.
//!
//! A review ends partial state, and it is also how any later surprise is put right. Verdicts are
//! corrected as it passes them. The heads and the current state change in the one commit in
//! which it catches up.

use std::ops::Range;

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph, State};
use wade_store::rooms::{AuthResult, Display, LogIndex, LogRow, Verdict};

use crate::Result;
use crate::engine::{
    Engine, is_dummy,
    receive::{
        authorize::{AuthMode, Basis},
        heads::{Author, Behind, Heads, Predecessors},
    },
};

const ROWS_AT_ONCE: usize = if cfg!(test) { 7 } else { 32 };
/// A review begins at a checkpoint, since only there do we know what the heads were.
const CHECKPOINT_EVERY: u64 = if cfg!(test) { 16 } else { 1024 };

/// It is not saved: after a restart the review begins again.
pub(crate) struct Reauthorization {
    next: LogIndex,
    is_blocked: bool,
    heads: Heads,
    behind: Behind,
    /// The edges that were set aside, and their descendants.
    without_state: Vec<EventIndex>,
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
    /// Sees to it that everything from `log_index` on is judged again.
    pub(crate) fn reauthorize_from(&mut self, log_index: LogIndex) {
        let checkpoint =
            LogIndex(log_index.0 - log_index.0 % CHECKPOINT_EVERY).max(self.progress.floor);
        if self.reauthorized_until.is_some_and(|until| until <= log_index) {
            return;
        }
        let earliest = |other: Option<LogIndex>| other.map_or(checkpoint, |o| o.min(checkpoint));
        self.progress.reauth_start = Some(earliest(self.progress.reauth_start));
        self.rewind = Some(earliest(self.rewind));
    }

    pub(crate) fn can_reauthorize(&self) -> bool {
        self.rewind.is_some() || self.reauth.as_ref().is_some_and(|reauth| !reauth.is_blocked)
    }

    pub(crate) fn unblock_reauth(&mut self) {
        self.reauth.iter_mut().for_each(|reauth| reauth.is_blocked = false);
    }

    /// Reviews at least a little, and goes on while there is time. Call it first in a turn: it
    /// reads the log and the checkpoints from disk.
    pub(crate) fn reauthorize_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.reauthorize_some()?;
        while self.rewind.is_none() && self.can_reauthorize() && has_time() {
            self.reauthorize_some()?;
        }
        Ok(())
    }

    fn reauthorize_some(&mut self) -> Result<()> {
        if let Some(next) = self.rewind.take() {
            let cache = self.cache();
            let saved = cache.store.room_field(cache.number, &checkpoint_field(next))?;
            let (heads, behind) = saved.unwrap_or_default();
            let earlier = self.reauth.take().map(|reauth| (reauth.without_state, reauth.history));
            let (mut without_state, history) = earlier.unwrap_or_default();
            without_state.retain(|_| next > self.progress.floor);
            self.reauth = Some(Reauthorization {
                next,
                is_blocked: false,
                heads,
                behind,
                without_state,
                history,
            });
            self.reauthorized_until = Some(next);
        }
        let Some(mut reauth) = self.reauth.take_if(|reauth| !reauth.is_blocked) else {
            return Ok(());
        };
        let (cache, rest) = (self.cache(), reauth.next..self.progress.log_end);
        let (forward, all) = (Direction::Forward, Display::Hidden);
        let rows = cache.store.log(cache.number, rest, forward, all, ROWS_AT_ONCE)?;
        cache.preload(rows.iter().map(|row| row.event))?;
        for row in rows {
            self.checkpoint_if_due(row.log_index, Some((&reauth.heads, &reauth.behind)));
            self.reauthorize_row(&mut reauth, row)?;
            if reauth.is_blocked {
                break;
            }
            if row.log_index == self.progress.floor {
                reauth.history = self.backfilled()?;
            }
            reauth.next = row.log_index.next();
            self.reauthorized_until = Some(reauth.next);
        }
        if reauth.next == self.progress.log_end && self.rewind.is_none() {
            if reauth.history.is_empty() {
                return self.conclude(reauth);
            }
            reauth.history = self.reauthorize_history(reauth.history)?;
        }
        self.reauth = Some(reauth);
        Ok(())
    }

    /// Saves a review's heads, or else the room's own, as they are just before `log_index`.
    pub(crate) fn checkpoint_if_due(
        &mut self,
        log_index: LogIndex,
        of_reauth: Option<(&Heads, &Behind)>,
    ) {
        if log_index.0.is_multiple_of(CHECKPOINT_EVERY) || log_index == self.progress.floor {
            let heads = of_reauth.unwrap_or((&self.heads, &self.behind));
            let room = self.buffer.cache.number;
            self.buffer.batch.set_room_field(room, &checkpoint_field(log_index), &heads);
        }
    }

    fn reauthorize_row(&mut self, reauth: &mut Reauthorization, row: LogRow) -> Result<()> {
        // A message that was shown early gets another row when it is added to the graph.
        if self.buffer.meta(row.event)?.is_only_shown_at(row.log_index) {
            return Ok(());
        }
        let event = self.buffer.event(row.event)?;
        self.buffer.expect_children(&event);
        let is_first = row.log_index == LogIndex::start_of(row.log_index.participation());
        if is_first {
            // They were fetched after the join, so their rows come after its own.
            for parent in event.prev_events() {
                if let Some(index) = self.buffer.find(parent)? {
                    // One that is not ready shows in the join's own outcome.
                    let _ = self.reauthorize_event(&*self.buffer.event(index)?, row.log_index)?;
                }
            }
        }
        let auth_result = match self.reauthorize_event(&event, row.log_index)? {
            Ok(auth_result) => auth_result,
            Err(Before::Unknown) if !is_first && !self.has_assumed_state(row.event) => {
                if self.author(&event) == Author::Theirs {
                    reauth.without_state.push(row.event);
                } else if let Some(state) = self.state_so_far(reauth)? {
                    self.assume_state_for_own_event(&event, state)?;
                    return self.reauthorize_row(reauth, row);
                }
                return Ok(());
            }
            Err(_) => {
                reauth.is_blocked = true;
                return Ok(());
            }
        };
        if self.has_assumed_state(row.event) {
            self.close_boundary_event(row.event, event.id());
        }
        let meta = self.buffer.meta(row.event)?;
        // It was set aside, and counts from the row at which it came back.
        if meta.log_index > Some(row.log_index) {
            return Ok(());
        }
        let counts = auth_result.verdict == Verdict::Accepted && !meta.below_join;
        if counts || reauth.behind.contains(&event.hash()) {
            if counts
                && self.claims_power_to_redact(&event)?
                && reauth.heads.indexes().next().is_some()
            {
                let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
                self.weigh_redaction(&event, self.levels_in(current)?)?;
            }
            let predecessors =
                Predecessors::of(&mut self.buffer, AuthMode::Full, &event, row.log_index)?;
            reauth.behind.extend(&predecessors.not_in_graph);
            reauth.heads.supersede(&predecessors);
            if !reauth.behind.contains(&event.hash()) {
                let after = Basis::firm(auth_result.after);
                reauth.heads.add(row.event, after, self.author(&event), &predecessors);
            }
        }
        Ok(())
    }

    /// The resolution of the review's heads. If that is costly, the review is blocked meanwhile.
    fn state_so_far(&mut self, reauth: &mut Reauthorization) -> Result<Option<State>> {
        let state = self.resolve_for_reauth(reauth.heads.merge())?;
        reauth.is_blocked |= state.is_none();
        Ok(state)
    }

    fn reauthorize_event(
        &mut self,
        event: &Event,
        log_index: LogIndex,
    ) -> Result<Result<AuthResult, Before>> {
        let before = match self.full_state_before(event)? {
            Before::Known(state) => state,
            other => return Ok(Err(other)),
        };
        let meta = self.buffer.meta(event.index)?;
        let earlier = meta.under_full_state.or(meta.provisional.map(|p| p.auth_result));
        if self.may_be_misassessed(event)? && self.reassess(event)? {
            self.cascade(event.index)?;
        }
        let auth_result = self.authorize(AuthMode::Full, event, Basis::firm(before), log_index)?;
        match earlier.filter(|earlier| earlier.verdict != auth_result.verdict).map(|e| e.verdict) {
            Some(Verdict::Accepted) => self.withdraw(event.index)?,
            Some(Verdict::Rejected) => self.reinstate(event.index)?,
            None => {}
        }
        Ok(Ok(auth_result))
    }

    fn full_state_before(&mut self, event: &Event) -> Result<Before> {
        let meta = self.buffer.meta(event.index)?;
        if let Some(supplied_state) = meta.supplied_state {
            return Ok(Before::Known(supplied_state));
        }
        let Some(parents) = self.parents(AuthMode::Full, event)? else {
            return Ok(meta.under_full_state.map_or(Before::Unknown, |s| Before::Known(s.before)));
        };
        Ok(self.resolve_for_reauth(parents.states)?.map_or(Before::Merging, Before::Known))
    }

    fn conclude(&mut self, reauth: Reauthorization) -> Result<()> {
        (self.progress.reauth_start, self.reauthorized_until) = (None, None);
        self.progress.has_restored = false;
        *self.heads = reauth.heads;
        *self.behind = reauth.behind;
        if self.heads.indexes().next().is_none() {
            self.fall_back_on_first_event()?;
        }
        let current = self.resolve_now(&self.heads.merge())?;
        self.set_current(current);
        self.turn_full(&reauth.without_state)?;
        self.add_hidden_destinations()?;
        self.check_all_bridges()?;
        self.pending.look_at_all();
        self.announce()
    }

    /// Our join itself was rejected, and nothing accepted came after it.
    fn fall_back_on_first_event(&mut self) -> Result<()> {
        let first =
            self.buffer.log_row(LogIndex::start_of(self.progress.log_end.participation()))?;
        let Some(event) = first.map(|row| self.buffer.event(row.event)).transpose()? else {
            return Ok(());
        };
        let after =
            self.buffer.meta(event.index)?.under_full_state.map_or(State::EMPTY, |j| j.after);
        let author = self.author(&event);
        self.heads.add(event.index, Basis::firm(after), author, &Predecessors::default());
        Ok(())
    }

    pub(crate) fn withdraw(&mut self, event: EventIndex) -> Result<()> {
        if let Some(row) = self.row_of(event)?.filter(|row| row.display != Display::Hidden) {
            self.buffer.set_log_row(LogRow { display: Display::Hidden, ..row });
            let (room, event) = (self.cache().number, self.buffer.event(event)?);
            self.buffer.batch.add_withdrawal(room, event.id());
            self.progress.withdrawals += 1;
        }
        Ok(())
    }

    /// Its successors have been shown, so it is too late for the sync timeline.
    pub(crate) fn reinstate(&mut self, event: EventIndex) -> Result<()> {
        if let Some(row) = self.row_of(event)?.filter(|row| row.display == Display::Hidden)
            && !is_dummy(&*self.buffer.event(event)?)
        {
            self.buffer.set_log_row(LogRow { display: Display::Quiet, ..row });
        }
        Ok(())
    }
}

fn checkpoint_field(log_index: LogIndex) -> String {
    format!("heads before {}", log_index.0)
}
