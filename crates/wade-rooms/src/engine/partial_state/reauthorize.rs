//! Authorizing a stretch of the log again under full state, a slice at a time, while live events go
//! on being added to its end.
//!
//! Re-authorization ends partial state, and also corrects any mistake that is found later. Verdicts
//! are corrected as it passes them, and an accepted event that now fails is withdrawn from clients.
//! The heads and the current state change in the one commit in which it catches up.

use std::ops::Range;

use ruma::{api::Direction, events::TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Prefix, State};
use wade_store::{
    Batch,
    rooms::{AuthResult, Display, LogIndex, LogRow, Verdict},
};

use super::passed_over::PassedOver;
use crate::{
    Result,
    ancestry::{Descent, any_descends},
    cache::ReadCache,
    engine::{
        Engine,
        display::Finding,
        heads::{
            removed_senders::Pass,
            room_heads::{Author, Behind, Heads, Predecessors},
        },
        receive::authorize::{AuthMode, Basis},
        saved::{Part, Saved},
    },
};

pub(crate) struct Reauthorizer {
    saved: Saved<Outstanding>,
    /// It is not saved: after a restart it begins again.
    running: Option<Reauthorization>,
    /// Where it must begin again before it goes on.
    rewind: Option<LogIndex>,
    /// How far it has come.
    until: Option<LogIndex>,
    pub(super) passed_over: PassedOver,
}

#[derive(Default, Serialize, Deserialize)]
struct Outstanding {
    /// Where the re-authorization that is under way began.
    start: Option<LogIndex>,
    /// Whether an auth event has got back content that the rules read, since the last one ended.
    has_restored: bool,
}

impl Reauthorizer {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let saved: Saved<Outstanding> = Saved::load(cache, "re-authorization")?;
        Ok(Self {
            rewind: saved.start,
            saved,
            running: None,
            until: None,
            passed_over: PassedOver::default(),
        })
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.saved.start.is_some()
    }

    /// Whether it can go on without any new input.
    pub(crate) fn has_work(&self) -> bool {
        self.rewind.is_some() || self.running.as_ref().is_some_and(|reauth| !reauth.is_blocked)
    }

    /// Whether the one that is running has got beyond `row`.
    pub(crate) fn has_passed(&self, row: LogIndex) -> bool {
        self.until > Some(row)
    }

    /// A state that it may have been waiting for has come.
    pub(crate) fn unblock(&mut self) {
        self.running.iter_mut().for_each(|reauth| reauth.is_blocked = false);
    }

    pub(crate) fn cancel(&mut self) {
        self.saved.start = None;
        self.start_over();
    }

    /// Has the one that is under way begin again, since its heads were those of a participation
    /// that has ended.
    pub(crate) fn start_over(&mut self) {
        (self.running, self.rewind, self.until) = (None, self.saved.start, None);
        self.passed_over = PassedOver::default();
    }

    pub(crate) fn has_restored(&self) -> bool {
        self.saved.has_restored
    }

    /// An auth event has got back content that the rules read, so no earlier check can be trusted.
    pub(crate) fn record_restored(&mut self) {
        self.saved.has_restored = true;
    }
}

impl Part for Reauthorizer {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.saved.save(cache, batch);
    }
}

/// One pass over the log.
struct Reauthorization {
    next: LogIndex,
    is_blocked: bool,
    heads: Heads,
    behind: Behind,
    /// The boundary events that were set aside, and their descendants.
    without_state: Vec<EventIndex>,
    /// The backfilled rows that rest on the state at the join, and have yet to be looked at.
    history: Range<LogIndex>,
    /// The state before the last row, if that has power levels which redactions may have crossed.
    before_new_levels: Option<State>,
}

/// What re-authorization knows of the state before an event.
#[derive(Debug)]
enum Before {
    Known(State),
    Merging,
    Unknown,
}

impl Engine {
    /// Has everything from `log_index` on authorized again.
    pub(crate) fn reauthorize_from(&mut self, log_index: LogIndex) {
        let participation = log_index.participation();
        let floor = match participation < self.log.participation() {
            true => LogIndex::start_of(participation),
            false => self.log.floor(),
        };
        let every = self.cache().tuning.checkpoint_every;
        let start =
            LogIndex(log_index.0 - log_index.0 % every).max(floor).max(self.horizon.kept_from);
        if self.reauth.until.is_some_and(|until| until <= log_index || until < start) {
            return;
        }
        let earliest = |other: Option<LogIndex>| other.map_or(start, |other| other.min(start));
        self.reauth.saved.start = Some(earliest(self.reauth.saved.start));
        self.reauth.rewind = Some(earliest(self.reauth.rewind));
    }

