//! The shape of the history behind some events, and the fewest states from which theirs follow
//! (journal/fewer-lists.md).
//!
//! An event's ID is a hash of its parents' IDs and of its state key. So the shape needs no signature
//! and no content, and may come from anybody.

use std::collections::{HashMap, VecDeque};

use wade_graph::{EventHash, Pdu};

/// Some events, called the *tops*, and those of their ancestors that have been named so far.
#[derive(Default)]
pub struct Skeleton {
    bones: Vec<Bone>,
    places: HashMap<EventHash, Place>,
    tops: Vec<Place>,
}

/// Of an event in [`Skeleton::bones`].
pub(crate) type Place = usize;

pub(crate) struct Bone {
    pub(crate) hash: EventHash,
    /// `None` until the event has been seen.
    parents: Option<Box<[Place]>>,
    pub(crate) changes_state: bool,
    /// See [`Skeleton::stop_at`].
    is_obstacle: bool,
    /// The least that its children claim.
    child_depth: u64,
}

/// The search for a cut passes each event in two steps, so that only one path can go through it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Into(Place),
    OutOf(Place),
}

/// Where a path comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Top,
    After(Step),
}

impl Skeleton {
    pub fn add_top(&mut self, event: &Pdu) {
        let place = self.place_of(event.hash());
        if !self.tops.contains(&place) {
            self.tops.push(place);
        }
        self.add(event);
    }

