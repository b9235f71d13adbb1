//! Delayed events that a backup has as still to be sent.

use serde_json::{Value, json};

use super::backups::{back_up, restore};
use crate::harness::{User, World, eventually};

const DELAYED: &str = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events";
const AN_HOUR: u32 = 3_600_000;

/// Gives its path.
async fn schedule(user: &User, room: &str, body: &str, delay: u32) -> String {
    let path =
        format!("/rooms/{room}/send/m.room.message/{body}{delay}?org.matrix.msc4140.delay={delay}");
    format!("{DELAYED}/{}", user.put(&path, json!({ "body": body })).await.text("delay_id"))
}

async fn outcome(user: &User, path: &str) -> Value {
    eventually("it has ended", async || user.get(path).await.ok().get("finalised").cloned()).await
}

async fn send_now(user: &User, path: &str) -> String {
    user.post(path, json!({ "action": "send" })).await.ok();
    outcome(user, path).await["event_id"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn a_restore_sends_the_delayed_events_that_are_due_and_none_that_was_cancelled() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let late = schedule(&ada, &room, "Late", AN_HOUR).await;
    let cancelled = schedule(&ada, &room, "Cancelled", AN_HOUR).await;
    let soon = schedule(&ada, &room, "Soon", 3000).await;
    server.kill();
    let backup = back_up(&world, &server);
    server.set("federation.restored_wait_s", 0).start().await;
    ada.post(&cancelled, json!({ "action": "cancel" })).await.ok();
    outcome(&ada, &soon).await;

    restore(&mut server, &backup);
    server.start().await;
    assert!(outcome(&ada, &soon).await["event_id"].is_string());
    ada.post(&cancelled, json!({ "action": "send" })).await.refused(404, "M_NOT_FOUND");
    send_now(&ada, &late).await;
    assert_eq!(ada.history(&room).await, ["Soon", "Late"]);
}

#[tokio::test]
async fn a_restore_repeats_no_delayed_event_that_has_reached_a_peer() {
    let world = World::on_sqlite();
    let (mut home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), away.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    let sent = schedule(&ada, &room, "Same", AN_HOUR).await;
    let twin = schedule(&ada, &room, "Same", AN_HOUR + 1).await;
    let regretted = schedule(&ada, &room, "Regretted", AN_HOUR).await;
    let backup = back_up(&world, &home);
    let event = send_now(&ada, &sent).await;
    bob.sees(&room, &event).await;

    restore(&mut home, &backup);
    home.start().await;
    assert_eq!(send_now(&ada, &sent).await, event);
    assert_ne!(send_now(&ada, &twin).await, event);
    assert_eq!(ada.history(&room).await, ["Same", "Same"]);

    let backup = back_up(&world, &home);
    let redact = format!("/rooms/{room}/redact/{}/1", send_now(&ada, &regretted).await);
    bob.sees(&room, &ada.put(&redact, json!({})).await.text("event_id")).await;
    restore(&mut home, &backup);
    home.start().await;
    let answer = ada.post(&regretted, json!({ "action": "send" })).await;
    assert!(answer.refused(404, "M_NOT_FOUND").to_string().contains("sent and redacted"));
}
