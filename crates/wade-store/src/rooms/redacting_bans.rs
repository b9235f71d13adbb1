//! The kicks and bans that ask for their users' messages to be redacted.
//!
//! Each is kept among the redactions, with a target that stands for its user. So the filter that spares
//! nearly every event a query for its redactions also spares it one for its sender's bans.

use ruma::UserId;
use wade_graph::{Event, EventHash, EventIndex};

use super::RoomNumber;
use crate::{Batch, Result, Store, value::params};

/// FNV-1a, since it is worked out for each message that is shown. It is stored, so it can never change.
fn target_for(user: &UserId) -> EventHash {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3);
    let mut target = [0; 32];
    target[..8]
        .copy_from_slice(&user.as_bytes().iter().fold(0xcbf2_9ce4_8422_2325, step).to_le_bytes());
    EventHash(target)
}

impl Store {
    /// False only if `user` has no such ban in any room.
    pub fn may_have_redacting_bans(&self, user: &UserId) -> bool {
        self.may_be_targeted(target_for(user))
    }

    /// Those of `user`, valid or not, and rarely another user's too.
    pub fn redacting_bans(&self, room: RoomNumber, user: &UserId) -> Result<Vec<EventIndex>> {
        self.redactions(room, target_for(user))
    }
}

impl Batch {
    pub(super) fn index_if_redacting_ban(&mut self, room: RoomNumber, event: &Event) {
        if let Some(user) = event.redacts_messages_of() {
            self.add_redacting_ban(room, user, event.index);
        }
    }

    /// Storing a ban does this, unless it has lost its content.
    pub fn add_redacting_ban(&mut self, room: RoomNumber, user: &UserId, ban: EventIndex) {
        let (sql, target) =
            ("INSERT INTO redactions VALUES (?1, ?2) ON CONFLICT DO NOTHING", target_for(user));
        self.push(sql, params![target, room.key(ban.0)]);
        self.targets.push(target);
    }
}
