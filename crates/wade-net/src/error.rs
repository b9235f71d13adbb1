//! The ways in which a request fails, kept apart because each calls for a different response.

use std::{fmt, io, path::PathBuf, time::Duration};

use bytes::Bytes;
use http::{HeaderMap, StatusCode, header::RETRY_AFTER};
use ruma::ServerName;
use serde::Deserialize;

pub(crate) const TOO_LARGE: &str = "the body is too large";
pub(crate) const DENIED: &str = "this server's operator does not federate with it";
const INTERRUPTED: &str = "interrupted";

/// Why a request brought no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No connection could be made, or it broke.
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// The server may or may not have acted on the request.
    #[error("timed out")]
    TimedOut,
    /// The server itself answered with a status other than success.
    #[error("{0}")]
    Refused(Refusal),
    /// A status, even that of success, came without Matrix's body, so a proxy may have given it. The
    /// server counts as out of reach.
    #[error("status {} came without a Matrix body, perhaps from a proxy", .0.status.as_u16())]
    Bare(Refusal),
    /// The server claimed success, but its answer is malformed or too large.
    #[error("bad answer: {0}")]
    BadAnswer(String),
    /// The fault is ours: the request could not be encoded, or its answer not written down.
    #[error("local failure: {0}")]
    Local(#[source] io::Error),
}

impl Error {
    /// The server's own word, if it gave one.
    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// The status of the server's own refusal, unless that only means "not now". Whatever is given
    /// up, deleted or concluded for good must go by this.
    pub fn denial(&self) -> Option<StatusCode> {
        self.refusal().filter(|refusal| refusal.is_final()).map(|refusal| refusal.status)
    }

    /// The refusal, whether the server or a proxy gave it. It may decide how to ask again (later,
    /// for less, or at an older endpoint), and nothing else.
    pub fn anybodys_refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Refused(refusal) | Self::Bare(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// Whether the answer was larger than the caller allowed.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Self::BadAnswer(why) if why == TOO_LARGE)
    }

    /// Whether our name server failed, or a connection broke that had been made. Unlike a closed
    /// port or a name that does not exist, that is no sign that the server is down.
    pub fn is_interruption(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.starts_with(INTERRUPTED))
    }

    /// As much as may be said to whoever chose `server`. Why a connection failed goes to the log
    /// alone, since it would tell them what the name resolves to and which ports are open there.
    pub fn for_caller(&self, server: &ServerName) -> String {
        match self {
            Self::Refused(_) | Self::Bare(_) | Self::BadAnswer(_) => format!("{server}: {self}"),
            Self::Unreachable(why) if why == DENIED => format!("{server}: {why}"),
            Self::Unreachable(_) | Self::TimedOut | Self::Local(_) => {
                tracing::debug!("{server} could not be reached: {self}");
                format!("{server} could not be reached")
            }
        }
    }

    pub(crate) fn unreachable(cause: impl fmt::Display) -> Self {
        Self::Unreachable(cause.to_string())
    }

    pub(crate) fn interrupted(cause: impl fmt::Display) -> Self {
        Self::Unreachable(format!("{INTERRUPTED}: {cause}"))
    }

    pub fn bad_answer(cause: impl fmt::Display) -> Self {
        Self::BadAnswer(cause.to_string())
    }

    pub(crate) fn local(cause: impl fmt::Display) -> Self {
        Self::Local(io::Error::other(cause.to_string()))
    }
}

/// An answer that is no success.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub status: StatusCode,
    /// Absent when the body is not a Matrix error, as when a proxy answered.
    pub errcode: Option<Box<str>>,
    pub message: Option<Box<str>>,
    pub retry_after: Option<Duration>,
    pub body: Bytes,
}

impl Refusal {
    pub(crate) fn new(status: StatusCode, headers: &HeaderMap, body: Bytes) -> Self {
        #[derive(Default, Deserialize)]
        struct Fields {
            errcode: Option<Box<str>>,
            error: Option<Box<str>>,
            retry_after_ms: Option<u64>,
        }

        let fields: Fields = serde_json::from_slice(&body).unwrap_or_default();
        let retry_after = headers
            .get(RETRY_AFTER)
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .map(Duration::from_secs)
            .or(fields.retry_after_ms.map(Duration::from_millis))
            // Callers add this to an instant, which a hostile value would overflow.
            .map(|wait| wait.min(Duration::from_hours(24)));
        Self { status, errcode: fields.errcode, message: fields.error, retry_after, body }
    }

    pub fn is(&self, errcode: &str) -> bool {
        self.errcode.as_deref() == Some(errcode)
    }

    /// A 401 means that the server could not fetch our key.
    fn is_final(&self) -> bool {
        let is_partial = self.errcode.as_ref().is_some_and(|it| it.ends_with("PARTIAL_STATE"));
        self.status.is_client_error()
            && !matches!(self.status.as_u16(), 401 | 408 | 429)
            && !is_partial
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "refused with status {}", self.status.as_u16())?;
        [&self.errcode, &self.message].into_iter().flatten().try_for_each(|s| write!(f, ": {s}"))
    }
}

/// Why the settings cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("cannot trust the certificate authority in {path}: {reason}")]
    Authority { path: PathBuf, reason: String },
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),
}
