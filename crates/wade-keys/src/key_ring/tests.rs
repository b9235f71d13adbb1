//! The key ring against owners, witnesses and notaries on real sockets.

mod arrivals;
mod attacks;
mod limits;
mod own_memberships;
mod silent_signers;
mod storms;

use std::{
    future::pending,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use axum::{Json, Router, body::Bytes};
use futures_util::future::join_all;
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, RoomId, UInt, room_id};
use serde_json::{Value, json, value::RawValue};
use tempfile::TempDir;
use wade_graph::{Citations, Draft, Identity, RoomVersion, Unverified};
use wade_limits::Address;
use wade_net::{Settings, Transport, testing::Authority};
use wade_protocol::ExtensionMode;
use wade_store::Store;

use super::{
    Asker, KeyNeed, KeyQuery, KeyRing, KeyUse,
    document::{Document, countersign, publish},
    key::{Key, Validity},
    owners::{GRACE, IfAskedLately},
    queries,
};
use crate::Witnesses;

const DAY: u32 = 86_400_000;

fn name(name: &str) -> OwnedServerName {
    name.try_into().unwrap()
}

/// The key `ed25519:<version>` of `server`. A different `seed` makes a forgery of it.
fn identity(server: &str, version: &str, seed: u8) -> Identity {
    Identity::from_seed(name(server), version.into(), &[seed; 32])
}

fn document(identity: &Identity) -> Box<RawValue> {
    publish(identity, Vec::new(), &[].into(), Timestamp::now())
}

fn event_at(identity: &Identity, origin_server_ts: Timestamp) -> Unverified {
    event_in(room_id!("!room:a"), identity, origin_server_ts)
}

fn event_in(room: &RoomId, identity: &Identity, origin_server_ts: Timestamp) -> Unverified {
    let sender = format!("@user:{}", identity.server_name).try_into().unwrap();
    let draft = Draft { sender, kind: "note".into(), state_key: None, content: [].into() };
    let citations =
        Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts };
    let signed = draft.sign(RoomVersion::V11, Some(room), &citations, identity);
    Unverified::parse(RoomVersion::V11, signed.unwrap().json()).unwrap()
}

fn event(identity: &Identity) -> Unverified {
    event_at(identity, Timestamp::now())
}

fn via(servers: &[&str]) -> Witnesses {
    witnesses(servers, &[])
}

fn witnesses(via: &[&str], moderators: &[&str]) -> Witnesses {
    let names = |servers: &[&str]| Vec::from_iter(servers.iter().copied().map(name));
    Witnesses::new(room_id!("!room:a"), names(via), names(moderators))
}

impl KeyRing {
    /// Whether `event` verifies after a search for its keys.
    async fn proves(&self, key_use: KeyUse, event: Unverified, witnesses: &Witnesses) -> bool {
        self.search(KeyNeed::of(&event).collect(), witnesses, key_use, Asker::Rooms).await;
        self.verifies(&witnesses.room, &event, key_use)
    }

    async fn proves_new(&self, signer: &Identity, witnesses: &Witnesses) -> bool {
        self.proves(KeyUse::NewEvents, event(signer), witnesses).await
    }

    async fn proves_old(&self, signer: &Identity, witnesses: &Witnesses) -> bool {
        self.proves(KeyUse::OldEvents, event(signer), witnesses).await
    }

    /// Whether the keys at hand verify an old event.
    fn knows(&self, signer: &Identity) -> bool {
        self.verifies(room_id!("!room:a"), &event(signer), KeyUse::OldEvents)
    }

    fn disputed(&self) -> Vec<OwnedServerName> {
        self.disputes().into_iter().map(|dispute| dispute.server).collect()
    }
}

fn caller() -> Address {
    IpAddr::from([192, 0, 2, 1]).into()
}

struct World {
    authority: Authority,
    settings: Settings,
    notaries: Vec<OwnedServerName>,
    us: Arc<Identity>,
    folder: TempDir,
}

