//! What end-to-end encryption may make this server keep or do, for a user or for a peer.

use std::time::Duration;

use crate::{Budget, KIB, MIB, Quota, Rate, sizes};

/// A device key or a cross-signing key, with its signatures. Real ones have under 1 KiB, and each
/// device that signs a master key adds about 120 bytes.
pub const IDENTITY_KEY_BYTES: usize = 16 * KIB;
/// How deeply a key or a message is nested. Parsers give up at about 128 levels, and one such item
/// would make the whole answer around it unreadable.
pub const JSON_DEPTH: usize = 100;
/// A one-time or fallback key. Real ones have about 250 bytes.
pub const ONE_TIME_KEY_BYTES: usize = 4 * KIB;
/// Unclaimed one-time keys of one device. Clients keep about 50.
pub const ONE_TIME_KEYS: usize = 500;
/// Claimed keys of one device that are remembered: as many as its last upload can have had.
pub const CLAIMED_KEYS: u32 = ONE_TIME_KEYS as u32;
/// Algorithms for which one device has a fallback key. Only one is in use.
pub const FALLBACK_KEYS: usize = 8;
/// Other users whose master keys one user has signed.
pub const USER_SIGNATURES: u64 = 10_000;

/// Backups of one user. Clients use only the latest, and delete the others.
pub const BACKUPS: usize = 16;
/// One key in a backup. Real ones have about 800 bytes.
pub const BACKUP_ITEM_BYTES: usize = 4 * KIB;
/// Keys in all the backups of one user. Heavy users have about 100,000.
pub const BACKED_UP_KEYS: u32 = 500_000;

/// One message to a device. It must fit into an EDU, together with its address.
pub const TO_DEVICE_BYTES: usize = sizes::EDU - 2 * KIB;
/// The ID of another server's device. Synapse allows no more, and a message must fit into an EDU.
pub const DEVICE_ID_BYTES: usize = 512;
/// Devices that one request reaches. Clients send to a few hundred at a time.
pub const TO_DEVICE_RECIPIENTS: usize = 10_000;
/// What a message costs for each device, beside its length. One for all devices is stored once.
pub const TO_DEVICE_ROW_BYTES: usize = 128;
/// What one user, of this server or of a member, may send: about 20,000 room keys a minute. What waits has
/// no bound but the sender's [share of the disk](crate::disk), or an abandoned device would block all senders.
pub const TO_DEVICE_FROM_USERS: Rate =
    Rate::each("user_to_device_bytes", 32 * MIB, Duration::from_mins(1));
/// The same for all the users of a server that shares a room with us.
pub const TO_DEVICE_FROM_MEMBERS: Rate = Rate {
    quota: Quota { name: "member_to_device_bytes", each: 64 * MIB, light: MIB, total: 256 * MIB },
    period: Duration::from_mins(1),
};
/// What a member may send beyond those two. A Synapse that is refused sends nothing else meanwhile, so a
/// burst is stored, and only a flood that goes on is refused.
pub const TO_DEVICE_BURSTS: Rate = Rate {
    quota: Quota { name: "to_device_bursts", each: 128 * MIB, light: MIB, total: 512 * MIB },
    period: Duration::from_hours(24),
};
/// What a stranger may send, which is only for invitations. It pays for each device's copy.
pub const TO_DEVICE_FROM_STRANGERS: Rate = Rate {
    quota: Quota {
        name: "stranger_to_device_bytes",
        each: 8 * MIB,
        light: 64 * KIB,
        total: 32 * MIB,
    },
    period: Duration::from_mins(10),
};
/// What waits for one device from each user of a stranger, and from all of them. More is refused
/// until the device has synced, or the server shares a room with us.
pub const TO_DEVICE_WAITING_FROM_STRANGERS: Quota =
    Quota { name: "stranger_inbox_bytes", each: 4 * MIB, light: 64 * KIB, total: 16 * MIB };
