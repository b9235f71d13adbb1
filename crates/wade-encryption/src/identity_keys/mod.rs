//! The public keys by which devices and users are known: device keys and cross-signing keys.

mod cross_signing;
mod devices;
mod for_peers;
mod query;
mod signatures;

use ruma::UserId;
use wade_http::Result;
use wade_store::Store;

pub use self::{
    cross_signing::{Authority, NeedsReauthentication, NewSigningKeys},
    for_peers::UserDevices,
    query::{KeyQuery, KeysAnswer},
    signatures::{SignatureFailures, SignedObjects},
};
use crate::{
    device_lists::DeviceLists,
    locks::UserLocks,
    peers::Peers,
    user_keys::{Names, UserKeys},
};

#[derive(Clone)]
pub struct IdentityKeys {
    store: Store,
    peers: Peers,
    device_lists: DeviceLists,
    /// Held from reading a user's keys until the change to them is on disk.
    locks: UserLocks,
}

impl IdentityKeys {
    pub(crate) fn new(store: Store, peers: Peers, device_lists: DeviceLists) -> Self {
        Self { store, peers, device_lists, locks: UserLocks::new() }
    }

    async fn of_local(&self, user: &UserId) -> Result<UserKeys> {
        let user = user.to_owned();
        self.store.read(move |store| UserKeys::load(store, &user, Names::Shown)).await
    }
}
