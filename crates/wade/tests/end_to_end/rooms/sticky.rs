//! Events that every member gets until they expire, whatever its timeline holds.

use serde_json::{Value, json};

use crate::{
    harness::{Answer, User, World, eventually, texts},
    joining::{converge, is_partial, public_room, scroll_back},
};

const HOUR: u64 = 3_600_000;

/// The text is the transaction ID too.
async fn try_stick(user: &User, room: &str, text: &str, duration_ms: u64) -> Answer {
    let path = format!("/rooms/{room}/send/m.room.message/{text}?sticky_duration_ms={duration_ms}");
    user.put(&path, json!({ "body": text })).await
}

async fn stick(user: &User, room: &str, text: &str) -> String {
    try_stick(user, room, text, HOUR).await.text("event_id")
}

/// Pushes what came before out of a sync's timeline.
async fn chatter(user: &User, room: &str) {
    for _ in 0..100 {
        user.say(room, "Chatter").await;
    }
}

async fn secretive_room(user: &User) -> String {
    let content = json!({ "history_visibility": "joined" });
    let setting = json!({ "type": "m.room.history_visibility", "content": content });
    user.create_room(json!({ "preset": "public_chat", "initial_state": [setting] })).await
}

fn section(sync: &Value, room: &str) -> Vec<String> {
    sync["rooms"]["join"][room]["sticky"]
        .get("events")
        .map_or(Vec::new(), |it| texts(it, "/content/body"))
}

/// Follows the syncs until each of the `wanted` has come as sticky.
async fn receives(user: &User, room: &str, mut since: String, wanted: &[String]) {
    let mut wanted = wanted.to_vec();
    eventually("all sticky events have come", async || {
        let sync = user.sync(Some(&since)).await;
        since = sync["next_batch"].as_str().unwrap().to_owned();
        let sections =
            ["timeline", "sticky"].map(|it| sync["rooms"]["join"][room][it]["events"].as_array());
        for event in sections.into_iter().flatten().flatten() {
            let is_sticky = event["unsigned"]["sticky_duration_remaining_ms"].is_u64();
            wanted.retain(|id| !is_sticky || event["event_id"] != *id);
        }
        wanted.is_empty().then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_sticky_event_outside_the_timeline_comes_once_and_outlasts_a_crash() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let before = ada.token_now().await;
    let id = try_stick(&ada, &room, "Old", 9 * HOUR).await.text("event_id");
    chatter(&ada, &room).await;
    stick(&ada, &room, "New").await;

    server.crash_and_restart().await;

    let sync = ada.sync(Some(&before)).await;
    assert_eq!(section(&sync, &room), ["Old"]);
    assert_eq!(section(&ada.sync(None).await, &room), ["Old"]);
    chatter(&ada, &room).await;
    assert_eq!(section(&ada.sync(sync["next_batch"].as_str()).await, &room), [""; 0]);
    let event = ada.event(&room, &id).await.ok();
    assert_eq!(
        (&event["sticky"]["duration_ms"], &event["content"]),
        (&json!(9 * HOUR), &json!({ "body": "Old" }))
    );
    assert!(event["unsigned"]["sticky_duration_remaining_ms"].as_u64().unwrap() < HOUR);

    let name = "org.matrix.msc4354.sticky_events";
    let subscription = json!({ "timeline_limit": 1, "required_state": [] });
    let request = json!({ "room_subscriptions": { &room: subscription }, "extensions": { name: { "enabled": true } } });
    let sliding =
        ada.post("/_matrix/client/unstable/org.matrix.simplified_msc3575/sync", request).await.ok();
    assert_eq!(
        texts(&sliding["extensions"][name]["rooms"][&room]["events"], "/content/body"),
        ["Old", "New"]
    );
}

#[tokio::test]
async fn a_new_member_gets_the_sticky_events_that_are_not_expired_redacted_or_ignored() {
    let server = World::new().wade().await;
    let (ada, bob, eve) = tokio::join!(server.user("ada"), server.user("bob"), server.user("eve"));
    let room = secretive_room(&ada).await;
    eve.join(&room, server.name()).await;
    let expired = try_stick(&ada, &room, "Expired", 50).await.text("event_id");
    let (redacted, lasting) =
        (stick(&ada, &room, "Redacted").await, stick(&ada, &room, "Lasting").await);
    ada.put(&format!("/rooms/{room}/redact/{redacted}/1"), json!({})).await.ok();
    stick(&eve, &room, "Ignored").await;
    let ignored = format!("/user/{}/account_data/m.ignored_user_list", bob.id);
    bob.put(&ignored, json!({ "ignored_users": { &eve.id: {} } })).await.ok();
    chatter(&ada, &room).await;
    eventually("it has expired", async || {
        let event = ada.event(&room, &expired).await.ok();
        event["unsigned"]["sticky_duration_remaining_ms"].is_null().then_some(())
    })
    .await;
    assert_ne!(bob.event(&room, &lasting).await.status, 200);

    bob.join(&room, server.name()).await;

    assert_eq!(bob.history(&room).await, ["Lasting"]);
    chatter(&ada, &room).await;
    assert_eq!(section(&bob.sync(None).await, &room), ["Lasting"]);
}

#[tokio::test]
async fn a_server_that_joins_gets_the_sticky_events_of_every_other() {
    let world = World::new();
    let (hub, other, home) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob, cleo) = tokio::join!(hub.user("ada"), other.user("bob"), home.user("cleo"));
    for (room, is_secretive) in
        [(ada.create_public_room().await, false), (secretive_room(&ada).await, true)]
    {
        bob.join(&room, hub.name()).await;
        let mut all = vec![stick(&ada, &room, "Ada").await, stick(&bob, &room, "Bob").await];
        ada.sees(&room, &all[1]).await;
        chatter(&ada, &room).await;
        all.push(stick(&ada, &room, "Last").await);
        let since = cleo.token_now().await;

        cleo.join(&room, hub.name()).await;

        receives(&cleo, &room, since, &all).await;
        let has_chatter = scroll_back(&cleo, &room).await.contains(&"Chatter".to_owned());
        assert_eq!(has_chatter, !is_secretive);
    }
}

#[tokio::test]
async fn a_newcomer_gets_many_scattered_sticky_events_under_partial_state_and_still_turns_full() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let mut all = Vec::new();
    for nth in 0..40 {
        all.push(stick(&ada, &room, &nth.to_string()).await);
        for _ in 0..10 {
            ada.say(&room, "Chatter").await;
        }
    }
    gate.hold("/state");
    let since = bob.token_now().await;

    bob.join(&room, hub.name()).await;

    receives(&bob, &room, since, &all).await;
    assert!(is_partial(&bob, &room).await);
    gate.release();
    converge(&bob, &ada, &room).await;
    assert_eq!(scroll_back(&bob, &room).await, scroll_back(&ada, &room).await);
}

