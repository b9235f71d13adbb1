//! What all strangers together may cost: anonymous callers, and servers that are not in the room.
//!
//! These are shared by [`Address`](crate::Address). Every connection and every signed request
//! counts as a stranger's until its caller has been authenticated.

use std::time::Duration;

use crate::{Budget, KIB, MIB, Quota, Rate};

/// Open connections, each of which keeps up to about 50 KiB. There is room for all 2,400 servers
/// of a large room to fetch our key at once. The longest idle are the first to be closed.
pub const CONNECTIONS: Budget = Budget::shared("stranger_connections", 2560);

/// Bytes of requests that are still arriving, or whose signature has not been checked yet. There
/// is room for a transaction of the largest size, or for a thousand full ones of the usual size.
pub const UNAUTHENTICATED_BYTES: Budget = Budget::shared("unauthenticated_bytes", 32 * MIB);

/// The same for transactions that are too large for memory, until they have been taken.
pub const UNAUTHENTICATED_FILE_BYTES: Budget =
    Budget::shared("unauthenticated_file_bytes", crate::sizes::TRANSACTION_IN_A_FILE);

/// Bytes of requests that are being handled. The share holds 50 events and 100 EDUs of 64 KiB.
pub const REQUEST_BYTES: Quota =
    Quota { name: "stranger_request_bytes", each: 14 * MIB, light: 128 * KIB, total: 28 * MIB };

/// Bytes of answers that their callers have not read yet.
pub const UNREAD_BYTES: Budget = Budget::shared("stranger_unread_bytes", 24 * MIB);

/// Bytes of events that are pushed into a room by servers that are not in it. An honest one is a
/// newcomer whose join has not reached us yet, or has just been put out, and sends only a few.
pub const PUSHED_BYTES: Rate = Rate {
    quota: Quota { name: "stranger_pushed_bytes", each: 8 * MIB, light: 64 * KIB, total: 32 * MIB },
    period: Duration::from_hours(1),
};

/// Bytes of one room's events that we fetch from strangers, to complete what they have pushed.
pub const FETCHED_BYTES: Rate =
    Rate::each("stranger_fetched_bytes", 8 * MIB, Duration::from_hours(1));

/// Each room's events from strangers that wait for others, weighed as for
/// [members](crate::members::PENDING). All strangers count as one holder. Pushes may fill the
/// share, which has room for a storm of newcomers, and what we fetch for them may fill the total.
pub const PENDING: Quota = Quota { name: "stranger_pending", each: 1024, light: 1024, total: 4096 };

/// Events from strangers that wait on disk for a key, and likewise for their content. All strangers
/// count as one holder, with room for two transactions.
pub const AWAITING_KEYS: Quota =
    Quota { name: "stranger_awaiting_keys", each: 100, light: 100, total: 100 };
pub const AWAITING_CONTENT: Quota = Quota { name: "stranger_awaiting_content", ..AWAITING_KEYS };

/// When strangers have used up their share, a short transaction waits this long for its sender's
/// join to reach us, and is then taken as a member's.
pub const WAIT_FOR_JOIN: Duration = Duration::from_secs(2);
pub const WAITING_TRANSACTION_BYTES: usize = 16 * KIB;
/// Meanwhile its sender may give us this much of its ancestors, which counts as [`PUSHED_BYTES`].
pub const ANCESTORS_BYTES: usize = 32 * KIB;
/// And this much for each of a few auth events.
pub const AUTH_EVENT_BYTES: usize = 8 * KIB;

/// Profiles and aliases that we are looking up on other servers for anonymous clients.
pub const REMOTE_LOOKUPS: Budget = Budget::shared("stranger_remote_lookups", 16);

/// Questions that we are putting to application services on somebody's behalf: about an alias or a
/// user that does not exist, or about another network. Users and peers share it with strangers.
pub const APPSERVICE_QUERIES: Budget = Budget::shared("appservice_queries", 64);

/// Those questions, unless they are our own users'. A bridge may create a room or an account for each.
pub const APPSERVICE_QUERY_RATE: Rate = Rate {
    quota: Quota { name: "appservice_query_rate", each: 100, light: 10, total: 1000 },
    period: Duration::from_hours(1),
};

/// Questions to third servers on whether an invite still stands. The inviter's server has named those, and pays.
pub const INVITE_INQUIRIES: Rate = Rate {
    quota: Quota { name: "invite_inquiries", each: 200, light: 40, total: 2000 },
    period: Duration::from_hours(1),
};

/// Registrations, and anything else at which a stranger could guess a secret.
pub const REGISTRATIONS: Rate = Rate::each("registrations", 30, Duration::from_secs(150));

