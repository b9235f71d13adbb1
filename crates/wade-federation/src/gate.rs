//! Which servers may do what with a room, and how a refusal reads.

use std::time::Duration;

use http::StatusCode;
use ruma::{EventId, OwnedEventId, RoomId, ServerName};
use tokio::time;
use wade_http::MatrixError;
use wade_rooms::{Access, Error, Removal, Room, Rooms, View};

/// Unstable, but the only one that Synapse sends and expects.
const PARTIAL_STATE: &str = "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE";

/// How long a newcomer's first request waits for its join to reach us.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

/// How long somebody who wants to be let in waits for us to catch up, before they are sent elsewhere.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Whatever stops a request, on its way to being a [`MatrixError`].
pub(crate) struct Denial(MatrixError);

pub(crate) type Result<T, E = Denial> = std::result::Result<T, E>;

impl From<Denial> for MatrixError {
    fn from(denial: Denial) -> Self {
        denial.0
    }
}

impl From<MatrixError> for Denial {
    fn from(error: MatrixError) -> Self {
        Self(error)
    }
}

impl From<wade_store::Error> for Denial {
    fn from(error: wade_store::Error) -> Self {
        Self(MatrixError::internal(error))
    }
}

impl From<Error> for Denial {
    fn from(error: Error) -> Self {
        Self(match error {
            Error::Unauthorized(_) | Error::Lacks(_) => MatrixError::forbidden(error),
            Error::Malformed(_) | Error::Invalid(_) => MatrixError::bad_json(error),
            Error::PartialState => MatrixError::new(StatusCode::FORBIDDEN, PARTIAL_STATE, error),
            Error::Busy | Error::CatchingUp => {
                MatrixError::limit_exceeded(std::time::Duration::from_secs(1))
            }
            Error::Policy(_)
            | Error::Behind
            | Error::Outdated
            | Error::Restricted
            | Error::ClockWentBack
            | Error::UnfetchedAbsence => error.into(),
            Error::Store(error) => MatrixError::internal(error),
        })
    }
}

/// Waits a while for `server` to enter the room, since its request may have overtaken its join.
pub(crate) async fn await_join_of(rooms: &Rooms, room: &RoomId, server: &ServerName) {
    if let Some(room) = rooms.get(room) {
        let is_in = room.until(|status| status.destinations.contains(server));
        time::timeout(JOIN_TIMEOUT, is_in).await.ok();
    }
}

/// Runs `read` for a server that is in the room.
pub(crate) async fn read_as_member<T: Send + 'static>(
    rooms: &Rooms,
    room: &RoomId,
    server: &ServerName,
    read: impl FnOnce(&View, &ServerName) -> Result<T> + Send + 'static,
) -> Result<T> {
    let read = move |view: &View, server: &ServerName| match view.access(server)? {
        Access::Member => read(view, server),
        access => Err(refusal(view, &access)),
    };
    read_as_anyone(rooms, room, server, read).await
}

/// Admits a server that another has vouched for, unless we know of anything against it.
pub(crate) async fn admit_unless_out(
    rooms: &Rooms,
    room: &RoomId,
    server: &ServerName,
) -> Result<()> {
    let admit = |view: &View, server: &ServerName| match view.access(server)? {
        Access::Member => Ok(()),
        Access::Outsider if view.acl_allows(server)? => Ok(()),
        access => Err(refusal(view, &access)),
    };
    read_as_anyone(rooms, room, server, admit).await
}

/// Runs `read` for a server that is in the room, or with its removal for one that was.
pub(crate) async fn read_until_removal<T: Send + 'static>(
    rooms: &Rooms,
    room: &RoomId,
    server: &ServerName,
    read: impl FnOnce(&View, &ServerName, Option<Removal>) -> Result<T> + Send + 'static,
) -> Result<T> {
    let read = move |view: &View, server: &ServerName| match view.access(server)? {
        Access::Member | Access::Restricted => read(view, server, None),
        Access::Removed(removal) => read(view, server, Some(removal)),
        access => Err(refusal(view, &access)),
    };
    read_as_anyone(rooms, room, server, read).await
}

