//! User-interactive authentication. Every flow here has one stage, so there is no progress to
//! remember. A session is a name and nothing more, unless single sign-on is to confirm it or
//! it is that of a [registration](super::applications).

use std::sync::Arc;

use ruma::{
    UserId,
    api::{
        client::uiaa::{
            AuthData, AuthFlow, AuthType, Password, UiaaInfo, UiaaResponse, UserIdentifier,
        },
        error::{ErrorKind, StandardErrorBody},
    },
};
use serde_json::{Map, value::to_raw_value};
use wade_accounts::{Accounts, random_word};
use wade_http::{MatrixError, Reply, Result};
use wade_sso::{Action, SingleSignOn};

use crate::{rate_limit::Limiters, session::Session, settings::PasswordLogin};

/// The answer of an endpoint that may first ask the user to authenticate.
pub(crate) enum Interactive<T> {
    Done(T),
    Challenged(UiaaInfo),
}

impl<T: Reply> Reply for Interactive<T> {
    fn render(self) -> Result<axum::response::Response> {
        match self {
            Self::Done(response) => response.render(),
            Self::Challenged(challenge) => UiaaResponse::AuthResponse(challenge).render(),
        }
    }
}

/// Asks for `stage`, and says so if `attempt` was a failed try.
pub(super) fn challenge(stage: AuthType, attempt: Option<&AuthData>) -> UiaaInfo {
    let mut challenge = UiaaInfo::new(vec![AuthFlow::new(vec![stage])]);
    challenge.params = Some(to_raw_value(&Map::new()).expect("an empty map is JSON"));
    challenge.session =
        Some(attempt.and_then(AuthData::session).map_or_else(random_word, Into::into));
    if attempt.and_then(AuthData::auth_type).is_some() {
        let error = StandardErrorBody::new(ErrorKind::Forbidden, "Authentication failed".into());
        challenge.auth_error = Some(Box::new(error));
    }
    challenge
}

/// Has a user who is logged in prove again who they are, before something that cannot be undone.
#[derive(Clone)]
pub(crate) struct Reauthentication {
    accounts: Accounts,
    limiters: Arc<Limiters>,
    passwords: PasswordLogin,
    sso: Option<SingleSignOn>,
}

impl Reauthentication {
    pub(crate) fn new(
        accounts: Accounts,
        limiters: Arc<Limiters>,
        passwords: PasswordLogin,
        sso: Option<SingleSignOn>,
    ) -> Self {
        Self { accounts, limiters, passwords, sso }
    }

    /// Does `work` if `attempt` proves who the user is, and otherwise asks for that.
    pub(crate) async fn guard<T>(
        &self,
        session: &Session,
        action: Action,
        attempt: Option<AuthData>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<Interactive<T>> {
        Ok(match self.challenge(session, action, attempt).await? {
            Some(challenge) => Interactive::Challenged(challenge),
            None => Interactive::Done(work.await?),
        })
    }

    /// `None` if `attempt` proves who the user is.
    pub(crate) async fn challenge(
        &self,
        caller: &Session,
        action: Action,
        attempt: Option<AuthData>,
    ) -> Result<Option<UiaaInfo>> {
        // The users of an application service have no passwords, and it may give them none.
        if caller.appservice().is_some()
            && !matches!(action, Action::ChangePassword | Action::AddEmail)
        {
            return Ok(None);
        }
        let user = &*caller.user_id;
        if let Some(AuthData::Password(given)) = &attempt
            && self.is_password_of(user, given).await?
        {
            return Ok(None);
        }
        let mut challenge = challenge(AuthType::Password, attempt.as_ref());
        let Some(sso) = &self.sso else { return Ok(Some(challenge)) };

        let named =
            attempt.as_ref().and_then(AuthData::session).and_then(|id| sso.auth_session(id));
        match named.filter(|session| session.user == user && session.action == action) {
            Some(session) if sso.take_confirmation(&session) => return Ok(None),
            Some(_) => {}
            None => match sso.new_auth_session(user, action).await? {
                Some(id) => challenge.session = Some(id),
                None => return Ok(Some(challenge)),
            },
        }
        // Clients take the first flow that they know, so none is offered that cannot succeed.
        if self.passwords == PasswordLogin::Off || !self.accounts.has_password(user).await? {
            challenge.flows.clear();
        }
        challenge.flows.push(AuthFlow::new(vec![AuthType::Sso]));
        Ok(Some(challenge))
    }

    async fn is_password_of(&self, user: &UserId, given: &Password) -> Result<bool> {
        self.passwords.require()?;
        let UserIdentifier::Matrix(identifier) = &given.identifier else {
            return Err(MatrixError::forbidden("Authenticate with a username"));
        };
        if self.accounts.identify(&identifier.user) != self.accounts.identify(user.as_str()) {
            return Err(MatrixError::forbidden("That is not the user who is logged in"));
        }
        self.limiters.password_checks.admit(&user.to_owned())?;
        Ok(self.accounts.prove(user, given.password.clone()).await?.is_some())
    }
}
