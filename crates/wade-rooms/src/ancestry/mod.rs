//! Whether one event descends from another (ruling 19: ancestry is walked, not guessed).
//!
//! Only `prev_events` decide an answer. The order of the log, depths and times merely choose what
//! is read first, so a false one can turn an answer into [`Descent::TooLong`], but never into its
//! opposite.

pub(super) mod known;
pub(super) mod long_walk;

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::Arc,
};

use ruma::MilliSecondsSinceUnixEpoch;
use wade_graph::{Event, EventHash, EventIndex, Pdu};
use wade_store::rooms::{EventMeta, LogIndex};

use crate::{Result, join_boundary::seems_newer};

const SHORT_WALK: usize = 16;

/// The stored events of a room, as its writer or a reader sees them.
pub(crate) trait StoredEvents {
    /// How many ancestors of an event one walk may read.
    const MOST_READ: usize;

    fn index_of(&mut self, hash: EventHash) -> Result<Option<EventIndex>>;

    fn read(&mut self, index: EventIndex) -> Result<(Arc<Event>, EventMeta)>;

    /// [`Self::read`] without the event itself.
    fn meta_of(&mut self, index: EventIndex) -> Result<EventMeta>;

    fn event_in(&mut self, row: LogIndex) -> Result<Option<EventIndex>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Descent {
    /// Stored events lead from the one to the other, or the two are the same.
    Yes,
    /// Every way back ends at an ancestor of the other, or at the room's creation.
    No,
    /// An event on the way is missing. Only that event can tell.
    Missing,
    /// The walk has ended at its bound. Any member can bring that about, so it must open nothing.
    TooLong,
}

pub(crate) fn parents(event: &Pdu) -> impl Iterator<Item = EventHash> {
    event.prev_events().iter().filter_map(|id| EventHash::of(id))
}

/// Whether `event` is `ancestor` or descends from it. Neither need be stored.
pub(crate) fn descends<E: StoredEvents>(events: E, event: &Pdu, ancestor: &Pdu) -> Result<Descent> {
    descends_within(E::MOST_READ, events, event, ancestor)
}

/// The same, for a question that is asked of thousands of events in a row. If `ancestor` is both deeper and
/// later than `event`, it takes a false depth and a false time for the answer to be yes, and the walk is short.
pub(crate) fn plausibly_descends<E: StoredEvents>(
    events: E,
    event: &Pdu,
    ancestor: &Pdu,
) -> Result<Descent> {
    let most = if seems_newer(ancestor, event) { SHORT_WALK } else { E::MOST_READ };
    descends_within(most, events, event, ancestor)
}

fn descends_within(
    most_read: usize,
    mut events: impl StoredEvents,
    event: &Pdu,
    ancestor: &Pdu,
) -> Result<Descent> {
    if parents(event).chain([event.hash()]).any(|it| it == ancestor.hash()) {
        return Ok(Descent::Yes);
    }
    let mut later = Side::default();
    later.reach_parents(&mut events, event)?;
    search(most_read, events, later, ancestor, |_, _| true, |_, _, _| Ok(false))
}

/// [`descends`], where the bound leaves out what `is_exempt`. That is asked of the ancestors of `event`, the latest
/// row first, and is given all that have been reached.
pub(crate) fn descends_far<E: StoredEvents>(
    mut events: E,
    event: &Pdu,
    ancestor: &Pdu,
    is_exempt: impl FnMut(&mut E, &EventMeta, &HashSet<EventHash>) -> Result<bool>,
) -> Result<Descent> {
    let mut later = Side::default();
    later.reached.insert(event.hash());
    later.reach_parents(&mut events, event)?;
    search(E::MOST_READ, events, later, ancestor, |_, _| true, is_exempt)
}

/// Whether any of `heads` is `ancestor` or descends from it.
pub(crate) fn any_descends(
    events: impl StoredEvents,
    heads: impl IntoIterator<Item = EventIndex>,
    ancestor: &Pdu,
) -> Result<Descent> {
    any_descends_through(events, heads, ancestor, |_, _| true)
}

/// The same, by a way on which every event but `ancestor` itself `may_be_passed`.
pub(crate) fn any_descends_through<E: StoredEvents>(
    mut events: E,
    heads: impl IntoIterator<Item = EventIndex>,
    ancestor: &Pdu,
    may_be_passed: impl FnMut(&Event, &EventMeta) -> bool,
) -> Result<Descent> {
    let mut later = Side::default();
    heads.into_iter().try_for_each(|head| later.reach(&mut events, head))?;
    search(E::MOST_READ, events, later, ancestor, may_be_passed, |_, _, _| Ok(false))
}

/// Goes back from both ends together, the newest event first. The graph has no cycle, so nothing
/// that is found behind `ancestor` can lead to it.
fn search<E: StoredEvents>(
    most_read: usize,
    mut events: E,
    mut later: Side,
    ancestor: &Pdu,
    mut may_be_passed: impl FnMut(&Event, &EventMeta) -> bool,
    mut is_exempt: impl FnMut(&mut E, &EventMeta, &HashSet<EventHash>) -> Result<bool>,
) -> Result<Descent> {
    let (mut behind, mut reads) = (Side::default(), 0..most_read);
    behind.reach_parents(&mut events, ancestor)?;
    while !later.reached.contains(&ancestor.hash()) {
        let Some((rank, (event, meta))) = later.unvisited.pop_last() else {
            let is_whole = later.missing.iter().all(|it| behind.reached.contains(it));
            return Ok(if is_whole { Descent::No } else { Descent::Missing });
        };
        behind.go_back_to(&mut events, rank, most_read)?;
        if !behind.reached.contains(&event.hash()) && may_be_passed(&event, &meta) {
            if !is_exempt(&mut events, &meta, &later.reached)? && reads.next().is_none() {
                return Ok(Descent::TooLong);
            }
            later.reach_parents(&mut events, &event)?;
        }
    }
    Ok(Descent::Yes)
}

/// How new an event seems. One that has no row is probably still pending.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(LogIndex, u64, MilliSecondsSinceUnixEpoch, EventIndex);

/// What has been found from one end of a search.
#[derive(Default)]
struct Side {
    reached: HashSet<EventHash>,
    /// Those whose parents have not been looked at.
    unvisited: BTreeMap<Rank, (Arc<Event>, EventMeta)>,
    /// Those that are not stored.
    missing: Vec<EventHash>,
}

impl Side {
    fn reach(&mut self, events: &mut impl StoredEvents, index: EventIndex) -> Result<()> {
        let (event, meta) = events.read(index)?;
        let row = meta.log_index.unwrap_or(LogIndex::MAX);
        let rank = Rank(row, event.depth(), event.origin_server_ts(), index);
        self.reached.insert(event.hash());
        self.unvisited.insert(rank, (event, meta));
        Ok(())
    }

