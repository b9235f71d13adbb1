//! Users who are joined to the room that replaces one of theirs, because they have agreed to it.
//!
//! That somebody is *not* joined shows once a later look has joined somebody else.

use serde_json::json;

use crate::harness::{Server, User, World, eventually};

async fn agree(user: &User, enabled: bool) {
    let path = format!("/user/{}/account_data/org.riverbendcommons.follow_upgrades", user.id);
    user.put(&path, json!({ "enabled": enabled })).await.ok();
}

async fn upgrade(user: &User, room: &str) -> String {
    let body = json!({ "new_version": "12" });
    user.post(&format!("/rooms/{room}/upgrade"), body).await.text("replacement_room")
}

async fn is_in(user: &User, room: &str) -> bool {
    let rooms = user.get("/joined_rooms").await.ok();
    rooms["joined_rooms"].as_array().unwrap().contains(&room.into())
}

async fn arrives(user: &User, room: &str) {
    eventually(&format!("{} follows", user.id), async || is_in(user, room).await.then_some(()))
        .await;
}

async fn member(server: &Server, name: &str, room: &str, via: &Server) -> User {
    let user = server.user(name).await;
    user.join(room, via.name()).await;
    user
}

#[tokio::test]
async fn only_a_user_who_has_agreed_follows_an_upgrade_and_their_tags_come_along() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let ada = hub.user("ada").await;
    let old = ada.create_public_room().await;
    let [bob, cat, dan] = [
        member(&home, "bob", &old, &hub).await,
        member(&home, "cat", &old, &hub).await,
        member(&home, "dan", &old, &hub).await,
    ];
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", bob.id);
    bob.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    agree(&bob, true).await;

    let new = upgrade(&ada, &old).await;

    arrives(&bob, &new).await;
    let has_tag = async || bob.get(&tags(&new)).await.ok()["tags"].get("m.favourite").map(drop);
    eventually("the tag follows", has_tag).await;
    agree(&cat, true).await;
    arrives(&cat, &new).await;
    assert!(!is_in(&dan, &new).await);
}

#[tokio::test]
async fn the_operator_agrees_for_all_but_those_who_decline_or_have_left_and_a_crash_loses_nobody() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("rooms.follow_upgrades", true);
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), home.started());
    let ada = hub.user("ada").await;
    let old = ada.create_public_room().await;
    let [bob, cat, dan] = [
        member(&home, "bob", &old, &hub).await,
        member(&home, "cat", &old, &hub).await,
        member(&home, "dan", &old, &hub).await,
    ];
    tokio::join!(agree(&cat, false), agree(&dan, false));
    gate.hold("/make_join/");
    let new = upgrade(&ada, &old).await;
    gate.is_asked(&new[1..]).await;

    home.crash_and_restart().await;
    gate.release();

    arrives(&bob, &new).await;
    bob.leave(&new).await;
    home.crash_and_restart().await;
    agree(&cat, true).await;
    arrives(&cat, &new).await;
    assert!(!is_in(&dan, &new).await);
    agree(&dan, true).await;
    arrives(&dan, &new).await;
    assert!(!is_in(&bob, &new).await);
}

#[tokio::test]
async fn a_tombstone_that_names_an_unrelated_room_leaves_nobody_there_but_those_who_chose_it() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, eve) = (hub.user("ada").await, hub.user("eve").await);
    let (old, unrelated) = (eve.create_public_room().await, ada.create_public_room().await);
    let [bob, cat] =
        [member(&home, "bob", &old, &hub).await, member(&home, "cat", &old, &hub).await];
    agree(&bob, true).await;
    let lead_to = async |room: &str| {
        let content = json!({ "body": "This way", "replacement_room": room });
        eve.set_state(&old, "m.room.tombstone", content).await
    };

    lead_to(&unrelated).await;

    let has_left = async || {
        let member = ada.content(&unrelated, &format!("m.room.member/{}", bob.id)).await;
        (member.body["membership"] == "leave").then_some(())
    };
    eventually("Bob's join is taken back", has_left).await;
    cat.join(&unrelated, hub.name()).await;
    let dan = member(&home, "dan", &old, &hub).await;
    agree(&dan, true).await;
    // A room of the sender's own needs no predecessor.
    let own = eve.create_public_room().await;
    lead_to(&own).await;
    arrives(&dan, &own).await;
    let dans = ada.content(&unrelated, &format!("m.room.member/{}", dan.id)).await;
    assert_eq!(dans.status, 404);
    assert!(is_in(&cat, &unrelated).await);
}

#[tokio::test]
async fn nobody_follows_into_a_blocked_room_and_a_private_one_waits_for_the_invite() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ada = hub.user("ada").await;
    let (old, blocked) = (ada.create_public_room().await, ada.create_public_room().await);
    let bob = member(&home, "bob", &old, &hub).await;
    agree(&bob, true).await;
    let operator = home.client().with_token(&home.operator_token());
    let block = format!("/_synapse/admin/v1/rooms/{blocked}/block");
    operator.put(&block, json!({ "block": true })).await.ok();
    let lead_to = async |room: &str| {
        let content = json!({ "body": "This way", "replacement_room": room });
        ada.set_state(&old, "m.room.tombstone", content).await
    };

    lead_to(&blocked).await;
    home.logs("they cannot follow").await;
    let private = ada.create_room(json!({ "preset": "private_chat" })).await;
    lead_to(&private).await;
    gate.is_asked(&private[1..]).await;
    ada.act(&private, "invite", &bob).await.ok();

    arrives(&bob, &private).await;
    assert!(gate.requests().iter().all(|request| !request.contains(&blocked[1..])));
}

#[tokio::test]
async fn a_user_follows_with_their_tags_once_a_room_without_a_predecessor_opens_unless_locked() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ada = hub.user("ada").await;
    let (old, new) = (ada.create_public_room().await, ada.create_room(json!({})).await);
    let [bob, cat, dan] = [
        member(&home, "bob", &old, &hub).await,
        member(&home, "cat", &old, &hub).await,
        member(&home, "dan", &old, &hub).await,
    ];
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", bob.id);
    bob.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    tokio::join!(agree(&bob, true), agree(&cat, true));
    let operator = home.client().with_token(&home.operator_token());
    let lock = format!("/_synapse/admin/v2/users/{}", cat.id);
    operator.put(&lock, json!({ "locked": true })).await.ok();
    gate.forbid(&["/make_join/"]);
    let content = json!({ "body": "This way", "replacement_room": new });
    ada.set_state(&old, "m.room.tombstone", content).await;
    home.logs("they cannot follow").await;

    ada.set_state(&new, "m.room.join_rules", json!({ "join_rule": "public" })).await;
    gate.forbid(&[]);

    arrives(&bob, &new).await;
    let has_tag = async || bob.get(&tags(&new)).await.ok()["tags"].get("m.favourite").map(drop);
    eventually("the tag follows", has_tag).await;
    agree(&dan, true).await;
    arrives(&dan, &new).await;
    dan.content(&new, &format!("m.room.member/{}", cat.id)).await.refused(404, "M_NOT_FOUND");
}
