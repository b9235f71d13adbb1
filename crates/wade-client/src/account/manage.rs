//! What a user who is logged in can do with their account.

use ruma::{
    api::client::account::{
        ThirdPartyIdRemovalStatus, change_password::v3 as change_password,
        deactivate::v3 as deactivate, request_openid_token::v3 as openid,
    },
    authentication::TokenType,
};
use wade_accounts::{Logout, OpenIdTokens};
use wade_http::Result;
use wade_sso::Action;

use super::{Closing, EmailLinks, Entrance, Interactive, Reauthentication};
use crate::session::{MaybeSession, Session};

pub(crate) async fn change_password(
    (stage, links): (Reauthentication, EmailLinks),
    MaybeSession(session): MaybeSession,
    change_password::Request { auth, new_password, logout_devices, .. }: change_password::Request,
) -> Result<Interactive<change_password::Response>> {
    let Entrance { accounts, sessions, passwords, .. } = &links.entrance;
    passwords.require()?;
    accounts.check_new_password(&new_password)?;
    let Some(session) = session else {
        return links
            .reset_if_confirmed(
                auth,
                new_password,
                logout_devices,
                change_password::Response::new(),
            )
            .await;
    };
    let Session { user_id, device_id, .. } = &session;
    let change = async {
        let change = accounts.password_change(user_id, new_password).await?;
        sessions
            .end_with(change, user_id, logout_devices.then_some(Logout::AllBut(device_id)))
            .await?;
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
        closing.close(&session.user_id, request.erase).await?;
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
