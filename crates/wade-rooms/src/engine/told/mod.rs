//! States that peers tell us, where we cannot derive them: taking them, correcting them, and
//! going on where nobody tells one.
//!
//! It has no records of its own, and adds no event to the graph.

mod after_our_join;
mod attested;
mod below_join;
pub(super) mod bridges;
mod disputes;
pub(super) mod forgone;
mod from_creation;
pub(super) mod guesses;
pub(super) mod known_parents;
mod late_parents;
mod passed_over;
mod replay;
mod state_unavailable;
pub(super) mod stuck;
pub(super) mod supplied_state;
pub(super) mod suspect_states;
pub(super) mod unused_states;

pub(crate) use self::replay::ReplayTurn;
pub use self::replay::{Replay, Replayed};
use crate::engine::{
    base::{Audience, Base, Present},
    history::{Backfill, HistoryState},
    judge::{Judge, JudgeState},
    outbox::{Dispatch, OutboxState},
    timeline::{Timeline, TimelineState},
};

/// Takes the states that peers tell, and mends them.
pub(crate) struct Corrections<'a> {
    pub(super) base: &'a mut Base,
    pub(super) present: &'a mut Present,
    pub(super) audience: &'a mut Audience,
    pub(super) judge: &'a mut JudgeState,
    pub(super) outbox: &'a mut OutboxState,
    pub(super) timeline: &'a mut TimelineState,
    pub(super) history: &'a mut HistoryState,
}

impl Corrections<'_> {
    fn judge(&mut self) -> Judge<'_> {
        Judge { base: self.base, present: self.present, audience: self.audience, own: self.judge }
    }

    fn outbox(&mut self) -> Dispatch<'_> {
        Dispatch {
            base: self.base,
            present: self.present,
            audience: self.audience,
            judge: self.judge,
            own: self.outbox,
        }
    }

    fn timeline(&mut self) -> Timeline<'_> {
        Timeline {
            base: self.base,
            present: self.present,
            audience: self.audience,
            judge: self.judge,
            own: self.timeline,
        }
    }

    fn history(&mut self) -> Backfill<'_> {
        Backfill {
            base: self.base,
            present: self.present,
            audience: self.audience,
            judge: self.judge,
            timeline: self.timeline,
            own: self.history,
        }
    }
}
