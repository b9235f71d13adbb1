//! Joins that the ledger knows and the database has lost.
//!
//! A plain peer does not call in a silent room. So we fetch each such join ourselves, and treat it as a
//! [reminder](super::lost), which finds out whether the room still counts it.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use ruma::api::federation::event::get_event::v1 as get_event;
use tokio::time;
use wade_delivery::inbound::Reminders;
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::View;
use wade_store::{LostJoin, Store};
use wade_tasks::{Backoff, spawn_worker};

use super::Remote;

/// With these pauses the attempts span about a day. The next start makes them again.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_hours(2));
const ATTEMPTS: u32 = 20;
const JOINS_AT_ONCE: usize = 16;

impl Remote {
    pub(crate) async fn recall_lost_joins(&self, reminders: Reminders) {
        let joins = self.store.read(Store::lost_joins).await;
        let joins = joins.inspect_err(|error| tracing::warn!("rooms may not come back: {error}"));
        let joins = joins.unwrap_or_default();
        joins.iter().for_each(|it| self.rooms.set_join_as_lost(&it.room, &it.user, true));
        spawn_worker("lost joins", self.clone().recall_all(joins, reminders));
    }

    async fn recall_all(self, mut joins: Vec<LostJoin>, reminders: Reminders) {
        for attempt in 0..ATTEMPTS {
            if joins.is_empty() {
                break;
            }
            let recalled = stream::iter(joins).map(|join| self.recall(join, &reminders));
            let left: Vec<_> = recalled.buffer_unordered(JOINS_AT_ONCE).collect().await;
            joins = left.into_iter().flatten().collect();
            time::sleep(BACKOFF.nth(attempt)).await;
        }
        joins.iter().for_each(|it| self.rooms.set_join_as_lost(&it.room, &it.user, false));
    }

    /// Gives `join` back unless its room can decide on it, or all its peers deny it.
    async fn recall(&self, join: LostJoin, reminders: &Reminders) -> Option<LostJoin> {
        if let Some(room) = self.rooms.get(&join.room) {
            let id = join.id.clone();
            let can_decide = move |view: &View| -> wade_rooms::Result<bool> {
                let is_in_graph =
                    view.find(&id)?.map(|it| view.is_in_graph(it.hash())).transpose()?;
                Ok(view.status().local_members > 0 || is_in_graph == Some(true))
            };
            if let Ok(true) = room.read(can_decide).await {
                self.rooms.set_join_as_lost(&join.room, &join.user, false);
                return None;
            }
        }
        let answers = join_all(join.peers.iter().map(|peer| {
            let request = get_event::Request::new(join.id.clone());
            self.peer_clients.transport.send_within(peer, request, TEMPLATE_LIMITS)
        }));
        let mut may_count = false;
        for (answer, peer) in answers.await.into_iter().zip(&join.peers) {
            may_count |= !answer.as_ref().is_err_and(|error| error.denial().is_some());
            if let Ok(answer) = answer {
                reminders.find_in(&[answer.pdu], &join.room, peer);
            }
        }
        if !may_count {
            self.rooms.set_join_as_lost(&join.room, &join.user, false);
        }
        may_count.then_some(join)
    }
}
