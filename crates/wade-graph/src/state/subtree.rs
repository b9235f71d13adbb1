//! Cutting a state into parts that stay the same while the rest of it changes.

use super::node::Shape;
use crate::{Digest, Graph, Prefix, State};

/// All the entries of some state under one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    pub prefix: Prefix,
    pub digest: Digest,
}

impl State {
    /// The largest subtrees under `within` that have at most `limit` entries, in slot order. A
    /// leaf is never cut, so the first may reach beyond `within` if the state is tiny.
    pub fn subtrees<G: Graph>(
        self,
        graph: &G,
        within: Prefix,
        limit: u32,
    ) -> Result<Vec<Subtree>, G::Error> {
        let mut subtrees = Vec::new();
        let mut nodes = Vec::from_iter(self.narrowed(graph, within)?.0.map(|id| (id, within)));
        while let Some((id, prefix)) = nodes.pop() {
            let node = graph.node(id)?;
            match &node.shape {
                Shape::Branch(branch) if node.tally.entries > limit => {
                    let children = (0..16).zip(branch.children).rev();
                    nodes.extend(children.filter_map(|(n, id)| Some((id?, branch.prefix.then(n)))));
                }
                _ => subtrees.push(Subtree { prefix, digest: node.digest }),
            }
        }
        Ok(subtrees)
    }

    /// Whether `subtree` is one of this state's.
    pub fn has<G: Graph>(self, graph: &G, subtree: Subtree) -> Result<bool, G::Error> {
        Ok(self.narrowed(graph, subtree.prefix)?.digest(graph)? == subtree.digest)
    }

    /// The lowest node that has everything under `within`.
    fn narrowed<G: Graph>(mut self, graph: &G, within: Prefix) -> Result<Self, G::Error> {
        while let Some(id) = self.0
            && let Shape::Branch(branch) = &graph.node(id)?.shape
            && !within.covers(&branch.prefix)
        {
            self.0 = branch.children_within(&within).first().copied().flatten();
        }
        Ok(self)
    }
}