impl World {
    /// A world in which `dead` refuses every connection.
    fn new() -> Self {
        let authority = Authority::generate();
        let mut settings = authority.settings();
        settings.hosts.insert(name("dead"), "127.0.0.1:1".parse().unwrap());
        let us = identity("us", "1", 0).into();
        Self { authority, settings, notaries: Vec::new(), us, folder: TempDir::new().unwrap() }
    }

    async fn host(&mut self, server: &str, router: Router) {
        let site = self.authority.serve(server, router).await;
        self.settings.hosts.insert(name(server), site.address);
    }

    /// A server that gives one answer to everything, and counts how often.
    async fn answering(&mut self, server: &str, answer: Value) -> Arc<AtomicUsize> {
        let asked = Arc::new(AtomicUsize::new(0));
        let counter = asked.clone();
        let handler = move |_: Bytes| async move {
            counter.fetch_add(1, SeqCst);
            Json(answer)
        };
        self.host(server, Router::new().fallback(handler)).await;
        asked
    }

    async fn owner(&mut self, identity: &Identity) -> Arc<AtomicUsize> {
        self.answering(identity.server_name.as_str(), json!(document(identity))).await
    }

    async fn witness(&mut self, server: &str, knows: &[&Identity]) -> Arc<AtomicUsize> {
        let documents: Vec<_> = knows.iter().map(|identity| document(identity)).collect();
        self.answering(server, json!({ "server_keys": documents })).await
    }

    async fn ring(&self) -> KeyRing {
        let store = Store::open_in(self.folder.path()).unwrap();
        let transport = Transport::new(self.us.clone(), self.settings.clone()).unwrap();
        KeyRing::open(
            self.us.clone(),
            store,
            transport,
            super::Trusted { notaries: self.notaries.clone(), witnesses: true },
            ExtensionMode::Plain,
        )
        .await
        .unwrap()
    }
}

#[tokio::test]
async fn an_owner_is_asked_once_and_its_key_outlives_a_restart() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let asked = world.owner(&alice).await;

    let (ring, nobody) = (world.ring().await, via(&[]));
    assert_eq!(join_all([0; 20].map(|_| ring.proves_new(&alice, &nobody))).await, [true; 20]);
    assert_eq!(asked.load(SeqCst), 1);

    ring.0.ring.save().await.unwrap();
    let restarted = world.ring().await;
    assert!(restarted.knows(&alice) && !restarted.knows(&identity("alice", "1", 9)));
}

#[tokio::test]
async fn a_witness_has_only_a_few_queries_at_once_however_many_searches_need_it() {
    let mut world = World::new();
    let (open, most) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
    let (counted, most_seen) = (Arc::downgrade(&open), most.clone());
    let ponder = move |_: Bytes| async move {
        let _open = counted.upgrade();
        most.fetch_max(counted.strong_count() - 1, SeqCst);
        tokio::time::sleep(GRACE / 10).await;
        Json(json!({ "server_keys": [] }))
    };
    world.host("witness", Router::new().fallback(ponder)).await;

    let (ring, witnesses) = (world.ring().await, via(&["witness"]));
    let signers = Vec::from_iter((0..20).map(|id| identity("dead", &id.to_string(), 1)));
    let searches = signers.iter().map(|signer| ring.proves_old(signer, &witnesses));
    assert_eq!(join_all(searches).await, [false; 20]);
    assert!((1..=queries::AT_ONCE).contains(&most_seen.load(SeqCst)));
}

