//! The way of a browser to a provider and back.

use std::{sync::Arc, time::Duration};

use http::StatusCode;
use ruma::{OwnedUserId, UserId, api::error::ErrorCode};
use serde::{Deserialize, Serialize};
use url::Url;
use wade_accounts::{Accounts, Expiring, random_word};
use wade_http::{MatrixError, Result};
use wade_net::WebClient;
use wade_store::Store;

use crate::{
    Action, AuthSession, CALLBACK_PATH, ClientUrl, ProviderSettings, Settings,
    accounts::LinkedAccounts,
    provider::{Login, Prompt, Provider, Secrets},
    signer::Signer,
};

/// The time that a person has at their provider.
const ATTEMPT_LIFETIME: Duration = Duration::from_mins(15);
/// For a login token or a confirmation to be used. A person may first have to read a page.
const PROOF_LIFETIME: Duration = Duration::from_mins(2);

/// Why a browser is sent to a provider.
#[derive(Deserialize, Serialize)]
pub enum Purpose {
    LogIn(ClientUrl),
    Confirm(AuthSession),
    /// To use one of this server's own pages.
    Visit {
        page: String,
        needs_fresh_login: bool,
    },
}

impl Purpose {
    fn prompt(&self) -> Prompt {
        match self {
            Self::LogIn(_) | Self::Visit { needs_fresh_login: false, .. } => Prompt::IfNeeded,
            Self::Confirm(_) | Self::Visit { .. } => Prompt::Always,
        }
    }
}

/// What the browser's cookie holds.
#[derive(Deserialize, Serialize)]
struct Attempt {
    provider: String,
    secrets: Secrets,
    purpose: Purpose,
}

pub struct Begun {
    /// The provider's page.
    pub url: Url,
    pub cookie: String,
}

/// The query with which a provider sends a browser back.
#[derive(Deserialize)]
pub struct Callback {
    state: Option<String>,
    /// There is none if the person or the provider has declined.
    code: Option<String>,
}

pub enum Finished {
    /// `link` leads to a client that the operator has listed, and holds a login token.
    LoggedIn {
        link: String,
    },
    /// The client is not listed, so only the user may follow `link`.
    AskFirst {
        link: String,
        user: OwnedUserId,
        client: ClientUrl,
    },
    Confirmed,
    Visiting {
        page: String,
        user: OwnedUserId,
    },
}

/// Cheap to clone.
#[derive(Clone)]
pub struct SingleSignOn(Arc<Shared>);

struct Shared {
    public_url: String,
    providers: Vec<Provider>,
    clients: Vec<ClientUrl>,
    accounts: LinkedAccounts,
    attempts: Signer<Attempt>,
    /// By `state`.
    finished_attempts: Expiring<()>,
    login_tokens: Expiring<OwnedUserId>,
    auth_sessions: Signer<AuthSession>,
    confirmed_sessions: Expiring<()>,
}

impl SingleSignOn {
    pub fn new(settings: Settings, store: Store, accounts: Accounts, web: &WebClient) -> Self {
        let Settings { public_url, providers, clients } = settings;
        let provider = |settings: ProviderSettings| {
            let callback = format!("{public_url}{CALLBACK_PATH}{}", settings.id);
            Provider::new(settings, callback, web.clone())
        };
        Self(Arc::new(Shared {
            providers: providers.into_iter().map(provider).collect(),
            public_url,
            clients,
            accounts: LinkedAccounts::new(store, accounts),
            attempts: Signer::new(ATTEMPT_LIFETIME),
            finished_attempts: Expiring::new(ATTEMPT_LIFETIME),
            login_tokens: Expiring::new(PROOF_LIFETIME),
            auth_sessions: Signer::new(ATTEMPT_LIFETIME),
            confirmed_sessions: Expiring::new(PROOF_LIFETIME),
        }))
    }

    /// The origin to which providers send browsers back, and so the one that must set the cookie.
    pub fn public_url(&self) -> &str {
        &self.0.public_url
    }

    pub fn providers(&self) -> impl Iterator<Item = &ProviderSettings> {
        self.0.providers.iter().map(|provider| &provider.settings)
    }

    pub fn provider(&self, id: &str) -> Result<&ProviderSettings> {
        Ok(&self.find(id)?.settings)
    }

    pub async fn begin(&self, provider_id: &str, purpose: Purpose) -> Result<Begun> {
        let provider = self.find(provider_id)?;
        let (url, secrets) =
            provider.authorize(purpose.prompt()).await.map_err(failure_of(provider))?;
        let attempt = Attempt { provider: provider_id.to_owned(), secrets, purpose };
        Ok(Begun { url, cookie: self.0.attempts.sign(&attempt) })
    }

