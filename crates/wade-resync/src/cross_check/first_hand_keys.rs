//! Seeking the keys for which a room's state is flagged, from their owners and the notaries (ruling 32).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ruma::OwnedServerName;
use tokio::time;
use wade_keys::{KeyNeed, KeyRing};
use wade_rooms::{Room, Status};

use super::case::BACKOFF;
use crate::peer_client::PeerClients;

/// How many servers a warning names.
const NAMED: usize = 10;
/// A notary that has not answered may well have the key, so it is asked again this soon at least.
const WHILE_A_NOTARY_IS_SILENT: Duration = Duration::from_secs(30);

/// What the operator has been told.
#[derive(Default)]
struct Told {
    /// The servers whose keys every notary has denied.
    denied: BTreeSet<OwnedServerName>,
    silent_notaries: BTreeSet<OwnedServerName>,
}

pub(super) async fn seek(room: Room, peer_clients: PeerClients) {
    let (source, keys) = (peer_clients.source(&room, room.status().us), &peer_clients.keys);
    let (mut status, mut pause, mut told) = (room.watch(), Duration::ZERO, Told::default());
    let is_due = |it: &Status| {
        it.is_comparable()
            && (it.unproven_power().next().is_some() || it.attested.keyless().next().is_some())
    };
    while status.wait_for(is_due).await.is_ok() {
        let participation = room.status().log_end.participation();
        if let Err(failure) = source.prove_attested().await {
            tracing::warn!(room = %room.id(), "no keys were sought: {failure}");
        }
        let keyless = source.prove_power().await.unwrap_or_else(|failure| {
            tracing::warn!(room = %room.id(), "no keys were sought: {failure}");
            BTreeMap::new()
        });
        let needs = Vec::from_iter(keyless.values().flatten().cloned());
        pause = BACKOFF.after(pause);
        let mut met = keys.announced();
        let attested = room.status().attested;
        let signers = attested.keyless().map(|it| it.event.sender().server_name());
        let mut unmet = BTreeSet::from_iter(signers);
        unmet.retain(|it| !met.borrow().contains_key(*it));
        let rest = async {
            told.report(&room, keys, keyless.keys().cloned().collect(), &needs).await;
            let is_silent = !told.silent_notaries.is_empty();
            time::sleep(if is_silent { pause.min(WHILE_A_NOTARY_IS_SILENT) } else { pause }).await;
        };
        tokio::select! {
            () = rest => {}
            () = keys.until_one_comes(&needs) => {}
            _ = met.wait_for(|met| unmet.iter().any(|it| met.contains_key(*it))) => {}
            _ = status.wait_for(|it| it.log_end.participation() != participation) => pause = Duration::ZERO,
        }
    }
}

impl Told {
    /// Says what has changed, once the notaries have been heard out on the `needs` of the `keyless` servers.
    async fn report(
        &mut self,
        room: &Room,
        keys: &KeyRing,
        keyless: BTreeSet<OwnedServerName>,
        needs: &[KeyNeed],
    ) {
        let has_warned = !self.denied.is_empty() || !self.silent_notaries.is_empty();
        if has_warned && room.status().unproven_power().next().is_none() {
            tracing::info!(room = %room.id(), "the keys for which its state was flagged have come");
            *self = Self::default();
        }
        if keyless.is_subset(&self.denied) {
            return self.silent_notaries.clear();
        }
        let notaries = keys.silent_notaries(needs).await;
        let (count, some) = (keyless.len(), Vec::from_iter(keyless.iter().take(NAMED)));
        if keys.has_one_of(needs) {
            return;
        } else if notaries.is_empty() {
            tracing::warn!(
                room = %room.id(), count, ?some,
                "its state rests on keys that neither these servers nor a notary give, and is flagged as interim \
                 until one does; see `federation.notaries` and `federation.trust_witnesses`"
            );
            self.denied = keyless;
        } else if notaries != self.silent_notaries {
            tracing::warn!(
                room = %room.id(), count, ?some, ?notaries,
                "its state is flagged as interim until a notary answers about these servers' keys"
            );
        }
        self.silent_notaries = notaries;
    }
}
