//! The servers of a generated room.

use ruma::{OwnedServerName, OwnedUserId};

use crate::Key;

/// One of the room's servers, as it stands when the generated history ends.
#[derive(Clone, Debug)]
pub struct Server {
    pub name: OwnedServerName,
    pub fate: Fate,
    pub key: Key,
    /// The key that signed its older events, and when that expired, in milliseconds since 1970.
    pub retired_key: Option<(Key, u64)>,
    /// Its joined users, never none. Their localparts are lower-case letters and digits.
    pub members: Vec<OwnedUserId>,
    /// Those of its members who may ban and set state: the founder first, if this is their server.
    pub moderators: Vec<OwnedUserId>,
    /// Those of its moderators who may also change the power levels.
    pub admins: Vec<OwnedUserId>,
}

/// What meets a peer that connects to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Alive,
    /// Dead, and nothing listens at its address.
    Refusing,
    /// Dead, and a connection to it hangs.
    Silent,
}

impl Server {
    /// The key that this server used at a time in milliseconds since 1970.
    pub(crate) fn key_at(&self, ts: u64) -> &Key {
        match &self.retired_key {
            Some((key, expired_ts)) if ts < *expired_ts => key,
            _ => &self.key,
        }
    }
}

/// A server's place in [`RoomSpec::servers`](crate::RoomSpec::servers).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rank(pub(crate) usize);

impl Rank {
    /// Zipf's law: the server's part in members and traffic, relative to the busiest.
    pub(crate) fn weight(self) -> f64 {
        1.0 / (self.0 + 1) as f64
    }
}
