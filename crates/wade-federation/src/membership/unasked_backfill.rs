//! Backfill that no user asked for.
//!
//! A boundary event is an event that *claims* to be older than our join. If a clock is wrong, it
//! and its ancestors may be newer, and so owed to us. Only the graph can tell, so its branch is
//! followed until it meets the join's (journal/the-join-boundary.md).

use std::time::Duration;

use tokio::time;
use wade_resync::failure::RemoteError;
use wade_rooms::{Room, View};
use wade_tasks::{Backoff, spawn_worker};

use super::Remote;

/// A plain peer expects no such request sooner (ruling 10), and by then most boundary events are
/// in.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_mins(10));

/// How long a user who begins to scroll waits for it.
const PATIENCE: Duration = Duration::from_secs(1);

impl Remote {
    /// Fetches now what would be fetched unasked, for a user who begins to scroll. Events that we
    /// already show may turn out to belong further back, which is too late once a page has had them.
    pub async fn backfill_what_is_owed(&self, room: &Room) {
        if room.status().to_backfill.is_empty() || self.unfillable.includes(&room.id().to_owned()) {
            return;
        }
        let work = async { while self.walk_on(room).await.unwrap_or(false) {} };
        _ = time::timeout(PATIENCE, work).await;
        if !room.status().to_backfill.is_empty() {
            self.unfillable.insert(room.id().to_owned());
        }
    }

    pub(crate) async fn backfill_unasked(self) {
        loop {
            for room in self.rooms.awaiting_backfill().await {
                spawn_worker("backfill", self.clone().backfill_while_due(room));
            }
        }
    }

    async fn backfill_while_due(self, room: Room) {
        let mut pause = BACKOFF.first;
        let has_passed = || room.until(|status| !status.is_due_for_backfill());
        while time::timeout(pause, has_passed()).await.is_err() {
            pause = match self.walk_on(&room).await {
                Ok(true) => Duration::ZERO,
                Ok(false) | Err(_) => BACKOFF.after(pause),
            };
        }
    }

    /// Says whether a frontier has moved.
    async fn walk_on(&self, room: &Room) -> Result<bool, RemoteError> {
        for participation in room.status().to_backfill {
            let read = move |view: &View| view.gap(participation).map(|it| Some(it?.frontier));
            let before = room.read(read).await?;
            self.backfill(room, participation).await?;
            if room.read(read).await? != before {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
