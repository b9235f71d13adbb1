//! Access tokens, and the devices that they stand for.

use std::sync::Arc;

use axum::extract::FromRef;
use http::StatusCode;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use rand::distr::{Alphanumeric, SampleString};
use ruma::{
    DeviceId, ID_MAX_BYTES, OwnedDeviceId, OwnedUserId, UserId,
    api::{
        auth_scheme::{AccessToken, AuthScheme},
        error::ErrorCode,
    },
};
use sha2::{Digest, Sha256};
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies};
use wade_limits::{Payer, sizes};
use wade_store::{Batch, Store, accounts::TokenHash};

use crate::rate_limit::Limiters;

const TOKENS_KEPT: usize = 1024;

/// A caller with a valid access token.
#[derive(Clone, Debug)]
pub(crate) struct Session {
    pub user_id: OwnedUserId,
    pub device_id: OwnedDeviceId,
}

impl Session {
    /// For paths that name a user, who must be the caller.
    pub(crate) fn require_own(&self, user_id: &UserId) -> Result<()> {
        let own = self.user_id == user_id;
        own.then_some(()).ok_or_else(|| MatrixError::forbidden("That belongs to another user"))
    }
}

impl Satisfies<AccessToken> for Session {}

impl<S: Sync> Caller<S> for Session
where
    (Sessions, Arc<Limiters>): FromRef<S>,
{
    const NEEDS_BODY: bool = false;
    const BODY_LIMIT: usize = sizes::USER_REQUEST;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let token = AccessToken::extract_authentication(request.http()).map_err(|error| {
            MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::MissingToken, error)
        })?;
        let (sessions, limiters) = <(Sessions, Arc<Limiters>)>::from_ref(services);
        let session = sessions.find(&token).await?;
        if !request.http().method().is_safe() {
            limiters.changes.admit(&session.user_id)?;
        }
        Ok(session)
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.user_id.clone()))
    }
}

pub(crate) struct Started {
    pub device_id: OwnedDeviceId,
    pub access_token: String,
}

#[derive(Clone)]
pub(crate) struct Sessions {
    store: Store,
    recent: Arc<Mutex<Recent>>,
}

/// The tokens that were good when last looked up. They are forgotten whenever any token ends.
struct Recent {
    sessions: Cache<[u8; 32], Session>,
    /// Counts the times, so that a look-up which began before one of them is not kept after it.
    forgotten: u64,
}

impl Sessions {
    pub(crate) fn new(store: Store) -> Self {
        let recent = Recent { sessions: Cache::new(TOKENS_KEPT), forgotten: 0 };
        Self { store, recent: Arc::new(recent.into()) }
    }

    /// Naming a device that the user already has ends its earlier session.
    pub(crate) async fn start(
        &self,
        user_id: &UserId,
        device_id: Option<OwnedDeviceId>,
        display_name: Option<String>,
    ) -> Result<Started> {
        let started = Started {
            device_id: device_id.unwrap_or_else(DeviceId::new),
            access_token: format!("wade_{}", Alphanumeric.sample_string(&mut rand::rng(), 40)),
        };
        let name = display_name.map(|name| name.chars().take(ID_MAX_BYTES).collect());
        let mut batch = Batch::default();
        batch.log_in(user_id, &started.device_id, name, hash(&started.access_token));
        self.commit(batch).await?;
        Ok(started)
    }

    async fn find(&self, token: &str) -> Result<Session> {
        let hash = hash(token);
        let (known, forgotten) = {
            let recent = self.recent.lock();
            (recent.sessions.get(&hash.0).cloned(), recent.forgotten)
        };
        if let Some(session) = known {
            return Ok(session);
        }
        let device = self.store.read(move |store| store.device_with_token(hash)).await?;
        let (user_id, device_id) = device.ok_or_else(|| {
            MatrixError::new(
                StatusCode::UNAUTHORIZED,
                ErrorCode::UnknownToken,
                "Unknown access token",
            )
            .with_field("soft_logout", false)
        })?;
        let (session, mut recent) = (Session { user_id, device_id }, self.recent.lock());
        if recent.forgotten == forgotten {
            recent.sessions.insert(hash.0, session.clone());
        }
        Ok(session)
    }

    /// Even a commit that fails may have reached the disk.
    async fn commit(&self, batch: Batch) -> Result<()> {
        let outcome = self.store.commit(batch).await;
        let mut recent = self.recent.lock();
        recent.sessions.clear();
        recent.forgotten += 1;
        Ok(outcome.map(drop)?)
    }

    pub(crate) async fn end(&self, session: &Session) -> Result<()> {
        let mut batch = Batch::default();
        batch.remove_device(&session.user_id, &session.device_id);
        self.commit(batch).await
    }

    pub(crate) async fn end_all(&self, user_id: &UserId) -> Result<()> {
        let (user, mut batch) = (user_id.to_owned(), Batch::default());
        for device in self.store.read(move |store| store.device_identities(&user)).await? {
            batch.remove_device(user_id, &device.device_id);
        }
        self.commit(batch).await
    }
}

/// A copy of the database lets nobody in. Tokens are random, so a fast hash is enough.
fn hash(token: &str) -> TokenHash {
    TokenHash(Sha256::digest(token).into())
}
