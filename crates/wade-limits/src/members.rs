//! What a server that shares a room with us may cost, and all such servers together.
//!
//! Anybody can join a public room under many names, so each share comes with a total.

use std::time::Duration;

use crate::{Budget, KIB, MIB, Quota, Rate};

/// Connections whose request is being handled. They are counted apart, so that none is closed for an idle one.
pub const BUSY_CONNECTIONS: Budget =
    Budget { name: "member_busy_connections", each: 256, total: 3072 };

/// The other open connections. A server keeps a few, and one more for each room that it gossips with us in.
/// Beyond this many, the server with the most loses the one that was idle longest.
pub const CONNECTIONS: Budget = Budget { name: "member_connections", each: 256, total: 3072 };

/// Bytes of requests that are being handled. The share holds one transaction of the largest size,
/// and a full transaction of ordinary events is light.
pub const REQUEST_BYTES: Quota =
    Quota { name: "member_request_bytes", each: 25 * MIB, light: 128 * KIB, total: 50 * MIB };

/// Bytes of answers that their callers have not read yet: two dozen pages of the largest size.
pub const UNREAD_BYTES: Budget = Budget::shared("member_unread_bytes", 48 * MIB);

/// Bytes of transactions that are on their way into one room: about half a second of its writer's
/// work, if the events are of the usual size. Beyond that, senders are told to wait.
pub const ARRIVING_IN_ROOM_BYTES: usize = 4 * MIB;

/// However full a room is, a server that has nothing else on its way in may bring this many bytes.
pub const ALWAYS_WELCOME_BYTES: usize = 4 * KIB;

/// One server's transactions on their way into one room. A sender has one in flight, and the rest
/// are for its retries and for repair.
pub const ARRIVING_TRANSACTIONS: usize = 4;

/// Each room's events that wait for others, by the server that gave them to us. An event weighs one
/// for each kibibyte that it has, and two for each missing event that it makes us look for. A unit
/// takes up to 4 KiB of memory. A share holds a minute of the busiest room. A change of state weighs
/// two more, or seven if it waits for the heads to be fewer, while its server is within this quota.
pub const PENDING: Quota =
    Quota { name: "member_pending", each: 20_000, light: 128, total: 100_000 };

/// Bytes of pushed events that wait on disk until their rooms have come near them, by the server that
/// pushed them. Half of the total is an hour of the busiest room. Beyond this they count as [`PENDING`].
pub const SPOOLED_BYTES: Quota =
    Quota { name: "member_spooled_bytes", each: 256 * MIB, light: MIB, total: 2048 * MIB };

/// Each room's pushed events that still wait, but only on disk, since the room has gone on without them.
/// Beyond this they stay in memory, and so go on counting as [`PENDING`].
pub const SHELVED: Quota = Quota { name: "member_shelved", ..PENDING };

/// Each room's fetched events that wait in memory, weighed likewise. Beyond the total, those of
/// whoever has most make way. When all rooms together are full, a room has only a share.
pub const FETCHED: Quota = Quota { name: "member_fetched", each: 2048, light: 128, total: 20_000 };

/// Bytes of one room's events that we fetch from one member. A gap may be endless, and is kept on
/// disk. This is two hours of the busiest room, and a longer gap comes from several servers.
pub const FETCHED_BYTES: Rate =
    Rate::each("member_fetched_bytes", 2000 * MIB, Duration::from_hours(2));

/// All rooms' pending events together, by room. One room that is full leaves a third of the first
/// half to the others, and however many are full, a light room has the second half.
pub const PENDING_IN_ALL_ROOMS: Quota =
    Quota { name: "pending_in_all_rooms", each: usize::MAX, light: 4096, total: 300_000 };

/// Each room's events that were taken beyond a quota of pending events, because nothing that they
/// cite is missing and others may be waiting for them. Nearly all of them pass straight through.
pub const PENDING_OVERDRAFT: Quota =
    Quota { name: "pending_overdraft", each: 4096, light: 64, total: 16_384 };

/// The events that we refuse from one member for want of quota, and whose ancestors we seek all the same.
pub const REFUSED_AND_SOUGHT: Rate = Rate::each("refused_and_sought", 16, Duration::from_mins(1));

/// The old events of one room whose states we seek because members ask for them. The rest are asked for again.
pub const OLD_STATES: Rate = Rate::each("old_states", 16, Duration::from_mins(1));

