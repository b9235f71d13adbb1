//! The current state, and how far the [resolution of the heads](crate::engine::heads::current_state) has come.

use serde::{Deserialize, Serialize};
use wade_graph::State;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        agenda::merges::Merge,
        saved::{Saved, impl_part},
    },
};

/// After this many resolutions that the heads outran, our next event merges them whatever it costs.
const MAX_OUTRUN: u32 = 100;
/// Or after this many in a row that they outran by fewer than [`FLOOD`] changes of state. More than
/// that, and the fork is still arriving: every server would have to repeat a merge with a part of
/// it, and then another with the rest.
const MAX_BARELY_OUTRUN: u32 = 8;
const FLOOD: u32 = 16;

pub(crate) struct CurrentState {
    pub(crate) saved: Saved<Resolved>,
    pub(crate) background: BackgroundMerge,
    /// The full state up to which [lost entries](crate::engine::told::suspect_states) have been sought.
    pub(crate) searched_for_losses: Option<State>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Resolved {
    pub(crate) state: State,
    is_interim: bool,
}

impl CurrentState {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let saved = Saved::<Resolved>::load(cache, "current state")?;
        let searched_for_losses = Some(saved.state).filter(|&state| state != State::EMPTY);
        Ok(Self { saved, background: BackgroundMerge::default(), searched_for_losses })
    }

    pub(crate) fn state(&self) -> State {
        self.saved.state
    }

    pub(crate) fn is_interim(&self) -> bool {
        self.saved.is_interim
    }

    /// `state` is the resolution of the present heads.
    pub(crate) fn set(&mut self, state: State) {
        *self.saved = Resolved { state, is_interim: false };
        self.background = BackgroundMerge::default();
    }

    /// The heads have changed, and are to be resolved at the end of the turn.
    pub(crate) fn invalidate(&mut self) {
        self.saved.is_interim = true;
    }

    /// Whether the heads have changed so often while they were resolved that waiting is of no use.
    pub(crate) fn is_hopeless(&self) -> bool {
        let BackgroundMerge { outrun, barely_outrun, .. } = self.background;
        outrun >= MAX_OUTRUN || barely_outrun >= MAX_BARELY_OUTRUN
    }
}

impl_part!(CurrentState { parts: [saved], rest: [background, searched_for_losses] });

#[derive(Default)]
pub(crate) struct BackgroundMerge {
    /// The heads that are being resolved, and the interim state when they were the heads.
    pub(crate) running: Option<(Merge, State)>,
    outrun: u32,
    barely_outrun: u32,
    /// The state events that have come since the running resolution began.
    pub(crate) changes: u32,
    /// Messages or memberships have moved the heads in this turn, and the state has yet to follow.
    pub(crate) is_stale: bool,
    /// How many of those were memberships.
    pub(crate) unresolved: u32,
}

impl BackgroundMerge {
    pub(crate) fn record_outrun(&mut self) {
        let was_flooded = self.changes >= FLOOD;
        self.outrun += 1;
        self.barely_outrun = if was_flooded { 0 } else { self.barely_outrun + 1 };
    }
}
