//! Going on without a parent that has no state (ruling 31; journal/derived-states.md).
//!
//! After our join the state before an event is the resolution of its parents' states, and never a peer's word.
//!
//! - A parent that nobody serves is *lost*, and has no say until it comes.
//! - One that cannot be stored for want of a key or an auth event changes nothing. Its own parents take its
//!   place, since its ID fixes them.
//! - An event that is left with no parent is *cut off*. It stays pending, and has no say either.
//! - Any other parent is awaited. If it is held and [gets no further](super::stuck), its child goes ahead, and
//!   the state is flagged until it has one.
//!
//! An event that goes ahead is a [bridge](crate::engine::told_states::bridges). So the order in which events come
//! and the moment at which one is given up change no state in the end.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use ruma::{EventId, OwnedEventId, ServerName};
use wade_graph::{Event, EventHash, EventIndex};

use super::{authorize::AuthMode, intake::Arrival, pending::KeySearch};
use crate::{
    NeededAs, Result, ancestry,
    engine::{Engine, readers::known_ancestors::is_never_told},
};

/// An ancestor that lies behind more events than this which cannot be stored is as good as lost.
const MOST_PASSED: usize = 1024;

/// The absent events that some bridge has passed through, each with its parents.
pub(crate) type PassedThrough = BTreeMap<EventHash, Vec<EventHash>>;

/// What the searches have found out. After a restart they find it out again.
#[derive(Default)]
pub(crate) struct AbsentParents {
    lost: HashSet<OwnedEventId>,
    /// Each with whether it is a change of state.
    cut_off: HashMap<EventHash, bool>,
    /// The held parents of bridges that may yet get a state.
    unplaced: HashSet<EventHash>,
    keyless: HashMap<OwnedEventId, Unstorable>,
}

/// What the ID of an event proves of it, without any signature.
#[derive(Clone, Debug)]
pub struct Unstorable {
    pub parents: Vec<OwnedEventId>,
    pub is_change: bool,
}

impl AbsentParents {
    pub(crate) fn is_cut_off(&self, event: EventHash) -> bool {
        self.cut_off.contains_key(&event)
    }

    pub(crate) fn count_cut_off(&self) -> usize {
        self.cut_off.len()
    }

    /// Whether some state that counts lacks the say of a parent that we hold.
    pub(crate) fn has_unplaced(&self) -> bool {
        !self.unplaced.is_empty()
    }

    /// No bridge lacks `parent` any more.
    pub(crate) fn stop_awaiting(&mut self, parent: EventHash) {
        self.unplaced.remove(&parent);
    }

    /// `event` has been added to the graph.
    pub(super) fn forget(&mut self, event: EventHash) {
        self.cut_off.remove(&event);
        self.unplaced.remove(&event);
    }
}

/// Where the ways back from a pending event first meet a state, or end.
#[derive(Default)]
struct Survey {
    usable: Vec<OwnedEventId>,
    absent: Vec<EventHash>,
    passed_through: PassedThrough,
    /// Those of the absent that are held and get no further.
    stuck: Vec<EventHash>,
    is_awaiting: bool,
}

/// The parents from which the state before an event in the graph is worked out.
#[derive(Default)]
pub(crate) struct Sources {
    pub(crate) usable: Vec<OwnedEventId>,
    /// What may have changed the state has no say in it.
    pub(crate) lacks_a_parent: bool,
    /// Some such parent is held, and may yet get a state.
    pub(crate) awaits_a_parent: bool,
}

impl Engine {
    /// See [`crate::Room::report_lost`].
    pub(crate) fn report_lost(&mut self, events: &[OwnedEventId]) {
        let (lost, missing) = (&mut self.absent.lost, self.pending.missing.clone());
        lost.retain(|id| missing.contains_key(id));
        for id in events.iter().filter(|&id| missing.contains_key(id)) {
            if lost.insert(id.clone()) {
                tracing::info!(room = %self.buffer.cache.id, %id, "nobody serves an event");
                self.pending.wake_waiters_of(id);
            }
        }
    }

    pub(crate) fn is_lost(&self, id: &EventId) -> bool {
        self.absent.lost.contains(id) && self.pending.missing.contains_key(id)
    }

