//! The parts of a filter that change the form of events.

use serde_json::{Value, json};

use crate::harness::{World, escape, texts};

#[tokio::test]
async fn a_filter_chooses_the_format_and_the_fields_of_events() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    ada.send(&room, "m.room.message", json!({ "body": "Hello", "a.b": { "c": 1, "d": 2 } })).await;
    let entry = async |mut filter: Value| {
        filter["room"] = json!({ "timeline": { "limit": 1 } });
        let sync = ada.get(&format!("/sync?filter={}", escape(&filter.to_string()))).await.ok();
        sync["rooms"]["join"][&room].clone()
    };

    let slim = entry(json!({ "event_fields": ["type", r"content.a\.b.c", "type.x"] })).await;
    let expected = json!({ "type": "m.room.message", "content": { "a.b": { "c": 1 } } });
    assert_eq!(slim["timeline"]["events"][0], expected);
    assert_eq!(slim["state"]["events"][0], json!({ "type": "m.room.create" }));

    let raw = &entry(json!({ "event_format": "federation" })).await["timeline"]["events"][0];
    assert!(raw["signatures"][server.name()].is_object() && raw["prev_events"].is_array(), "{raw}");
}

#[tokio::test]
async fn a_newcomer_is_told_that_there_is_more_and_what_they_were_at_each_event() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    ada.say(&room, "Before").await;
    let since = bob.token_now().await;
    bob.join(&room, server.name()).await;
    ada.say(&room, "After").await;

    let filter = escape(r#"{"room":{"timeline":{"types":["m.room.message"]}}}"#);
    let sync = bob.get(&format!("/sync?since={since}&filter={filter}")).await.ok();
    let entry = &sync["rooms"]["join"][&room];
    assert_eq!(texts(&entry["timeline"]["events"], "/unsigned/membership"), ["leave", "join"]);
    assert_eq!(entry["timeline"]["limited"], true);
    assert_eq!(entry["ephemeral"]["events"], json!([]));
}
