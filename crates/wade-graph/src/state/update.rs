//! Making a new state from an old one, sharing all that did not change.

use std::collections::BTreeMap;

use super::node::{Branch, Children, LEAF_ENTRIES, Shape};
use crate::{Entry, GraphMut, Node, NodeId, Prefix, Slot, State};

/// What to put in each slot. `None` empties it.
pub type Edits = BTreeMap<Slot, Option<Entry>>;

type Edit = (Slot, Option<Entry>);

impl State {
    pub fn with<G: GraphMut>(self, graph: &mut G, entry: Entry) -> Result<Self, G::Error> {
        Ok(Self(update(graph, self.0, &[(entry.slot, Some(entry))])?))
    }

    /// Applies many edits at once, writing each affected node once.
    pub fn edited<G: GraphMut>(self, graph: &mut G, edits: Edits) -> Result<Self, G::Error> {
        Ok(Self(update(graph, self.0, &Vec::from_iter(edits))?))
    }
}

/// `edits` are in slot order. Gives back `at` itself if they change nothing.
fn update<G: GraphMut>(
    graph: &mut G,
    at: Option<NodeId>,
    edits: &[Edit],
) -> Result<Option<NodeId>, G::Error> {
    let (Some((first, _)), Some((last, _))) = (edits.first(), edits.last()) else { return Ok(at) };
    let Some(id) = at else { return build(graph, &merge(&[], edits)) };
    match &graph.node(id)?.shape {
        Shape::Leaf(entries) => {
            let merged = merge(entries, edits);
            if merged == *entries { Ok(at) } else { build(graph, &merged) }
        }
        Shape::Branch(branch) => {
            let prefix = branch.prefix.common(&(*first).into()).common(&(*last).into());
            let before = branch.children_at(id, &prefix);
            let mut children = before;
            let nibble = |edit: &Edit| edit.0.nibble(prefix.len());
            for group in edits.chunk_by(|a, b| nibble(a) == nibble(b)) {
                let child = &mut children[nibble(&group[0])];
                *child = update(graph, *child, group)?;
            }
            if children == before { Ok(at) } else { join(graph, Branch { prefix, children }) }
        }
    }
}

fn merge(entries: &[Entry], edits: &[Edit]) -> Vec<Entry> {
    let edited = |entry: &Entry| edits.binary_search_by_key(&entry.slot, |edit| edit.0).is_ok();
    let kept = entries.iter().filter(|entry| !edited(entry)).copied();
    let mut merged: Vec<Entry> = edits.iter().filter_map(|edit| edit.1).chain(kept).collect();
    merged.sort_by_key(|entry| entry.slot);
    merged
}

fn build<G: GraphMut>(graph: &mut G, entries: &[Entry]) -> Result<Option<NodeId>, G::Error> {
    let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(None) };
    if entries.len() <= LEAF_ENTRIES {
        return Ok(Some(graph.add_node(Node::leaf(entries))));
    }
    let prefix = Prefix::from(first.slot).common(&last.slot.into());
    let mut children = Children::default();
    let nibble = |entry: &Entry| entry.slot.nibble(prefix.len());
    for group in entries.chunk_by(|a, b| nibble(a) == nibble(b)) {
        children[nibble(&group[0])] = build(graph, group)?;
    }
    join(graph, Branch { prefix, children })
}

/// Gives the entries under `branch` their one right shape, which removals may have changed.
pub(super) fn join<G: GraphMut>(graph: &mut G, branch: Branch) -> Result<Option<NodeId>, G::Error> {
    let present: Vec<NodeId> = branch.children.into_iter().flatten().collect();
    if present.len() < 2 {
        return Ok(present.first().copied());
    }
    let loaded = present.iter().map(|&id| graph.node(id)).collect::<Result<Vec<_>, _>>()?;
    let node = Node::branch(branch, &loaded);
    if node.tally.entries as usize > LEAF_ENTRIES {
        return Ok(Some(graph.add_node(node)));
    }
    let entries = present.iter().flat_map(|&id| State(Some(id)).entries(graph, Prefix::ALL));
    let entries = entries.collect::<Result<Vec<_>, _>>()?;
    build(graph, &entries)
}