    fn reach_parents(&mut self, events: &mut impl StoredEvents, child: &Pdu) -> Result<()> {
        for parent in parents(child) {
            if self.reached.insert(parent) {
                match events.index_of(parent)? {
                    Some(index) => self.reach(events, index)?,
                    None => self.missing.push(parent),
                }
            }
        }
        Ok(())
    }

    fn go_back_to(
        &mut self,
        events: &mut impl StoredEvents,
        rank: Rank,
        most: usize,
    ) -> Result<()> {
        while self.reached.len() < most
            && let Some(newest) = self.unvisited.last_entry().filter(|it| *it.key() >= rank)
        {
            let (event, _) = newest.remove();
            self.reach_parents(events, &event)?;
        }
        Ok(())
    }
}

/// What a [`walk`] does after it has visited an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Next {
    Parents,
    NoFurther,
}

/// What a [`walk`] could not visit.
#[derive(Default)]
pub(crate) struct Unvisited {
    /// The events that it was led to, and that are not stored.
    pub(crate) missing: Vec<EventHash>,
    pub(crate) is_cut_short: bool,
}

/// Visits the `first` events and their ancestors, each once and the nearest first. It is for those
/// who gather ancestors, and do not ask about one.
pub(crate) fn walk<E: StoredEvents>(
    mut events: E,
    first: impl IntoIterator<Item = EventHash>,
    mut visit: impl FnMut(&mut E, &Arc<Event>, &EventMeta) -> Result<Next>,
) -> Result<Unvisited> {
    let (mut queue, mut seen) = (VecDeque::from_iter(first), HashSet::new());
    let mut unvisited = Unvisited::default();
    while let Some(hash) = queue.pop_front() {
        if !seen.insert(hash) {
            continue;
        } else if seen.len() > E::MOST_READ {
            return Ok(Unvisited { is_cut_short: true, ..unvisited });
        }
        let Some(index) = events.index_of(hash)? else {
            unvisited.missing.push(hash);
            continue;
        };
        let (event, meta) = events.read(index)?;
        if visit(&mut events, &event, &meta)? == Next::Parents {
            queue.extend(parents(&event));
        }
    }
    Ok(unvisited)
}

/// Whether the state at `event` is worked out from that at `ancestor`, with no peer's word between
/// them. A missing event has given no state, so only the bound leaves this unknown.
pub(crate) fn has_state_from(
    mut events: impl StoredEvents,
    event: EventIndex,
    ancestor: EventIndex,
) -> Result<Descent> {
    let (first, mut is_found) = (events.read(event)?.0.hash(), false);
    let unvisited = walk(events, [first], |_, event, meta| {
        is_found |= event.index == ancestor;
        Ok(if is_found || meta.supplied_state.is_some() { Next::NoFurther } else { Next::Parents })
    })?;
    Ok(match (is_found, unvisited.is_cut_short) {
        (true, _) => Descent::Yes,
        (false, true) => Descent::TooLong,
        (false, false) => Descent::No,
    })
}
