//! The user directory.

use serde_json::json;

use crate::harness::{User, World, texts};

async fn find(user: &User, term: &str) -> Vec<String> {
    let found = user.post("/user_directory/search", json!({ "search_term": term })).await.ok();
    texts(&found["results"], "/user_id")
}

async fn rename(user: &User, room: &str, name: &str) -> String {
    let content = json!({ "membership": "join", "displayname": name });
    user.put(&format!("/rooms/{room}/state/m.room.member/{}", user.id), content)
        .await
        .text("event_id")
}

#[tokio::test]
async fn users_are_found_in_public_rooms_and_in_ones_own_for_as_long_as_they_are_there() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, eve, bob) = (hub.user("ada").await, hub.user("eve").await, other.user("bob").await);
    let (public, private) = (ada.create_public_room().await, ada.create_room(json!({})).await);
    ada.act(&private, "invite", &bob).await.ok();
    bob.join(&private, hub.name()).await;
    ada.sees(&private, &rename(&bob, &private, "Secret Agent").await).await;
    assert_eq!(find(&ada, "AGE secr").await, [bob.id.as_str()]);
    assert!(find(&ada, "gent").await.is_empty());
    assert!(find(&eve, "bob").await.is_empty());

    bob.join(&public, hub.name()).await;
    assert_eq!(find(&eve, "@bob").await, [bob.id.as_str()]);
    assert!(find(&eve, "agent").await.is_empty());
    let first = json!({ "search_term": "@", "limit": 1 });
    assert_eq!(eve.post("/user_directory/search", first).await.ok()["limited"], true);
    ada.act(&public, "ban", &bob).await.ok();
    assert!(find(&eve, "bob").await.is_empty());
}

#[tokio::test]
async fn a_redacted_name_finds_nobody() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let event = rename(&ada, &room, "Regrettable").await;
    assert_eq!(find(&ada, "regrettable").await, [ada.id.as_str()]);
    ada.put(&format!("/rooms/{room}/redact/{event}/1"), json!({})).await.ok();
    assert!(find(&ada, "regrettable").await.is_empty());
}

#[tokio::test]
async fn a_user_with_a_nickname_is_found_by_the_name_that_they_are_listed_under() {
    let hub = World::new().wade().await;
    let (ada, eve, carla) = (hub.user("ada").await, hub.user("eve").await, hub.user("cg77").await);
    let name = json!({ "displayname": "Carla Gomez" });
    carla.put(&format!("/profile/{}/displayname", carla.id), name).await.ok();
    let room = ada.create_room(json!({ "invite": [carla.id] })).await;
    carla.join(&room, hub.name()).await;
    rename(&carla, &room, "Mum").await;

    for term in ["Carla", "gom cg77", "mum"] {
        assert_eq!(find(&ada, term).await, [carla.id.as_str()], "{term}");
        assert!(find(&eve, term).await.is_empty());
    }
}
