//! Looking for the keys of events that we take for forgeries.
//!
//! An event that nobody could prove during a partition may be true. The checks of a supplied state
//! look again while they last, but they can end before its server is back.

use std::{sync::Arc, time::Duration};

use tokio::time;
use wade_rooms::Room;
use wade_tasks::Backoff;

use super::Shared;

const PAUSES: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_hours(1));

pub(super) async fn seek_keys_of_forgeries(room: Room, shared: Arc<Shared>) {
    let mut pause = Duration::ZERO;
    loop {
        let status = room.until(|it| it.is_live() && !it.forgeries.is_empty()).await;
        pause = PAUSES.after(pause);
        // Each new one brings the next look nearer.
        let has_more = room.until(|now| now.forgeries.len() > status.forgeries.len());
        if time::timeout(pause, has_more).await.is_ok() {
            pause = Duration::ZERO;
            time::sleep(PAUSES.after(pause)).await;
        }
        let source = shared.peer_clients.source(&room, shared.us.clone());
        if let Err(failure) = source.check_forgeries_again().await {
            tracing::debug!(room = %room.id(), "no keys were sought for forgeries: {failure}");
        }
    }
}
