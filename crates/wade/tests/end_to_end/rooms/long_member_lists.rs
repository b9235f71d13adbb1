//! Who is refused a list of members that would freeze a browser (ruling 7).

use serde_json::{Value, json};

use crate::harness::{Client, Server, User, World, escape, texts};

/// Ada syncs lazily, in a public room of two members. A browser may list one.
async fn a_room_over_the_bound(world: &World) -> (Server, User, String) {
    let mut server = Server::new(world);
    server.set("rooms.max_members_for_browsers", 1).start().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    let lazy = json!({ "room": { "state": { "lazy_load_members": true } } });
    ada.get(&format!("/sync?filter={}", escape(&lazy.to_string()))).await.ok();
    (server, ada, room)
}

async fn count_members(client: &Client, room: &str, query: &str) -> usize {
    let answer = client.get(&format!("/rooms/{room}/members?{query}")).await.ok();
    answer["chunk"].as_array().unwrap().len()
}

#[tokio::test]
async fn a_lazy_browser_is_refused_a_member_list_that_is_too_long_after_filtering() {
    let world = World::new();
    let (_server, ada, room) = a_room_over_the_bound(&world).await;

    let answer =
        ada.in_a_browser().get(&format!("/rooms/{room}/members?not_membership=leave")).await;

    answer.refused(403, "M_TOO_LARGE");
    assert_eq!(count_members(&ada.in_a_browser(), &room, "membership=ban").await, 0);
}

#[tokio::test]
async fn a_long_member_list_is_given_outside_a_browser_and_to_a_device_that_does_not_sync_lazily() {
    let world = World::new();
    let (_server, ada, room) = a_room_over_the_bound(&world).await;

    assert_eq!(count_members(&ada, &room, "").await, 2);
    assert_eq!(count_members(&ada.on_another_device().await.in_a_browser(), &room, "").await, 2);
    ada.get("/sync").await.ok();
    assert_eq!(count_members(&ada.in_a_browser(), &room, "").await, 2);
}

#[tokio::test]
async fn a_browser_is_given_a_long_member_list_in_an_encrypted_or_closed_room() {
    for (kind, content) in [
        ("m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })),
        ("m.room.join_rules", json!({ "join_rule": "invite" })),
    ] {
        let world = World::new();
        let (_server, ada, room) = a_room_over_the_bound(&world).await;

        ada.set_state(&room, kind, content).await;

        assert_eq!(count_members(&ada.in_a_browser(), &room, "").await, 2, "{kind}");
    }
}

#[tokio::test]
async fn a_lazy_client_is_given_the_silent_moderators_of_a_crowd_and_of_no_smaller_room() {
    let mut server = Server::new(&World::new());
    server.set("rooms.max_members_for_browsers", 3).start().await;
    let (ada, bob, cy, dee) =
        tokio::join!(server.user("ada"), server.user("bob"), server.user("cy"), server.user("dee"));
    let levels =
        |users: &[&User]| json!({ "users": Value::from_iter(users.iter().map(|it| (&it.id, 50))) });
    let options = json!({ "preset": "public_chat", "name": "Crowd", "power_level_content_override": levels(&[&bob]) });
    let room = ada.create_room(options).await;
    let filter =
        json!({ "room": { "state": { "lazy_load_members": true }, "timeline": { "limit": 1 } } });
    let sync = async |since: &str| {
        let sync =
            ada.get(&format!("/sync?filter={}{since}", escape(&filter.to_string()))).await.ok();
        let members = texts(&sync["rooms"]["join"][&room]["state"]["events"], "/state_key");
        let has = [&bob, &cy, &dee].map(|user| members.contains(&user.id));
        (has, format!("&since={}", sync["next_batch"].as_str().unwrap()))
    };
    for user in [&bob, &cy] {
        user.join(&room, server.name()).await;
    }
    ada.say(&room, "Three of us").await;
    let (has, of_three) = sync("").await;
    assert_eq!(has, [false; 3]);

    ada.act(&room, "ban", &dee).await.ok();
    ada.say(&room, "Four are listed").await;
    assert_eq!(sync(&of_three).await.0, [true, false, true]);
    ada.act(&room, "unban", &dee).await.ok();
    dee.join(&room, server.name()).await;
    ada.say(&room, "Four of us").await;
    let (has, since) = sync("").await;
    assert_eq!(has, [true, false, false]);

    ada.set_state(&room, "m.room.power_levels", levels(&[&bob, &cy])).await;
    assert_eq!(sync(&since).await.0, [false, true, false]);
}
