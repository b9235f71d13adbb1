//! Registrations that are under way. Some clients name the account in their first request, and
//! send only `auth` in the next.

use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use ruma::api::client::{
    account::register::v3::Request,
    uiaa::{AuthData, RegistrationToken},
};
use tokio::time::Instant;
use wade_accounts::random_word;
use wade_http::{MatrixError, Result};
use wade_limits::strangers;

/// Long enough to go and ask for a registration token.
const LIFETIME: Duration = Duration::from_mins(30);
/// Roughly what an application takes beside its texts.
const ENTRY_BYTES: usize = 1024;

/// The last request of each session. They hold passwords, so they are kept in memory only.
pub(crate) struct Applications(Mutex<Cache<String, (Instant, Request), ByBytes>>);

impl Default for Applications {
    fn default() -> Self {
        Self(Cache::with_weighter(64, strangers::REGISTRATION_BYTES, ByBytes).into())
    }
}

impl Applications {
    /// Fills in what `request` leaves out from its session, and gives that if it is known.
    pub(super) fn complete(&self, request: &mut Request) -> Result<Option<String>> {
        let Some(session) = request.auth.as_ref().and_then(AuthData::session) else {
            return Ok(None);
        };
        let mut all = self.0.lock();
        all.retain(|_, (at, _)| at.elapsed() < LIFETIME);
        let Some((_, earlier)) = all.get(session).cloned() else {
            if request.username.is_none() || request.password.is_none() {
                return Err(MatrixError::invalid_param("The session has expired. Start again"));
            }
            return Ok(None);
        };
        request.username = request.username.take().or(earlier.username);
        request.password = request.password.take().or(earlier.password);
        request.device_id = request.device_id.take().or(earlier.device_id);
        request.initial_device_display_name =
            request.initial_device_display_name.take().or(earlier.initial_device_display_name);
        request.inhibit_login |= earlier.inhibit_login;
        request.refresh_token |= earlier.refresh_token;
        let session = session.to_owned();
        if earlier.auth.is_some()
            && matches!(request.auth, Some(AuthData::FallbackAcknowledgement(_)))
        {
            request.auth = earlier.auth;
        }
        Ok(Some(session))
    }

    /// Keeps the valid `token` that was given on the fallback page. Says whether the session is known.
    pub(super) fn add_token(&self, session: &str, token: &str) -> bool {
        let auth = AuthData::RegistrationToken(RegistrationToken::new(token.to_owned()));
        self.0.lock().get_mut(session).map(|mut kept| kept.1.auth = Some(auth)).is_some()
    }

    /// Keeps `request` under `session`, or under a new one. A client never chooses the name, which
    /// another could then guess.
    pub(super) fn keep(&self, session: Option<String>, request: Request) -> String {
        // Only what is weighed is kept, whatever else a request may have.
        let mut kept = Request::new();
        (kept.username, kept.password) = (request.username, request.password);
        kept.device_id = request.device_id;
        kept.initial_device_display_name = request.initial_device_display_name;
        (kept.inhibit_login, kept.refresh_token) = (request.inhibit_login, request.refresh_token);
        let session = session.unwrap_or_else(random_word);
        self.0.lock().insert(session.clone(), (Instant::now(), kept));
        session
    }

    pub(super) fn end(&self, session: Option<String>) {
        if let Some(session) = session {
            self.0.lock().remove(&session);
        }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<String, (Instant, Request)> for ByBytes {
    fn weight(&self, _: &String, (_, request): &(Instant, Request)) -> u64 {
        let texts = [&request.username, &request.password, &request.initial_device_display_name];
        (ENTRY_BYTES + texts.into_iter().flatten().map(String::len).sum::<usize>()) as u64
    }
}
