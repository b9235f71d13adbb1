//! The members' changes of state that wait: pending, shelved, spooled, without a key, or on a branch from before our join.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    mem,
    sync::Arc,
    time::Instant,
};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{EventHash, Graph, Membership, Pdu};

use super::Tracker;
use crate::{
    NeededAs, Result,
    backlog::{Since, UnappliedChange},
    cache::ReadCache,
    engine::base::{Saved, impl_part},
};

/// Their list is saved whole. While it is full the state is flagged anyway.
const MOST_KEYLESS: usize = 1024;
/// Behind one that waits for good, the others are looked at whenever they have doubled and are this many.
const FEW: usize = 64;
const MOST_BEFORE_OUR_JOIN: usize = 64;

pub(super) struct Changes {
    /// Those that were pending when they were last looked at, oldest first. A restart finds them again.
    pending: VecDeque<(UnappliedChange, Since)>,
    listed: HashSet<EventHash>,
    after_last_sweep: usize,
    /// The deepest in the spool, which is given to the room last.
    spooled: Saved<Option<UnappliedChange>>,
    spooled_since: Since,
    keyless: Saved<Arc<Vec<UnappliedChange>>>,
    /// The tips from before our join that are changes, until they are known to be its ancestors or to change nothing.
    before_our_join: Saved<Vec<UnappliedChange>>,
    doubtful_tellers: Saved<Arc<BTreeMap<OwnedServerName, u64>>>,
    has_a_late_one: bool,
}

impl_part!(Changes {
    parts: [spooled, keyless, before_our_join, doubtful_tellers],
    rest: [pending, listed, after_last_sweep, spooled_since, has_a_late_one],
});

impl Changes {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        let spooled = Saved::<Option<_>>::load(cache, "spooled change")?;
        let keyless = Saved::<Arc<Vec<_>>>::load(cache, "keyless changes")?;
        let (pending, listed, after_last_sweep) = Default::default();
        let (spooled_since, has_a_late_one) =
            (Since::Long, spooled.is_some() || !keyless.is_empty());
        let before_our_join = Saved::load(cache, "changes before our join")?;
        let doubtful_tellers = Saved::load(cache, "doubtful tellers")?;
        Ok(Self {
            pending,
            listed,
            after_last_sweep,
            spooled,
            spooled_since,
            keyless,
            before_our_join,
            doubtful_tellers,
            has_a_late_one,
        })
    }

    pub(super) fn has_a_late_one(&self) -> bool {
        self.has_a_late_one
    }

    pub(super) fn has_one_before_our_join(&self) -> bool {
        !self.before_our_join.is_empty()
    }

    pub(super) fn keyless(&self) -> Arc<Vec<UnappliedChange>> {
        Arc::clone(&self.keyless)
    }

    pub(super) fn doubtful_tellers(&self) -> Arc<BTreeMap<OwnedServerName, u64>> {
        Arc::clone(&self.doubtful_tellers)
    }

    pub(super) fn clear(&mut self) {
        self.pending.clear();
        self.listed.clear();
        // Asking first spares us saving what has not changed.
        if !self.before_our_join.is_empty() {
            self.before_our_join.clear();
        }
        if self.spooled.is_some() || !self.keyless.is_empty() || !self.doubtful_tellers.is_empty() {
            (*self.spooled, *self.keyless, *self.doubtful_tellers) = Default::default();
        }
    }

    fn waits(&self) -> impl Iterator<Item = Since> {
        let pending = self.pending.front().map(|&(_, since)| since);
        pending.into_iter().chain(self.spooled.is_some().then_some(self.spooled_since))
    }

    pub(super) fn moments(&self) -> impl Iterator<Item = Instant> {
        self.waits().filter_map(Since::late_at)
    }
}

