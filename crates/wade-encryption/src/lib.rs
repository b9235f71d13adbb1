//! What a homeserver does for end-to-end encryption.
//!
//! It keeps and hands out public keys, and keeps backups that it cannot read. Clients and other
//! servers ask much the same of it, so both APIs use this crate. It never sees a private key or a
//! plain text, and never changes a room.

mod backups;
mod identity_keys;
mod limits;
mod one_time_keys;
mod peers;
mod signed;

use ruma::OwnedServerName;
use wade_net::Transport;
use wade_store::Store;

use self::peers::Peers;
pub use self::{
    backups::{BackupInfo, Backups},
    identity_keys::{
        Authority, IdentityKeys, KeyQuery, KeysAnswer, NeedsPassword, NewSigningKeys,
        SignatureFailures, SignedObjects,
    },
    one_time_keys::{ClaimAnswer, Claims, KeyStock, OneTimeKeys},
};

/// The parts of this crate, each of which is cheap to clone.
#[derive(Clone)]
pub struct Encryption {
    pub backups: Backups,
    pub identity_keys: IdentityKeys,
    pub one_time_keys: OneTimeKeys,
}

impl Encryption {
    pub fn new(server_name: OwnedServerName, store: Store, transport: Transport) -> Self {
        let peers = Peers::new(server_name, transport);
        Self {
            backups: Backups::new(store.clone()),
            identity_keys: IdentityKeys::new(store.clone(), peers.clone()),
            one_time_keys: OneTimeKeys::new(store, peers),
        }
    }
}
