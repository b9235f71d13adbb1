//! What admin consoles and moderation bots ask of the admin API.

use serde_json::json;

use super::{admin, try_wade, wade};
use crate::harness::{World, eventually, texts};

#[tokio::test]
async fn a_console_finds_users_and_what_is_kept_about_them() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), world.wade());
    let (root, ada, gone) =
        (admin(&server, "root").await, server.user("ada").await, server.user("gone").await);
    wade(&server, "users deactivate gone --erase").await;
    let room = ada.create_public_room().await;
    peer.user("bob").await.join(&room, server.name()).await;
    ada.put(&format!("/user/{}/account_data/colour", ada.id), json!({ "is": "teal" })).await.ok();
    ada.post("/_matrix/media/v3/upload", json!("12345678")).await.ok();
    let said = [ada.say(&room, "One").await, ada.say(&room, "Two").await];
    let get = async |path: &str| {
        root.get(&format!("/_synapse/admin/{}", path.replace("ADA", &ada.id))).await.ok()
    };

    assert_eq!(get("v3/users").await["total"], 3);
    let closed = get("v3/users?deactivated=true").await;
    assert_eq!(texts(&closed["users"], "/name"), [gone.id]);
    assert_eq!(closed["users"][0]["erased"], true);
    assert_eq!(get("v1/users/ADA/admin").await, json!({ "admin": false }));
    assert_eq!(get("v1/users/ADA/memberships").await["memberships"], json!({ &room: "join" }));
    assert_eq!(
        get("v1/users/ADA/accountdata").await["account_data"]["global"]["colour"]["is"],
        "teal"
    );
    assert!(get("v1/whois/ADA").await["devices"].to_string().contains("127.0.0.1"));
    assert_eq!(
        get("v1/statistics/users/media?order_by=media_length").await["users"][0]["media_length"],
        10
    );
    let context = get(&format!("v1/rooms/{room}/context/{}?limit=1", said[0])).await;
    assert_eq!(context["event"]["content"]["body"], "One");
    assert_eq!(texts(&context["events_after"], "/content/body"), ["Two"]);
    eventually("the peer is listed", async || {
        let listed = get("v1/federation/destinations").await;
        (texts(&listed["destinations"], "/destination") == [peer.name()]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_user_is_made_admin_of_a_room_only_where_one_of_ours_has_the_power() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bot, bob) = tokio::join!(home.user("ada"), home.user("bot"), away.user("bob"));
    for (version, level) in [("10", 100), ("12", 150)] {
        let room = ada.create_room(json!({ "room_version": version })).await;
        let typo = try_wade(&home, &format!("rooms make-admin {room} bit")).await;
        assert!(typo.unwrap_err().contains("No such user"));

        wade(&home, &format!("rooms make-admin {room} bot")).await;

        bot.join(&room, home.name()).await;
        assert_eq!(bot.content(&room, "m.room.power_levels").await.ok()["users"][&bot.id], level);
    }
    let theirs = bob.create_public_room().await;
    ada.join(&theirs, away.name()).await;
    ada.state(&theirs).await;
    let refusal = try_wade(&home, &format!("rooms make-admin {theirs} bot")).await.unwrap_err();
    assert!(refusal.contains("No user of this server has power"), "{refusal}");
}
