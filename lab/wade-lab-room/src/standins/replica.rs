//! A shard's copy of the room, and the only place where it grows.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rand::Rng;
use ruma::{
    CanonicalJsonObject, RoomVersionId, UserId,
    events::StateEventType,
    state_res::{self, Event as _},
};

use super::{
    Layout, StandIn,
    audience::{Audience, Destination},
    contests::{Contests, Past},
    now,
    outbox::Outgoing,
    received::{Received, id_of},
    tally::Counter,
};
use crate::{
    Key, Room,
    graph::{Event, Graph, Index, Membership, StateKey, draft::Draft},
    pdu::Id,
    server::Rank,
};

const MAX_WAITING: usize = 100_000;

pub(super) struct Replica {
    pub(super) version: RoomVersionId,
    pub(super) graph: Graph,
    pub(super) audience: Audience,
    /// Every piece of state that is not a membership, so that a partial join need not search.
    pub(super) other_state: Vec<StateKey>,
    pdus: Vec<Bytes>,
    contests: Contests,
    /// The state before each rejected event, which its children inherit.
    rejected: HashMap<Id, Past>,
    /// Events that came early, under the event that each is waiting for.
    blocked: HashMap<Id, Vec<(Received, Rank)>>,
    waiting: HashSet<Id>,
    counter: Counter,
}

/// What became of another server's event.
pub(super) enum Admission {
    Held(Index),
    /// It is judged once these have come.
    Waiting(Vec<Id>),
    Rejected(String),
    NoRoomToWait,
}

impl Replica {
    pub(super) fn new(room: &Room, layout: &Layout, shard: usize, counter: Counter) -> Self {
        let keys = room.graph.current_state().map(|(key, _)| key);
        Self {
            version: room.spec().version.clone(),
            graph: room.graph.clone(),
            audience: Audience::new(room, layout, shard),
            other_state: keys.filter(|key| key.0 != StateEventType::RoomMember).cloned().collect(),
            pdus: room.pdus.clone(),
            contests: Contests::default(),
            rejected: HashMap::new(),
            blocked: HashMap::new(),
            waiting: HashSet::new(),
            counter,
        }
    }

    pub(super) fn pdus(&self, events: &[Index]) -> Vec<Bytes> {
        events.iter().map(|index| self.pdus[index.0].clone()).collect()
    }

    /// Oldest first.
    pub(super) fn state_before(&self, event: Index) -> Vec<Index> {
        self.contests.state(&self.graph, &self.contests.before(&self.graph, event))
    }

    pub(super) fn lookup_before(&self, event: Index, key: &StateKey) -> Option<Index> {
        self.contests.lookup(&self.graph, &self.contests.before(&self.graph, event), key)
    }

    /// An event ready to be pushed, and everybody who should get it.
    pub(super) fn outgoing(&self, index: Index, origin: Rank) -> (Outgoing, Vec<Destination>) {
        let node = &self.graph[index].node;
        (
            Outgoing { id: node.id, pdu: self.pdus[index.0].clone() },
            self.audience.of(&node.ancestry, origin),
        )
    }

    pub(super) fn waiting(&self) -> u64 {
        self.waiting.len() as u64
    }

    /// Whether an event has yet to arrive.
    pub(super) fn lacks(&self, id: Id) -> bool {
        !self.has_judged(id) && !self.waiting.contains(&id)
    }

    /// Makes a stand-in's event, unless real servers' users have since taken away its right to.
    /// Beside its usual parents it cites the `old_parents`.
    pub(super) fn publish(
        &mut self,
        draft: Draft,
        old_parents: &[Index],
        by: &StandIn,
        rng: &mut impl Rng,
    ) -> Result<Index, String> {
        let now = now();
        let mut proposal = self.graph.propose(draft, by.rank, now, rng);
        self.graph.add_old_parents(&mut proposal, old_parents);
        let trial = Received::parse(Id::UNKNOWN, proposal.pdu.encode().into())?;
        let before = self.merge(&proposal.parents.ids);
        self.authorize_within(&trial, &before)?;

        let (event, mut unsigned) = self.graph.commit(proposal, now);
        Ok(self.keep(event, before, unsigned.sign(&by.caller.key)))
    }

    /// Makes an unauthorized event. The other stand-ins go on to cite it, as servers with partial
    /// state would, so that nobody gets past it without judging it.
    pub(super) fn forge(
        &mut self,
        draft: Draft,
        pretence: &HashMap<StateKey, Index>,
        by: &StandIn,
        rng: &mut impl Rng,
    ) -> Index {
        let now = now();
        let mut proposal = self.graph.propose(draft, by.rank, now, rng);
        self.graph.falsify(&mut proposal, pretence);
        let before = self.merge(&proposal.parents.ids);
        let (event, mut unsigned) = self.graph.commit(proposal, now);
        self.keep(event, before, unsigned.sign(&by.caller.key))
    }

    /// Makes an event that would be valid if `key` were its sender's, and the real servers to push it
    /// to. No stand-in keeps it or cites it.
    pub(super) fn impersonate(
        &self,
        draft: Draft,
        by: &StandIn,
        key: &Key,
        rng: &mut impl Rng,
    ) -> (Outgoing, Vec<Destination>) {
        let proposal = self.graph.propose(draft, by.rank, now(), rng);
        let mut audience = self.audience.of(&proposal.parents.ancestry, by.rank);
        audience.retain(|destination| matches!(destination, Destination::Real(_)));
        let mut unsigned = proposal.pdu.hash(&self.graph.rules.redaction);
        (Outgoing { id: unsigned.id, pdu: unsigned.sign(key) }, audience)
    }

