//! What it may cost to browse a space or to look for a user.

use std::time::Duration;

use crate::MIB;

/// How many of the servers named in a link are asked about its room, one after another.
pub const SERVERS_ASKED: usize = 3;

/// How long each of them has to answer. Somebody is waiting, and the next may know as well.
pub const SUMMARY_TIMEOUT: Duration = Duration::from_secs(8);

/// For so long nobody waits again for a server that has not answered.
pub const SILENCE_REMEMBERED: Duration = Duration::from_mins(1);

/// How many such servers are remembered.
pub const SILENT_SERVERS: usize = 1000;

/// The most rooms in a page of a space, and the most children summarized for another server.
pub const PAGE_ROOMS: usize = 50;

/// After this, a page of a space is sent with the rooms that it has, and the next page goes on.
pub const PAGE_TIME: Duration = Duration::from_secs(5);

/// A page of a space ends once it has this size. Each of its rooms may have megabytes of children.
pub const PAGE_BYTES: usize = 4 * MIB;

/// More rooms than one join rule has space to allow. Each costs a look at the asker's membership.
pub const ALLOWED_ROOMS: usize = 1600;

/// The rooms that one walk through a space keeps track of. Any more are left out, and their
/// space is flagged.
pub const WALK_ROOMS: usize = 20_000;

/// Memory for the walks whose next page has not been asked for yet.
pub const WALKS_BYTES: usize = 16 * MIB;

/// The most users in the answer to a search.
pub const FOUND_USERS: usize = 100;

/// Memory for the names of the members of rooms that have been searched. A member takes about 50 bytes.
pub const NAMES_BYTES: u64 = 48 * MIB as u64;

/// Member events that one search reads before it passes over rooms whose names are not in memory.
pub const MEMBERS_READ: usize = 250_000;

/// Memory for the summaries of the rooms in the public directory and in spaces. One takes about 700 bytes.
pub const SUMMARIES_BYTES: u64 = 16 * MIB as u64;
