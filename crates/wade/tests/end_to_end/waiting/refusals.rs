//! A join that must be refused is refused as quickly as another succeeds.

use std::{
    net::TcpListener,
    time::{Duration, Instant},
};

use serde_json::json;

use crate::harness::World;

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
