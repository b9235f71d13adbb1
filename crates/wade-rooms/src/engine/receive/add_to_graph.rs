//! Giving an event its place: a judgement, a row in the log, and perhaps a say in the state.

use wade_graph::{Event, EventIndex};
use wade_store::rooms::{AuthResult, Display, LogIndex, LogRow, Verdict};

use super::{
    authorize::{AuthMode, Basis},
    heads::{Author, Predecessors},
    intake::Arrival,
};
use crate::Result;
use crate::engine::Engine;

impl Engine {
    pub(crate) fn add_to_graph(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
    ) -> Result<AuthResult> {
        let (mode, log_index) = (self.mode(), self.progress.log_end);
        if mode == AuthMode::Full {
            self.checkpoint_if_due(log_index, None);
        }
        let is_from_history = self.is_from_history(event)?;
        let auth_result = self.authorize(mode, event, basis, log_index)?;
        let is_shown =
            auth_result.verdict == Verdict::Accepted && !self.soft_fails(event, auth_result)?;
        let display = if is_shown { self.display(event, arrival)? } else { Display::Hidden };
        let display = self.append(event.index, display)?;
        if display == Display::Live {
            self.record_shown(event, log_index)?;
        }
        let may_be_past = self.may_be_past(event, arrival);
        let is_doubtful = (may_be_past || event.depth() < self.progress.join_boundary.depth)
            && !self.follows_news(event)?;
        let presumed_past = is_from_history || is_doubtful && may_be_past;
        if is_doubtful && !presumed_past {
            self.verify_date(event)?;
        }
        if (presumed_past || self.is_boundary_event(event))
            && !self.is_join_parent(event)
            && self.parents(mode, event)?.is_none()
        {
            self.widen_gap(event)?;
        }
        if self.claims_power_to_redact(event)? {
            // No review weighs an old one again, so it is not held to levels that may be forged.
            let confirmed = self.partial.as_ref().filter(|_| presumed_past).map(|p| p.confirmed);
            self.weigh_redaction(event, self.levels_in(confirmed.unwrap_or(self.progress.state))?)?;
        }
        self.buffer.amend(event.index, |meta| meta.presumed_past = presumed_past)?;
        if auth_result.verdict == Verdict::Accepted && !presumed_past {
            self.advance_heads(
                event,
                Basis { state: auth_result.after, provenance: basis.provenance },
            )?;
            self.update_current(event, auth_result, is_shown)?;
            self.confirm(event)?;
        } else if self.behind.contains(&event.hash()) {
            // It counts for nothing itself, but an accepted event descends from its parents.
            self.supersede_predecessors(event)?;
            self.progress.is_interim = true;
        }
        if mode == AuthMode::Full {
            self.check_bridges_from(event.hash())?;
        }
        let (id, parents, verdict) = (event.id(), event.prev_events(), auth_result.verdict);
        tracing::debug!(%id, ?parents, ?verdict, shown = ?is_shown, presumed_past, "placed an event");
        self.pending.in_graph(event.id());
        self.adrift.remove(event);
        Ok(auth_result)
    }

    fn may_be_past(&self, event: &Event, arrival: Arrival) -> bool {
        let is_from_a_peer = self.pending.get(event.id()).is_some();
        // What nobody offered as news goes by depth alone, since a fast clock can date an ancestor
        // of our join after it.
        // So does what may be behind an earlier stay, since backfill stops there.
        is_from_a_peer && (self.is_boundary_event(event) || event.depth() < *self.earlier_depth)
            || arrival == Arrival::Fetched && event.depth() < self.progress.join_boundary.depth
    }

    /// Backfill or an earlier stay has had it, so it is no news whatever it claims.
    fn is_from_history(&mut self, event: &Event) -> Result<bool> {
        let log_index = self.buffer.meta(event.index)?.log_index;
        Ok(log_index.is_some_and(|log_index| {
            log_index < LogIndex::start_of(self.progress.log_end.participation())
        }) && event.depth() < self.progress.join_boundary.depth
            && self.pending.get(event.id()).is_some())
    }