impl Tracker<'_> {
    pub(super) fn add_pending_change(&mut self, event: &Pdu, origin: &ServerName) {
        let is_members = self.is_member(origin) || self.is_member(event.sender().server_name());
        if is_members && event.state_key().is_some() && self.own.changes.listed.insert(event.hash())
        {
            let change = UnappliedChange::of(event, origin);
            self.own.changes.pending.extend(change.map(|it| (it, Since::Then(self.own.now))));
        }
    }

    /// A stranger's change is a member's too once that has given us a child of it. Either may be the `event` that waits.
    pub(super) fn add_cited_changes(&mut self, event: &Pdu, origin: &ServerName) {
        let pending = &self.base.pending;
        let parents = event.prev_events().iter().filter_map(|id| pending.get(id));
        let changes = parents.map(|it| &it.event).filter(|it| {
            it.state_key().is_some()
                && !self.own.changes.listed.contains(&it.hash())
                && !self.base.is_boundary_event(it)
        });
        let mut cited = Vec::from_iter(changes.map(|it| (Pdu::clone(it), origin.to_owned())));
        if event.state_key().is_some() && !self.own.changes.listed.contains(&event.hash()) {
            cited.extend(
                pending.children_of(event.id()).into_iter().map(|it| (event.clone(), it.1)),
            );
        }
        cited.iter().for_each(|(change, giver)| self.add_pending_change(change, giver));
    }

    /// `event` has come as news, and is no longer pending.
    pub(crate) fn note_taken(&mut self, event: &Pdu, origin: &ServerName) -> Result<()> {
        if event.state_key().is_some()
            && self.base.agenda.tips.lasting().server_of(event.hash()).is_some()
            && (self.base.is_boundary_event(event)
                || self.base.buffer.find_meta_of(event.hash())?.is_some_and(|it| it.1.below_join))
            && self.own.changes.before_our_join.len() < MOST_BEFORE_OUR_JOIN
            && let Some(change) = UnappliedChange::of(event, origin)
            && self.is_uncounted_tip(&change)?
        {
            self.own.changes.before_our_join.push(change);
        }
        Ok(())
    }

    /// See [`crate::Room::dismiss_tips`].
    pub(crate) fn dismiss_tips(&mut self, tips: &[EventHash]) {
        let changes = &mut self.own.changes.before_our_join;
        if changes.iter().any(|it| tips.contains(&it.hash)) {
            changes.retain(|it| !tips.contains(&it.hash));
        }
    }

    pub(super) fn add_spooled_change(&mut self, change: UnappliedChange) {
        let changes = &mut self.own.changes;
        match &*changes.spooled {
            Some(deeper) if deeper.depth >= change.depth => return,
            Some(_) => {}
            None => changes.spooled_since = Since::Then(self.own.now),
        }
        *changes.spooled = Some(change);
    }

    /// See [`crate::Room::note_keyless`].
    pub(crate) fn note_keyless(&mut self, events: &[Pdu], giver: &ServerName) -> Result<()> {
        for event in events {
            let Some(change) = UnappliedChange::of(event, giver) else { continue };
            let known = &self.own.changes.keyless;
            if known.len() < MOST_KEYLESS
                && known.iter().all(|it| it.hash != change.hash)
                && !self.base.is_boundary_event(event)
                && !self.has_been_given(change.hash)?
                && self.keyless_still_matters(&change)?
            {
                Arc::make_mut(&mut self.own.changes.keyless).push(change);
            }
        }
        Ok(())
    }

    /// See [`crate::Room::note_keyless_at`]. A change that follows our join we meet ourselves.
    pub(crate) fn note_keyless_at(
        &mut self,
        teller: OwnedServerName,
        depth: Option<u64>,
    ) -> Result<()> {
        let depth = depth.filter(|&it| it < self.base.log.join_boundary().depth);
        let is_witness = self.is_witness(&teller)?;
        let tellers = Arc::make_mut(&mut self.own.changes.doubtful_tellers);
        match depth.filter(|_| is_witness) {
            Some(depth) => tellers.insert(teller, depth),
            None => tellers.remove(&teller),
        };
        Ok(())
    }

    /// See [`crate::Room::review_keyless_changes`].
    pub(crate) fn review_keyless(&mut self, unfounded: &[EventHash]) -> Result<()> {
        let (all, mut rest) = (self.own.changes.keyless(), Vec::new());
        for change in all.iter().filter(|it| !unfounded.contains(&it.hash)) {
            rest.extend(self.keyless_still_matters(change)?.then(|| change.clone()));
        }
        if rest.len() < all.len() {
            *self.own.changes.keyless = Arc::new(rest);
        }
        Ok(())
    }

    pub(super) fn review_changes(&mut self) -> Result<()> {
        let mut pending = mem::take(&mut self.own.changes.pending);
        let sweeps = pending.len() >= FEW.max(2 * self.own.changes.after_last_sweep);
        let mut waiting = VecDeque::new();
        while (sweeps || waiting.is_empty())
            && let Some((change, since)) = pending.pop_front()
        {
            match self.is_pending_or_shelved(&change)? {
                true => waiting.push_back((change, since)),
                false => _ = self.own.changes.listed.remove(&change.hash),
            }
        }
        waiting.into_iter().rev().for_each(|it| pending.push_front(it));
        let changes = &mut self.own.changes;
        if sweeps || pending.len() < changes.after_last_sweep {
            changes.after_last_sweep = pending.len();
        }
        changes.pending = pending;

        if let Some(spooled) = changes.spooled.as_ref().map(|it| it.hash)
            && self.has_been_given(spooled)?
        {
            *self.own.changes.spooled = None;
        }
        if let Some(first) = self.own.changes.keyless.first().cloned()
            && !self.keyless_still_matters(&first)?
        {
            self.review_keyless(&[])?;
        }
        while let Some(last) = self.own.changes.before_our_join.last().cloned()
            && !self.is_uncounted_tip(&last)?
        {
            self.own.changes.before_our_join.pop();
        }
        let (changes, now) = (&mut self.own.changes, self.own.now);
        changes.has_a_late_one =
            !changes.keyless.is_empty() || changes.waits().any(|since| since.is_late(now));
        Ok(())
    }

    fn is_uncounted_tip(&mut self, change: &UnappliedChange) -> Result<bool> {
        let entry = self.present.current.state().get(&self.base.buffer, change.slot)?;
        let meta = self.base.buffer.find_meta_of(change.hash)?;
        Ok(self.base.agenda.tips.lasting().server_of(change.hash).is_some()
            && self.is_member(&change.author)
            && meta.is_some_and(|(_, meta)| !meta.is_rejected())
            && entry.is_none_or(|it| it.hash != change.hash)
            && !(change.is_own && self.is_replaced(change)?))
    }

    fn has_been_given(&mut self, event: EventHash) -> Result<bool> {
        Ok(self.base.pending.get(&event.event_id()).is_some()
            || self.base.buffer.find_hash(event)?.is_some())
    }

    fn is_pending_or_shelved(&mut self, change: &UnappliedChange) -> Result<bool> {
        let pending = self.base.pending.get(&change.hash.event_id());
        let is_pending = pending.is_some_and(|it| it.needed_as != NeededAs::Auth);
        let waits = match self.base.buffer.find_meta_of(change.hash)? {
            Some((_, meta)) if meta.fails_auth_events => false,
            Some((index, _)) => is_pending || self.base.agenda.shelf.has(index),
            None => is_pending,
        };
        let has_a_stake = self.is_member(&change.giver) || self.is_member(&change.author);
        let may_wait_for_good = self.base.agenda.absent.is_cut_off(change.hash);
        Ok(waits && has_a_stake && !(may_wait_for_good && self.is_replaced(change)?))
    }

    /// Anybody can make up an event without a key. So it takes a witness's word, or a member's on what anybody
    /// could have signed under a name of their own.
    fn keyless_still_matters(&mut self, change: &UnappliedChange) -> Result<bool> {
        let is_credible = self.is_member(&change.giver)
            && (change.is_own || change.giver == change.author)
            || self.is_witness(&change.giver)?;
        // Once its key has come, the states that went without it are still to be worked out again.
        let is_unapplied = self.base.buffer.find_hash(change.hash)?.is_none()
            || self.is_pending_or_shelved(change)?
            || self.base.agenda.reauth.is_under_way();
        Ok(is_credible && is_unapplied && !self.is_replaced(change)?)
    }

    /// Whether the state has gone past `change`, so that it would be the same if that counted. Nobody's own
    /// member event replaces what another has done to them, and a ban replaces theirs whatever depth that claims.
    fn is_replaced(&mut self, change: &UnappliedChange) -> Result<bool> {
        let entry = self.present.current.state().get(&self.base.buffer, change.slot)?;
        if change.is_own && entry.is_some_and(|it| it.membership == Some(Membership::Ban)) {
            return Ok(true);
        }
        let event = entry.map(|it| self.base.buffer.event(it.event)).transpose()?;
        let may_replace = |it: &Pdu| change.is_own || it.target() != Some(it.sender());
        Ok(event.is_some_and(|it| it.depth() > change.depth && may_replace(&it)))
    }
}
