//! Which rooms are being given a backlog, oldest first.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use wade_rooms::Room;

const NEXT_PAGE_WITHIN: Duration = Duration::from_secs(4);

/// A pull that came to nothing must not hold up the walk back at every step.
const BETWEEN_BEGINNINGS: Duration = Duration::from_secs(10);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Backlogs(Arc<Mutex<HashMap<OwnedRoomId, Instant>>>);

impl Backlogs {
    /// Expects a backlog, unless there has just been one.
    pub fn begin(&self, room: &Room) -> bool {
        let last = self.flows_until(room.id());
        last.is_none_or(|last| last + BETWEEN_BEGINNINGS <= Instant::now())
            && self.expect_more(room)
    }

    /// False during partial state, since what a newcomer lacks is in no backlog.
    pub fn expect_more(&self, room: &Room) -> bool {
        let is_full = !room.watch().borrow().state.is_partial();
        if is_full {
            self.0.lock().insert(room.id().to_owned(), Instant::now() + NEXT_PAGE_WITHIN);
        }
        is_full
    }

    /// No more pages are coming, so whatever the room still lacks must be asked for.
    pub fn end(&self, room: &Room) {
        if let Some(until) = self.0.lock().get_mut(room.id()) {
            *until = Instant::now().min(*until);
        }
    }

    /// Until when the room can expect another page.
    pub(crate) fn flows_until(&self, room: &RoomId) -> Option<Instant> {
        self.0.lock().get(room).copied()
    }
}
