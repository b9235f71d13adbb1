//! Finding the state nodes that only expired events used, by marking and sweeping.
//!
//! A node's children have lower numbers than it has, so one pass down the table does both. Nodes that
//! are newer than the horizon count as used, which covers every state that is only in memory.

use std::ops::Range;

use roaring::RoaringTreemap;
use ruma::api::Direction::Forward;
use wade_graph::{NodeId, State};
use wade_store::rooms::{Display, LogIndex};

use crate::{Result, View};

pub(crate) struct UnusedNodes {
    used: RoaringTreemap,
    /// The root of the state at the horizon. It and all later nodes are kept.
    kept_from: u64,
    unread: Range<u64>,
}

impl UnusedNodes {
    /// Reads all the room's records. The engine must have forgotten its cached states first.
    pub(crate) fn new(view: &View) -> Result<Self> {
        let (status, mut used) = (view.status(), RoaringTreemap::new());
        let mut mark = |state: State| used.extend(state.0.map(|root| root.0.get()));
        view.store().visit_states(view.number(), view.id(), &mut mark)?;
        status.recent_ends.iter().for_each(|it| mark(it.state.known()));
        status.seals.0.iter().for_each(|seal| mark(seal.state));

        let shown = status.horizon.shown_from..LogIndex::MAX;
        let first = view.store().log(view.number(), shown, Forward, Display::Hidden, 1)?.pop();
        let at_horizon = first.map_or(status.state, |row| row.state).known();
        let kept_from = at_horizon.0.map_or(0, |root| root.0.get());
        Ok(Self { used, kept_from, unread: 0..u64::MAX })
    }

    /// Reads some more nodes, and gives the unused ones among them. `None` at the end.
    pub(crate) fn next(&mut self, view: &View) -> Result<Option<Vec<NodeId>>> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        let mut unused = Vec::new();
        for (id, node) in view.store().last_state_nodes(view.number(), &mut self.unread)? {
            if id.0.get() >= self.kept_from || self.used.contains(id.0.get()) {
                self.used.extend(node.children().map(|child| child.0.get()));
            } else {
                unused.push(id);
            }
        }
        Ok(Some(unused))
    }
}
