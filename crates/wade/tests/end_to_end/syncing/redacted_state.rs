//! A redaction changes what the state says, and not which events it has.

use serde_json::{Value, json};

use super::{
    follower::{Follower, PARTIAL},
    partial::Scene,
    sliding::Slider,
};
use crate::harness::{User, World, escape};

async fn redact(user: &User, room: &str, event: &str) {
    let path = format!("/rooms/{room}/redact/{0}/{0}", escape(event));
    user.put(&path, json!({})).await.ok();
}

async fn take_offensive_name(user: &User, room: &str) -> String {
    let path = format!("/rooms/{room}/state/m.room.member/{}", user.id);
    let content = json!({ "membership": "join", "displayname": "Offensive" });
    user.put(&path, content).await.ok()["event_id"].as_str().unwrap().to_owned()
}

fn content_in_state<'e>(entry: &'e Value, id: &str) -> Option<&'e Value> {
    let mut events = entry["state"]["events"].as_array()?.iter();
    events.find(|event| event["event_id"] == id).map(|event| &event["content"])
}

#[tokio::test]
async fn sliding_sync_takes_back_a_redacted_avatar_or_heros_name() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for timeline_limit in [0, 5] {
        let room = ada.create_public_room().await;
        bob.join(&room, hub.name()).await;
        let avatar =
            ada.set_state(&room, "m.room.avatar", json!({ "url": "mxc://a.test/b" })).await;
        let name = take_offensive_name(&bob, &room).await;
        let mut slider = Slider::new(&ada, 1);
        slider.body["lists"]["all"]["required_state"] = json!([]);
        slider.body["lists"]["all"]["timeline_limit"] = timeline_limit.into();
        assert_eq!(slider.now().await["rooms"][&room]["heroes"][0]["displayname"], "Offensive");

        redact(&ada, &room, &avatar).await;
        assert_eq!(slider.now().await["rooms"][&room].get("avatar"), Some(&Value::Null));
        redact(&ada, &room, &name).await;
        assert_eq!(slider.now().await["rooms"][&room]["heroes"], json!([{ "user_id": bob.id }]));
    }
}

#[tokio::test]
async fn a_returning_lazy_client_loses_a_name_that_was_redacted_meanwhile() {
    let hub = World::new().wade().await;
    let (ada, bob, cat) = (hub.user("ada").await, hub.user("bob").await, hub.user("cat").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
    bob.join(&room, hub.name()).await;
    cat.join(&room, hub.name()).await;
    let name = take_offensive_name(&cat, &room).await;
    let mut follower = Follower::lazy(&bob, &room).limit(1);
    follower.sync().await;
    bob.leave(&room).await;
    redact(&ada, &room, &name).await;
    follower.sync().await;

    bob.join(&room, hub.name()).await;

    let entry = follower.sync().await;
    assert_eq!(content_in_state(&entry, &name), Some(&json!({ "membership": "join" })));
}

#[tokio::test]
async fn a_lazy_client_loses_an_omitted_members_name_that_was_redacted_in_a_gap() {
    let Scene { hub, gate, newcomer: _running, room, ada, cat, bob, .. } = Scene::new(600).await;
    let name = take_offensive_name(&cat, &room).await;
    ada.say(&room, "Oh dear").await;
    bob.join(&room, hub.name()).await;
    let mut follower = Follower::lazy(&bob, &room).limit(1);
    follower.filter["timeline"]["types"] = json!(["m.room.message"]);
    cat.say(&room, "Hello").await;
    follower.until(|entry| entry.to_string().contains("Offensive")).await;
    redact(&ada, &room, &name).await;
    let last = ada.say(&room, "That is better").await;
    let before = follower.until(|entry| entry.to_string().contains(&last)).await;

    gate.release();

    let after = follower.until(|entry| entry[PARTIAL] == false).await;
    let told = content_in_state(&after, &name).or(content_in_state(&before, &name));
    assert_eq!(told, Some(&json!({ "membership": "join" })));
}
