//! Telling the room of our join if a plain resident stops before it has.
//!
//! Until the room has heard of it, nobody pushes us anything. A Wade resident's [feed](super::feed) shows
//! whether it is still there. A plain one expects no request but for its keys (ruling 10), so we make that.

use std::time::Duration;

use ruma::{OwnedServerName, api::federation::discovery::get_server_keys};
use tokio::time;
use wade_limits::sizes;
use wade_net::Limits;
use wade_resync::peer_client::PeerClients;
use wade_rooms::Room;

/// The pauses before each request, in seconds. After the last, comparing heads is near.
const PAUSES: [u64; 4] = [1, 2, 4, 8];
const LIMITS: Limits =
    Limits { timeout: Duration::from_secs(1), max_bytes: sizes::EVENT_ANSWER as u64 };

pub(super) async fn ensure(clients: PeerClients, room: Room, resident: OwnedServerName) {
    for pause in PAUSES {
        time::sleep(Duration::from_secs(pause)).await;
        let status = room.status();
        if status.local_members == 0 || status.destinations.servers().all(|it| *it == resident) {
            return;
        }
        let request = get_server_keys::v2::Request::new();
        if clients.transport.send_within(&resident, request, LIMITS).await.is_err() {
            tracing::info!(room = %room.id(), "the resident is silent, so we push our join");
            if let Err(error) = room.push_own_join().await {
                tracing::debug!(room = %room.id(), "our join was not pushed: {error}");
            }
            return;
        }
    }
}
