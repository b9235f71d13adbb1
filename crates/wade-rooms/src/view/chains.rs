//! Whole states and auth chains, for giving to peers and for taking from them.

use std::{ops::Range, sync::Arc};

use roaring::RoaringBitmap;
use ruma::api::Direction;
use wade_graph::{
    Edits, Entry, Event, EventHash, EventIndex, Graph, Prefix, Slot, State, Trust, reconcile,
};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Error, Result, Telling, View,
    engine::{ANCHORS_NOTE, Anchors},
    scratch::Scratch,
};

const BULK: usize = 1024;
/// Beyond this many, one `/state` costs less than asking for each event.
const FEW: usize = 500;

pub(crate) struct Reconciled {
    pub(crate) ours: State,
    pub(crate) differing: usize,
    /// What a witness has proved `ours` to need.
    pub(crate) edits: Edits,
}

impl View {
    /// The events of this stay before which the state is a peer's word. Every other state is
    /// derived from theirs. The oldest come first and should be compared first: a lie about one
    /// can make us reject events that the true state at a later one has.
    pub fn anchors(&self) -> Result<Vec<Arc<Event>>> {
        let anchors = self.archive.store.room_note::<Anchors>(self.archive.number, ANCHORS_NOTE)?;
        let anchors = anchors.into_iter().flatten().map(|index| self.event(index));
        let mut anchors = anchors.collect::<Result<Vec<_>>>()?;
        anchors.sort_by_key(|anchor| anchor.depth());
        Ok(anchors)
    }

    pub(crate) fn reconcile(
        &self,
        anchor: EventIndex,
        theirs: Vec<EventHash>,
        trust: Trust,
    ) -> Result<Result<Reconciled, Telling>> {
        let ours =
            self.standing(anchor)?.told.ok_or_else(|| Error::invalid("that is no anchor"))?;
        let towards_theirs = match self.edits_towards(ours, theirs)? {
            Ok(edits) => edits,
            Err(lacking) => return Ok(Err(lacking)),
        };
        let (differing, scratch) = (towards_theirs.len(), &mut Scratch::over(&self.archive));
        let theirs = ours.edited(scratch, towards_theirs)?;
        let edits = reconcile(scratch, self.version(), ours, theirs, trust)?;
        Ok(Ok(Reconciled { ours, differing, edits }))
    }
    /// Everything that `events` cite as auth events, directly or not, in ascending order.
    pub fn auth_chain(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<impl Iterator<Item = EventIndex>> {
        let mut unvisited: RoaringBitmap = events.into_iter().map(|index| index.0).collect();
        let (mut visited, mut chain) = (RoaringBitmap::new(), RoaringBitmap::new());
        while !unvisited.is_empty() {
            let some: RoaringBitmap = unvisited.iter().rev().take(BULK).collect();
            unvisited -= &some;
            visited |= &some;
            let indexes: Vec<_> = some.iter().map(EventIndex).collect();
            let summaries = self.archive.store.summaries(self.archive.number, &indexes)?;
            for cited in summaries.into_iter().flat_map(|(_, summary)| summary.auth) {
                if chain.insert(cited.0) && !visited.contains(cited.0) {
                    unvisited.insert(cited.0);
                }
            }
        }
        Ok(chain.into_iter().map(EventIndex))
    }

    /// The member events that the events in `range` cite, found without parsing an event.
    pub fn cited_members(&self, mut range: Range<LogIndex>) -> Result<Vec<(Slot, EventIndex)>> {
        let (store, room) = (&self.archive.store, self.archive.number);
        let mut cited = RoaringBitmap::new();
        loop {
            let rows = store.log(room, range.clone(), Direction::Forward, Display::Hidden, BULK)?;
            let Some(last) = rows.last() else { break };
            range.start = last.place.next();
            let events: RoaringBitmap = rows.iter().map(|row| row.event.0).collect();
            let events = Vec::from_iter(events.iter().map(EventIndex));
            for (_, summary) in store.summaries(room, &events)? {
                cited.extend(summary.auth.iter().map(|index| index.0));
            }
        }
        let mut members = Vec::new();
        for event in cited.iter().map(EventIndex) {
            let slot = store.summaries(room, &[event])?.pop().and_then(|(_, summary)| summary.slot);
            members.extend(slot.filter(Slot::is_member).map(|slot| (slot, event)));
        }
        Ok(members)
    }

    /// The hashes of any number of distinct events, in no particular order.
    pub fn hashes(&self, events: impl IntoIterator<Item = EventIndex>) -> Result<Vec<EventHash>> {
        let mut hashes = Vec::new();
        for some in Vec::from_iter(events).chunks(BULK) {
            let summaries = self.archive.store.summaries(self.archive.number, some)?;
            hashes.extend(summaries.into_iter().map(|(hash, _)| hash));
        }
        Ok(hashes)
    }

    /// How to turn `reference` into the state that consists of `events`. Only the events that
    /// it does not have already are looked up.
    pub(crate) fn edits_towards(
        &self,
        reference: State,
        mut events: Vec<EventHash>,
    ) -> Result<Result<Edits, Telling>> {
        events.sort_unstable();
        events.dedup();
        let mut edits = Edits::new();
        let mut is_present = vec![false; events.len()];
        for entry in reference.entries(self, Prefix::ALL) {
            let entry = entry?;
            match events.binary_search(&entry.hash) {
                Ok(at) => is_present[at] = true,
                Err(_) => drop(edits.insert(entry.slot, None)),
            }
        }

        let mut lacking = Vec::new();
        for (hash, _) in events.into_iter().zip(is_present).filter(|(_, is_present)| !is_present) {
            match self.archive.store.find_event(self.archive.number, hash)? {
                None if lacking.len() == FEW => return Ok(Err(Telling::LacksMany)),
                None => lacking.push(hash),
                Some(found) if found.standing.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some(found) => {
                    let (event, membership) = (found.index, found.summary.membership);
                    let entry = |slot| (slot, Some(Entry { slot, event, hash, membership }));
                    edits.extend(found.summary.slot.map(entry));
                }
            }
        }
        Ok(if lacking.is_empty() { Ok(edits) } else { Err(Telling::Lacks(lacking)) })
    }
}
