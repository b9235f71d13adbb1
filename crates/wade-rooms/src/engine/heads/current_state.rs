//! The current state: the resolution of the heads' states.
//!
//! While a deep fork arrives, resolving after each of its events would be quadratic. Then the
//! state is *interim*: the last resolution, with each change since that conflicts with nothing.
//! One resolution at a time runs in the background, until one finds the heads unchanged. After
//! each there is a pause, so that they leave most of the time for taking the fork in.

use serde::{Deserialize, Serialize};
use wade_graph::{Edits, Event, Membership, Prefix, State};
use wade_store::{Batch, rooms::AuthResult};

use super::{merge_queue::Payer, resolve::Merge};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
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
    saved: Saved<Resolved>,
    background: BackgroundMerge,
    /// The full state up to which [lost entries](Engine::suspect_states_behind_losses) have been sought.
    pub(crate) searched_for_losses: Option<State>,
}

#[derive(Default, Serialize, Deserialize)]
struct Resolved {
    state: State,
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

impl Part for CurrentState {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.saved.save(cache, batch);
    }
}

#[derive(Default)]
struct BackgroundMerge {
    /// The heads that are being resolved, and the interim state when they were the heads.
    running: Option<(Merge, State)>,
    outrun: u32,
    barely_outrun: u32,
    /// The state events that have come since the running resolution began.
    changes: u32,
    /// Messages or memberships have moved the heads in this turn, and the state has yet to follow.
    is_stale: bool,
    /// How many of those were memberships.
    unresolved: u32,
}

impl BackgroundMerge {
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
        if event.state_key().is_none() && is_in_a_turn && self.may_resolve_later(event)? {
            self.current.background.is_stale = true;
            return Ok(());
        }
        // So can a change of membership that conflicts with nothing, of which a raid brings a hundred a
        // second. But one that leaves a server without members may have heads set aside. In a partial
        // state most of them seem to, and the re-authorization settles that anyway.
        if is_in_a_turn
            && fits
            && !self.current.is_interim()
            && let Some(target) = event.target()
            && (self.heads.vacancies() == 0 || self.may_resolve_later(event)?)
            && (self.apply_unless_in_conflict(event, auth_result)?
                && self.state().known_on(&self.buffer, target.server_name())?.joined > 0
                || self.join.is_partial() && target.server_name() != self.identity.server_name)
        {
            self.current.background.is_stale = true;
            self.current.background.unresolved += 1;
            return Ok(());
        }
        if !self.current.is_interim() {
            self.set_aside_raced_heads()?;
            self.resolve_deferred()?;
            if let Some(state) = self.resolve_if_cheap(&self.heads.merge())? {
                self.current.set(state);
                return Ok(());
            }
        }
        self.current.invalidate();
        self.current.background.changes += u32::from(event.state_key().is_some());
        if fits {
            self.apply_unless_in_conflict(event, auth_result)?;
        }
        Ok(())
    }

    /// An event that crosses the boundary may bring a ban, by which the next must soft-fail. But nothing
    /// soft-fails under partial state, and a join in a busy room has hundreds of those events.
    fn may_resolve_later(&mut self, event: &Event) -> Result<bool> {
        Ok(self.join.is_partial() || !self.crosses_boundary(event)?)
    }

    /// Says whether `event` has been put into the current state.
    fn apply_unless_in_conflict(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let (current, Some(entry)) = (self.current.state(), event.entry()) else {
            return Ok(false);
        };
        let present = current.get(&self.buffer, entry.slot)?;
        let replaced = auth_result.before.get(&self.buffer, entry.slot)?;
        // Resolution puts a ban before any join that it crosses, and its target must not speak meanwhile.
        let crosses_a_join = entry.membership == Some(Membership::Ban)
            && [present, replaced]
                .iter()
                .all(|it| it.is_some_and(|it| it.membership == Some(Membership::Join)))
            && self.heads.contains(event.index);
        let follows = present == replaced || crosses_a_join;
        if follows {
            self.current.saved.state = current.with(&mut self.buffer, entry)?;
        }
        Ok(follows)
    }

    /// Spends the reads that each deferred membership would have had, or their number alone would make the
    /// heads seem a deep fork.
    fn resolve_deferred(&mut self) -> Result<()> {
        let deferred = std::mem::take(&mut self.current.background.unresolved);
        if deferred > 0 {
            let reads = self.cache().tuning.resolution_reads.saturating_mul(deferred);
            self.resolve_by_slot(&self.heads.merge(), reads)?;
        }
        Ok(())
    }

    /// Settles which heads count, and brings the current state up to date with them.
    pub(crate) fn refresh_current(&mut self) -> Result<()> {
        loop {
            self.current.background.is_stale |= self.set_aside_raced_heads()?;
            self.resolve_current()?;
            if !self.review_outsiders()? {
                return self.check_recent_removals();
            }
            self.current.background.is_stale = true;
        }
    }

    /// Ends an interim state if that has become cheap, or else sees that it is being worked on.
    fn resolve_current(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.current.background.is_stale) && !self.current.is_interim() {
            return Ok(());
        }
        self.resolve_deferred()?;
        let heads = self.heads.merge();
        if let Some(state) = self.resolve_heads_if_cheap(&heads)? {
            self.current.set(state);
        } else if !self.current.is_interim() {
            self.current.invalidate();
        }
        if self.needs_background_merge() {
            self.current.background.running = Some((heads.clone(), self.current.state()));
            self.current.background.changes = 0;
            self.merges.request(Payer::Heads, heads, None);
        }
        self.announce()
    }

    /// While a resolution of the heads is running, another of the whole conflict would only use up
    /// the allowance.
    pub(crate) fn resolve_heads_if_cheap(&mut self, heads: &Merge) -> Result<Option<State>> {
        match self.current.background.running {
            Some(_) => self.resolve_if_independent(heads),
            None => self.resolve_if_cheap(heads),
        }
    }

    pub(crate) fn needs_background_merge(&self) -> bool {
        self.current.is_interim()
            && self.current.background.running.is_none()
            && self.merges.is_idle(&Payer::Heads)
    }

    pub(crate) fn catch_up_current(&mut self, merge: &Merge, resolved: State) -> Result<()> {
        let Some((_, then)) =
            self.current.background.running.take_if(|(running, _)| running == merge)
        else {
            return Ok(());
        };
        self.current.background.record_outrun();
        let since = then.diff(&self.buffer, self.current.state(), Prefix::ALL)?;
        let since: Edits = since.into_iter().map(|change| (change.slot, change.new)).collect();
        self.current.saved.state = resolved.edited(&mut self.buffer, since)?;
        self.refresh_current()
    }
}
