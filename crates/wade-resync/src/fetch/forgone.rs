//! Seeking, now and then, the events that a room's state does without (ruling 20).

use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time;
use wade_graph::EventHash;
use wade_keys::{Route, Witnesses};
use wade_rooms::Room;
use wade_tasks::Backoff;

use crate::{failure::Result, peer_client::PeerClients};

const BETWEEN_ROUNDS: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_hours(24));
const SOUGHT_IN_A_ROUND: usize = 100;

pub(super) async fn keep_seeking(room: Room, clients: PeerClients) {
    let (mut watch, mut pause) = (room.watch(), Duration::ZERO);
    while watch.wait_for(|it| it.is_comparable() && !it.forgone.is_empty()).await.is_ok() {
        pause = BETWEEN_ROUNDS.after(pause);
        time::sleep(pause).await;
        match seek(&room, &clients).await {
            Ok(true) => pause = Duration::ZERO,
            Ok(false) => {}
            Err(failure) => tracing::warn!(room = %room.id(), "{failure}"),
        }
    }
}

/// Asks one witness and one member, and says whether any event has turned up.
async fn seek(room: &Room, clients: &PeerClients) -> Result<bool> {
    let (status, witnesses) = (room.status(), Witnesses::of(room).await?);
    let witness = witnesses.all().choose(&mut rand::rng()).cloned();
    let member = status.destinations.servers().choose(&mut rand::rng()).cloned();
    for server in [witness, member].into_iter().flatten() {
        let ids = status.forgone.iter().map(EventHash::event_id);
        let ids = ids.sample(&mut rand::rng(), SOUGHT_IN_A_ROUND);
        let source = clients.source(room, server).by(Route::State);
        if let Err(failure) = async { source.hold(source.fetch(ids).await?).await }.await {
            tracing::debug!(room = %room.id(), "{failure}");
        }
    }
    Ok(room.review_forgone().await?)
}
