//! Walking back from an event through the part of the graph that is in the log.

use std::{collections::HashSet, sync::Arc};

use wade_graph::{Event, Graph, Pdu};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::Engine};

/// The walk runs on the room's writer, so it must be short.
const MOST_TRACED: usize = 1000;

/// Those of an event's ancestors that are in the log from some row on.
#[derive(Default)]
pub(crate) struct Trace {
    pub(crate) in_graph: Vec<(LogIndex, Arc<Event>)>,
    /// Whether there may be more of them behind a missing event. The parents of a boundary event
    /// do not count as missing, since they lead only to before our join.
    pub(crate) is_broken: bool,
}

impl Engine {
    /// `None` if there are too many.
    pub(crate) fn trace(&mut self, event: &Pdu, from: LogIndex) -> Result<Option<Trace>> {
        let (mut trace, mut seen) = (Trace::default(), HashSet::new());
        let join_boundary = self.log.join_boundary();
        let parents = |child: &Pdu| {
            let is_boundary_event = join_boundary.is_after(child);
            Vec::from_iter(child.prev_events().iter().map(|id| (id.clone(), is_boundary_event)))
        };
        let mut unvisited = parents(event);
        while let Some((id, is_behind_boundary)) = unvisited.pop() {
            let found = self.buffer.find_meta(&id)?;
            let found = found.filter(|(_, meta)| self.mode().auth_result(meta).is_some());
            match found.and_then(|(index, meta)| Some((index, meta.log_index?))) {
                Some(_) if trace.in_graph.len() == MOST_TRACED => return Ok(None),
                Some((index, log_index)) if log_index >= from && seen.insert(index) => {
                    let ancestor = self.buffer.event(index)?;
                    unvisited.extend(parents(&ancestor));
                    trace.in_graph.push((log_index, ancestor));
                }
                Some(_) => {}
                None => trace.is_broken |= !is_behind_boundary,
            }
        }
        Ok(Some(trace))
    }
}
