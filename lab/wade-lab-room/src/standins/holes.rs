//! What a stand-in does about events that its shard has and it was not given: what Synapse does.
//!
//! Given a child without its parents, it asks the server that pushed it for ten missing events, and
//! for the parents of those. Whatever lies further back stays missing, and no longer shows in its
//! heads. If that server does not answer, the child is not added, and the heads stay before the
//! hole.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Instant,
};

use serde::Deserialize;
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};
use tokio::time::sleep;

use super::{
    StandIn,
    arrears::OVERDUE,
    intake::{Handover, Intake},
};
use crate::{
    Call,
    graph::{Graph, Index},
    pdu::Id,
    server::Rank,
};

/// How many missing events Synapse asks for, and how many heads it cites.
const PULLED: usize = 10;
const CITED: usize = 10;

/// What a stand-in lacks just before an event.
#[derive(Default)]
struct Hole {
    /// Newest first.
    lacking: Vec<Id>,
    /// The parents of those, and of the event, that it has.
    rim: Vec<Id>,
}

impl Hole {
    fn before(child: Index, graph: &Graph, lacks: impl Fn(Id) -> bool) -> Self {
        let (mut hole, mut seen) = (Self::default(), HashSet::new());
        let mut ahead = BTreeSet::from([child]);
        while let Some(index) = ahead.pop_last() {
            hole.lacking.extend((index != child).then_some(graph[index].node.id));
            for &parent in graph[index].prev_events.iter().filter(|&&it| seen.insert(it)) {
                match graph.find(parent).filter(|_| lacks(parent)) {
                    Some(parent) => drop(ahead.insert(parent)),
                    None => hole.rim.push(parent),
                }
            }
        }
        hole
    }
}

#[derive(Deserialize)]
struct Missing {
    events: Vec<Box<RawValue>>,
}

impl Intake {
    /// Sees to the holes before events that a stand-in has just been given.
    pub(super) fn watch(self: &Arc<Self>, mut events: Vec<Id>, via: &Handover) {
        let (replica, arrears) = (self.replica.read(), self.arrears.lock());
        let graph = &replica.graph;
        let follows_hole =
            |it: Index| graph[it].prev_events.iter().any(|&id| arrears.lacks(via.to.rank, id));
        events.retain(|&id| graph.find(id).is_none_or(follows_hole));
        if !events.is_empty() {
            via.to.tasks.spawn(self.clone().fill(events, via.clone()));
        }
    }

    /// Synapse would ask at once. Waiting spares thousands of requests for what is on its way.
    async fn fill(self: Arc<Self>, children: Vec<Id>, via: Handover) {
        sleep(OVERDUE).await;
        for child in children {
            let hole = self.hole_before(child, via.to.rank);
            // Boxed, so that the many that only wait are small.
            if !hole.lacking.is_empty() && Box::pin(self.pull(child, &hole, &via)).await.is_some() {
                self.arrears.lock().settle(via.to.rank, &hole.lacking);
            }
        }
    }

    /// Its heads, unless they are the shard's.
    pub(super) fn heads_of(&self, stand_in: &StandIn, graph: &Graph) -> Option<Vec<Id>> {
        self.pull_from_neighbours(stand_in, graph);
        let (mut left_out, later) = self.overdue(stand_in.rank, graph)?;
        let mut heads = BTreeSet::from_iter(
            graph.frontier.heads().iter().filter_map(|head| graph.find(head.id)),
        );
        let mut cited = HashSet::<Index>::new();
        for index in later {
            let parents = graph[index].prev_events.iter().filter_map(|&id| graph.find(id));
            if left_out.contains(&index) || parents.clone().any(|it| left_out.contains(&it)) {
                left_out.insert(index);
                heads.extend(parents);
            } else {
                cited.extend(parents);
            }
        }
        let heads = heads.iter().rev().filter(|it| !left_out.contains(it) && !cited.contains(it));
        Some(heads.take(CITED).map(|&head| graph[head].node.id).collect())
    }

    /// Stand-ins hand each other their events without a request, and missing parents likewise.
    /// That is worked out only when somebody could see the difference.
    fn pull_from_neighbours(&self, stand_in: &StandIn, graph: &Graph) {
        let Some((mut overdue, later)) = self.overdue(stand_in.rank, graph) else { return };
        for child in later.filter(|&it| !self.arrears.lock().is_owed(graph[it].node.id)) {
            let lacks = |id| graph.find(id).is_some_and(|it| overdue.contains(&it));
            let Hole { lacking, .. } = Hole::before(child, graph, lacks);
            self.record_delivery(stand_in, &lacking[..lacking.len().min(PULLED)]);
            self.arrears.lock().settle(stand_in.rank, &lacking);
            for index in lacking.into_iter().filter_map(|id| graph.find(id)) {
                overdue.remove(&index);
            }
        }
    }

    /// What is overdue, if anything is, and every event from the first of that on.
    fn overdue<'a>(
        &self,
        to: Rank,
        graph: &'a Graph,
    ) -> Option<(BTreeSet<Index>, impl Iterator<Item = Index> + use<'a>)> {
        let overdue = self.arrears.lock().overdue(to, Instant::now());
        let overdue = BTreeSet::from_iter(overdue.into_iter().filter_map(|id| graph.find(id)));
        let later = graph.since(*overdue.first()?);
        Some((overdue, later))
    }

    fn hole_before(&self, child: Id, to: Rank) -> Hole {
        let graph = &self.replica.read().graph;
        let arrears = self.arrears.lock();
        let hole = |child| Hole::before(child, graph, |id| arrears.lacks(to, id));
        graph.find(child).map(hole).unwrap_or_default()
    }

    /// `None` if the child cannot be added to the graph.
    async fn pull(&self, child: Id, hole: &Hole, via: &Handover) -> Option<()> {
        let room = self.replica.read().graph.room_id().clone();
        let uri = format!("/_matrix/federation/v1/get_missing_events/{room}");
        let gap = json!({ "earliest_events": hole.rim, "latest_events": [child], "limit": PULLED });
        let gap = to_raw_value(&gap).ok()?;
        let answer =
            self.client.call(&via.to.caller, &via.from, Call::post(&uri, &gap)).await.ok()?;
        let Missing { events } = serde_json::from_slice(answer.body()).ok()?;

        let mut parents = BTreeSet::new();
        for pdu in events.into_iter().take(PULLED) {
            let Ok(event) = self.verify(&pdu, &via.to).await else { continue };
            self.record_delivery(&via.to, &[event.id]);
            let graph = &self.replica.read().graph;
            parents.extend(event.prev_ids.iter().filter_map(|&id| graph.find(id)));
        }
        if !self.hole_before(child, via.to.rank).lacking.is_empty() {
            return None;
        }
        for parent in parents {
            let id = self.replica.read().graph[parent].node.id;
            if self.arrears.lock().lacks(via.to.rank, id) {
                self.fetch(id, via).await?;
                self.record_delivery(&via.to, &[id]);
            }
        }
        Some(())
    }
}
