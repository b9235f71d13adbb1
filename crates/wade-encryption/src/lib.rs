//! What a homeserver does for end-to-end encryption.
//!
//! It keeps and hands out public keys, says when they change, passes messages between devices, and
//! keeps backups that it cannot read. Clients and other servers ask much the same of it, so both
//! APIs use this crate. It never sees a private key or a plain text, and never changes a room.

mod answers;
mod backups;
mod checks;
mod device_lists;
mod identity_keys;
mod json;
mod locks;
mod memo;
mod one_time_keys;
mod peers;
mod signed;
mod to_device;
mod user_keys;

use ruma::OwnedServerName;
use wade_edus::{EduHandlers, EduQueue};
use wade_net::Transport;
use wade_rooms::Rooms;
use wade_store::Store;

use self::peers::Peers;
pub use self::{
    backups::{BackupInfo, Backups, ranked as rank_backed_up_key},
    device_lists::{DeviceListChanges, DeviceLists, PartialRooms, Window, members_to_fetch},
    identity_keys::{
        Authority, IdentityKeys, KeyQuery, KeysAnswer, NeedsReauthentication, NewSigningKeys,
        SignatureFailures, SignedObjects, UserDevices,
    },
    one_time_keys::{ClaimAnswer, Claims, KeyStock, OneTimeKeys},
    to_device::{Handover, ToDevice, remember_imported_message},
};

/// The parts of this crate, each of which is cheap to clone.
#[derive(Clone)]
pub struct Encryption {
    pub backups: Backups,
    pub device_lists: DeviceLists,
    pub identity_keys: IdentityKeys,
    pub one_time_keys: OneTimeKeys,
    pub to_device: ToDevice,
}

impl Encryption {
    /// Starts announcing changes to device lists, and registers for the EDUs of encryption.
    pub fn start(
        server_name: OwnedServerName,
        store: Store,
        rooms: Rooms,
        transport: Transport,
        edu_queue: EduQueue,
        edu_handlers: &EduHandlers,
    ) -> Self {
        let peers = Peers::new(server_name, rooms.clone(), transport);
        let device_lists =
            DeviceLists::start(store.clone(), rooms, edu_queue.clone(), edu_handlers);
        Self {
            backups: Backups::new(store.clone()),
            identity_keys: IdentityKeys::new(store.clone(), peers.clone(), device_lists.clone()),
            one_time_keys: OneTimeKeys::new(store.clone(), peers.clone()),
            to_device: ToDevice::start(store, peers, edu_queue, edu_handlers),
            device_lists,
        }
    }
}
