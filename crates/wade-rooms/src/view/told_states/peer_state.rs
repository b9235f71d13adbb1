//! Making sense of peer-supplied states.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
};

use wade_graph::{
    Edits, Entry, EventHash, EventIndex, FullState, Graph, HistoryVisibility, Listed, Membership,
    Prefix, Slot, State, Trust, allowed_on, cites, reconcile,
};
use wade_store::rooms::Found;

use crate::{
    Result, View,
    disputes::depth_to_decide,
    full_state::full,
    join_boundary::seems_newer,
    more_readers::{Access, access},
    restrictions::Restriction,
    scratch::Scratch,
};

/// Beyond this many, one `/state` costs less than asking for each event.
const FEW: usize = 500;

/// As many as fit in one transaction.
const MAX_SURPLUS: usize = 50;

/// A peer's word on a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateIds {
    Whole(BTreeSet<EventHash>),
    /// How it differs from a state that the peer and we both have.
    Relative {
        base: FullState,
        removed: BTreeSet<EventHash>,
        added: BTreeSet<EventHash>,
    },
}

impl StateIds {
    /// The events of the state that the peer has named.
    pub fn named(&self) -> &BTreeSet<EventHash> {
        let (Self::Whole(events) | Self::Relative { added: events, .. }) = self;
        events
    }

    pub fn without(&self, unneeded: &[EventHash]) -> Self {
        let mut ids = self.clone();
        let (Self::Whole(events) | Self::Relative { added: events, .. }) = &mut ids;
        for hash in unneeded {
            events.remove(hash);
        }
        ids
    }
}

impl View {
    /// The events that `ids` name and that are not stored.
    pub fn not_held(&self, ids: &StateIds) -> Result<Vec<EventHash>> {
        Ok(self.cache.store.find_events(
            self.cache.number,
            ids.named().iter().copied().collect(),
            |_| {},
        )?)
    }

    /// `ids` with our present entries in the place of the `unusable` events.
    pub fn with_substitutes(&self, ids: &StateIds, unusable: &[Listed]) -> Result<StateIds> {
        let mut ids = ids.without(&Vec::from_iter(unusable.iter().map(|event| event.hash)));
        let (StateIds::Whole(events) | StateIds::Relative { added: events, .. }) = &mut ids;
        for event in unusable.iter().filter(|_| !self.status.state.is_partial()) {
            events.extend(self.status.state.known().get(self, event.slot)?.map(|it| it.hash));
        }
        Ok(ids)
    }

    /// The same for a state of the past, in which no entry of today may admit a reader whom the event that it
    /// stands for kept out. If one of the `unusable` events sets the history visibility, `setting` is its value.
    pub fn with_substitutes_in_past(
        &self,
        ids: &StateIds,
        unusable: &[Listed],
        setting: Option<HistoryVisibility>,
    ) -> Result<Result<StateIds, Lacking>> {
        let present = self.status.state;
        let substitute = match present.is_partial() {
            true => HistoryVisibility::Shared,
            false => HistoryVisibility::in_state(self, present)?,
        };
        if setting.is_some_and(|it| it < substitute) {
            return Ok(Err(Lacking::Restriction));
        }
        let (mut replaced, mut removals) = (Vec::new(), Vec::new());
        for &event in unusable {
            match (event.membership, access(present.known().get(self, event.slot)?)) {
                (Some(Membership::Invite), Access::Joined) => return Ok(Err(Lacking::Restriction)),
                (Some(Membership::Join | Membership::Invite), _) | (_, Access::Out) => {
                    replaced.push(event);
                }
                _ => removals.push(event.hash),
            }
        }
        self.with_substitutes(&ids.without(&removals), &replaced).map(Ok)
    }
}

/// Nothing changed, because the room must first store some of a state's events.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lacking {
    #[error("{} of its events cannot be had or verified", .0.len())]
    Few(Vec<EventHash>),
    /// So many that the whole state is better fetched.
    #[error("many of its events cannot be had or verified")]
    Many,
    /// A state of the past would admit more readers without it.
    #[error("an event that keeps readers out cannot be verified")]
    Restriction,
}

pub(crate) struct Reconciled {
    pub(crate) ours: State,
    pub(crate) differing: usize,
    /// What a witness has proved `ours` to need.
    pub(crate) edits: Edits,
    pub(crate) has_rejected: bool,
    pub(crate) surplus: Vec<EventIndex>,
    pub(crate) undecided_since: Option<u64>,
    pub(crate) restrictions: Vec<EventIndex>,
}

