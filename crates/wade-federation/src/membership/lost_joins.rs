//! Joins that the ledger knows and the database has lost.
//!
//! A plain peer does not call in a silent room. So we fetch each such join ourselves, and treat it as a
//! [reminder](super::lost), which finds out whether the room still counts it. If it does not, the
//! user's clients, which have the room from the lost time, are told that they are out.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use ruma::{UserId, api::federation::event::get_event::v1 as get_event};
use tokio::time;
use wade_delivery::inbound::Reminders;
use wade_graph::{Draft, Membership};
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::{Outside, View};
use wade_store::{LostJoin, Store, accounts::NOTICES_LOCALPART};
use wade_tasks::{Backoff, spawn, spawn_worker};

use super::Remote;

/// With these pauses the attempts span about a day. The next start makes them again.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_hours(2));
const ATTEMPTS: u32 = 20;
const JOINS_AT_ONCE: usize = 16;
const REASON: &str = "Your join was lost with the server's disk";

impl Remote {
    pub(crate) async fn recall_lost_joins(&self, reminders: Reminders) {
        let joins = self.store.read(Store::lost_joins).await;
        let joins = joins.inspect_err(|error| tracing::warn!("rooms may not come back: {error}"));
        let (alone, joins): (Vec<_>, Vec<_>) =
            joins.unwrap_or_default().into_iter().partition(|it| it.peers.is_empty());
        stream::iter(&alone).for_each_concurrent(JOINS_AT_ONCE, |it| self.take_back(it)).await;
        joins.iter().for_each(|it| self.rooms.set_join_as_lost(&it.room, &it.user, true));
        for room in self.rooms.lost() {
            tracing::warn!(%room, "the room was lost with the disk, and answers 503 until it is back");
        }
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
        for join in joins {
            self.rooms.set_join_as_lost(&join.room, &join.user, false);
            self.take_back(&join).await;
        }
    }

    /// It does nothing if the join has come back. Nor does it keep that from coming later, since the
    /// leave is not the user's own.
    async fn take_back(&self, LostJoin { user, room, .. }: &LostJoin) {
        let tell = async {
            let sender = format!("@{NOTICES_LOCALPART}:{}", self.identity.server_name);
            let sender = UserId::parse(sender).unwrap_or_else(|_| user.clone());
            let reason = [("reason".into(), REASON.into())].into();
            let leave = Draft::membership(&sender, user, Membership::Leave, reason);
            let leave = self.rooms.unheard_leave(room, leave, None).await?;
            #[expect(
                clippy::disallowed_methods,
                reason = "it is for our own user, and for no peer"
            )]
            let (user, room, pdu) = (user.clone(), room.clone(), leave.json().to_owned());
            let outside =
                Outside { pdu, stripped_state: Vec::new(), declined_at: None, via: Vec::new() };
            let record =
                move |store: &Store| store.take_back_lost_join(&user, &room, (leave.id(), outside));
            wade_rooms::Result::<()>::Ok(self.store.read(record).await?)
        };
        if let Err(error) = tell.await {
            tracing::warn!(%room, %user, "clients keep a lost room until the next start: {error}");
        }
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
                let this = self.clone();
                spawn(async move {
                    room.until(|status| status.catching_up.is_none()).await;
                    this.take_back(&join).await;
                });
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
            self.take_back(&join).await;
        }
        may_count.then_some(join)
    }
}
