//! State resolution: on the writer's thread if it is cheap, and otherwise in the background.

use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use quick_cache::unsync::Cache;
use wade_graph::{
    Event, EventIndex, Graph, GraphMut, LateAuth, Memo, Node, NodeId, Resolution, RoomVersion,
    SlotResolver, State, resolve_partial,
};

use super::merge_queue::{MergeQueue, Payer, Waiter};
use crate::{
    Error, Result, StateEpoch,
    cache::ReadCache,
    engine::base::{Base, buffer::WriteBuffer},
};

/// A wide graph merges the same few sets of states again and again.
const RESOLUTIONS_KEPT: usize = 1024;
/// How long the [`Memo`] outlives the last costly resolution. Other servers' merges of the same
/// fork arrive within this time.
pub(crate) const MEMO_LIFETIME: Duration = Duration::from_secs(10);
/// The writer's own memo is dropped when so many times the allowance of one resolution has been read.
const CHEAP_MEMO_ALLOWANCES: u32 = 8;

/// States to be resolved, sorted and distinct. If they are partial, with the depth of our join.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Merge(Vec<State>, u64);

impl Merge {
    /// Marks the states as partial: see [`resolve_partial`].
    pub(crate) fn partial_since(self, join_depth: u64) -> Self {
        Self(self.0, join_depth)
    }

    pub(crate) fn states(&self) -> &[State] {
        &self.0
    }

    pub(crate) fn resolve<G: Graph>(
        &self,
        memo: &Memo,
        graph: &G,
        version: RoomVersion,
    ) -> Result<Resolution, G::Error> {
        resolve_partial(memo, graph, version, &self.0, self.1)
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

/// A merge that is to be resolved away from the writer.
#[derive(Clone)]
pub(crate) struct MergeJob {
    pub(crate) merge: Merge,
    pub(crate) memo: Arc<Memo>,
}

/// The outcome of a [`MergeJob`], and what it cost.
pub(crate) struct Resolved {
    pub(crate) resolution: Resolution,
    pub(crate) took: Duration,
    pub(crate) ended: Instant,
}

impl MergeJob {
    /// The work itself, for any thread. The states must have been committed.
    pub(crate) fn work_out(&self, cache: &ReadCache) -> Result<Resolved> {
        let began = Instant::now();
        let resolution = self.merge.resolve(&self.memo, cache, cache.version.get())?;
        let ended = Instant::now();
        tracing::debug!(states = self.merge.0.len(), took = ?ended - began, "resolved a fork");
        Ok(Resolved { resolution, took: ended - began, ended })
    }
}

pub(crate) struct Merges {
    known: Cache<Merge, State>,
    by_slot: SlotResolver,
    pub(crate) queue: MergeQueue,
    /// What the recent costly resolutions have read, and when the last of them ended.
    pub(crate) memo: Option<(Arc<Memo>, Instant)>,
    /// The same for those on the writer's thread, with how many reads went into it.
    cheap_memo: (Memo, u32),
    pub(crate) backlog: Backlog,
    /// Whoever else keeps states must forget them whenever these are forgotten.
    pub(crate) epoch: StateEpoch,
}

/// What is known of the backlog that the room is taking in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backlog {
    None,
    Arriving,
    /// It has needed a costly resolution.
    DeepFork,
}

impl Merges {
    pub(crate) fn new(version: RoomVersion) -> Self {
        Self {
            known: Cache::new(RESOLUTIONS_KEPT),
            by_slot: SlotResolver::new(version),
            queue: MergeQueue::default(),
            memo: None,
            cheap_memo: Default::default(),
            backlog: Backlog::None,
            epoch: StateEpoch::begin(),
        }
    }

    /// Has `merge` resolved in the background, and `waiter` woken afterwards.
    pub(crate) fn request(&mut self, payer: Payer, merge: Merge, waiter: Option<Waiter>) {
        self.queue.push(payer, merge, waiter);
    }

    pub(crate) fn is_idle(&self, payer: &Payer) -> bool {
        self.queue.is_idle(payer)
    }

    /// Whether more of a deep fork is likely to come. Every server would have to repeat each merge
    /// that we signed with a part of it.
    pub(crate) fn is_deep_fork_arriving(&self) -> bool {
        self.backlog == Backlog::DeepFork
    }

    pub(crate) fn known(&self, merge: &Merge) -> Option<State> {
        match merge.0[..] {
            [] => Some(State::EMPTY),
            [state] => Some(state),
            _ => self.known.get(merge).copied(),
        }
    }

    /// For when an event's content has changed, and with it what resolves to what.
    pub(crate) fn forget(&mut self) {
        self.known.clear();
        self.by_slot.forget();
        (self.memo, self.cheap_memo) = Default::default();
        self.end_epoch();
    }

