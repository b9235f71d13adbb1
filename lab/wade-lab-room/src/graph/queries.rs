//! What peers ask of a room's graph.

use std::collections::{BinaryHeap, HashSet};

use super::{Ancestry, Graph, Index};
use crate::pdu::Id;

impl Graph {
    /// The state that an event with this ancestry finds, oldest first.
    pub(crate) fn state_within(&self, ancestry: &Ancestry) -> Vec<Index> {
        let versions = self.newest.values().map(|&newest| self.version_within(newest, ancestry));
        let mut state: Vec<_> = versions.flatten().collect();
        state.sort_unstable();
        state
    }

    /// Everything that the events cite as auth events, directly or not, oldest first.
    pub(crate) fn auth_chain(&self, events: &[Index]) -> Vec<Index> {
        // Version 12 cites the create event only through the room ID.
        let mut chain = vec![Index::CREATE];
        let mut is_in_chain = vec![false; self.events.len()];
        is_in_chain[Index::CREATE.0] = true;
        let mut unread = events.to_vec();
        while let Some(index) = unread.pop() {
            for &cited in &self[index].auth_events {
                if !std::mem::replace(&mut is_in_chain[cited.0], true) {
                    chain.push(cited);
                    unread.push(cited);
                }
            }
        }
        chain.sort_unstable();
        chain
    }

    /// The events in `from` and their ancestors, newest first, as far as they are kept and not
    /// behind an event in `stop`.
    pub(crate) fn walk_back(
        &self,
        from: impl IntoIterator<Item = Id>,
        stop: impl IntoIterator<Item = Id>,
    ) -> impl Iterator<Item = Index> {
        let mut seen: HashSet<_> = stop.into_iter().collect();
        let mut visit = move |id| seen.insert(id).then(|| self.find(id)).flatten();
        let mut ahead: BinaryHeap<_> = from.into_iter().filter_map(&mut visit).collect();
        std::iter::from_fn(move || {
            let index = ahead.pop()?;
            ahead.extend(self[index].prev_events.iter().copied().filter_map(&mut visit));
            Some(index)
        })
    }
}
