//! An event's place in the graph. Its ID is a hash of that, so any copy proves it, signed or not.

use std::collections::{BTreeMap, HashMap};

use ruma::OwnedEventId;
use wade_graph::Pdu;

#[derive(Clone, Debug)]
pub struct Link {
    pub id: OwnedEventId,
    pub depth: u64,
    pub parents: Vec<OwnedEventId>,
}

impl Link {
    pub fn of(event: &Pdu) -> Self {
        Self { id: event.id().into(), depth: event.depth(), parents: event.prev_events().into() }
    }

    /// Those of `links` that are among `from` or lead back from there, the deepest first. A depth that
    /// the parents show to be too small is corrected.
    pub fn walk_back(from: &[OwnedEventId], links: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut links = HashMap::<_, _>::from_iter(links.map(|link| (link.id.clone(), link)));
        let depths = HashMap::<_, _>::from_iter(links.values().map(|it| (it.id.clone(), it.depth)));
        let (mut next, mut order) = (BTreeMap::new(), Vec::<Self>::new());
        loop {
            let reached = order.last().map_or(from, |child| &child.parents);
            for mut link in reached.iter().filter_map(|id| links.remove(id)) {
                let above_parents = link.parents.iter().filter_map(|id| Some(depths.get(id)? + 1));
                link.depth = above_parents.fold(link.depth, Ord::max);
                next.insert((link.depth, link.id.clone()), link);
            }
            let Some((_, deepest)) = next.pop_last() else { return order };
            order.push(deepest);
        }
    }
}
