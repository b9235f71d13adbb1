//! Which of a user's requests count towards their [share of the disk](wade_limits::disk::Writers).

use http::Method;
use wade_http::{Incoming, is_read_only};
use wade_limits::disk::BYTES_BESIDE_A_REQUEST;

/// About how much `request` can store, beside the events that it makes, which their rooms count.
/// `None` if it adds nothing that lasts, so that a user who is over their share may still make it.
pub(crate) fn cost(request: &Incoming) -> Option<usize> {
    let (method, path) = (request.http().method(), request.http().uri().path());
    let is_free = is_read_only(method, path)
        || method == Method::DELETE
        // Uploads have a share of their own.
        || path.starts_with("/_matrix/media/")
        || matches!(
            Vec::from_iter(path.split('/').skip(4))[..],
            ["search" | "publicRooms" | "user_directory" | "presence", ..]
                | ["logout" | "delete_devices" | "account", ..]
                | ["keys", "query" | "claim"]
                | ["user", _, "openid", _]
                // A new filter is charged where it is saved.
                | ["user", _, "filter"]
                | ["delayed_events", ..]
                | ["org.matrix.msc4140", "delayed_events", ..]
                | ["rooms", _, "typing" | "read_markers" | "forget", ..]
        );
    (!is_free).then(|| BYTES_BESIDE_A_REQUEST + path.len() + request.http().body().len())
}
