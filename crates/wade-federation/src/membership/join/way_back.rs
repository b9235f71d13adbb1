//! Fetching enough of our absence for a returning user's first message to follow their last.

use std::time::Duration;

use tokio::time::{self, Instant};
use wade_resync::failure::RemoteError;
use wade_store::joins::BegunJoin;

use crate::membership::{Remote, backfill::Backfill};

/// The rest of a join's 3 s is for that message.
const DEADLINE: Duration = Duration::from_millis(2500);

impl Remote {
    /// For a `join` that was `asked` for then, and has succeeded. Nearly always there is nothing to fetch.
    pub(super) async fn fetch_way_to_last_event(&self, join: &BegunJoin, asked: Instant) {
        let Some(room) = self.rooms.get(&join.room) else { return };
        let participation = room.status().log_end.participation();
        let fetch = async {
            while participation > 1
                && room.lacks_way_to_last_event(join.user.clone()).await?
                && room.read(move |view| view.gap(participation)).await?.is_some()
                && self.backfill(&room, participation).await? == Backfill::Grown
            {}
            Ok::<_, RemoteError>(())
        };
        if !matches!(time::timeout_at(asked + DEADLINE, fetch).await, Ok(Ok(()))) {
            tracing::debug!("the user's next event may not follow their last");
        }
    }
}
