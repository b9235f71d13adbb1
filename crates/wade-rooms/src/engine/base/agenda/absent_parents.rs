//! The parents that are lost or cannot be stored, and the events that they cut off.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use ruma::{EventId, OwnedEventId};
use wade_graph::{EventHash, Graph};

use crate::{Result, engine::base::Base};

/// An event's depth is that of its deepest parent and one, and that parent is seldom absent too.
const GENERATIONS_FOR_A_DEPTH: u64 = 3;

/// A message's children are in its own page, or in one of the next.
const PAGES_REMEMBERED: usize = 4;

/// The absent events that some bridge has passed through, each with its parents.
pub(crate) type PassedThrough = BTreeMap<EventHash, Vec<EventHash>>;

/// What the searches have found out. After a restart they find it out again.
#[derive(Default)]
pub(crate) struct AbsentParents {
    pub(crate) lost: HashSet<OwnedEventId>,
    /// Each with whether it is a change of state.
    pub(crate) cut_off: HashMap<EventHash, bool>,
    /// The held parents of bridges that may yet get a state.
    pub(crate) unplaced: HashSet<EventHash>,
    pub(crate) keyless: HashMap<OwnedEventId, Unstorable>,
    /// The keyless messages of the last pages that were pulled, so that their children need not have them sought.
    pulled_keyless: VecDeque<PassedThrough>,
}

/// What the ID of an event proves of it, without any signature.
#[derive(Clone, Debug)]
pub struct Unstorable {
    pub parents: Vec<OwnedEventId>,
    pub is_change: bool,
}

impl AbsentParents {
    pub(crate) fn add_pulled_keyless(&mut self, page: PassedThrough) {
        self.pulled_keyless.push_front(page);
        self.pulled_keyless.truncate(PAGES_REMEMBERED);
    }

    pub(crate) fn parents_of_pulled_keyless(&self, message: EventHash) -> Option<&Vec<EventHash>> {
        self.pulled_keyless.iter().find_map(|page| page.get(&message))
    }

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
    pub(crate) fn forget(&mut self, event: EventHash) {
        self.cut_off.remove(&event);
        self.unplaced.remove(&event);
    }
}

impl Base {
    /// See [`crate::Room::greatest_depth_of_passed`].
    pub(crate) fn greatest_depth_of_passed(&mut self, ids: &[OwnedEventId]) -> Result<Option<u64>> {
        let hashes = Option::<BTreeSet<_>>::from_iter(ids.iter().map(|id| EventHash::of(id)));
        let (Some(mut absent), mut greatest) = (hashes, 0) else { return Ok(None) };
        for generations in 1..=GENERATIONS_FOR_A_DEPTH {
            let parents = absent.iter().map(|it| self.buffer.passed_through.get(it));
            let Some(parents) = Option::<Vec<_>>::from_iter(parents) else { return Ok(None) };
            absent = BTreeSet::new();
            for parent in BTreeSet::from_iter(parents.into_iter().flatten().copied()) {
                match self.buffer.find_hash(parent)? {
                    Some(held) => {
                        greatest = greatest.max(self.buffer.event(held)?.depth() + generations)
                    }
                    None => _ = absent.insert(parent),
                }
            }
        }
        Ok(Some(greatest).filter(|&it| it > 0))
    }

    pub(crate) fn is_lost(&self, id: &EventId) -> bool {
        self.agenda.absent.lost.contains(id) && self.pending.missing.contains_key(id)
    }
}
