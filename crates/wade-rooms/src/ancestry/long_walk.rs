//! Whether our heads descend from an event, however far back that is (journal/merging-forks.md).
//!
//! It goes on where [a bounded walk](crate::ancestry) cannot tell, and answers by the same rule. It is given
//! a page at a time, from our store or from any peer, and keeps none of the events.

use std::collections::{BTreeMap, HashMap};

use ruma::OwnedEventId;

use crate::{Descent, Link};

/// The events that were passed are then forgotten. Only a false depth leads back to one.
const MOST_REMEMBERED: usize = 8192;

/// How an event was reached. If it was in both ways, the second counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    FromHeads,
    /// It cannot lead to the target, being an ancestor of that or of a head that does not.
    Cleared,
}

pub struct LongWalk {
    target: Link,
    heads: Vec<OwnedEventId>,
    /// The events whose parents are not known, each with the depth of its last child.
    frontier: BTreeMap<OwnedEventId, (Side, u64)>,
    passed: HashMap<OwnedEventId, Side>,
    pages: u32,
}

impl LongWalk {
    pub fn new(target: Link) -> Self {
        Self {
            target,
            heads: Vec::new(),
            frontier: BTreeMap::new(),
            passed: HashMap::new(),
            pages: 0,
        }
    }

    /// How many it has passed.
    pub fn pages(&self) -> u32 {
        self.pages
    }

    /// Begins at `heads`. Any earlier ones must have been found not to descend from the target.
    pub fn start_from(&mut self, heads: Vec<OwnedEventId>) {
        let at_top = |side| move |id: &OwnedEventId| (id.clone(), (side, u64::MAX));
        let Link { parents, depth, .. } = &self.target;
        self.frontier = heads.iter().map(at_top(Side::FromHeads)).collect();
        self.frontier.extend(self.heads.iter().map(at_top(Side::Cleared)));
        self.frontier.extend(parents.iter().map(|id| (id.clone(), (Side::Cleared, *depth))));
        self.passed.clear();
        self.heads = heads;
    }

    pub fn descent(&self) -> Descent {
        match self.open_ends().next() {
            _ if self.frontier.contains_key(&self.target.id) => Descent::Yes,
            Some(_) => Descent::Missing,
            None => Descent::No,
        }
    }

    /// The events of the frontier that may yet lead to the target.
    pub fn open_ends(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.frontier.iter().filter(|(_, (side, _))| *side == Side::FromHeads).map(|(id, _)| id)
    }

    /// The events from which the next page should go back, those that are likely to be deepest first.
    pub fn frontier(&self) -> Vec<OwnedEventId> {
        let mut ids = Vec::from_iter(self.frontier.iter().map(|(id, &(_, depth))| (depth, id)));
        ids.sort_unstable();
        ids.into_iter().rev().map(|(_, id)| id.clone()).collect()
    }

    /// Goes back through those events of `page` that the frontier leads to.
    pub fn pass(&mut self, page: impl Iterator<Item = Link>) {
        let page = HashMap::<_, _>::from_iter(page.map(|link| (link.id.clone(), link)));
        let mut unvisited = Vec::from_iter(self.frontier.keys().cloned());
        while let Some(id) = unvisited.pop() {
            let Some(link) = page.get(&id).filter(|_| id != self.target.id) else { continue };
            let Some((side, _)) = self.frontier.remove(&id) else { continue };
            self.passed.insert(id, side);
            for parent in link.parents.iter().filter(|&it| self.passed.get(it) < Some(&side)) {
                let entry = self.frontier.entry(parent.clone()).or_insert((side, link.depth));
                *entry = (entry.0.max(side), entry.1.min(link.depth));
                unvisited.push(parent.clone());
            }
        }
        self.pages += 1;
        if self.passed.len() > MOST_REMEMBERED {
            self.passed.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(name: impl std::fmt::Display) -> OwnedEventId {
        format!("${name}").try_into().unwrap()
    }

    /// One of a line of events, each of which is named for its depth.
    fn in_line(depth: u64) -> Link {
        Link { id: id(depth), depth, parents: Vec::from_iter(depth.checked_sub(1).map(id)) }
    }

    fn aside() -> Link {
        Link { id: id("aside"), ..in_line(500) }
    }

    /// Gives the answer, and the depth at which the last page began.
    fn walk_down(walk: &mut LongWalk, from: u64) -> (Descent, u64) {
        walk.start_from(vec![id(from)]);
        let last = (0..=from).rev().step_by(100).find(|&top| {
            walk.pass((top.saturating_sub(99)..=top).map(in_line));
            walk.descent() != Descent::Missing
        });
        (walk.descent(), last.unwrap())
    }

    #[test]
    fn an_ancestor_is_found_however_far_back_it_is() {
        assert_eq!(walk_down(&mut LongWalk::new(in_line(500)), 50_000), (Descent::Yes, 600));
    }

    #[test]
    fn a_walk_to_a_side_branch_ends_where_the_branch_left() {
        assert_eq!(walk_down(&mut LongWalk::new(aside()), 50_000), (Descent::No, 500));
    }

    #[test]
    fn a_missing_event_leaves_the_answer_unknown() {
        let mut walk = LongWalk::new(aside());
        walk.start_from(vec![id(600)]);

        walk.pass((0..=600).filter(|&depth| depth != 550).map(in_line));

        assert_eq!((walk.descent(), walk.frontier()), (Descent::Missing, vec![id(550)]));
    }

    #[test]
    fn a_second_walk_needs_only_the_new_events_and_finds_a_merge_with_a_false_depth() {
        for (parents, descent) in
            [(vec![id(900)], Descent::No), (vec![id(900), id("aside")], Descent::Yes)]
        {
            let mut walk = LongWalk::new(aside());
            walk_down(&mut walk, 900);
            walk.start_from(vec![id("new")]);

            walk.pass([Link { id: id("new"), depth: 1, parents }].into_iter());

            assert_eq!(walk.descent(), descent);
        }
    }
}
