//! From partial to full state: every provisional event is judged again, in the order in which it
//! was placed, a slice at a time. Live events go on being judged provisionally meanwhile. When
//! the second pass has caught up, one commit changes the state, the heads and what is shown.

use std::collections::HashSet;

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph, State};
use wade_store::rooms::{Display, Judgement, LogIndex, LogRow, Verdict};

use super::{
    Engine,
    heads::{Behind, Heads, Predecessors},
    intake::Arrival,
    judge::{Basis, World},
};
use crate::{Need, Result};

const ROWS_PER_TURN: usize = 500;

/// It is not saved: after a restart the pass begins again, and finds its judgements made.
pub(super) struct Settling {
    start: LogIndex,
    next: LogIndex,
    is_blocked: bool,
    heads: Heads,
    behind: Behind,
    /// The join's parents, from when they are settled until the pass reaches their rows.
    ahead: HashSet<EventIndex>,
    /// The events whose verdict changed.
    overturned: Vec<(EventIndex, Verdict)>,
    /// The edges that were set aside, and their descendants.
    unsettled: Vec<EventIndex>,
}

impl From<LogIndex> for Settling {
    fn from(start: LogIndex) -> Self {
        Self {
            start,
            next: start,
            is_blocked: false,
            heads: Heads::default(),
            behind: Behind::default(),
            ahead: HashSet::new(),
            overturned: Vec::new(),
            unsettled: Vec::new(),
        }
    }
}

impl Settling {
    pub(super) fn can_go_on(&self) -> bool {
        !self.is_blocked
    }

    pub(super) fn unblock(&mut self) {
        self.is_blocked = false;
    }

    pub(super) fn has_begun(&self) -> bool {
        self.next > self.start
    }
}

impl Engine {
    /// Call it first in a turn: it reads the log from disk.
    pub(crate) fn settle_some(&mut self) -> Result<()> {
        let Some(mut pass) = self.settling.take_if(|pass| pass.can_go_on()) else { return Ok(()) };
        let (archive, rest) = (self.archive(), pass.next..self.progress.log_end);
        let (forward, all) = (Direction::Forward, Display::Hidden);
        for row in archive.store.log(archive.number, rest, forward, all, ROWS_PER_TURN)? {
            self.settle_row(&mut pass, row)?;
            if pass.is_blocked {
                break;
            }
            pass.next = row.place.next();
        }
        if pass.next == self.progress.log_end {
            return self.turn_full(pass);
        }
        self.settling = Some(pass);
        Ok(())
    }

    fn settle_row(&mut self, pass: &mut Settling, row: LogRow) -> Result<()> {
        let event = self.ledger.event(row.event)?;
        if !pass.has_begun() {
            self.settle_join_parents(pass, &event)?;
        }
        let is_guessed = self.partial.as_ref().is_some_and(|p| p.guessed.contains_key(&row.event));
        let Some(judgement) = self.settle(&event)? else {
            if is_guessed || !pass.has_begun() {
                pass.is_blocked = true;
            } else {
                pass.unsettled.push(row.event);
            }
            return Ok(());
        };
        if is_guessed && let Some(partial) = &mut *self.partial {
            partial.guessed.remove(&row.event);
            self.pending.edges.remove(event.id());
        }
        pass.ahead.remove(&row.event);

        let standing = self.ledger.standing(row.event)?;
        let provisional = self.world().judgement(&standing);
        if provisional.is_some_and(|(provisional, _)| provisional.verdict != judgement.verdict) {
            pass.overturned.push((row.event, judgement.verdict));
        }
        if judgement.verdict == Verdict::Accepted && !standing.presumed_past {
            let is_reached = |index| pass.has_begun() && !pass.ahead.contains(&index);
            let predecessors =
                Predecessors::of(&mut self.ledger, World::Settled, &event, is_reached)?;
            pass.behind.extend(&predecessors.unplaced);
            pass.heads.supersede(&predecessors);
            if !pass.behind.contains(&event.hash()) {
                let after = Basis::firm(judgement.after);
                pass.heads.add(row.event, after, self.author(&event), &predecessors);
            }
        }
        Ok(())
    }

    /// They were fetched after the join, so their rows come after its own.
    fn settle_join_parents(&mut self, pass: &mut Settling, join: &Event) -> Result<()> {
        for parent in join.prev_events() {
            if let Some(index) = self.ledger.find(parent)? {
                self.settle(&*self.ledger.event(index)?)?;
                pass.ahead.insert(index);
            }
        }
        Ok(())
    }

    fn settle(&mut self, event: &Event) -> Result<Option<Judgement>> {
        if let Some(judgement) = self.ledger.standing(event.index)?.settled {
            return Ok(Some(judgement));
        }
        let before = self.full_state_before(event)?;
        before.map(|state| self.judge(World::Settled, event, Basis::firm(state))).transpose()
    }

    /// What we can work out ourselves counts for more than what we were told.
    pub(super) fn full_state_before(&mut self, event: &Event) -> Result<Option<State>> {
        let standing = self.ledger.standing(event.index)?;
        if let Some(settled) = standing.settled {
            return Ok(Some(settled.before));
        }
        Ok(self.derive(World::Settled, event)?.map(|basis| basis.state).or(standing.told))
    }

    fn turn_full(&mut self, mut pass: Settling) -> Result<()> {
        let Some(partial) = self.partial.take() else { return Ok(()) };
        self.resync = None;
        let join = self.ledger.event(partial.join)?;
        self.pending.stop_waiting(&join);
        let at_join = self.ledger.standing(join.index)?.settled.map_or(State::EMPTY, |j| j.after);
        if pass.heads.states().is_empty() {
            // The join itself was rejected, and nothing accepted came after it.
            let author = self.author(&join);
            pass.heads.add(join.index, Basis::firm(at_join), author, &Predecessors::default());
        }
        self.progress.state = self.resolve(pass.heads.states())?;
        *self.heads = pass.heads;
        *self.behind = pass.behind;

        for &(event, verdict) in &pass.overturned {
            match verdict {
                Verdict::Accepted => self.reinstate(event)?,
                Verdict::Rejected => self.withdraw(event)?,
            }
        }
        for &event in &pass.unsettled {
            self.withdraw(event)?;
            let held = self.held_as_received(event)?;
            self.pending.add(held, &partial.resident, Need::Parent, Arrival::Pushed);
        }
        self.pending.look_at_all();
        self.complete_audience(at_join, partial.outbox_start)?;
        tracing::info!(
            room = %self.archive().id,
            judged_again = pass.next.0 - pass.start.0,
            overturned = pass.overturned.len(),
            set_aside = pass.unsettled.len(),
            "the room has full state",
        );
        self.announce()
    }

    fn withdraw(&mut self, event: EventIndex) -> Result<()> {
        if let Some(row) = self.row_of(event)?.filter(|row| row.display != Display::Hidden) {
            self.ledger.set_log_row(LogRow { display: Display::Hidden, ..row });
            let (room, event) = (self.archive().number, self.ledger.event(event)?);
            self.ledger.batch.add_withdrawal(room, event.id());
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
