//! Asking again whether power levels have been redacted, until their own server answers.

use std::time::Duration;

use tokio::time;
use wade_rooms::Room;

use super::case::BACKOFF;
use crate::peer_client::PeerClients;

pub(super) async fn follow(room: Room, peer_clients: PeerClients) {
    let source = peer_clients.source(&room, room.status().us);
    let (mut status, mut pause) = (room.watch(), Duration::ZERO);
    while status.wait_for(|it| it.is_comparable() && !it.claimed_levels.is_empty()).await.is_ok() {
        if let Err(error) = source.weigh_claimed_levels(true).await {
            tracing::warn!(room = %room.id(), "its power levels cannot be checked: {error}");
            time::sleep(BACKOFF.first).await;
        }
        pause = BACKOFF.after(pause);
        let has_news = status.wait_for(|it| it.has_unweighed_claim());
        drop(time::timeout(pause, has_news).await);
    }
}