/// What strangers may add beyond that, in an EDU that another device has room for. Otherwise a device
/// that never syncs would keep every later invitation's keys from its user's other devices.
pub const TO_DEVICE_OVERFLOW: Rate = Rate {
    quota: Quota { name: "stranger_inbox_overflow", each: MIB, light: 64 * KIB, total: 8 * MIB },
    period: Duration::from_hours(24),
};
/// The messages in one sync, as the specification recommends.
pub const TO_DEVICE_PER_SYNC: u32 = 100;
/// How many of a source's last message IDs are kept, to recognize a repeat. A server repeats only
/// its last transaction, which has at most 100.
pub const TO_DEVICE_IDS: u32 = 1000;
/// The same for a stranger, and for how many strangers. A further one is refused until another has
/// been silent for [`STRANGERS_IDS_LAST`], or until it shares a room with us.
pub const TO_DEVICE_IDS_OF_A_STRANGER: u32 = 200;
pub const STRANGERS_WITH_TO_DEVICE_IDS: u32 = 4096;
/// Four times the longest that Synapse waits by default before it repeats a transaction.
pub const STRANGERS_IDS_LAST: Duration = Duration::from_hours(30 * 24);

/// Strangers that are remembered to have one user's device list. They are the servers that ask
/// in the moment before their join reaches us.
pub const STRANGERS_PER_DEVICE_LIST: usize = 16;
/// Changes of device lists that a room in partial state keeps for users who may not be members.
/// Once it has so many, all its members count as changed when its state is full.
pub const CHANGES_OF_UNKNOWN_MEMBERS: usize = 1000;
/// The JSON of other servers' users' keys that is kept in memory: about 10,000 devices.
pub const REMOTE_KEYS_BYTES: u64 = 8 * MIB as u64;
/// How long those are used. It bounds the harm of a server that fails to tell us of a change.
pub const REMOTE_KEYS_LIFETIME: Duration = Duration::from_hours(1);
/// Devices for which a sync needs no query: more than a large server has online.
pub const DEVICES_REMEMBERED: usize = 20_000;

/// One-time keys of one device that all strangers together may claim. An invitation takes one.
/// Beyond that they get the fallback key, so that they cannot use up the keys meant for others.
pub const CLAIMS_BY_STRANGERS: Rate =
    Rate::each("one_time_keys_for_strangers", 10, Duration::from_hours(1));

/// Users in one query or claim. Clients ask about a few hundred at a time.
pub const USERS_PER_REQUEST: usize = 10_000;
/// The same for another server, whose client has asked about the users of all servers at once.
pub const USERS_PER_PEER_REQUEST: usize = 1000;
/// The same for a server that shares no room with us, and can only be sending an invitation.
pub const USERS_PER_STRANGER_REQUEST: usize = 100;
/// The answers that wait for the other servers of their query or claim: of one, and of all together.
/// The server that has sent the most loses its largest.
pub const ANSWERS_TO_ONE_REQUEST: Budget =
    Budget::shared("key_answer_bytes_of_a_request", 24 * MIB);
pub const ANSWERS: Budget = Budget::shared("key_answer_bytes", 48 * MIB);
/// The same again, but here the server loses that has sent the most for each user that it was asked
/// about. An answer stays while it has a place in either. Names are free, but a query has only so many users.
pub const LEAN_ANSWERS_TO_ONE_REQUEST: Budget =
    Budget::shared("lean_key_answer_bytes_of_a_request", 8 * MIB);
pub const LEAN_ANSWERS: Budget = Budget::shared("lean_key_answer_bytes", 16 * MIB);
/// Requests with more in answers than this read them one after another.
pub const SMALL_ANSWERS_BYTES: usize = 256 * KIB;
/// Users whose one-time keys one claim takes at once, in one commit. Their uploads wait meanwhile.
pub const CLAIMS_AT_ONCE: usize = 256;
/// Signed keys in one upload. Clients send one or two, and each may take a request and a commit.
pub const SIGNATURES_PER_REQUEST: usize = 50;
/// The time between one request's questions to one server and the next. A fixed number at once would
/// soon all be waiting for dead servers, and the rest would never be asked.
pub const ASKING_INTERVAL: Duration = Duration::from_millis(2);
/// Servers that share no room with us, and that one user has us ask for keys or send messages to.
pub const STRANGERS_CONTACTED: Rate =
    Rate::each("strangers_contacted", 100, Duration::from_mins(5));
/// How long other servers are waited for. The default is the specification's.
pub const DEFAULT_WAIT: Duration = Duration::from_secs(10);
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
