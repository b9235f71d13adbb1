//! Auth events that were stored after events that cite them.
//!
//! A room puts an entry of its own in the place of an auth event whose key nobody serves. If the key
//! turns up, that event gets a higher number than its citers, and their records keep the substitute.
//! Resolution must go by what they really cite, so it reads the auth graph through this.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Event, EventIndex, Graph};

/// An event's place in a topological order of the auth graph: a number, and how far before that.
pub(crate) type Rank = (EventIndex, u32);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LateAuth {
    /// The auth events of each event that has had a substitute replaced.
    auth: BTreeMap<EventIndex, Vec<EventIndex>>,
    /// Each late auth event, with an event that cites it and is stored with a substitute for it.
    citations: BTreeSet<(EventIndex, EventIndex)>,
    /// The events that belong before the one with a lower number.
    moved: BTreeMap<EventIndex, Rank>,
}

impl LateAuth {
    /// What `event` cites, with substitutes only for what has yet to come.
    pub fn of<'a>(&'a self, event: &'a Event) -> &'a [EventIndex] {
        self.corrected(event.index).unwrap_or(&event.auth)
    }

    /// The citers of `cited` that [`Graph::citers`] does not know.
    pub fn citers(&self, cited: EventIndex) -> impl Iterator<Item = EventIndex> {
        let range = (cited, EventIndex(0))..=(cited, EventIndex(u32::MAX));
        self.citations.range(range).map(|&(_, citer)| citer)
    }

    /// How many substitutes have been replaced.
    pub fn count(&self) -> usize {
        self.citations.len()
    }

    /// Puts `late` in the place of its substitute for each of `citers`.
    pub fn add<G: Graph>(
        &mut self,
        graph: &G,
        late: &Event,
        citers: &[EventIndex],
    ) -> Result<(), G::Error> {
        for &citer in citers {
            let mut auth = vec![late.index];
            for &cited in self.of(&*graph.event(citer)?) {
                auth.extend((graph.event(cited)?.slot() != late.slot()).then_some(cited));
            }
            self.auth.insert(citer, auth);
            self.citations.insert((late.index, citer));
        }
        self.put_in_order(graph)
    }

    /// Moves the ancestors of each citer to just before it, each after its own.
    fn put_in_order<G: Graph>(&mut self, graph: &G) -> Result<(), G::Error> {
        let (mut moved, mut seen) = (BTreeMap::new(), BTreeSet::new());
        for (&citer, auth) in &self.auth {
            let mut stack = Vec::from_iter(auth.iter().map(|&cited| (cited, false)));
            while let Some((index, are_its_own_placed)) = stack.pop() {
                if are_its_own_placed {
                    moved.insert(index, (citer, moved.len() as u32));
                } else if index > citer && seen.insert(index) {
                    stack.push((index, true));
                    stack.extend(self.of(&*graph.event(index)?).iter().map(|&it| (it, false)));
                }
            }
        }
        self.moved = moved;
        Ok(())
    }

    pub(crate) fn corrected(&self, event: EventIndex) -> Option<&[EventIndex]> {
        self.auth.get(&event).map(Vec::as_slice)
    }

    /// Whether `event` can have had a substitute replaced anywhere in its auth chain.
    pub(crate) fn may_affect(&self, event: EventIndex) -> bool {
        self.auth.keys().next().is_some_and(|&first| first <= event)
    }

    pub(crate) fn rank(&self, event: EventIndex) -> Rank {
        self.moved.get(&event).copied().unwrap_or((event, u32::MAX))
    }
}
