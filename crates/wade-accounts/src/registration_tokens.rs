//! Registration tokens that admins make, each for so many accounts or for so long.

use std::sync::Arc;

use ruma::UserId;
use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_store::{Batch, Store, registration_tokens::RegistrationToken};

use crate::{
    Accounts, Role,
    tokens::{hash, now},
};

/// The specification's limit on a registration token.
const MAX_LENGTH: usize = 64;

/// `None` stands for no limit.
#[derive(Clone, Copy, Debug)]
pub struct TokenLimits {
    pub uses_allowed: Option<u64>,
    /// In milliseconds since 1970.
    pub expiry: Option<u64>,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct RegistrationTokens {
    store: Store,
    accounts: Accounts,
    /// Held from reading a token until its change is on disk, so that no use goes uncounted.
    changing: Arc<Mutex<()>>,
}

impl RegistrationTokens {
    pub fn new(store: Store, accounts: Accounts) -> Self {
        Self { store, accounts, changing: Arc::default() }
    }

    pub fn is_valid(token: &RegistrationToken) -> bool {
        token.uses_allowed.is_none_or(|allowed| token.completed < allowed)
            && token.expiry.is_none_or(|expiry| now() < expiry)
    }

    pub async fn all(&self) -> Result<Vec<RegistrationToken>> {
        Ok(self.store.read(Store::registration_tokens).await?)
    }

    /// Hashes are compared, so that the time that it takes gives no token away.
    pub async fn find(&self, token: &str) -> Result<Option<RegistrationToken>> {
        let wanted = hash(token);
        Ok(self.all().await?.into_iter().find(|known| hash(&known.token) == wanted))
    }

    pub async fn get(&self, token: &str) -> Result<RegistrationToken> {
        self.find(token).await?.ok_or_else(|| MatrixError::not_found("No such registration token"))
    }

    pub async fn add(&self, token: String, limits: TokenLimits) -> Result<RegistrationToken> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._~-".contains(&byte);
        if !(1..=MAX_LENGTH).contains(&token.len()) || !token.bytes().all(is_allowed) {
            let why = "A token has up to 64 of the characters A-Z, a-z, 0-9 and . _ ~ -";
            return Err(MatrixError::invalid_param(why));
        } else if matches!(&*token, "." | "..") {
            return Err(MatrixError::invalid_param("No URL could name that token to delete it"));
        }
        let _changing = self.changing.lock().await;
        if self.find(&token).await?.is_some() {
            return Err(MatrixError::invalid_param("That token exists already"));
        }
        let TokenLimits { uses_allowed, expiry } = limits;
        self.save(RegistrationToken { token, uses_allowed, completed: 0, expiry }).await
    }

    pub async fn change(
        &self,
        token: &str,
        change: impl FnOnce(TokenLimits) -> TokenLimits,
    ) -> Result<RegistrationToken> {
        let _changing = self.changing.lock().await;
        let old = self.get(token).await?;
        let TokenLimits { uses_allowed, expiry } =
            change(TokenLimits { uses_allowed: old.uses_allowed, expiry: old.expiry });
        self.save(RegistrationToken { uses_allowed, expiry, ..old }).await
    }

    pub async fn remove(&self, token: &str) -> Result<()> {
        let (_changing, mut batch) = (self.changing.lock().await, Batch::default());
        batch.remove_registration_token(&self.get(token).await?.token);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Creates an account, and counts it against `token` in the same commit.
    pub async fn redeem(&self, token: &str, user: &UserId, password: Option<String>) -> Result<()> {
        let (_changing, mut batch) = (self.changing.lock().await, Batch::default());
        let token = self.find(token).await?.filter(Self::is_valid);
        let token = token.ok_or_else(|| MatrixError::forbidden("That token is no longer valid"))?;
        batch.set_uses_of_registration_token(&token.token, token.completed + 1);
        self.accounts.create_in(batch, user, password, Role::User).await
    }

    async fn save(&self, token: RegistrationToken) -> Result<RegistrationToken> {
        let mut batch = Batch::default();
        batch.set_registration_token(token.clone());
        self.store.commit(batch).await?;
        Ok(token)
    }
}
