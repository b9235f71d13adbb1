//! Every event of the room, numbered, with its edges.

use std::{
    collections::{HashMap, HashSet},
    ops::Index,
};

use rayon::prelude::*;
use ruma::{
    EventId, OwnedEventId, RoomVersionId, events::StateEventType,
    room_version_rules::RoomVersionRules,
};

use super::event::{Event, StateKey};
use crate::{
    Error,
    history::{History, Id, lines},
};

/// An event's number in the [`Graph`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ix(pub u32);

impl Ix {
    pub(crate) fn at(self) -> usize {
        self.0 as usize
    }
}

/// The number of a type and state key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key(u32);

pub(crate) struct Node {
    pub event: Event,
    pub key: Option<Key>,
    pub parents: Vec<Ix>,
    pub auth: Vec<Ix>,
    /// The state events that have this one among their `auth_events`.
    pub authorizes: Vec<Ix>,
}

impl Node {
    pub(super) fn cites_unknown_events(&self) -> bool {
        self.parents.len() < self.event.pdu.prev_events.len()
            || self.auth.len() < self.event.pdu.auth_events.len()
    }
}

pub(crate) struct Graph {
    pub rules: RoomVersionRules,
    nodes: Vec<Node>,
    numbers: HashMap<Id, Ix>,
    keys: HashMap<StateKey, Key>,
    /// The generated room's events come first.
    first_live: Ix,
}

impl Graph {
    pub(super) fn read(history: &History) -> Result<Self, Error> {
        const BATCH: usize = 20_000;

        let version = &history.room.version;
        let rules = RoomVersionId::try_from(version.as_str()).ok().and_then(|id| id.rules());
        let rules = rules.ok_or_else(|| Error::Malformed(format!("no room version {version}")))?;
        let (nodes, numbers, keys) = Default::default();
        let mut graph = Self { rules, nodes, numbers, keys, first_live: Ix(0) };
        if let Some(file) = &history.room.file {
            let mut lines = lines(&history.folder.join(file))?.peekable();
            while lines.peek().is_some() {
                let batch: Vec<String> = lines.by_ref().take(BATCH).collect::<Result<_, _>>()?;
                graph.add(batch.par_iter().map(String::as_str))?;
            }
        }
        graph.first_live = graph.end();
        graph.add(history.pdus.par_iter().map(|pdu| pdu.0.get()))?;
        graph.link();
        Ok(graph)
    }

    fn add<'a>(&mut self, pdus: impl ParallelIterator<Item = &'a str>) -> Result<(), Error> {
        let events: Vec<Event> =
            pdus.map(|json| Event::parse(json, &self.rules)).collect::<Result<_, _>>()?;
        for event in events {
            let next = self.end();
            if *self.numbers.entry(event.short_id).or_insert(next) == next {
                let next_key = Key(self.keys.len() as u32);
                let key = event.key().map(|key| *self.keys.entry(key).or_insert(next_key));
                let (parents, auth, authorizes) = Default::default();
                self.nodes.push(Node { event, key, parents, auth, authorizes });
            }
        }
        Ok(())
    }

    fn link(&mut self) {
        for ix in self.all() {
            let find = |ids: &[OwnedEventId]| -> Vec<Ix> {
                ids.iter().filter_map(|id| self.find(Id::of(id.as_str()))).collect()
            };
            let pdu = &self[ix].event.pdu;
            let (parents, auth) = (find(&pdu.prev_events), find(&pdu.auth_events));
            if self[ix].key.is_some() {
                auth.iter().for_each(|cited| self.nodes[cited.at()].authorizes.push(ix));
            }
            let node = &mut self.nodes[ix.at()];
            (node.parents, node.auth) = (parents, auth);
        }
    }

    fn end(&self) -> Ix {
        Ix(self.nodes.len() as u32)
    }

    pub(crate) fn len(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Ix> + use<> {
        (0..self.end().0).map(Ix)
    }

    /// The events made during the run.
    pub(crate) fn live(&self) -> impl Iterator<Item = Ix> + use<> {
        (self.first_live.0..self.end().0).map(Ix)
    }

    pub(crate) fn is_live(&self, ix: Ix) -> bool {
        ix >= self.first_live
    }

    pub(crate) fn find(&self, id: Id) -> Option<Ix> {
        self.numbers.get(&id).copied()
    }

    pub(super) fn fetch(&self, id: &EventId) -> Option<&Event> {
        self.find(Id::of(id.as_str())).map(|ix| &self[ix].event)
    }

    pub(crate) fn key(&self, kind: &StateEventType, state_key: &str) -> Option<Key> {
        self.keys.get(&(kind.clone(), state_key.to_owned())).copied()
    }

    /// The auth chain of some events, themselves included (ruling 2).
    pub(crate) fn auth_chain(&self, events: impl IntoIterator<Item = Ix>) -> HashSet<Ix> {
        let mut chain = HashSet::new();
        let mut stack = Vec::from_iter(events);
        while let Some(ix) = stack.pop() {
            if chain.insert(ix) {
                stack.extend(&self[ix].auth);
            }
        }
        chain
    }

    /// Names an event for a person.
    pub(crate) fn describe(&self, ix: Ix) -> String {
        let event = &self[ix].event;
        let (id, pdu) = (event.short_id, &event.pdu);
        match (&event.membership, pdu.state_key.as_deref()) {
            (Some(membership), Some(user)) => format!("{id} ({membership} of {user})"),
            _ => format!("{id} ({} from {})", pdu.kind, pdu.sender),
        }
    }
}

impl Index<Ix> for Graph {
    type Output = Node;

    fn index(&self, ix: Ix) -> &Node {
        &self.nodes[ix.at()]
    }
}
