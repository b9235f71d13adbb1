//! Telling a third party which of our users gave it an OpenID token.

use http::StatusCode;
use ruma::api::{error::ErrorCode, federation::openid::get_openid_userinfo::v1 as user_info};
use wade_accounts::OpenIdTokens;
use wade_http::{Anyone, MatrixError, Result};

pub(crate) async fn user_info(
    tokens: OpenIdTokens,
    _: Anyone,
    request: user_info::Request,
) -> Result<user_info::Response> {
    let unknown = || {
        MatrixError::new(
            StatusCode::UNAUTHORIZED,
            ErrorCode::UnknownToken,
            "Unknown or expired token",
        )
    };
    Ok(user_info::Response::new(tokens.user_of(&request.access_token).ok_or_else(unknown)?))
}
