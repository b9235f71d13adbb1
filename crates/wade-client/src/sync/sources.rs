//! What an answer is made from, beside the store and the rooms.

use wade_ephemeral::{Presence, Receipts, Typing};
use wade_push::Notifications;

use super::EncryptionSync;

pub(crate) struct Sources {
    pub encryption: EncryptionSync,
    pub notifications: Notifications,
    pub presence: Presence,
    pub receipts: Receipts,
    pub typing: Typing,
}
