//! Resolving states: at once if it is cheap, and otherwise on another thread.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use quick_cache::unsync::Cache;
use ruma::OwnedEventId;
use wade_graph::{
    Event, EventIndex, Graph, Node, NodeId, Resolution, RoomVersion, State, resolve_partial,
};

use crate::engine::{Engine, buffer::WriteBuffer};
use crate::{Error, Result, cache::ReadCache, scratch::Scratch};

/// A wide graph merges the same few sets of states again and again.
const RESOLUTIONS_KEPT: usize = 1024;
/// How many events and nodes a resolution may read on the writer's thread: a millisecond or two.
/// The tests' rooms are tiny, so there it is set where they take both ways.
const READS_AT_ONCE: u32 = if cfg!(test) { 150 } else { 3000 };
/// A review can do nothing else meanwhile, and would lose two turns by asking another thread.
const READS_DURING_REAUTH: u32 = if cfg!(test) { 200 } else { 30_000 };
const RUNNING_AT_ONCE: usize = 2;

/// States to be resolved, sorted and distinct. If they are partial, with the depth of our join.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Merge(Vec<State>, u64);

impl Merge {
    /// Marks the states as partial: see [`resolve_partial`].
    pub(crate) fn partial_since(self, join_depth: u64) -> Self {
        Self(self.0, join_depth)
    }

    fn resolve<G: Graph>(&self, graph: &G, version: RoomVersion) -> Result<Resolution, G::Error> {
        resolve_partial(graph, version, &self.0, self.1)
    }
}

impl FromIterator<State> for Merge {
    fn from_iter<I: IntoIterator<Item = State>>(states: I) -> Self {
        let mut states = Vec::from_iter(states);
        states.sort_unstable();
        states.dedup();
        Self(states, 0)
    }
}

/// A merge that is to be worked out away from the writer.
#[derive(Clone)]
pub(crate) struct MergeJob {
    merge: Merge,
    edition: Edition,
}

/// Stands for the events' contents between two changes. No two are equal, even across a reload.
#[derive(Clone, Default)]
struct Edition(Arc<()>);

impl MergeJob {
    /// The work itself, for any thread. The states must have been committed.
    pub(crate) fn work_out(&self, cache: &ReadCache) -> Result<Resolution> {
        self.merge.resolve(&Scratch::over(cache), cache.version)
    }
}

pub(crate) struct Merges {
    known: Cache<Merge, State>,
    edition: Edition,
    /// Every merge that is queued or running, with the pending events that wait for it.
    awaited: BTreeMap<Merge, Vec<OwnedEventId>>,
    queued: VecDeque<Merge>,
}

impl Default for Merges {
    fn default() -> Self {
        Self {
            known: Cache::new(RESOLUTIONS_KEPT),
            edition: Edition::default(),
            awaited: BTreeMap::new(),
            queued: VecDeque::new(),
        }
    }
}

impl Merges {
    /// Has `merge` worked out in the background, and `waiter` looked at again afterwards.
    pub(crate) fn request(&mut self, merge: Merge, waiter: Option<OwnedEventId>) {
        if !self.awaited.contains_key(&merge) {
            self.queued.push_back(merge.clone());
        }
        self.awaited.entry(merge).or_default().extend(waiter);
    }

    pub(crate) fn known(&self, merge: &Merge) -> Option<State> {
        if let [state] = merge.0[..] { Some(state) } else { self.known.get(merge).copied() }
    }

    /// For when an event's content has changed, and with it what resolves to what.
    pub(crate) fn forget(&mut self) {
        self.known.clear();
        self.edition = Edition::default();
    }

    pub(crate) fn job(&self, merge: Merge) -> MergeJob {
        MergeJob { merge, edition: self.edition.clone() }
    }
}

impl Engine {
    /// `None` if it would hold up the room.
    pub(crate) fn resolve_if_cheap(&mut self, merge: &Merge) -> Result<Option<State>> {
        self.resolve_within(merge, READS_AT_ONCE)
    }

    pub(crate) fn resolve_for_reauth(&mut self, merge: &Merge) -> Result<Option<State>> {
        self.resolve_within(merge, READS_DURING_REAUTH)
    }

    fn resolve_within(&mut self, merge: &Merge, reads: u32) -> Result<Option<State>> {
        let known = self.merges.known(merge);
        if known.is_some() || self.merges.awaited.contains_key(merge) {
            return Ok(known);
        }
        let metered = Metered { buffer: &self.buffer, reads_left: Cell::new(reads) };
        match merge.resolve(&metered, self.version) {
            Ok(resolution) => self.remember(merge, resolution).map(Some),
            Err(Stop::Exhausted) => Ok(None),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    pub(crate) fn resolve_now(&mut self, merge: &Merge) -> Result<State> {
        match self.merges.known(merge) {
            Some(state) => Ok(state),
            None => self.remember(merge, merge.resolve(&self.buffer, self.version)?),
        }
    }

    /// The merges to [work out](MergeJob::work_out) now. Call it after a commit.
    pub(crate) fn merges_to_start(&mut self) -> Vec<MergeJob> {
        let Merges { awaited, queued, .. } = &mut self.merges;
        let free = RUNNING_AT_ONCE.saturating_sub(awaited.len() - queued.len());
        let starting = Vec::from_iter(queued.drain(..free.min(queued.len())));
        starting.into_iter().map(|merge| self.merges.job(merge)).collect()
    }

    pub(crate) fn merged(&mut self, job: &MergeJob, resolution: Resolution) -> Result<()> {
        let MergeJob { merge, edition } = job;
        // After a reload, it may have been queued anew while it ran.
        self.merges.queued.retain(|queued| queued != merge);
        if !Arc::ptr_eq(&edition.0, &self.merges.edition.0) {
            if self.merges.awaited.contains_key(merge) {
                self.merges.queued.push_back(merge.clone());
            }
            return Ok(());
        }
        let state = self.remember(merge, resolution)?;
        for waiter in self.merges.awaited.remove(merge).into_iter().flatten() {
            self.pending.look_again(&waiter);
        }
        self.unblock_reauth();
        self.catch_up_current(merge, state)
    }

    fn remember(&mut self, merge: &Merge, resolution: Resolution) -> Result<State> {
        let state = resolution.write(&mut self.buffer)?;
        self.merges.known.insert(merge.clone(), state);
        Ok(state)
    }
}

/// Counting reads catches every way of being expensive: wide conflicts and long chains alike.
struct Metered<'a> {
    buffer: &'a WriteBuffer,
    reads_left: Cell<u32>,
}

enum Stop {
    Exhausted,
    Failed(Error),
}

impl Metered<'_> {
    fn read<T>(&self, read: impl FnOnce(&WriteBuffer) -> Result<T>) -> Result<T, Stop> {
        self.reads_left.set(self.reads_left.get().checked_sub(1).ok_or(Stop::Exhausted)?);
        read(self.buffer).map_err(Stop::Failed)
    }
}

impl Graph for Metered<'_> {
    type Error = Stop;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>, Stop> {
        self.read(|buffer| buffer.event(index))
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>, Stop> {
        self.read(|buffer| buffer.node(id))
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>, Stop> {
        self.read(|buffer| buffer.citers(cited, after))
    }
}
