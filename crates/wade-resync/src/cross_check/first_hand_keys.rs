//! Seeking the keys for which a room's state is flagged, from their owners and the notaries (ruling 32).

use std::{collections::BTreeSet, time::Duration};

use tokio::time;
use wade_rooms::{Room, Status};

use super::case::BACKOFF;
use crate::peer_client::PeerClients;

/// How many servers a warning names.
const NAMED: usize = 10;

pub(super) async fn seek(room: Room, peer_clients: PeerClients) {
    let source = peer_clients.source(&room, room.status().us);
    let (mut status, mut pause) = (room.watch(), Duration::ZERO);
    let mut reported = BTreeSet::new();
    let is_due = |it: &Status| {
        it.is_comparable()
            && (it.unproven_power().next().is_some() || it.attested.keyless().next().is_some())
    };
    while status.wait_for(is_due).await.is_ok() {
        let participation = room.status().log_end.participation();
        if let Err(failure) = source.prove_attested().await {
            tracing::warn!(room = %room.id(), "no keys were sought: {failure}");
        }
        match source.prove_power().await {
            Ok(keyless) if keyless.is_subset(&reported) => {}
            Ok(keyless) => {
                let (count, some) = (keyless.len(), Vec::from_iter(keyless.iter().take(NAMED)));
                tracing::warn!(
                    room = %room.id(), count, ?some,
                    "its state rests on keys that neither these servers nor a notary give, and is flagged as interim \
                     until one does; see `federation.notaries` and `federation.trust_witnesses`"
                );
                reported = keyless;
            }
            Err(failure) => tracing::warn!(room = %room.id(), "no keys were sought: {failure}"),
        }
        pause = BACKOFF.after(pause);
        let mut met = peer_clients.keys.announced();
        let attested = room.status().attested;
        let signers = attested.keyless().map(|it| it.event.sender().server_name());
        let mut unmet = BTreeSet::from_iter(reported.iter().map(|it| &**it).chain(signers));
        unmet.retain(|it| !met.borrow().contains_key(*it));
        tokio::select! {
            () = time::sleep(pause) => {}
            _ = met.wait_for(|met| unmet.iter().any(|it| met.contains_key(*it))) => {}
            _ = status.wait_for(|it| it.log_end.participation() != participation) => pause = Duration::ZERO,
        }
    }
}
