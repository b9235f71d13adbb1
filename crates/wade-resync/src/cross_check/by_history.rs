//! Settling by the room's history what the witnesses cannot.
//!
//! A witness can only add to a state, and one that joined after us knows nothing of the state at our
//! join. The history needs nobody's word, since each event names its parents by their hashes. So it
//! is taken from any server, if it is short.

use ruma::OwnedServerName;
use wade_rooms::Room;

use crate::{
    failure::{Failure, Result},
    peer_client::{PeerClient, PeerClients},
};

/// After so many servers, only those are tried that are known to be alive.
const TRIED_UNSEEN: usize = 8;
/// From how many events we go back on one server. Twenty full pages need fewer.
const MAX_ASKED: usize = 200;
const ASKED_AT_ONCE: usize = 10;

/// Works out the states that peers have supplied, or have been asked for, from the room's history,
/// as far as `servers` have that.
pub(crate) async fn derive_supplied_states(
    peer_clients: &PeerClients,
    room: &Room,
    servers: impl Iterator<Item = &OwnedServerName>,
) -> wade_rooms::Result<()> {
    for (tried, server) in servers.enumerate() {
        if tried >= TRIED_UNSEEN && !peer_clients.transport.is_alive(server) {
            continue;
        }
        match fetch_history(&peer_clients.source(room, server.clone())).await {
            Ok(Remaining::Nothing) => break,
            Ok(Remaining::Some) => {}
            Err(Failure::Room(error)) => return Err(error),
            Err(failure) => tracing::debug!(room = %room.id(), "no history: {failure}"),
        }
    }
    let unchecked = room.status().unchecked.len();
    if let corrected @ 1.. = room.derive_supplied_states().await? {
        tracing::warn!(room = %room.id(), corrected, "the room's history has corrected states that peers supplied");
    }
    if let states @ 1.. = unchecked.saturating_sub(room.status().unchecked.len()) {
        tracing::info!(room = %room.id(), states, "checked the state with other servers' history");
    }
    Ok(())
}

enum Remaining {
    Nothing,
    Some,
}

async fn fetch_history(source: &PeerClient) -> Result<Remaining> {
    let mut asked = Vec::new();
    loop {
        let Some(mut lacking) = source.room.history_to_fetch().await? else {
            return Ok(Remaining::Nothing);
        };
        let is_whole = lacking.is_empty();
        lacking.retain(|event| !asked.contains(event));
        lacking.truncate(ASKED_AT_ONCE);
        if lacking.is_empty() || asked.len() >= MAX_ASKED {
            source.check_forgeries_again().await?;
            let is_proven = source.prove_history().await?;
            return Ok(if is_whole && is_proven { Remaining::Nothing } else { Remaining::Some });
        }
        asked.extend(lacking.clone());
        source.fetch_history(lacking, crate::peer_client::PROMPT_PAGE).await?;
    }
}
