//! Which servers are in the room, and which of them an event must be pushed to.

use std::collections::{BTreeMap, HashSet};

use ruma::{OwnedServerName, ServerName};

use super::Layout;
use crate::{
    Fate, Room,
    graph::{Ancestry, Position},
    server::Rank,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Destination {
    Real(OwnedServerName),
    /// A stand-in that takes one origin's events for the whole of another shard.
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
    /// The living stand-ins of each. They share the origins out, or one thread would take all the events
    /// of the room, and fall behind with every stand-in that it plays (journal/starved-servers.md).
    other_shards: Vec<Vec<OwnedServerName>>,
    is_light: bool,
}

impl Audience {
    pub(super) fn new(room: &Room, layout: &Layout, shard: usize) -> Self {
        let servers = || room.servers().iter();
        let (real, others): (Vec<_>, Vec<_>) =
            servers().partition(|server| server.fate == Fate::Alive && !layout.plays(&server.name));
        let other_shards = (layout.shards.iter().enumerate())
            .filter(|&(number, _)| number != shard)
            .map(|(_, played)| {
                let living = servers().filter(|it| it.fate == Fate::Alive);
                Vec::from_iter(
                    living.map(|it| it.name.clone()).filter(|it| played.contains_key(it)),
                )
            });
        Self {
            joined: servers().map(|server| (server.name.clone(), server.members.len())).collect(),
            real: real.iter().map(|server| (server.name.clone(), Position::default())).collect(),
            played_or_dead: others.iter().map(|server| server.name.clone()).collect(),
            other_shards: other_shards.filter(|living| !living.is_empty()).collect(),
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
    pub(super) fn of(&self, ancestry: &Ancestry, origin: Rank) -> Vec<Destination> {
        let real = self.real.iter().filter(|&(_, &join)| !self.is_light && ancestry.contains(join));
        let real = real.map(|(name, _)| Destination::Real(name.clone()));
        // Ranks are dealt to the shards in turn.
        let nth = origin.0 / (self.other_shards.len() + 1);
        let shards = self.other_shards.iter().map(|living| living[nth % living.len()].clone());
        real.chain(shards.map(Destination::Shard)).collect()
    }
}
