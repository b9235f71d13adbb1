//! The current state: the resolution of the heads' states.
//!
//! While a deep fork arrives, resolving after each of its events would be quadratic. Then the
//! state is *interim*: the last resolution, with each change since that conflicts with nothing.
//! One resolution at a time runs in the background, until one finds the heads unchanged. After
//! each there is a pause, so that they leave most of the time for taking the fork in.

use wade_graph::{Edits, Event, Prefix, State};
use wade_store::rooms::AuthResult;

use super::{merge_queue::Payer, resolve::Merge};
use crate::Result;
use crate::engine::Engine;

/// After this many resolutions that the heads outran, our next event merges them whatever it costs.
const MAX_OUTRUN: u32 = 100;
/// Or after this many in a row that they outran by fewer than [`FLOOD`] changes of state. More than
/// that, and the fork is still arriving: every server would have to repeat a merge with a part of
/// it, and then another with the rest.
const MAX_BARELY_OUTRUN: u32 = 8;
const FLOOD: u32 = 16;

#[derive(Default)]
pub(crate) struct BackgroundMerge {
    /// The heads that are being resolved, and the interim state when they were the heads.
    running: Option<(Merge, State)>,
    outrun: u32,
    barely_outrun: u32,
    /// The state events that have come since the running resolution began.
    changes: u32,
    /// Messages have moved the heads in this turn, and the state has yet to follow.
    is_stale: bool,
}

impl BackgroundMerge {
    pub(crate) fn is_hopeless(&self) -> bool {
        self.outrun >= MAX_OUTRUN || self.barely_outrun >= MAX_BARELY_OUTRUN
    }

    fn record_outrun(&mut self) {
        let was_flooded = self.changes >= FLOOD;
        self.outrun += 1;
        self.barely_outrun = if was_flooded { 0 } else { self.barely_outrun + 1 };
    }
}

impl Engine {
    /// Follows the heads after an accepted event has changed them. `fits` is whether the current
    /// state allows the event.
    pub(crate) fn update_current(
        &mut self,
        event: &Event,
        auth_result: AuthResult,
        fits: bool,
    ) -> Result<()> {
        // A message only carries on its parents' states, so merging the heads anew can wait for the
        // next change of state or the end of the turn. That spares most merges of the heads.
        let is_in_a_turn = self.pending.get(event.id()).is_some();
        if event.state_key().is_none() && is_in_a_turn && !self.crosses_boundary(event)? {
            self.background.is_stale = true;
            return Ok(());
        }
        if !self.progress.is_interim
            && let Some(state) = self.resolve_if_cheap(&self.heads.merge())?
        {
            self.set_current(state);
            return Ok(());
        }
        self.progress.is_interim = true;
        self.background.changes += u32::from(event.state_key().is_some());
        let current = self.progress.state;
        if let Some(entry) = event.entry().filter(|_| fits)
            && current.get(&self.buffer, entry.slot)?
                == auth_result.before.get(&self.buffer, entry.slot)?
        {
            self.progress.state = current.with(&mut self.buffer, entry)?;
        }
        Ok(())
    }

    /// Ends an interim state if that has become cheap, or else sees that it is being worked on.
    pub(crate) fn refresh_current(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.background.is_stale) && !self.progress.is_interim {
            return Ok(());
        }
        let heads = self.heads.merge();
        if let Some(state) = self.resolve_heads_if_cheap(&heads)? {
            self.set_current(state);
        } else if !self.progress.is_interim {
            self.progress.is_interim = true;
        }
        if self.needs_background_merge() {
            self.background.running = Some((heads.clone(), self.progress.state));
            self.background.changes = 0;
            self.merges.request(Payer::Heads, heads, None);
        }
        self.announce()
    }

    /// While a resolution of the heads is running, trying another would only use up the allowance.
    pub(crate) fn resolve_heads_if_cheap(&mut self, heads: &Merge) -> Result<Option<State>> {
        match self.background.running {
            Some(_) => Ok(self.merges.known(heads)),
            None => self.resolve_if_cheap(heads),
        }
    }

    pub(crate) fn needs_background_merge(&self) -> bool {
        self.progress.is_interim
            && self.background.running.is_none()
            && self.merges.is_idle(&Payer::Heads)
    }

    pub(crate) fn catch_up_current(&mut self, merge: &Merge, resolved: State) -> Result<()> {
        let Some((_, then)) = self.background.running.take_if(|(running, _)| running == merge)
        else {
            return Ok(());
        };
        self.background.record_outrun();
        let since = then.diff(&self.buffer, self.progress.state, Prefix::ALL)?;
        let since: Edits = since.into_iter().map(|change| (change.slot, change.new)).collect();
        self.progress.state = resolved.edited(&mut self.buffer, since)?;
        self.refresh_current()
    }

    pub(crate) fn set_current(&mut self, state: State) {
        (self.progress.state, self.progress.is_interim) = (state, false);
        self.background = BackgroundMerge::default();
    }
}
