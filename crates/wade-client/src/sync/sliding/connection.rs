//! What one of a device's sliding syncs has been sent.
//!
//! This is in memory, and its rooms are [saved](super::saved) too. `pos` carries an ordinary sync token as well, so when a connection is
//! forgotten its rooms are sent afresh, marked `initial`, and everything else goes on from the token:
//! no device list change is missed, no withdrawal, and no room that the user has left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize, Serializer};
use wade_http::{MatrixError, Result};
use wade_poll::{Poller, UserRoom};
use wade_store::{
    Store, StreamPosition,
    change_index::{Cursor, Kind},
};

use super::{Context, request::Request, saved};
use crate::{reading::Token, sync::sent_members::SentMembers};

/// Enough for 2,000 devices that each follow a hundred rooms.
const BYTES_IN_ALL: u64 = 128 << 20;

pub(super) struct Pos {
    pub connection: u64,
    /// As in [`Connection`].
    pub saved: Option<u64>,
    /// The earliest in [`Connection::untold`], which thus outlasts the connection.
    pub untold_after: Option<StreamPosition>,
    pub token: Token,
}

/// What a client's [`Pos`] says beside its token.
#[derive(Clone, Copy)]
pub(super) struct Resumed {
    connection: u64,
    pub saved: Option<u64>,
    untold_after: Option<StreamPosition>,
}

impl Pos {
    pub(super) fn parse(text: &str, store: &Store) -> Result<(Resumed, Cursor)> {
        let parse = || {
            let (connection, token) = text.split_once('.')?;
            let cursor = Token::parse(Some(token), store).ok()??.cursor().ok()?;
            let (connection, untold_after) = match connection.split_once('-') {
                Some((id, position)) => (id, Some(StreamPosition(position.parse().ok()?))),
                None => (connection, None),
            };
            let (connection, saved) = match connection.split_once('_') {
                Some((id, saved)) => (id, Some(saved.parse::<i64>().ok()?.try_into().ok()?)),
                None => (connection, None),
            };
            let resumed = Resumed { connection: connection.parse().ok()?, saved, untold_after };
            let is_past =
                untold_after <= Some(cursor.position) && cursor.position <= store.position();
            is_past.then_some((resumed, cursor))
        };
        parse().ok_or_else(|| MatrixError::bad_request("M_UNKNOWN_POS", "Sync again without `pos`"))
    }
}

impl Serialize for Pos {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let untold = self.untold_after.map(|after| format!("-{}", after.0)).unwrap_or_default();
        let saved = self.saved.map(|id| format!("_{id}")).unwrap_or_default();
        let Self { connection, token, .. } = self;
        serializer.collect_str(&format_args!("{connection}{saved}{untold}.{token}"))
    }
}

/// What the client has after one answer. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Connection {
    /// Drawn anew for each answer.
    pub id: u64,
    /// The ID under which its rooms are [saved](super::saved).
    pub saved: Option<u64>,
    /// The fingerprint of the request that it answered, if it did so in full.
    pub asked: Option<u64>,
    /// The `pos` from which it was resumed without its rooms.
    pub forgotten_at: Option<StreamPosition>,
    /// The joined rooms with withdrawals that the client has synced past, and where it did so.
    pub untold: BTreeMap<OwnedRoomId, StreamPosition>,
    /// For its first answer after it was forgotten: any room may have such withdrawals after this.
    any_untold_after: Option<StreamPosition>,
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

impl Connection {
    /// Where the withdrawals begin that the client is owed in a joined room, if there are any.
    pub(super) fn untold_after(
        &self,
        room: &UserRoom,
        context: &Context,
    ) -> wade_rooms::Result<Option<StreamPosition>> {
        let (Some(since), Some(graph)) = (context.since, room.joined()) else { return Ok(None) };
        let (id, snapshot) = (&room.record.room_id, context.snapshot);
        if let Some(&after) = self.untold.get(id) {
            return Ok(Some(after));
        }
        let has_changed = snapshot.changed.in_room(id).has(Kind::Events);
        let after = self.any_untold_after.or(has_changed.then_some(since.position));
        let may_have_room = |_: &_| self.rooms.contains_key(id) || self.forgotten_at.is_some();
        let Some(after) = after.filter(may_have_room) else { return Ok(None) };
        Ok((!graph.view().withdrawn(after, snapshot.now.position)?.is_empty()).then_some(after))
    }

    /// Notes the withdrawals in the rooms that this answer does not bring up to date.
    pub(super) fn note_untold(
        &mut self,
        context: &Context,
        is_up_to_date: impl Fn(&RoomId) -> bool,
    ) -> wade_rooms::Result<()> {
        let mut untold = BTreeMap::new();
        for (id, room) in context.snapshot.rooms.by_id.iter().filter(|(id, _)| !is_up_to_date(id)) {
            untold.extend(self.untold_after(room, context)?.map(|after| (id.clone(), after)));
        }
        (self.untold, self.any_untold_after) = (untold, None);
        Ok(())
    }

    pub(super) fn pos(&self, token: Token) -> Pos {
        Pos {
            connection: self.id,
            saved: self.saved,
            untold_after: self.untold.values().min().copied(),
            token,
        }
    }
}

pub(super) type Followed = Arc<BTreeSet<OwnedRoomId>>;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct SentRoom {
    /// Where the room dropped out of the window, or began to be held back. `None` while it is up to date.
    pub until: Option<StreamPosition>,
    /// Where it was before an answer that ended at a departure, and kept the user's membership back.
    pub owed_after: Option<StreamPosition>,
    /// The fingerprint of its `required_state`.
    pub required_state: u64,
    pub timeline_limit: u64,
    /// Whether the extension for them was on.
    pub has_sticky_events: bool,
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
    pub(super) async fn recall(
        &self,
        parts: (&Store, &Poller),
        request: &Arc<Request>,
    ) -> Result<Connection> {
        let Some((resumed, since)) = request.pos else { return Ok(Connection::default()) };
        let mut known = self.0.get(&key(request)).into_iter().flatten();
        if let Some(connection) = known.find(|connection| connection.id == resumed.connection) {
            return Ok(connection);
        }
        let forgotten = || Connection {
            forgotten_at: Some(since.position),
            any_untold_after: resumed.untold_after,
            ..<_>::default()
        };
        Ok(saved::load(parts, request).await?.unwrap_or_else(forgotten))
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
