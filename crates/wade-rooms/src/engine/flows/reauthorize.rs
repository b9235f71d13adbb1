//! Authorizing a stretch of the log again under full state, a slice at a time, while live events go
//! on being added to its end.
//!
//! Re-authorization ends partial state, and also corrects any mistake that is found later. Verdicts
//! are corrected as it passes them, and an accepted event that now fails is withdrawn from clients.
//! The heads and the current state change in the one commit in which it catches up.

use ruma::{api::Direction, events::TimelineEventType};
use wade_graph::{Event, Graph, Prefix, State};
use wade_store::rooms::{AuthResult, Display, LogIndex, LogRow, Verdict};

use crate::{
    Result,
    ancestry::Descent,
    engine::{
        Engine,
        base::{AuthMode, Author, Basis, PassedOver, Predecessors, Reauthorization},
        flows::place::Among,
        heads::Pass,
        judge::checkpoint_field,
        timeline::Finding,
    },
    our_join::join_descends_from,
};

/// What re-authorization knows of the state before an event.
#[derive(Debug)]
enum Before {
    Known(State),
    Merging,
    Unknown,
}

impl Engine {
    /// Re-authorizes at least a little, and goes on while there is time. Call it first in a turn: it
    /// reads the log and the checkpoints from disk.
    pub(crate) fn reauthorize_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.judge().review_redacted_levels()?;
        self.reauthorize_some()?;
        while self.base.agenda.reauth.rewind.is_none()
            && self.base.agenda.reauth.has_work()
            && has_time()
        {
            self.reauthorize_some()?;
        }
        Ok(())
    }

    fn reauthorize_some(&mut self) -> Result<()> {
        if let Some(next) = self.base.agenda.reauth.rewind.take() {
            let cache = self.base.cache();
            let saved = cache.store.room_field(cache.number, &checkpoint_field(next))?;
            let (heads, behind) = saved.unwrap_or_default();
            let earlier = self
                .base
                .agenda
                .reauth
                .running
                .take()
                .map(|reauth| (reauth.without_state, reauth.history));
            let (mut without_state, history) = earlier.unwrap_or_default();
            without_state.retain(|_| next > self.base.log.floor());
            self.base.agenda.reauth.running = Some(Reauthorization {
                next,
                is_blocked: false,
                heads,
                behind,
                without_state,
                history,
                before_new_levels: None,
            });
            self.base.agenda.reauth.until = Some(next);
        }
        let Some(mut reauth) = self.base.agenda.reauth.running.take_if(|reauth| !reauth.is_blocked)
        else {
            return Ok(());
        };
        let (cache, rest) = (self.base.cache(), reauth.next..self.base.log.end());
        let (forward, all) = (Direction::Forward, Display::Hidden);
        let rows = cache.store.log(cache.number, rest, forward, all, cache.tuning.reauth_rows)?;
        cache.preload(rows.iter().map(|row| row.event))?;
        for row in rows {
            if let Some(old) = reauth.before_new_levels {
                let Some(new) = self.state_so_far(&mut reauth)? else { break };
                self.timeline().weigh_crossed_redactions(
                    reauth.heads.indexes().collect(),
                    old,
                    new,
                )?;
                reauth.before_new_levels = None;
            }
            let start = LogIndex::start_of(row.log_index.participation());
            if row.log_index == start {
                (reauth.heads, reauth.behind) = Default::default();
            }
            if row.log_index >= start {
                self.judge()
                    .checkpoint_if_due(row.log_index, Some((&reauth.heads, &reauth.behind)));
                self.reauthorize_row(&mut reauth, row)?;
            }
            if reauth.is_blocked {
                break;
            }
            if row.log_index == self.base.log.floor() {
                let first = self.base.agenda.reauth.saved.start.unwrap_or(start);
                reauth.history = self.history().backfilled(first)?;
            }
            reauth.next = row.log_index.next();
            self.base.agenda.reauth.until = Some(reauth.next);
        }
        if reauth.next == self.base.log.end() && self.base.agenda.reauth.rewind.is_none() {
            if !reauth.history.is_empty() {
                reauth.history = self.history().reauthorize_history(reauth.history)?;
            } else {
                if self.base.join.is_partial() {
                    self.judge().drop_unlisted_from_states()?;
                }
                if self.base.agenda.reauth.rewind.is_none() {
                    return self.conclude(reauth);
                }
            }
        }
        self.base.agenda.reauth.running = Some(reauth);
        Ok(())
    }

    /// For a row at which no re-authorization will begin any more.
    pub(super) fn remove_checkpoint(&mut self, row: LogIndex) {
        if row.0.is_multiple_of(self.base.cache().tuning.checkpoint_every) {
            self.base
                .buffer
                .batch
                .remove_room_field(self.base.buffer.cache.number, &checkpoint_field(row));
        }
    }

    fn reauthorize_row(&mut self, reauth: &mut Reauthorization, row: LogRow) -> Result<()> {
        // A message that was shown early gets another row when it is added to the graph.
        if self.base.buffer.meta(row.event)?.is_only_shown_at(row.log_index) {
            return Ok(());
        }
        let event = self.base.buffer.event(row.event)?;
        self.base.buffer.expect_children(&event);
        let is_first = row.log_index == LogIndex::start_of(row.log_index.participation());
        if is_first {
            // They were fetched after the join, so their rows come after its own.
            for parent in event.prev_events() {
                if let Some(index) = self.base.buffer.find(parent)? {
                    // One that is not ready shows in the join's own outcome.
                    let _ = self.reauthorize_event(
                        &*self.base.buffer.event(index)?,
                        row.log_index,
                        None,
                    )?;
                }
            }
        }
        let is_untested = self.timeline().is_untested(&event, row)?;
        let (is_allowed, mut evaded) =
            (is_untested && self.judge().every_head_allows(&reauth.heads, &event)?, None);
        if is_untested && !is_allowed && !self.is_ancestor_of_our_join(&event, row.log_index)? {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            evaded = self.timeline().has_evaded(&event, current)?.then_some(current);
        }
        let auth_result = match self.reauthorize_event(&event, row.log_index, evaded)? {
            Ok(auth_result) => auth_result,
            // That participation ended under partial state.
            Err(Before::Unknown) if row.log_index < self.base.log.floor() => return Ok(()),
            Err(Before::Unknown) if !is_first && !self.base.has_assumed_state(row.event) => {
                if self.told().needs_one_passed_over(&event, row.log_index)? {
                    reauth.is_blocked = true;
                } else if self.base.author(&event) == Author::Theirs {
                    reauth.without_state.push(row.event);
                } else if let Some(state) = self.state_so_far(reauth)? {
                    self.told().assume_state_for_own_event(&event, state)?;
                    return self.reauthorize_row(reauth, row);
                }
                return Ok(());
            }
            Err(Before::Unknown)
                if !is_first && self.told().passes_over(&event, row.log_index)? =>
            {
                reauth.without_state.push(row.event);
                return Ok(());
            }
            Err(before) => {
                tracing::debug!(id = %event.id(), ?before, "the re-authorization waits for a state");
                reauth.is_blocked = true;
                return Ok(());
            }
        };
        self.told().check_states_used_by(&event)?;
        self.told().suspect_states_behind_verdict(&event, evaded)?;
        self.told().fill_children_of(&event)?;
        if self.base.has_assumed_state(row.event) {
            self.base.close_boundary_event(row.event, event.id());
        }
        if !reauth.behind.contains(&event.hash()) {
            self.judge().revise_below_join(&event)?;
        }
        let meta = self.base.buffer.meta(row.event)?;
        // It was set aside, and counts from the row at which it came back.
        if meta.log_index > Some(row.log_index) {
            return Ok(());
        }
        let is_accepted = auth_result.verdict == Verdict::Accepted;
        // The current state that it soft-failed against may have been a wrong one.
        if is_accepted && row.display == Display::Hidden && !row.state.is_partial() {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            let is_allowed = !self.judge().soft_fails_against(&event, current)?
                && !self.timeline().redacts_state_beside_its_senders_removal(&event)?;
            self.timeline().reconcile(&event, Finding::CurrentState { is_allowed })?;
        }
        let mut among = Among::Past { reauth, row: row.log_index, all_allow_it: is_allowed };
        let place = self.find_place(&mut among, &event, auth_result)?;
        if place.counts()
            && self.timeline().claims_power_to_redact(&event)?
            && reauth.heads.indexes().next().is_some()
        {
            let Some(current) = self.state_so_far(reauth)? else { return Ok(()) };
            let levels = self.base.levels_in(current)?;
            self.timeline().weigh_redaction_again(&event, levels)?;
        }
        let among = Among::Past { reauth, row: row.log_index, all_allow_it: is_allowed };
        self.take_place(among, &event, place, Basis::firm(auth_result.after))?;
        if place.supersedes() && *event.kind() == TimelineEventType::RoomPowerLevels {
            reauth.before_new_levels = Some(auth_result.before);
        }
        Ok(())
    }

    /// Whether the join that began the participation of `row` is seen to descend from `event`. That is
    /// history, whatever its sender's clock said, and has evaded nothing that came after it.
    fn is_ancestor_of_our_join(&mut self, event: &Event, row: LogIndex) -> Result<bool> {
        let buffer = &mut self.base.buffer;
        Ok(buffer.meta(event.index)?.below_join
            && join_descends_from(buffer, row.participation(), event)? == Descent::Yes)
    }

    /// Authorizes `event` by the full state before it, and has it shown or hidden accordingly. It may
    /// have [`evaded`](crate::engine::timeline::Timeline::has_evaded) a state.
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
        let meta = self.base.buffer.meta(event.index)?;
        let earlier = meta.under_full_state.or(meta.provisional.map(|p| p.auth_result));
        if self.judge().may_be_misassessed(event)? && self.judge().reassess(event)? {
            self.judge().cascade(event.index)?;
        }
        let auth_result =
            self.judge().authorize(AuthMode::Full, event, Basis::firm(before), log_index)?;
        let (verdict, earlier) = (auth_result.verdict, earlier.map(|it| it.verdict));
        if let Some(corrected) = evaded.filter(|_| verdict == Verdict::Accepted) {
            self.judge().note_evasion(event, log_index, corrected)?;
            self.timeline().reconcile(event, Finding::Evasion)?;
        } else {
            self.timeline().reconcile(event, Finding::Verdict { verdict, earlier })?;
        }
        self.base.keep_if_one_peer_rejects(event)?;
        if let Some(old) = meta.under_full_state.filter(|_| verdict == Verdict::Accepted) {
            self.outbox().add_late_members(event, old.before, before)?;
        }
        if (earlier, verdict) == (Some(Verdict::Accepted), Verdict::Rejected) {
            // It is no longer a head, and what follows it may well be rejected too.
            let server = Prefix::server(event.sender().server_name());
            if before.tally(&self.base.buffer, server)?.entries > 0 {
                self.heads().add_lasting_tip(event)?;
            }
        }
        Ok(Ok(auth_result))
    }

    fn full_state_before(&mut self, event: &Event) -> Result<Before> {
        let meta = self.base.buffer.meta(event.index)?;
        if let Some(supplied_state) = meta.supplied_state {
            return Ok(Before::Known(supplied_state));
        } else if self.would_inherit_a_stale_state(event)? {
            return Ok(Before::Unknown);
        }
        let states = match self.judge().parents_with_a_say(event)? {
            Some(parents) => Some(parents.states),
            None => self.base.sealed_parents(event)?,
        };
        let Some(states) = states else {
            return Ok(meta.under_full_state.map_or(Before::Unknown, |s| Before::Known(s.before)));
        };
        Ok(self.base.resolve_for_reauth(states)?.map_or(Before::Merging, Before::Known))
    }

    fn conclude(&mut self, mut reauth: Reauthorization) -> Result<()> {
        self.heads().set_aside_raced(&mut reauth.heads, Pass::EndOfReauthorization)?;
        self.heads.outsiders.start_over();
        (self.base.agenda.reauth.saved.start, self.base.agenda.reauth.until) = (None, None);
        self.base.agenda.reauth.saved.has_restored = false;
        self.base.agenda.reauth.passed_over = PassedOver::default();
        self.present.heads.replace(reauth.heads, reauth.behind);
        if self.present.heads.indexes().next().is_none() {
            self.fall_back_on_first_event()?;
        }
        let current = self.base.resolve_now(&self.present.heads.merge())?;
        self.present.current.set(current);
        if let Some(old) = reauth.before_new_levels {
            let heads = self.present.heads.indexes().collect();
            self.timeline().weigh_crossed_redactions(heads, old, current)?;
        }
        self.turn_full(&reauth.without_state)?;
        self.base.review_rejected_restrictions()?;
        self.told().add_hidden_destinations()?;
        self.told().take_up_left_bridges()?;
        self.told().check_all_bridges()?;
        if self.base.clear_shelf() {
            self.told().resume_seeking_holes()?;
        }
        self.base.pending.look_at_all();
        self.announce()
    }

    /// Our join itself was rejected, and nothing accepted came after it.
    fn fall_back_on_first_event(&mut self) -> Result<()> {
        let first = self.base.latest_join()?;
        let Some(event) = first.map(|join| self.base.buffer.event(join)).transpose()? else {
            return Ok(());
        };
        let after =
            self.base.buffer.meta(event.index)?.under_full_state.map_or(State::EMPTY, |j| j.after);
        let author = self.base.author(&event);
        self.present.heads.add(event.index, Basis::firm(after), author, &Predecessors::default());
        Ok(())
    }
}
