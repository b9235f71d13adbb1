//! Which servers are in the room, and which of them an event must be pushed to.

use std::collections::{BTreeMap, HashSet};

use ruma::{OwnedServerName, ServerName};

use super::Layout;
use crate::{
    Fate, Room,
    graph::{Ancestry, Position},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Destination {
    Real(OwnedServerName),
    /// A stand-in that takes events for the whole of another shard.
    Shard(OwnedServerName),
}

impl Destination {
    pub(super) fn name(&self) -> &ServerName {
        let (Self::Real(name) | Self::Shard(name)) = self;
        name
    }
}

pub(super) struct Audience {
    /// How many users each server has joined. Never 0.
    joined: BTreeMap<OwnedServerName, usize>,
    /// The real servers among them, each with the event that brought it in.
    real: BTreeMap<OwnedServerName, Position>,
    played_or_dead: HashSet<OwnedServerName>,
    other_shards: Vec<OwnedServerName>,
    is_light: bool,
}

impl Audience {
    pub(super) fn new(room: &Room, layout: &Layout, shard: usize) -> Self {
        let servers = || room.servers().iter();
        let (real, others): (Vec<_>, Vec<_>) =
            servers().partition(|server| server.fate == Fate::Alive && !layout.plays(&server.name));
        let other_shards = (layout.shards.iter().enumerate())
            .filter(|&(number, _)| number != shard)
            .filter_map(|(_, played)| {
                servers().find(|it| it.fate == Fate::Alive && played.contains_key(&it.name))
            });
        Self {
            joined: servers().map(|server| (server.name.clone(), server.members.len())).collect(),
            real: real.iter().map(|server| (server.name.clone(), Position::default())).collect(),
            played_or_dead: others.iter().map(|server| server.name.clone()).collect(),
            other_shards: other_shards.map(|server| server.name.clone()).collect(),
            is_light: !layout.gossip_hosts.is_empty(),
        }
    }

    pub(super) fn servers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.joined.keys()
    }

    pub(super) fn includes(&self, server: &ServerName) -> bool {
        self.joined.contains_key(server)
    }

    pub(super) fn user_joined(&mut self, server: &ServerName, at: Position) {
        *self.joined.entry(server.to_owned()).or_default() += 1;
        if !self.played_or_dead.contains(server) {
            self.real.entry(server.to_owned()).or_insert(at);
        }
    }

    pub(super) fn user_left(&mut self, server: &ServerName) {
        match self.joined.get_mut(server) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.joined.remove(server);
                self.real.remove(server);
            }
        }
    }

    /// As among plain servers, a newcomer gets only the events that descend from its join.
    pub(super) fn of(&self, ancestry: &Ancestry) -> Vec<Destination> {
        let real = self.real.iter().filter(|&(_, &join)| !self.is_light && ancestry.contains(join));
        let real = real.map(|(name, _)| Destination::Real(name.clone()));
        real.chain(self.other_shards.iter().cloned().map(Destination::Shard)).collect()
    }
}
