//! The joins that are under way. Events pushed for such a room wait until the join has ended.

use ruma::RoomId;
use wade_resync::room_locks::RoomLocks;

#[derive(Clone, Default)]
pub struct Joins {
    pub turns: RoomLocks,
}

impl Joins {
    /// Waits for the end of the joins of `room` that have begun.
    pub async fn ended(&self, room: &RoomId) {
        if self.turns.is_taken(room) {
            drop(self.turns.take(room).await);
        }
    }
}
