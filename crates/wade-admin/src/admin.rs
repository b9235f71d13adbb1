//! The caller of every endpoint that says or changes anything about the server.

use axum::extract::FromRef;
use ruma::{OwnedUserId, ServerName, UserId};
use subtle::ConstantTimeEq;
use wade_accounts::{Accounts, Authenticated, Role, Sessions};
use wade_http::{Caller, Incoming, MatrixError, Result};
use wade_limits::{Payer, sizes};

/// The [`Operator`], or a user whose account has [`Role::Admin`] at this moment and is not suspended.
/// A session that an application service has opened for such a user does not count.
#[derive(Clone, Debug)]
pub(crate) struct Admin {
    pub user_id: OwnedUserId,
    /// The operator has none.
    session: Option<Authenticated>,
}

/// Whoever can read the token in the data folder, as the command line does. They have no account.
#[derive(Clone)]
pub struct Operator {
    token: String,
    /// For the log and for limits. No user can register it, since it has a capital letter.
    user_id: OwnedUserId,
}

impl Operator {
    pub fn new(server_name: &ServerName, token: String) -> Self {
        let user_id = UserId::parse_with_server_name("Operator", server_name);
        Self { token, user_id: user_id.expect("the server's name leaves room for users") }
    }
}

impl<S: Sync> Caller<S> for Admin
where
    (Operator, Sessions, Accounts): FromRef<S>,
{
    const NEEDS_BODY: bool = false;
    const BODY_LIMIT: usize = sizes::USER_REQUEST;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let token = request.access_token()?;
        let (operator, sessions, accounts) = FromRef::from_ref(services);
        let Operator { token: operators, user_id } = operator;
        if operators.as_bytes().ct_eq(token.as_bytes()).into() {
            return Ok(Self { user_id, session: None });
        }
        let session = Sessions::authenticate(&sessions, &token, request.address()).await?;
        require_admin(&accounts, &sessions, &session).await?;
        Ok(Self { user_id: session.user_id.clone(), session: Some(session) })
    }

    fn recheck(
        &self,
        _: &Incoming,
        services: &S,
    ) -> impl Future<Output = Result<()>> + Send + 'static {
        let (_, sessions, accounts): (Operator, Sessions, Accounts) = FromRef::from_ref(services);
        let session = self.session.clone();
        async move {
            let Some(session) = session else { return Ok(()) };
            require_admin(&accounts, &sessions, &sessions.confirm(session).await?).await
        }
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.user_id.clone()))
    }
}

async fn require_admin(
    accounts: &Accounts,
    sessions: &Sessions,
    session: &Authenticated,
) -> Result<()> {
    session.require_unlocked()?;
    if sessions.is_of_an_appservice(&session.user_id, &session.device_id).await? {
        return Err(MatrixError::forbidden(
            "A session that an application service has opened is no admin's",
        ));
    }
    match accounts.role(&session.user_id).await? {
        Role::Admin if !session.is_suspended => Ok(()),
        _ => Err(MatrixError::forbidden("You are not an admin of this server")),
    }
}

impl Admin {
    /// Leaves a line in the log, so that admins can see what each other have done.
    pub(crate) fn did(&self, what: impl std::fmt::Display) {
        tracing::info!("{} {what}", self.user_id);
    }
}
