//! The auth difference and the conflicted subgraph, without listing any whole auth chain.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    conflict::{Conflict, Inputs},
    memo::Reader,
};
use crate::{EventIndex, Graph, LateAuth, state::late_auth::Rank};

/// The events in some inputs' auth chains but not in all. As in Synapse, a state's chain
/// includes its own events (ruling 2).
///
/// Walks down from the conflicted events, newest first, noting which inputs reach each event,
/// and stops once everything left is reached by all. What the unconflicted state reaches is
/// reached by all, and so is whatever is shallower than `common_below`.
pub(super) fn auth_difference<G: Graph>(
    reader: &Reader<'_, G>,
    conflict: &Conflict<'_>,
    common_below: u64,
) -> Result<Vec<EventIndex>, G::Error> {
    let mut frontier = Frontier::new(&reader.late);
    conflict.holdings().for_each(|(event, inputs)| frontier.reach(event, inputs));
    let conflicted = conflict.events();
    let mut unconflicted = UnconflictedChain { reader, conflict, known: HashMap::new() };
    let mut difference = Vec::new();
    while let Some((event, mut inputs)) = frontier.pop() {
        let popped = reader.summary(event)?;
        // A conflicted event is replayed either way, so the search is spared for it.
        if !inputs.is_full() && !conflicted.contains(&event) {
            if popped.depth < common_below || unconflicted.contains(event)? {
                inputs.insert_range(..);
            } else {
                difference.push(event);
            }
        }
        popped.auth.iter().for_each(|&cited| frontier.reach(cited, &inputs));
    }
    Ok(difference)
}

/// Events still to visit, with the inputs that reach them.
pub(super) struct Frontier<'a> {
    late: &'a LateAuth,
    reached: BTreeMap<(Rank, EventIndex), Inputs>,
    /// How many are not reached by every input.
    open: usize,
}

impl<'a> Frontier<'a> {
    pub(super) fn new(late: &'a LateAuth) -> Self {
        Self { late, reached: BTreeMap::new(), open: 0 }
    }

    pub(super) fn reach(&mut self, event: EventIndex, by: &Inputs) {
        let place = self.reached.entry((self.late.rank(event), event));
        let reached = place.or_insert_with(|| Inputs::with_capacity(by.len()));
        let is_open = |reached: &Inputs| !reached.is_clear() && !reached.is_full();
        self.open -= usize::from(is_open(reached));
        reached.union_with(by);
        self.open += usize::from(is_open(reached));
    }

    /// The newest event, unless all that are left are reached by every input.
    pub(super) fn pop(&mut self) -> Option<(EventIndex, Inputs)> {
        let ((_, event), reached) = (self.open > 0).then(|| self.reached.pop_last())??;
        self.open -= usize::from(!reached.is_full());
        Some((event, reached))
    }
}

/// The auth chain of the unconflicted state: nearly the whole room, so it is never listed.
/// Instead we search upwards from the event in question for one that is in that state.
struct UnconflictedChain<'a, G> {
    reader: &'a Reader<'a, G>,
    conflict: &'a Conflict<'a>,
    known: HashMap<EventIndex, bool>,
}

/// An event on the search's path, and how far its citers have been tried.
struct Step {
    event: EventIndex,
    untried: std::vec::IntoIter<EventIndex>,
    last_tried: EventIndex,
    late: Vec<EventIndex>,
}

impl<G: Graph> UnconflictedChain<'_, G> {
    fn contains(&mut self, event: EventIndex) -> Result<bool, G::Error> {
        let mut path: Vec<Step> = Vec::new();
        let mut next = Some(event);
        while let Some(event) = next {
            match self.known.get(&event) {
                Some(false) => {}
                None if !self.is_in_state(event)? => {
                    let late = self.reader.late.citers(event).collect();
                    path.push(Step {
                        event,
                        untried: Vec::new().into_iter(),
                        last_tried: event,
                        late,
                    });
                }
                _ => {
                    self.known.extend(path.iter().map(|step| (step.event, true)));
                    return Ok(true);
                }
            }
            next = self.advance(&mut path)?;
        }
        Ok(false)
    }

    /// The next citer to try, backing out of the events that have none left.
    fn advance(&mut self, path: &mut Vec<Step>) -> Result<Option<EventIndex>, G::Error> {
        while let Some(step) = path.last_mut() {
            if step.untried.len() == 0 {
                step.untried = self.reader.graph.citers(step.event, step.last_tried)?.into_iter();
            }
            let stored = step.untried.next().inspect(|&citer| step.last_tried = citer);
            let Some(citer) = stored.or_else(|| step.late.pop()) else {
                self.known.insert(step.event, false);
                path.pop();
                continue;
            };
            // The event may only have stood in for another.
            if !self.reader.late.may_affect(citer)
                || self.reader.summary(citer)?.auth.contains(&step.event)
            {
                return Ok(Some(citer));
            }
        }
        Ok(None)
    }

    fn is_in_state(&self, event: EventIndex) -> Result<bool, G::Error> {
        let Some(entry) = self.reader.summary(event)?.entry else { return Ok(false) };
        Ok(self
            .conflict
            .unconflicted(self.reader.graph, entry.slot)?
            .is_some_and(|it| it.event == event))
    }
}

/// The events on a path of auth events from one conflicted event to another.
pub(super) fn conflicted_subgraph<G: Graph>(
    reader: &Reader<'_, G>,
    conflicted: &BTreeSet<EventIndex>,
) -> Result<BTreeSet<EventIndex>, G::Error> {
    let ranked = |&event: &EventIndex| (reader.late.rank(event), event);
    let mut frontier = BTreeSet::from_iter(conflicted.iter().map(ranked));
    let Some(&oldest) = frontier.first() else { return Ok(BTreeSet::new()) };
    let mut ancestors = Vec::new();
    while let Some((_, index)) = frontier.pop_last() {
        let event = reader.summary(index)?;
        frontier.extend(event.auth.iter().map(ranked).filter(|&cited| cited > oldest));
        ancestors.push(event);
    }
    let mut subgraph = conflicted.clone();
    for event in ancestors.iter().rev() {
        if event.auth.iter().any(|cited| subgraph.contains(cited)) {
            subgraph.insert(event.index);
        }
    }
    Ok(subgraph)
}
