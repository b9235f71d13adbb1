//! Serving events and state to the servers that are in the room.

use bytes::Bytes;
use parking_lot::RwLock;
use ruma::OwnedEventId;
use serde::Deserialize;
use serde_json::json;

use super::{Refusal, Reply, Visit};
use crate::{
    graph::Index,
    pdu::Id,
    standins::{now, received::id_of, replica::Replica},
};

/// Synapse's limits, since peers must cope with those.
const MAX_MISSING: usize = 20;
const MAX_BACKFILL: usize = 100;

#[derive(Deserialize)]
pub(super) struct Gap {
    earliest_events: Vec<OwnedEventId>,
    latest_events: Vec<OwnedEventId>,
    limit: Option<usize>,
    #[serde(default)]
    min_depth: u64,
}

pub(super) fn event(replica: &Replica, visit: &Visit, id: &str) -> Result<Reply, Refusal> {
    let index = visit.find(replica, id)?;
    Ok(visit.transaction(replica, &[index]))
}

pub(super) fn event_auth(replica: &Replica, visit: &Visit, id: &str) -> Result<Reply, Refusal> {
    let chain = replica.graph.auth_chain(&[visit.find(replica, id)?]);
    Ok(Reply::from(json!({})).with_list("auth_chain", visit.pdus(replica, &chain)))
}

pub(super) fn missing(replica: &Replica, visit: &Visit, gap: Gap) -> Result<Reply, Refusal> {
    visit.require_membership(replica)?;
    let graph = &replica.graph;
    let latest = || gap.latest_events.iter().filter_map(|id| id_of(id));
    let parents = latest().filter_map(|id| graph.find(id)).flat_map(|it| &graph[it].prev_events);
    let known = gap.earliest_events.iter().filter_map(|id| id_of(id)).chain(latest());

    let mut events: Vec<_> = (graph.walk_back(parents.copied(), known))
        .take(gap.limit.unwrap_or(10).min(MAX_MISSING))
        .filter(|&index| graph[index].node.depth >= gap.min_depth)
        .collect();
    events.reverse();
    Ok(Reply::from(json!({})).with_list("events", visit.pdus(replica, &events)))
}

pub(super) fn backfill(replica: &Replica, visit: &Visit) -> Result<Reply, Refusal> {
    visit.require_membership(replica)?;
    let limit: usize = visit.query.one("limit")?.parse().map_err(Refusal::bad_json)?;
    let events = replica.graph.walk_back(visit.query.all("v").filter_map(Id::parse), []);
    Ok(visit.transaction(replica, &events.take(limit.min(MAX_BACKFILL)).collect::<Vec<_>>()))
}

/// Here and in [`state_ids`] the state comes before its auth chain, as it does from Synapse.
pub(super) fn state(replica: &Replica, visit: &Visit) -> Result<Reply, Refusal> {
    let state = visit.state_before(replica, visit.find(replica, visit.query.one("event_id")?)?);
    Ok(Reply::from(json!({}))
        .with_list("pdus", visit.pdus(replica, &state))
        .with_list("auth_chain", visit.pdus(replica, &replica.graph.auth_chain(&state))))
}

/// It reads in short turns, since every stand-in of the shard waits while an event waits to be written.
pub(super) fn state_ids(replica: &RwLock<Replica>, visit: &Visit) -> Result<Reply, Refusal> {
    let event = visit.find(&replica.read(), visit.query.one("event_id")?)?;
    let state = visit.state_before(&replica.read(), event);
    let chain = replica.read().graph.auth_chain(&state);
    // One piece for the whole list, as an ID is smaller than the bookkeeping of a piece.
    let ids = |events: &[Index]| {
        let ids: Vec<_> = events.iter().map(|&index| replica.read().graph[index].node.id).collect();
        let list = Bytes::from(serde_json::to_vec(&ids).expect("IDs are strings"));
        vec![list.slice(1..list.len() - 1)]
    };
    Ok(Reply::from(json!({}))
        .with_list("pdu_ids", ids(&state))
        .with_list("auth_chain_ids", ids(&chain)))
}

impl Visit {
    /// Events as this stand-in serves them, honestly or not.
    pub(super) fn pdus(&self, replica: &Replica, events: &[Index]) -> Vec<Bytes> {
        let mut pdus = replica.pdus(events);
        self.conduct.distort_pdus(&mut pdus);
        pdus
    }

    /// The full state as this stand-in serves it, honestly or not.
    pub(super) fn state_before(&self, replica: &Replica, event: Index) -> Vec<Index> {
        let mut state = replica.state_before(event);
        self.conduct.distort_state(&mut state, &replica.graph);
        state
    }

    fn transaction(&self, replica: &Replica, events: &[Index]) -> Reply {
        let origin = &self.parties.to.caller.name;
        Reply::from(json!({ "origin": origin, "origin_server_ts": now().as_millis() }))
            .with_list("pdus", self.pdus(replica, events))
    }

    fn find(&self, replica: &Replica, id: &str) -> Result<Index, Refusal> {
        self.require_membership(replica)?;
        let index = Id::parse(id).and_then(|id| replica.graph.find(id));
        index.ok_or_else(|| Refusal::not_found("unknown event"))
    }

    fn require_membership(&self, replica: &Replica) -> Result<(), Refusal> {
        let is_member = replica.audience.includes(&self.parties.from);
        is_member.then_some(()).ok_or_else(|| Refusal::forbidden("your server is not in the room"))
    }
}
