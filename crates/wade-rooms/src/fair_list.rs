//! A bounded list of events in which no server can push out another's.

use std::{collections::HashMap, sync::Arc};

use quick_cache::DefaultHashBuilder;
use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::EventHash;

/// An honest server has a handful at most, since a chain of its events takes one entry.
const PER_SERVER: usize = 32;
/// The list is searched for each event and saved whole, so it must stay short.
const IN_ALL: usize = 512;

/// The tips that stay tips. All of a room's heads become such when we join it again, and one server
/// may have made most of them.
pub(crate) type LastingTips = FairList<{ IN_ALL / 2 }>;

/// Events, oldest first, each charged to a server. Cloning it costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FairList<const SHARE: usize = PER_SERVER>(Arc<Vec<(EventHash, Arc<str>)>>);

impl<const SHARE: usize> FairList<SHARE> {
    pub(crate) fn iter(&self) -> impl Iterator<Item = EventHash> {
        self.0.iter().map(|&(event, _)| event)
    }

    /// The events of the servers that are wanted.
    pub(crate) fn charged_to(
        &self,
        is_wanted: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = EventHash> {
        self.0.iter().filter(move |(_, server)| is_wanted(server)).map(|&(event, _)| event)
    }

    /// The server to which `event` is charged, if it is listed.
    pub(crate) fn server_of(&self, event: EventHash) -> Option<&str> {
        self.0.iter().find(|(listed, _)| *listed == event).map(|(_, server)| &**server)
    }

    /// Whether another event of `server` would displace none.
    pub(crate) fn has_room_for(&self, server: &ServerName) -> bool {
        self.0.len() < IN_ALL && self.charged_to(|it| it == server.as_str()).count() < SHARE
    }

    /// Gives the event that had to make room, if any, and its server: the oldest of the server that has the most.
    pub(crate) fn insert(
        &mut self,
        event: EventHash,
        server: &ServerName,
    ) -> Option<(EventHash, Arc<str>)> {
        if self.server_of(event).is_some() {
            return None;
        }
        let entries = Arc::make_mut(&mut self.0);
        entries.push((event, server.as_str().into()));
        // Short of the bound on all, only the server that has just gained one can be over its share.
        if entries.len() <= IN_ALL {
            let mut own = (0..entries.len()).filter(|&at| *entries[at].1 == *server.as_str());
            let oldest = own.next().filter(|_| own.count() >= SHARE)?;
            return Some(entries.remove(oldest));
        }
        // A room that is behind comes here for most events.
        let mut counts: HashMap<&str, usize, _> =
            HashMap::with_capacity_and_hasher(entries.len(), DefaultHashBuilder::default());
        entries.iter().for_each(|(_, server)| *counts.entry(server).or_default() += 1);
        let most = *counts.values().max()?;
        let oldest = entries.iter().position(|(_, server)| counts[&**server] == most)?;
        Some(entries.remove(oldest))
    }

    pub(crate) fn remove(&mut self, event: EventHash) {
        if let Some(at) = self.0.iter().position(|(listed, _)| *listed == event) {
            Arc::make_mut(&mut self.0).remove(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_server_or_from_many_pushes_out_only_its_own_events() {
        let hash = |n: usize| EventHash(std::array::from_fn(|at| (n >> (8 * (at % 4))) as u8));
        for (servers, length) in [(1, PER_SERVER + 1), (100, IN_ALL)] {
            let mut list: FairList = FairList::default();
            list.insert(hash(0), ruma::server_name!("honest"));
            for n in 1..2000 {
                list.insert(hash(n), &ServerName::parse(format!("s{}", n % servers)).unwrap());
            }
            assert_eq!(list.iter().count(), length);
            assert_eq!(list.server_of(hash(0)), Some("honest"));
        }
    }
}
