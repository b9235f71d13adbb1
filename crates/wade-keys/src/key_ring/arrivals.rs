//! Waking those who wait for a first-hand key, whoever has fetched it.

use std::{collections::HashMap, future::pending};

use futures_util::future::select_all;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::sync::watch;
use wade_graph::Unverified;

use super::{KeyNeed, KeyRing, held::SecondHand};

/// The servers whose keys somebody waits for. Each channel closes when those keys change.
#[derive(Default)]
pub(super) struct Arrivals(Mutex<HashMap<OwnedServerName, watch::Sender<()>>>);

impl Arrivals {
    pub(super) fn note_change(&self, server: &ServerName) {
        self.0.lock().remove(server);
    }

    fn next_change(&self, server: &ServerName) -> impl Future<Output = ()> + use<> {
        let mut awaited = self.0.lock();
        if awaited.len() == awaited.capacity() {
            awaited.retain(|_, waiting| !waiting.is_closed());
        }
        let mut change = awaited.entry(server.to_owned()).or_default().subscribe();
        async move { drop(change.changed().await) }
    }
}

impl KeyRing {
    fn meets_first_hand(&self, need: &KeyNeed) -> bool {
        let found = self.0.ring.read(&need.server, |held| {
            need.key_ids.iter().find_map(|id| held.for_event(id, need.at?, SecondHand::None))
        });
        found.is_some()
    }

    /// The keys for `event` that we do not have first-hand.
    pub fn lacking_for(&self, event: &Unverified) -> impl Iterator<Item = KeyNeed> {
        KeyNeed::of(event).filter(|need| !self.meets_first_hand(need))
    }

    /// Whether one of `needs` is met first-hand.
    pub fn has_one_of(&self, needs: &[KeyNeed]) -> bool {
        needs.iter().any(|need| self.meets_first_hand(need))
    }

    /// Returns once one of `needs` is met first-hand. It asks nobody.
    pub async fn until_one_comes(&self, needs: &[KeyNeed]) {
        if needs.is_empty() {
            return pending().await;
        }
        loop {
            let changes =
                needs.iter().map(|it| Box::pin(self.0.ring.arrivals.next_change(&it.server)));
            let change = select_all(changes);
            if self.has_one_of(needs) {
                return;
            }
            change.await;
        }
    }
}
