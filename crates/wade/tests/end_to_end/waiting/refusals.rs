//! A join that must be refused is refused as quickly as another succeeds.

use std::{
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Json, Router, routing::any};
use futures_util::future::join_all;
use http::StatusCode;
use serde_json::json;

use crate::harness::{Puppet, World};

/// What the `join` promise allows.
const PROMISED: Duration = Duration::from_secs(3);

#[tokio::test]
async fn a_refusal_does_not_wait_for_the_silent_servers_before_or_after_the_one_that_refuses() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    // Each takes a connection, and never says a word.
    let silent = Vec::from_iter((0..19).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));

    for position in [0, 10] {
        let mut via = Vec::from_iter(silent.iter().map(|it| it.local_addr().unwrap().to_string()));
        via.insert(position, hub.name().to_owned());

        let began = Instant::now();
        bob.try_join(&room, &via.join("&via=")).await.refused(403, "M_FORBIDDEN");
        assert!(began.elapsed() < PROMISED, "it took {:?}", began.elapsed());
    }
}

#[tokio::test]
async fn a_refusal_does_not_wait_for_each_server_that_gives_a_template_and_then_refuses_the_join() {
    let (world, room, sent) = (World::new(), "!room:example.org", Arc::new(AtomicUsize::new(0)));
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    let cited = [format!("${}", "A".repeat(43))];
    let event = json!({
        "type": "m.room.member", "room_id": room, "sender": bob.id, "state_key": bob.id,
        "content": { "membership": "join" }, "depth": 9, "prev_events": cited, "auth_events": cited,
    });
    let (offer, count) = (Json(json!({ "room_version": "11", "event": event })), sent.clone());
    let refuse = async move || {
        count.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(500)).await;
        (StatusCode::FORBIDDEN, Json(json!({ "errcode": "M_FORBIDDEN", "error": "No" })))
    };
    // So all are asked before the next has answered.
    let offer = async move || {
        tokio::time::sleep(Duration::from_millis(300)).await;
        offer
    };
    let routes = Router::new()
        .route("/_matrix/federation/v1/make_join/{*rest}", any(offer))
        .route("/_matrix/federation/v2/send_join/{*rest}", any(refuse));
    let servers = join_all((0..12).map(|_| Puppet::serving(&world, routes.clone()))).await;
    let via = Vec::from_iter(servers.iter().map(|server| server.name().to_string()));

    bob.try_join(room, &via.join("&via=")).await.refused(403, "M_FORBIDDEN");

    // No more fit into the time, one after another.
    assert!((1..=6).contains(&sent.load(Relaxed)), "{sent:?}");
}

#[tokio::test]
async fn a_server_that_has_missed_an_invite_does_not_have_the_last_word() {
    let world = World::new();
    let (hub, (stale, gate), newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let (ada, cleo, bob) = tokio::join!(hub.user("ada"), stale.user("cleo"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    ada.act(&room, "invite", &cleo).await.ok();
    cleo.join(&room, hub.name()).await;
    cleo.state(&room).await;
    gate.shut_out(hub.name());
    ada.act(&room, "invite", &bob).await.ok();

    bob.join(&room, &format!("{}&via={}", stale.name(), hub.name())).await;
}
