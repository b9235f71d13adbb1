//! Where an authorized event stands among the heads (journal/placing-an-event.md).
//!
//! An event is placed when it is added to the graph, and again by each re-authorization that passes its
//! row. Both must come to the same heads, so both go through here. They differ only in [whose](Among) heads
//! those are.

use wade_graph::{Event, Graph, State};
use wade_store::rooms::{AuthResult, Display, LogIndex, Verdict};

use crate::{
    Result,
    engine::{
        Engine,
        base::{AuthMode, Basis, Predecessors, Reauthorization},
        heads::Pass,
    },
};

/// The heads among which an event is placed.
pub(super) enum Among<'a> {
    /// The room's own, which resolve to the current state.
    Present,
    /// Those that `reauth` has worked out up to the event's `row`.
    Past {
        reauth: &'a mut Reauthorization,
        row: LogIndex,
        /// The state of each is already known to allow the event.
        all_allow_it: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    /// It counts, and takes the place of the heads that it follows.
    Head,
    /// It counts, but a head descends from it already.
    BehindAHead,
    /// It counts for nothing itself, but a head descends from it, and so from its parents.
    PassedThrough,
    /// It is accepted, and [set aside](crate::engine::heads) as coming from outside the room.
    Outside,
    /// It is rejected or below our join, and no head descends from it.
    Nowhere,
    /// The re-authorization waits for its heads to be resolved, and will come to this row again.
    NotYetKnown,
}

impl Place {
    pub(super) fn counts(self) -> bool {
        matches!(self, Self::Head | Self::BehindAHead)
    }

    /// Whether the event's ancestors are no heads any more.
    pub(super) fn supersedes(self) -> bool {
        self.counts() || self == Self::PassedThrough
    }
}

impl Engine {
    /// Decides the place of an event that has been authorized with `result`.
    pub(super) fn find_place(
        &mut self,
        among: &mut Among,
        event: &Event,
        result: AuthResult,
    ) -> Result<Place> {
        let counts =
            result.verdict == Verdict::Accepted && !self.base.buffer.meta(event.index)?.below_join;
        let behind = match among {
            Among::Present => self.present.heads.behind(),
            Among::Past { reauth, .. } => &reauth.behind,
        };
        Ok(match (counts, behind.contains(&event.hash())) {
            (true, true) => Place::BehindAHead,
            (false, true) => Place::PassedThrough,
            (false, false) => Place::Nowhere,
            (true, false) => match self.is_let_in(among, event, result)? {
                Some(true) if !self.heads().is_set_aside_on_a_guess(event)? => Place::Head,
                Some(_) => Place::Outside,
                None => Place::NotYetKnown,
            },
        })
    }

    /// The test of ruling 3, against the state that the heads resolve to. `None` if that must be waited for.
    fn is_let_in(
        &mut self,
        among: &mut Among,
        event: &Event,
        result: AuthResult,
    ) -> Result<Option<bool>> {
        let (mode, state) = match among {
            Among::Present => {
                let (mode, current) = (self.base.mode(), self.present.current.state());
                if self.present.heads.indexes().next().is_none()
                    || mode == AuthMode::Full && current == result.before
                {
                    return Ok(Some(true));
                }
                (mode, Some(current))
            }
            Among::Past { reauth, all_allow_it, .. } => {
                if *all_allow_it || self.heads().every_head_lets_in(&reauth.heads, event, result)? {
                    return Ok(Some(true));
                }
                (AuthMode::Full, self.state_so_far(reauth)?)
            }
        };
        state.map(|state| self.heads().lets_in(mode, state, event)).transpose()
    }

    /// The resolution of the re-authorization's heads. If that is costly, it waits for the result.
    pub(super) fn state_so_far(&mut self, reauth: &mut Reauthorization) -> Result<Option<State>> {
        let pass = Pass::Reauthorization { before: reauth.next };
        self.heads().set_aside_raced(&mut reauth.heads, pass)?;
        let state = match reauth.heads.are_tested() {
            true => self.base.resolve_for_reauth(reauth.heads.merge())?,
            false => None,
        };
        reauth.is_blocked |= state.is_none();
        Ok(state)
    }

    /// Changes the heads as `place` demands. The state `after` the event is that of a new head.
    pub(super) fn take_place(
        &mut self,
        among: Among,
        event: &Event,
        place: Place,
        after: Basis,
    ) -> Result<()> {
        if place == Place::Outside {
            return self.heads().keep_outside(event);
        } else if !place.supersedes() {
            return Ok(());
        }
        let (heads, predecessors) = match among {
            Among::Present => {
                let predecessors = self.heads().supersede_predecessors(event)?;
                if place.counts() && !predecessors.not_in_graph.is_empty() {
                    self.widen_gap_behind_outsiders(&predecessors)?;
                }
                (&mut *self.present.heads, predecessors)
            }
            Among::Past { reauth, row, .. } => {
                let buffer = &mut self.base.buffer;
                let predecessors =
                    Predecessors::of(buffer, &reauth.heads, AuthMode::Full, event, row)?;
                self.heads().note_counted(event, &predecessors)?;
                reauth.behind.extend(&predecessors.not_in_graph);
                reauth.heads.supersede(&predecessors);
                (&mut reauth.heads, predecessors)
            }
        };
        match place {
            Place::Head => heads.add(event.index, after, self.base.author(event), &predecessors),
            _ => heads.pass_over(&predecessors),
        }
        Ok(())
    }

    /// Has an event count after all that was set aside.
    pub(super) fn place_readmitted(&mut self, event: &Event, after: Basis) -> Result<()> {
        let is_behind = self.present.heads.behind().contains(&event.hash());
        let place = if is_behind { Place::BehindAHead } else { Place::Head };
        self.take_place(Among::Present, event, place, after)
    }

    /// An outsider's old event leads backfill to its parents once an event that counts follows it.
    fn widen_gap_behind_outsiders(&mut self, predecessors: &Predecessors) -> Result<()> {
        for &hash in &predecessors.all {
            let (mode, current) = (self.base.mode(), self.present.current.state());
            if let Some((index, meta)) = self.base.buffer.find_meta_of(hash)?
                && meta.below_join
                && meta.supplied_state.is_some()
                && self
                    .base
                    .row_of(index)?
                    .is_some_and(|row| row.display == Display::Hidden && !row.state.is_partial())
                && let event = self.base.buffer.event(index)?
                && !self.heads().lets_in(mode, current, &event)?
            {
                self.history().widen_gap(&event)?;
            }
        }
        Ok(())
    }
}
