//! What a suspended user may still do (Client-Server API, "Account suspension").

use http::StatusCode;
use ruma::api::error::ErrorCode;
use wade_http::MatrixError;

/// Whether a suspended user may make a request to `path` that is not read-only. They may search,
/// look after their own account and withdraw. Whatever is not listed here is refused. The action on a
/// delayed event may be named in the body, so the scheduler refuses all but a cancellation.
/// Whose event a redaction names is checked when it is sent.
pub(crate) fn permits(path: &str) -> bool {
    let Some(versioned) = path.strip_prefix("/_matrix/client/") else { return false };
    matches!(
        Vec::from_iter(versioned.split('/').skip(1))[..],
        ["search" | "publicRooms" | "user_directory", ..]
            | ["logout" | "devices" | "delete_devices" | "pushers" | "pushrules", ..]
            | ["keys" | "room_keys" | "sendToDevice", ..]
            | ["delayed_events", ..]
            | ["org.matrix.msc4140", "delayed_events", ..]
            | ["account", "deactivate" | "password"]
            | ["user", _, "filter" | "account_data" | "rooms", ..]
            | ["rooms", _, "leave" | "forget" | "redact" | "receipt" | "read_markers", ..]
            | ["rooms", _, "send", "m.room.redaction", _]
    )
}

pub(crate) fn refusal() -> MatrixError {
    let why = "Your account is suspended";
    MatrixError::new(StatusCode::FORBIDDEN, ErrorCode::UserSuspended, why)
}