    /// Then it is no ancestor of our join, whatever it claims.
    fn follows_news(&mut self, event: &Event) -> Result<bool> {
        let participation = LogIndex::start_of(self.progress.log_end.participation());
        for parent in event.prev_events() {
            if let Some((_, parent)) = self.buffer.find_meta(parent)?
                && parent.log_index.is_some_and(|log_index| log_index >= participation)
                && !parent.presumed_past
            {
                return Ok(!self.is_join_parent(event));
            }
        }
        Ok(false)
    }

    /// Check 6. Under partial state it is skipped, since a false ban would hide events for good.
    fn soft_fails(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let mut current = self.progress.state;
        if self.mode() != AuthMode::Full || current == auth_result.before {
            return Ok(false);
        }
        // Its sender may have joined on a branch that our heads say nothing of. Synapse likewise
        // merges in the state that it was told across a gap.
        if self.crosses_boundary(event)? {
            let merge = [current, auth_result.before].into_iter().collect();
            current = self.resolve_if_cheap(&merge)?.unwrap_or(current);
        }
        Ok(self.check_at(AuthMode::Full, event, &event.auth, current)?.is_err())
    }

    pub(crate) fn crosses_boundary(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self.buffer.find_meta(parent)?.is_some_and(|(_, parent)| parent.presumed_past) {
                return Ok(true);
            }
        }
        Ok(self.buffer.meta(event.index)?.supplied_state.is_some())
    }

    /// An event that follows its parents is in order. The rest is about those that may not.
    fn display(&mut self, event: &Event, arrival: Arrival) -> Result<Display> {
        // Backfill will show it where it belongs.
        if self.precedes_join(event) {
            return Ok(Display::Hidden);
        }
        let is_history = self.progress.join_boundary.is_after(event) && arrival == Arrival::Fetched;
        // Our join is news even if the resident put it behind the user's last words.
        let is_late = is_history
            || self.behind.contains(&event.hash())
            || self.is_lost_and_overtaken(event)
            || self.author(event) == Author::Theirs && self.predates_senders_rejoin(event)?
            || self.progress.log_end > self.progress.floor && self.is_overtaken(event)?;
        Ok(if is_late { Display::Quiet } else { Display::Live })
    }

    /// Adds a row to the log, and says how it is shown: no event is shown twice (ruling 6).
    fn append(&mut self, event: EventIndex, display: Display) -> Result<Display> {
        let earlier = self.row_of(event)?;
        let display = match earlier.map(|row| row.display) {
            None => display,
            Some(Display::Hidden) => display.min(Display::Quiet),
            Some(Display::Quiet | Display::Live) => Display::Hidden,
        };
        let log_index = self.progress.log_end;
        self.progress.log_end = log_index.next();
        self.buffer.set_log_row(LogRow { log_index, event, display, state: self.state() });
        if earlier.is_none_or(|row| row.display == Display::Hidden) {
            self.buffer.amend(event, |meta| meta.log_index = Some(log_index))?;
        }
        Ok(display)
    }

    /// The row that decides whether the event is shown.
    pub(crate) fn row_of(&mut self, event: EventIndex) -> Result<Option<LogRow>> {
        let log_index = self.buffer.meta(event)?.log_index;
        Ok(log_index.map(|log_index| self.buffer.log_row(log_index)).transpose()?.flatten())
    }

    fn supersede_predecessors(&mut self, event: &Event) -> Result<Predecessors> {
        let mode = self.mode();
        let predecessors = Predecessors::of(&mut self.buffer, mode, event, LogIndex::MAX)?;
        if !predecessors.not_in_graph.is_empty() {
            self.behind.extend(&predecessors.not_in_graph);
        }
        self.heads.supersede(&predecessors);
        Ok(predecessors)
    }

    fn advance_heads(&mut self, event: &Event, after: Basis) -> Result<()> {
        let predecessors = self.supersede_predecessors(event)?;
        if !self.behind.contains(&event.hash()) {
            let author = self.author(event);
            self.heads.add(event.index, after, author, &predecessors);
        }

        Ok(())
    }

    pub(crate) fn author(&self, event: &Event) -> Author {
        let is_ours = event.sender().server_name() == self.identity.server_name;
        if is_ours && !self.progress.join_boundary.is_after(event) {
            Author::Ours
        } else {
            Author::Theirs
        }
    }
}
