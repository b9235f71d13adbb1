//! The user directory.

use serde_json::json;

use crate::{
    appservices::bridge::{AS_TOKEN, Bridge, LOGIN_TYPE},
    harness::{Server, User, World, texts},
};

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

#[tokio::test]
async fn a_closed_community_finds_its_own_members_though_they_share_no_room() {
    let world = World::new();
    let mut home = Server::new(&world);
    let bridge = Bridge::start(home.client()).await;
    home.set("appservices.registrations", [bridge.register(&world, "")]).start().await;
    let (ada, carla, gone) =
        (home.user("ada").await, home.user("cg77").await, home.user("carl").await);
    let name = json!({ "displayname": "Carla Gomez" });
    carla.put(&format!("/profile/{}/displayname", carla.id), name).await.ok();
    let operator = home.client().with_token(&home.operator_token());
    operator.post(&format!("/_synapse/admin/v1/deactivate/{}", gone.id), json!({})).await.ok();
    let ghost = json!({ "type": LOGIN_TYPE, "username": "irc_carl" });
    home.client().with_token(AS_TOKEN).post("/register", ghost).await.ok();
    assert!(find(&ada, "carl").await.is_empty());

    home.set("user_directory.all_local_users", true).crash_and_restart().await;

    assert_eq!(find(&ada, "carl").await, [carla.id.as_str()]);
    carla.join(&ada.create_public_room().await, home.name()).await;
    assert_eq!(find(&ada, "cg7").await, [carla.id.as_str()]);
}

#[tokio::test]
async fn a_search_follows_what_has_changed_in_rooms_and_profiles_since_the_last_one() {
    let hub = World::new().wade().await;
    let (ada, eve) = (hub.user("ada").await, hub.user("eve").await);
    let (room, only_ada) = (ada.create_room(json!({})).await, [ada.id.as_str()]);
    let open = |rule| ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": rule }));
    assert!(find(&eve, "ada").await.is_empty());
    open("public").await;
    assert_eq!(find(&eve, "ada").await, only_ada);

    assert!(find(&eve, "countess").await.is_empty());
    rename(&ada, &room, "Countess").await;
    assert_eq!(find(&eve, "countess").await, only_ada);

    let name = json!({ "displayname": "Lovelace" });
    ada.put(&format!("/profile/{}/displayname", ada.id), name).await.ok();
    rename(&ada, &room, "Countess").await;
    assert_eq!(find(&eve, "lovelace").await, only_ada);

    open("invite").await;
    assert!(find(&eve, "ada").await.is_empty());
    ada.act(&room, "invite", &eve).await.ok();
    assert!(find(&eve, "ada").await.is_empty());
    eve.join(&room, hub.name()).await;
    assert_eq!(find(&eve, "ada").await, only_ada);
    eve.leave(&room).await;
    assert!(find(&eve, "ada").await.is_empty());
}

#[tokio::test]
async fn an_account_is_found_from_its_creation_and_only_while_it_is_in_use() {
    let mut home = Server::new(&World::new());
    home.set("user_directory.all_local_users", true).start().await;
    let (ada, operator) =
        (home.user("ada").await, home.client().with_token(&home.operator_token()));
    assert!(find(&ada, "carl").await.is_empty());
    let carl = home.user("carl").await;
    assert_eq!(find(&ada, "carl").await, [carl.id.as_str()]);
    for is_locked in [true, false] {
        let account = format!("/_synapse/admin/v2/users/{}", carl.id);
        operator.put(&account, json!({ "locked": is_locked })).await.ok();
        assert_eq!(find(&ada, "carl").await.is_empty(), is_locked);
    }
    operator.post(&format!("/_synapse/admin/v1/deactivate/{}", carl.id), json!({})).await.ok();
    assert!(find(&ada, "carl").await.is_empty());
}
