//! Events that have waited for their keys for long. No request is ever sent, since the default
//! settings forbid the peer's address.

use std::{path::Path, time::Instant};

use ruma::{owned_room_id, owned_server_name, owned_user_id};
use wade_graph::{Draft, Identity, Membership, RoomVersion};
use wade_keys::{KeyRing, verify::Verifier};
use wade_net::Transport;
use wade_resync::snapshot::Snapshots;

use super::*;

const VERSION: RoomVersion = RoomVersion::V11;

async fn queue_and_room(folder: &Path) -> (KeyQueue, Room) {
    let us = Arc::new(Identity::from_seed(owned_server_name!("127.0.0.1:1"), "1".into(), &[1; 32]));
    let store = Store::open_in(folder).unwrap();
    let rooms = Rooms::open(store.clone(), us.clone()).await.unwrap();
    let ada = owned_user_id!("@ada:127.0.0.1:1");
    let first = vec![Draft::membership(&ada, &ada, Membership::Join, Default::default())];
    let room = rooms.create(VERSION, ada, Default::default(), first).await.unwrap();
    let transport = Transport::new(us.clone(), Default::default()).unwrap();
    let keys = KeyRing::open(
        us.clone(),
        store.clone(),
        transport.clone(),
        Default::default(),
        Default::default(),
    );
    let (keys, snapshots) = (keys.await.unwrap(), Snapshots::new(us, folder, 0));
    let verifier = Verifier::new(keys.clone());
    let peers = PeerClients::new(store.clone(), transport, keys, verifier, snapshots, folder);
    let spool = Spool::open(store.clone(), &rooms).await.unwrap();
    (KeyQueue::open(store, rooms, peers, spool).await.unwrap(), room)
}

/// The knock of a stranger's `number`th user.
fn keyless(room: &Room, number: usize) -> Unverified {
    let peer = Identity::from_seed(owned_server_name!("127.0.0.1:2"), "1".into(), &[2; 32]);
    knock_by(&peer, room, number)
}

#[expect(clippy::disallowed_methods, reason = "the test makes the event up")]
fn knock_by(peer: &Identity, room: &Room, number: usize) -> Unverified {
    let user = ruma::UserId::parse(format!("@{number}:{}", peer.server_name)).unwrap();
    let citations = wade_graph::Citations {
        prev_events: vec![format!("${:042}A", 0).try_into().unwrap()],
        auth_events: vec![],
        depth: 3,
        origin_server_ts: ruma::MilliSecondsSinceUnixEpoch(1_u32.into()),
    };
    let knock = Draft::membership(&user, &user, Membership::Knock, Default::default());
    let knock = knock.sign(VERSION, Some(room.id()), &citations, peer).unwrap();
    Unverified::parse(VERSION, knock.json()).unwrap()
}

fn month_old_ticket(event: &Unverified) -> Ticket {
    let mut ticket = Ticket::new(event.hash(), &owned_server_name!("127.0.0.1:2"), event.room_id());
    ticket.since.0 -= (30 * 86_400_000_u32).into();
    ticket
}

#[tokio::test]
async fn old_events_are_tried_again_and_again_without_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (queue, room) = queue_and_room(folder.path()).await;
    time::pause();

    for number in 0..2 {
        let (event, mut batch) = (keyless(&room, number), Batch::default());
        // Its room is gone, so any attempt ends its wait.
        let ticket = Ticket { room: owned_room_id!("!gone:home"), ..month_old_ticket(&event) };
        batch.queue_for_key(&ticket, event.json());
        queue.store.commit(batch).await.unwrap();

        let start = Instant::now();
        while !queue.store.read(Store::parked).await.unwrap().is_empty() {
            assert!(start.elapsed() < Duration::from_mins(1), "round {number} never came");
            time::advance(BETWEEN_ROUNDS).await;
        }
    }
}

/// The key is an earlier one of our own, since that can be given without a peer.
#[tokio::test]
async fn an_event_that_has_waited_for_long_is_tried_as_soon_as_its_key_comes() {
    let folder = tempfile::tempdir().unwrap();
    let (queue, room) = queue_and_room(folder.path()).await;
    let signer = Identity::from_seed(room.status().us, "earlier".into(), &[3; 32]);
    let origin = owned_server_name!("127.0.0.1:2");
    queue.queue_for_keys(&room, &[knock_by(&signer, &room, 0)], &origin).await.unwrap();
    // Each attempt doubles the pause. It runs on other threads, and so needs real time.
    for _ in 0..20 {
        time::pause();
        time::advance(RETRIES.longest / 4).await;
        time::resume();
        time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(queue.store.read(Store::parked).await.unwrap().len(), 1);

    queue.peer_clients.keys.add_own_old_key(signer.key_id(), signer.verify_key());

    let start = Instant::now();
    while !queue.store.read(Store::parked).await.unwrap().is_empty() {
        assert!(start.elapsed() < Duration::from_mins(1), "the key has woken nothing");
        time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: events without a key stay on disk beyond any quota")]
async fn the_events_of_strangers_that_never_get_a_key_stay_within_their_quota() {
    let folder = tempfile::tempdir().unwrap();
    let (queue, room) = queue_and_room(folder.path()).await;
    let (quota, mut batch) = (strangers::AWAITING_KEYS.each, Batch::default());
    let old = Vec::from_iter((0..quota).map(|number| keyless(&room, number)));
    let tickets = Vec::from_iter(old.iter().map(month_old_ticket));
    tickets.iter().zip(&old).for_each(|(ticket, event)| batch.queue_for_key(ticket, event.json()));
    queue.store.commit(batch).await.unwrap();

    queue.queue_for_keys(&room, &[keyless(&room, quota)], &tickets[0].origin).await.ok();
    queue.retry(&tickets[0]).await;

    let kept = queue.store.read(Store::parked).await.unwrap().len();
    assert!(kept <= quota, "known issue: events without a key stay on disk beyond any quota");
}

#[tokio::test]
async fn events_without_a_key_count_towards_their_rooms_share_of_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let (queue, room) = queue_and_room(folder.path()).await;
    let (origin, mut batch) = (owned_server_name!("127.0.0.1:2"), Batch::default());
    let takes = async |number, free| {
        let rooms = queue.rooms.clone();
        queue.store.read(move |store| rooms.share_disk(store, free)).await.unwrap();
        queue.queue_for_keys(&room, &[keyless(&room, number)], &origin).await.is_ok()
    };
    assert!(takes(0, 2000).await);

    for event in (100..300).map(|number| keyless(&room, number)) {
        batch.queue_for_key(&month_old_ticket(&event), event.json());
    }
    queue.store.commit(batch).await.unwrap();

    assert!(!takes(1, 2000).await);
    assert!(takes(1, 2_000_000).await);
}
