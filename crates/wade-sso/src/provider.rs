//! Talking to one OpenID provider, by the authorization code flow with PKCE.

use std::{
    pin::Pin,
    sync::OnceLock,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use openidconnect::{
    AsyncHttpClient, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IdToken, Nonce,
    OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, Scope, TokenResponse,
    UserInfoClaims,
    core::{
        CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreGenderClaim,
        CoreJsonWebKeySet, CoreJweContentEncryptionAlgorithm, CoreJwsSigningAlgorithm,
        CoreProviderMetadata,
    },
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::Mutex, time::Instant};
use url::Url;
use wade_limits::sizes;
use wade_net::{Limits, WebClient};

use crate::{
    ProviderSettings,
    claims::{Claims, Person},
    odd_token::OddToken,
    settings::is_loopback,
};

const DISCOVERY_LIFETIME: Duration = Duration::from_hours(1);
/// Anybody can begin a login, and must not be able to flood a provider that is down through us.
const DISCOVERY_RETRY: Duration = Duration::from_secs(5);
/// How long ago a fresh login may have been, with room for the provider's clock.
const MAX_LOGIN_AGE: Duration = Duration::from_mins(2);

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;
type IdTokenWithAllClaims =
    IdToken<Claims, CoreGenderClaim, CoreJweContentEncryptionAlgorithm, CoreJwsSigningAlgorithm>;

/// The random values that tie a provider's answer to the request that we sent it.
#[derive(Deserialize, Serialize)]
pub(crate) struct Secrets {
    pub state: String,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
}

/// Whether a session that the person already has at the provider is enough.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prompt {
    IfNeeded,
    Always,
}

pub(crate) struct Login {
    pub person: Person,
    /// Whether they have just proved who they are, and did not merely have a session at the provider.
    pub is_fresh: bool,
}

pub(crate) struct Provider {
    pub settings: ProviderSettings,
    callback: String,
    web: Web,
    /// The latest outcome of discovery, and until when it stands.
    discovered: Mutex<Option<(Result<CoreProviderMetadata, String>, Instant)>>,
}

impl Provider {
    /// Nothing is asked of the provider yet, so the server starts whether or not that is up.
    pub(crate) fn new(settings: ProviderSettings, callback: String, web: WebClient) -> Self {
        let web = Web { client: web, needs_tls: !is_loopback(settings.issuer.0.url()) };
        Self { settings, callback, web, discovered: Mutex::default() }
    }

    /// Where to send the browser.
    pub(crate) async fn authorize(&self, prompt: Prompt) -> Result<(Url, Secrets)> {
        let client = self.client(self.metadata().await?)?;
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let flow = CoreAuthenticationFlow::AuthorizationCode;
        let scopes = self.settings.scopes.iter().filter(|scope| *scope != "openid");
        let mut request = client
            .authorize_url(flow, CsrfToken::new_random, Nonce::new_random)
            .add_scopes(scopes.cloned().map(Scope::new))
            .set_pkce_challenge(challenge);
        if prompt == Prompt::Always {
            request = request.add_prompt(CoreAuthPrompt::Login).set_max_age(MAX_LOGIN_AGE);
        }
        let (url, state, nonce) = request.url();
        self.web.check(url.scheme())?;
        Ok((url, Secrets { state: state.into_secret(), nonce, verifier }))
    }

