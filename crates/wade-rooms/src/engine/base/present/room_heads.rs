//! The heads, which the specification calls forward extremities: accepted events that have no
//! accepted descendant. Soft-failed ones are included, so that the state does not depend on the
//! order in which events arrive. The one exception is in [`crate::engine::heads::non_members`].

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::{Deref, DerefMut},
};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, Graph, State};
use wade_store::rooms::{LogIndex, Provenance};

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        Base,
        agenda::merges::Merge,
        auth_mode::{AuthMode, Basis},
        buffer::WriteBuffer,
        piecewise::PiecewiseSaved,
        saved::{Saved, impl_part},
        way_back::WayBack,
    },
    tuning::CROWD,
};

/// The most parents that the specification allows.
pub(crate) const MAX_PARENTS: usize = 20;
/// As many as Synapse cites. More are cited only to merge states that differ.
const USUAL_PARENTS: usize = 10;

/// With this many, no more heads of any kind are taken in unasked.
const MAX_HEADS: usize = 1024;
/// What has waited leaves room for so many, or a flood would take all that each merge makes.
const LEFT_FOR_NEWS: usize = 8;

/// Which of the two an event waits for the heads to fall below.
#[derive(Clone, Copy)]
pub(crate) enum Bound {
    Crowd,
    MaxHeads,
}

impl Bound {
    pub(crate) const BOTH: [Self; 2] = [Self::Crowd, Self::MaxHeads];
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Heads {
    states: BTreeMap<EventIndex, (State, Provenance)>,
    /// Citing these makes an event descend from every earlier event of our own users.
    own: BTreeSet<EventIndex>,
    /// Events that a witness has as heads and that we do not count, since they may be ancestors
    /// of our join. Our next merge cites them. After a restart the witness names them again.
    /// Also tips from outside the room that can be merged away without changing the state.
    #[serde(skip)]
    uncounted: BTreeSet<EventIndex>,
    /// Those of them that we have [found ourselves](crate::View::overlooked_heads), on nobody's word.
    #[serde(skip)]
    overlooked: BTreeSet<EventIndex>,
    /// The depth of our join while the states are partial, and otherwise zero.
    partial_since: u64,
    /// The heads' states when it was last found that no head [has lost a race](crate::engine::heads::removed_senders).
    #[serde(skip)]
    tested: Option<Merge>,
    /// The events below our join whose [`Predecessors`] have been superseded. In a room that lags there
    /// are thousands, and as many later events cite one (journal/runs-at-full-size.md).
    #[serde(skip)]
    looked_through: RoaringBitmap,
}

/// The parents that are missing behind accepted events. If one turns up later, it is not a head.
pub(crate) type Behind = BTreeSet<EventHash>;

/// The room's own [`Heads`], as opposed to those that a re-authorization is working out.
pub(crate) struct RoomHeads {
    heads: Saved<Heads>,
    /// Saved apart, since it is larger.
    behind: PiecewiseSaved<Behind>,
}

impl RoomHeads {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            heads: Saved::load(cache, "heads")?,
            behind: PiecewiseSaved::load(cache, "behind")?,
        })
    }

    pub(crate) fn behind(&self) -> &Behind {
        &self.behind
    }

    pub(crate) fn forget_behind(&mut self, event: EventHash) {
        self.behind.remove(&event);
        self.heads.look_through_again();
    }

    /// Gives the old heads.
    pub(crate) fn replace(&mut self, heads: Heads, behind: Behind) -> Heads {
        *self.behind = behind;
        std::mem::replace(&mut self.heads, heads)
    }

    /// The heads, for a caller that needs the engine too, and that [puts them back](DerefMut).
    pub(crate) fn take(&mut self) -> Heads {
        std::mem::take(&mut self.heads)
    }

    /// Records that an accepted event follows `predecessors`.
    pub(crate) fn supersede(&mut self, predecessors: &Predecessors) {
        self.behind.add(predecessors.not_in_graph.iter().copied());
        self.heads.supersede(predecessors);
    }
}

impl Deref for RoomHeads {
    type Target = Heads;

    fn deref(&self) -> &Heads {
        &self.heads
    }
}

impl DerefMut for RoomHeads {
    fn deref_mut(&mut self) -> &mut Heads {
        &mut self.heads
    }
}

impl_part!(RoomHeads { parts: [heads, behind] });

