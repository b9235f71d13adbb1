//! Typing, receipts and presence: what users show each other outside a room's events.
//!
//! This crate keeps them, checks who may set them, and exchanges them with other servers. In a
//! large room they stay on the user's own server (ruling 12). It never knows the shape of a sync.

mod presence;
mod receipts;
mod sharing;
mod typing;

use ruma::OwnedServerName;
use wade_edus::{EduHandlers, EduQueue};
use wade_rooms::Rooms;
use wade_store::Store;

use self::sharing::Sharing;
pub use self::{
    presence::{Presence, PresenceMode, Syncing},
    receipts::Receipts,
    typing::Typing,
};

pub struct Ephemeral {
    pub typing: Typing,
    pub receipts: Receipts,
    pub presence: Presence,
}

impl Ephemeral {
    /// Starts the timers, and registers for the EDUs of all three.
    pub fn start(
        us: OwnedServerName,
        store: Store,
        rooms: Rooms,
        (queue, handlers): (EduQueue, &EduHandlers),
        presence: PresenceMode,
    ) -> Self {
        let sharing = Sharing::new(rooms, queue);
        Self {
            typing: Typing::start(store.clone(), sharing.clone(), handlers),
            receipts: Receipts::start(store.clone(), sharing.clone(), handlers),
            presence: Presence::start(us, store, sharing, handlers, presence),
        }
    }
}
