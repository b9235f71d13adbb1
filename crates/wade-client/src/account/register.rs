//! Registration by the users themselves.

use std::sync::Arc;

use ruma::api::client::{
    account::{
        check_registration_token_validity::v1 as check_token,
        get_username_availability::v3 as availability,
        register::{LoginType, RegistrationKind, v3 as register},
    },
    uiaa::{AuthData, AuthType},
};
use ruma::{OwnedUserId, UserId};
use subtle::ConstantTimeEq;
use wade_accounts::{
    Accounts, NewSession, RegistrationTokens, Role, Sessions, check_device_id, random_word,
};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;

use super::{
    Applications, AppserviceUsers,
    interactive::{Interactive, challenge},
};
use crate::{Settings, rate_limit::Limiters, settings::Registration};

impl Registration {
    /// The one stage of user-interactive authentication that leads to an account.
    fn stage(&self) -> Result<AuthType> {
        match self {
            Self::Closed => Err(MatrixError::forbidden("Registration is closed")),
            Self::Token { .. } => Ok(AuthType::RegistrationToken),
            Self::Open => Ok(AuthType::Dummy),
        }
    }

    /// `None` if `auth` does not pass the stage.
    async fn admit<'a>(
        &self,
        auth: &'a AuthData,
        accounts: &Accounts,
        tokens: &RegistrationTokens,
    ) -> Result<Option<Admitted<'a>>> {
        match auth {
            AuthData::RegistrationToken(auth) => {
                self.admit_token(&auth.token, accounts, tokens).await
            }
            AuthData::Dummy(_) => Ok(matches!(self, Self::Open).then_some(Admitted::User)),
            _ => Ok(None),
        }
    }

    pub(super) async fn admit_token<'a>(
        &self,
        token: &'a str,
        accounts: &Accounts,
        tokens: &RegistrationTokens,
    ) -> Result<Option<Admitted<'a>>> {
        let Self::Token { for_users, for_admin } = self else { return Ok(None) };
        let is = |known: &str| bool::from(known.as_bytes().ct_eq(token.as_bytes()));
        if is(for_admin) && !accounts.is_admin_token_spent(token).await? {
            return Ok(Some(Admitted::Admin { token }));
        }
        if is(for_users) {
            return Ok(Some(Admitted::User));
        }
        Ok(tokens
            .find(token)
            .await?
            .filter(RegistrationTokens::is_valid)
            .map(|_| Admitted::Counted { token }))
    }
}

pub(super) enum Admitted<'a> {
    User,
    /// A user with a token that an admin has made.
    Counted {
        token: &'a str,
    },
    Admin {
        token: &'a str,
    },
}

impl Admitted<'_> {
    pub(super) async fn create(
        self,
        accounts: &Accounts,
        tokens: &RegistrationTokens,
        user: &UserId,
        password: Option<String>,
    ) -> Result<()> {
        match self {
            Self::User => accounts.create(user, password, Role::User).await,
            Self::Counted { token } => tokens.redeem(token, user, password).await,
            Self::Admin { token } => accounts.create_admin(user, password, token).await,
        }
    }
}

type Registrar = (
    Arc<Settings>,
    Accounts,
    RegistrationTokens,
    Sessions,
    (Arc<Limiters>, Arc<Applications>),
    AppserviceUsers,
);

pub(crate) async fn register(
    (settings, accounts, tokens, sessions, (limiters, applications), appservice_users): Registrar,
    address: Address,
    mut request: register::Request,
    raw: Incoming,
) -> Result<Interactive<register::Response>> {
    request.device_id.as_deref().map(check_device_id).transpose()?;
    if request.login_type == Some(LoginType::ApplicationService) {
        let user_id = appservice_users.register(&raw).await?;
        let by = Some(appservice_users.caller(&raw)?);
        return welcome(&sessions, user_id, address, by, request).await.map(Interactive::Done);
    }
    let stage = settings.registration().stage()?;
    if request.kind != RegistrationKind::User {
        return Err(MatrixError::forbidden("There are no guest accounts"));
    }
    limiters.registrations.admit(&address)?;
    let session = applications.complete(&mut request)?;
    // Before the challenge, so that nobody passes it only to learn that the name is taken.
    let user_id =
        accounts.available_to_anyone(&request.username.clone().unwrap_or_else(random_word)).await?;
    let password = request.password.clone();
    password.iter().try_for_each(|it| accounts.check_new_password(it))?;
    let admitted = match &request.auth {
        Some(auth) => settings.registration().admit(auth, &accounts, &tokens).await?,
        None => None,
    };
    match admitted {
        Some(admitted) => admitted.create(&accounts, &tokens, &user_id, password).await?,
        None => {
            let mut challenge = challenge(stage, request.auth.as_ref());
            challenge.session = Some(applications.keep(session, request));
            return Ok(Interactive::Challenged(challenge));
        }
    }
    applications.end(session);
    welcome(&sessions, user_id, address, None, request).await.map(Interactive::Done)
}

/// Logs a new user in, unless the request says not to.
async fn welcome(
    sessions: &Sessions,
    user_id: OwnedUserId,
    address: Address,
    appservice: Option<String>,
    request: register::Request,
) -> Result<register::Response> {
    let mut response = register::Response::new(user_id);
    if !request.inhibit_login {
        let new = NewSession {
            device_id: request.device_id,
            display_name: request.initial_device_display_name,
            wants_refresh_token: request.refresh_token,
            address: Some(address),
            appservice,
        };
        let started = sessions.start(&response.user_id, new).await?;
        response.access_token = Some(started.tokens.access_token);
        (response.refresh_token, response.expires_in) = started.tokens.refresh_token.unzip();
        response.device_id = Some(started.device_id);
    }
    Ok(response)
}

pub(crate) async fn availability(
    (settings, accounts): (Arc<Settings>, Accounts),
    _: Anyone,
    request: availability::Request,
) -> Result<availability::Response> {
    settings.registration().stage()?;
    accounts.available_to_anyone(&request.username).await?;
    Ok(availability::Response::new(true))
}

pub(crate) async fn check_token(
    (settings, accounts, tokens, limiters): (
        Arc<Settings>,
        Accounts,
        RegistrationTokens,
        Arc<Limiters>,
    ),
    address: Address,
    request: check_token::Request,
) -> Result<check_token::Response> {
    settings.registration().stage()?;
    limiters.registrations.admit(&address)?;
    let admitted = settings.registration().admit_token(&request.token, &accounts, &tokens).await?;
    Ok(check_token::Response::new(admitted.is_some()))
}
