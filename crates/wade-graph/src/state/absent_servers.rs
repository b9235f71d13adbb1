//! Which of many states have no joined member on which of many servers.
//!
//! The heads of a busy room have states that share nearly all their nodes. Each node is read once
//! for all of them, so the cost is that of their differences, and not the states times the servers.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::node::Shape;
use crate::{Graph, Prefix, State};

impl State {
    /// For each of `servers`, those of `states` in which none of its users is joined, if there are any.
    pub fn lacking_servers<G: Graph>(
        graph: &G,
        states: &BTreeSet<Self>,
        servers: &BTreeSet<Prefix>,
    ) -> Result<BTreeMap<Prefix, Vec<Self>>, G::Error> {
        let (servers, mut seen) = (Vec::from_iter(servers.iter().copied()), HashMap::new());
        let mut lacking = BTreeMap::<_, Vec<_>>::new();
        for &state in states {
            for server in state.absent_among(graph, &servers, &mut seen)? {
                lacking.entry(server).or_default().push(state);
            }
        }
        Ok(lacking)
    }

    /// `servers` is a run of one sorted list, so `seen` knows it by its first item and its length.
    fn absent_among<G: Graph>(
        self,
        graph: &G,
        servers: &[Prefix],
        seen: &mut HashMap<(Self, Prefix, usize), Vec<Prefix>>,
    ) -> Result<Vec<Prefix>, G::Error> {
        let (Some(id), Some(&first)) = (self.0, servers.first()) else {
            return Ok(servers.to_vec());
        };
        let key = (self, first, servers.len());
        if let Some(absent) = seen.get(&key) {
            return Ok(absent.clone());
        }
        let (mut absent, mut left, mut rest) = (Vec::new(), Vec::new(), servers);
        if let Shape::Branch(branch) = &graph.node(id)?.shape {
            for (nibble, child) in (0..).zip(branch.children) {
                let prefix = branch.prefix.then(nibble);
                let (before, from) = rest.split_at(rest.partition_point(|it| *it < prefix));
                let (under, after) = from.split_at(from.partition_point(|it| prefix.covers(it)));
                absent.extend(Self(child).absent_among(graph, under, seen)?);
                left.extend(before);
                rest = after;
            }
        }
        for &server in left.into_iter().chain(rest) {
            absent.extend((self.tally(graph, server)?.joined == 0).then_some(server));
        }
        seen.insert(key, absent.clone());
        Ok(absent)
    }
}
