//! Merging a fork with a dummy event.
//!
//! A server does not count a branch that is shallower than its join, and Synapse does not count
//! one that it has soft-failed. An event that cites every head is deeper than all of them, so
//! everybody counts it. The repair loop decides when one is due.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedUserId, ServerName, events::StateEventType,
};
use wade_graph::{
    AuthEvents, Draft, EventIndex, Graph, Membership, Pdu, Prefix, RoomVersion, Slot, State,
};
use wade_store::rooms::Verdict;

use crate::{
    Arrival, Error, NeededAs, Result,
    ancestry::{Descent, any_descends},
    engine::Engine,
};

/// The type that Synapse gives the events with which it merges heads, and hides from its clients.
const DUMMY_EVENT: &str = "org.matrix.dummy_event";

/// How many of our members are tried as the sender, beside our moderators.
const MAX_SENDERS: usize = 8;
/// How many changes behind a head from outside are looked at. Each may cost a request for a state.
const MAX_CHANGES: usize = 16;

/// Whether it is a dummy event, which no client is shown.
pub fn is_dummy(event: &Pdu) -> bool {
    event.state_key().is_none() && event.type_name() == DUMMY_EVENT
}

pub(super) fn dummy_of(sender: OwnedUserId) -> Draft {
    Draft { sender, kind: DUMMY_EVENT.into(), state_key: None, content: Default::default() }
}

/// The users who may ban according to `state`, the most powerful first.
pub(crate) fn moderators_in<G: Graph>(
    graph: &G,
    version: RoomVersion,
    state: State,
) -> Result<Vec<OwnedUserId>, G::Error> {
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let levels = slots.into_iter().filter_map(|slot| state.event(graph, slot).transpose());
    Ok(Vec::from_iter(levels.collect::<Result<AuthEvents, _>>()?.moderators(version)))
}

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
        let parents = self.parents_to_merge()?;
        let mut may_send = false;
        let mut refusal = Error::invalid("this server has no member in the room");
        for sender in self.possible_senders()? {
            if self.cache().store.account(&sender)?.is_some_and(|account| account.is_deactivated) {
                continue;
            }
            let draft = dummy_of(sender);
            let built = self.build_after(&parents, &draft, now);
            match built.and_then(|event| self.admit(self.deepen(&draft, event, depth)?)) {
                Err(error @ Error::Unauthorized(_)) => refusal = error,
                outcome => return outcome.map(|event| event.id().to_owned()),
            }
            may_send |= self.build_after(&self.heads.to_cite(), &draft, now).is_ok();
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
        for head in Vec::from_iter(self.heads.uncounted()) {
            if self.descent_from_uncounted(head)? == Descent::Yes {
                self.heads.retain_uncounted(|it| it != head);
            }
        }
        Ok(())
    }

    /// One that we found ourselves has passed a longer walk, or brings a change that our past cannot have had.
    /// That is how we count our own removal, for which nobody shows us a merge.
    fn are_uncounted_seen_to_be_heads(&mut self) -> Result<bool> {
        for head in self.branches_to_merge()? {
            if !self.heads.is_overlooked(head) && self.descent_from_uncounted(head)? != Descent::No
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether any head descends from `uncounted`, or any other branch that a merge is sure to cite.
    fn descent_from_uncounted(&mut self, uncounted: EventIndex) -> Result<Descent> {
        let (event, mut others) = (self.buffer.event(uncounted)?, self.branches_to_merge()?);
        others.retain(|&other| other != uncounted);
        any_descends(&mut self.buffer, self.heads.indexes().chain(others), &event)
    }

    /// None of our users may send. The branches below our join that we would have cited become heads
    /// instead, as they are for the servers that joined earlier. If that would change nothing they are
    /// left out, since as heads they would be resolved with every later state.
    fn count_without_merging(&mut self, parents: &[EventIndex]) -> Result<()> {
        if self.digest_after(parents)? == Some(self.current.state().digest(&self.buffer)?) {
            return Ok(());
        }
        for &parent in parents {
            let meta = self.buffer.meta(parent)?;
            if let Some(row) = meta.log_index.filter(|&row| row > self.log.start())
                && meta.below_join
                && self.heads.is_uncounted(parent)
                && !self.is_join_parent(&self.buffer.event(parent)?.pdu)
            {
                self.buffer.amend(parent, |meta| meta.below_join = false)?;
                self.reauthorize_from(row);
            }
        }
        Ok(())
    }

    /// Our moderators come first, since in some rooms nobody else may send.
    fn possible_senders(&self) -> Result<Vec<OwnedUserId>> {
        let state = self.current.state();
        let mut senders = moderators_in(&self.buffer, self.version, state)?;
        senders.retain(|user| user.server_name() == self.identity.server_name);
        let enough = senders.len() + MAX_SENDERS;
        for entry in state.entries(&self.buffer, self.local_prefix()) {
            let entry = entry?;
            if senders.len() == enough {
                break;
            } else if entry.membership == Some(Membership::Join)
                && !self.may_not_be_ours(&*self.buffer.event(entry.event)?)
            {
                senders.push(self.buffer.event(entry.event)?.sender().to_owned());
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
        if witness == self.identity.server_name {
            self.heads.mark_overlooked(head);
        }
        Ok(())
    }

    /// A `head` from outside the room is not merged, but what members did before it must count. Its
    /// parents may be ancestors of our join. So only those changes are taken that our state cannot
    /// have replaced, since it would then cite them and be numbered after them.
    fn members_changes_behind(&mut self, head: EventIndex) -> Result<Vec<EventIndex>> {
        let (mode, current, mut found) = (self.mode(), self.current.state(), Vec::new());
        let Some(result) = self.buffer.meta(head)?.under_full_state else { return Ok(found) };
        if self.lets_in(mode, current, &*self.buffer.event(head)?)? {
            return Ok(found);
        }
        let changes = current.diff(&self.buffer, result.before, Prefix::ALL)?;
        let newer = changes.iter().filter_map(|change| {
            let (new, old) = (change.new?, change.old.map(|old| old.event));
            let is_cited =
                new.slot.is_member() || new.slot == Slot::of(StateEventType::RoomPowerLevels);
            (is_cited && Some(new.event) > old).then_some(new.event)
        });
        for change in newer.take(MAX_CHANGES) {
            found.extend(
                self.lets_in(mode, current, &*self.buffer.event(change)?)?.then_some(change),
            );
        }
        Ok(found)
    }

    fn add_branch(&mut self, head: EventIndex, witness: &ServerName) -> Result<()> {
        match self.buffer.meta(head)?.under_full_state {
            Some(result) if result.verdict == Verdict::Accepted => self.heads.add_uncounted(head),
            Some(_) => {}
            // We can cite it only once we know the state there. The witness will name it again.
            None => {
                if let Some(event) = self.stored_as_received(head)? {
                    self.pending.add(event, witness, NeededAs::Parent, Arrival::Fetched);
                }
            }
        }
        Ok(())
    }
}
