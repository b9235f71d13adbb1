//! Where two states differ, in time proportional to the difference.

use super::node::Shape;
use crate::{Entry, Graph, Prefix, Slot, State};

/// A slot that two states fill differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub slot: Slot,
    pub old: Option<Entry>,
    pub new: Option<Entry>,
}

impl State {
    /// What changes under `within` on the way to `new`, in slot order.
    pub fn diff<G: Graph>(
        self,
        graph: &G,
        new: Self,
        within: Prefix,
    ) -> Result<Vec<Change>, G::Error> {
        let mut changes = Vec::new();
        self.visit_diff(graph, new, within, &mut |change| changes.push(change))?;
        Ok(changes)
    }

    /// [`Self::diff`] for differences too large to hold.
    pub fn visit_diff<G: Graph>(
        self,
        graph: &G,
        new: Self,
        within: Prefix,
        visit: &mut impl FnMut(Change),
    ) -> Result<(), G::Error> {
        if self == new {
            return Ok(());
        }
        if let (Some(old_id), Some(new_id)) = (self.0, new.0) {
            let (old_node, new_node) = (graph.node(old_id)?, graph.node(new_id)?);
            if old_node.digest == new_node.digest {
                return Ok(());
            }
            if let (Shape::Leaf(old), Shape::Leaf(new)) = (&old_node.shape, &new_node.shape) {
                let [old, new] = [old, new].map(|entries| entries.iter().copied().map(Ok));
                return compare(old, new, &mut |change| {
                    if within.contains(&change.slot) {
                        visit(change);
                    }
                });
            }
            if let (Shape::Branch(old), Shape::Branch(new)) = (&old_node.shape, &new_node.shape) {
                let prefix = old.prefix.common(&new.prefix);
                if !prefix.covers(&within) && !within.covers(&prefix) {
                    return Ok(());
                }
                let pairs = old.children_at(old_id, &prefix).into_iter();
                let pairs = pairs.zip(new.children_at(new_id, &prefix));
                return pairs.filter(|(old, new)| old != new).try_for_each(|(old, new)| {
                    Self(old).visit_diff(graph, Self(new), within, visit)
                });
            }
        }
        // One side has a leaf's worth at most, so nearly all of the other is difference.
        compare(self.entries(graph, within), new.entries(graph, within), visit)
    }
}

fn compare<E>(
    mut olds: impl Iterator<Item = Result<Entry, E>>,
    mut news: impl Iterator<Item = Result<Entry, E>>,
    visit: &mut impl FnMut(Change),
) -> Result<(), E> {
    let (mut next_old, mut next_new) = (olds.next().transpose()?, news.next().transpose()?);
    while let Some(slot) = next_old.iter().chain(&next_new).map(|entry| entry.slot).min() {
        let [old, new] = [next_old, next_new].map(|next| next.filter(|entry| entry.slot == slot));
        if old.is_some() {
            next_old = olds.next().transpose()?;
        }
        if new.is_some() {
            next_new = news.next().transpose()?;
        }
        if old != new {
            visit(Change { slot, old, new });
        }
    }
    Ok(())
}