    /// Takes those of `events` that are ancestors of the tops, and says how many were new.
    pub fn extend<'a>(&mut self, events: impl Iterator<Item = &'a Pdu>) -> usize {
        let (mut rest, mut added) = (Vec::from_iter(events), 0);
        rest.sort_by_key(|event| std::cmp::Reverse(event.depth()));
        loop {
            let before = rest.len();
            rest.retain(|event| !self.add(event));
            if rest.len() == before {
                return added;
            }
            added += before - rest.len();
        }
    }

    /// Says whether `event` had been named, and not yet seen.
    fn add(&mut self, event: &Pdu) -> bool {
        let place = self.places.get(&event.hash()).copied();
        let Some(place) = place.filter(|&it| self.bones[it].parents.is_none()) else {
            return false;
        };
        // With a parent that no event can be, it stands at the edge for good.
        let hashes: Option<Vec<_>> =
            event.prev_events().iter().map(|it| EventHash::of(it)).collect();
        let parents =
            Box::<[_]>::from_iter(hashes.into_iter().flatten().map(|it| self.place_of(it)));
        for &parent in &parents {
            self.bones[parent].child_depth = self.bones[parent].child_depth.min(event.depth());
        }
        let bone = &mut self.bones[place];
        (bone.parents, bone.changes_state) = (Some(parents), event.state_key().is_some());
        true
    }

    fn place_of(&mut self, hash: EventHash) -> Place {
        *self.places.entry(hash).or_insert_with(|| {
            self.bones.push(Bone {
                hash,
                parents: None,
                changes_state: false,
                is_obstacle: false,
                child_depth: u64::MAX,
            });
            self.bones.len() - 1
        })
    }

    /// How many events have been named.
    pub fn size(&self) -> usize {
        self.bones.len()
    }

    /// The ancestors that are named and not yet seen, those that seem the latest first.
    pub fn unseen(&self) -> Vec<EventHash> {
        let mut unseen = Vec::from_iter(self.bones.iter().filter(|it| it.parents.is_none()));
        unseen.sort_by_key(|it| std::cmp::Reverse(it.child_depth));
        unseen.into_iter().map(|it| it.hash).collect()
    }

    /// No [cut](Self::cut) is wider than this, which is quicker to tell.
    pub fn width(&self) -> usize {
        let seen = (0..self.bones.len()).filter(|&it| self.bones[it].parents.is_some());
        seen.filter(|&it| self.is_at_edge(it)).count().min(self.tops.len())
    }

    /// Whether the state before a seen event does not follow from other seen events.
    fn is_at_edge(&self, place: Place) -> bool {
        let parents = self.parents(place);
        let is_unknown = |bone: &Bone| bone.parents.is_none() || bone.is_obstacle;
        parents.is_empty() || parents.iter().any(|&it| is_unknown(&self.bones[it]))
    }

    /// Has later cuts lie after `obstacles`, since the states that follow those cannot be worked out.
    pub fn stop_at(&mut self, obstacles: &[EventHash]) {
        for &place in obstacles.iter().filter_map(|it| self.places.get(it)) {
            self.bones[place].is_obstacle = true;
        }
    }

    /// The fewest events that every way back from a top to the edge goes through. The state before each top
    /// follows from the states before those. Of all such cuts it is the latest.
    pub fn cut(&self) -> Vec<EventHash> {
        // There are as many of them as there are such ways that share no event (Menger's theorem).
        let mut paths = vec![None; self.bones.len()];
        loop {
            let (origins, end) = self.search(&paths);
            let Some(mut step) = end else {
                let is_reached = |step| origins[Self::index(step)].is_some();
                let is_cut =
                    |&it: &Place| is_reached(Step::Into(it)) && !is_reached(Step::OutOf(it));
                return (0..self.bones.len())
                    .filter(is_cut)
                    .map(|it| self.bones[it].hash)
                    .collect();
            };
            while let Some(origin) = origins[Self::index(step)] {
                if let Step::Into(place) = step {
                    paths[place] = (origin != Origin::After(Step::OutOf(place))).then_some(origin);
                }
                let Origin::After(earlier) = origin else { break };
                step = earlier;
            }
        }
    }

    /// Seeks one more way to the edge. It may push aside the `paths` so far, which say for each event where the one
    /// through it comes from. Gives where each step was reached from, and the last step if there is a way.
    fn search(&self, paths: &[Option<Origin>]) -> (Vec<Option<Origin>>, Option<Step>) {
        let mut origins = vec![None; 2 * self.bones.len()];
        let mut queue = VecDeque::from_iter(self.tops.iter().map(|&top| Step::Into(top)));
        queue.iter().for_each(|&step| origins[Self::index(step)] = Some(Origin::Top));
        while let Some(step) = queue.pop_front() {
            let mut reach = |next| {
                if origins[Self::index(next)].is_none() {
                    origins[Self::index(next)] = Some(Origin::After(step));
                    queue.push_back(next);
                }
            };
            match step {
                Step::Into(place) => match paths[place] {
                    None => reach(Step::OutOf(place)),
                    Some(Origin::After(child)) => reach(child),
                    Some(Origin::Top) => {}
                },
                Step::OutOf(place) if self.is_at_edge(place) => return (origins, Some(step)),
                Step::OutOf(place) => {
                    let own = paths[place].is_some().then_some(&place);
                    self.parents(place).iter().chain(own).for_each(|&it| reach(Step::Into(it)));
                }
            }
        }
        (origins, None)
    }

    fn index(step: Step) -> usize {
        match step {
            Step::Into(place) => 2 * place,
            Step::OutOf(place) => 2 * place + 1,
        }
    }

    /// The changes of state from the `cut` up to the tops, which are the only events that must be held.
    pub fn changes_above(&self, cut: &[EventHash]) -> Vec<EventHash> {
        let above = self.above(|it| cut.contains(&it)).into_iter().map(|it| &self.bones[it]);
        above.filter(|it| it.changes_state).map(|it| it.hash).collect()
    }

    /// The tops and their ancestors as far back as those that `is_cut`, parents first.
    pub(crate) fn above(&self, is_cut: impl Fn(EventHash) -> bool) -> Vec<Place> {
        let (mut order, mut is_met) = (Vec::new(), vec![false; self.bones.len()]);
        let mut path = Vec::from_iter(self.tops.iter().map(|&top| Step::Into(top)));
        while let Some(step) = path.pop() {
            match step {
                Step::OutOf(place) => order.push(place),
                Step::Into(place) if std::mem::replace(&mut is_met[place], true) => {}
                Step::Into(place) => {
                    path.push(Step::OutOf(place));
                    if !is_cut(self.bones[place].hash) {
                        path.extend(self.parents(place).iter().map(|&it| Step::Into(it)));
                    }
                }
            }
        }
        order
    }

    pub(crate) fn bone(&self, place: Place) -> &Bone {
        &self.bones[place]
    }

    pub(crate) fn parents(&self, place: Place) -> &[Place] {
        self.bones[place].parents.as_deref().unwrap_or_default()
    }

    pub(crate) fn is_top(&self, place: Place) -> bool {
        self.tops.contains(&place)
    }
}
