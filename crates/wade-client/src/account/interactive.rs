//! User-interactive authentication. Every flow here has one stage, so there is no progress to
//! remember, and a session is a name and nothing more.

use std::sync::Arc;

use rand::distr::{Alphanumeric, SampleString};
use ruma::{
    UserId,
    api::{
        client::uiaa::{AuthData, AuthFlow, AuthType, UiaaInfo, UiaaResponse, UserIdentifier},
        error::{ErrorKind, StandardErrorBody},
    },
};
use serde_json::{Map, value::to_raw_value};
use wade_accounts::Accounts;
use wade_http::{MatrixError, Reply, Result};

use crate::rate_limit::Limiters;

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

pub(super) fn random_word() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 16)
}

/// Has a user who is logged in give their password again, before something that cannot be undone.
#[derive(Clone)]
pub(crate) struct PasswordStage {
    accounts: Accounts,
    limiters: Arc<Limiters>,
}

impl PasswordStage {
    pub(crate) fn new(accounts: Accounts, limiters: Arc<Limiters>) -> Self {
        Self { accounts, limiters }
    }

    /// Does `action` if `attempt` has the user's password, and otherwise asks for that.
    pub(crate) async fn guard<T>(
        &self,
        user: &UserId,
        attempt: Option<AuthData>,
        action: impl Future<Output = Result<T>>,
    ) -> Result<Interactive<T>> {
        Ok(match self.challenge(user, attempt).await? {
            Some(challenge) => Interactive::Challenged(challenge),
            None => Interactive::Done(action.await?),
        })
    }

    /// `None` if `attempt` has the user's password.
    pub(crate) async fn challenge(
        &self,
        user: &UserId,
        attempt: Option<AuthData>,
    ) -> Result<Option<UiaaInfo>> {
        if let Some(AuthData::Password(given)) = &attempt {
            let UserIdentifier::Matrix(identifier) = &given.identifier else {
                return Err(MatrixError::forbidden("Authenticate with a username"));
            };
            if self.accounts.identify(&identifier.user).as_deref() != Some(user) {
                return Err(MatrixError::forbidden("That is not the user who is logged in"));
            }
            self.limiters.password_checks.admit(&user.to_owned())?;
            if self.accounts.prove(user, given.password.clone()).await?.is_some() {
                return Ok(None);
            }
        }
        Ok(Some(challenge(AuthType::Password, attempt.as_ref())))
    }
}
