//! Every event of the room, numbered, with its edges.

use std::{
    collections::{HashMap, HashSet},
    mem,
    ops::Index,
};

use rayon::prelude::*;
use ruma::{
    EventId, OwnedEventId, RoomVersionId, events::StateEventType,
    room_version_rules::RoomVersionRules,
};

use super::{
    event::{Event, StateKey},
    state::State,
};
use crate::{
    Error,
    history::{History, Id, for_each_block},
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
    key_names: Vec<StateKey>,
    /// The generated room's events come first.
    first_live: Ix,
    /// See [`Event::implied_join_rules`]. It is in no state and no auth chain.
    pub(super) implied_join_rules: Option<Event>,
}

impl Graph {
    pub(super) fn read(history: &History) -> Result<Self, Error> {
        let version = &history.room.version;
        let rules = RoomVersionId::try_from(version.as_str()).ok().and_then(|id| id.rules());
        let rules = rules.ok_or_else(|| Error::Malformed(format!("no room version {version}")))?;
        let (nodes, numbers, keys, key_names, implied_join_rules) = Default::default();
        let mut graph =
            Self { rules, nodes, numbers, keys, key_names, first_live: Ix(0), implied_join_rules };
        if let Some(file) = &history.room.file {
            for_each_block(&history.folder.join(file), |block| graph.add(block.par_lines()))?;
        }
        graph.first_live = graph.end();
        graph.add(history.pdus.par_iter().map(|pdu| pdu.0.get()))?;
        graph.link();
        graph.imply_join_rules()?;
        Ok(graph)
    }

    fn add<'a>(&mut self, pdus: impl ParallelIterator<Item = &'a str>) -> Result<(), Error> {
        let events: Vec<Event> =
            pdus.map(|json| Event::parse(json, &self.rules)).collect::<Result<_, _>>()?;
        for event in events {
            let next = self.end();
            if *self.numbers.entry(event.short_id).or_insert(next) == next {
                let key = event.key().map(|key| {
                    *self.keys.entry(key).or_insert_with_key(|key| {
                        self.key_names.push(key.clone());
                        Key(self.key_names.len() as u32 - 1)
                    })
                });
                let (parents, auth, authorizes) = Default::default();
                self.nodes.push(Node { event, key, parents, auth, authorizes });
            }
        }
        Ok(())
    }

    fn link(&mut self) {
        let find = |ids: &[OwnedEventId]| -> Vec<Ix> {
            ids.iter().filter_map(|id| self.find(Id::of(id.as_str()))).collect()
        };
        let pdus = self.nodes.par_iter().map(|node| &node.event.pdu);
        let edges: Vec<_> = pdus.map(|it| (find(&it.prev_events), find(&it.auth_events))).collect();
        for (ix, (parents, auth)) in self.all().zip(edges) {
            if self[ix].key.is_some() {
                auth.iter().for_each(|cited| self.nodes[cited.at()].authorizes.push(ix));
            }
            let node = &mut self.nodes[ix.at()];
            (node.parents, node.auth) = (parents, auth);
        }
    }

    /// Has each event cite one of its other parents in place of those that are `lost`, if it has any.
    pub(super) fn bypass(&mut self, lost: &HashSet<Ix>) {
        for Node { parents, .. } in &mut self.nodes {
            if let Some(&kept) = parents.iter().find(|it| !lost.contains(it)) {
                parents.iter_mut().filter(|it| lost.contains(it)).for_each(|it| *it = kept);
            }
        }
    }

    /// Has each join that cites no join rules cite the implied ones, for ruma's `resolve` to find.
    fn imply_join_rules(&mut self) -> Result<(), Error> {
        let Some(join) = self.nodes.iter().find(|node| node.event.joined().is_some()) else {
            return Ok(());
        };
        let implied = join.event.implied_join_rules(&self.rules)?;
        let key = self.key(&StateEventType::RoomJoinRules, "");
        for ix in self.all() {
            let cites_rules = self[ix].auth.iter().any(|&it| key.is_some() && self[it].key == key);
            if self[ix].event.joined().is_some() && !cites_rules {
                self.nodes[ix.at()].event.implied_auth = Some(implied.id.clone());
            }
        }
        self.implied_join_rules = Some(implied);
        Ok(())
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
        let found = self.find(Id::of(id.as_str())).map(|ix| &self[ix].event);
        found.or_else(|| self.implied_join_rules.as_ref().filter(|it| it.id == id))
    }

    pub(crate) fn key(&self, kind: &StateEventType, state_key: &str) -> Option<Key> {
        self.keys.get(&(kind.clone(), state_key.to_owned())).copied()
    }

    pub(super) fn named(&self, key: Key) -> &StateKey {
        &self.key_names[key.0 as usize]
    }

    /// For each event, whether it is in a state or in its auth chain.
    pub(super) fn whole_auth_chain(&self, state: &State) -> Vec<bool> {
        let mut chain = vec![false; self.len()];
        let mut stack = Vec::from_iter(state.events());
        while let Some(ix) = stack.pop() {
            if !mem::replace(&mut chain[ix.at()], true) {
                stack.extend(&self[ix].auth);
            }
        }
        chain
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
