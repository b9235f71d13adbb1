//! Which servers are stand-ins, and where they run.

use std::{collections::BTreeMap, net::SocketAddr};

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};

use crate::Discovery;

/// The stand-ins of a whole run. Every shard is given the same layout.
///
/// A living server of the room that no shard plays is taken to be real, as is any that joins later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// For each process, the servers that it plays and where each listens. List the dead too: a
    /// silent one needs its address held.
    pub shards: Vec<BTreeMap<OwnedServerName, SocketAddr>>,
    /// Where to dial the servers, real or not, whose name is not a loopback address with a port.
    /// A stand-in's own calls come from the address at which it is dialled.
    pub addresses: BTreeMap<OwnedServerName, SocketAddr>,
    pub discovery: Discovery,
    /// Real servers to which the stand-ins' events are streamed, for gossip to spread them.
    /// With none, each event is pushed to every real server.
    pub gossip_hosts: Vec<OwnedServerName>,
}

impl Layout {
    /// Deals servers out to shards.
    pub fn dealt(
        servers: impl IntoIterator<Item = (OwnedServerName, SocketAddr)>,
        shards: usize,
    ) -> Self {
        let mut dealt = vec![BTreeMap::new(); shards];
        for ((name, listen), shard) in servers.into_iter().zip((0..shards).cycle()) {
            dealt[shard].insert(name, listen);
        }
        Self {
            shards: dealt,
            addresses: BTreeMap::new(),
            discovery: Discovery::default(),
            gossip_hosts: Vec::new(),
        }
    }

    pub(super) fn servers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.shards.iter().flat_map(BTreeMap::keys)
    }

    pub(super) fn plays(&self, server: &OwnedServerName) -> bool {
        self.shards.iter().any(|shard| shard.contains_key(server))
    }
}
