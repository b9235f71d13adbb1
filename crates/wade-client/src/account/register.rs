//! Registration by the users themselves.

use std::sync::Arc;

use ruma::api::client::{
    account::{
        check_registration_token_validity::v1 as check_token,
        get_username_availability::v3 as availability,
        register::{RegistrationKind, v3 as register},
    },
    uiaa::{AuthData, AuthType},
};
use subtle::ConstantTimeEq;
use wade_accounts::{Accounts, NewSession, Role, Sessions};
use wade_http::{Anyone, MatrixError, Result};
use wade_limits::Address;

use super::interactive::{Interactive, challenge, random_word};
use crate::{Settings, rate_limit::Limiters, settings::Registration};

impl Registration {
    /// The one stage of user-interactive authentication that leads to an account.
    fn stage(&self) -> Result<AuthType> {
        match self {
            Self::Closed => Err(MatrixError::forbidden("Registration is closed")),
            Self::Token(_) => Ok(AuthType::RegistrationToken),
            Self::Open => Ok(AuthType::Dummy),
        }
    }

    fn is_passed_by(&self, auth: &AuthData) -> bool {
        match auth {
            AuthData::RegistrationToken(auth) => self.has_token(&auth.token),
            AuthData::Dummy(_) => matches!(self, Self::Open),
            _ => false,
        }
    }

    fn has_token(&self, guess: &str) -> bool {
        matches!(self, Self::Token(token) if token.as_bytes().ct_eq(guess.as_bytes()).into())
    }
}

pub(crate) async fn register(
    (settings, accounts, sessions, limiters): (Arc<Settings>, Accounts, Sessions, Arc<Limiters>),
    address: Address,
    request: register::Request,
) -> Result<Interactive<register::Response>> {
    let stage = settings.registration.stage()?;
    if request.kind != RegistrationKind::User {
        return Err(MatrixError::forbidden("There are no guest accounts"));
    }
    limiters.registrations.admit(&address)?;
    // Before the challenge, so that nobody passes it only to learn that the name is taken.
    let user_id = accounts.available(&request.username.unwrap_or_else(random_word)).await?;
    if !request.auth.as_ref().is_some_and(|auth| settings.registration.is_passed_by(auth)) {
        return Ok(Interactive::Challenged(challenge(stage, request.auth.as_ref())));
    }

    accounts.create(&user_id, request.password, Role::User).await?;
    let mut response = register::Response::new(user_id);
    if !request.inhibit_login {
        let new = NewSession {
            device_id: request.device_id,
            display_name: request.initial_device_display_name,
            wants_refresh_token: request.refresh_token,
            address: Some(address),
        };
        let started = sessions.start(&response.user_id, new).await?;
        response.access_token = Some(started.tokens.access_token);
        (response.refresh_token, response.expires_in) = started.tokens.refresh_token.unzip();
        response.device_id = Some(started.device_id);
    }
    Ok(Interactive::Done(response))
}

pub(crate) async fn availability(
    (settings, accounts): (Arc<Settings>, Accounts),
    _: Anyone,
    request: availability::Request,
) -> Result<availability::Response> {
    settings.registration.stage()?;
    accounts.available(&request.username).await?;
    Ok(availability::Response::new(true))
}

pub(crate) async fn check_token(
    (settings, limiters): (Arc<Settings>, Arc<Limiters>),
    address: Address,
    request: check_token::Request,
) -> Result<check_token::Response> {
    settings.registration.stage()?;
    limiters.registrations.admit(&address)?;
    Ok(check_token::Response::new(settings.registration.has_token(&request.token)))
}
