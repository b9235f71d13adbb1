//! Working out what a peer would tell of many states, from what it has told of a few (journal/fewer-lists.md).
//!
//! The states follow from those before a [cut](Skeleton::cut) by the rules alone. Wherever servers could
//! differ in applying those, or we lack something, no state is given and the peer must be asked.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use ruma::events::StateEventType;
use wade_graph::{
    AuthEvents, Edits, Event, EventHash, EventIndex, FullState, Memo, Prefix, RoomState, Slot,
    SlotResolver, State, cites, resolve_partial,
};

use crate::{
    Result, Skeleton, StateIds, View, full_state::full, scratch::Scratch, skeleton::Place,
};

/// What has been worked out from a cut.
#[derive(Default)]
pub struct FromCut {
    /// Each state, with the tops before which it holds.
    pub states: Vec<(Arc<StateIds>, Vec<EventHash>)>,
    /// The events at which that broke off. A cut that lies after them gets further.
    pub obstacles: Vec<EventHash>,
}

impl View {
    /// The states before the tops of `skeleton`, as far as they follow from the states that were `told` before
    /// some of its events.
    pub fn states_from_cut(
        &self,
        skeleton: &Skeleton,
        told: &HashMap<EventHash, FullState>,
    ) -> Result<FromCut> {
        let mut found = FromCut::default();
        let Some(&base) = told.values().next() else { return Ok(found) };
        let order = skeleton.above(|it| told.contains_key(&it));
        let parents_of = |&place: &Place| match told.contains_key(&skeleton.bone(place).hash) {
            true => &[],
            false => skeleton.parents(place),
        };
        let mut last_child = HashMap::new();
        for child in &order {
            last_child.extend(parents_of(child).iter().map(|&parent| (parent, *child)));
        }
        let (mut derivation, mut listed) = (Derivation::new(self, base.state()), HashMap::new());
        for place in order {
            let (bone, parents) = (skeleton.bone(place), parents_of(&place));
            let states: Option<_> =
                parents.iter().map(|it| derivation.after.get(it).copied()).collect();
            for parent in parents.iter().filter(|&it| last_child[it] == place) {
                derivation.after.remove(parent);
            }
            let Some(states) = states else { continue };
            let mut state = match told.get(&bone.hash) {
                Some(told) => Some(told.state()),
                None => derivation.merge(states)?,
            };
            if let Some(before) = state.filter(|_| skeleton.is_top(place)) {
                let nth = match listed.entry(before.digest(&derivation.scratch)?) {
                    Entry::Occupied(nth) => *nth.get(),
                    Entry::Vacant(nth) => {
                        found.states.push((derivation.list(base, before)?.into(), Vec::new()));
                        *nth.insert(found.states.len() - 1)
                    }
                };
                found.states[nth].1.push(bone.hash);
            }
            if last_child.contains_key(&place) {
                if let Some(before) = state.filter(|_| bone.changes_state) {
                    state = derivation.apply(bone.hash, before)?;
                }
                match state {
                    Some(after) => _ = derivation.after.insert(place, after),
                    None => found.obstacles.push(bone.hash),
                }
            }
            derivation.drop_unused_nodes()?;
        }
        Ok(found)
    }
}

struct Derivation<'a> {
    view: &'a View,
    /// A stored state, which the others are much like.
    base: State,
    scratch: Scratch<'a>,
    /// How many nodes the scratch began with.
    kept_nodes: usize,
    by_slot: SlotResolver,
    memo: Memo,
    /// The states after those events whose children are yet to come.
    after: HashMap<Place, State>,
    /// The verdicts so far.
    is_accepted: HashMap<EventIndex, bool>,
}

impl<'a> Derivation<'a> {
    fn new(view: &'a View, base: State) -> Self {
        Self {
            view,
            base,
            scratch: Scratch::over(&view.cache),
            kept_nodes: 0,
            by_slot: SlotResolver::new(view.version()),
            memo: Memo::default(),
            after: HashMap::new(),
            is_accepted: HashMap::new(),
        }
    }

