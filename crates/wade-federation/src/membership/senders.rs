//! Learning who sent an event that we do not hold, and are not to store.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use ruma::{EventId, OwnedUserId};
use tokio::time;
use wade_resync::peer_client::Sighting;
use wade_rooms::{Error, Result, Room};

use super::{Remote, history_sources::SERVERS_TO_TRY};

const DEADLINE: Duration = Duration::from_secs(10);

impl Remote {
    /// The sender of `id`, by a copy whose signature holds. `None` if those who answer have none.
    /// If nobody answers, the caller is to ask again (ruling 30).
    pub async fn sender_of(&self, room: &Room, id: &EventId) -> Result<Option<OwnedUserId>> {
        let servers = self.history_sources(room, Vec::new()).await?;
        let mut has_an_answer = servers.is_empty();
        let ask = |server| async move { self.peer_clients.source(room, server).sighting(id).await };
        let sightings = stream::iter(servers).map(ask).buffer_unordered(SERVERS_TO_TRY);
        let mut sightings = std::pin::pin!(sightings.take_until(time::sleep(DEADLINE)));
        while let Some(sighting) = sightings.next().await {
            match sighting {
                Sighting::Proven(copy) => return Ok(Some(copy.sender().to_owned())),
                Sighting::Silent => {}
                _ => has_an_answer = true,
            }
        }
        has_an_answer.then_some(None).ok_or_else(|| Error::Lacks(id.to_owned()))
    }
}
