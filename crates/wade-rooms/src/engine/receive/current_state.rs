//! The current state: the resolution of the heads' states.
//!
//! While a deep fork arrives, resolving after each of its events would be quadratic. Then the
//! state is *interim*: the last resolution, with each change since that conflicts with nothing.
//! One resolution at a time runs in the background, until one finds the heads unchanged.

use wade_graph::{Edits, Event, Prefix, State};
use wade_store::rooms::Judgement;

use super::{Engine, merge::Merge};
use crate::Result;

/// After this many resolutions that the heads outran, our next event merges them whatever it costs.
const PATIENCE: u32 = 100;
/// Or after this many in a row that they outran by fewer than [`FLOOD`] changes of state. More than
/// that, and the fork is still arriving: every server would have to repeat a merge with a part of
/// it, and then another with the rest.
const PATIENCE_WITH_A_TRICKLE: u32 = 8;
const FLOOD: u32 = 16;

#[derive(Default)]
pub(super) struct Chase {
    /// The heads that are being resolved, and the interim state when they were the heads.
    running: Option<(Merge, State)>,
    outrun: u32,
    barely_outrun: u32,
    /// The state events that have come since the running resolution began.
    changes: u32,
    /// Messages have moved the heads in this turn, and the state has yet to follow.
    is_stale: bool,
}

impl Chase {
    pub(super) fn is_hopeless(&self) -> bool {
        self.outrun >= PATIENCE || self.barely_outrun >= PATIENCE_WITH_A_TRICKLE
    }

    fn note_outrun(&mut self) {
        let was_flooded = std::mem::take(&mut self.changes) >= FLOOD;
        self.outrun += 1;
        self.barely_outrun = if was_flooded { 0 } else { self.barely_outrun + 1 };
    }
}

impl Engine {
    /// Follows the heads after an accepted event has changed them. `fits` is whether the current
    /// state allows the event.
    pub(super) fn update_current(
        &mut self,
        event: &Event,
        judgement: Judgement,
        fits: bool,
    ) -> Result<()> {
        // A message only carries on its parents' states, so merging the heads anew can wait for the
        // next change of state or the end of the turn. That spares most merges of the heads.
        let is_in_a_turn = self.pending.get(event.id()).is_some();
        if event.state_key().is_none() && is_in_a_turn && !self.comes_over_an_edge(event)? {
            self.chase.is_stale = true;
            return Ok(());
        }
        if !self.progress.is_interim
            && let Some(state) = self.resolve_if_cheap(&self.heads.merge())?
        {
            self.set_current(state);
            return Ok(());
        }
        self.progress.is_interim = true;
        self.chase.changes += u32::from(event.state_key().is_some());
        let current = self.progress.state;
        if let Some(entry) = event.entry().filter(|_| fits)
            && current.get(&self.ledger, entry.slot)?
                == judgement.before.get(&self.ledger, entry.slot)?
        {
            self.progress.state = current.with(&mut self.ledger, entry)?;
        }
        Ok(())
    }

    /// Ends an interim state if that has become cheap, or else sees that it is being worked on.
    pub(super) fn refresh_current(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.chase.is_stale) && !self.progress.is_interim {
            return Ok(());
        }
        let heads = self.heads.merge();
        if let Some(state) = self.resolve_heads_if_cheap(&heads)? {
            self.set_current(state);
        } else if self.chase.running.is_none() {
            self.progress.is_interim = true;
            self.chase.running = Some((heads.clone(), self.progress.state));
            self.merges.request(heads, None);
        }
        self.announce()
    }

    /// While a resolution of the heads is running, trying another would only use up the allowance.
    pub(super) fn resolve_heads_if_cheap(&mut self, heads: &Merge) -> Result<Option<State>> {
        match self.chase.running {
            Some(_) => Ok(self.merges.known(heads)),
            None => self.resolve_if_cheap(heads),
        }
    }

    pub(super) fn needs_chase(&self) -> bool {
        self.progress.is_interim && self.chase.running.is_none()
    }

    pub(super) fn catch_up_current(&mut self, merge: &Merge, resolved: State) -> Result<()> {
        let Some((_, then)) = self.chase.running.take_if(|(running, _)| running == merge) else {
            return Ok(());
        };
        self.chase.note_outrun();
        let since = then.diff(&self.ledger, self.progress.state, Prefix::ALL)?;
        let since: Edits = since.into_iter().map(|change| (change.slot, change.new)).collect();
        self.progress.state = resolved.edited(&mut self.ledger, since)?;
        self.refresh_current()
    }

    pub(super) fn set_current(&mut self, state: State) {
        (self.progress.state, self.progress.is_interim) = (state, false);
        self.chase = Chase::default();
    }
}