/// Emails that somebody has us send. Anybody may ask for one to any address.
pub const EMAILS: Rate = Rate {
    quota: Quota { name: "emails", each: 20, light: 3, total: 400 },
    period: Duration::from_hours(1),
};
pub const EMAILS_TO_AN_ADDRESS: Rate =
    Rate::each("emails_to_an_address", 5, Duration::from_hours(1));

/// Logins from one address.
pub const LOGINS: Rate = Rate::each("logins", 10, Duration::from_secs(50));

/// Returns from a provider of single sign-on, each of which makes us ask the provider.
pub const SIGN_ONS: Rate = Rate {
    quota: Quota { name: "sign_ons", each: 30, light: 3, total: 1000 },
    period: Duration::from_mins(1),
};

/// Logins that are begun on another device than the browser's. Each is kept in memory for ten minutes,
/// in up to 5 KiB.
pub const DEVICE_LOGINS: Rate = Rate {
    quota: Quota { name: "device_logins", each: 60, light: 6, total: 1000 },
    period: Duration::from_mins(10),
};

/// Logins to one account, so that guesses at its password cannot be spread over many addresses.
/// Each account has this twice: for addresses within [`FIRST_LOGINS`], and for all others. So a few
/// addresses that keep guessing use up only the second, and its owner can still log in.
pub const LOGINS_TO_ACCOUNT: Rate = Rate::each("logins_to_account", 20, Duration::from_mins(1));

/// As many attempts as a person makes at one account from one address.
pub const FIRST_LOGINS: Rate = Rate::each("first_logins", 5, Duration::from_hours(1));

/// Joins and knocks through us, each of which costs a large answer and a broadcast to the room.
/// One address has room for two storms of 50 joiners in a minute.
pub const JOINS: Rate = Rate {
    quota: Quota { name: "joins", each: 100, light: 5, total: 1000 },
    period: Duration::from_mins(1),
};

/// Joins and knocks that succeed in one room, so that a flood there leaves the others their share.
pub const JOINS_TO_ROOM: Rate = Rate::each("joins_to_room", 200, Duration::from_mins(1));

/// An address's first join to a room is an *arrival*, which counts against neither of those while
/// there is room here. So a server can enter all the rooms of a space, and all the servers of a room
/// can follow its upgrade. An address gains one join for each room, in an hour.
pub const ARRIVALS: Rate = Rate {
    quota: Quota { name: "arrivals", each: 256, light: 5, total: 2400 },
    period: Duration::from_hours(1),
};
pub const ARRIVALS_IN_ROOM: Rate = Rate::each("arrivals_in_room", 1, ARRIVALS.period);

/// Invites for our users. Somebody may invite some dozens of them at once.
pub const INVITES: Rate = Rate {
    quota: Quota { name: "invites", each: 100, light: 5, total: 1000 },
    period: Duration::from_mins(10),
};

/// Invites for one of our users from one server, and from all strangers.
pub const INVITES_FROM_A_SERVER: Rate =
    Rate::each("invites_from_a_server", 10, Duration::from_mins(30));
pub const INVITES_TO_A_USER: Rate = Rate::each("invites_to_a_user", 30, Duration::from_mins(30));

/// Invites to one room from one server that a user is told of, by whatever way they have come.
pub const SHOWN_INVITES: Rate = Rate::each("shown_invites", 10, Duration::from_mins(10));

/// Bytes of the invites that one of our users has not answered, by the server that sent them. They
/// are all in that user's first sync. An invite with its preview usually has about 3 KiB.
pub const OPEN_INVITE_BYTES: Quota =
    Quota { name: "open_invite_bytes", each: MIB, light: 16 * KIB, total: 8 * MIB };

/// Requests to servers for their keys that are under way, each of which takes a socket for up to
/// 15 s. Our own rooms share it with the strangers, so that they always get their part.
pub const KEY_REQUESTS: Budget = Budget::shared("key_requests", 2048);

/// Keys that we fetch because somebody asked us for them as a notary. Beyond this, a query is
/// answered from the keys that we hold.
pub const NOTARY_FETCHES: Rate = Rate {
    quota: Quota { name: "notary_fetches", each: 256, light: 16, total: 512 },
    period: Duration::from_secs(15),
};

/// Memory for the keys of servers that are in none of our rooms. It holds those of about 4,000
/// ordinary servers. They are never written to the disk.
pub const CACHED_KEY_BYTES: usize = 8 * MIB;

/// Registrations that wait for their second step: several thousand. One that is pushed out must
/// start again.
pub const REGISTRATION_BYTES: u64 = 4 * MIB as u64;
