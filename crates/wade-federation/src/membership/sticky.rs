//! Bringing sticky events across a join (Server-Server API, "Sticky Events"). Later ones go as any event does.

use std::{collections::BTreeMap, time::Duration};

use ruma::OwnedServerName;
use tokio::time::sleep;
use wade_resync::failure::Result;
use wade_rooms::{Room, View};
use wade_tasks::{Backoff, spawn};

use super::Remote;

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(2));
const PDUS_IN_A_TRANSACTION: usize = 50;

impl Remote {
    /// What has been pushed is not saved, so it is pushed once more after a start.
    pub(crate) async fn spread_sticky_events(self) {
        let mut served = BTreeMap::new();
        loop {
            for room in self.rooms.with_sticky_news().await {
                let now = room.status().destinations;
                let before = served.insert(room.id().to_owned(), now.clone()).unwrap_or_default();
                for server in now.changed_since(&before).filter(|it| now.contains(it)) {
                    spawn(self.clone().push_sticky_events(room.clone(), server.clone()));
                }
                if room.read(View::has_sticky_events_to_backfill).await.unwrap_or(false) {
                    let (remote, participation) =
                        (self.clone(), room.status().log_end.participation());
                    spawn(async move { remote.backfill(&room, participation).await });
                }
            }
        }
    }

    /// Goes on until `server` has them or has left, or they have expired.
    async fn push_sticky_events(self, room: Room, server: OwnedServerName) {
        let mut pause = Duration::ZERO;
        while let Err(failure) = self.push_missed(&room, server.clone()).await {
            tracing::debug!(%server, "sticky events will be pushed again: {failure}");
            pause = BACKOFF.after(pause);
            sleep(pause).await;
        }
    }

    async fn push_missed(&self, room: &Room, server: OwnedServerName) -> Result<()> {
        let peer = self.peer_clients.source(room, server.clone());
        let missed = room.read(move |view| view.sticky_events_missed_by(&server)).await?;
        for events in missed.chunks(PDUS_IN_A_TRANSACTION) {
            peer.hand_over_events(events.to_vec()).await?;
        }
        Ok(())
    }
}
