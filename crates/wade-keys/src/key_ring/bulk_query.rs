//! The keys of all of a large room's servers, from a few witnesses in a few answers.
//!
//! Asking thousands of owners costs a handshake each, and a wait for each dead one (journal/290).
//! Two witnesses who agree establish a key whatever its owner says, so they gain nothing by being
//! asked first. Only for the rest are the owners asked now. The survey gets round to all of them.

use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use super::{
    fetch::{Answers, FIRST_WITNESSES, SERVERS_PER_QUERY},
    testimony::Testimony,
};
use crate::{KeyNeed, KeyRing, Urgency, Witnesses};

/// The others are asked for what is left once two have answered, or after this long.
const FIRST_TURN: Duration = Duration::from_secs(2);
/// Then owners are asked after all, and one witness may have to do.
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
            needs.retain(|need| !self.keys.meets(need, &self.room));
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
        let needs = servers.map(KeyNeed::for_any_key_of).filter(|need| !self.meets(need, &room));
        let (needs, (tell, news)) = (Vec::from_iter(needs), watch::channel(()));
        tokio::spawn(async move {
            let shares = needs.chunks(SERVERS_PER_QUERY);
            let search = async {
                let began = Instant::now();
                let canvass = |share: &[KeyNeed]| keys.canvass(share.to_vec(), &witnesses);
                let rest = join_all(shares.map(canvass)).await.concat();
                let (room, servers, left, took) =
                    (&witnesses.room, needs.len(), rest.len(), began.elapsed());
                tracing::info!(%room, servers, left, ?took, "asked the witnesses for keys");
                keys.fetch(rest, &witnesses).await;
            };
            // Keys also come from owners, and by other searches.
            let keep_telling = async {
                while time::timeout(LOOK_EVERY, tell.closed()).await.is_err() {
                    tell.send_replace(());
                }
            };
            tokio::select! {
                () = search => {}
                () = keep_telling => {}
            }
        });
        BulkQuery { keys: self.clone(), room, news }
    }

    /// Takes the keys on which two witnesses agree, and gives the needs that are left.
    async fn canvass(&self, mut needs: Vec<KeyNeed>, witnesses: &Witnesses) -> Vec<KeyNeed> {
        // Any two will do, and those that a room is joined through have enough to send.
        let mut sources = Vec::from_iter(witnesses.all().cloned());
        sources.shuffle(&mut rand::rng());
        sources.retain(|witness| !self.0.notaries.contains(witness));
        let rest = sources.split_off(FIRST_WITNESSES.min(sources.len()));
        sources.extend_from_slice(&self.0.notaries);

        let (mut answers, mut testimony) = (Answers::new(), Testimony::default());
        for (sources, turn, enough) in [(sources, FIRST_TURN, 2), (rest, LAST_TURN, usize::MAX)] {
            self.query_more(&mut answers, &needs, &sources, Urgency::Thrifty);
            let (until, mut heard) = (Instant::now() + turn, 0);
            while !needs.is_empty()
                && heard < enough
                && let Ok(Some(Ok((source, documents)))) =
                    time::timeout_at(until, answers.join_next()).await
            {
                let documents = documents.unwrap_or_default();
                heard += usize::from(!documents.is_empty());
                self.note_answer(&mut testimony, &source, documents);
                self.believe(&testimony, &needs, witnesses, |_| false);
                needs.retain(|need| !self.meets(need, &witnesses.room));
            }
        }
        needs
    }
}
