//! Fetching what a room did while we were out of it, whether or not anybody scrolls there.
//!
//! It may have redacted events that we hold, and no request asks for redactions alone (ruling 26).

use std::time::Duration;

use tokio::time;
use wade_rooms::{Room, Status};
use wade_tasks::{Backoff, spawn_worker};

use super::{Remote, backfill::Backfill};

/// A plain peer expects no such request sooner than the first pause (ruling 10).
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_hours(6));
/// The join's own requests go first.
const AFTER_THE_JOIN: Duration = Duration::from_secs(2);
const BETWEEN_PAGES: Duration = Duration::from_millis(250);

impl Remote {
    pub(crate) fn resume_fetching_absences(&self) {
        for room in self.rooms.all() {
            for participation in 1..=room.status().log_end.participation() {
                self.fetch_absence(&room, participation);
            }
        }
    }

    /// Fills the gap before `participation` in the background, unless that is our first.
    pub(super) fn fetch_absence(&self, room: &Room, participation: u32) {
        if participation > 1 {
            spawn_worker("absence", self.clone().fill_absence(room.clone(), participation));
        }
    }

    async fn fill_absence(self, room: Room, participation: u32) {
        let resident = room.until(Status::is_comparable).await.via.first().cloned();
        let is_wade = resident.is_some_and(|it| self.peer_clients.source(&room, it).has_digests());
        let mut pause = if is_wade { AFTER_THE_JOIN } else { BACKOFF.first };
        while !matches!(room.read(move |view| view.gap(participation)).await, Ok(None)) {
            time::sleep(pause).await;
            room.until(Status::is_comparable).await;
            pause = match self.backfill(&room, participation).await {
                Ok(Backfill::Grown) => BETWEEN_PAGES,
                _ => BACKOFF.after(pause),
            };
        }
    }
}
