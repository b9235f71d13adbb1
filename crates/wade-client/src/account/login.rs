//! Starting and ending sessions.

use std::sync::Arc;

use ruma::{
    OwnedDeviceId,
    api::{
        client::{
            account::whoami::v3 as whoami,
            session::{
                get_login_types::v3::{self as get_login_types, LoginType, PasswordLoginType},
                login::v3 as login,
                logout::v3 as logout,
                logout_all::v3 as logout_all,
                refresh_token::v3 as refresh,
            },
            uiaa::UserIdentifier,
        },
        error::ErrorCode,
    },
};
use serde::Deserialize;
use wade_accounts::{Accounts, NewSession, Sessions, Started};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;

use crate::{rate_limit::Limiters, session::Session};

pub(crate) async fn login_types(
    (): (),
    _: Anyone,
    _: get_login_types::Request,
) -> Result<get_login_types::Response> {
    Ok(get_login_types::Response::new(vec![LoginType::Password(PasswordLoginType::new())]))
}

/// Ours rather than ruma's, whose parser panics on a body without a `type`.
#[derive(Deserialize)]
struct Login {
    r#type: String,
    identifier: Option<UserIdentifier>,
    /// What `identifier` replaced, and clients still send.
    user: Option<String>,
    password: Option<String>,
    device_id: Option<OwnedDeviceId>,
    initial_device_display_name: Option<String>,
    #[serde(default)]
    refresh_token: bool,
}

pub(crate) async fn login(
    (accounts, sessions, limiters): (Accounts, Sessions, Arc<Limiters>),
    address: Address,
    request: Incoming,
) -> Result<login::Response> {
    let login: Login = request.json()?;
    if login.r#type != "m.login.password" {
        return Err(MatrixError::bad_request(ErrorCode::Unknown, "Unknown login type"));
    }
    let name = match (login.identifier, login.user) {
        (Some(UserIdentifier::Matrix(identifier)), _) => identifier.user,
        (None, Some(user)) => user,
        (Some(_), _) => return Err(MatrixError::forbidden("Log in with a username")),
        (None, None) => return Err(MatrixError::missing_param("`identifier` is missing")),
    };
    let password =
        login.password.ok_or_else(|| MatrixError::missing_param("`password` is missing"))?;

    limiters.logins.admit(&address)?;
    let wrong = || MatrixError::forbidden("Wrong username or password");
    let user_id = accounts.identify(&name).ok_or_else(wrong)?;
    limiters.admit_login_to(&user_id, address)?;
    let proof = accounts.prove(&user_id, password).await?.ok_or_else(wrong)?;
    let new = NewSession {
        device_id: login.device_id,
        display_name: login.initial_device_display_name,
        wants_refresh_token: login.refresh_token,
        address: Some(address),
    };
    let Started { device_id, tokens } = sessions.start(&user_id, new).await?;
    // A change of password ends the sessions that it finds, and may have come just before this one.
    if !accounts.is_current(&user_id, proof).await? {
        sessions.end(&user_id, |device| device == device_id).await?;
        return Err(wrong());
    }
    let mut response = login::Response::new(user_id, tokens.access_token, device_id);
    (response.refresh_token, response.expires_in) = tokens.refresh_token.unzip();
    Ok(response)
}

pub(crate) async fn refresh(
    sessions: Sessions,
    _: Anyone,
    request: refresh::Request,
) -> Result<refresh::Response> {
    let tokens = sessions.refresh(&request.refresh_token).await?;
    let mut response = refresh::Response::new(tokens.access_token);
    (response.refresh_token, response.expires_in_ms) = tokens.refresh_token.unzip();
    Ok(response)
}

pub(crate) async fn logout(
    sessions: Sessions,
    session: Session,
    _: logout::Request,
) -> Result<logout::Response> {
    sessions.end(&session.user_id, |device| device == session.device_id).await?;
    Ok(logout::Response::new())
}

pub(crate) async fn logout_all(
    sessions: Sessions,
    session: Session,
    _: logout_all::Request,
) -> Result<logout_all::Response> {
    sessions.end(&session.user_id, |_| true).await?;
    Ok(logout_all::Response::new())
}

pub(crate) async fn whoami(
    (): (),
    session: Session,
    _: whoami::Request,
) -> Result<whoami::Response> {
    let mut response = whoami::Response::new(session.user_id, false);
    response.device_id = Some(session.device_id);
    Ok(response)
}
