//! Telling our peers that we are back.
//!
//! Synapse stops pushing to a server that has failed, for up to a week, until it gets a signed request
//! from it. We compare heads with only a few peers, so every one is sent an empty transaction.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use ruma::OwnedServerName;
use tokio::time;
use wade_rooms::{Room, View};

use super::Shared;
use crate::transaction::Transaction;

/// Until then peers are still retrying.
const SHORTEST_ABSENCE: Duration = Duration::from_mins(1);
/// Each is a TLS handshake, so this is about 3% of a core.
const BETWEEN_GREETINGS: Duration = Duration::from_millis(40);
/// Many of an old room's servers are gone, and never answer.
const AT_ONCE: usize = 128;

/// Call it at the start. It cannot tell a room that has been silent from one that we have missed.
pub(super) async fn greet_peers(rooms: Vec<Room>, shared: Arc<Shared>) {
    let mut peers = BTreeSet::new();
    for room in rooms {
        let status = room.status();
        let age = room.read(View::age_of_oldest_head);
        if status.is_live() && age.await.is_ok_and(|age| age >= SHORTEST_ABSENCE) {
            peers.extend(status.destinations.servers().filter(|it| status.acl.allows(it)).cloned());
        }
    }
    let transport = shared.peer_clients.transport.in_passing();
    let in_its_turn = |peer| async move {
        time::sleep(BETWEEN_GREETINGS).await;
        peer
    };
    let greet = |peer: OwnedServerName| {
        let (greeting, transport) = (Transaction::empty(&shared.us), &transport);
        async move { drop(greeting.send(transport, &peer).await) }
    };
    stream::iter(peers).then(in_its_turn).for_each_concurrent(AT_ONCE, greet).await;
}
