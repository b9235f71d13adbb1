//! What a server that shares a room with us may cost, and all such servers together.
//!
//! Anybody can join a public room under many names, so each share comes with a total.

use crate::{Budget, KIB, MIB, Quota};

/// Open connections. A server keeps a few, and one more for each room that it gossips with us in.
/// When more servers than this have called, the connections that were idle longest are closed.
pub const CONNECTIONS: Budget = Budget { name: "member_connections", each: 256, total: 3072 };

/// Bytes of requests that are being handled. The share holds one transaction of the largest size,
/// and a full transaction of ordinary events is light.
pub const REQUEST_BYTES: Quota =
    Quota { name: "member_request_bytes", each: 14 * MIB, light: 128 * KIB, total: 48 * MIB };

/// Bytes of answers that their callers have not read yet: two dozen pages of the largest size.
pub const UNREAD_BYTES: Budget = Budget::shared("member_unread_bytes", 48 * MIB);
