//! Events that are sent later.

use serde_json::{Value, json};

use crate::harness::{Answer, PASSWORD, Server, User, World, eventually};

const HOUR: u64 = 3_600_000;
const DELAYED: &str = "/_matrix/client/v1/delayed_events";

async fn scene() -> (Server, User, User, String) {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    (server, ada, bob, room)
}

/// The text is the transaction ID too.
async fn schedule(user: &User, room: &str, text: &str, delay_ms: u64) -> Answer {
    let wish = json!({ "delay_ms": delay_ms, "content": { "body": text } });
    user.put(&format!("/rooms/{room}/delayed_event/m.room.message/{text}"), wish).await
}

async fn act(user: &User, id: &str, action: &str) -> Answer {
    user.post(&format!("{DELAYED}/{id}/{action}"), json!({})).await
}

async fn once_finalised(user: &User, id: &str) -> Value {
    eventually("the event is sent or given up", async || {
        Some(user.get(&format!("{DELAYED}/{id}")).await.ok())
            .filter(|it| it["finalised"].is_object())
    })
    .await
}

#[tokio::test]
async fn each_delayed_event_is_sent_once_and_not_early_however_often_the_server_is_killed() {
    let (mut server, ada, bob, room) = scene().await;
    let (texts, mut ids) = (Vec::from_iter((10..50).map(|nth| nth.to_string())), Vec::new());
    for (nth, text) in (1..).zip(&texts) {
        ids.push(schedule(&ada, &room, text, 50 * nth).await.text("delay_id"));
    }
    for id in ids.iter().step_by(8) {
        once_finalised(&ada, id).await;
        server.crash_and_restart().await;
    }

    for id in &ids {
        let record = once_finalised(&ada, id).await;
        let event_id = record["finalised"]["event_id"].as_str().unwrap();
        let event = ada.event(&room, event_id).await.ok();
        let due =
            record["delayed_since_ts"].as_u64().unwrap() + record["delay_ms"].as_u64().unwrap();
        assert!(event["origin_server_ts"].as_u64().unwrap() >= due);
        assert_eq!(event["unsigned"]["delay_id"], *id);
        assert_eq!(bob.event(&room, event_id).await.ok()["unsigned"].get("delay_id"), None);
    }
    assert_eq!(schedule(&ada, &room, &texts[0], 1).await.text("delay_id"), ids[0]);
    let mut history = bob.history(&room).await;
    history.sort();
    assert_eq!(history, texts);
}

#[tokio::test]
async fn only_its_sender_restarts_sends_or_cancels_a_delayed_event_and_only_while_it_waits() {
    let (_server, ada, bob, room) = scene().await;
    let sent = schedule(&ada, &room, "Sent", HOUR).await.text("delay_id");
    let cancelled = schedule(&ada, &room, "Cancelled", HOUR).await.text("delay_id");
    let since =
        async || ada.get(&format!("{DELAYED}/{sent}")).await.ok()["delayed_since_ts"].as_u64();
    act(&bob, &sent, "cancel").await.refused(404, "M_NOT_FOUND");
    let at_first = since().await;
    act(&ada, &sent, "restart").await.ok();
    assert!(since().await > at_first);

    for (id, chosen, other) in [(&sent, "send", "cancel"), (&cancelled, "cancel", "send")] {
        for too_late in [other, "restart"] {
            act(&ada, id, chosen).await.ok();
            act(&ada, id, too_late).await.refused(409, "M_UNKNOWN");
        }
    }
    assert_eq!(bob.history(&room).await, ["Sent"]);
}

#[tokio::test]
async fn a_service_that_is_given_a_delayed_events_id_restarts_and_sends_it_without_a_token() {
    let (server, ada, bob, room) = scene().await;
    let (first, repeat) =
        tokio::join!(schedule(&ada, &room, "Gone", HOUR), schedule(&ada, &room, "Gone", HOUR));
    let id = first.text("delay_id");
    assert_eq!(repeat.text("delay_id"), id);
    let by_id = async |id: &str, action| {
        let path =
            format!("/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{id}/{action}");
        server.client().post(&path, json!({})).await
    };

    // That much follows from the request, which others could guess.
    by_id(&id[..32], "send").await.refused(404, "M_NOT_FOUND");
    by_id(&id, "restart").await.ok();
    by_id(&id, "send").await.ok();
    by_id(&id, "restart").await.refused(404, "M_NOT_FOUND");
    assert_eq!(bob.history(&room).await, ["Gone"]);
}

#[tokio::test]
async fn a_delayed_event_is_authorized_both_when_it_is_scheduled_and_when_it_is_sent() {
    let (_server, ada, bob, room) = scene().await;
    let topic = format!("/rooms/{room}/state/m.room.topic?org.matrix.msc4140.delay=1");
    bob.put(&topic, json!({ "topic": "Mine" })).await.refused(403, "M_FORBIDDEN");
    let id = ada.put(&topic, json!({ "topic": "Later" })).await.text("delay_id");
    once_finalised(&ada, &id).await;
    assert_eq!(bob.content(&room, "m.room.topic").await.text("topic"), "Later");

    let wish = json!({ "delay_ms": 1, "content": { "redacts": ada.say(&room, "Stays").await } });
    let redaction = bob.put(&format!("/rooms/{room}/delayed_event/m.room.redaction/1"), wish).await;
    let outcome = once_finalised(&bob, &redaction.text("delay_id")).await;
    assert_eq!(outcome["finalised"]["error"]["errcode"], "M_FORBIDDEN");
    let id = schedule(&bob, &room, "Revenge", HOUR).await.text("delay_id");
    ada.act(&room, "ban", &bob).await.ok();
    act(&bob, &id, "send").await.refused(403, "M_FORBIDDEN");
    assert_eq!(ada.history(&room).await, ["Stays"]);
}

