//! The specification's standard error response.

use std::{fmt, time::Duration};

use axum::response::{IntoResponse, Response};
use http::{StatusCode, header};
use ruma::api::error::ErrorCode;
use serde_json::{Map, Value};
use wade_graph::Malformed;
use wade_limits::Exceeded;

const RETRY_AFTER: Duration = Duration::from_secs(5);

pub type Result<T, E = MatrixError> = std::result::Result<T, E>;

/// A refusal, as the caller will see it.
#[derive(Clone, Debug)]
pub struct MatrixError {
    status: StatusCode,
    errcode: ErrorCode,
    message: String,
    fields: Map<String, Value>,
    retry_after: Option<Duration>,
    message_for_admins: Option<Box<str>>,
}

macro_rules! constructors {
    ($($name:ident => $status:ident, $errcode:ident;)*) => {$(
        #[doc = concat!("`", stringify!($status), "` with [`ErrorCode::", stringify!($errcode), "`].")]
        pub fn $name(message: impl fmt::Display) -> Self {
            Self::new(StatusCode::$status, ErrorCode::$errcode, message)
        }
    )*};
}

impl MatrixError {
    /// `errcode` is an [`ErrorCode`], or a string for one outside the specification.
    pub fn new(
        status: StatusCode,
        errcode: impl Into<ErrorCode>,
        message: impl fmt::Display,
    ) -> Self {
        Self {
            status,
            errcode: errcode.into(),
            message: message.to_string(),
            fields: Map::new(),
            retry_after: None,
            message_for_admins: None,
        }
    }

    constructors! {
        bad_json => BAD_REQUEST, BadJson;
        forbidden => FORBIDDEN, Forbidden;
        invalid_param => BAD_REQUEST, InvalidParam;
        missing_param => BAD_REQUEST, MissingParam;
        not_found => NOT_FOUND, NotFound;
        not_json => BAD_REQUEST, NotJson;
        too_large => PAYLOAD_TOO_LARGE, TooLarge;
        unauthorized => UNAUTHORIZED, Unauthorized;
    }

    /// Status 400, for the many error codes that go with it.
    pub fn bad_request(errcode: impl Into<ErrorCode>, message: impl fmt::Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, errcode, message)
    }

    /// The caller is over a rate limit until `wait` has passed.
    pub fn limit_exceeded(wait: Duration) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, ErrorCode::LimitExceeded, "Too many requests")
            .with_field("retry_after_ms", u64::try_from(wait.as_millis()).unwrap_or(u64::MAX))
            .with_retry_after(wait)
    }

    /// Our own failure. The cause goes to the log, and not to the caller.
    pub fn internal(cause: impl fmt::Display) -> Self {
        tracing::error!("a request failed: {cause:#}");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, ErrorCode::Unknown, "Internal server error")
    }

    /// Adds a field beside `errcode` and `error`.
    pub fn with_field(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.fields.insert(name.to_owned(), value.into());
        self
    }

    /// Adds a `Retry-After` header, rounded up to whole seconds.
    pub fn with_retry_after(mut self, wait: Duration) -> Self {
        self.retry_after = Some(wait);
        self
    }

    /// Adds a message that says more than others may know. It is sent only [to an admin](Self::as_told_to_an_admin).
    pub fn with_message_for_admins(mut self, message: impl fmt::Display) -> Self {
        self.message_for_admins = Some(message.to_string().into());
        self
    }

    pub fn as_told_to_an_admin(mut self) -> Self {
        self.message = self.message_for_admins.take().map_or(self.message, String::from);
        self
    }

    pub fn status(&self) -> StatusCode {
        self.status
    }

    pub fn message(&self) -> &str {
        &self.message
    }

    pub fn errcode(&self) -> &ErrorCode {
        &self.errcode
    }
}

impl fmt::Display for MatrixError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.errcode, self.message)
    }
}

impl std::error::Error for MatrixError {}

impl From<Exceeded> for MatrixError {
    fn from(exceeded: Exceeded) -> Self {
        let message = format!("Too many requests: {exceeded}");
        Self { message, ..Self::limit_exceeded(exceeded.retry_after) }
    }
}

impl From<wade_store::Error> for MatrixError {
    fn from(error: wade_store::Error) -> Self {
        use wade_store::Error;
        match error {
            Error::Full => Self {
                status: StatusCode::INSUFFICIENT_STORAGE,
                message: "The server's disk is full".to_owned(),
                ..Self::internal(&error)
            },
            Error::Refused(_) => {
                tracing::info!("a request failed: {error}");
                Self::invalid_param("A value in the request is too long to be stored")
            }
            Error::Unavailable(_) | Error::NotActive => {
                tracing::debug!("a request failed: {error}");
                let message = "The server is unavailable at the moment";
                Self::new(StatusCode::SERVICE_UNAVAILABLE, ErrorCode::Unknown, message)
                    .with_retry_after(Duration::from_secs(1))
            }
            _ => Self::internal(&error),
        }
    }
}

/// As a client is told. Peers have their own words for some of these.
impl From<wade_rooms::Error> for MatrixError {
    fn from(error: wade_rooms::Error) -> Self {
        use wade_rooms::{Error, PolicyRefusal};
        let later = |errcode: ErrorCode, error| {
            Self::new(StatusCode::SERVICE_UNAVAILABLE, errcode, error).with_retry_after(RETRY_AFTER)
        };
        match error {
            Error::Unauthorized(_) => Self::forbidden(error),
            Error::Malformed(Malformed::TooLarge) => Self::too_large(error),
            Error::Malformed(_) | Error::Invalid(_) => Self::bad_json(error),
            Error::PartialState => later("ORG.RIVERBENDCOMMONS.PARTIAL_STATE".into(), error),
            Error::CatchingUp | Error::Behind => {
                later("ORG.RIVERBENDCOMMONS.CATCHING_UP".into(), error)
            }
            Error::Outdated => Self::new(StatusCode::CONFLICT, ErrorCode::Unknown, error),
            Error::Restricted => later("ORG.RIVERBENDCOMMONS.RESTRICTED".into(), error),
            Error::Lacks(_) | Error::Busy | Error::ClockWentBack | Error::UnfetchedAbsence => {
                later(ErrorCode::Unknown, error)
            }
            Error::Policy(PolicyRefusal { status, errcode, message }) => {
                Self::new(status.try_into().unwrap_or(StatusCode::BAD_GATEWAY), errcode, message)
            }
            Error::Store(error) => error.into(),
        }
    }
}

impl IntoResponse for MatrixError {
    fn into_response(self) -> Response {
        let mut body = self.fields;
        body.insert("errcode".into(), self.errcode.as_str().into());
        body.insert("error".into(), self.message.into());
        let mut response = (self.status, axum::Json(body)).into_response();
        if let Some(wait) = self.retry_after {
            let seconds = wait.as_secs().saturating_add(u64::from(wait.subsec_nanos() > 0));
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        response
    }
}