#[tokio::test]
async fn silent_owners_do_not_keep_a_witness_from_being_heard() {
    let mut world = World::new();
    let silent: Vec<_> = (0..40).map(|n| identity(&format!("silent{n}"), "1", n)).collect();
    for server in &silent {
        world.host(server.server_name.as_str(), Router::new().fallback(pending::<()>)).await;
    }
    let asked = world.witness("resident", &Vec::from_iter(&silent)).await;

    let (ring, events) = (world.ring().await, Vec::from_iter(silent.iter().map(event)));
    let needs = events.iter().flat_map(KeyNeed::of).collect();
    ring.search(needs, &via(&["resident"]), KeyUse::OldEvents, Asker::Rooms).await;
    assert!(silent.iter().all(|signer| ring.knows(signer)));
    assert_eq!(asked.load(SeqCst), 1, "one query covers them all");
}

#[tokio::test]
async fn only_a_notarys_word_authenticates_a_request() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 1));
    world.witness("peer", &[&dead]).await;

    let ring = world.ring().await;
    assert!(ring.proves_new(&dead, &via(&["peer"])).await);
    assert_eq!(ring.refresh_request_key(&name("dead"), "ed25519:1", Some(caller())).await, None);

    world.notaries.push(name("peer"));
    let ring = world.ring().await;
    let key = ring.refresh_request_key(&name("dead"), "ed25519:1", Some(caller())).await;
    assert_eq!(key, Some(dead.verify_key()));
}

#[tokio::test]
async fn a_server_that_has_just_changed_its_key_is_not_refused_because_we_asked_a_moment_ago() {
    for version in ["1", "2"] {
        let (mut world, old, new) =
            (World::new(), identity("alice", "1", 1), identity("alice", version, 2));
        let answers = Arc::new(parking_lot::Mutex::new(vec![document(&new), document(&old)]));
        let handler = move |_: Bytes| async move { Json(answers.lock().pop()) };
        world.host("alice", Router::new().fallback(handler)).await;
        let ring = world.ring().await;
        assert!(ring.proves_new(&old, &via(&[])).await);

        let key = ring.refresh_request_key(&name("alice"), &new.key_id(), Some(caller())).await;

        assert_eq!(key, Some(new.verify_key()));
    }
}

#[tokio::test]
async fn a_stranger_is_asked_again_if_the_question_that_its_request_found_open_fails() {
    let (mut world, alice) = (World::new(), identity("alice", "1", 1));
    let answers = parking_lot::Mutex::new(vec![json!(document(&alice)), json!("restarting")]);
    let (answers, end_first) = (Arc::new(answers), Arc::new(tokio::sync::Notify::new()));
    let ended = end_first.clone();
    let handler = move |_: Bytes| async move {
        let answer = answers.lock().pop().unwrap();
        if answer.is_string() {
            ended.notified().await;
        }
        Json(answer)
    };
    world.host("alice", Router::new().fallback(handler)).await;
    let (ring, server) = (world.ring().await, name("alice"));
    assert_eq!(
        ring.ask_owners([server.clone()].into(), Asker::Rooms, IfAskedLately::BackOff).await.len(),
        1
    );

    let refresh = ring.refresh_request_key(&server, "ed25519:1", Some(caller()));
    let (key, ()) = tokio::join!(biased; refresh, async { end_first.notify_one() });

    assert_eq!(key, Some(alice.verify_key()));
}

#[tokio::test]
async fn an_unavailable_key_can_still_be_found_later() {
    let (mut world, dead) = (World::new(), identity("dead", "1", 1));
    world.witness("ignorant", &[]).await;
    world.witness("informed", &[&dead]).await;

    let ring = world.ring().await;
    assert!(!ring.proves_new(&dead, &via(&["ignorant"])).await);
    assert!(ring.proves_new(&dead, &via(&["informed"])).await);
}

#[tokio::test]
async fn a_key_that_its_owner_has_lost_verifies_old_events_only() {
    let (mut world, alice, lost) =
        (World::new(), identity("alice", "2", 2), identity("alice", "1", 1));
    world.owner(&alice).await;
    world.witness("resident", &[&alice, &lost]).await;

    let ring = world.ring().await;
    assert!(ring.proves_old(&lost, &via(&["resident"])).await);
    assert!(!ring.proves_new(&lost, &via(&["resident"])).await);
}

