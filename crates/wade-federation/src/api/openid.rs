//! Telling a third party which of our users gave it an OpenID token.

use http::StatusCode;
use ruma::api::{error::ErrorCode, federation::openid::get_openid_userinfo::v1 as user_info};
use wade_accounts::OpenIdTokens;
use wade_http::{Anyone, MatrixError, Result};
use wade_store::Store;

pub(crate) async fn user_info(
    (tokens, store): (OpenIdTokens, Store),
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
    let user = tokens.user_of(&request.access_token).ok_or_else(unknown)?;
    // The account may have been closed, suspended or locked since the token was made.
    let in_good_standing = store.read(move |store| -> Result<_> {
        Ok((store.is_suspended(&user)? == Some(false) && !store.is_locked(&user)?).then_some(user))
    });
    Ok(user_info::Response::new(in_good_standing.await?.ok_or_else(unknown)?))
}
