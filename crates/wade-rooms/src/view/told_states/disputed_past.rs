//! Walking back from disputed states, to where the room's history can decide on them (ruling 31).

use ruma::OwnedEventId;
use wade_graph::{EventIndex, Graph};

use crate::{DisputedPast, Result, View};

/// How many events are passed in one read.
const STEPS: usize = 1000;
/// Each witness is asked for a state at each event of the edge, so the walk stops only where the graph is narrow.
const WIDEST_EDGE: usize = 4;

/// Why a walk has paused.
#[derive(Debug, PartialEq, Eq)]
pub enum WalkBack {
    /// The states before the events of [the edge](DisputedPast::edge) would do.
    FarEnough,
    Unfinished,
    Lacks(Vec<OwnedEventId>),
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
