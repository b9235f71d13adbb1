//! Several states side by side, so that they can be merged one subtree at a time.

use std::sync::Arc;

use super::{
    node::{Branch, Children, Shape},
    update::join,
};
use crate::{Entry, GraphMut, Node, NodeId, Prefix, State};

/// Some states, each cut into the same sixteen ranges of slots.
pub(crate) struct Aligned {
    prefix: Prefix,
    states: Vec<(State, Children)>,
}

impl Aligned {
    /// `None` if `states` are all leaves or empty, and so small enough to be compared whole.
    pub(crate) fn of<G: GraphMut>(
        graph: &mut G,
        states: &[State],
    ) -> Result<Option<Self>, G::Error> {
        let load = |state: &State| state.0.map(|id| Ok((id, graph.node(id)?))).transpose();
        let nodes = states.iter().map(load).collect::<Result<Vec<_>, _>>()?;
        let shapes = || nodes.iter().flatten().map(|(_, node)| &node.shape);
        let has_branch = shapes().any(|shape| matches!(shape, Shape::Branch(_)));
        let prefix = shapes().filter_map(common_prefix).reduce(|a, b| a.common(&b));
        let Some(prefix) = prefix.filter(|_| has_branch) else { return Ok(None) };

        let cut = |node: &Option<(NodeId, Arc<Node>)>| match node {
            None => Children::default(),
            Some((id, node)) => match &node.shape {
                Shape::Branch(branch) => branch.children_at(*id, &prefix),
                Shape::Leaf(entries) => cut_leaf(graph, *id, entries, &prefix),
            },
        };
        let states = states.iter().copied().zip(nodes.iter().map(cut)).collect();
        Ok(Some(Self { prefix, states }))
    }

    /// What each state has in the `nth` range.
    pub(crate) fn part(&self, nth: usize) -> impl Iterator<Item = State> {
        self.states.iter().map(move |(_, children)| State(children[nth]))
    }

    /// The state that has these `parts`, which is one of the aligned ones if it can be.
    pub(crate) fn join<G: GraphMut>(
        &self,
        graph: &mut G,
        parts: [State; 16],
    ) -> Result<State, G::Error> {
        let children = parts.map(|part| part.0);
        match self.states.iter().find(|(_, theirs)| *theirs == children) {
            Some(&(state, _)) => Ok(state),
            None => join(graph, Branch { prefix: self.prefix, children }).map(State),
        }
    }
}

/// What all the slots under a node begin with.
fn common_prefix(shape: &Shape) -> Option<Prefix> {
    match shape {
        Shape::Branch(branch) => Some(branch.prefix),
        Shape::Leaf(entries) => {
            Some(Prefix::from(entries.first()?.slot).common(&entries.last()?.slot.into()))
        }
    }
}

/// The children of a branch at `prefix` that would hold just what the leaf `id` holds.
fn cut_leaf<G: GraphMut>(
    graph: &mut G,
    id: NodeId,
    entries: &[Entry],
    prefix: &Prefix,
) -> Children {
    let (mut children, nibble) = (Children::default(), |it: &Entry| it.slot.nibble(prefix.len()));
    for part in entries.chunk_by(|a, b| nibble(a) == nibble(b)) {
        let is_whole = part.len() == entries.len();
        children[nibble(&part[0])] =
            Some(if is_whole { id } else { graph.add_node(Node::leaf(part)) });
    }
    children
}
