//! Merging a fork with a dummy event.
//!
//! A server does not count a branch that is shallower than its join, and Synapse does not count
//! one that it has soft-failed. An event that cites every head is deeper than all of them, so
//! everybody counts it. The repair loop decides when one is due.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedUserId, ServerName, events::StateEventType,
};
use wade_graph::{EventIndex, Graph, Membership, Prefix, Slot};
use wade_store::rooms::Verdict;

use crate::{
    Error, NeededAs, Result,
    ancestry::{Descent, any_descends},
    dummy::dummy_of,
    engine::{Engine, base::Arrival},
};

/// How many of our members are tried as the sender, beside our moderators.
const MAX_SENDERS: usize = 8;
/// How many changes behind a head from outside are looked at. Each may cost a request for a state.
const MAX_CHANGES: usize = 16;

impl Engine {
    /// See [`crate::Room::merge_heads`].
    pub(crate) fn merge_heads(&mut self, now: MilliSecondsSinceUnixEpoch) -> Result<OwnedEventId> {
        self.merge_heads_deeper_than(0, now)
    }

    pub(crate) fn merge_heads_deeper_than(
        &mut self,
        depth: u64,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<OwnedEventId> {
        self.drop_uncounted_ancestors()?;
        let parents = self.heads().parents_to_merge()?;
        let mut may_send = false;
        let mut refusal = Error::invalid("this server has no member in the room");
        for sender in self.possible_senders()? {
            if self
                .base
                .cache()
                .store
                .account(&sender)?
                .is_some_and(|account| account.is_deactivated)
            {
                continue;
            }
            let draft = dummy_of(sender);
            let built = self.build_after(&parents, &draft, now);
            match built.and_then(|event| self.admit(self.deepen(&draft, event, depth)?)) {
                Err(error @ (Error::Unauthorized(_) | Error::Restricted)) => refusal = error,
                outcome => return outcome.map(|event| event.id().to_owned()),
            }
            may_send |= self.build_after(&self.present.heads.to_cite(), &draft, now).is_ok();
        }
        // Otherwise the branches themselves would silence our users. An ancestor of our join that is
        // resolved with the present can do that, and then we would be out here alone.
        if !may_send || self.are_uncounted_seen_to_be_heads()? {
            self.count_without_merging(&parents)?;
        }
        Err(refusal)
    }

    /// A witness may have named an event whose descendants it lacked, or those may have come since.
    fn drop_uncounted_ancestors(&mut self) -> Result<()> {
        for head in Vec::from_iter(self.present.heads.uncounted()) {
            if self.descent_from_uncounted(head)? == Descent::Yes {
                self.present.heads.retain_uncounted(|it| it != head);
            }
        }
        Ok(())
    }

    /// One that we found ourselves has passed a longer walk, or brings a change that our past cannot have had.
    /// That is how we count our own removal, for which nobody shows us a merge.
    fn are_uncounted_seen_to_be_heads(&mut self) -> Result<bool> {
        for head in self.heads().branches_to_merge()? {
            if !self.present.heads.is_overlooked(head)
                && self.descent_from_uncounted(head)? != Descent::No
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether any head descends from `uncounted`, or any other branch that a merge is sure to cite.
    fn descent_from_uncounted(&mut self, uncounted: EventIndex) -> Result<Descent> {
        let (event, mut others) =
            (self.base.buffer.event(uncounted)?, self.heads().branches_to_merge()?);
        others.retain(|&other| other != uncounted);
        any_descends(&mut self.base.buffer, self.present.heads.indexes().chain(others), &event)
    }

    /// None of our users may send. The branches below our join that we would have cited become heads
    /// instead, as they are for the servers that joined earlier. If that would change nothing they are
    /// left out, since as heads they would be resolved with every later state.
    fn count_without_merging(&mut self, parents: &[EventIndex]) -> Result<()> {
        if self.heads().digest_after(parents)?
            == Some(self.present.current.state().digest(&self.base.buffer)?)
        {
            return Ok(());
        }
        for &parent in parents {
            let meta = self.base.buffer.meta(parent)?;
            if let Some(row) = meta.log_index.filter(|&row| row > self.base.log.start())
                && meta.below_join
                && self.present.heads.is_uncounted(parent)
                && !self.base.is_join_parent(&self.base.buffer.event(parent)?.pdu)
            {
                self.base.buffer.set_below_join(parent, false)?;
                self.base.reauthorize_from(row);
            }
        }
        Ok(())
    }

    /// Our moderators come first, since in some rooms nobody else may send.
    fn possible_senders(&self) -> Result<Vec<OwnedUserId>> {
        let state = self.present.current.state();
        let mut senders = self.base.moderators_in(state)?.to_vec();
        senders.retain(|user| user.server_name() == self.base.identity.server_name);
        let enough = senders.len() + MAX_SENDERS;
        for entry in state.entries(&self.base.buffer, self.base.local_prefix()) {
            let entry = entry?;
            if senders.len() == enough {
                break;
            } else if entry.membership == Some(Membership::Join)
                && !self.base.may_not_be_ours(&*self.base.buffer.event(entry.event)?)
            {
                senders.push(self.base.buffer.event(entry.event)?.sender().to_owned());
            }
        }
        Ok(senders)
    }

    /// See [`crate::Room::add_uncounted_head`].
    pub(crate) fn add_uncounted_head(
        &mut self,
        head: EventIndex,
        witness: &ServerName,
    ) -> Result<()> {
        for change in self.members_changes_behind(head)? {
            self.add_branch(change, witness)?;
        }
        self.add_branch(head, witness)?;
        if witness == self.base.identity.server_name {
            self.present.heads.mark_overlooked(head);
        }
        Ok(())
    }

    /// A `head` from outside the room is not merged, but what members did before it must count. Its
    /// parents may be ancestors of our join. So only those changes are taken that our state cannot
    /// have replaced, since it would then cite them and be numbered after them.
    fn members_changes_behind(&mut self, head: EventIndex) -> Result<Vec<EventIndex>> {
        let (mode, current, mut found) =
            (self.base.mode(), self.present.current.state(), Vec::new());
        let Some(result) = self.base.buffer.meta(head)?.under_full_state else { return Ok(found) };
        let head = self.base.buffer.event(head)?;
        if self.heads().lets_in(mode, current, &head)? {
            return Ok(found);
        }
        let changes = current.diff(&self.base.buffer, result.before, Prefix::ALL)?;
        let newer = changes.iter().filter_map(|change| {
            let (new, old) = (change.new?, change.old.map(|old| old.event));
            let is_cited =
                new.slot.is_member() || new.slot == Slot::of(StateEventType::RoomPowerLevels);
            (is_cited && Some(new.event) > old).then_some(new.event)
        });
        for change in newer.take(MAX_CHANGES) {
            let event = self.base.buffer.event(change)?;
            found.extend(self.heads().lets_in(mode, current, &event)?.then_some(change));
        }
        Ok(found)
    }

    fn add_branch(&mut self, head: EventIndex, witness: &ServerName) -> Result<()> {
        match self.base.buffer.meta(head)?.under_full_state {
            Some(result) if result.verdict == Verdict::Accepted => {
                self.present.heads.add_uncounted(head)
            }
            Some(_) => {}
            // We can cite it only once we know the state there. The witness will name it again.
            None => {
                if let Some(event) = self.base.stored_as_received(head)? {
                    self.base.pending.add(event, witness, NeededAs::Parent, Arrival::Fetched);
                }
            }
        }
        Ok(())
    }
}
