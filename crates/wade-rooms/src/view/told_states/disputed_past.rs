//! Walking back from disputed states, to where the room's history can decide on them (ruling 31).

use std::collections::{BTreeSet, HashSet};

use ruma::OwnedEventId;
use wade_graph::{Change, EventIndex, Graph};

use crate::{Result, View};

/// How many events are passed in one read.
const STEPS: usize = 1000;
/// Each witness is asked for a state at each event of the edge, so the walk stops only where the graph is narrow.
const WIDEST_EDGE: usize = 4;

/// Some events and their nearest ancestors.
#[derive(Clone, Default)]
pub struct DisputedPast {
    /// Those whose parents are among them too, the deepest first.
    pub(crate) passed: Vec<EventIndex>,
    /// The rest, by depth.
    edge: BTreeSet<(u64, EventIndex)>,
    seen: HashSet<EventIndex>,
}

/// Why a walk has paused.
#[derive(Debug, PartialEq, Eq)]
pub enum WalkBack {
    /// The states before the events of [the edge](DisputedPast::edge) would do.
    FarEnough,
    Unfinished,
    Lacks(Vec<OwnedEventId>),
}

impl DisputedPast {
    /// The events at which the walk has stopped. There are none once it has passed the room's creation.
    pub fn edge(&self) -> impl Iterator<Item = EventIndex> {
        self.edge.iter().map(|&(_, event)| event)
    }

    /// The depth of the deepest of them.
    pub fn depth(&self) -> u64 {
        self.edge.last().map_or(0, |&(depth, _)| depth)
    }

    pub fn passed(&self) -> usize {
        self.passed.len()
    }

    fn reach(&mut self, view: &View, event: EventIndex) -> Result<()> {
        if self.seen.insert(event) {
            self.edge.insert((view.event(event)?.depth(), event));
        }
        Ok(())
    }
}

impl View {
    pub fn past_of(&self, events: &[EventIndex]) -> Result<DisputedPast> {
        let mut past = DisputedPast::default();
        events.iter().try_for_each(|&event| past.reach(self, event))?;
        Ok(past)
    }

    /// Takes `past` some steps towards `depth`, and on until it has passed `at_least` so many events.
    pub fn walk_back(
        &self,
        past: &mut DisputedPast,
        depth: u64,
        at_least: usize,
    ) -> Result<WalkBack> {
        for _ in 0..STEPS {
            let Some(&deepest @ (_, index)) = past.edge.last() else {
                return Ok(WalkBack::FarEnough);
            };
            let event = self.event(index)?;
            if event.depth() <= depth
                && past.passed() >= at_least
                && past.edge.len() <= WIDEST_EDGE
                && !event.prev_events().is_empty()
            {
                return Ok(WalkBack::FarEnough);
            }
            let mut lacking = Vec::new();
            for id in event.prev_events() {
                match self.cache.find(id)? {
                    Some(parent) => past.reach(self, parent)?,
                    None => lacking.push(id.clone()),
                }
            }
            if !lacking.is_empty() {
                return Ok(WalkBack::Lacks(lacking));
            }
            past.edge.remove(&deepest);
            past.passed.push(index);
        }
        Ok(WalkBack::Unfinished)
    }
}

/// From which depth the history must be replayed to decide on all `changes` between two states. In each
/// slot that is from the later entry, since the earlier one stays unless that replaces it.
pub(crate) fn depth_to_decide<'a, G: Graph>(
    graph: &G,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Result<Option<u64>, G::Error> {
    let mut depths = BTreeSet::new();
    for change in changes {
        let mut later = 0;
        for entry in change.old.iter().chain(&change.new) {
            later = graph.event(entry.event)?.depth().max(later);
        }
        depths.insert(later);
    }
    Ok(depths.pop_first())
}
