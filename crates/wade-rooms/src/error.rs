//! Why a room did not do what was asked. Each case calls for a different response.

use ruma::OwnedEventId;
use wade_graph::{Malformed, Unauthorized};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Unauthorized(#[from] Unauthorized),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The request makes no sense for this room.
    #[error("{0}")]
    Invalid(String),
    /// Not a refusal: ask again once the room has full state.
    #[error("this needs the room's full state, which has not arrived yet")]
    PartialState,
    /// Not a refusal: ask again once the room has that event.
    #[error("the room does not have {0}")]
    Lacks(OwnedEventId),
    /// Not a refusal: ask again once the room has got back the events that it has lost.
    #[error("this server has lost events, and is still catching up with the room")]
    CatchingUp,
    /// Not a refusal: ask again once the room has taken in its [backlog](crate::Backlog).
    #[error("this server is behind the others in the room, and is still catching up")]
    Behind,
    /// Asking again would undo what the sender has not seen.
    #[error("what this would replace has changed while the request waited; read it again")]
    Outdated,
    /// Not a refusal: ask again once the room has what it did while we were out of it.
    #[error(
        "this may have been redacted while the server was out of the room, which it is finding out"
    )]
    UnfetchedAbsence,
    /// Not a refusal: ask again once a kick, a ban or a stricter setting has its verdict (ruling 37).
    #[error("the room may no longer allow this, which this server is finding out")]
    Restricted,
    /// Not a refusal: ask again once the clock has been corrected, or has caught up.
    #[error("this server's clock is over a day behind the event that this would replace")]
    ClockWentBack,
    /// Too many of this server's events are pending already. None of these was taken.
    #[error("too many events are waiting for others")]
    Busy,
    /// The room's policy server has not signed the event, so it was not sent.
    #[error("{}", .0.message)]
    Policy(PolicyRefusal),
    /// Nothing is acknowledged.
    #[error(transparent)]
    Store(#[from] wade_store::Error),
}

impl Error {
    pub(crate) fn invalid(why: impl ToString) -> Self {
        Self::Invalid(why.to_string())
    }
}

/// Why a policy server gave no signature, as the sender is to be told.
#[derive(Clone, Debug)]
pub struct PolicyRefusal {
    pub status: u16,
    pub errcode: String,
    pub message: String,
}