    /// Re-authorizes at least a little, and goes on while there is time. Call it first in a turn: it
    /// reads the log and the checkpoints from disk.
    pub(crate) fn reauthorize_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.review_redacted_levels()?;
        self.reauthorize_some()?;
        while self.reauth.rewind.is_none() && self.reauth.has_work() && has_time() {
            self.reauthorize_some()?;
        }
        Ok(())
    }

    fn reauthorize_some(&mut self) -> Result<()> {
        if let Some(next) = self.reauth.rewind.take() {
            let cache = self.cache();
            let saved = cache.store.room_field(cache.number, &checkpoint_field(next))?;
            let (heads, behind) = saved.unwrap_or_default();
            let earlier =
                self.reauth.running.take().map(|reauth| (reauth.without_state, reauth.history));
            let (mut without_state, history) = earlier.unwrap_or_default();
            without_state.retain(|_| next > self.log.floor());
            self.reauth.running = Some(Reauthorization {
                next,
                is_blocked: false,
                heads,
                behind,
                without_state,
                history,
                before_new_levels: None,
            });
            self.reauth.until = Some(next);
        }
        let Some(mut reauth) = self.reauth.running.take_if(|reauth| !reauth.is_blocked) else {
            return Ok(());
        };
        let (cache, rest) = (self.cache(), reauth.next..self.log.end());
        let (forward, all) = (Direction::Forward, Display::Hidden);
        let rows = cache.store.log(cache.number, rest, forward, all, cache.tuning.reauth_rows)?;
        cache.preload(rows.iter().map(|row| row.event))?;
        for row in rows {
            if let Some(old) = reauth.before_new_levels {
                let Some(new) = self.state_so_far(&mut reauth)? else { break };
                self.weigh_crossed_redactions(reauth.heads.indexes().collect(), old, new)?;
                reauth.before_new_levels = None;
            }
            let start = LogIndex::start_of(row.log_index.participation());
            if row.log_index == start {
                (reauth.heads, reauth.behind) = Default::default();
            }
            if row.log_index >= start {
                self.checkpoint_if_due(row.log_index, Some((&reauth.heads, &reauth.behind)));
                self.reauthorize_row(&mut reauth, row)?;
            }
            if reauth.is_blocked {
                break;
            }
            if row.log_index == self.log.floor() {
                reauth.history = self.backfilled(self.reauth.saved.start.unwrap_or(start))?;
            }
            reauth.next = row.log_index.next();
            self.reauth.until = Some(reauth.next);
        }
        if reauth.next == self.log.end() && self.reauth.rewind.is_none() {
            if !reauth.history.is_empty() {
                reauth.history = self.reauthorize_history(reauth.history)?;
            } else {
                if self.join.is_partial() {
                    self.drop_unlisted_from_states()?;
                }
                if self.reauth.rewind.is_none() {
                    return self.conclude(reauth);
                }
            }
        }
        self.reauth.running = Some(reauth);
        Ok(())
    }

    /// Saves the re-authorization's heads, or else the room's own, as they are just before
    /// `log_index`.
    pub(crate) fn checkpoint_if_due(
        &mut self,
        log_index: LogIndex,
        of_reauth: Option<(&Heads, &Behind)>,
    ) {
        if log_index.0.is_multiple_of(self.cache().tuning.checkpoint_every)
            || log_index == self.log.floor()
        {
            let heads = of_reauth.unwrap_or((&self.heads, self.heads.behind()));
            let room = self.buffer.cache.number;
            self.buffer.batch.set_room_field(room, &checkpoint_field(log_index), &heads);
        }
    }

    /// The heads that were saved just before `checkpoint`, if it is one.
    pub(crate) fn heads_before(&self, checkpoint: LogIndex) -> Result<Option<Heads>> {
        let cache = self.cache();
        let saved = cache.store.room_field(cache.number, &checkpoint_field(checkpoint))?;
        Ok(saved.map(|(heads, _): (Heads, Behind)| heads))
    }

    /// For a row at which no re-authorization will begin any more.
    pub(crate) fn remove_checkpoint(&mut self, row: LogIndex) {
        if row.0.is_multiple_of(self.cache().tuning.checkpoint_every) {
            self.buffer.batch.remove_room_field(self.buffer.cache.number, &checkpoint_field(row));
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
                    let _ =
                        self.reauthorize_event(&*self.buffer.event(index)?, row.log_index, None)?;
                }
            }
        }
        let is_untested = self.is_untested(&event, row)?;
        let (is_allowed, mut evaded) =
            (is_untested && self.every_head_allows(&reauth.heads, &event)?, None);
        if is_untested && !is_allowed && !self.is_ancestor_of_our_join(&event, row.log_index)? {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            evaded = self.has_evaded(&event, current)?.then_some(current);
        }
        let auth_result = match self.reauthorize_event(&event, row.log_index, evaded)? {
            Ok(auth_result) => auth_result,
            // That participation ended under partial state.
            Err(Before::Unknown) if row.log_index < self.log.floor() => return Ok(()),
            Err(Before::Unknown) if !is_first && !self.has_assumed_state(row.event) => {
                if self.needs_one_passed_over(&event, row.log_index)? {
                    reauth.is_blocked = true;
                } else if self.author(&event) == Author::Theirs {
                    reauth.without_state.push(row.event);
                } else if let Some(state) = self.state_so_far(reauth)? {
                    self.assume_state_for_own_event(&event, state)?;
                    return self.reauthorize_row(reauth, row);
                }
                return Ok(());
            }
            Err(Before::Unknown) if !is_first && self.passes_over(&event, row.log_index)? => {
                reauth.without_state.push(row.event);
                return Ok(());
            }
            Err(before) => {
                tracing::debug!(id = %event.id(), ?before, "the re-authorization waits for a state");
                reauth.is_blocked = true;
                return Ok(());
            }
        };
        self.check_states_used_by(&event)?;
        self.suspect_states_behind_verdict(&event, evaded)?;
        self.fill_children_of(&event)?;
        if self.has_assumed_state(row.event) {
            self.close_boundary_event(row.event, event.id());
        }
        if !reauth.behind.contains(&event.hash()) {
            self.revise_below_join(&event)?;
        }
        let meta = self.buffer.meta(row.event)?;
        // It was set aside, and counts from the row at which it came back.
        if meta.log_index > Some(row.log_index) {
            return Ok(());
        }
        let is_accepted = auth_result.verdict == Verdict::Accepted;
        // The current state that it soft-failed against may have been a wrong one.
        if is_accepted && row.display == Display::Hidden && !row.state.is_partial() {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            let is_allowed = !self.soft_fails_against(&event, current)?
                && !self.redacts_state_beside_its_senders_removal(&event)?;
            self.reconcile(&event, Finding::CurrentState { is_allowed })?;
        }
        let counts = is_accepted && !meta.below_join;
        let is_behind = reauth.behind.contains(&event.hash());
        if counts
            && !is_behind
            && !is_allowed
            && !self.every_head_lets_in(&reauth.heads, &event, auth_result)?
        {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            if !self.lets_in(AuthMode::Full, current, &event)? {
                return self.keep_outside(&event);
            }
        }
        if counts && !is_behind && self.is_set_aside_on_a_guess(&event)? {
            return self.keep_outside(&event);
        }
        if counts || is_behind {
            if counts
                && self.claims_power_to_redact(&event)?
                && reauth.heads.indexes().next().is_some()
            {
                let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
                self.weigh_redaction_again(&event, self.levels_in(current)?)?;
            }
            let predecessors = Predecessors::of(
                &mut self.buffer,
                &reauth.heads,
                AuthMode::Full,
                &event,
                row.log_index,
            )?;
            self.note_counted(&event, &predecessors)?;
            reauth.behind.extend(&predecessors.not_in_graph);
            reauth.heads.supersede(&predecessors);
            if is_behind {
                reauth.heads.pass_over(&predecessors);
            } else {
                let after = Basis::firm(auth_result.after);
                reauth.heads.add(row.event, after, self.author(&event), &predecessors);
            }
            if *event.kind() == TimelineEventType::RoomPowerLevels {
                reauth.before_new_levels = Some(auth_result.before);
            }
        }
        Ok(())
    }

    /// Whether the join that began the participation of `row` is seen to descend from `event`. That is
    /// history, whatever its sender's clock said, and has evaded nothing that came after it.
    fn is_ancestor_of_our_join(&mut self, event: &Event, row: LogIndex) -> Result<bool> {
        let first = self.buffer.log_row(LogIndex::start_of(row.participation()))?;
        let (Some(first), true) = (first, self.buffer.meta(event.index)?.below_join) else {
            return Ok(false);
        };
        Ok(any_descends(&mut self.buffer, [first.event], event)? == Descent::Yes)
    }

    /// The resolution of the re-authorization's heads. If that is costly, it waits for the result.
    fn state_so_far(&mut self, reauth: &mut Reauthorization) -> Result<Option<State>> {
        let pass = Pass::Reauthorization { before: reauth.next };
        self.set_aside_raced(&mut reauth.heads, pass)?;
        let state = match reauth.heads.are_tested() {
            true => self.resolve_for_reauth(reauth.heads.merge())?,
            false => None,
        };
        reauth.is_blocked |= state.is_none();
        Ok(state)
    }

    /// Authorizes `event` by the full state before it, and has it shown or hidden accordingly. It may
    /// have [`evaded`](Self::has_evaded) a state.
    fn reauthorize_event(
        &mut self,
        event: &Event,
        log_index: LogIndex,
        evaded: Option<State>,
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
        let (verdict, earlier) = (auth_result.verdict, earlier.map(|it| it.verdict));
        if let Some(corrected) = evaded.filter(|_| verdict == Verdict::Accepted) {
            self.note_evasion(event, log_index, corrected)?;
            self.reconcile(event, Finding::Evasion)?;
        } else {
            self.reconcile(event, Finding::Verdict { verdict, earlier })?;
        }
        self.keep_if_one_peer_rejects(event)?;
        if (earlier, verdict) == (Some(Verdict::Accepted), Verdict::Rejected) {
            // It is no longer a head, and what follows it may well be rejected too.
            let server = Prefix::server(event.sender().server_name());
            if before.tally(&self.buffer, server)?.entries > 0 {
                self.add_lasting_tip(event)?;
            }
        }
        Ok(Ok(auth_result))
    }

    fn full_state_before(&mut self, event: &Event) -> Result<Before> {
        let meta = self.buffer.meta(event.index)?;
        if let Some(supplied_state) = meta.supplied_state {
            return Ok(Before::Known(supplied_state));
        } else if self.would_inherit_a_stale_state(event)? {
            return Ok(Before::Unknown);
        }
        let states = match self.parents_with_a_say(event)? {
            Some(parents) => Some(parents.states),
            None => self.sealed_parents(event)?,
        };
        let Some(states) = states else {
            return Ok(meta.under_full_state.map_or(Before::Unknown, |s| Before::Known(s.before)));
        };
        Ok(self.resolve_for_reauth(states)?.map_or(Before::Merging, Before::Known))
    }

    fn conclude(&mut self, mut reauth: Reauthorization) -> Result<()> {
        self.set_aside_raced(&mut reauth.heads, Pass::EndOfReauthorization)?;
        self.outsiders.start_over();
        (self.reauth.saved.start, self.reauth.until) = (None, None);
        self.reauth.saved.has_restored = false;
        self.reauth.passed_over = PassedOver::default();
        self.heads.replace(reauth.heads, reauth.behind);
        if self.heads.indexes().next().is_none() {
            self.fall_back_on_first_event()?;
        }
        let current = self.resolve_now(&self.heads.merge())?;
        self.current.set(current);
        if let Some(old) = reauth.before_new_levels {
            self.weigh_crossed_redactions(self.heads.indexes().collect(), old, current)?;
        }
        self.turn_full(&reauth.without_state)?;
        self.review_rejected_restrictions()?;
        self.add_hidden_destinations()?;
        self.take_up_left_bridges()?;
        self.check_all_bridges()?;
        if self.clear_shelf() {
            self.resume_seeking_holes()?;
        }
        self.pending.look_at_all();
        self.announce()
    }

    /// Our join itself was rejected, and nothing accepted came after it.
    fn fall_back_on_first_event(&mut self) -> Result<()> {
        let first = self.buffer.log_row(self.log.start())?;
        let Some(event) = first.map(|row| self.buffer.event(row.event)).transpose()? else {
            return Ok(());
        };
        let after =
            self.buffer.meta(event.index)?.under_full_state.map_or(State::EMPTY, |j| j.after);
        let author = self.author(&event);
        self.heads.add(event.index, Basis::firm(after), author, &Predecessors::default());
        Ok(())
    }
}

fn checkpoint_field(log_index: LogIndex) -> String {
    format!("heads before {}", log_index.0)
}