    /// The content of the newest version of a piece of state.
    pub(super) fn content(&self, key: &StateKey) -> Option<CanonicalJsonObject> {
        serde_json::from_str(self.read(self.graph.newest(key)?).content().get()).ok()
    }

    /// Takes in a validly signed event that reached the stand-in of rank `at`.
    pub(super) fn admit(&mut self, event: Received, at: Rank) -> Admission {
        if let Some(index) = self.graph.find(event.id) {
            return Admission::Held(index);
        } else if self.rejected.contains_key(&event.id) {
            return Admission::Rejected("it was rejected before".into());
        } else if self.waiting.contains(&event.id) {
            return Admission::Waiting(Vec::new());
        } else if self.waiting.len() >= MAX_WAITING && !self.missing_for(&event).is_empty() {
            return Admission::NoRoomToWait;
        }

        let mut unblocking = vec![event.id];
        let admission = self.try_admit(event, at);
        while let Some(id) = unblocking.pop() {
            if self.has_judged(id) {
                for (event, at) in self.blocked.remove(&id).unwrap_or_default() {
                    unblocking.push(event.id);
                    self.try_admit(event, at);
                }
            }
        }
        admission
    }

    fn try_admit(&mut self, event: Received, at: Rank) -> Admission {
        let missing = self.missing_for(&event);
        if let Some(&first) = missing.first() {
            self.waiting.insert(event.id);
            self.blocked.entry(first).or_default().push((event, at));
            return Admission::Waiting(missing);
        }
        self.waiting.remove(&event.id);

        let before = self.merge(&event.prev_ids);
        match self.authorize(&event, &before) {
            Ok(auth_events) => Admission::Held(self.accept(event, auth_events, before, at)),
            Err(why) => {
                self.counter.complain(|it| &mut it.rejected, format!("{:?}: {why}", event.id));
                self.rejected.insert(event.id, before);
                Admission::Rejected(why)
            }
        }
    }

    /// The state before an event with these parents, all of which have been judged.
    fn merge(&mut self, parents: &[Id]) -> Past {
        let Self { graph, contests, rejected, pdus, .. } = self;
        let after = |id| match graph.find(id) {
            Some(index) => contests.after(graph, index),
            None => rejected[&id].clone(),
        };
        let parents = Vec::from_iter(parents.iter().copied().map(after));
        contests.merge(graph, &parents, |index| read(graph, pdus, index))
    }

    fn accept(
        &mut self,
        event: Received,
        auth_events: Vec<Index>,
        before: Past,
        at: Rank,
    ) -> Index {
        self.counter.count(|tally| &mut tally.accepted);
        let kept = Event {
            node: self.graph.place(event.id, event.depth(), before.ancestry.clone(), at, now()),
            key: event.key(),
            origin_server_ts: event.origin_server_ts().get().into(),
            membership: event.membership(),
            prev_events: event.prev_ids,
            auth_events,
        };
        self.keep(kept, before, event.json)
    }

    fn keep(&mut self, event: Event, before: Past, pdu: Bytes) -> Index {
        let index = self.graph.keep(event);
        self.pdus.push(pdu);
        self.contests.note(&self.graph, index, before);

        let (event, replaced) = (&self.graph[index], self.graph.replaced_by(index));
        let is_join = |index: Index| self.graph[index].membership == Some(Membership::Joined);
        match &event.key {
            Some((StateEventType::RoomMember, user)) => {
                if let Ok(server) = <&UserId>::try_from(user.as_str()).map(UserId::server_name) {
                    match (replaced.is_some_and(is_join), is_join(index)) {
                        (false, true) => self.audience.user_joined(server, event.node.position),
                        (true, false) => self.audience.user_left(server),
                        _ => {}
                    }
                }
            }
            Some(key) if replaced.is_none() => self.other_state.push(key.clone()),
            _ => {}
        }
        index
    }

    /// Checks an event against its own auth events, which it returns, and the state before it.
    fn authorize(&self, event: &Received, before: &Past) -> Result<Vec<Index>, String> {
        let rules = &self.graph.rules.authorization;
        let held = |id: &_| Some(self.read(self.graph.find(id_of(id)?)?));
        state_res::check_state_independent_auth_rules(rules, event, held)?;

        let cited: Vec<_> = event.auth_ids.iter().filter_map(|&id| self.graph.find(id)).collect();
        state_res::check_state_dependent_auth_rules(rules, event, |kind, state_key| {
            let key = Some((kind.clone(), state_key.to_owned()));
            // Version 12 cites the create event only through the room ID.
            let mut candidates = cited.iter().copied().chain([Index::CREATE]);
            Some(self.read(candidates.find(|&index| self.graph[index].key == key)?))
        })?;
        self.authorize_within(event, before)?;
        Ok(cited)
    }

    fn authorize_within(&self, event: &Received, before: &Past) -> Result<(), String> {
        let rules = &self.graph.rules.authorization;
        state_res::check_state_dependent_auth_rules(rules, event, |kind, state_key| {
            let key = (kind.clone(), state_key.to_owned());
            Some(self.read(self.contests.lookup(&self.graph, before, &key)?))
        })
    }

    fn read(&self, index: Index) -> Received {
        read(&self.graph, &self.pdus, index)
    }

    fn missing_for(&self, event: &Received) -> Vec<Id> {
        let cited = event.prev_ids.iter().chain(&event.auth_ids).copied();
        cited.filter(|&id| !self.has_judged(id)).collect()
    }

    fn has_judged(&self, id: Id) -> bool {
        self.graph.find(id).is_some() || self.rejected.contains_key(&id)
    }
}

fn read(graph: &Graph, pdus: &[Bytes], index: Index) -> Received {
    Received::parse(graph[index].node.id, pdus[index.0].clone()).expect("held events parse")
}