    /// Exchanges `code` for an ID token, and checks its signature, issuer, audience, expiry and nonce.
    pub(crate) async fn identify(&self, code: String, secrets: Secrets) -> Result<Login> {
        let metadata = self.metadata().await?;
        let client = self.client(metadata.clone())?;
        let exchange = client.exchange_code(AuthorizationCode::new(code))?;
        let web = TokenWeb { web: &self.web, odd_token: OnceLock::new() };
        let tokens = exchange.set_pkce_verifier(secrets.verifier).request_async(&web).await?;
        let odd_token = web.odd_token.into_inner();
        let id_token = tokens.id_token().context("there is no ID token")?;
        let id_token: IdTokenWithAllClaims = id_token.to_string().parse()?;

        // The keys are fetched for each login, so a change of keys takes effect at once.
        let keys = CoreJsonWebKeySet::fetch_async(metadata.jwks_uri(), &self.web).await?;
        let algorithms = metadata.id_token_signing_alg_values_supported().clone();
        let client = self.client(metadata.set_jwks(keys))?;
        // Some providers list further audiences. The token must then say that it was issued to us.
        let mut verifier = client.id_token_verifier().set_other_audience_verifier_fn(|_| true);
        if let Some(token) = &odd_token {
            let secret = self.settings.client_secret.as_deref();
            verifier = token.check_signature(verifier, &algorithms, secret)?;
        }
        let verified = id_token.claims(&verifier, &secrets.nonce)?;
        let is_ours = match verified.authorized_party() {
            Some(party) => **party == self.settings.client_id,
            None => verified.audiences().len() == 1,
        };
        ensure!(is_ours, "the ID token was issued to another client");
        // Whoever holds the browser can take `prompt` and `max_age` out of the link.
        let is_fresh = verified.auth_time().map_or(self.settings.confirm_without_auth_time, |at| {
            SystemTime::from(at).elapsed().unwrap_or_else(|ahead| ahead.duration()) <= MAX_LOGIN_AGE
        });
        let subject = verified.subject();
        ensure!(
            (1..=255).contains(&subject.len()) && !subject.contains(char::is_control),
            "the subject is malformed"
        );

        let mut claims = Claims::default();
        claims.add(verified);
        claims.add(&odd_token.map(|token| token.claims));
        if !claims.are_complete_for(&self.settings)
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(subject.clone()))
        {
            let web = UserInfoWeb { web: &self.web, claims: OnceLock::new() };
            let more: UserInfoClaims<Claims, CoreGenderClaim> = request.request_async(&web).await?;
            claims.add(&more);
            claims.add(&web.claims.get());
        }
        Ok(Login { person: Person { subject: subject.to_string(), claims }, is_fresh })
    }

    async fn metadata(&self) -> Result<CoreProviderMetadata> {
        let mut discovered = self.discovered.lock().await;
        let (outcome, _) = match &*discovered {
            Some(known) if Instant::now() < known.1 => known,
            _ => {
                let issuer = self.settings.issuer.0.clone();
                let outcome = CoreProviderMetadata::discover_async(issuer, &self.web).await;
                let outcome = outcome.map_err(|error| format!("{:#}", anyhow!(error)));
                let lifetime = if outcome.is_ok() { DISCOVERY_LIFETIME } else { DISCOVERY_RETRY };
                discovered.insert((outcome, Instant::now() + lifetime))
            }
        };
        outcome.clone().map_err(|why| anyhow!("discovery failed: {why}"))
    }

    fn client(&self, metadata: CoreProviderMetadata) -> Result<Client> {
        let methods = metadata.token_endpoint_auth_methods_supported();
        let takes_basic =
            methods.is_none_or(|it| it.contains(&CoreClientAuthMethod::ClientSecretBasic));
        let id = ClientId::new(self.settings.client_id.clone());
        let secret = self.settings.client_secret.clone().map(ClientSecret::new);
        Ok(CoreClient::from_provider_metadata(metadata, id, secret)
            .set_auth_type(if takes_basic { AuthType::BasicAuth } else { AuthType::RequestBody })
            .set_redirect_uri(RedirectUrl::new(self.callback.clone())?))
    }
}

/// A provider may be on the operator's own network, so any address is allowed. It can still not
/// send us to some other service there, because that has no certificate for the provider's names.
struct Web {
    client: WebClient,
    needs_tls: bool,
}

impl Web {
    fn check(&self, scheme: &str) -> Result<(), wade_net::Error> {
        match scheme {
            "https" => Ok(()),
            "http" if !self.needs_tls => Ok(()),
            _ => Err(wade_net::Error::bad_answer("an endpoint does not begin with https://")),
        }
    }
}

impl<'c> AsyncHttpClient<'c> for Web {
    type Error = wade_net::Error;
    type Future = Pin<Box<dyn Future<Output = Result<HttpResponse, Self::Error>> + Send + 'c>>;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        Box::pin(async move {
            self.check(request.uri().scheme_str().unwrap_or_default())?;
            let limits = Limits::up_to(sizes::PROVIDER_ANSWER);
            Ok(self.client.send(request.map(Into::into), limits).await?.map(Into::into))
        })
    }
}

/// Puts the copy of an [`OddToken`] in its place.
struct TokenWeb<'w> {
    web: &'w Web,
    odd_token: OnceLock<OddToken>,
}

impl<'c> AsyncHttpClient<'c> for TokenWeb<'_> {
    type Error = wade_net::Error;
    type Future = <Web as AsyncHttpClient<'c>>::Future;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        Box::pin(async move {
            let mut answer = self.web.call(request).await?;
            if let Ok(mut tokens) = serde_json::from_slice::<Value>(answer.body())
                && let Some(token) = tokens["id_token"].as_str().and_then(OddToken::parse)
            {
                tokens["id_token"] = self.odd_token.get_or_init(|| token).copy.to_string().into();
                *answer.body_mut() = tokens.to_string().into();
            }
            Ok(answer)
        })
    }
}

/// The library refuses a user's info for any standard claim of another type, though we may have no use
/// for it. So it is left only the subject to check.
struct UserInfoWeb<'w> {
    web: &'w Web,
    claims: OnceLock<Value>,
}

impl<'c> AsyncHttpClient<'c> for UserInfoWeb<'_> {
    type Error = wade_net::Error;
    type Future = <Web as AsyncHttpClient<'c>>::Future;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        Box::pin(async move {
            let mut answer = self.web.call(request).await?;
            let typed = UserInfoClaims::<Claims, CoreGenderClaim>::from_json::<Self::Error>;
            // Where it can read them, it also mends some, such as a boolean in quotes.
            if typed(answer.body(), None).is_err()
                && let Ok(claims) = serde_json::from_slice(answer.body())
            {
                let subject = &self.claims.get_or_init(|| claims)["sub"];
                *answer.body_mut() = json!({ "sub": subject }).to_string().into();
            }
            Ok(answer)
        })
    }
}