    /// See [`crate::Room::report_keyless`].
    pub(crate) fn report_keyless(&mut self, id: &EventId, search: KeySearch) -> bool {
        let needed_as = self.pending.missing.get(id).map(|it| it.needed_as);
        if needed_as.is_some() {
            self.pending.mark_keyless(id, search);
        }
        needed_as == Some(NeededAs::Parent) && !self.absent.keyless.contains_key(id)
    }

    /// See [`crate::Room::pass_through`].
    pub(crate) fn pass_through(&mut self, id: &EventId, event: Unstorable) {
        let (keyless, missing) = (&mut self.absent.keyless, &self.pending.missing);
        if keyless.len() > 2 * missing.len() {
            keyless.retain(|id, _| missing.contains_key(id));
        }
        if missing.contains_key(id) {
            keyless.insert(id.to_owned(), event);
            self.pending.wake_waiters_of(id);
        }
    }

    /// Says whether the pending `event`, some parent of which has no state, waits for no parent any more.
    pub(super) fn add_without_absent_parents(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<bool> {
        // Under partial state a key may be refused only for now. And peers are asked first for an old state.
        if self.join.is_partial()
            || self.follows_sealed_state(event)?
            || !is_never_told(&self.buffer.meta(event.index)?) && self.needs_a_told_state(event)?
        {
            return Ok(false);
        }
        let Survey { usable, absent, passed_through, stuck, is_awaiting } =
            self.survey(event, origin)?;
        if !absent.is_empty() {
            self.pending.wake_for_any_parent(event.id());
        }
        self.mark_cut_off(event, !is_awaiting && usable.is_empty() && stuck.is_empty())?;
        let parents = self.parents_among(AuthMode::Full, &usable)?;
        let Some(parents) = parents.filter(|_| !is_awaiting && !usable.is_empty()) else {
            return Ok(false);
        };
        let Some(basis) = self.resolve_or_wait(event, parents, origin)? else { return Ok(true) };
        // What would allow it may be on its way, and clients cannot undo a withdrawal.
        if !stuck.is_empty()
            && self.check_at(AuthMode::Full, event, &event.auth, basis.state)?.is_err()
        {
            return Ok(false);
        }
        tracing::info!(id = %event.id(), "took the state of those parents that have one");
        if !passed_through.is_empty() {
            self.buffer.passed_through.extend(passed_through);
        }
        self.absent.unplaced.extend(stuck);
        self.bridge_over(event, absent);
        let auth_result = self.add_to_graph(event, basis, arrival)?;
        self.seek_holes(event, origin)?;
        self.push_out_if_lost(event, auth_result)?;
        Ok(true)
    }

    /// It also has the parents of keyless ancestors sought.
    fn survey(&mut self, event: &Event, origin: &ServerName) -> Result<Survey> {
        let may_go_ahead = self.pending.get(event.id()).is_some_and(|it| it.may_go_ahead);
        let (mut survey, mut seen) = (Survey::default(), HashSet::new());
        let mut unvisited = VecDeque::from(event.prev_events().to_vec());
        while let Some(id) = unvisited.pop_front() {
            let Some(hash) = EventHash::of(&id).filter(|&hash| seen.insert(hash)) else { continue };
            let stored = self.buffer.find_meta(&id)?;
            if let Some((index, meta)) = stored
                && meta.under_full_state.is_some()
            {
                survey.usable.extend((!self.has_sealed_state(index)?).then_some(id));
                continue;
            } else if !event.prev_events().contains(&id) {
                self.request_parent(&id, event, origin)?;
                self.pending.note_further_ancestor(event.id(), &id);
            }
            if let Some((Unstorable { parents, .. }, is_settled)) = self.as_unstorable(&id) {
                survey.is_awaiting |= !is_settled;
                if survey.passed_through.len() < MOST_PASSED {
                    let hashes = parents.iter().filter_map(|id| EventHash::of(id));
                    survey.passed_through.insert(hash, hashes.collect());
                    unvisited.extend(parents);
                }
            } else if self.is_lost(&id) || self.absent.is_cut_off(hash) {
            } else if stored.is_some_and(|(_, meta)| may_go_ahead || is_never_told(&meta)) {
                survey.stuck.push(hash);
            } else {
                survey.is_awaiting = true;
                continue;
            }
            survey.absent.push(hash);
        }
        Ok(survey)
    }

    /// `None` unless we have seen the event `id`, and something keeps it from being stored. With it comes
    /// whether we have waited long enough for that. A change of state is given longer than a message.
    fn as_unstorable(&self, id: &EventId) -> Option<(Unstorable, bool)> {
        let has_failed = self.pending.key_search(id)? == KeySearch::Failed;
        let is_given_up = |id: &EventId| self.keyless.contains_key(id) || self.is_lost(id);
        let (event, is_given_up) = match self.pending.get(id) {
            Some(waiting) => {
                let (parents, auth) = (waiting.event.prev_events(), waiting.event.auth_events());
                let is_change = waiting.event.state_key().is_some();
                let is_in_vain =
                    |id: &OwnedEventId| is_given_up(id) || self.pending.get(id).is_some();
                let lacking = auth.iter().filter(|&id| self.pending.key_search(id).is_some());
                (
                    Unstorable { parents: parents.to_vec(), is_change },
                    lacking.clone().all(is_in_vain),
                )
            }
            None => (self.absent.keyless.get(id)?.clone(), is_given_up(id)),
        };
        let is_settled = has_failed && (is_given_up || !event.is_change);
        Some((event, is_settled))
    }

    fn mark_cut_off(&mut self, event: &Event, is_cut_off: bool) -> Result<()> {
        let is_news = match is_cut_off {
            true => self.absent.cut_off.insert(event.hash(), event.state_key().is_some()).is_none(),
            false => self.absent.cut_off.remove(&event.hash()).is_some(),
        };
        if is_news {
            self.pending.wake_waiters_of(event.id());
            self.unshelve_children_of(event)?;
        }
        if is_news && is_cut_off {
            self.wait_for_state(event);
            self.go_by_known_ancestors(event)?;
            self.absent.unplaced.remove(&event.hash());
            self.correct_bridges_from(event)?;
        }
        Ok(())
    }

    /// `event` is stored, and has to wait before it is added to the graph.
    pub(super) fn flag_if_bridged(&mut self, event: &Event) {
        if self.is_bridged(event.hash()) && !self.absent.is_cut_off(event.hash()) {
            self.absent.unplaced.insert(event.hash());
        }
    }

    /// `None` if a parent of `event` has no full state, and is not one that it has gone ahead without.
    pub(crate) fn sources_of(&mut self, event: &Event) -> Result<Option<Sources>> {
        let (mut sources, mut seen) = (Sources::default(), HashSet::new());
        let mut unvisited = VecDeque::from_iter(ancestry::parents(event));
        while let Some(hash) = unvisited.pop_front() {
            if !seen.insert(hash) {
                continue;
            }
            let stored = self.buffer.find_meta_of(hash)?;
            if stored.is_some_and(|(_, meta)| meta.under_full_state.is_some()) {
                sources.usable.push(hash.event_id());
            } else if !self.has_gone_ahead_of(event.index, hash)? {
                return Ok(None);
            } else if let Some(parents) = self.buffer.passed_through.get(&hash) {
                // Its signature is good, and only an auth event is lacking.
                let signed = self.pending.get(&hash.event_id());
                sources.lacks_a_parent |= signed.is_some_and(|it| it.event.state_key().is_some());
                unvisited.extend(parents);
            } else {
                sources.lacks_a_parent = true;
                sources.awaits_a_parent |= stored.is_some() && !self.absent.is_cut_off(hash);
            }
        }
        Ok(Some(sources))
    }

    /// Whether we have worked out the state before `child` without `absent`.
    fn has_gone_ahead_of(&mut self, child: EventIndex, absent: EventHash) -> Result<bool> {
        let meta = self.buffer.meta(child)?;
        // A bridge under partial state has only an assumed state.
        let is_derived = meta.under_full_state.is_some() || !self.join.is_partial();
        Ok(is_derived && meta.supplied_state.is_none() && self.is_bridge_over(child, absent))
    }

    pub(crate) fn cut_off_changes(&self) -> Vec<EventHash> {
        self.absent.cut_off.iter().filter(|(_, is_change)| **is_change).map(|(it, _)| *it).collect()
    }

    /// See [`crate::Room::are_cut_off`].
    pub(crate) fn are_cut_off(&self, events: &[OwnedEventId]) -> bool {
        let is_cut_off =
            |id: &OwnedEventId| EventHash::of(id).is_some_and(|it| self.absent.is_cut_off(it));
        !events.is_empty() && events.iter().all(is_cut_off)
    }
}
