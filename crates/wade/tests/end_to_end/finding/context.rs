use ruma::{
    MilliSecondsSinceUnixEpoch, UInt,
    api::{Direction, federation::event::get_event_by_timestamp::v1::Request},
};
use serde_json::json;

use super::{chatter, v1};
use crate::{
    harness::{Answer, Puppet, Speaks, User, World, escape, eventually, texts},
    joining::public_room,
};

/// Sends a message in a millisecond of its own, and gives its ID and its time.
async fn landmark(user: &User, room: &str) -> (String, u64) {
    let pass = async |time: u64| {
        let has_passed =
            async || (u64::from(MilliSecondsSinceUnixEpoch::now().get()) > time).then_some(());
        eventually("the clock has moved on", has_passed).await;
    };
    pass(MilliSecondsSinceUnixEpoch::now().get().into()).await;
    let id = user.say(room, "Landmark").await;
    let time = user.event(room, &id).await.ok()["origin_server_ts"].as_u64().unwrap();
    pass(time).await;
    (id, time)
}

async fn jump(user: &User, room: &str, time: u64, direction: &str) -> Answer {
    user.get(&v1(room, &format!("timestamp_to_event?ts={time}&dir={direction}"))).await
}

#[tokio::test]
async fn the_context_of_an_event_has_what_the_user_may_see_and_tokens_to_go_on() {
    let server = World::new().wade().await;
    let ((ada, room), bob) = (&public_room(&server).await, server.user("bob").await);
    ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    let (secret, then) = landmark(ada, room).await;
    bob.join(room, server.name()).await;
    let mut ids = Vec::new();
    for number in 1..=7 {
        ids.push(ada.say(room, &number.to_string()).await);
    }
    ada.set_topic(room, "Later").await;

    let context = bob.get(&format!("/rooms/{room}/context/{}?limit=4", ids[3])).await.ok();
    assert_eq!(context["event"]["content"]["body"], "4");
    assert_eq!(texts(&context["events_before"], "/content/body"), ["3", "2"]);
    assert_eq!(texts(&context["events_after"], "/content/body"), ["5", "6"]);
    assert!(texts(&context["state"], "/state_key").contains(&bob.id));
    assert!(texts(&context["state"], "/content/topic").is_empty());
    for (token, direction, rest) in [("start", "b", "1"), ("end", "f", "7")] {
        let from = context[token].as_str().unwrap();
        let page = bob.get(&format!("/rooms/{room}/messages?dir={direction}&from={from}")).await;
        assert_eq!(texts(&page.ok()["chunk"], "/content/body"), [rest]);
    }

    let lazy = escape(r#"{"lazy_load_members":true}"#);
    let alone =
        bob.get(&format!("/rooms/{room}/context/{}?limit=0&filter={lazy}", ids[3])).await.ok();
    assert_eq!(texts(&alone["state"], "/content/displayname"), ["ada"]);
    bob.get(&format!("/rooms/{room}/context/{secret}")).await.refused(404, "M_NOT_FOUND");
    assert_ne!(jump(&bob, room, then, "f").await.text("event_id"), secret);
}

#[tokio::test]
async fn a_date_or_a_link_leads_to_its_event_even_from_before_the_join() {
    let world = World::new();
    let (hub, one, other, peer) =
        tokio::join!(world.wade(), world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob, cat) =
        (&public_room(&hub).await, one.user("bob").await, other.user("cat").await);
    chatter(ada, room).await;
    let (id, time) = landmark(ada, room).await;
    chatter(ada, room).await;
    tokio::join!(
        bob.join(room, hub.name()),
        cat.join(room, hub.name()),
        peer.join(room, hub.name())
    );

    for user in [ada, &bob] {
        for direction in ["f", "b"] {
            assert_eq!(jump(user, room, time, direction).await.text("event_id"), id);
        }
        assert_ne!(jump(user, room, time + 1, "f").await.text("event_id"), id);
        jump(user, room, 2 * time, "f").await.refused(404, "M_NOT_FOUND");
        jump(user, room, 1, "b").await.refused(404, "M_NOT_FOUND");
    }
    let context = cat.get(&format!("/rooms/{room}/context/{id}")).await.ok();
    assert_eq!(context["event"]["content"]["body"], "Landmark");

    let time = MilliSecondsSinceUnixEpoch(UInt::new_saturating(time));
    let request = Request::new(room.parse().unwrap(), time, Direction::Forward);
    assert_eq!(peer.ask(hub.name(), request).await.text("event_id"), id);
}

#[tokio::test]
async fn a_date_between_the_last_message_and_a_fresh_join_leads_back_to_that_message() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = (&public_room(&hub).await, newcomer.user("bob").await);
    let (id, time) = landmark(ada, room).await;
    gate.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs(&format!("added an event to the graph id={id}")).await;

    assert_eq!(jump(&bob, room, time + 1, "b").await.text("event_id"), id);
}

#[tokio::test]
async fn the_context_of_a_refused_knock_has_no_state_that_its_user_could_not_see() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let bob = server.user("bob").await;
    let only_members = json!({ "history_visibility": "joined" });
    ada.set_state(room, "m.room.history_visibility", only_members).await;
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    bob.post(&format!("/knock/{room}"), json!({})).await.ok();
    ada.set_topic(room, "A secret").await;
    ada.act(room, "kick", &bob).await.ok();
    let refusal = ada.state(room).await[&("m.room.member".into(), bob.id.clone())].clone();
    for topic in ["", "Welcome"] {
        ada.set_topic(room, topic).await;
    }
    ada.act(room, "invite", &bob).await.ok();
    bob.join(room, server.name()).await;

    for limit in [0, 1, 10] {
        let path = format!("/rooms/{room}/context/{}?limit={limit}", escape(&refusal));
        let context = bob.get(&path).await.ok().to_string();
        assert!(!context.contains("A secret"), "{context}");
    }
}

#[tokio::test]
async fn no_list_of_state_has_the_reason_of_a_redaction_that_its_reader_may_not_see() {
    let server = World::new().wade().await;
    let (ada, room) = &public_room(&server).await;
    let bob = server.user("bob").await;
    bob.join(room, server.name()).await;
    let join = ada.state(room).await[&("m.room.member".into(), bob.id.clone())].clone();
    let said = bob.say(room, "Hello").await;
    ada.act(room, "ban", &bob).await.ok();
    let reason = json!({ "reason": "Cy has reported him" });
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&join)), reason).await.ok();

    let lazy = escape(r#"{"lazy_load_members":true}"#);
    for path in [
        format!("/rooms/{room}/state"),
        format!("/rooms/{room}/members"),
        format!("/rooms/{room}/initialSync"),
        format!("/rooms/{room}/context/{}?limit=0", escape(&said)),
        format!("/rooms/{room}/messages?dir=b&filter={lazy}"),
        format!("/sync?filter={}", escape(r#"{"room":{"timeline":{"limit":1}}}"#)),
    ] {
        assert!(!bob.get(&path).await.ok().to_string().contains("reported"), "{path}");
    }
    let hers = ada.get(&format!("/rooms/{room}/context/{}?limit=0", escape(&said))).await.ok();
    assert!(hers["state"].to_string().contains("reported"));
}
