//! Several states side by side, so that they can be merged one subtree at a time.

use super::{
    node::{Branch, Children, Shape},
    update::join,
};
use crate::{Graph, GraphMut, Prefix, State};

/// Some states, each cut into the same sixteen ranges of slots.
pub(crate) struct Aligned {
    prefix: Prefix,
    states: Vec<(State, Children)>,
}

impl Aligned {
    /// `None` if one of `states` is a leaf, which has no subtrees, or if all are empty.
    pub(crate) fn of<G: Graph>(graph: &G, states: &[State]) -> Result<Option<Self>, G::Error> {
        let load = |state: &State| state.0.map(|id| graph.node(id)).transpose();
        let nodes = states.iter().map(load).collect::<Result<Vec<_>, _>>()?;
        let mut branches = Vec::with_capacity(nodes.len());
        for node in &nodes {
            branches.push(match node.as_ref().map(|node| &node.shape) {
                Some(Shape::Leaf(_)) => return Ok(None),
                Some(Shape::Branch(branch)) => Some(branch),
                None => None,
            });
        }
        let prefixes = branches.iter().flatten().map(|branch| branch.prefix);
        Ok(prefixes.reduce(|a, b| a.common(&b)).map(|prefix| {
            let cut = |(&state, branch): (&State, Option<&Branch>)| {
                let children = state.0.zip(branch).map(|(id, it)| it.children_at(id, &prefix));
                (state, children.unwrap_or_default())
            };
            let branches = branches.iter().map(|branch| branch.map(|it| &**it));
            Self { prefix, states: states.iter().zip(branches).map(cut).collect() }
        }))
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