#[tokio::test]
async fn a_delayed_event_is_sticky_from_when_it_is_sent_though_the_server_has_crashed() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (room, since) = (ada.create_public_room().await, ada.token_now().await);
    let wish =
        json!({ "delay_ms": HOUR, "sticky_duration_ms": HOUR, "content": { "body": "Gone" } });
    let id = ada
        .put(&format!("/rooms/{room}/delayed_event/m.room.message/1"), wish)
        .await
        .text("delay_id");
    server.crash_and_restart().await;

    ada.post(&format!("/_matrix/client/v1/delayed_events/{id}/send"), json!({})).await.ok();

    chatter(&ada, &room).await;
    assert_eq!(section(&ada.sync(Some(&since)).await, &room), ["Gone"]);
}

#[tokio::test]
async fn a_flood_of_sticky_events_expires_only_its_senders_oldest() {
    let server = World::new().wade().await;
    let (ada, eve) = tokio::join!(server.user("ada"), server.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, server.name()).await;
    stick(&ada, &room, "Honest").await;
    for nth in 0..520 {
        stick(&eve, &room, &nth.to_string()).await;
    }
    chatter(&ada, &room).await;

    let sticky = section(&ada.sync(None).await, &room);

    assert_eq!((sticky.len(), &*sticky[0], &*sticky[1]), (512, "Honest", "9"));
}

#[tokio::test]
async fn sticky_state_and_a_duration_of_zero_are_refused() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    try_stick(&ada, &room, "Never", 0).await.refused(400, "M_INVALID_PARAM");
    let topic = format!("/rooms/{room}/state/m.room.topic?sticky_duration_ms=1000");
    ada.put(&topic, json!({ "topic": "Stuck" })).await.refused(400, "M_INVALID_PARAM");
}