impl View {
    /// The state before `event`, if it is full and re-authorization is not about to change it.
    pub fn steady_state_before(&self, event: EventIndex) -> Result<Option<FullState>> {
        let is_steady = self.status.is_steady && !self.status.state.is_partial();
        let under_full_state = self.meta(event)?.under_full_state.filter(|_| is_steady);
        Ok(under_full_state.map(|auth_result| full(auth_result.before)))
    }

    /// Whether `ids` are exactly the events of `state`.
    pub fn is_same(&self, state: FullState, ids: &StateIds) -> Result<bool> {
        match ids {
            StateIds::Whole(events) => self.is_listed_by(state, events),
            StateIds::Relative { base, removed, added } => {
                let changes = base.state().diff(self, state.state(), Prefix::ALL)?;
                let olds = BTreeSet::from_iter(changes.iter().filter_map(|c| Some(c.old?.hash)));
                let news = BTreeSet::from_iter(changes.iter().filter_map(|c| Some(c.new?.hash)));
                Ok((&olds, &news) == (removed, added))
            }
        }
    }

    /// One witness after another lists the same state, and to read all of that takes a second.
    fn is_listed_by(&self, state: FullState, events: &BTreeSet<EventHash>) -> Result<bool> {
        let (digest, last) = (state.state().digest(self)?, &self.cache.caches.last_listed);
        let known = last.lock().clone().filter(|(listed, ..)| *listed == digest);
        if let Some((_, key, hash)) = known {
            return Ok(key.hash_one(events) == hash);
        } else if state.state().tally(self, Prefix::ALL)?.entries as usize != events.len() {
            return Ok(false);
        }
        for entry in state.entries(self, Prefix::ALL) {
            if !events.contains(&entry?.hash) {
                return Ok(false);
            }
        }
        let key = RandomState::new();
        let hash = key.hash_one(events);
        *last.lock() = Some((digest, key, hash));
        Ok(true)
    }

    /// A whole list as its difference from an `earlier` one, from which `base` was assembled. Two
    /// lists are compared far sooner than a list and a state, whose every node must be read.
    pub fn restate(
        &self,
        ids: &StateIds,
        earlier: &StateIds,
        base: FullState,
    ) -> Result<Option<StateIds>> {
        let (StateIds::Whole(ids), StateIds::Whole(earlier)) = (ids, earlier) else {
            return Ok(None);
        };
        // Assembling leaves out what we reject, and then the list does not describe the state.
        let is_exact = base.state().tally(self, Prefix::ALL)?.entries as usize == earlier.len();
        Ok(is_exact.then(|| StateIds::Relative {
            base,
            removed: earlier - ids,
            added: ids - earlier,
        }))
    }

