//! Errors in OAuth's form (RFC 6749, section 5.2).

use ruma::api::error::ErrorCode;
use wade_http::MatrixError;

/// Makes a refusal of ours into one whose `error` is `code`. A client logs out on any other 4xx, so a
/// failure that will pass stays as it is.
pub(super) fn as_oauth(code: &'static str) -> impl Fn(MatrixError) -> MatrixError {
    move |error| match error.status().is_client_error() && error.status() != 429 {
        true => refusal(code, error.message()),
        false => error,
    }
}

pub(super) fn refusal(code: &'static str, why: &str) -> MatrixError {
    MatrixError::bad_request(ErrorCode::Unknown, code).with_field("error_description", why)
}
