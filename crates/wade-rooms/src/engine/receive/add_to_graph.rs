//! Adding an event to the graph: it is authorized, gets a row in the log, and may become a head.

use wade_graph::{Event, Graph, Membership};
use wade_store::rooms::{AuthResult, Display, LogIndex, LogRow, Verdict};

use super::{
    authorize::{AuthMode, Basis},
    intake::Arrival,
};
use crate::{
    Result,
    engine::{
        Engine,
        display::Finding,
        heads::room_heads::{Author, Predecessors},
        is_dummy,
    },
};

impl Engine {
    pub(crate) fn add_to_graph(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
    ) -> Result<AuthResult> {
        let below_join = self.is_below_join(event)?;
        self.add(event, basis, arrival, below_join)
    }

    /// For an event that is known to be no ancestor of our join, whatever its depth. It may be in the
    /// graph already.
    pub(crate) fn add_as_head(&mut self, event: &Event, basis: Basis) -> Result<AuthResult> {
        self.heads.look_through_again();
        self.add(event, basis, Arrival::Pushed, false)
    }

    fn add(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
        below_join: bool,
    ) -> Result<AuthResult> {
        let (mode, log_index) = (self.mode(), self.log.end());
        if mode == AuthMode::Full {
            self.checkpoint_if_due(log_index, None);
        }
        if (self.is_boundary_event(event) || self.may_evade_soft_failure(event))
            && !self.is_join_parent(event)
        {
            self.note_old(event)?;
        }
        let was_hidden = self.was_hidden_before(event.id(), self.log.participation())?;
        if was_hidden {
            self.keep_holding_back(event)?;
        }
        let earlier = self.buffer.meta(event.index)?.provisional.map(|it| it.auth_result.verdict);
        let auth_result = self.authorize(mode, event, basis, log_index)?;
        let verdict = auth_result.verdict;
        let soft_fails = verdict == Verdict::Accepted && self.soft_fails(event, auth_result)?;
        let forbidden_by = soft_fails.then(|| self.current.state());
        if verdict == Verdict::Accepted
            && !soft_fails
            && !below_join
            && self.row_of(event.index)?.is_none()
        {
            self.record_if_kick(event)?;
        }
        let finding = match soft_fails {
            true => Finding::CurrentState { is_allowed: false },
            false => Finding::Verdict { verdict, earlier },
        };
        // One that was set aside and hidden counts from its new row, so that is the one to show it.
        let is_replaced =
            |row: LogRow, start| row.display == Display::Hidden && row.log_index >= start;
        if !self.row_of(event.index)?.is_some_and(|row| is_replaced(row, self.log.start())) {
            self.reconcile(event, finding)?;
        }
        let is_shown = verdict == Verdict::Accepted && !soft_fails;
        if !is_shown && earlier == Some(Verdict::Accepted) {
            self.repeat_withdrawal(event)?;
        }
        let has_a_place = is_shown && !(was_hidden && self.holds_back(event)?);
        let display = if has_a_place { self.display(event, arrival)? } else { Display::Hidden };
        let display = self.append(event, self.unless_passed(display, event, arrival))?;
        self.await_skipped_parents(event, log_index)?;
        if display == Display::Live {
            self.record_shown(event, log_index)?;
            self.record_progress(event);
            self.mark_if_withheld(event)?;
        } else if display != Display::Hidden && event.state_key().is_none() {
            // A change of state reaches clients without a timeline.
            match event.is_redaction() {
                true => self.gap_notices.owe(log_index),
                false => self.gap_notices.owe_for_new(log_index),
            }
        }
        self.order_across_missing(event, log_index)?;
        if below_join && display == Display::Quiet {
            // It is history, so it makes no gap among the events since our join.
            self.order_new_row(event, Some(self.log.start()))?;
        }
        if (below_join || self.is_boundary_event(event))
            && !self.is_join_parent(event)
            && self.parents(mode, event)?.is_none()
            // An outsider's event would lead backfill to its own backdated join, so something must follow it.
            && (!soft_fails || self.heads.behind().contains(&event.hash()) || self.lets_in(mode, self.current.state(), event)?)
        {
            self.widen_gap(event)?;
        }
        // If it is shown, only backfill can tell whether it belongs before our join.
        let may_be_out_of_place = display != Display::Hidden && self.is_boundary_event(event);
        if may_be_out_of_place || event.state_key().is_none() && self.precedes_join(event) {
            self.leave_to_backfill(event)?;
        }
        if self.claims_power_to_redact(event)? {
            // Re-authorization does not weigh these again, so use levels that cannot be forged.
            let confirmed = self.join.confirmed_state().filter(|_| below_join);
            self.weigh_redaction(
                event,
                self.levels_in(confirmed.unwrap_or(self.current.state()))?,
            )?;
        }
        self.buffer.amend(event.index, |meta| meta.below_join = below_join)?;
        if display == Display::Live && event.state_key().is_some() {
            // Clients have taken it for news, and to withdraw it would mean to correct their state.
            self.anchor(event.index)?;
        }
        self.settle_anchors(event)?;
        self.buffer.unmark_from_outside(event.index)?;
        self.tips.remove(event.hash());
        if mode == AuthMode::Full
            && (self.fill_children_of(event)? | self.correct_bridges_from(event)?)
            && self.reauth.is_under_way()
        {
            // Its descendants stand for it only once their states have been corrected.
            self.heads.forget_behind(event.hash());
        }
        self.carry_past_bridges(event, auth_result.after)?;
        self.reconsider_children_below_join(event)?;
        let is_accepted = auth_result.verdict == Verdict::Accepted;
        // A resident with the wrong state accepts a join that we reject.
        let is_plausible_join = event.membership() == Some(Membership::Join)
            && !self.buffer.meta(event.index)?.fails_auth_events;
        if (is_accepted || is_plausible_join) && !self.is_boundary_event(event) {
            self.record_news(event);
        }
        if is_accepted && !below_join && self.comes_from_outside(event, auth_result)? {
            self.keep_outside(event)?;
            self.withdraw_if_losing_invite(event, false)?;
        } else if is_accepted && !below_join {
            self.advance_heads(
                event,
                Basis { state: auth_result.after, provenance: basis.provenance },
            )?;
            self.update_current(event, auth_result, is_shown)?;
            self.withdraw_if_losing_invite(event, is_shown)?;
            self.confirm(event)?;
        } else if self.heads.behind().contains(&event.hash()) {
            // It counts for nothing itself, but an accepted event descends from its parents.
            self.supersede_predecessors(event)?;
            self.current.invalidate();
        } else if self.pending.get(event.id()).is_some_and(|it| it.arrival == Arrival::Pushed)
            && (is_accepted || self.has_known_author(event)?)
        {
            self.add_lasting_tip(event)?;
        }
        if mode == AuthMode::Full {
            self.check_states_used_by(event)?;
            self.suspect_states_behind_verdict(event, forbidden_by)?;
            self.note_parent_of_outsider(event);
            self.check_bridges_from(event)?;
        }
        let (id, parents, verdict) = (event.id(), event.prev_events(), auth_result.verdict);
        tracing::debug!(%id, ?parents, ?verdict, shown = ?is_shown, below_join, "added an event to the graph");
        self.shelf_quota.refund(event.index);
        self.unshelve_children_of(event)?;
        self.absent.forget(event.hash());
        self.pending.in_graph(event.id());
        self.settle_restriction(event, verdict)?;
        Ok(auth_result)
    }

