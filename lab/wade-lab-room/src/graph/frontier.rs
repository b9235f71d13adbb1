//! The growing end of the graph, which each server sees a little differently.
//!
//! Servers are scattered over a unit square, and an event takes longer to get further. A server
//! builds on what has reached it, so the graph gets as wide as the rate times the delay.

use std::time::Duration;

use rand::{Rng, RngExt, seq::IndexedRandom};

use super::{Ancestry, Position};
use crate::{pdu::Id, server::Rank};

/// Synapse cites ten heads at most.
const MAX_HEADS_CITED: usize = 10;

/// An event's parents, and what follows from them.
#[derive(Clone, Default)]
pub(crate) struct Parents {
    pub(crate) ids: Vec<Id>,
    pub(crate) ancestry: Ancestry,
    /// The greatest depth among them.
    pub(crate) depth: u64,
}

/// What a child needs to know of an event.
#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) id: Id,
    pub(crate) position: Position,
    pub(crate) depth: u64,
    pub(crate) ancestry: Ancestry,
}

impl Node {
    fn leads_to(&self, position: Position) -> bool {
        self.position == position || self.ancestry.contains(position)
    }
}

impl Parents {
    pub(crate) fn add(&mut self, parent: &Node) {
        self.ids.push(parent.id);
        self.ancestry.merge(&parent.ancestry);
        self.ancestry.insert(parent.position);
        self.depth = self.depth.max(parent.depth);
    }
}

#[derive(Clone)]
struct Spreading {
    node: Node,
    from: Rank,
    since: Duration,
}

/// Every event that some server may still take for a head.
#[derive(Clone)]
pub(crate) struct Frontier {
    events: Vec<Spreading>,
    places: Vec<(f64, f64)>,
    mean_delay: Duration,
}

impl Frontier {
    pub(crate) fn new(servers: usize, mean_delay: Duration, rng: &mut impl Rng) -> Self {
        let places = (0..servers).map(|_| rng.random()).collect();
        Self { events: Vec::new(), places, mean_delay }
    }

    /// Starts an event on its way from a server to all others.
    pub(crate) fn spread(&mut self, node: Node, from: Rank, now: Duration) {
        let longest = self.delay_over(2f64.sqrt());
        let cited = Self::cited(self.events.iter().filter(|event| event.since + longest <= now));
        self.events.retain(|event| !cited.contains(event.node.position));
        self.events.push(Spreading { node, from, since: now });
    }

    /// The heads of the whole graph, as they will be once everything has spread.
    pub(crate) fn heads(&self) -> Vec<&Node> {
        Self::heads_among(&self.events.iter().collect::<Vec<_>>())
    }

    /// The parents of an event that `server` makes now: some of the heads that it sees, and
    /// whatever more it takes to descend from all the `required` events.
    pub(crate) fn parents(
        &self,
        server: Rank,
        now: Duration,
        required: impl IntoIterator<Item = Position>,
        rng: &mut impl Rng,
    ) -> Parents {
        let arrived = |event: &&Spreading| event.since + self.delay(event.from, server) <= now;
        let heads = Self::heads_among(&self.events.iter().filter(arrived).collect::<Vec<_>>());

        // At random, because servers that all cited the oldest heads would all cite the same ones.
        let mut parents = Parents::default();
        heads.sample(rng, MAX_HEADS_CITED).for_each(|head| parents.add(head));
        for position in required {
            if !parents.ancestry.contains(position) {
                let on_the_way = self.events.iter().map(|event| &event.node);
                let mut nodes = heads.iter().copied().chain(on_the_way);
                let node = nodes.find(|node| node.leads_to(position));
                parents.add(node.expect("an event leaves the frontier only behind a descendant"));
            }
        }
        parents
    }

    fn heads_among<'a>(events: &[&'a Spreading]) -> Vec<&'a Node> {
        let cited = Self::cited(events.iter().copied());
        let nodes = events.iter().map(|event| &event.node);
        nodes.filter(|node| !cited.contains(node.position)).collect()
    }

    fn cited<'a>(events: impl Iterator<Item = &'a Spreading>) -> Ancestry {
        let mut cited = Ancestry::default();
        events.for_each(|event| cited.merge(&event.node.ancestry));
        cited
    }

    fn delay(&self, from: Rank, to: Rank) -> Duration {
        if from == to {
            return Duration::ZERO;
        }
        let ((x, y), (u, v)) = (self.places[from.0], self.places[to.0]);
        self.delay_over(((x - u) * (x - u) + (y - v) * (y - v)).sqrt())
    }

    /// A fifth of the mean delay is the same for everybody, and the rest goes by distance.
    fn delay_over(&self, distance: f64) -> Duration {
        const MEAN_DISTANCE: f64 = 0.5214;
        self.mean_delay.mul_f64(0.2 + 0.8 * distance / MEAN_DISTANCE)
    }
}
