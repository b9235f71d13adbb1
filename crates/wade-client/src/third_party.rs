//! Email addresses, phone numbers and other networks. This server has none, and says so to the
//! clients that ask before they show their settings.

use ruma::api::client::{
    account::get_3pids::v3 as get_ids, thirdparty::get_protocols::v3 as get_protocols,
};
use serde_json::{Value, json};
use wade_http::{Anyone, Incoming, Json, MatrixError, Result};

use crate::session::Session;

/// Where a client asks for a code to be sent to an address.
pub(crate) const REQUEST_TOKEN_PATHS: [&str; 3] = [
    "/_matrix/client/v3/account/3pid/{medium}/requestToken",
    "/_matrix/client/v3/account/password/{medium}/requestToken",
    "/_matrix/client/v3/register/{medium}/requestToken",
];

/// ruma would leave the empty list out, which Element shows as an error.
pub(crate) async fn get_ids((): (), _: Session, _: get_ids::Request) -> Result<Json<Value>> {
    Ok(Json(json!({ "threepids": [] })))
}

pub(crate) async fn get_protocols(
    (): (),
    _: Session,
    _: get_protocols::Request,
) -> Result<get_protocols::Response> {
    Ok(get_protocols::Response::new([].into()))
}

pub(crate) async fn request_token((): (), _: Anyone, _: Incoming) -> Result<Json<()>> {
    let why = "This server does not use email addresses or phone numbers";
    Err(MatrixError::bad_request("M_THREEPID_MEDIUM_NOT_SUPPORTED", why))
}
