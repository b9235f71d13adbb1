//! State events that a peer strips by history visibility, and redactions that a server or a client misses.

use serde_json::{Value, json};

use super::{converge, public_room};
use crate::harness::{Speaks, User, World, escape, eventually};

const ACL: &str = "m.room.server_acl";

async fn close_history(ada: &User, room: &str) {
    ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
}

async fn redact(user: &User, room: &str, event: &str) -> u16 {
    user.put(&format!("/rooms/{room}/redact/{}/1", escape(event)), json!({})).await.status
}

/// The content with which a sync gives `event` as state.
async fn synced(user: &User, room: &str, since: &str, event: &str) -> Option<Value> {
    let answer = user.sync(Some(since)).await;
    let state = answer["rooms"]["join"][room]["state"]["events"].as_array()?;
    Some(state.iter().find(|it| it["event_id"] == event)?["content"].clone())
}

#[tokio::test]
async fn state_that_a_peer_gives_whole_only_as_state_is_fetched_so_and_reaches_clients() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    close_history(&ada, &room).await;
    // So that a rejoin lacks too little to ask for the whole state.
    for number in 0..60 {
        ada.set_state(&room, &format!("org.example.{number}"), json!({})).await;
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.leave(&room).await;
    let member = format!("m.room.member/{}", escape(&bob.id));
    let has_left =
        async || (ada.content(&room, &member).await.ok()["membership"] == "leave").then_some(());
    eventually("Bob has left", has_left).await;

    let mut changes = Vec::new();
    for (kind, content) in [
        (ACL, json!({ "allow": ["*"] })),
        ("m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })),
        ("m.room.name", json!({ "name": "Bench" })),
    ] {
        changes.push((ada.set_state(&room, kind, content.clone()).await, content));
    }
    ada.say(&room, "That will do").await;
    gate.falsify("/v1/event/", |answer| answer["pdus"][0]["content"] = json!({}));
    gate.hold("/v1/state/");
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    assert_eq!(bob.content(&room, ACL).await.ok(), json!({}));
    bob.sees(&room, &ada.say(&room, "Hello, Bob").await).await;
    home.crash_and_restart().await;
    let since = bob.token_now().await;
    gate.release();

    for (event, content) in changes {
        let given =
            eventually("a sync corrects it", async || synced(&bob, &room, &since, &event).await);
        assert_eq!(given.await, content);
    }
}

#[tokio::test]
async fn a_server_that_returns_learns_of_redactions_though_nobody_scrolls() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    for version in ["10", "12"] {
        let room =
            ada.create_room(json!({ "preset": "public_chat", "room_version": version })).await;
        close_history(&ada, &room).await;
        let topic = ada.set_topic(&room, "A secret").await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        let message = ada.say(&room, "Another").await;
        bob.sees(&room, &message).await;
        let since = bob.token_now().await;
        ada.act(&room, "kick", &bob).await.ok();
        let is_out = async || bob.sync(Some(&since)).await["rooms"]["leave"].get(&room).map(drop);
        eventually("Bob is out", is_out).await;
        for event in [&topic, &message] {
            assert_eq!(redact(&ada, &room, event).await, 200);
        }
        for _ in 0..40 {
            ada.say(&room, "More").await;
        }

        bob.join(&room, hub.name()).await;

        eventually("both are redacted", async || {
            let message = bob.event(&room, &escape(&message)).await.ok()["content"].take();
            let topic = bob.content(&room, "m.room.topic").await.ok();
            (message == json!({}) && topic == json!({})).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_sync_gives_again_the_state_that_was_redacted_in_its_gap() {
    let hub = World::new().wade().await;
    let (ada, room) = public_room(&hub).await;
    let topic = ada.set_topic(&room, "A secret").await;
    let since = ada.token_now().await;

    assert_eq!(redact(&ada, &room, &topic).await, 200);
    assert_eq!(synced(&ada, &room, &since, &topic).await, None, "the timeline has the redaction");
    for _ in 0..25 {
        ada.say(&room, "More").await;
    }

    assert_eq!(synced(&ada, &room, &since, &topic).await, Some(json!({})));
}

#[tokio::test]
async fn our_users_cannot_redact_the_server_acl() {
    let hub = World::new().wade().await;
    let (ada, room) = public_room(&hub).await;
    let acl = ada.set_state(&room, ACL, json!({ "allow": ["*"] })).await;

    assert_eq!(redact(&ada, &room, &acl).await, 403);
    let path = format!("/rooms/{room}/send/m.room.redaction/1");
    assert_eq!(ada.put(&path, json!({ "redacts": acl })).await.status, 403);
}
