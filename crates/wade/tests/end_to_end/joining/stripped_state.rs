//! Redactions that could leave servers with different content.

use serde_json::json;

use super::{converge, public_room};
use crate::harness::{User, World, escape, eventually};

const ACL: &str = "m.room.server_acl";

async fn close_history(ada: &User, room: &str) {
    ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
}

async fn redact(user: &User, room: &str, event: &str) -> u16 {
    user.put(&format!("/rooms/{room}/redact/{}/1", escape(event)), json!({})).await.status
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
async fn our_users_cannot_redact_the_server_acl() {
    let hub = World::new().wade().await;
    let (ada, room) = public_room(&hub).await;
    let acl = ada.set_state(&room, ACL, json!({ "allow": ["*"] })).await;

    assert_eq!(redact(&ada, &room, &acl).await, 403);
    let path = format!("/rooms/{room}/send/m.room.redaction/1");
    assert_eq!(ada.put(&path, json!({ "redacts": acl })).await.status, 403);
}
