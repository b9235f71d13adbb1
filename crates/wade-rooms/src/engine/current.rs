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
const PATIENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Chase {
    /// The heads that are being resolved, and the interim state when they were the heads.
    running: Option<(Merge, State)>,
    outrun: u32,
}

impl Chase {
    pub(super) fn is_hopeless(&self) -> bool {
        self.outrun >= PATIENCE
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
        if !self.progress.is_interim
            && let Some(state) = self.resolve_if_cheap(&self.heads.merge())?
        {
            self.set_current(state);
            return Ok(());
        }
        self.progress.is_interim = true;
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
        if !self.progress.is_interim {
            return Ok(());
        }
        let heads = self.heads.merge();
        let resolved = match self.chase.running {
            Some(_) => self.merges.known(&heads),
            None => self.resolve_if_cheap(&heads)?,
        };
        if let Some(state) = resolved {
            self.set_current(state);
        } else if self.chase.running.is_none() {
            self.chase.running = Some((heads.clone(), self.progress.state));
            self.merges.request(heads, None);
        }
        self.announce()
    }

    pub(super) fn needs_chase(&self) -> bool {
        self.progress.is_interim && self.chase.running.is_none()
    }

    pub(super) fn catch_up_current(&mut self, merge: &Merge, resolved: State) -> Result<()> {
        let Some((_, then)) = self.chase.running.take_if(|(running, _)| running == merge) else {
            return Ok(());
        };
        self.chase.outrun += 1;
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
