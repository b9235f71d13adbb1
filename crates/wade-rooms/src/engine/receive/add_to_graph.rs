//! Giving an event its place: a judgement, a row in the log, and perhaps a say in the state.

use wade_graph::{Event, EventIndex};
use wade_store::rooms::{Display, Judgement, LogIndex, LogRow, Verdict};

use super::{
    Engine,
    heads::{Author, Predecessors},
    intake::Arrival,
    judge::{Basis, World},
};
use crate::Result;

impl Engine {
    pub(super) fn place(
        &mut self,
        event: &Event,
        basis: Basis,
        arrival: Arrival,
    ) -> Result<Judgement> {
        let (world, place) = (self.world(), self.progress.log_end);
        if world == World::Settled {
            self.checkpoint_if_due(place, None);
        }
        let is_from_history = self.is_from_history(event)?;
        let judgement = self.judge(world, event, basis, place)?;
        let is_shown =
            judgement.verdict == Verdict::Accepted && !self.soft_fails(event, judgement)?;
        let display = if is_shown { self.display(event, arrival)? } else { Display::Hidden };
        let display = self.append(event.index, display)?;
        if display == Display::Live {
            self.note_shown(event, place)?;
        }
        let may_be_past = self.may_be_past(event, arrival);
        let is_doubtful = (may_be_past || event.depth() < self.progress.horizon.depth)
            && !self.follows_news(event)?;
        let presumed_past = is_from_history || is_doubtful && may_be_past;
        if is_doubtful && !presumed_past {
            self.question_date(event)?;
        }
        if (presumed_past || self.is_edge(event))
            && !self.is_join_parent(event)
            && self.parents(world, event)?.is_none()
        {
            self.widen_gap(event)?;
        }
        if self.claims_power_to_redact(event)? {
            // No review weighs an old one again, so it is not held to levels that may be forged.
            let confirmed = self.partial.as_ref().filter(|_| presumed_past).map(|p| p.confirmed);
            self.weigh_redaction(event, self.levels_in(confirmed.unwrap_or(self.progress.state))?)?;
        }
        self.ledger.amend(event.index, |standing| standing.presumed_past = presumed_past)?;
        if judgement.verdict == Verdict::Accepted && !presumed_past {
            self.advance_heads(event, Basis { state: judgement.after, footing: basis.footing })?;
            self.update_current(event, judgement, is_shown)?;
            self.confirm(event)?;
        } else if self.behind.contains(&event.hash()) {
            // It counts for nothing itself, but an accepted event descends from its parents.
            self.supersede_predecessors(event)?;
            self.progress.is_interim = true;
        }
        if world == World::Settled {
            self.check_bridges_from(event.hash())?;
        }
        let (id, parents, verdict) = (event.id(), event.prev_events(), judgement.verdict);
        tracing::debug!(%id, ?parents, ?verdict, shown = ?is_shown, presumed_past, "placed an event");
        self.pending.placed(event.id());
        self.adrift.remove(event);
        Ok(judgement)
    }

    fn may_be_past(&self, event: &Event, arrival: Arrival) -> bool {
        let is_from_a_peer = self.pending.get(event.id()).is_some();
        // What nobody offered as news goes by depth alone, since a fast clock can date an ancestor
        // of our join after it.
        // So does what may be behind an earlier stay, since backfill stops there.
        is_from_a_peer && (self.is_edge(event) || event.depth() < *self.earlier_depth)
            || arrival == Arrival::Fetched && event.depth() < self.progress.horizon.depth
    }

    /// Backfill or an earlier stay has had it, so it is no news whatever it claims.
    fn is_from_history(&mut self, event: &Event) -> Result<bool> {
        let place = self.ledger.standing(event.index)?.place;
        Ok(place.is_some_and(|place| place < LogIndex::start_of(self.progress.log_end.stay()))
            && event.depth() < self.progress.horizon.depth
            && self.pending.get(event.id()).is_some())
    }

    /// Then it is no ancestor of our join, whatever it claims.
    fn follows_news(&mut self, event: &Event) -> Result<bool> {
        let stay = LogIndex::start_of(self.progress.log_end.stay());
        for parent in event.prev_events() {
            if let Some((_, parent)) = self.ledger.find_standing(parent)?
                && parent.place.is_some_and(|place| place >= stay)
                && !parent.presumed_past
            {
                return Ok(!self.is_join_parent(event));
            }
        }
        Ok(false)
    }

    /// Check 6. Under partial state it is skipped, since a false ban would hide events for good.
    fn soft_fails(&mut self, event: &Event, judgement: Judgement) -> Result<bool> {
        let mut current = self.progress.state;
        if self.world() != World::Settled || current == judgement.before {
            return Ok(false);
        }
        // Its sender may have joined on a branch that our heads say nothing of. Synapse likewise
        // merges in the state that it was told across a gap.
        if self.comes_over_an_edge(event)? {
            let merge = [current, judgement.before].into_iter().collect();
            current = self.resolve_if_cheap(&merge)?.unwrap_or(current);
        }
        Ok(self.check_at(World::Settled, event, &event.auth, current)?.is_err())
    }

    pub(super) fn comes_over_an_edge(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self.ledger.find_standing(parent)?.is_some_and(|(_, parent)| parent.presumed_past) {
                return Ok(true);
            }
        }
        Ok(self.ledger.standing(event.index)?.told.is_some())
    }

    /// An event that follows its parents is in order. The rest is about those that may not.
    fn display(&mut self, event: &Event, arrival: Arrival) -> Result<Display> {
        // Backfill will show it where it belongs.
        if self.precedes_join(event) {
            return Ok(Display::Hidden);
        }
        let is_history = self.progress.horizon.is_after(event) && arrival == Arrival::Fetched;
        // Our join is news even if the resident put it behind the user's last words.
        let is_late = is_history
            || self.behind.contains(&event.hash())
            || self.is_lost_and_overtaken(event)
            || self.author(event) == Author::Theirs && self.is_from_a_forsaken_stay(event)?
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
        let place = self.progress.log_end;
        self.progress.log_end = place.next();
        self.ledger.set_log_row(LogRow { place, event, display, state: self.state() });
        if earlier.is_none_or(|row| row.display == Display::Hidden) {
            self.ledger.amend(event, |standing| standing.place = Some(place))?;
        }
        Ok(display)
    }

    /// The row that decides whether the event is shown.
    pub(super) fn row_of(&mut self, event: EventIndex) -> Result<Option<LogRow>> {
        let place = self.ledger.standing(event)?.place;
        Ok(place.map(|place| self.ledger.log_row(place)).transpose()?.flatten())
    }

    fn supersede_predecessors(&mut self, event: &Event) -> Result<Predecessors> {
        let world = self.world();
        let predecessors = Predecessors::of(&mut self.ledger, world, event, LogIndex::MAX)?;
        if !predecessors.unplaced.is_empty() {
            self.behind.extend(&predecessors.unplaced);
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

    pub(super) fn author(&self, event: &Event) -> Author {
        let is_ours = event.sender().server_name() == self.identity.server_name;
        if is_ours && !self.progress.horizon.is_after(event) {
            Author::Ours
        } else {
            Author::Theirs
        }
    }
}