    /// For when a peer's list of a state may no longer come to what it did.
    pub(crate) fn end_epoch(&mut self) {
        self.epoch = StateEpoch::begin();
    }

    /// When [`crate::engine::heads::HeadKeeper::merges_to_start`] next has something to do.
    pub(crate) fn next_due(&self, now: Instant) -> Option<Instant> {
        let expiry = self.memo.as_ref().map(|(_, last_used)| *last_used + MEMO_LIFETIME);
        expiry.filter(|&expiry| expiry > now).into_iter().chain(self.queue.next_due(now)).min()
    }
}

/// Counting reads catches every way of being expensive: wide conflicts and long chains alike.
struct Metered<'a> {
    buffer: &'a mut WriteBuffer,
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

    fn late_auth(&self) -> Result<Arc<LateAuth>, Stop> {
        Ok(self.buffer.late_auth.clone())
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>, Stop> {
        self.read(|buffer| buffer.citers(cited, after))
    }
}

impl GraphMut for Metered<'_> {
    fn add_node(&mut self, node: Node) -> NodeId {
        self.buffer.add_node(node)
    }
}

impl Base {
    /// Records whether the room is [taking a backlog](crate::Lag::is_taking_a_backlog).
    pub(crate) fn expect_more_of_any_fork(&mut self, is_backlog_arriving: bool) {
        self.agenda.merges.backlog = match self.agenda.merges.backlog {
            _ if !is_backlog_arriving => Backlog::None,
            Backlog::None => Backlog::Arriving,
            known => known,
        };
    }

    /// `None` if it would stall the room.
    pub(crate) fn resolve_if_cheap(&mut self, merge: &Merge) -> Result<Option<State>> {
        self.resolve_within(merge, self.cache().tuning.resolution_reads)
    }

    /// `None` unless the [`SlotResolver`] can tell at once.
    pub(crate) fn resolve_if_independent(&mut self, merge: &Merge) -> Result<Option<State>> {
        self.resolve_by_slot(merge, self.cache().tuning.resolution_reads)
    }

    /// `None` if it is costly. It is then resolved in the background, which unblocks the
    /// re-authorization.
    pub(crate) fn resolve_for_reauth(&mut self, merge: Merge) -> Result<Option<State>> {
        let state =
            self.resolve_within(&merge, self.cache().tuning.resolution_reads_during_reauth)?;
        if state.is_none() {
            self.agenda.merges.request(Payer::Reauthorization, merge, None);
        }
        Ok(state)
    }

    fn resolve_within(&mut self, merge: &Merge, reads: u32) -> Result<Option<State>> {
        let state = self.resolve_by_slot(merge, reads)?;
        if state.is_some() || self.agenda.merges.queue.contains(merge) {
            return Ok(state);
        }
        let metered = Metered { buffer: &mut self.buffer, reads_left: Cell::new(reads) };
        let (memo, spent) = &mut self.agenda.merges.cheap_memo;
        let outcome = merge.resolve(memo, &metered, self.version);
        *spent = spent.saturating_add(reads - metered.reads_left.get());
        // What it holds is not counted again, so a long chain of power levels sends only the first few
        // merges to the background. But it must not grow until a costly merge seems cheap.
        if *spent / CHEAP_MEMO_ALLOWANCES > reads {
            self.agenda.merges.cheap_memo = Default::default();
        }
        match outcome {
            Ok(resolution) => self.remember(merge, resolution).map(Some),
            Err(Stop::Exhausted) => Ok(None),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// An attempt that runs out of `reads` is not wasted: the next similar one goes on from there.
    pub(crate) fn resolve_by_slot(&mut self, merge: &Merge, reads: u32) -> Result<Option<State>> {
        if let Some(state) = self.agenda.merges.known(merge) {
            return Ok(Some(state));
        }
        let metered = &mut Metered { buffer: &mut self.buffer, reads_left: Cell::new(reads) };
        match self.agenda.merges.by_slot.resolve(metered, &merge.0, merge.1) {
            Ok(state) => {
                Ok(state.inspect(|&state| self.agenda.merges.known.insert(merge.clone(), state)))
            }
            Err(Stop::Exhausted) => Ok(None),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// Resolves on the writer's thread, whatever it costs.
    pub(crate) fn resolve_now(&mut self, merge: &Merge) -> Result<State> {
        if let Some(state) = self.resolve_if_independent(merge)? {
            return Ok(state);
        }
        let memo = self.agenda.merges.memo.clone().map(|(memo, _)| memo).unwrap_or_default();
        self.remember(merge, merge.resolve(&memo, &self.buffer, self.version)?)
    }

    pub(crate) fn remember(&mut self, merge: &Merge, resolution: Resolution) -> Result<State> {
        let state = resolution.write(&mut self.buffer)?;
        self.agenda.merges.known.insert(merge.clone(), state);
        Ok(state)
    }
}
