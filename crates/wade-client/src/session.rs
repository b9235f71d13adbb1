//! The caller of an endpoint that needs an access token.

use std::sync::Arc;

use axum::extract::FromRef;
use ruma::{
    DeviceId, OwnedDeviceId, OwnedUserId, UserId,
    api::{
        auth_scheme::{AccessToken, AccessTokenOptional},
        error::ErrorCode,
    },
};
use serde::Deserialize;
use wade_accounts::{Accounts, Authenticated, Sessions};
use wade_appservices::{Appservice, Appservices};
use wade_blocklist::Blocklist;
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies, is_read_only};
use wade_limits::{Payer, sizes};
use wade_rooms::Rooms;
use wade_store::Store;

use crate::{disk_share, rate_limit::Limiters, settings::Settings, suspension};

/// A caller with a valid access token, or an application service that acts for one of its users.
#[derive(Clone, Debug)]
pub(crate) struct Session {
    pub user_id: OwnedUserId,
    /// What transaction IDs and syncs belong to. An application service that names no device has
    /// an ID of its own here, and [`Self::device`] tells the two apart.
    pub device_id: OwnedDeviceId,
    pub is_suspended: bool,
    /// The servers whose users the caller hears from.
    pub servers: Blocklist,
    proof: Arc<Proof>,
}

#[derive(Debug)]
enum Proof {
    AccessToken(Authenticated),
    Appservice { appservice: Appservice, has_device: bool },
}

/// Whom an application service asks to act as (Application Service API, "Identity assertion").
#[derive(Deserialize)]
struct Assertion {
    user_id: Option<OwnedUserId>,
    device_id: Option<OwnedDeviceId>,
    #[serde(rename = "org.matrix.msc3202.device_id")]
    unstable_device_id: Option<OwnedDeviceId>,
}

type Parts = (Sessions, Accounts, Rooms, Appservices, Arc<Limiters>, Arc<Settings>);

impl Session {
    /// For paths that name a user, who must be the caller.
    pub(crate) fn require_own(&self, user_id: &UserId) -> Result<()> {
        let own = self.user_id == user_id;
        own.then_some(()).ok_or_else(|| MatrixError::forbidden("That belongs to another user"))
    }

    pub(crate) fn appservice(&self) -> Option<&Appservice> {
        match &*self.proof {
            Proof::AccessToken(_) => None,
            Proof::Appservice { appservice, .. } => Some(appservice),
        }
    }

    pub(crate) fn is_rate_limited(&self) -> bool {
        match &*self.proof {
            Proof::AccessToken(proof) => !proof.is_exempt,
            Proof::Appservice { appservice, .. } => appservice.is_rate_limited_as(&self.user_id),
        }
    }

    /// Passes `outcome` on. An admin, who can read it on the status page too, is told why a peer has failed.
    pub(crate) async fn explain<T>(&self, store: &Store, outcome: Result<T>) -> Result<T> {
        let (user, device) = (self.user_id.clone(), self.device_id.clone());
        let is_admin = move |store: &Store| -> wade_store::Result<_> {
            Ok(store.account(&user)?.is_some_and(|it| it.is_admin)
                && !store.is_appservice_session(&user, &device)?)
        };
        match outcome {
            Err(error) if self.appservice().is_none() => match store.read(is_admin).await {
                Ok(true) => Err(error.as_told_to_an_admin()),
                _ => Err(error),
            },
            outcome => outcome,
        }
    }

    /// Fails for an application service that has named no device.
    pub(crate) fn device(&self) -> Result<&DeviceId> {
        match &*self.proof {
            Proof::Appservice { has_device: false, .. } => {
                Err(MatrixError::missing_param("This needs a `device_id`"))
            }
            _ => Ok(&self.device_id),
        }
    }

    /// Fails if the session has ended since it was authenticated, or may no longer make changes.
    pub(crate) async fn confirm_good_standing(
        &self,
        sessions: &Sessions,
        accounts: &Accounts,
    ) -> Result<()> {
        let is_suspended = self.confirm(sessions, accounts, false).await?;
        if is_suspended { Err(suspension::refusal()) } else { Ok(()) }
    }

    /// Fails if the session has ended or is locked. Returns whether its user is suspended now.
    async fn confirm(
        &self,
        sessions: &Sessions,
        accounts: &Accounts,
        is_logout: bool,
    ) -> Result<bool> {
        match &*self.proof {
            Proof::AccessToken(proof) => {
                let proof = sessions.confirm(proof.clone()).await?;
                if !is_logout {
                    proof.require_unlocked()?;
                }
                Ok(proof.is_suspended)
            }
            Proof::Appservice { .. } => {
                accounts.require_unlocked(&self.user_id).await?;
                accounts.is_suspended(&self.user_id).await
            }
        }
    }

