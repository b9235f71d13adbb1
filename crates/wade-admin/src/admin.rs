//! The caller of every endpoint that says or changes anything about the server.

use axum::extract::FromRef;
use http::StatusCode;
use ruma::{
    OwnedUserId,
    api::{
        auth_scheme::{AccessToken, AuthScheme},
        error::ErrorCode,
    },
};
use wade_accounts::{Accounts, Role, Sessions};
use wade_http::{Caller, Incoming, MatrixError, Result};
use wade_limits::{Payer, sizes};

/// A caller with a valid access token, whose account has [`Role::Admin`] at this moment.
#[derive(Clone, Debug)]
pub(crate) struct Admin {
    pub user_id: OwnedUserId,
}

impl<S: Sync> Caller<S> for Admin
where
    (Sessions, Accounts): FromRef<S>,
{
    const NEEDS_BODY: bool = false;
    const BODY_LIMIT: usize = sizes::USER_REQUEST;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let token = AccessToken::extract_authentication(request.http()).map_err(|error| {
            MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::MissingToken, error)
        })?;
        let (sessions, accounts) = <(Sessions, Accounts)>::from_ref(services);
        let (user_id, _) = sessions.authenticate(&token, request.address()).await?;
        match accounts.role(&user_id).await? {
            Role::Admin => Ok(Self { user_id }),
            Role::User => Err(MatrixError::forbidden("You are not an admin of this server")),
        }
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.user_id.clone()))
    }
}
