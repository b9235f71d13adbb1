//! Adding an event to the graph: it is authorized, gets a row in the log, and may become a head.

use wade_graph::{Event, Membership};
use wade_store::rooms::{AuthResult, Display, LogRow, Verdict};

use crate::{
    Result,
    engine::{
        Engine,
        base::{Arrival, AuthMode, Basis},
        flows::place::{Among, Place},
        timeline::Finding,
    },
};

impl Engine {
    pub(crate) fn add_to_graph(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
    ) -> Result<AuthResult> {
        let below_join = self.judge().is_below_join(event)?;
        self.add(event, basis, arrival, below_join)
    }

    /// For an event that is known to be no ancestor of our join, whatever its depth. It may be in the
    /// graph already.
    pub(crate) fn add_as_head(&mut self, event: &Event, basis: Basis) -> Result<AuthResult> {
        self.present.heads.look_through_again();
        self.add(event, basis, Arrival::Pushed, false)
    }

    fn add(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
        below_join: bool,
    ) -> Result<AuthResult> {
        let (mode, log_index) = (self.base.mode(), self.base.log.end());
        if mode == AuthMode::Full {
            self.judge().checkpoint_if_due(log_index, None);
        }
        if (self.base.is_boundary_event(event) || self.may_evade_soft_failure(event))
            && !self.base.is_join_parent(event)
        {
            self.timeline().note_old(event)?;
        }
        let participation = self.base.log.participation();
        let was_hidden = self.history().was_hidden_before(event.id(), participation)?;
        if was_hidden {
            self.timeline().keep_holding_back(event)?;
        }
        let earlier =
            self.base.buffer.meta(event.index)?.provisional.map(|it| it.auth_result.verdict);
        let auth_result = self.judge().authorize(mode, event, basis, log_index)?;
        let verdict = auth_result.verdict;
        let soft_fails =
            verdict == Verdict::Accepted && self.judge().soft_fails(event, auth_result)?;
        let forbidden_by = soft_fails.then(|| self.present.current.state());
        if verdict == Verdict::Accepted
            && !soft_fails
            && !below_join
            && self.base.row_of(event.index)?.is_none()
        {
            self.outbox().record_if_kick(event)?;
        }
        let finding = match soft_fails {
            true => Finding::CurrentState { is_allowed: false },
            false => Finding::Verdict { verdict, earlier },
        };
        // One that was set aside and hidden counts from its new row, so that is the one to show it.
        let is_replaced =
            |row: LogRow, start| row.display == Display::Hidden && row.log_index >= start;
        if !self
            .base
            .row_of(event.index)?
            .is_some_and(|row| is_replaced(row, self.base.log.start()))
        {
            self.timeline().reconcile(event, finding)?;
        }
        let is_shown = verdict == Verdict::Accepted && !soft_fails;
        if !is_shown && earlier == Some(Verdict::Accepted) {
            self.timeline().repeat_withdrawal(event)?;
        }
        let has_a_place = is_shown && !(was_hidden && self.timeline().holds_back(event)?);
        let display =
            if has_a_place { self.timeline().display(event, arrival)? } else { Display::Hidden };
        let display = self.timeline().unless_passed(display, event, arrival);
        let display = self.timeline().append(event, display)?;
        self.timeline().await_skipped_parents(event, log_index)?;
        if display == Display::Live {
            self.timeline().record_shown(event, log_index)?;
            self.timeline().record_progress(event);
            self.judge().mark_if_withheld(event)?;
        } else if display != Display::Hidden && event.is_redaction() {
            self.base.agenda.gap_notices.owe(log_index);
        }
        self.timeline().order_across_missing(event, log_index)?;
        if below_join && display == Display::Quiet {
            let start = self.base.log.start();
            // It is history, so it makes no gap among the events since our join.
            self.timeline().order_new_row(event, Some(start))?;
        }
        let current = self.present.current.state();
        if (below_join || self.base.is_boundary_event(event))
            && !self.base.is_join_parent(event)
            && self.judge().parents(mode, event)?.is_none()
            // An outsider's event would lead backfill to its own backdated join, so something must follow it.
            && (!soft_fails || self.present.heads.behind().contains(&event.hash()) || self.heads().lets_in(mode, current, event)?)
        {
            self.history().widen_gap(event)?;
        }
        // If it is shown, only backfill can tell whether it belongs before our join.
        let may_be_out_of_place = display != Display::Hidden && self.base.is_boundary_event(event);
        if may_be_out_of_place || event.state_key().is_none() && self.base.came_as_history(event) {
            self.history().leave_to_backfill(event)?;
        }
        if self.timeline().claims_power_to_redact(event)? {
            // Re-authorization does not weigh these again, so use levels that cannot be forged.
            let confirmed = self.base.join.confirmed_state().filter(|_| below_join);
            let levels = self.base.levels_in(confirmed.unwrap_or(self.present.current.state()))?;
            self.timeline().weigh_redaction(event, levels)?;
        }
        self.base.buffer.set_below_join(event.index, below_join)?;
        if display == Display::Live && event.state_key().is_some() {
            // Clients have taken it for news, and to withdraw it would mean to correct their state.
            self.timeline().anchor(event.index)?;
        }
        self.timeline().settle_anchors(event)?;
        self.base.buffer.unmark_from_outside(event.index)?;
        self.base.agenda.tips.remove(event.hash());
        if mode == AuthMode::Full
            && (self.told().fill_children_of(event)? | self.told().correct_bridges_from(event)?)
            && self.base.agenda.reauth.is_under_way()
        {
            // Its descendants stand for it only once their states have been corrected.
            self.present.heads.forget_behind(event.hash());
        }
        self.told().carry_past_bridges(event, auth_result.after)?;
        self.told().reconsider_children_below_join(event)?;
        let is_accepted = auth_result.verdict == Verdict::Accepted;
        // A resident with the wrong state accepts a join that we reject.
        let is_plausible_join = event.membership() == Some(Membership::Join)
            && !self.base.buffer.meta(event.index)?.fails_auth_events;
        if (is_accepted || is_plausible_join) && !self.base.is_boundary_event(event) {
            self.outbox().record_news(event);
        }
        let place = self.find_place(&mut Among::Present, event, auth_result)?;
        let after = Basis { state: auth_result.after, provenance: basis.provenance };
        self.take_place(Among::Present, event, place, after)?;
        match place {
            Place::Head | Place::BehindAHead => {
                self.heads().update_current(event, auth_result, is_shown)?;
                self.outbox().withdraw_if_losing_invite(event, is_shown)?;
                self.confirm(event)?;
            }
            Place::PassedThrough => self.present.current.invalidate(),
            Place::Outside => self.outbox().withdraw_if_losing_invite(event, false)?,
            Place::Nowhere | Place::NotYetKnown => {
                if self.base.pending.get(event.id()).is_some_and(|it| it.arrival == Arrival::Pushed)
                    && (is_accepted || self.heads().has_known_author(event)?)
                {
                    self.heads().add_lasting_tip(event)?;
                }
            }
        }
        if mode == AuthMode::Full {
            self.told().check_states_used_by(event)?;
            self.told().suspect_states_behind_verdict(event, forbidden_by)?;
            self.heads().note_parent_of_outsider(event);
            self.told().check_bridges_from(event)?;
        }
        let (id, parents, verdict) = (event.id(), event.prev_events(), auth_result.verdict);
        tracing::debug!(%id, ?parents, ?verdict, shown = ?is_shown, below_join, "added an event to the graph");
        self.base.agenda.shelf_quota.refund(event.index);
        self.base.unshelve_children_of(event)?;
        self.base.agenda.absent.forget(event.hash());
        self.base.pending.in_graph(event.id());
        self.judge().settle_restriction(event, verdict)?;
        Ok(auth_result)
    }

    /// Partial state hides nothing, so what comes from a server that is not listed is judged like an old event.
    fn may_evade_soft_failure(&self, event: &Event) -> bool {
        let server = event.sender().server_name();
        self.base.join.is_partial()
            && server != self.base.identity.server_name
            && !self.audience.outbox.destinations().contains(server)
    }
}
