//! Going back through a peer's graph a page at a time, without storing the events.

use std::collections::BTreeSet;

use ruma::OwnedEventId;
use wade_graph::Pdu;

/// A walk may be of any length, so it remembers between this many events and twice as many.
const REMEMBERED: usize = 2048;

#[derive(Clone)]
pub(crate) struct Step {
    pub(crate) id: OwnedEventId,
    pub(crate) depth: u64,
    pub(crate) parents: Vec<OwnedEventId>,
}

pub struct Walk {
    /// The events whose parents come next.
    oldest: Vec<Step>,
    seen: BTreeSet<OwnedEventId>,
    seen_earlier: BTreeSet<OwnedEventId>,
}

impl Walk {
    pub fn back_from(heads: Vec<OwnedEventId>) -> Self {
        let seen = heads.iter().cloned().collect();
        let step = |id| Step { id, depth: u64::MAX, parents: Vec::new() };
        Self { oldest: heads.into_iter().map(step).collect(), seen, seen_earlier: BTreeSet::new() }
    }

    /// One that has only `events` to go through, and knows how deep they are.
    pub fn at<'e>(events: impl IntoIterator<Item = &'e Pdu>) -> Self {
        let step =
            |it: &Pdu| Step { id: it.id().to_owned(), depth: it.depth(), parents: Vec::new() };
        let oldest = Vec::from_iter(events.into_iter().map(step));
        Self {
            seen: oldest.iter().map(|it| it.id.clone()).collect(),
            oldest,
            seen_earlier: BTreeSet::new(),
        }
    }

    /// One that has the same left to go through, and remembers nothing else.
    pub fn rest(&self) -> Self {
        Self { oldest: self.oldest.clone(), ..Self::back_from(self.oldest()) }
    }

    pub fn oldest(&self) -> Vec<OwnedEventId> {
        self.oldest.iter().map(|step| step.id.clone()).collect()
    }

    /// Whether it has reached the room's creation, or the peer has given no more.
    pub fn has_ended(&self) -> bool {
        self.oldest.is_empty()
    }

    /// Goes no further back from the events that `is_reached`.
    pub(crate) fn end_at(&mut self, is_reached: impl Fn(&Step) -> bool) {
        self.oldest.retain(|step| !is_reached(step));
    }

    pub(crate) fn advance(&mut self, mut page: Vec<Step>) {
        if self.seen.len() >= REMEMBERED {
            self.seen_earlier = std::mem::take(&mut self.seen);
        }
        page.retain(|step| !self.has_seen(&step.id) && self.seen.insert(step.id.clone()));
        page.retain(|step| !step.parents.iter().all(|parent| self.has_seen(parent)));
        self.oldest = page;
    }

    /// Whether it leads to all that `other` has yet to go through. `None` until it has come as far
    /// back. A false depth can only make the answer no.
    pub(crate) fn leads_to(&self, other: &Self) -> Option<bool> {
        let unseen = other.oldest.iter().filter(|step| !self.has_seen(&step.id));
        match unseen.map(|step| step.depth).max() {
            None => Some(true),
            Some(depth) if self.oldest.iter().any(|step| step.depth > depth) => None,
            Some(_) => Some(false),
        }
    }

    fn has_seen(&self, id: &OwnedEventId) -> bool {
        self.seen.contains(id) || self.seen_earlier.contains(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORK: u64 = 100;

    fn id(branch: &str, depth: u64) -> OwnedEventId {
        format!("${}{depth}", if depth > FORK { branch } else { "trunk" }).try_into().unwrap()
    }

    fn step(branch: &str, depth: u64) -> Vec<Step> {
        vec![Step { id: id(branch, depth), depth, parents: vec![id(branch, depth - 1)] }]
    }

    /// With the depth at which our walk could tell.
    fn ours_leads_to_theirs_at(depth: u64) -> Option<(bool, u64)> {
        let [mut ours, mut theirs] =
            ["ours", "theirs"].map(|it| Walk::back_from(vec![id(it, 9000)]));
        (depth..9000).rev().for_each(|depth| theirs.advance(step("theirs", depth)));
        assert!(theirs.seen.len() + theirs.seen_earlier.len() <= 2 * REMEMBERED);
        (1..9000).rev().find_map(|depth| {
            ours.advance(step("ours", depth));
            Some((ours.leads_to(&theirs)?, depth))
        })
    }

    #[test]
    fn one_walk_leads_to_another_only_behind_their_fork_and_goes_no_further_back_to_tell() {
        assert_eq!(ours_leads_to_theirs_at(FORK + 1), Some((false, FORK + 1)));
        assert_eq!(ours_leads_to_theirs_at(FORK - 50), Some((true, FORK - 50)));
    }
}
