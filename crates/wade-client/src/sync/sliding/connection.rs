//! What one of a device's sliding syncs has been sent.
//!
//! This is only in memory. `pos` carries an ordinary sync token as well, so when a connection is
//! forgotten its rooms are sent afresh, marked `initial`, and everything else goes on from the token:
//! no device list change is missed, no withdrawal, and no room that the user has left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use serde::{Serialize, Serializer};
use wade_http::{MatrixError, Result};
use wade_store::{Store, StreamPosition, change_index::Cursor};

use super::request::Request;
use crate::{reading::Token, sync::sent_members::SentMembers};

/// Enough for 2,000 devices that each follow a hundred rooms.
const BYTES_IN_ALL: u64 = 128 << 20;

pub(super) struct Pos {
    pub connection: u64,
    pub token: Token,
}

impl Pos {
    pub(super) fn parse(text: &str, store: &Store) -> Result<(u64, Cursor)> {
        let parse = || {
            let (connection, token) = text.split_once('.')?;
            let cursor = Token::parse(Some(token), store).ok()??.cursor().ok()?;
            (cursor.position <= store.position()).then_some((connection.parse().ok()?, cursor))
        };
        parse().ok_or_else(|| MatrixError::bad_request("M_UNKNOWN_POS", "Sync again without `pos`"))
    }
}

impl Serialize for Pos {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{}.{}", self.connection, self.token))
    }
}

/// What the client has after one answer. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Connection {
    /// Drawn anew for each answer.
    pub id: u64,
    /// The fingerprint of the request that it answered, if it did so in full.
    pub asked: Option<u64>,
    /// The `pos` from which it was resumed without its rooms.
    pub forgotten_at: Option<StreamPosition>,
    pub counts: Vec<usize>,
    pub rooms: Arc<BTreeMap<OwnedRoomId, SentRoom>>,
    pub members: SentMembers,
    pub has_global_account_data: bool,
    /// The rooms for which each extension is up to date. Any other gets all that there is.
    pub account_data: Followed,
    pub receipts: Followed,
    pub typing: Followed,
    /// One of the rooms in `receipts` has more after this, for which the answer had no room.
    pub unsent_receipts_after: Option<StreamPosition>,
}

pub(super) type Followed = Arc<BTreeSet<OwnedRoomId>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SentRoom {
    /// Where the room dropped out of the window, or began to be held back. `None` while it is up to date.
    pub until: Option<StreamPosition>,
    /// Where it was before an answer that ended at a departure, and kept the user's membership back.
    pub owed_after: Option<StreamPosition>,
    /// The fingerprint of its `required_state`.
    pub required_state: u64,
}

type Key = (OwnedUserId, OwnedDeviceId, Option<String>);

/// For each connection, what came of its last request and what that request started from. A client
/// whose answer was lost comes back with the earlier one.
#[derive(Clone)]
pub(crate) struct Connections(Arc<Cache<Key, [Connection; 2], ByBytes>>);

impl Default for Connections {
    fn default() -> Self {
        Self(Arc::new(Cache::with_weighter(1024, BYTES_IN_ALL, ByBytes)))
    }
}

impl Connections {
    pub(super) fn recall(&self, request: &Request) -> Connection {
        let Some((id, since)) = request.pos else { return Connection::default() };
        let mut known = self.0.get(&key(request)).into_iter().flatten();
        let forgotten = || Connection { forgotten_at: Some(since.position), ..<_>::default() };
        known.find(|connection| connection.id == id).unwrap_or_else(forgotten)
    }

    pub(super) fn keep(&self, request: &Request, before: Connection, after: Connection) {
        self.0.insert(key(request), [before, after]);
    }
}

fn key(Request { session, body, .. }: &Request) -> Key {
    (session.user_id.clone(), session.device_id.clone(), body.conn_id.clone())
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, [Connection; 2]> for ByBytes {
    /// The two share nearly everything.
    fn weight(&self, _: &Key, [_, latest]: &[Connection; 2]) -> u64 {
        const ENTRY: usize = 1024;
        const ROOM_ID: usize = 100;
        let Connection { rooms, account_data, receipts, typing, members, .. } = latest;
        let ids = rooms.len() + account_data.len() + receipts.len() + typing.len();
        (ENTRY + ROOM_ID * ids + members.weight) as u64
    }
}