#[tokio::test]
async fn a_retired_key_verifies_only_earlier_events() {
    let (mut world, old) = (World::new(), identity("alice", "old", 1));
    let at = Timestamp(Timestamp::now().0 - UInt::from(DAY));
    let retired =
        Key { id: old.key_id(), key: old.verify_key(), validity: Validity::Retired { at } };
    let current =
        publish(&identity("alice", "new", 2), vec![retired], &[].into(), Timestamp::now());
    world.answering("alice", json!(current)).await;
    world.witness("stale", &[&old]).await;

    let ring = world.ring().await;
    assert!(ring.proves(KeyUse::NewEvents, event_at(&old, at), &via(&[])).await);
    assert!(!ring.proves_old(&old, &via(&["stale"])).await);
    assert_eq!(ring.request_key(&name("alice"), "ed25519:old"), None);
}

#[test]
fn a_document_must_be_self_signed_and_is_believed_for_a_week() {
    let (alice, now) = (identity("alice", "1", 1), Timestamp::now());
    let in_days = |days: u32| Timestamp(now.0 + UInt::from(days * DAY));
    let lasting = publish(&alice, Vec::new(), &[].into(), in_days(30));
    assert_eq!(Document::check(&lasting, now).unwrap().keys[0].validity.end(), in_days(7));

    let signed_by_another = countersign(&lasting, &identity("alice", "1", 9)).unwrap();
    assert!(Document::check(&signed_by_another, now).is_none());
}

#[tokio::test]
async fn as_a_notary_we_pass_on_only_what_owners_told_us() {
    let (mut world, alice, dead) =
        (World::new(), identity("alice", "1", 1), identity("dead", "1", 2));
    world.owner(&alice).await;
    world.witness("peer", &[&dead]).await;
    let ring = world.ring().await;
    for signer in [&alice, &dead] {
        assert!(ring.proves_old(signer, &via(&["peer"])).await);
    }

    let query = |server| {
        let query = KeyQuery { server: name(server), keys: vec![(None, Timestamp::now())] };
        ring.notarize(vec![query], caller())
    };
    assert!(query("dead").await.unwrap().is_empty());
    let documents = query("alice").await.unwrap();
    let object = serde_json::from_str(documents[0].json().get()).unwrap();
    for signer in [&alice, &world.us] {
        let key = |_: &str| Some(signer.verify_key());
        wade_graph::verify_json(&object, &signer.server_name, key).unwrap();
    }
}

#[tokio::test]
async fn our_previous_key_is_published_as_retired() {
    let mut world = World::new();
    world.ring().await.0.ring.save().await.unwrap();
    world.us = identity("us", "2", 2).into();

    let answer = world.ring().await.own_document();
    let keys = Document::check(&answer, Timestamp::now()).unwrap().keys;
    let retired: Vec<_> = keys.iter().map(|key| (&*key.id, key.validity.is_retired())).collect();
    assert_eq!(retired, [("ed25519:2", false), ("ed25519:1", true)]);
}

#[tokio::test]
async fn work_gives_way_to_a_crowd_of_callers_until_it_ends_but_not_for_ever_nor_to_a_few() {
    let ring = World::new().ring().await;
    tokio::time::pause();
    let waits = async |every_ms: u64, for_ms: u64| {
        let call = async {
            for _ in 0..for_ms / every_ms {
                ring.own_document();
                tokio::time::sleep(tokio::time::Duration::from_millis(every_ms)).await;
            }
        };
        let work = async {
            tokio::time::sleep(tokio::time::Duration::from_millis(100)).await;
            let since = tokio::time::Instant::now();
            ring.give_way_to_callers(since).await;
            since.elapsed().as_secs()
        };
        tokio::join!(call, work).1
    };
    assert_eq!([waits(20, 5000).await, waits(1, 1500).await, waits(1, 9000).await], [0, 1, 3]);
}
