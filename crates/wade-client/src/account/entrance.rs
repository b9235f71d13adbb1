//! What every way of logging in shares.

use std::sync::Arc;

use ruma::OwnedUserId;
use wade_accounts::{Accounts, NewSession, PasswordProof, Sessions, Started};
use wade_http::{MatrixError, Result};
use wade_limits::Address;

use crate::{rate_limit::Limiters, settings::PasswordLogin};

/// Somebody who has shown who they are.
#[derive(Clone)]
pub(crate) struct Identified {
    pub user_id: OwnedUserId,
    /// The account's password at the time, if it had one.
    pub(super) proof: Option<PasswordProof>,
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Entrance {
    pub accounts: Accounts,
    pub limiters: Arc<Limiters>,
    pub passwords: PasswordLogin,
    pub sessions: Sessions,
}

impl Entrance {
    pub(super) async fn check_password(
        &self,
        name: &str,
        password: String,
        address: Address,
    ) -> Result<Identified> {
        let Self { accounts, limiters, passwords, .. } = self;
        passwords.require()?;
        limiters.logins.admit(&address)?;
        let user_id = accounts.identify_with_password(name).await?.ok_or_else(wrong_password)?;
        limiters.admit_login_to(&user_id, address)?;
        let log_refusal = |refusal: &MatrixError| {
            let (user, why) = (user_id.as_str(), refusal.message());
            tracing::info!(user, from = %address, why, "a login failed");
        };
        let proof = accounts.prove(&user_id, password).await.inspect_err(log_refusal)?;
        if proof.is_none() {
            // A name that is nobody's may be a password in the wrong field.
            let user = accounts.has_password(&user_id).await?.then_some(user_id.as_str());
            tracing::info!(user, from = %address, "a login failed");
            return Err(wrong_password());
        }
        accounts.require_unlocked(&user_id).await.inspect_err(log_refusal)?;
        Ok(Identified { user_id, proof })
    }

    /// For a user whom a provider or a bridge has identified.
    pub(super) async fn without_password(&self, user_id: OwnedUserId) -> Result<Identified> {
        Ok(Identified { proof: self.accounts.current_password(&user_id).await?, user_id })
    }

    /// Fails if the password has been changed since, or the account locked or closed.
    pub(super) async fn recheck(&self, Identified { user_id, proof }: &Identified) -> Result<()> {
        if self.accounts.current_password(user_id).await? != *proof {
            return Err(wrong_password());
        }
        self.accounts.require_active(user_id).await
    }

    pub(crate) async fn start_session(&self, who: &Identified, new: NewSession) -> Result<Started> {
        self.recheck(who).await?;
        let started = self.sessions.start(&who.user_id, new).await?;
        // A deactivation or a change of password ends the sessions that it finds, and may have come
        // just before this one.
        if let Err(refusal) = self.recheck(who).await {
            self.sessions.end(&who.user_id, |device| device == started.device_id).await?;
            return Err(refusal);
        }
        Ok(started)
    }
}

fn wrong_password() -> MatrixError {
    MatrixError::forbidden("Wrong username or password")
}
