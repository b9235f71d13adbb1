//! The keys of all of a large room's servers, from a few witnesses in a few answers.
//!
//! Asking thousands of owners costs a handshake each, and a wait for each dead one. So for the state
//! at a join, which the witnesses could falsify anyway, they are asked first. These keys verify no
//! new event of a server that can be reached, and the survey gets round to every owner.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::{
    sync::watch,
    time::{self, Instant},
};
use wade_tasks::spawn;

use super::{
    Asker, KeyNeed, KeyRing, KeyUse,
    queries::{SERVERS_PER_QUERY, Wanted},
    search::Accounts,
};
use crate::Witnesses;

/// The witnesses that are asked about every server. The others are asked about what is left.
const FIRST_WITNESSES: usize = 3;
/// The others are asked once two have answered, or after this long.
const FIRST_TURN: Duration = Duration::from_secs(2);
/// After this long the owners are asked about what is left.
const LAST_TURN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A search that is under way. It ends when its last clone is dropped.
#[derive(Clone)]
pub struct BulkQuery {
    keys: KeyRing,
    room: OwnedRoomId,
    /// Changes when keys may have come, and closes when no more will.
    news: watch::Receiver<()>,
}

impl BulkQuery {
    /// Waits until `needs` are met or the search is over, and gives those that are left.
    pub async fn meet(mut self, mut needs: Vec<KeyNeed>) -> Vec<KeyNeed> {
        let mut is_over = false;
        loop {
            needs.retain(|need| !self.keys.meets(need, &self.room, KeyUse::OldEvents));
            if needs.is_empty() || is_over {
                return needs;
            }
            is_over = self.news.changed().await.is_err();
        }
    }
}

impl KeyRing {
    /// Starts looking for those of `servers` of which we have no key at all.
    pub fn fetch_bulk_query(
        &self,
        servers: impl Iterator<Item = OwnedServerName>,
        witnesses: Witnesses,
    ) -> BulkQuery {
        let (keys, room) = (self.clone(), witnesses.room.clone());
        let needs = servers.map(KeyNeed::for_any_key_of);
        let needs =
            Vec::from_iter(needs.filter(|need| !self.meets(need, &room, KeyUse::OldEvents)));
        let (progress, news) = watch::channel(());
        spawn(async move {
            let search = async {
                let began = Instant::now();
                let canvass = |share: &[KeyNeed]| keys.canvass(share.to_vec(), &witnesses);
                let rest = join_all(needs.chunks(SERVERS_PER_QUERY).map(canvass)).await.concat();
                let (room, servers, left, took) =
                    (&witnesses.room, needs.len(), rest.len(), began.elapsed());
                tracing::info!(%room, servers, left, ?took, "asked the witnesses for keys");
                keys.search(rest, &witnesses, KeyUse::OldEvents, Asker::Rooms).await;
            };
            // Keys also come from owners, and by other searches.
            let keep_reporting = async {
                while time::timeout(LOOK_EVERY, progress.closed()).await.is_err() {
                    progress.send_replace(());
                }
            };
            tokio::select! {
                () = search => {}
                () = keep_reporting => {}
            }
        });
        BulkQuery { keys: self.clone(), room, news }
    }

    /// Takes in what is said of the servers that more than one witness knows, and gives the needs
    /// that are left. A lone witness is heard only after the owner has had its chance.
    async fn canvass(&self, mut needs: Vec<KeyNeed>, witnesses: &Witnesses) -> Vec<KeyNeed> {
        let (keys, for_notaries, room) = (self.clone(), needs.clone(), &witnesses.room);
        spawn(async move { keys.ask_notaries(&for_notaries, Asker::Rooms, || {}).await });
        // They are drawn by lot, since those that a room is joined through have enough to send.
        let mut first = Vec::from_iter(witnesses.all());
        first.shuffle(&mut rand::rng());
        let rest = first.split_off(FIRST_WITNESSES.min(first.len()));

        let mut unconfirmed = Accounts::default();
        let mut open = self.query(&needs, first, Wanted::AllKeys);
        for (turn, enough, next) in [(FIRST_TURN, 2, rest), (LAST_TURN, usize::MAX, Vec::new())] {
            let (deadline, mut heard) = (Instant::now() + turn, 0);
            while !needs.is_empty()
                && heard < enough
                && let Some(documents) = unconfirmed.add_next(&mut open, deadline).await
            {
                heard += usize::from(documents > 0);
                let is_unmet = |need: &KeyNeed| !self.meets(need, room, KeyUse::OldEvents);
                let unmet = BTreeSet::from_iter(
                    needs.iter().filter(|need| is_unmet(need)).map(|need| &need.server),
                );
                let ready = unconfirmed.0.extract_if(.., |server, accounts| {
                    accounts.len() > 1 || !unmet.contains(server)
                });
                self.believe(witnesses, Accounts(ready.collect()));
                needs.retain(is_unmet);
            }
            self.query_more(&mut open, &needs, next, Wanted::AllKeys);
        }
        if needs.is_empty() {
            // Otherwise the search that follows asks every witness again.
            spawn(self.clone().hear_out(witnesses.clone(), open));
        }
        needs
    }
}
