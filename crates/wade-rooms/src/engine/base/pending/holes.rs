//! Holes: missing events that are sought though nothing waits for them.
//!
//! Any of them may be lost for good, and a member can invent them, so only some are sought at once.
//! The others take the places that fall free, and now and then the place of one that is not found.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Bound,
};

use ruma::{EventId, OwnedEventId};
use wade_graph::EventHash;

use crate::{MissingEvent, fair_list::FairList};

/// Each turn begins a search afresh, which takes some thirty requests if it comes to nothing.
const REVIEWS_IN_A_TURN: u32 = 4;

pub(crate) type Hole = (OwnedEventId, MissingEvent);

#[derive(Default)]
pub(super) struct Holes {
    sought: HashMap<OwnedEventId, MissingEvent>,
    /// The same, each charged to the server of its child.
    places: FairList,
    unsought: BTreeMap<OwnedEventId, MissingEvent>,
    last_in_turn: Option<OwnedEventId>,
    reviews: u32,
}

impl Holes {
    pub(super) fn sought(&self, id: &EventId) -> Option<&MissingEvent> {
        self.sought.get(id)
    }

    /// Gives the hole that has had to give up its place, if any.
    pub(crate) fn insert(&mut self, id: &EventId, request: MissingEvent) -> Option<OwnedEventId> {
        let displaced = self.places.insert(EventHash::of(id)?, &request.author);
        self.unsought.remove(id);
        self.sought.insert(id.to_owned(), request);
        let (displaced, request) = self.sought.remove_entry(&displaced?.0.event_id())?;
        self.unsought.insert(displaced.clone(), request);
        Some(displaced)
    }

    /// Gives a hole that is to be sought in its place, if any.
    pub(crate) fn remove(&mut self, id: &EventId) -> Option<Hole> {
        self.unsought.remove(id);
        let MissingEvent { author, .. } = self.sought.remove(id)?;
        self.places.remove(EventHash::of(id)?);
        let has_room =
            |it: &MissingEvent| it.author == author || self.places.has_room_for(&it.author);
        let (next, request) = self.unsought.iter().find(|(_, it)| has_room(it))?;
        Some((next.clone(), request.clone()))
    }

    /// Counts a review, and gives the hole whose turn has come, if any.
    pub(super) fn count_review(&mut self) -> Option<Hole> {
        self.reviews = (self.reviews + 1) % REVIEWS_IN_A_TURN;
        let after = self.last_in_turn.clone().map_or(Bound::Unbounded, Bound::Excluded);
        let mut in_turn = self.unsought.range((after, Bound::Unbounded)).chain(&self.unsought);
        let (next, request) = in_turn.next().filter(|_| self.reviews == 0)?;
        self.last_in_turn = Some(next.clone());
        Some((next.clone(), request.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NeededAs;

    #[test]
    fn a_place_that_falls_free_goes_to_a_hole_of_any_server() {
        let (mut holes, mut sought) = (Holes::default(), std::collections::BTreeSet::new());
        for number in 0..2000_u16 {
            let mut hash = EventHash([0; 32]);
            hash.0[..2].copy_from_slice(&number.to_be_bytes());
            let (id, author) =
                (hash.event_id(), ruma::ServerName::parse(format!("server{number}")).unwrap());
            let (cited_by, origin) = (id.clone(), author.clone());
            let request =
                MissingEvent { needed_as: NeededAs::Hole, cited_by, depth: 1, origin, author };
            sought.insert(id.clone());
            holes.insert(&id, request).inspect(|displaced| _ = sought.remove(displaced));
        }

        let mut found = 0;
        while let Some(id) = sought.pop_first() {
            found += 1;
            if let Some((next, request)) = holes.remove(&id) {
                assert_eq!(holes.insert(&next, request), None);
                sought.insert(next);
            }
        }

        assert_eq!(found, 2000);
    }
}
