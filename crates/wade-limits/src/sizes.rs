//! The largest request that a route takes, and the largest answer that we take from a peer.
//!
//! A route that names no limit gets its caller's, which is small. Requests are never decompressed.
//! An answer is held to its limit both as it arrives and after decompression.

use crate::{KIB, MIB};

/// The largest event that the specification allows, as canonical JSON.
const EVENT: usize = 64 * KIB;

/// A request's line and headers. Other homeservers and the usual proxies allow no more.
pub const REQUEST_HEAD: usize = 16 * KIB;

/// The body of a request from a caller who has not been authenticated yet.
pub const SMALL_REQUEST: usize = 64 * KIB;

/// The body of a user's request: an event with every character escaped, or a new room's state.
pub const USER_REQUEST: usize = MIB;

/// A request with one event in it, such as `send_join`. Its JSON need not be canonical, and an
/// invite comes with a preview of the room.
pub const EVENT_REQUEST: usize = 8 * EVENT;

/// What we keep of the preview that comes with an invite or a knock. It is a stranger's unchecked
/// word, and usually has seven short events.
pub const ROOM_PREVIEW: usize = 16 * KIB;

/// A query for the keys of every server in a large room, or for those of many users' devices.
pub const KEY_QUERY: usize = 512 * KIB;

/// A transaction. The specification does not bound an EDU, and an older Synapse puts all of one
/// `/sendToDevice` into one, sends a hundred of them after an outage, and never splits a transaction.
/// This holds room keys for about 16,000 devices.
pub const TRANSACTION: usize = 24 * MIB;

/// A longer one is taken from a file, in parts. This holds room keys for a third of a million devices.
pub const TRANSACTION_IN_A_FILE: usize = 512 * MIB;

/// The events that a server asks us to pass on as its delegate, and the peers that they are for.
pub const DELEGATIONS: usize = 200 * EVENT;

/// An answer with no events in it, such as a refusal.
pub const SMALL_ANSWER: usize = 64 * KIB;

/// An answer that may name every server in a large room, such as that for an alias.
pub const SERVER_LIST: usize = 256 * KIB;

/// An answer with one event or template in it, and perhaps a preview of the room.
pub const EVENT_ANSWER: usize = 8 * EVENT;

/// One event as a peer may write it, and an answer that has nothing else. Synapse's escapes make it
/// up to six times as long, and its `unsigned` may quote several more. Only the canonical size is judged.
pub const EVENT_AS_RECEIVED: usize = 32 * EVENT;

/// An answer with up to a hundred events of the largest size.
pub const PAGE_ANSWER: usize = 8 * MIB;

/// A page of a server's room directory.
pub const ROOM_LIST: usize = 2 * MIB;

/// The children of one space, as they are given out: about 20,000 ordinary ones. The protocol has no
/// pages there, so any more are left out, and the space is flagged.
pub const SPACE_CHILDREN: usize = 4 * MIB;

/// Another server is given summaries of a space's children until the answer has this size.
pub const SPACE_WITH_SUMMARIES: usize = MIB;

/// Another server's answer about a space. Synapse adds the children of fifty subspaces.
pub const SPACE_ANSWER: usize = 2 * SPACE_CHILDREN;

/// The devices and keys of some of a server's users, at about a kibibyte for each device.
pub const DEVICE_KEYS: usize = 8 * MIB;

/// One EDU. The specification sets no limit, and Synapse applies that of an event.
pub const EDU: usize = EVENT;

/// An answer from a provider of single sign-on: its metadata, its keys, or a person's claims.
pub const PROVIDER_ANSWER: usize = 256 * KIB;

/// A profile has up to 64 KiB as canonical JSON, and a peer may escape a byte of that as six.
pub const PROFILE: usize = 6 * 64 * KIB;
