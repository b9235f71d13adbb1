//! What users can find out about each other: the fields of a profile, and the rooms that they share.

use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::harness::{Answer, PolicyServer, User, World, escape, eventually};

async fn set(user: &User, name: &str, value: Value) -> Answer {
    user.put(&format!("/profile/{}/{name}", user.id), json!({ name: value })).await
}

#[tokio::test]
async fn a_profiles_own_fields_are_read_on_any_server_until_they_are_deleted() {
    let world = World::new();
    let (mut home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), away.user("bob"));
    let profile = format!("/profile/{}", ada.id);
    set(&ada, "m.tz", json!("Europe/London")).await.ok();
    set(&ada, "org.example.any", json!([null, { "a": "\0" }])).await.ok();
    home.crash_and_restart().await;

    for reader in [&ada, &bob] {
        let all = json!({ "displayname": "ada", "m.tz": "Europe/London", "org.example.any": [null, { "a": "\0" }] });
        assert_eq!(reader.get(&profile).await.ok(), all);
        assert_eq!(
            reader.get(&format!("{profile}/m.tz")).await.ok(),
            json!({ "m.tz": "Europe/London" })
        );
    }

    for name in ["org.example.any", "displayname"] {
        ada.delete(&format!("{profile}/{name}")).await.ok();
    }
    assert_eq!(bob.get(&profile).await.ok(), json!({ "m.tz": "Europe/London" }));
    bob.get(&format!("{profile}/org.example.any")).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_field_that_is_anothers_misnamed_or_too_large_is_refused() {
    let server = World::new().wade().await;
    let (ada, eve) = tokio::join!(server.user("ada"), server.user("eve"));
    let zone = format!("/profile/{}/m.tz", ada.id);
    eve.put(&zone, json!({ "m.tz": "UTC" })).await.refused(403, "M_FORBIDDEN");
    eve.delete(&zone).await.refused(403, "M_FORBIDDEN");
    ada.put(&zone, json!({})).await.refused(400, "M_MISSING_PARAM");
    set(&ada, "Odd", json!(1)).await.refused(400, "M_INVALID_PARAM");
    set(&ada, &"a".repeat(256), json!(1)).await.refused(400, "M_KEY_TOO_LARGE");

    let at_once = ["a.a", "a.b", "a.c"].map(|name| set(&ada, name, json!("x".repeat(40_000))));
    let mut answers = join_all(at_once).await;

    answers.retain(|answer| answer.status != 200);
    assert_eq!(answers.len(), 2);
    answers.remove(0).refused(400, "M_PROFILE_TOO_LARGE");
}

#[tokio::test]
async fn mutual_rooms_are_those_that_both_users_are_in() {
    let server = World::new().wade().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let (shared, left) = (ada.create_public_room().await, ada.create_public_room().await);
    bob.join(&shared, server.name()).await;
    bob.join(&left, server.name()).await;
    bob.leave(&left).await;
    bob.create_room(json!({ "invite": [ada.id] })).await;
    let with =
        |user: &User| format!("/_matrix/client/v1/mutual_rooms?user_id={}", escape(&user.id));

    assert_eq!(ada.get(&with(&bob)).await.ok(), json!({ "joined": [shared], "count": 1 }));
    ada.get(&with(&ada)).await.refused(400, "M_INVALID_PARAM");
}

async fn name_in(user: &User, room: &str) -> Value {
    user.content(room, &format!("m.room.member/{}", user.id)).await.ok()["displayname"].take()
}

#[tokio::test]
async fn a_new_name_waits_for_no_other_room_and_outlasts_a_crash() {
    let world = World::new();
    let (mut server, policy) = tokio::join!(world.wade(), PolicyServer::new(&world));
    let ada = server.user("ada").await;
    let slow = ada.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    let others = join_all((0..20).map(|_| ada.create_public_room())).await;
    policy.take_charge_of(&slow, &ada).await;
    policy.set_silent(true);

    set(&ada, "displayname", json!("Countess")).await.ok();
    let is_renamed = async |room: &str| (name_in(&ada, room).await == "Countess").then_some(());
    for room in &others {
        eventually("the other rooms have the name", async || is_renamed(room).await).await;
    }
    assert_eq!(name_in(&ada, &slow).await, "ada");
    let nickname = json!({ "membership": "join", "displayname": "A." });
    ada.put(&format!("/rooms/{}/state/m.room.member/{}", others[0], ada.id), nickname).await.ok();
    server.crash_and_restart().await;
    policy.set_silent(false);

    eventually("the slow room has the name", async || is_renamed(&slow).await).await;
    assert_eq!(name_in(&ada, &others[0]).await, "A.");
}