/// The accepted events that an event directly follows, looking through those that are never heads.
/// Each event below our join is looked through only once.
#[derive(Default)]
pub(crate) struct Predecessors {
    in_graph: Vec<EventIndex>,
    below_join: Vec<EventIndex>,
    pub(crate) not_in_graph: Vec<EventHash>,
    pub(crate) all: Vec<EventHash>,
    pub(crate) has_any_from_outside: bool,
}

impl Predecessors {
    /// Only events that were authorized in `mode` before `log_index` count as being in the graph.
    pub(crate) fn of(
        buffer: &mut WriteBuffer,
        heads: &Heads,
        mode: AuthMode,
        event: &Event,
        log_index: LogIndex,
    ) -> Result<Self> {
        let (mut found, mut way) = (Self::default(), WayBack::from(event));
        while let Some(hash) = way.next(buffer)? {
            found.all.push(hash);
            let stored = buffer.find_meta_of(hash)?;
            match stored.filter(|(_, meta)| {
                mode.auth_result(meta).is_some()
                    && meta.log_index.is_some_and(|its| its < log_index)
            }) {
                Some((index, meta)) => {
                    found.in_graph.push(index);
                    let is_from_outside = buffer.is_from_outside(index)?;
                    found.has_any_from_outside |= is_from_outside;
                    if !mode.rejects(&meta) && !meta.below_join && !is_from_outside {
                        way.end_at(index);
                    } else if !heads.looked_through.contains(index.0) {
                        found.below_join.extend(meta.below_join.then_some(index));
                        way.look_through(&*buffer.event(index)?);
                    }
                }
                None => {
                    found.not_in_graph.push(hash);
                    if stored.is_none_or(|(_, meta)| mode.auth_result(&meta).is_none())
                        && let Some(parents) = buffer.passed_through.get(&hash)
                    {
                        way.pass_through(hash, parents.clone());
                    }
                }
            }
        }
        Ok(found)
    }
}

/// Who sent an event that becomes a head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Author {
    Ours,
    Theirs,
}

impl Heads {
    /// For the states that follow from a partial join at `depth`.
    pub(crate) fn partial_since(depth: u64) -> Self {
        Self { partial_since: depth, ..Self::default() }
    }

    pub(crate) fn indexes(&self) -> impl Iterator<Item = EventIndex> {
        self.states.keys().copied()
    }

