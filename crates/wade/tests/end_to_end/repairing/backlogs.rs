//! A backlog that is pushed out of order waits on disk, and is taken in order.

use std::time::Duration;

use axum::{Json, Router, extract::State, routing::post};
use ruma::{MilliSecondsSinceUnixEpoch, UInt, api::federation::event::get_event};
use serde_json::{Value, json};
use tokio::{sync::watch, time::timeout};
use wade_graph::Verified;
use wade_limits::members;
use wade_protocol::{backfill, heads};

use crate::{
    harness::{PolicyServer, Port, Puppet, Server, User, World, escape, eventually, metric},
    joining::{Pen, pdu, push},
};

/// Ada's server and room, and two plain servers that can join it.
struct Scene {
    world: World,
    server: Server,
    metrics: Port,
    ada: User,
    room: String,
    peers: [Puppet; 2],
}

impl Scene {
    async fn new(memory_mib: u32) -> Self {
        let (world, metrics) = (World::new(), Port::reserve());
        let mut server = Server::new(&world);
        server.set("metrics.listen", metrics.address()).set("limits.memory_mib", memory_mib);
        server.start().await;
        let ada = server.user("ada").await;
        let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
        let peers = [Puppet::new(&world).await, Puppet::new(&world).await];
        Self { world, server, metrics, ada, room, peers }
    }

    /// A chain of numbered messages, which the two peers send in turn, a tenth of a second apart.
    /// Its start has been pushed, and is at `depth`.
    async fn conversation(&self, depth: u64, count: u32) -> Vec<Verified> {
        let Self { server, ada, room, peers, .. } = self;
        let mut next = Pen::of(&peers[0], server, ada, room).await;
        let mut other = Pen::of(&peers[1], server, ada, room).await.at_depth(depth);
        let start = other.event("org.example.start", None, json!({}), &ada.say(room, "Hi").await);
        push(&peers[1], server, &[pdu(&start)]).await.ok();
        let mut chain = vec![start];
        for number in 1..=count {
            let parent = &chain[chain.len() - 1];
            let date = MilliSecondsSinceUnixEpoch(parent.origin_server_ts().0 + UInt::from(100_u8));
            let pen = next.at_depth((depth + u64::from(number)).min(UInt::MAX.into())).dated(date);
            chain.push(pen.message(&number.to_string(), parent.id().as_str()));
            (next, other) = (other, pen);
        }
        chain.split_off(1)
    }

    /// One of the peers pushes its own messages.
    async fn push_queue(&self, peer: usize, chain: &[Verified]) {
        for some in Vec::from_iter(chain.iter().skip(peer).step_by(2).map(pdu)).chunks(50) {
            let answer = push(&self.peers[peer], &self.server, some).await.ok();
            assert!(!answer.to_string().contains("error"), "{answer}");
        }
    }

    async fn used(&self, limit: &str) -> f64 {
        metric(&self.metrics, &format!("wade_limit_used{{limit=\"{limit}\"}}")).await
    }

    async fn nothing_waits(&self) {
        let is_over = async || (self.used("member_pending").await == 0.0).then_some(());
        eventually("nothing waits", is_over).await;
    }

    /// A refused transaction comes again once its sender's quota is as good as empty.
    async fn push_again(&self, peer: &Puppet, pdus: &[Value]) {
        let little = (members::PENDING.each / 10) as f64;
        let has_room = async || self.used("member_pending").await < little;
        eventually("little waits", async || has_room().await.then_some(())).await;
        let answer = push(peer, &self.server, pdus).await.ok();
        assert!(!answer.to_string().contains("error"), "{answer}");
        let is_empty = async || (self.used("member_spooled_bytes").await == 0.0).then_some(());
        eventually("the spool is empty", is_empty).await;
        self.nothing_waits().await;
    }

