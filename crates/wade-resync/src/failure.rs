//! Why something that we asked of other servers came to nothing.

use std::{fmt, io, time::Duration};

use http::StatusCode;
use ruma::{OwnedServerName, ServerName, api::error::ErrorCode};
use wade_graph::UnsupportedVersion;
use wade_http::MatrixError;
use wade_net::Refusal;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Another server may do better.
    #[error("{0}: {1}")]
    Peer(OwnedServerName, wade_net::Error),
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
    #[error("no server in that room is known")]
    NoServers,
    /// Not a refusal: ask again once it has caught up.
    #[error("the resident has yet to catch up with the room")]
    Behind,
    #[error(transparent)]
    Room(#[from] wade_rooms::Error),
}

impl Failure {
    /// For `map_err` on a request to `server`.
    pub fn at(server: &ServerName) -> impl FnOnce(wade_net::Error) -> Self {
        move |error| Self::Peer(server.to_owned(), error)
    }

    pub fn bad_answer(server: &ServerName, why: impl fmt::Display) -> Self {
        Self::at(server)(wade_net::Error::BadAnswer(why.to_string()))
    }

    /// The status of the peer's own refusal, which may only mean "not now".
    pub fn status(&self) -> Option<StatusCode> {
        self.refusal().map(|refusal| refusal.status)
    }

    /// See [`wade_net::Error::denial`].
    pub fn denial(&self) -> Option<StatusCode> {
        self.of_peer()?.denial()
    }

    /// See [`wade_net::Error::refusal`].
    pub fn refusal(&self) -> Option<&Refusal> {
        self.of_peer()?.refusal()
    }

    /// See [`wade_net::Error::anybodys_refusal`].
    pub fn anybodys_refusal(&self) -> Option<&Refusal> {
        self.of_peer()?.anybodys_refusal()
    }

    fn of_peer(&self) -> Option<&wade_net::Error> {
        match self {
            Self::Peer(_, error) => Some(error),
            _ => None,
        }
    }
}

impl From<wade_store::Error> for Failure {
    fn from(error: wade_store::Error) -> Self {
        Self::Room(error.into())
    }
}

/// Answers are spooled to the disk that the store is on.
impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull => wade_store::Error::Full.into(),
            _ => wade_store::Error::Failed(error.to_string()).into(),
        }
    }
}

/// Why a user's request of another server failed.
#[derive(Debug, thiserror::Error)]
pub enum RemoteError {
    /// What the other servers said or did, ready for the client.
    #[error(transparent)]
    Peer(MatrixError),
    #[error(transparent)]
    Room(#[from] wade_rooms::Error),
}

impl From<RemoteError> for MatrixError {
    fn from(error: RemoteError) -> Self {
        match error {
            RemoteError::Peer(error) => error,
            RemoteError::Room(error) => error.into(),
        }
    }
}

impl From<Failure> for RemoteError {
    fn from(failure: Failure) -> Self {
        Self::Peer(match failure {
            Failure::Room(error) => return Self::Room(error),
            Failure::Peer(ref server, ref error) => {
                let passed_on = error.refusal().and_then(|refusal| pass_on(server, refusal));
                passed_on.unwrap_or_else(|| {
                    MatrixError::new(
                        StatusCode::BAD_GATEWAY,
                        ErrorCode::Unknown,
                        error.for_caller(server),
                    )
                    .with_message_for_admins(&failure)
                })
            }
            Failure::UnsupportedVersion(error) => {
                MatrixError::bad_request(ErrorCode::UnsupportedRoomVersion, error)
            }
            Failure::NoServers => MatrixError::not_found(failure),
            Failure::Behind => {
                MatrixError::new(StatusCode::SERVICE_UNAVAILABLE, ErrorCode::Unknown, failure)
                    .with_retry_after(Duration::from_secs(2))
            }
        })
    }
}

/// The codes that say something of a request, and nothing of the session or the account behind it.
/// A client logs out on `M_UNKNOWN_TOKEN` whatever the status, and deletes its encryption keys.
const PASSED_ON: [&str; 13] = [
    "M_BAD_ALIAS",
    "M_BAD_JSON",
    "M_BAD_STATE",
    "M_FORBIDDEN",
    "M_INCOMPATIBLE_ROOM_VERSION",
    "M_INVALID_PARAM",
    "M_INVITE_BLOCKED",
    "M_NOT_FOUND",
    "M_TOO_LARGE",
    "M_UNABLE_TO_AUTHORISE_JOIN",
    "M_UNABLE_TO_GRANT_JOIN",
    "M_UNRECOGNIZED",
    "M_UNSUPPORTED_ROOM_VERSION",
];

/// A peer's refusal, if it is one that a client can act on. A 401 would log the client out.
fn pass_on(server: &ServerName, refusal: &Refusal) -> Option<MatrixError> {
    let Refusal { status, errcode, message, retry_after, body } = refusal;
    if *status == StatusCode::TOO_MANY_REQUESTS {
        return Some(MatrixError::limit_exceeded(retry_after.unwrap_or_default()));
    }
    let errcode =
        errcode.as_deref().filter(|_| matches!(status.as_u16(), 400 | 403 | 404 | 413))?;
    let message = format!("{server} says: {}", message.as_deref().unwrap_or(errcode));
    let errcode = if PASSED_ON.contains(&errcode) { errcode } else { "M_UNKNOWN" };
    let error = MatrixError::new(*status, errcode, message);
    let fields: serde_json::Value = serde_json::from_slice(body).ok()?;
    Some(match fields["room_version"].as_str() {
        Some(version) => error.with_field("room_version", version),
        None => error,
    })
}