/// Bytes of one room's rejected events from one server, which has this once for its own and once
/// for those that it passes on. They are stored for good and shown to nobody.
/// There is no total, since anybody who has many members can fill a room with valid events.
pub const REJECTED_BYTES: Rate = Rate::each("rejected_bytes", 16 * MIB, Duration::from_hours(1));

/// The events that a room with full state stores because a server lists them in a state. A share is
/// enough for a gap with 30,000 changes of state. A witness pays only for those that we reject.
pub const LISTED_BYTES: Rate = Rate {
    quota: Quota { name: "listed_bytes", each: 32 * MIB, light: 2 * MIB, total: 256 * MIB },
    period: Duration::from_hours(1),
};

/// Events that wait on disk for a key, and likewise those whose content we are trying to recover.
/// Each has a task that goes on asking.
pub const AWAITING_KEYS: Quota =
    Quota { name: "awaiting_keys", each: 500, light: 50, total: 10_000 };
pub const AWAITING_CONTENT: Quota = Quota { name: "awaiting_content", ..AWAITING_KEYS };

/// Servers whose keys we begin to keep for good, each in up to 40 KiB of memory. A member can name
/// any number of them as signers. Beyond this their keys are only cached, as strangers' are, until
/// they are used again. There is room for all the servers of a very large room at once.
pub const KEPT_KEYS: Rate = Rate::each("kept_keys", 4096, Duration::from_hours(24));

/// Bytes of memory for all the keys that are kept, by server. An honest server's are light, and
/// those of some 27,000 fit.
pub const KEPT_KEY_BYTES: Quota =
    Quota { name: "kept_key_bytes", each: usize::MAX, light: 8 * KIB, total: 64 * MIB };

/// Further bytes for keys that a room uses once that rate or that total is spent, by room. So what one
/// room's members name does not keep another room's keys from being kept.
pub const KEPT_KEY_RESERVE: Quota =
    Quota { name: "kept_key_reserve", each: 8 * MIB, light: MIB, total: 32 * MIB };

/// Bytes of memory for what one room's witnesses have said of other servers' keys, which is kept for
/// good. It is by the member whose events we asked for. A join to a room of 10,000 servers needs a third.
pub const TESTIMONY_BYTES: Quota =
    Quota { name: "testimony_bytes", each: 32 * MIB, light: MIB, total: 64 * MIB };

/// Bytes of the answers to our own requests that are still arriving, by the server that was asked.
pub const ARRIVING_ANSWER_BYTES: Budget = Budget::shared("arriving_answer_bytes", 48 * MIB);

/// Requests for a room's missing events that go to servers other than the one that cited them, by
/// the server on whose word we ask. It may have invented the IDs, to have us flood the others.
pub const SEARCHES_ELSEWHERE: Rate = Rate {
    quota: Quota { name: "searches_elsewhere", each: 200, light: 20, total: 400 },
    period: Duration::from_secs(1),
};

/// How many streamed answers of one kind are written at once. Each takes a thread and its buffers,
/// and the rest wait their turn.
#[derive(Clone, Copy, Debug)]
pub struct Streams {
    pub name: &'static str,
    pub each_server: usize,
    pub each_room: usize,
    pub total: usize,
    /// While no turn is free, an answer is cut off once it has waited this long for its reader,
    /// beyond the time that the bytes so far would take at `slowest_bytes_per_second`.
    pub reader_timeout: Duration,
    pub slowest_bytes_per_second: u64,
}

/// Answers that do not grow with the members, such as the answer to a partial join. A user or a live
/// event is waiting for each, and an honest reader hardly ever keeps us waiting.
pub const SHORT_STREAMS: Streams = Streams {
    name: "short_streams",
    each_server: 3,
    each_room: 32,
    total: 64,
    reader_timeout: Duration::from_millis(500),
    slowest_bytes_per_second: 4 << 20,
};

/// Auth chains. A member can make one as long as it likes, so they do not share turns with joins.
pub const AUTH_CHAIN_STREAMS: Streams =
    Streams { name: "auth_chain_streams", each_room: 16, total: 32, ..SHORT_STREAMS };

/// Whole states. They share the uplink, so more of them at once would only make all of them late.
pub const STATE_STREAMS: Streams = Streams {
    name: "state_streams",
    each_server: 4,
    each_room: 16,
    total: 20,
    reader_timeout: Duration::from_secs(10),
    slowest_bytes_per_second: 64 << 10,
};

/// A room's unexpired sticky events, all of which are in a first sync. A caller has one or two.
pub const STICKY_EVENTS: usize = 512;
pub const STICKY_BYTES: usize = 2 * MIB;
