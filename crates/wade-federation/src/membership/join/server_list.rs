//! Checking the resident's list of the room's servers with the witnesses.
//!
//! Until the state is full, our users' events go only to the servers on that list. A resident that
//! leaves one out, or has not heard of it, would keep it from hearing them for minutes. One that lists a
//! server which is out would have them go there.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use futures_util::{Stream, StreamExt, future, stream::FuturesUnordered};
use ruma::OwnedServerName;
use tokio::time;
use wade_keys::Witnesses;
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::{
    Extension,
    servers::{MAX_SERVERS, Request},
};
use wade_resync::{
    failure::{Failure, Result},
    peer_client::PeerClients,
};
use wade_rooms::{Room, View};
use wade_tasks::spawn;

/// One honest answer is enough, and the resync makes up for it if none comes.
const ASKED: usize = 3;
const LIMITS: Limits =
    Limits { timeout: Duration::from_secs(10), max_bytes: sizes::SERVER_LIST as u64 };

/// How long after the request to join a closed room's messages wait for the lists. The other half of the
/// promised 3 s is for their journey to servers that have never met us.
const PATIENCE: Duration = Duration::from_millis(1500);
/// However long the join has taken, the witnesses have this long.
const LEAST_PATIENCE: Duration = Duration::from_millis(700);

fn patience_after(join: Duration) -> Duration {
    PATIENCE.saturating_sub(join).max(LEAST_PATIENCE)
}

/// Begins to ask. Anybody may read an open room by joining it, so there nothing waits for the answers.
pub(super) async fn check(
    clients: &PeerClients,
    room: &Room,
    resident: &OwnedServerName,
    asked: Instant,
) -> wade_rooms::Result<()> {
    let status = room.status();
    let is_closed = status.is_unwitnessed() && !room.read(View::is_open).await?;
    if !is_closed && !status.state.is_partial() {
        return Ok(());
    } else if is_closed {
        room.set_awaits_second_list(true).await?;
    }
    let (asking, room) =
        (spawn(complete(clients.clone(), room.clone(), resident.clone())), room.clone());
    if is_closed {
        spawn(async move {
            time::timeout(patience_after(asked.elapsed()), asking).await.ok();
            // If this fails, the room is loaded again, which ends the wait too.
            room.set_awaits_second_list(false).await.ok();
        });
    }
    Ok(())
}

/// Only Wade witnesses are asked, since a plain one could answer only with the whole state.
async fn complete(clients: PeerClients, room: Room, resident: OwnedServerName) {
    let witnesses = witnesses_with(Extension::StateDigests, &clients, &room, &resident).await;
    let ask = async |witness: OwnedServerName| {
        if let Err(failure) = add_servers_of(&witness, &clients, &room).await {
            tracing::debug!(room = %room.id(), "a witness did not list the servers: {failure}");
        }
    };
    witnesses.take(ASKED).for_each_concurrent(None, ask).await;
}

/// The witnesses other than the `resident` that have `extension`, as their keys come.
pub(super) async fn witnesses_with(
    extension: Extension,
    clients: &PeerClients,
    room: &Room,
    resident: &OwnedServerName,
) -> impl Stream<Item = OwnedServerName> + Unpin + use<> {
    let witnesses = Witnesses::named_in(room).await;
    let others = witnesses.iter().flat_map(Witnesses::all).filter(|&witness| witness != resident);
    let others = Vec::from_iter(others.cloned());
    // Only its keys say whether a server speaks Wade, and the resident chooses whose the join has needed.
    clients.keys.meet(others.iter());
    let if_able = |witness: OwnedServerName| {
        let keys = clients.keys.clone();
        async move {
            keys.answer_of(&witness).await;
            keys.shares(&witness, extension).then_some(witness)
        }
    };
    FuturesUnordered::from_iter(others.into_iter().map(if_able)).filter_map(future::ready)
}

async fn add_servers_of(
    witness: &OwnedServerName,
    clients: &PeerClients,
    room: &Room,
) -> Result<()> {
    // The witness cannot know of those that come while its answer is on its way.
    let (request, asked_about) = (Request::new(room.id().to_owned()), room.status().destinations);
    let answer = clients.transport.send_within(witness, request, LIMITS).await;
    let listed = answer.map_err(Failure::at(witness))?.servers.into_iter().take(MAX_SERVERS);
    let (listed, status) = (BTreeSet::from_iter(listed), room.status());
    let is_whole = listed.len() < MAX_SERVERS;
    let dropped =
        asked_about.servers().filter(|&it| is_whole && it != witness && !listed.contains(it));
    let dropped = Vec::from_iter(dropped.cloned());
    if !dropped.is_empty() {
        let count = dropped.len();
        room.doubt_listed_servers(witness.clone(), dropped).await?;
        tracing::info!(room = %room.id(), %witness, count, "a witness knows fewer servers");
    }
    let is_new =
        |server: &OwnedServerName| *server != status.us && !status.destinations.contains(server);
    let new = Vec::from_iter(listed.into_iter().filter(is_new));
    if !new.is_empty() {
        let count = new.len();
        room.add_listed_servers(witness.clone(), new).await?;
        tracing::info!(room = %room.id(), %witness, count, "a witness knows more servers");
    }
    Ok(())
}