    fn merge(&mut self, mut states: Vec<State>) -> Result<Option<State>> {
        states.sort_unstable();
        states.dedup();
        if states.len() <= 1 {
            return Ok(states.first().copied());
        }
        for &state in &states {
            if !self.can_judge_by(state)? {
                return Ok(None);
            }
        }
        if let Some(merged) = self.by_slot.resolve(&mut self.scratch, &states, 0)? {
            return Ok(Some(merged));
        }
        let merged = resolve_partial(&self.memo, &self.scratch, self.view.version(), &states, 0)?;
        merged.write(&mut self.scratch).map(Some)
    }

    /// Each merge leaves nodes that nothing needs a moment later. So now and then the work moves to a new scratch.
    fn drop_unused_nodes(&mut self) -> Result<()> {
        if self.scratch.size() < 2 * self.kept_nodes + self.view.cache.tuning.scratch_nodes {
            return Ok(());
        }
        let mut old = std::mem::replace(self, Self::new(self.view, self.base));
        self.is_accepted = old.is_accepted;
        // Each is written as it differs from the last, with which it then shares all else.
        let (mut last, mut copy) = (self.base, self.base);
        let mut after = Vec::from_iter(old.after.drain());
        after.sort_unstable_by_key(|&(_, state)| state);
        for (place, state) in after {
            let changes = last.diff(&old.scratch, state, Prefix::ALL)?;
            let edits = Edits::from_iter(changes.iter().map(|it| (it.slot, it.new)));
            (last, copy) = (state, copy.edited(&mut self.scratch, edits)?);
            self.after.insert(place, copy);
        }
        self.kept_nodes = self.scratch.size();
        Ok(())
    }

    fn list(&self, base: FullState, state: State) -> Result<StateIds> {
        let changes = base.state().diff(&self.scratch, state, Prefix::ALL)?;
        let removed = changes.iter().filter_map(|it| Some(it.old?.hash)).collect();
        let added = changes.iter().filter_map(|it| Some(it.new?.hash)).collect();
        Ok(StateIds::Relative { base, removed, added })
    }

    /// The state after the change of state `event`, if its verdict is certain.
    fn apply(&mut self, event: EventHash, before: State) -> Result<Option<State>> {
        let Some(event) = self.view.find(&event.event_id())? else { return Ok(None) };
        let Some(is_accepted) = self.verdict(&event, before)? else { return Ok(None) };
        self.is_accepted.insert(event.index, is_accepted);
        match event.entry().filter(|_| is_accepted) {
            Some(entry) => before.with(&mut self.scratch, entry).map(Some),
            None => Ok(Some(before)),
        }
    }

    fn verdict(&self, event: &Event, before: State) -> Result<Option<bool>> {
        let (graph, version) = (&self.scratch, self.view.version());
        if self.view.status().unproven.contains(event.index) || !self.can_judge_by(before)? {
            return Ok(None);
        }
        let cited = AuthEvents::load(graph, &event.auth)?;
        let Ok(slots) = event.auth_slots(version) else { return Ok(Some(false)) };
        let actual = AuthEvents::select(graph, RoomState::Full(full(before)), &slots, &cited)?;
        if actual.check(version, event).is_err() {
            return Ok(Some(false));
        }
        let mut is_certain = true;
        for cited in cited.iter() {
            match (self.is_accepted.get(&cited.index), cited.entry()) {
                (Some(false), _) => return Ok(Some(false)),
                (Some(true), _) => {}
                (None, None) => is_certain = false,
                // Behind the cut we know only that the state's own events and their predecessors were accepted.
                (None, Some(cited)) => {
                    let entry = before.get(graph, cited.slot)?;
                    is_certain &= entry.map_or(Ok(false), |it| cites(graph, it, cited))?;
                }
            }
        }
        // Whatever has made us reject it, the peer may not know.
        Ok((is_certain && !self.view.meta(event.index)?.is_rejected()).then_some(true))
    }

    /// A redaction strips from the power levels some of what the rules read.
    fn can_judge_by(&self, state: State) -> Result<bool> {
        let levels = state.event(&self.scratch, Slot::of(StateEventType::RoomPowerLevels))?;
        levels.map_or(Ok(true), |it| self.view.has_intact(it.id()))
    }
}