#[tokio::test]
async fn delays_and_their_number_are_bounded() {
    let (_server, ada, _, room) = scene().await;
    schedule(&ada, &room, "Now", 0).await.refused(400, "M_INVALID_PARAM");
    schedule(&ada, &room, "Never", 25 * HOUR).await.refused(400, "M_DELAY_TOO_LARGE");
    for nth in 0..100 {
        schedule(&ada, &room, &nth.to_string(), HOUR).await.ok();
    }
    schedule(&ada, &room, "More", HOUR).await.refused(429, "M_LIMIT_EXCEEDED");
    assert_eq!(ada.history(&room).await, [""; 0]);
}

#[tokio::test]
async fn a_new_password_ends_the_events_that_were_scheduled_under_the_old_one() {
    let (server, ada, bob, room) = scene().await;
    let thiefs = schedule(&ada, &room, "Spam", HOUR).await.text("delay_id");
    let others = schedule(&bob, &room, "Kept", HOUR).await.text("delay_id");

    let reset = json!({ "new_password": "another long password", "logout_devices": false });
    server
        .client()
        .with_token(&server.operator_token())
        .post(&format!("/_synapse/admin/v1/reset_password/{}", ada.id), reset)
        .await
        .ok();

    act(&ada, &thiefs, "send").await.refused(404, "M_NOT_FOUND");
    act(&bob, &others, "send").await.ok();
}

#[tokio::test]
async fn a_logout_ends_the_events_that_its_device_has_scheduled() {
    let (server, ada, bob, room) = scene().await;
    let id = schedule(&ada, &room, "Spam", HOUR).await.text("delay_id");

    ada.post("/logout", json!({})).await.ok();

    let path = format!("/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{id}/send");
    server.client().post(&path, json!({})).await.refused(404, "M_NOT_FOUND");
    assert_eq!(bob.history(&room).await, [""; 0]);
}

#[tokio::test]
async fn a_delayed_event_that_has_been_sent_keeps_no_copy_of_its_content() {
    let (_server, ada, bob, room) = scene().await;
    let id = schedule(&ada, &room, "Secret", 1).await.text("delay_id");

    assert_eq!(once_finalised(&ada, &id).await["content"], json!({}));
    assert_eq!(bob.history(&room).await, ["Secret"]);
}

#[tokio::test]
async fn a_transaction_id_lasts_as_long_as_its_device_and_is_free_for_a_later_one_of_that_name() {
    let (server, ada, bob, room) = scene().await;
    let login = json!({ "type": "m.login.password", "user": ada.id, "password": PASSWORD, "device_id": "BOT" });
    let log_in = async || {
        User::from_login(&server.client(), server.client().post("/login", login.clone()).await)
    };
    for _ in 0..2 {
        let id = schedule(&log_in().await, &room, "Alarm", 1).await.text("delay_id");
        let same_device = log_in().await;
        assert_eq!(schedule(&same_device, &room, "Alarm", 1).await.text("delay_id"), id);
        once_finalised(&same_device, &id).await;
        same_device.post("/logout", json!({})).await.ok();
    }
    assert_eq!(bob.history(&room).await, ["Alarm", "Alarm"]);
}

#[tokio::test]
async fn a_suspended_user_cancels_a_delayed_event_in_every_form_and_sends_none() {
    let (server, ada, _, room) = scene().await;
    let unstable = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events";
    let mut ids = Vec::new();
    for text in ["stable", "path", "body"] {
        ids.push(schedule(&ada, &room, text, HOUR).await.text("delay_id"));
    }
    let operator = server.client().with_token(&server.operator_token());
    let suspend = format!("/_synapse/admin/v1/suspend/{}", ada.id);
    operator.put(&suspend, json!({ "suspend": true })).await.ok();

    for (action, status) in [("send", 403), ("restart", 403), ("cancel", 200)] {
        for path in [
            format!("{DELAYED}/{}/{action}", ids[0]),
            format!("{unstable}/{}/{action}", ids[1]),
            format!("{unstable}/{}", ids[2]),
        ] {
            assert_eq!(ada.post(&path, json!({ "action": action })).await.status, status, "{path}");
        }
    }
    assert_eq!(ada.get(unstable).await.ok()["delayed_events"], json!([]));
}

#[tokio::test]
async fn a_delayed_event_makes_no_second_reaction_and_no_thread_in_a_thread() {
    let (_server, ada, _, room) = scene().await;
    let root = ada.say(&room, "Vote here").await;
    let related = |rel_type: &str, to: &str| json!({ "m.relates_to": { "rel_type": rel_type, "event_id": to, "key": "+1" } });
    let schedule = async |transaction: u8, content: Value| {
        let path = format!("/rooms/{room}/delayed_event/m.reaction/{transaction}");
        ada.put(&path, json!({ "delay_ms": HOUR, "content": content })).await
    };
    let reply = ada.send(&room, "m.room.message", related("m.thread", &root)).await;
    schedule(1, related("m.thread", &reply)).await.refused(400, "M_UNKNOWN");
    let first = schedule(2, related("m.annotation", &root)).await.text("delay_id");
    let second = schedule(3, related("m.annotation", &root)).await.text("delay_id");

    act(&ada, &first, "send").await.ok();

    act(&ada, &second, "send").await.refused(400, "M_DUPLICATE_ANNOTATION");
    schedule(4, related("m.annotation", &root)).await.refused(400, "M_DUPLICATE_ANNOTATION");
}