/// Runs `read` on `event`, for a server that is in the room or was when we stored that event.
pub(crate) async fn read_event<T: Send + 'static>(
    rooms: &Rooms,
    room: &RoomId,
    server: &ServerName,
    event: OwnedEventId,
    read: impl FnOnce(&View, &ServerName, &EventId) -> Result<T> + Send + 'static,
) -> Result<T> {
    record_request(rooms, room, server).await;
    let read = move |view: &View, server: &ServerName, removal: Option<Removal>| {
        check_covered(view, removal.as_ref(), &event)?;
        read(view, server, &event)
    };
    read_until_removal(rooms, room, server, read).await
}

/// See [`Room::record_request_from`]. The request is answered even if the disk is full.
pub(crate) async fn record_request(rooms: &Rooms, room: &RoomId, server: &ServerName) {
    if let Some(room) = rooms.get(room) {
        room.record_request_from(server).await.ok();
    }
}

/// To a removed server we say nothing about later events, not even whether we have them.
pub(crate) fn check_covered(view: &View, removal: Option<&Removal>, event: &EventId) -> Result<()> {
    match removal {
        Some(removal) if view.find(event)?.is_none_or(|it| !removal.covers(it.index)) => {
            Err(not_a_member())
        }
        _ => Ok(()),
    }
}

async fn read_as_anyone<T: Send + 'static>(
    rooms: &Rooms,
    room: &RoomId,
    server: &ServerName,
    read: impl FnOnce(&View, &ServerName) -> Result<T> + Send + 'static,
) -> Result<T> {
    // The same answer as for a room that we do have, so that strangers cannot probe for rooms.
    let (room, server) = (rooms.get(room).ok_or_else(not_a_member)?, server.to_owned());
    room.read(move |view| read(view, &server)).await
}

fn refusal(view: &View, access: &Access) -> Denial {
    match access {
        Access::Denied => banned(),
        Access::Restricted => Error::Restricted.into(),
        _ if view.status().state.is_partial() => Error::PartialState.into(),
        _ => not_a_member(),
    }
}

fn banned() -> Denial {
    MatrixError::forbidden("Your server is banned from the room").into()
}

pub(crate) fn not_a_member() -> Denial {
    MatrixError::forbidden("Your server is not in the room").into()
}

pub(crate) fn still_joining() -> Denial {
    MatrixError::not_found("This server is still joining the room").into()
}

/// Whether `room` has caught up after a start or a lost disk, or does so soon. Until then it may lack a ban.
pub(crate) async fn catches_up(room: &Room) -> bool {
    room.caught_up().await;
    time::timeout(CATCH_UP_TIMEOUT, room.until(|status| status.catching_up.is_none())).await.is_ok()
}

/// The 404 sends the applicant to their next resident.
pub(crate) async fn require_caught_up(room: &Room) -> Result<()> {
    if catches_up(room).await {
        Ok(())
    } else {
        Err(MatrixError::not_found("This server is still catching up with the room").into())
    }
}

/// A room that `server` may enter or leave through us. The 404 sends it to its next resident.
pub(crate) fn as_resident(rooms: &Rooms, room: &RoomId, server: &ServerName) -> Result<Room> {
    let room = rooms.get(room).filter(|room| room.status().local_members > 0);
    let room = room.ok_or_else(|| MatrixError::not_found("This server is not in the room"))?;
    if room.status().state.is_partial() {
        return Err(still_joining());
    }
    apply_acl(&room, server)?;
    Ok(room)
}

pub(crate) fn apply_acl(room: &Room, server: &ServerName) -> Result<()> {
    if room.watch().borrow().acl.allows(server) { Ok(()) } else { Err(banned()) }
}
