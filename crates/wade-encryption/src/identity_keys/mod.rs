//! The public keys by which devices and users are known: device keys and cross-signing keys.

mod cross_signing;
mod devices;
mod query;
mod signatures;
mod user_keys;

use std::sync::Arc;

use ruma::UserId;
use tokio::sync::Mutex;
use wade_http::Result;
use wade_store::Store;

use self::user_keys::UserKeys;
pub use self::{
    cross_signing::{Authority, NeedsPassword, NewSigningKeys},
    query::{KeyQuery, KeysAnswer},
    signatures::{SignatureFailures, SignedObjects},
};
use crate::peers::Peers;

#[derive(Clone)]
pub struct IdentityKeys {
    store: Store,
    peers: Peers,
    /// Held from reading a user's keys until the change to them is on disk.
    changing: Arc<Mutex<()>>,
}

impl IdentityKeys {
    pub(crate) fn new(store: Store, peers: Peers) -> Self {
        Self { store, peers, changing: Arc::default() }
    }

    async fn of_local(&self, user: &UserId) -> Result<UserKeys> {
        let user = user.to_owned();
        self.store.read(move |store| UserKeys::load(store, &user)).await
    }
}
