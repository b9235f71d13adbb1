//! Who is refused a list of members that would freeze a browser (ruling 7).

use serde_json::json;

use crate::harness::{Client, Server, User, World, escape};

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