    pub(crate) fn reconcile(
        &self,
        supplied_at: EventIndex,
        ours: State,
        theirs: &StateIds,
        trust: Trust,
    ) -> Result<Result<Reconciled, Lacking>> {
        let (towards_theirs, has_rejected) = match self.accepted_edits_towards(ours, theirs)? {
            Ok(found) => found,
            Err(lacking) => return Ok(Err(lacking)),
        };
        let (at, scratch) = (self.event(supplied_at)?, &mut Scratch::over(&self.cache));
        let theirs = ours.edited(scratch, towards_theirs)?;
        // An event that we have rejected since we were told of it must not keep its slot.
        let (changes, mut dropped) = (ours.diff(scratch, theirs, Prefix::ALL)?, Edits::new());
        let mut anachronisms = Edits::new();
        for old in changes.iter().filter_map(|change| change.old) {
            if self.meta(old.event)?.is_rejected() {
                dropped.insert(old.slot, None);
            } else if trust == Trust::Vouched && self.is_anachronism(old, &at)? {
                anachronisms.insert(old.slot, None);
            }
        }
        if !anachronisms.is_empty() {
            anachronisms.extend(dropped.clone());
            let thinned = ours.edited(scratch, anachronisms.clone())?;
            let edits = reconcile(scratch, self.version(), thinned, theirs)?;
            let thinned = thinned.edited(scratch, edits)?;
            if self.is_harmless_to_thin(scratch, &at, ours, thinned)? {
                dropped = anachronisms;
            }
        }
        let (differing, kept) = (changes.len(), ours.edited(scratch, dropped.clone())?);
        let mut edits = reconcile(scratch, self.version(), kept, theirs)?;
        let mut regained = Edits::new();
        for entry in Vec::from_iter(edits.values().flatten().copied()) {
            if self.was_lost_to(ours, &at, entry)? {
                regained.insert(entry.slot, Some(entry));
            }
            // Or it could backdate a ban that came later.
            let event = self.event(entry.event)?;
            let is_in_graph = self.meta(entry.event)?.log_index.is_some();
            if seems_newer(&event, &at) || is_in_graph && event.depth() > at.depth() {
                edits.remove(&entry.slot);
            }
        }
        // The present state must allow them too, or a peer could keep any right that it once
        // had, such as that of joining a room which has since been closed.
        if let Some(present) = self.status.state.full() {
            edits = allowed_on(scratch, self.version(), present.state(), edits)?;
        }
        // It allowed these until a stale state took them.
        edits.extend(regained);
        let edits = Edits::from_iter(dropped.into_iter().chain(edits));
        let unsettled = changes.iter().filter(|change| !edits.contains_key(&change.slot));
        let mut surplus =
            Vec::from_iter(unsettled.filter_map(|it| Some(it.old?.event)).take(MAX_SURPLUS));
        surplus.sort();
        let rest = ours.edited(scratch, edits.clone())?.diff(scratch, theirs, Prefix::ALL)?;
        let undecided_since = depth_to_decide(scratch, &rest)?;
        let mut restrictions = Vec::new();
        for (old, new) in rest.iter().filter_map(|it| Some((it.old, it.new?))) {
            let is_ban = new.membership == Some(Membership::Ban);
            if (is_ban || !new.slot.is_member() || access(old) > access(Some(new)))
                && Restriction::of(&*self.event(new.event)?).is_some()
                && !old.map_or(Ok(false), |old| cites(self, old, new))?
            {
                restrictions.push(new.event);
            }
        }
        Ok(Ok(Reconciled {
            ours,
            differing,
            edits,
            has_rejected,
            surplus,
            undecided_since,
            restrictions,
        }))
    }

    /// How to turn `reference` into the state that `ids` describe. Only the events that it does
    /// not have already are looked up.
    pub(crate) fn edits_towards(
        &self,
        reference: State,
        ids: &StateIds,
    ) -> Result<Result<Edits, Lacking>> {
        Ok(self.accepted_edits_towards(reference, ids)?.map(|(edits, _)| edits))
    }

    /// The same, and whether any of the events was left out because we reject it.
    fn accepted_edits_towards(
        &self,
        reference: State,
        ids: &StateIds,
    ) -> Result<Result<(Edits, bool), Lacking>> {
        let (store, room) = (&self.cache.store, self.cache.number);
        let mut edits = Edits::new();
        let new: Vec<_> = match ids {
            StateIds::Whole(events) => {
                let mut kept = Vec::new();
                for entry in reference.entries(self, Prefix::ALL) {
                    match entry? {
                        entry if events.contains(&entry.hash) => kept.push(entry.hash),
                        entry => drop(edits.insert(entry.slot, None)),
                    }
                }
                kept.sort_unstable();
                events.iter().filter(|hash| kept.binary_search(hash).is_err()).copied().collect()
            }
            StateIds::Relative { base, removed, added } => {
                reference.visit_diff(self, base.state(), Prefix::ALL, &mut |change| {
                    edits.insert(change.slot, change.new);
                })?;
                store.find_events(room, removed.iter().copied().collect(), |found| {
                    edits.extend(found.summary.slot.map(|slot| (slot, None)));
                })?;
                added.iter().copied().collect()
            }
        };

        // Of two that a peer lists for one slot, the same must win on every server.
        let mut added: BTreeMap<Slot, Entry> = BTreeMap::new();
        let mut has_rejected = false;
        let lacking = store.find_events(room, new, |Found { hash, index, summary, meta }| {
            if meta.is_rejected() {
                tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                has_rejected = true;
            } else if let Some(slot) =
                summary.slot.filter(|slot| added.get(slot).is_none_or(|other| other.hash < hash))
            {
                added.insert(
                    slot,
                    Entry { slot, event: index, hash, membership: summary.membership },
                );
            }
        })?;
        edits.extend(added.into_iter().map(|(slot, entry)| (slot, Some(entry))));
        Ok(match lacking.len() {
            0 => Ok((edits, has_rejected)),
            1..=FEW => Err(Lacking::Few(lacking)),
            _ => Err(Lacking::Many),
        })
    }
}
