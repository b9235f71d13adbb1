//! The servers, users and rooms that the operator keeps out, by the settings or by ban lists.
//!
//! This crate owns the rules and how they match. It never knows where they come from or what is
//! refused for them, and no event is authorized by them.

mod bans;
mod globs;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::RwLock;
use ruma::{OwnedUserId, RoomId, ServerName, UserId};
use wade_graph::ServerAcl;

pub use self::bans::{Bans, Rule, Subject};

/// Clones share their rules, which change while the server runs.
#[derive(Clone, Debug, Default)]
pub struct Blocklist(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    rules: RwLock<Rules>,
    /// While it is 0, every server is allowed and the lock need not be taken.
    revision: AtomicU64,
}

#[derive(Debug, Default)]
struct Rules {
    settings: ServerAcl,
    bans: Bans,
}

impl Blocklist {
    /// The operator's own lists of allowed and denied servers.
    pub fn set_servers(&self, servers: ServerAcl) {
        self.0.rules.write().settings = servers;
        self.0.revision.fetch_add(1, Ordering::Release);
    }

    /// Takes over the lists of servers from settings that have been read again.
    pub fn set_servers_as_in(&self, other: &Self) {
        let servers = other.0.rules.read().settings.clone();
        self.set_servers(servers);
    }

    pub fn set_bans(&self, bans: Bans) {
        let is_of_servers = self.0.rules.read().bans.servers != bans.servers;
        let old = std::mem::replace(&mut self.0.rules.write().bans, bans);
        self.0.revision.fetch_add(is_of_servers.into(), Ordering::Release);
        drop(old);
    }

    /// It grows whenever [`Self::allows`] may answer otherwise than before.
    pub fn revision(&self) -> u64 {
        self.0.revision.load(Ordering::Acquire)
    }

    /// Whether we federate with `server`.
    pub fn allows(&self, server: &ServerName) -> bool {
        self.revision() == 0 || {
            let rules = self.0.rules.read();
            rules.settings.allows(server) && !rules.bans.cover_server(server)
        }
    }

    /// Whether the JSON of an event names a sender whose server is not allowed.
    pub fn denies_sender_of(&self, event: &str) -> bool {
        #[derive(serde::Deserialize)]
        struct Sent {
            sender: OwnedUserId,
        }
        serde_json::from_str::<Sent>(event).is_ok_and(|it| !self.allows(it.sender.server_name()))
    }

    pub fn bans_user(&self, user: &UserId) -> bool {
        self.0.rules.read().bans.users.cover(user.as_str())
    }

    pub fn bans_room(&self, room: &RoomId) -> bool {
        self.0.rules.read().bans.rooms.cover(room.as_str())
    }
}