    /// `provider_id` is the one in the path to which the browser came back.
    pub async fn finish(
        &self,
        provider_id: &str,
        cookie: &str,
        callback: Callback,
    ) -> Result<Finished> {
        let refusal = |why: &'static str| {
            tracing::info!(provider = provider_id, why, "a login failed");
            MatrixError::forbidden(why)
        };
        let stale = || refusal("This login has expired, or was not begun in this browser");
        let is_answered = |attempt: &Attempt| {
            attempt.provider == provider_id
                && Some(&attempt.secrets.state) == callback.state.as_ref()
        };
        let attempt = self.0.attempts.verify(cookie).filter(is_answered).ok_or_else(stale)?;
        let code = callback.code.ok_or_else(|| refusal("The login was declined"))?;

        let (provider, state) = (self.find(provider_id)?, attempt.secrets.state.clone());
        let Login { person, is_fresh } =
            provider.identify(code, attempt.secrets).await.map_err(failure_of(provider))?;
        if !self.0.finished_attempts.insert(state, ()) {
            return Err(stale());
        }
        if !person.claims.satisfy(&provider.settings) {
            let (provider, subject) = (&provider.settings.id, &person.subject);
            tracing::info!(provider, subject, "a login failed for want of the required claims");
            return Err(MatrixError::forbidden("You are not among those who may use this server"));
        }
        if !is_fresh && attempt.purpose.prompt() == Prompt::Always {
            let ProviderSettings { id, name, .. } = &provider.settings;
            tracing::warn!(provider = id, "a confirmation had no recent `auth_time`");
            let why = format!("{name} does not say that you have logged in just now");
            return Err(MatrixError::forbidden(why));
        }
        match attempt.purpose {
            Purpose::Visit { page, .. } => Ok(Finished::Visiting {
                page,
                user: self.0.accounts.log_in(&provider.settings, &person).await?,
            }),
            Purpose::LogIn(client) => Ok(self
                .issue_token(self.0.accounts.log_in(&provider.settings, &person).await?, client)),
            Purpose::Confirm(session) => {
                if self.0.accounts.find(&provider.settings, &person).await? != Some(session.user) {
                    return Err(refusal("You have logged in as somebody else"));
                }
                self.0.confirmed_sessions.insert(session.id, ());
                Ok(Finished::Confirmed)
            }
        }
    }

    fn issue_token(&self, user: OwnedUserId, client: ClientUrl) -> Finished {
        let token = random_word();
        let link = client.with_token(&token);
        self.0.login_tokens.insert(token, user.clone());
        match self.0.clients.iter().any(|listed| client.is_within(listed)) {
            true => Finished::LoggedIn { link },
            false => Finished::AskFirst { link, user, client },
        }
    }

    /// Whom a login token stands for. It works once.
    pub fn redeem(&self, login_token: &str) -> Option<OwnedUserId> {
        self.0.login_tokens.take(login_token)
    }

    /// The ID of a new session, unless `user` has no provider.
    pub async fn new_auth_session(&self, user: &UserId, action: Action) -> Result<Option<String>> {
        let linked = self.0.accounts.providers_of(user).await?;
        Ok(self.providers().find(|provider| linked.contains(&provider.id)).map(|provider| {
            let (user, provider) = (user.to_owned(), provider.id.clone());
            self.0.auth_sessions.sign(&AuthSession { user, action, id: random_word(), provider })
        }))
    }

    pub fn auth_session(&self, id: &str) -> Option<AuthSession> {
        self.0.auth_sessions.verify(id)
    }

    /// Whether the user has confirmed `session`. A confirmation works once.
    pub fn take_confirmation(&self, session: &AuthSession) -> bool {
        self.0.confirmed_sessions.take(&session.id).is_some()
    }

    fn find(&self, id: &str) -> Result<&Provider> {
        let found = self.0.providers.iter().find(|provider| provider.settings.id == id);
        found.ok_or_else(|| MatrixError::not_found("There is no such provider"))
    }
}

/// The cause is for the operator, and goes to the log.
fn failure_of(provider: &Provider) -> impl FnOnce(anyhow::Error) -> MatrixError {
    let ProviderSettings { id, name, .. } = &provider.settings;
    move |cause| {
        tracing::warn!(provider = id, "single sign-on failed: {cause:#}");
        let why = format!("{name} could not be reached, or did not confirm who you are");
        MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::Unknown, why)
    }
}
