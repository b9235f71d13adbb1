//! What a user who is logged in can do with their account.

use std::sync::Arc;

use ruma::{
    api::client::account::{
        ThirdPartyIdRemovalStatus, change_password::v3 as change_password,
        deactivate::v3 as deactivate, request_openid_token::v3 as openid,
    },
    authentication::TokenType,
};
use wade_accounts::{Accounts, OpenIdTokens, Sessions};
use wade_http::Result;
use wade_sso::Action;

use super::{Closing, Interactive, Reauthentication};
use crate::{session::Session, settings::Settings};

pub(crate) async fn change_password(
    (stage, accounts, sessions, settings): (Reauthentication, Accounts, Sessions, Arc<Settings>),
    session: Session,
    change_password::Request { auth, new_password, logout_devices, .. }: change_password::Request,
) -> Result<Interactive<change_password::Response>> {
    settings.passwords.require()?;
    let Session { user_id, device_id, .. } = &session;
    let change = async {
        let change = accounts.password_change(user_id, new_password).await?;
        sessions.end_with(change, user_id, |device| logout_devices && device != device_id).await?;
        Ok(change_password::Response::new())
    };
    stage.guard(&session, Action::ChangePassword, auth, change).await
}

pub(crate) async fn deactivate(
    (stage, closing): (Reauthentication, Closing),
    session: Session,
    request: deactivate::Request,
) -> Result<Interactive<deactivate::Response>> {
    let close = async {
        closing.by_its_user(&session.user_id, request.erase).await?;
        // We bind nothing at identity servers, so nothing is left bound.
        Ok(deactivate::Response::new(ThirdPartyIdRemovalStatus::Success))
    };
    stage.guard(&session, Action::DeactivateAccount, request.auth, close).await
}

pub(crate) async fn openid(
    tokens: OpenIdTokens,
    session: Session,
    request: openid::Request,
) -> Result<openid::Response> {
    session.require_own(&request.user_id)?;
    let (token, server) =
        (tokens.issue(&session.user_id), session.user_id.server_name().to_owned());
    Ok(openid::Response::new(token, TokenType::Bearer, server, OpenIdTokens::LIFETIME))
}