    async fn shows_in_order(&self, chain: &[Verified]) {
        let Self { ada, room, .. } = self;
        let last = escape(chain[chain.len() - 1].id().as_str());
        let is_over = async || {
            let is_shown = ada.event(room, &last).await.status == 200;
            (is_shown && self.used("member_spooled_bytes").await == 0.0).then_some(())
        };
        eventually("the spool is empty", is_over).await;
        let all = Vec::from_iter((1..=chain.len()).map(|number| number.to_string()));
        eventually("all is shown", async || (ada.history(room).await[1..] == all).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn one_servers_queue_waits_on_disk_for_anothers_even_across_a_crash() {
    for depth in [10, UInt::MAX.into()] {
        let mut scene = Scene::new(1024).await;
        let chain = scene.conversation(depth, 1000).await;

        scene.push_queue(0, &chain).await;
        assert!(scene.used("member_spooled_bytes").await > 0.0);
        scene.server.crash_and_restart().await;
        scene.push_queue(1, &chain).await;

        scene.shows_in_order(&chain).await;
    }
}

#[tokio::test]
async fn what_a_spooled_event_lacks_is_searched_for_if_nobody_pushes_it() {
    let scene = Scene::new(1024).await;
    let chain = scene.conversation(10, 301).await;

    scene.push_queue(0, &chain[300..]).await;

    let is_asked = || scene.peers[0].requests().concat().contains("/get_missing_events/");
    eventually("its sender is asked", async || is_asked().then_some(())).await;
}

#[tokio::test]
async fn a_room_that_is_slow_does_not_keep_a_plain_server_waiting() {
    let scene = Scene::new(1024).await;
    let chain = scene.conversation(10, 1).await;
    let policy_server = PolicyServer::new(&scene.world).await;
    policy_server.take_charge_of(&scene.room, &scene.ada).await;
    policy_server.set_silent(true);

    scene.push_queue(0, &chain).await;

    assert!(scene.used("member_spooled_bytes").await > 0.0);
    policy_server.set_silent(false);
    scene.shows_in_order(&chain).await;
}

#[tokio::test]
async fn a_member_that_asks_for_a_spooled_event_is_told_to_ask_again() {
    let scene = Scene::new(1024).await;
    let chain = scene.conversation(10, 1).await;
    let policy_server = PolicyServer::new(&scene.world).await;
    policy_server.take_charge_of(&scene.room, &scene.ada).await;
    policy_server.set_silent(true);
    let (stranger, id) = (Puppet::new(&scene.world).await, chain[0].id().to_owned());
    let page = backfill::Request::new(scene.room.parse().unwrap(), vec![id.clone()], 1_u8.into());
    let (event, server) = (get_event::v1::Request::new(id), scene.server.name());

    scene.push_queue(0, &chain).await;

    let member = &scene.peers[1];
    for answer in [member.ask(server, event.clone()).await, member.ask(server, page).await] {
        let is_put_off = answer.body.to_string().contains("UNABLE_DUE_TO_PARTIAL_STATE");
        assert!(is_put_off || answer.body["pdus"][0]["content"]["body"] == "1", "{}", answer.body);
    }
    assert!(!stranger.ask(server, event).await.body.to_string().contains("PARTIAL_STATE"));
}

#[tokio::test]
async fn a_server_that_is_out_of_memory_lets_few_events_wait_in_it_and_loses_none() {
    let scene = Scene::new(1).await;
    // None is far enough ahead to be spooled for that.
    let chain = scene.conversation(10, 100).await;

    scene.push_queue(1, &chain).await;

    let pending = scene.used("member_pending").await;
    assert!(pending <= members::PENDING.light as f64, "{pending}");
    scene.push_queue(0, &chain).await;
    scene.shows_in_order(&chain).await;
}

#[tokio::test]
async fn a_peer_that_has_restarted_is_told_that_a_long_gap_has_nothing_of_its_own_only_if_so() {
    let Scene { server, ada, room, peers: [peer, _], .. } = &Scene::new(1024).await;
    let pen = Pen::of(peer, server, ada, room).await;
    let (head, mut last) = (ada.say(room, "Before").await, String::new());
    for number in 0..wade_protocol::missed::MAX_EVENTS + 10 {
        last = ada.say(room, &number.to_string()).await;
    }
    let lacks_own_events = async || {
        let request = heads::Request::new(room.parse().unwrap(), vec![head.parse().unwrap()]);
        let request = heads::Request { has_restarted: true, ..request };
        peer.ask(server.name(), request).await.ok()["lacks_own_events"].take()
    };
    assert_eq!(lacks_own_events().await, false);

    push(peer, server, &[pdu(&pen.message("Lost with its disk", &last))]).await.ok();
    assert_ne!(lacks_own_events().await, false);
}

#[tokio::test]
async fn a_server_that_has_filled_its_share_of_the_spool_is_refused_alone_and_loses_nothing() {
    let scene = Scene::new(4096).await;
    let Scene { server, ada, room, peers: [greedy, modest], .. } = &scene;
    let pen = Pen::of(greedy, server, ada, room).await;
    let other = Pen::of(modest, server, ada, room).await;
    let withheld = pen.clone().at_depth(20).message("Withheld", &ada.say(room, "Hi").await);
    let (padding, share) = (json!({ "padding": "x".repeat(60_000) }), members::SPOOLED_BYTES.each);
    let (mut last, mut acknowledged) = (withheld.clone(), withheld.clone());
    let (refusal, refused) = loop {
        let next = |_| {
            let pen = pen.clone().at_depth(last.depth().max(1000) + 1);
            last = pen.event("org.example.large", None, padding.clone(), last.id().as_str());
            pdu(&last)
        };
        let pdus = Vec::from_iter((0..50).map(next));
        let answer = push(greedy, server, &pdus).await;
        if answer.status != 200 {
            break (answer, pdus);
        }
        acknowledged = last.clone();
        assert!(scene.used("member_spooled_bytes").await <= share as f64);
    };

    refusal.refused(429, "M_LIMIT_EXCEEDED");
    assert!(scene.used("member_spooled_bytes").await > 0.9 * share as f64);
    let beside = other.at_depth(last.depth()).message("Beside", acknowledged.id().as_str());
    push(modest, server, &[pdu(&beside)]).await.ok();

    push(greedy, server, &[pdu(&withheld)]).await.ok();
    for tenths in (0..10).rev() {
        let is_below =
            async || scene.used("member_spooled_bytes").await as usize <= share / 10 * tenths;
        eventually("the spool empties", async || is_below().await.then_some(())).await;
    }
    scene.push_again(greedy, &refused).await;
    for event in [acknowledged, beside, last] {
        ada.event(room, &escape(event.id().as_str())).await.ok();
    }
}

/// The last event of a refused transaction is kept as if it had been fetched, so that what it lacks is sought.
#[tokio::test]
async fn a_refused_event_that_has_been_shown_waits_only_until_its_transaction_comes_again() {
    let scene = Scene::new(4096).await;
    let Scene { world, server, ada, room, .. } = &scene;
    let may_deny = watch::Sender::new(false);
    let deny = async |State(may_deny): State<watch::Sender<bool>>| {
        may_deny.subscribe().wait_for(|&it| it).await.unwrap();
        Json(json!({ "events": [] }))
    };
    let path = "/_matrix/federation/v1/get_missing_events/{room}";
    let routes = Router::new().route(path, post(deny).with_state(may_deny.clone()));
    let greedy = &Puppet::serving(world, routes).await;
    // Near the heads, so that nothing is spooled.
    let pen = Pen::of(greedy, server, ada, room).await.at_depth(20);
    let withheld = pen.message("Withheld", &ada.say(room, "Hi").await);
    let (padding, mut last) = (json!({ "padding": "x".repeat(60_000) }), withheld.clone());
    let refused = loop {
        let next = |_| {
            last = pen.event("org.example.large", None, padding.clone(), last.id().as_str());
            pdu(&last)
        };
        let pdus = Vec::from_iter((0..50).map(next));
        if push(greedy, server, &pdus).await.status != 200 {
            break pdus;
        }
    };
    push(greedy, server, &[pdu(&withheld)]).await.ok();
    scene.nothing_waits().await;

    may_deny.send_replace(true);
    ada.sees(room, last.id().as_str()).await;
    assert!(scene.used("member_pending").await > 0.0);

    scene.push_again(greedy, &refused).await;
}

/// A room whose last event is an hour old, with the pen of the peer that wrote it. That peer is owed nothing.
async fn left_an_hour_ago(scene: &Scene) -> Pen<'_> {
    let Scene { server, ada, room, peers: [peer, _], .. } = scene;
    let pen = Pen::of(peer, server, ada, room).await;
    let then = MilliSecondsSinceUnixEpoch::now().get() - UInt::from(3_600_000_u32);
    let old = pen.clone().at_depth(20).dated(MilliSecondsSinceUnixEpoch(then));
    let join = &ada.state(room).await[&("m.room.member".into(), peer.user().to_string())];
    push(peer, server, &[pdu(&old.message("Good night", join))]).await.ok();
    pen
}

#[tokio::test]
async fn a_server_that_starts_after_an_hour_sends_a_plain_peer_an_empty_transaction() {
    let mut scene = Scene::new(1024).await;
    left_an_hour_ago(&scene).await;
    scene.server.stop().await;
    // One that has EDUs begins with those.
    scene.peers[0].fail_on(r#"{"origin":"#, 503);

    scene.server.start().await;

    // Another transaction follows after half a minute in any case.
    timeout(Duration::from_secs(15), scene.peers[0].refuses_a_transaction()).await.unwrap();
}

#[tokio::test]
async fn the_status_says_how_far_behind_a_room_is_only_while_it_has_a_backlog() {
    let scene = Scene::new(1024).await;
    let pen = left_an_hour_ago(&scene).await;
    let operator = scene.server.client().with_token(&scene.server.operator_token());
    let backlog = async || {
        operator.get("/_wade/admin/v1/status").await.ok()["rooms"][0]["backlog_s"].as_u64()
    };
    assert_eq!(backlog().await, None);

    let missed = format!("${}", "A".repeat(43));
    let live = |depth| pdu(&pen.clone().at_depth(depth).message("Good morning", &missed));
    for first in (1000..1500).step_by(50) {
        let pdus = Vec::from_iter((first..first + 50).map(live));
        push(&scene.peers[0], &scene.server, &pdus).await.ok();
    }

    assert!(backlog().await >= Some(3600));
    let of_room = format!("wade_room_lag_seconds{{room=\"{}\"}}", scene.room);
    for name in [&*of_room, "wade_worst_room_lag_seconds"] {
        assert!(metric(&scene.metrics, name).await >= 3600.0, "{name}");
    }
    let status = operator.get("/_wade/admin/v1/status").await.ok();
    assert_eq!(status["rooms"][0]["is_catching_up"], true);
}

#[tokio::test]
async fn the_status_says_how_far_behind_a_room_is_though_our_user_has_just_spoken() {
    let scene = Scene::new(1024).await;
    let Scene { server, ada, room, peers: [peer, _], .. } = &scene;
    let pen = Pen::of(peer, server, ada, room).await;
    let then = MilliSecondsSinceUnixEpoch::now().get() - UInt::from(3_600_000_u32);
    let (pen, missed) =
        (pen.dated(MilliSecondsSinceUnixEpoch(then)), format!("${}", "A".repeat(43)));
    let old = |depth| pdu(&pen.clone().at_depth(depth).message("An hour ago", &missed));
    let policy_server = PolicyServer::new(&scene.world).await;
    policy_server.take_charge_of(room, ada).await;
    ada.say(room, "Anybody there?").await;
    // The room takes nothing from its spool meanwhile.
    policy_server.set_silent(true);

    push(peer, server, &Vec::from_iter((1000..1050).map(old))).await.ok();

    assert!(metric(&scene.metrics, "wade_worst_room_lag_seconds").await >= 3600.0);
}
