//! The current state: the resolution of the heads' states.
//!
//! While a deep fork arrives, resolving after each of its events would be quadratic. Then the
//! state is *interim*: the last resolution, with each change since that conflicts with nothing.
//! One resolution at a time runs in the background, until one finds the heads unchanged. After
//! each there is a pause, so that they leave most of the time for taking the fork in.

use std::{sync::Arc, time::Instant};

use wade_graph::{Event, Membership, State};
use wade_store::rooms::AuthResult;

use super::HeadKeeper;
use crate::{
    Result,
    engine::base::{MEMO_LIFETIME, Merge, MergeJob, Merges},
};

impl HeadKeeper<'_> {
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
        let is_in_a_turn = self.base.pending.get(event.id()).is_some();
        if event.state_key().is_none() && is_in_a_turn && self.may_resolve_later(event)? {
            self.present.current.background.is_stale = true;
            return Ok(());
        }
        // So can a change of membership that conflicts with nothing, of which a raid brings a hundred a
        // second. But one that leaves a server without members may have heads set aside. In a partial
        // state most of them seem to, and the re-authorization settles that anyway.
        if is_in_a_turn
            && fits
            && !self.present.current.is_interim()
            && let Some(target) = event.target()
            && (self.present.heads.vacancies() == 0 || self.may_resolve_later(event)?)
            && (self.apply_unless_in_conflict(event, auth_result)?
                && self
                    .base
                    .state(self.present)
                    .known_on(&self.base.buffer, target.server_name())?
                    .joined
                    > 0
                || self.base.join.is_partial()
                    && target.server_name() != self.base.identity.server_name)
        {
            self.present.current.background.is_stale = true;
            self.present.current.background.unresolved += 1;
            return Ok(());
        }
        if !self.present.current.is_interim() {
            self.set_aside_raced_heads()?;
            self.resolve_deferred()?;
            if let Some(state) = self.base.resolve_if_cheap(&self.present.heads.merge())? {
                self.present.current.set(state);
                return Ok(());
            }
        }
        self.present.current.invalidate();
        self.present.current.background.changes += u32::from(event.state_key().is_some());
        if fits {
            self.apply_unless_in_conflict(event, auth_result)?;
        }
        Ok(())
    }

    /// An event that crosses the boundary may bring a ban, by which the next must soft-fail. But nothing
    /// soft-fails under partial state, and a join in a busy room has hundreds of those events.
    fn may_resolve_later(&mut self, event: &Event) -> Result<bool> {
        Ok(self.base.join.is_partial() || !self.crosses_boundary(event)?)
    }

    /// Says whether `event` has been put into the current state.
    fn apply_unless_in_conflict(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let (current, Some(entry)) = (self.present.current.state(), event.entry()) else {
            return Ok(false);
        };
        let present = current.get(&self.base.buffer, entry.slot)?;
        let replaced = auth_result.before.get(&self.base.buffer, entry.slot)?;
        // Resolution puts a ban before any join that it crosses, and its target must not speak meanwhile.
        let crosses_a_join = entry.membership == Some(Membership::Ban)
            && [present, replaced]
                .iter()
                .all(|it| it.is_some_and(|it| it.membership == Some(Membership::Join)))
            && self.present.heads.contains(event.index);
        let follows = present == replaced || crosses_a_join;
        if follows {
            self.present.current.saved.state = current.with(&mut self.base.buffer, entry)?;
        }
        Ok(follows)
    }

    /// Spends the reads that each deferred membership would have had, or their number alone would make the
    /// heads seem a deep fork.
    pub(crate) fn resolve_deferred(&mut self) -> Result<()> {
        let deferred = std::mem::take(&mut self.present.current.background.unresolved);
        if deferred > 0 {
            let reads = self.base.cache().tuning.resolution_reads.saturating_mul(deferred);
            self.base.resolve_by_slot(&self.present.heads.merge(), reads)?;
        }
        Ok(())
    }

    /// While a resolution of the heads is running, another of the whole conflict would only use up
    /// the allowance.
    pub(crate) fn resolve_heads_if_cheap(&mut self, heads: &Merge) -> Result<Option<State>> {
        match self.present.current.background.running {
            Some(_) => self.base.resolve_if_independent(heads),
            None => self.base.resolve_if_cheap(heads),
        }
    }

    /// The merges to [work out](MergeJob::work_out) now. Call it after a commit.
    pub(crate) fn merges_to_start(&mut self, now: Instant) -> Vec<MergeJob> {
        let Merges { queue, memo, .. } = &mut self.base.agenda.merges;
        if queue.is_empty() && !self.present.current.is_interim() {
            memo.take_if(|(_, last_used)| *last_used + MEMO_LIFETIME <= now);
        }
        let job =
            |merge| MergeJob { merge, memo: memo.get_or_insert((Arc::default(), now)).0.clone() };
        std::iter::from_fn(|| queue.start(now)).map(job).collect()
    }

    /// Whether the state before `event` may have changes that none of our heads had.
    fn crosses_boundary(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self.base.buffer.find_meta(parent)?.is_some_and(|(_, parent)| parent.below_join) {
                return Ok(true);
            }
        }
        Ok(self.base.buffer.meta(event.index)?.supplied_state.is_some())
    }
}
