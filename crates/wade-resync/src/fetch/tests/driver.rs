//! A real driver on a real room, under a clock that the test moves.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::future::{BoxFuture, join_all};
use ruma::{OwnedEventId, OwnedServerName, ServerName, owned_user_id};
use serde_json::json;
use tokio::time;
use wade_graph::{Draft, Identity, Membership, RoomVersion, Unverified};
use wade_keys::{KeyRing, verify::Verifier};
use wade_net::{Network, Settings, Stream, Transport};
use wade_rooms::{Arrival, Room, Rooms};
use wade_store::Store;

use super::server;
use crate::{
    fetch::{PullBacklog, driver::Driver},
    peer_client::PeerClients,
    snapshot::Snapshots,
};

struct NoRepair;

impl PullBacklog for NoRepair {
    fn pull_backlog(&self, _: &Room, _: &OwnedServerName, _: OwnedEventId) {}
}

/// Our only user has left, and a peer has pushed an event whose parent we lack. No request is
/// ever sent, since the default settings forbid the peer's address.
#[expect(clippy::disallowed_methods, reason = "the test makes the event up")]
async fn left_room_with_a_gap(rooms: &Rooms) -> Room {
    let (ada, version) = (owned_user_id!("@ada:127.0.0.1:1"), RoomVersion::V11);
    let becomes = |membership| Draft::membership(&ada, &ada, membership, Default::default());
    let first = vec![becomes(Membership::Join)];
    let room = rooms.create(version, ada.clone(), Default::default(), first).await.unwrap();
    let mut child = room.build(becomes(Membership::Join)).await.unwrap().to_object();
    child.insert("prev_events".into(), json!([format!("${:042}A", 0)]).try_into().unwrap());
    let child = Unverified::from_object(version, child).unwrap().take_from_operator();
    room.send(becomes(Membership::Leave), None).await.unwrap();
    room.receive(vec![child], server("127.0.0.1:2"), Arrival::Pushed).await.unwrap();
    assert!(!room.status().is_live() && !room.status().missing.is_empty());
    room
}

async fn room_and_peers(settings: Settings) -> (Room, PeerClients, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let us = Arc::new(Identity::from_seed(server("127.0.0.1:1"), "1".into(), &[1; 32]));
    let store = Store::open_in(folder.path()).unwrap();
    let room = left_room_with_a_gap(&Rooms::open(store.clone(), us.clone()).await.unwrap()).await;
    let transport = Transport::new(us.clone(), settings).unwrap();
    let keys = KeyRing::open(
        us.clone(),
        store.clone(),
        transport.clone(),
        Default::default(),
        Default::default(),
    );
    let (keys, snapshots) = (keys.await.unwrap(), Snapshots::new(us, folder.path(), 0));
    let verifier = Verifier::new(keys.clone());
    let peers = PeerClients::new(store, transport, keys, verifier, snapshots, folder.path());
    (room, peers, folder)
}

/// A new driver would begin each search again without a pause, whenever a push is repeated.
#[tokio::test]
async fn a_driver_keeps_its_searches_and_their_back_off_while_we_are_out_of_the_room() {
    let (room, peers, _folder) = room_and_peers(Settings::default()).await;

    time::pause();
    let driver = tokio::spawn(Driver::new(room, peers, Arc::new(NoRepair)).run());
    for _ in 0..120 {
        time::advance(Duration::from_secs(30)).await;
    }

    assert!(!driver.is_finished());
}

/// Counts the connections that are begun.
#[derive(Debug, Default)]
struct Silence(AtomicUsize);

impl Network for Silence {
    fn connect(&self, _: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.0.fetch_add(1, Ordering::Relaxed);
        Box::pin(std::future::pending())
    }
}

#[tokio::test]
async fn the_roll_calls_of_all_rooms_together_make_a_hundred_requests_a_second() {
    let silence = Arc::new(Silence::default());
    let settings = Settings { network: Some(silence.clone()), ..Settings::default() };
    let (room, peers, _folder) = room_and_peers(settings).await;
    let call = async |number| {
        peers.source(&room, server(&format!("s{number}"))).is_up(Duration::from_secs(10)).await
    };

    time::pause();
    time::timeout(Duration::from_secs(5), join_all((0..2000).map(call))).await.ok();

    let begun = silence.0.load(Ordering::Relaxed);
    assert!((400..=500).contains(&begun), "{begun}");
}
