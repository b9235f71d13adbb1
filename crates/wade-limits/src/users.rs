//! What one of our own users may cost. The operator chose to let them in, so they have no totals
//! but that of the [disk](crate::disk).

use std::time::Duration;

use crate::{Budget, MIB, Quota, Rate};

/// Open connections. A device keeps about half a dozen.
pub const CONNECTIONS: Budget = Budget { name: "user_connections", each: 512, total: usize::MAX };

/// Bytes of requests that are still arriving.
pub const ARRIVING_BYTES: Budget =
    Budget { name: "user_arriving_bytes", each: 16 * MIB, total: usize::MAX };

/// Bytes of requests that are being handled.
pub const REQUEST_BYTES: Quota =
    Quota { name: "user_request_bytes", each: 16 * MIB, light: 16 * MIB, total: usize::MAX };

/// The messages that are waiting to be sent in one room. Half of the places are for users who have few waiting.
pub const WAITING_SENDS: Quota =
    Quota { name: "user_waiting_sends", each: 512, light: 2, total: 1024 };

/// Requests that change something.
pub const CHANGES: Rate = Rate::each("user_changes", 100, Duration::from_secs(10));

/// Invites. There is room for a whole team at once.
pub const INVITES: Rate = Rate::each("user_invites", 100, Duration::from_mins(10));

/// Upgrades that we follow for a user. A room's admin could lead them from room to room without end.
pub const FOLLOWED_UPGRADES: Rate =
    Rate::each("followed_upgrades", 256, Duration::from_hours(7 * 24));

/// Profiles and aliases that we are looking up on other servers. A client that opens a list of
/// mentions asks for a screenful at once.
pub const REMOTE_LOOKUPS: Budget =
    Budget { name: "user_remote_lookups", each: 128, total: usize::MAX };

/// Attempts to confirm an action with the password, by somebody who may have stolen a session.
pub const PASSWORD_CHECKS: Rate = Rate::each("password_checks", 30, Duration::from_mins(1));

/// Devices. A login beyond this ends the session that has been unused for longest, of those with no
/// keys and no messages, or else is refused. Scripts that log in for each run would otherwise make
/// everybody encrypt for thousands of dead devices.
pub const DEVICES: usize = 500;

/// Events that wait to be sent, and the longest that one may. A call takes one for each device.
pub const SCHEDULED_EVENTS: usize = 100;
pub const LONGEST_DELAY_MS: u64 = 24 * 3_600_000;
/// Delayed events whose outcome can still be looked up.
pub const FINALISED_EVENTS: u32 = 200;

/// Email addresses.
pub const EMAIL_ADDRESSES: usize = 10;

/// Rooms put into the public directory. Every search of it reads the state of every room in it.
pub const PUBLISHED_ROOMS: u64 = 200;

/// Reports that wait for the operator, from one user.
pub const REPORTS: u64 = 1000;

/// The reason that is given for a report.
pub const REPORT_REASON_BYTES: usize = 8192;

/// Searches of messages or of users that are running or waiting. A newer one displaces an older.
pub const SEARCHES: Budget = Budget { name: "user_searches", each: 4, total: usize::MAX };
