//! The rate of the invites that come through a room's graph.
//!
//! A member of a room that we are in can push such an invite as often as it likes, and the room must
//! take each, or its state would differ from other servers'. So those over the rate are only not shown.

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use wade_graph::Membership;
use wade_limits::{RateLimiter, RateLimits, strangers::INVITES_FROM_A_SERVER};
use wade_rooms::{MembershipRecord, Result, Room};

/// An invite that is forgotten is charged once more.
const REMEMBERED: usize = 10_000;

pub(crate) struct InviteRate {
    rate: RateLimiter<(OwnedUserId, OwnedRoomId, OwnedServerName)>,
    admitted: Mutex<Cache<OwnedEventId, ()>>,
}

impl InviteRate {
    pub(crate) fn new(limits: RateLimits) -> Self {
        Self {
            rate: RateLimiter::new(INVITES_FROM_A_SERVER, limits),
            admitted: Cache::new(REMEMBERED).into(),
        }
    }

    /// Whether `record` is another server's invite, and one too many. This blocks.
    pub(crate) fn is_exceeded(
        &self,
        user: &UserId,
        record: &MembershipRecord,
        room: &Room,
    ) -> Result<bool> {
        let (Membership::Invite, Some(id)) = (record.membership, &record.event_id) else {
            return Ok(false);
        };
        let from = room.view().find(id)?.map(|invite| invite.sender().server_name().to_owned());
        let Some(from) = from.filter(|from| from != user.server_name()) else { return Ok(false) };
        let mut admitted = self.admitted.lock();
        if admitted.get(id).is_none() {
            if self.rate.admit(&(user.to_owned(), record.room_id.clone(), from)).is_err() {
                return Ok(true);
            }
            admitted.insert(id.clone(), ());
        }
        Ok(false)
    }
}