    /// Partial state hides nothing, so what comes from a server that is not listed is judged like an old event.
    fn may_evade_soft_failure(&self, event: &Event) -> bool {
        let server = event.sender().server_name();
        self.join.is_partial()
            && server != self.identity.server_name
            && !self.outbox.destinations().contains(server)
    }

    /// Whether the state before `event` may have changes that none of our heads had.
    pub(crate) fn crosses_boundary(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self.buffer.find_meta(parent)?.is_some_and(|(_, parent)| parent.below_join) {
                return Ok(true);
            }
        }
        Ok(self.buffer.meta(event.index)?.supplied_state.is_some())
    }

    /// Where an accepted event is shown. A sync timeline gets it only if it would be in order there.
    pub(crate) fn display(&mut self, event: &Event, arrival: Arrival) -> Result<Display> {
        // What came with the join's answer is history, and backfill will show it where it belongs.
        // So is the room's creation, to which only a wrong clock has us follow parents.
        let is_late_creation = event.prev_events().is_empty() && self.log.end() > self.log.floor();
        if is_dummy(event)
            || self.precedes_join(event)
            || is_late_creation
            || self.is_refused_by_policy(event.id())?
            || self.has_expired(event)?
        {
            return Ok(Display::Hidden);
        }
        // What follows our join is news whatever it claims. At the greatest depth one wrong clock
        // makes an honest event seem old.
        let is_old = self.log.join_boundary().is_after(event) && self.is_below_join(event)?;
        let is_history = is_old && arrival == Arrival::Fetched;
        // A client takes a change of state in its timeline for state, and this one may prove to be backdated.
        let is_doubtful = is_old && event.state_key().is_some() && self.join.is_partial();
        // Our own join is always shown, even if it is shallower than the user's earlier events.
        let is_late = is_history
            || is_doubtful
            || self.heads.behind().contains(&event.hash())
            || self.is_lost_and_overtaken(event)
            || arrival == Arrival::Fetched && self.may_be_postdated_history(event)?
            || self.author(event) == Author::Theirs && self.predates_senders_rejoin(event)?
            || self.log.end() > self.log.floor() && self.is_overtaken(event)?;
        Ok(match is_late {
            true if is_history => Display::Quiet,
            true => Display::Late,
            false => Display::Live,
        })
    }

    pub(crate) fn supersede_predecessors(&mut self, event: &Event) -> Result<Predecessors> {
        let mode = self.mode();
        let predecessors =
            Predecessors::of(&mut self.buffer, &self.heads, mode, event, LogIndex::MAX)?;
        self.heads.supersede(&predecessors);
        predecessors.all.iter().for_each(|&cited| self.tips.remove(cited));
        Ok(predecessors)
    }

    /// How many events would be read to find the heads that `event` supersedes.
    #[cfg(test)]
    pub(crate) fn count_predecessors(&mut self, event: &Event) -> Result<usize> {
        let mode = self.mode();
        Ok(Predecessors::of(&mut self.buffer, &self.heads, mode, event, LogIndex::MAX)?.all.len())
    }

    /// An outsider's old event leads backfill to its parents once an event that counts follows it.
    fn widen_gap_behind_outsiders(&mut self, predecessors: &Predecessors) -> Result<()> {
        for &hash in &predecessors.all {
            if let Some((index, meta)) = self.buffer.find_meta_of(hash)?
                && meta.below_join
                && meta.supplied_state.is_some()
                && self
                    .row_of(index)?
                    .is_some_and(|row| row.display == Display::Hidden && !row.state.is_partial())
                && let event = self.buffer.event(index)?
                && !self.lets_in(self.mode(), self.current.state(), &event)?
            {
                self.widen_gap(&event)?;
            }
        }
        Ok(())
    }

    pub(crate) fn advance_heads(&mut self, event: &Event, after: Basis) -> Result<()> {
        let predecessors = self.supersede_predecessors(event)?;
        if !predecessors.not_in_graph.is_empty() {
            self.widen_gap_behind_outsiders(&predecessors)?;
        }
        if self.heads.behind().contains(&event.hash()) {
            self.heads.pass_over(&predecessors);
        } else {
            let author = self.author(event);
            self.heads.add(event.index, after, author, &predecessors);
        }
        Ok(())
    }

    pub(crate) fn author(&self, event: &Event) -> Author {
        let is_ours = event.sender().server_name() == self.identity.server_name;
        if is_ours && !self.log.join_boundary().is_after(event) {
            Author::Ours
        } else {
            Author::Theirs
        }
    }
}