    fn of_token(proof: Authenticated, servers: Blocklist) -> Self {
        let Authenticated { user_id, device_id, is_suspended, .. } = proof.clone();
        Self { user_id, device_id, is_suspended, servers, proof: Proof::AccessToken(proof).into() }
    }

    async fn asserted_by(
        appservice: Appservice,
        Assertion { user_id, device_id, unstable_device_id }: Assertion,
        (sessions, accounts): (&Sessions, &Accounts),
        servers: Blocklist,
    ) -> Result<Self> {
        let user_id = user_id.unwrap_or_else(|| appservice.sender().to_owned());
        if !appservice.has_user(&user_id) {
            return Err(MatrixError::forbidden("The application service cannot act as that user"));
        }
        let is_suspended = accounts.is_suspended(&user_id).await?;
        accounts.require_unlocked(&user_id).await?;
        let named = device_id.or(unstable_device_id);
        if let Some(id) = &named
            && sessions.devices(&user_id).await?.iter().all(|device| device.device_id != *id)
        {
            return Err(MatrixError::bad_request(ErrorCode::UnknownDevice, "No such device"));
        }
        let has_device = named.is_some();
        let device_id = named.unwrap_or_else(|| format!("appservice:{}", appservice.id()).into());
        let proof = Proof::Appservice { appservice, has_device }.into();
        Ok(Self { user_id, device_id, is_suspended, servers, proof })
    }
}

impl Satisfies<AccessToken> for Session {}
impl Satisfies<AccessTokenOptional> for Session {}

impl<S: Sync> Caller<S> for Session
where
    Parts: FromRef<S>,
{
    const NEEDS_BODY: bool = false;
    const BODY_LIMIT: usize = sizes::USER_REQUEST;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let token = request.access_token()?;
        let (sessions, accounts, rooms, appservices, limiters, settings) =
            Parts::from_ref(services);
        let servers = settings.servers.clone();
        let session = match appservices.authenticate(&token, request.ip()) {
            Some(it) => {
                Self::asserted_by(it, request.query()?, (&sessions, &accounts), servers).await?
            }
            None => {
                Self::of_token(sessions.authenticate(&token, request.address()).await?, servers)
            }
        };
        if let Proof::AccessToken(proof) = &*session.proof
            && !is_logout(request)
        {
            proof.require_unlocked()?;
        }
        if session.is_suspended && needs_good_standing(request) {
            return Err(suspension::refusal());
        }
        if !is_read_only(request.http().method(), request.http().uri().path())
            && session.is_rate_limited()
        {
            limiters.changes.admit(&session.user_id)?;
        }
        if disk_share::cost(request).is_some() {
            rooms.disk_shares().users.check(&session.user_id)?;
        }
        Ok(session)
    }

    fn recheck(
        &self,
        request: &Incoming,
        services: &S,
    ) -> impl Future<Output = Result<()>> + Send + 'static {
        let (sessions, accounts, rooms, ..) = Parts::from_ref(services);
        // Only now is the body's size known. Other requests may have used up the share meanwhile.
        let spend = |bytes| rooms.disk_shares().users.spend(&self.user_id, bytes);
        let has_space = disk_share::cost(request).map_or(Ok(()), spend);
        let (session, needs_good_standing) = (self.clone(), needs_good_standing(request));
        let is_logout = is_logout(request);
        async move {
            has_space?;
            // A long poll holds this future while it waits, and should not have the space for that.
            let is_suspended = Box::pin(session.confirm(&sessions, &accounts, is_logout)).await?;
            if is_suspended && needs_good_standing { Err(suspension::refusal()) } else { Ok(()) }
        }
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.user_id.clone()))
    }
}

/// A caller who needs no access token where passwords are reset by email, but may not have a wrong one.
pub(crate) struct MaybeSession(pub Option<Session>);

impl Satisfies<AccessTokenOptional> for MaybeSession {}

impl<S: Sync> Caller<S> for MaybeSession
where
    Parts: FromRef<S>,
{
    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let (.., settings) = Parts::from_ref(services);
        Ok(Self(match request.access_token() {
            Err(_) if settings.mailer.is_some() => None,
            _ => Some(Session::authenticate(request, services).await?),
        }))
    }
}

fn is_logout(request: &Incoming) -> bool {
    request.http().uri().path().split('/').nth(4) == Some("logout")
}

/// Whether a suspended user is refused `request`.
fn needs_good_standing(request: &Incoming) -> bool {
    let path = request.http().uri().path();
    !is_read_only(request.http().method(), path) && !suspension::permits(path)
}
