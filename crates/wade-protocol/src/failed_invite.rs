//! The EDU by which an inviter's server says that an invite has not reached the room.
//!
//! The invitee's server records an invite when it signs it, and cannot know that its answer was lost.

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

/// It is the only EDU of its transaction.
pub const EDU_TYPE: &str = "org.riverbendcommons.failed_invite";

#[derive(Serialize, Deserialize)]
pub struct Edu {
    pub edu_type: String,
    pub content: FailedInvite,
}

#[derive(Serialize, Deserialize)]
pub struct FailedInvite {
    pub room_id: OwnedRoomId,
    pub user_id: OwnedUserId,
    pub event_id: OwnedEventId,
}
