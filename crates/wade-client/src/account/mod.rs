//! Accounts: creating them and proving that one is yours.

mod interactive;
pub(crate) mod login;
mod passwords;
pub(crate) mod register;
pub(crate) mod shared_secret;

use ruma::{ID_MAX_BYTES, OwnedServerName, OwnedUserId, UserId, api::error::ErrorCode};
use wade_http::{MatrixError, Result};
use wade_store::{Batch, Store};

use self::passwords::Passwords;
pub(crate) use self::{
    interactive::{Interactive, PasswordStage},
    shared_secret::Nonces,
};

pub(crate) struct Accounts {
    server_name: OwnedServerName,
    store: Store,
    passwords: Passwords,
}

impl Accounts {
    pub(crate) fn new(server_name: OwnedServerName, store: Store) -> Self {
        Self { server_name, store, passwords: Passwords::new() }
    }

    /// The user ID that `username` would get, if it is valid and free.
    async fn available(&self, username: &str) -> Result<OwnedUserId> {
        let user_id =
            UserId::parse(format!("@{}:{}", username.to_ascii_lowercase(), self.server_name))
                .ok()
                .filter(|id| id.server_name() == self.server_name && id.validate_strict().is_ok())
                .filter(|id| id.as_str().len() <= ID_MAX_BYTES)
                .ok_or_else(|| {
                    let message = "A username is short, and has only a-z, 0-9 and = _ - . / +";
                    MatrixError::bad_request(ErrorCode::InvalidUsername, message)
                })?;
        let id = user_id.clone();
        match self.store.read(move |store| store.profile(&id)).await? {
            Some(_) => Err(user_in_use()),
            None => Ok(user_id),
        }
    }

    /// Without a password, the account is reachable only through the session it starts with.
    async fn create(&self, user_id: &UserId, password: Option<String>) -> Result<()> {
        let password_hash = match password {
            Some(password) => Some(self.passwords.hash(password).await?),
            None => None,
        };
        let mut batch = Batch::default();
        batch.add_account(user_id, password_hash, user_id.localpart());
        match self.store.commit(batch).await {
            Ok(_) => Ok(()),
            Err(wade_store::Error::Conflict) => Err(user_in_use()),
            Err(error) => Err(error.into()),
        }
    }

    /// The local user meant by a localpart or a whole user ID, in either case of letters.
    fn identify(&self, name: &str) -> Result<OwnedUserId> {
        let suffix = format!(":{}", self.server_name);
        let localpart =
            name.strip_prefix('@').and_then(|id| id.strip_suffix(&suffix)).unwrap_or(name);
        UserId::parse(format!("@{}{suffix}", localpart.to_ascii_lowercase()))
            .ok()
            .filter(|id| id.as_str().len() <= ID_MAX_BYTES)
            .ok_or_else(wrong_password)
    }

    async fn check_password(&self, user_id: &UserId, password: String) -> Result<()> {
        self.has_password(user_id, password).await?.then_some(()).ok_or_else(wrong_password)
    }

    async fn has_password(&self, user_id: &UserId, password: String) -> Result<bool> {
        let id = user_id.to_owned();
        let hash = self.store.read(move |store| store.password_hash(&id)).await?;
        self.passwords.matches(password, hash).await
    }
}

fn user_in_use() -> MatrixError {
    MatrixError::bad_request(ErrorCode::UserInUse, "That username is taken")
}

fn wrong_password() -> MatrixError {
    MatrixError::forbidden("Wrong username or password")
}
