//! Starting and ending sessions.

use std::sync::Arc;

use ruma::{
    OwnedDeviceId, OwnedUserId,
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
use wade_accounts::{Accounts, NewSession, PasswordProof, Sessions, Started};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;
use wade_sso::SingleSignOn;

use super::{AppserviceUsers, appservice};
use crate::{
    rate_limit::Limiters,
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
        match (identifier.map_err(MatrixError::bad_json)?, self.user.clone()) {
            (Some(UserIdentifier::Matrix(identifier)), _) => Ok(identifier.user),
            (None, Some(user)) => Ok(user),
            (Some(_), _) => Err(MatrixError::forbidden("Log in with a username")),
            (None, None) => Err(MatrixError::missing_param("`identifier` is missing")),
        }
    }
}

pub(crate) async fn login(
    (settings, accounts, sessions, limiters, sso, appservice_users): (
        Arc<Settings>,
        Accounts,
        Sessions,
        Arc<Limiters>,
        Option<SingleSignOn>,
        AppserviceUsers,
    ),
    address: Address,
    request: Incoming,
) -> Result<login::Response> {
    let login: Login = request.json()?;
    let (user_id, password_proof) = match (&*login.r#type, sso) {
        ("m.login.password", _) => {
            settings.passwords.require()?;
            let (user_id, proof) = check_password(&accounts, &limiters, &login, address).await?;
            (user_id, Some(proof))
        }
        ("m.login.token", Some(sso)) => {
            let token =
                login.token.ok_or_else(|| MatrixError::missing_param("`token` is missing"))?;
            let why = "The login token is wrong, used or expired";
            (sso.redeem(&token).ok_or_else(|| MatrixError::forbidden(why))?, None)
        }
        (appservice::LOGIN_TYPE, _) => {
            (appservice_users.identify(&request, &login.username()?).await?, None)
        }
        _ => return Err(MatrixError::bad_request(ErrorCode::Unknown, "Unknown login type")),
    };
    accounts.require_unlocked(&user_id).await?;
    let new = NewSession {
        device_id: login.device_id,
        display_name: login.initial_device_display_name,
        wants_refresh_token: login.refresh_token,
        address: Some(address),
    };
    let Started { device_id, tokens } = sessions.start(&user_id, new).await?;
    // A deactivation or a change of password ends the sessions that it finds, and may have come
    // just before this one.
    let standing = match password_proof {
        Some(proof) => {
            accounts.is_current(&user_id, proof).await?.then_some(()).ok_or_else(wrong_password)
        }
        None => accounts.require_active(&user_id).await,
    };
    if let Err(refusal) = standing {
        sessions.end(&user_id, |device| device == device_id).await?;
        return Err(refusal);
    }
    let mut response = login::Response::new(user_id, tokens.access_token, device_id);
    (response.refresh_token, response.expires_in) = tokens.refresh_token.unzip();
    Ok(response)
}

async fn check_password(
    accounts: &Accounts,
    limiters: &Limiters,
    login: &Login,
    address: Address,
) -> Result<(OwnedUserId, PasswordProof)> {
    let name = login.username()?;
    let password = login
        .password
        .clone()
        .ok_or_else(|| MatrixError::missing_param("`password` is missing"))?;
    limiters.logins.admit(&address)?;
    let user_id = accounts.identify_with_password(&name).await?.ok_or_else(wrong_password)?;
    limiters.admit_login_to(&user_id, address)?;
    let Some(proof) = accounts.prove(&user_id, password).await? else {
        // A name that is nobody's may be a password in the wrong field.
        let user = accounts.has_password(&user_id).await?.then_some(user_id.as_str());
        tracing::info!(user, from = %address, "a login failed");
        return Err(wrong_password());
    };
    Ok((user_id, proof))
}

fn wrong_password() -> MatrixError {
    MatrixError::forbidden("Wrong username or password")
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
    let mut response = whoami::Response::new(session.user_id.clone(), false);
    response.device_id = session.device().ok().map(ToOwned::to_owned);
    Ok(response)
}
