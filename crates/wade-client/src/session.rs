//! The caller of an endpoint that needs an access token.

use std::sync::Arc;

use axum::extract::FromRef;
use ruma::{
    OwnedDeviceId, OwnedUserId, UserId,
    api::auth_scheme::{AccessToken, AccessTokenOptional},
};
use wade_accounts::{Authenticated, Sessions};
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies, is_read_only};
use wade_limits::{Payer, sizes};

use crate::{rate_limit::Limiters, suspension};

/// A caller with a valid access token.
#[derive(Clone, Debug)]
pub(crate) struct Session {
    pub user_id: OwnedUserId,
    pub device_id: OwnedDeviceId,
    pub is_suspended: bool,
    proof: Arc<Authenticated>,
}

impl Session {
    /// For paths that name a user, who must be the caller.
    pub(crate) fn require_own(&self, user_id: &UserId) -> Result<()> {
        let own = self.user_id == user_id;
        own.then_some(()).ok_or_else(|| MatrixError::forbidden("That belongs to another user"))
    }
}

impl Satisfies<AccessToken> for Session {}
impl Satisfies<AccessTokenOptional> for Session {}

impl<S: Sync> Caller<S> for Session
where
    (Sessions, Arc<Limiters>): FromRef<S>,
{
    const NEEDS_BODY: bool = false;
    const BODY_LIMIT: usize = sizes::USER_REQUEST;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let token = request.access_token()?;
        let (sessions, limiters) = <(Sessions, Arc<Limiters>)>::from_ref(services);
        let proof = sessions.authenticate(&token, request.address()).await?;
        let Authenticated { user_id, device_id, is_suspended, .. } = proof.clone();
        if is_suspended && needs_good_standing(request) {
            return Err(suspension::refusal());
        }
        if !is_read_only(request.http().method(), request.http().uri().path()) {
            limiters.changes.admit(&user_id)?;
        }
        Ok(Self { user_id, device_id, is_suspended, proof: proof.into() })
    }

    fn recheck(
        &self,
        request: &Incoming,
        services: &S,
    ) -> impl Future<Output = Result<()>> + Send + 'static {
        let (sessions, _) = <(Sessions, Arc<Limiters>)>::from_ref(services);
        let (proof, needs_good_standing) =
            (Authenticated::clone(&self.proof), needs_good_standing(request));
        async move {
            let is_refused = sessions.confirm(proof).await?.is_suspended && needs_good_standing;
            if is_refused { Err(suspension::refusal()) } else { Ok(()) }
        }
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.user_id.clone()))
    }
}

/// Whether a suspended user is refused `request`.
fn needs_good_standing(request: &Incoming) -> bool {
    let path = request.http().uri().path();
    !is_read_only(request.http().method(), path) && !suspension::permits(path)
}
