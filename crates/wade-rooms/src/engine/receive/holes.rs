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

pub(super) type Hole = (OwnedEventId, MissingEvent);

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
        let (next, request) = self.unsought.iter().find(|(_, it)| it.author == author)?;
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