    /// Every event that it names, whether or not that is a head.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.indexes().chain(self.own.iter().copied()).chain(self.uncounted())
    }

    /// How many more there may be before they are a crowd.
    pub(crate) fn vacancies(&self) -> usize {
        self.room_below(Bound::Crowd)
    }

    pub(crate) fn room_below(&self, bound: Bound) -> usize {
        let most = match bound {
            Bound::Crowd => CROWD,
            Bound::MaxHeads => MAX_HEADS - LEFT_FOR_NEWS,
        };
        most.saturating_sub(self.states.len())
    }

    pub(crate) fn is_full(&self) -> bool {
        self.states.len() >= MAX_HEADS
    }

    pub(crate) fn contains(&self, event: EventIndex) -> bool {
        self.states.contains_key(&event)
    }

    pub(crate) fn states(&self) -> impl Iterator<Item = State> {
        self.states.values().map(|&(state, _)| state)
    }

    pub(crate) fn with_states(&self) -> impl Iterator<Item = (EventIndex, State)> {
        self.indexes().zip(self.states())
    }

    pub(crate) fn merge(&self) -> Merge {
        Merge::from_iter(self.states()).partial_since(self.partial_since)
    }

    pub(crate) fn are_tested(&self) -> bool {
        self.states.len() < 2 || self.tested.as_ref() == Some(&self.merge())
    }

    pub(crate) fn mark_tested(&mut self) {
        self.tested = Some(self.merge());
    }

    /// `head` is set aside, and its `parents` take its place. Those that are no heads then are
    /// ancestors of the `successors`. Our own users' next event still descends from their last.
    pub(crate) fn retract(
        &mut self,
        head: EventIndex,
        author: Author,
        parents: &[(EventIndex, Basis)],
        successors: &[EventIndex],
    ) {
        self.look_through_again();
        self.states.remove(&head);
        self.states.extend(parents.iter().map(|&(at, it)| (at, (it.state, it.provenance))));
        if author == Author::Theirs && self.own.remove(&head) {
            self.own.extend(parents.iter().map(|(parent, _)| parent).chain(successors));
        }
    }

    /// Records that an accepted event follows `predecessors`.
    pub(crate) fn supersede(&mut self, predecessors: &Predecessors) {
        for index in &predecessors.in_graph {
            self.states.remove(index);
            self.uncounted.remove(index);
        }
        self.looked_through.extend(predecessors.below_join.iter().map(|index| index.0));
    }

    /// For when an event that is in the graph already may become a head.
    pub(crate) fn look_through_again(&mut self) {
        self.looked_through.clear();
    }

    pub(crate) fn add(
        &mut self,
        event: EventIndex,
        after: Basis,
        author: Author,
        predecessors: &Predecessors,
    ) {
        self.states.insert(event, (after.state, after.provenance));
        self.uncounted.remove(&event);
        let follows_own = predecessors.in_graph.iter().any(|index| self.own.contains(index));
        if author == Author::Ours || follows_own && after.provenance == Provenance::Join {
            self.own.retain(|index| !predecessors.in_graph.contains(index));
            self.own.insert(event);
        }
    }

    /// For an event that fills a gap, and so is no head. Some head descends from it, and takes over
    /// from the events of our own that it follows. To go on citing those would merge the present with
    /// its own past, which can undo changes of state.
    pub(crate) fn pass_over(&mut self, predecessors: &Predecessors) {
        let are_citable = self.states.len() <= USUAL_PARENTS
            && self.states.values().all(|&(_, provenance)| provenance == Provenance::Join);
        if are_citable && predecessors.in_graph.iter().any(|index| self.own.contains(index)) {
            self.own.retain(|index| !predecessors.in_graph.contains(index));
            self.own.extend(self.states.keys());
        }
    }

    pub(crate) fn uncounted(&self) -> impl Iterator<Item = EventIndex> {
        self.uncounted.iter().copied()
    }

    pub(crate) fn add_uncounted(&mut self, event: EventIndex) {
        if !self.states.contains_key(&event)
            && self.uncounted.len() < USUAL_PARENTS
            && self.uncounted.insert(event)
        {
            self.look_through_again();
        }
    }

    pub(crate) fn is_uncounted(&self, event: EventIndex) -> bool {
        self.uncounted.contains(&event)
    }

    pub(crate) fn mark_overlooked(&mut self, event: EventIndex) {
        self.overlooked.insert(event);
        self.overlooked.retain(|it| self.uncounted.contains(it));
    }

    pub(crate) fn is_overlooked(&self, event: EventIndex) -> bool {
        self.overlooked.contains(&event)
    }

    pub(crate) fn retain_uncounted(&mut self, keep: impl Fn(EventIndex) -> bool) {
        self.uncounted.retain(|&event| keep(event));
    }

    /// The least that a new event can cite, which merges no fork.
    pub(crate) fn to_follow(&self) -> Vec<EventIndex> {
        let own = Vec::from_iter(self.own.iter().rev().take(MAX_PARENTS).copied());
        if own.is_empty() { self.to_cite().into_iter().take(1).collect() } else { own }
    }

    /// The parents for a new event. It cites nothing that rests on an assumed state, unless the
    /// resident has built on it: if nobody could supply that state, our event would be lost too.
    pub(crate) fn to_cite(&self) -> Vec<EventIndex> {
        let firm =
            || self.states.iter().filter(|(_, (_, provenance))| *provenance == Provenance::Join);
        let mut seen = HashSet::new();
        let distinct = firm().rev().filter(|(_, (state, _))| seen.insert(*state));
        let needed = self.own.iter().rev().chain(distinct.map(|(index, _)| index));
        // The newest keep the conversation in order, and the oldest keep the heads few.
        let useful = firm().rev().take(USUAL_PARENTS / 2).chain(firm()).map(|(index, _)| index);

        let mut parents = Vec::new();
        let limits = needed.map(|i| (i, MAX_PARENTS)).chain(useful.map(|i| (i, USUAL_PARENTS)));
        for (index, limit) in limits {
            if parents.len() < limit && !parents.contains(index) {
                parents.push(*index);
            }
        }
        parents
    }
}

impl Base {
    pub(crate) fn author(&self, event: &Event) -> Author {
        let is_ours = event.sender().server_name() == self.identity.server_name;
        if is_ours && !self.log.join_boundary().is_after(event) {
            Author::Ours
        } else {
            Author::Theirs
        }
    }
}
