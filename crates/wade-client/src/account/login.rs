//! Starting and ending sessions.

use std::sync::Arc;

use ruma::{
    OwnedDeviceId,
    api::{
        client::{
            account::whoami::v3 as whoami,
            session::{
                get_login_types::v3::{
                    self as get_login_types, ApplicationServiceLoginType, IdentityProvider,
                    LoginType, PasswordLoginType, SsoLoginType, TokenLoginType,
                },
                login::v3 as login,
                logout::v3 as logout,
                logout_all::v3 as logout_all,
                refresh_token::v3 as refresh,
            },
            uiaa::UserIdentifier,
        },
        error::ErrorCode,
    },
    serde::Raw,
};
use serde::Deserialize;
use wade_accounts::{Logout, NewSession, Sessions, Started};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;
use wade_sso::SingleSignOn;

use super::{AppserviceUsers, Entrance, appservice};
use crate::{
    session::Session,
    settings::{PasswordLogin, Settings},
};

pub(crate) async fn login_types(
    (settings, sso): (Arc<Settings>, Option<SingleSignOn>),
    _: Anyone,
    _: get_login_types::Request,
) -> Result<get_login_types::Response> {
    let mut types = Vec::new();
    if settings.passwords == PasswordLogin::On {
        types.push(LoginType::Password(PasswordLoginType::new()));
    }
    if let Some(sso) = sso {
        let mut offer = SsoLoginType::new();
        offer.identity_providers.extend(
            sso.providers().map(|it| IdentityProvider::new(it.id.clone(), it.name.clone())),
        );
        types.extend([LoginType::Sso(offer), LoginType::Token(TokenLoginType::new())]);
    }
    types.push(LoginType::ApplicationService(ApplicationServiceLoginType::new()));
    Ok(get_login_types::Response::new(types))
}

/// Ours rather than ruma's, whose parser panics on a body without a `type`.
#[derive(Deserialize)]
struct Login {
    r#type: String,
    /// Parsed only where it is needed. With a login token, Hydrogen sends one that names nobody.
    identifier: Option<Raw<UserIdentifier>>,
    /// What `identifier` replaced, and clients still send.
    user: Option<String>,
    /// Likewise, for an email address.
    address: Option<String>,
    password: Option<String>,
    token: Option<String>,
    device_id: Option<OwnedDeviceId>,
    initial_device_display_name: Option<String>,
    #[serde(default)]
    refresh_token: bool,
}

impl Login {
    fn username(&self) -> Result<String> {
        let identifier = self.identifier.as_ref().map(Raw::deserialize).transpose();
        match (
            identifier.map_err(MatrixError::bad_json)?,
            self.user.clone().or(self.address.clone()),
        ) {
            (Some(UserIdentifier::Matrix(identifier)), _) => Ok(identifier.user),
            (Some(UserIdentifier::Email(identifier)), _) => Ok(identifier.address),
            (None, Some(user)) => Ok(user),
            (Some(_), _) => Err(MatrixError::forbidden("Log in with a username")),
            (None, None) => Err(MatrixError::missing_param("`identifier` is missing")),
        }
    }
}

pub(crate) async fn login(
    (entrance, sso, appservice_users): (Entrance, Option<SingleSignOn>, AppserviceUsers),
    address: Address,
    request: Incoming,
) -> Result<login::Response> {
    let login: Login = request.json()?;
    let who = match (&*login.r#type, sso) {
        ("m.login.password", _) => {
            let name = login.username()?;
            let password = login
                .password
                .ok_or_else(|| MatrixError::missing_param("`password` is missing"))?;
            entrance.check_password(&name, password, address).await?
        }
        ("m.login.token", Some(sso)) => {
            let token =
                login.token.ok_or_else(|| MatrixError::missing_param("`token` is missing"))?;
            let why = "The login token is wrong, used or expired";
            let user_id = sso.redeem(&token).ok_or_else(|| MatrixError::forbidden(why))?;
            entrance.without_password(user_id).await?
        }
        (appservice::LOGIN_TYPE, _) => {
            let user_id = appservice_users.identify(&request, &login.username()?).await?;
            entrance.without_password(user_id).await?
        }
        _ => return Err(MatrixError::bad_request(ErrorCode::Unknown, "Unknown login type")),
    };
    let new = NewSession {
        device_id: login.device_id,
        display_name: login.initial_device_display_name,
        wants_refresh_token: login.refresh_token,
        address: Some(address),
        appservice: (login.r#type == appservice::LOGIN_TYPE)
            .then(|| appservice_users.caller(&request))
            .transpose()?,
    };
    let Started { device_id, tokens } = entrance.start_session(&who, new).await?;
    let mut response = login::Response::new(who.user_id, tokens.access_token, device_id);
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
    sessions.end_with(wade_store::Batch::default(), &session.user_id, Some(Logout::All)).await?;
    Ok(logout_all::Response::new())
}

pub(crate) async fn whoami(
    (): (),
    session: Session,
    _: whoami::Request,
) -> Result<whoami::Response> {
    let mut response = whoami::Response::new(session.user_id.clone(), false);
    response.device_id = session.device().ok().map(ToOwned::to_owned);
    Ok(response)
}
