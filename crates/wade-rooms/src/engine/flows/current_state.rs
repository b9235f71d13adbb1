//! Bringing the [current state](crate::engine::heads::current_state) up to date, and with it the events that were set aside.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{Edits, EventIndex, Graph, Prefix, State};
use wade_store::rooms::AuthResult;

use crate::{
    Result,
    engine::{
        Engine,
        base::{AuthMode, Backlog, Basis, Merge, MergeJob, Payer, Resolved, Waiter},
    },
};

impl Engine {
    /// Settles which heads count, and brings the current state up to date with them.
    pub(super) fn refresh_current(&mut self) -> Result<()> {
        loop {
            self.present.current.background.is_stale |= self.heads().set_aside_raced_heads()?;
            self.resolve_current()?;
            if !self.review_outsiders()? {
                return self.judge().check_recent_removals();
            }
            self.present.current.background.is_stale = true;
        }
    }

    /// Ends an interim state if that has become cheap, or else sees that it is being worked on.
    fn resolve_current(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.present.current.background.is_stale)
            && !self.present.current.is_interim()
        {
            return Ok(());
        }
        self.heads().resolve_deferred()?;
        let heads = self.present.heads.merge();
        if let Some(state) = self.heads().resolve_heads_if_cheap(&heads)? {
            self.present.current.set(state);
        } else if !self.present.current.is_interim() {
            self.present.current.invalidate();
        }
        if self.needs_background_merge() {
            self.present.current.background.running =
                Some((heads.clone(), self.present.current.state()));
            self.present.current.background.changes = 0;
            self.base.agenda.merges.request(Payer::Heads, heads, None);
        }
        self.announce()
    }

    fn catch_up_current(&mut self, merge: &Merge, resolved: State) -> Result<()> {
        let Some((_, then)) =
            self.present.current.background.running.take_if(|(running, _)| running == merge)
        else {
            return Ok(());
        };
        self.present.current.background.record_outrun();
        let since = then.diff(&self.base.buffer, self.present.current.state(), Prefix::ALL)?;
        let since: Edits = since.into_iter().map(|change| (change.slot, change.new)).collect();
        self.present.current.saved.state = resolved.edited(&mut self.base.buffer, since)?;
        self.refresh_current()
    }

    #[cfg(test)]
    pub(crate) fn outrun_resolutions(&mut self) {
        while !self.present.current.is_hopeless() {
            self.present.current.background.record_outrun();
        }
    }

    /// Looks again at what is set aside, and says whether that has changed the heads.
    fn review_outsiders(&mut self) -> Result<bool> {
        if self.base.join.is_partial()
            || self.base.agenda.reauth.is_under_way()
            || self.present.current.is_interim()
        {
            return Ok(false);
        }
        let now = Some((self.present.current.state(), self.base.agenda.tips.lasting().clone()));
        if self.heads.outsiders.reviewed != now {
            let tips = self.judge().outside_tips(|_| true)?;
            if self.readmit(&tips)? {
                return Ok(true);
            }
            self.heads.outsiders.reviewed = now;
            let tips = BTreeSet::from_iter(tips.into_iter().map(|(tip, _)| tip));
            self.heads().offer_for_merging(&tips)?;
            self.heads().weigh_outside_tips(&tips)?;
        }
        self.heads().follow_contest()?;
        self.heads().drop_harmful_uncounted_heads()?;
        Ok(false)
    }

    /// Makes a head of each tip whose server is now in the room, or that the state allows and that
    /// cannot have been planted. To be allowed is not enough: a room that is opened again would then
    /// be reset by whatever was planted while it was closed.
    fn readmit(&mut self, tips: &[(EventIndex, AuthResult)]) -> Result<bool> {
        if self.heads.outsiders.readmitted.0 != self.base.log.end() {
            self.heads.outsiders.readmitted = (self.base.log.end(), BTreeSet::new());
        }
        let (state, mut has_any) = (self.present.current.state(), false);
        for &(tip, result) in tips {
            let tip = self.base.buffer.event(tip)?;
            // One that was readmitted just now may descend from it.
            if self.base.agenda.tips.lasting().server_of(tip.hash()).is_some()
                && !self.heads().is_set_aside_on_a_guess(&tip)?
                && (self.heads().has_server_of(state, &tip)?
                    || (self.heads().follows_a_head(&tip)?
                        || self.heads().enters_as_it_would_now(state, &tip)?
                        || self.heads().is_unsigned_in_a_members_name(state, &tip)?)
                        && self.heads().lets_in(AuthMode::Full, state, &tip)?)
                && self.heads.outsiders.readmitted.1.insert(tip.index)
            {
                // It stays among the tips until it is cited, for a re-authorization to find it there.
                self.place_readmitted(&tip, Basis::firm(result.after))?;
                has_any = true;
            }
        }
        Ok(has_any)
    }

    pub(crate) fn merged(&mut self, job: &MergeJob, resolved: Resolved) -> Result<()> {
        let (MergeJob { merge, memo }, Resolved { resolution, took, ended }) = (job, resolved);
        self.base.agenda.merges.queue.charge(
            merge,
            ended,
            took,
            self.present.heads.vacancies() == 0,
        );
        // If the memo has been dropped meanwhile, the job may have read an event that has since
        // changed. It is still in the queue, and so is run again.
        let current =
            self.base.agenda.merges.memo.as_mut().filter(|(current, _)| Arc::ptr_eq(current, memo));
        let Some((_, last_used)) = current else { return Ok(()) };
        *last_used = ended;
        if self.base.agenda.merges.backlog == Backlog::Arriving {
            self.base.agenda.merges.backlog = Backlog::DeepFork;
        }

        let state = self.base.remember(merge, resolution)?;
        for waiter in self.base.agenda.merges.queue.remove(merge) {
            match waiter {
                Waiter::Pending(event) => self.base.pending.look_again(&event),
                // A caller that has gone away no longer needs to know.
                Waiter::Caller(caller) => caller.send(()).unwrap_or_default(),
            }
        }
        self.base.agenda.reauth.unblock();
        self.catch_up_current(merge, state)
    }
}
