//! Which rooms' streams are bringing all that we can take.
//!
//! Whatever such a room lacks is most likely further down a stream. To ask for it as well costs us
//! and the peer several times as much, and then both are further behind (journal/gossip.md).

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::time;
use wade_rooms::{Lag, Room};

/// A hole soon holds up all that the streams bring, and this long afterwards it is sought.
const LASTS: Duration = Duration::from_secs(3);

/// A server that is never at ease must still compare heads.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Overload(Arc<Mutex<HashMap<OwnedRoomId, Instant>>>);

impl Overload {
    /// Not during partial state, since much of what a newcomer lacks is in no stream.
    pub fn note(&self, room: &Room) {
        if !room.watch().borrow().state.is_partial() {
            self.0.lock().insert(room.id().to_owned(), Instant::now() + LASTS);
        }
    }

    pub fn is_under_way(&self, room: &RoomId) -> bool {
        self.lasts_until(room).is_some_and(|until| Instant::now() < until)
    }

    pub(crate) fn lasts_until(&self, room: &RoomId) -> Option<Instant> {
        self.0.lock().get(room).copied()
    }

    /// A room that is not just strained but [behind](Lag) waits for longer. A peer would have to
    /// search through all that we lag by.
    pub async fn eased(&self, room: &Room) {
        time::timeout(LONGEST_WAIT, outlast(|| self.lasts_until(room.id()))).await.ok();
        time::timeout(Lag::LONGEST_WAIT, outlast(|| room.lag().lasts_until())).await.ok();
    }
}

async fn outlast(lasts_until: impl Fn() -> Option<Instant>) {
    while let Some(until) = lasts_until().filter(|&it| Instant::now() < it) {
        time::sleep_until(until.into()).await;
    }
}
