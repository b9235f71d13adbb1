//! Finding a room from outside: summaries, previews and the public directory.

use axum::{Json, Router, routing::any};
use serde_json::json;

use crate::harness::{Server, World, escape, texts};

const SUMMARY: &str = "/_matrix/client/v1/room_summary";

#[tokio::test]
async fn a_summary_is_given_to_those_who_could_enter_and_to_nobody_else() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let options = json!({ "preset": "public_chat", "name": "Lobby", "room_alias_name": "lobby" });
    let (lobby, private) = (ada.create_room(options).await, ada.create_room(json!({})).await);
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let annex = ada.create_room(json!({})).await;
    ada.set_state(
        &annex,
        "m.room.join_rules",
        json!({ "join_rule": "restricted", "allow": allow }),
    )
    .await;

    let alias = escape(&format!("#lobby:{}", server.name()));
    let summary = server.client().get(&format!("{SUMMARY}/{alias}")).await.ok();
    assert_eq!((&summary["room_id"], &summary["name"]), (&json!(lobby), &json!("Lobby")));
    assert_eq!(
        (&summary["join_rule"], &summary["num_joined_members"]),
        (&json!("public"), &json!(1))
    );
    let unstable = format!("/_matrix/client/unstable/im.nheko.summary/summary/{lobby}");
    assert_eq!(bob.get(&unstable).await.text("membership"), "leave");

    for closed in [&private, &annex] {
        bob.get(&format!("{SUMMARY}/{closed}")).await.refused(404, "M_NOT_FOUND");
    }
    ada.act(&private, "invite", &bob).await.ok();
    assert_eq!(bob.get(&format!("{SUMMARY}/{private}")).await.text("membership"), "invite");
    bob.join(&lobby, server.name()).await;
    assert_eq!(
        bob.get(&format!("{SUMMARY}/{annex}")).await.ok()["allowed_room_ids"],
        json!([lobby])
    );
}

#[tokio::test]
async fn only_a_room_that_the_world_may_read_can_be_previewed() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    let preview = format!("/rooms/{room}/initialSync");
    ada.say(&room, "For members").await;
    bob.get(&preview).await.refused(403, "M_FORBIDDEN");
    bob.get("/rooms/!unknown:example.org/initialSync").await.refused(403, "M_FORBIDDEN");

    let readable = json!({ "history_visibility": "world_readable" });
    ada.set_state(&room, "m.room.history_visibility", readable).await;
    ada.say(&room, "For all").await;
    let seen = bob.get(&preview).await.ok();
    assert_eq!(texts(&seen["messages"]["chunk"], "/content/body"), ["For all"]);
    assert!(texts(&seen["state"], "/state_key").contains(&ada.id));

    let from = seen["messages"]["end"].as_str().unwrap();
    let next = format!("/events?room_id={room}&from={from}&timeout=60000");
    let (next, _) = tokio::join!(bob.get(&next), ada.say(&room, "More"));
    assert_eq!(texts(&next.ok()["chunk"], "/content/body"), ["More"]);
}

#[tokio::test]
async fn the_directory_lists_what_moderators_publish_with_the_largest_first() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    ada.create_room(json!({ "visibility": "public", "name": "Soldering" })).await;
    let large = ada.create_room(json!({ "preset": "public_chat", "name": "Lobby" })).await;
    bob.join(&large, server.name()).await;
    let names = async |query: &str| {
        texts(&bob.get(&format!("/publicRooms?{query}")).await.ok()["chunk"], "/name")
    };
    assert_eq!(names("").await, ["Soldering"]);

    let (listing, public) =
        (format!("/directory/list/room/{large}"), json!({ "visibility": "public" }));
    bob.put(&listing, public.clone()).await.refused(403, "M_FORBIDDEN");
    ada.put(&listing, public.clone()).await.ok();
    assert_eq!(bob.get(&listing).await.ok(), public);
    assert_eq!(names("").await, ["Lobby", "Soldering"]);
    let next = bob.get("/publicRooms?limit=1").await.text("next_batch");
    assert_eq!(names(&format!("limit=1&since={next}")).await, ["Soldering"]);
    let found =
        bob.post("/publicRooms", json!({ "filter": { "generic_search_term": "SOLD" } })).await;
    assert_eq!(texts(&found.ok()["chunk"], "/name"), ["Soldering"]);

    ada.put(&listing, json!({ "visibility": "private" })).await.ok();
    assert_eq!(names("").await, ["Soldering"]);
}

#[tokio::test]
async fn clients_find_the_server_through_well_known() {
    let mut server = Server::new(&World::new());
    server.set("client.public_url", "https://matrix.example.org").start().await;
    let found = server.client().get("/.well-known/matrix/client").await.ok();
    assert_eq!(found["m.homeserver"]["base_url"], "https://matrix.example.org");
}

#[tokio::test]
async fn another_server_gives_its_summaries_and_its_directory() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let options = json!({ "visibility": "public", "name": "Lobby", "room_alias_name": "lobby" });
    ada.create_room(options).await;
    let private = ada.create_room(json!({})).await;

    let lobby = format!("{SUMMARY}/{}", escape(&format!("#lobby:{}", hub.name())));
    let summary = bob.get(&lobby).await.ok();
    assert_eq!((&summary["name"], &summary["join_rule"]), (&json!("Lobby"), &json!("public")));
    other.client().get(&lobby).await.refused(404, "M_NOT_FOUND");
    bob.get(&format!("{SUMMARY}/{private}?via={}", hub.name())).await.refused(404, "M_NOT_FOUND");

    let directory = format!("/publicRooms?server={}", hub.name());
    assert_eq!(texts(&bob.get(&directory).await.ok()["chunk"], "/name"), ["Lobby"]);
    let found =
        bob.post(&directory, json!({ "filter": { "generic_search_term": "absent" } })).await;
    assert_eq!(found.ok()["chunk"], json!([]));
}

#[tokio::test]
async fn an_invite_from_another_server_says_who_is_inviting() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let room = ada.create_room(json!({ "invite": [bob.id], "is_direct": true })).await;
    let shown = &bob.sync(None).await["rooms"]["invite"][&room]["invite_state"]["events"];
    assert_eq!(texts(shown, "/content/displayname"), ["ada", "bob"]);
}

#[tokio::test]
async fn a_published_room_is_listed_only_while_anybody_could_enter_or_read_it() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_room(json!({ "visibility": "public" })).await;
    for (rule, count) in [("invite", 0), ("knock", 1), ("restricted", 0), ("public", 1)] {
        ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": rule, "allow": [] })).await;
        let page = ada.get("/publicRooms").await.ok();
        assert_eq!(texts(&page["chunk"], "/room_id").len(), count, "{rule}");
    }
}

#[tokio::test]
async fn a_request_that_names_no_visibility_publishes_the_room() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let path = format!("/directory/list/room/{}", ada.create_public_room().await);
    ada.put(&path, json!({})).await.ok();
    assert_eq!(ada.get(&path).await.text("visibility"), "public");
}

#[tokio::test]
async fn an_odd_item_in_a_peers_directory_space_or_list_of_servers_hides_no_other() {
    let world = World::new();
    let room = |id: &str| json!({ "room_id": id, "num_joined_members": 1, "world_readable": true, "guest_can_join": false });
    let (mut odd, mut space) = (room("!odd:a.test"), room("!space:a.test"));
    (odd["canonical_alias"], odd["topic"]) = ("#club".into(), 7.into());
    (odd["join_rule"], odd["allowed_room_ids"]) = ("restricted".into(), json!(["#space:a.test"]));
    let server = world.wade().await;
    let child = |id: &str| {
        json!({
            "type": "m.space.child", "state_key": id, "sender": "@sam:a.test", "origin_server_ts": 1,
            "content": { "via": [server.name()] },
        })
    };
    space["room_type"] = "m.space".into();
    space["children_state"] = json!([child("!odd:a.test"), 7, child("!sound:a.test")]);
    let rooms = json!([odd, room("no ID"), room("!sound:a.test")]);
    let answers = [
        ("publicRooms", json!({ "chunk": rooms })),
        (
            "hierarchy/{id}",
            json!({ "room": space, "children": rooms, "inaccessible_children": ["#a"] }),
        ),
        (
            "query/directory",
            json!({ "room_id": "!sound:a.test", "servers": ["my_host", "a.test"] }),
        ),
    ];
    let route = |all: Router, (path, answer)| {
        all.route(&format!("/_matrix/federation/v1/{path}"), any(Json(answer)))
    };
    let peer = world.site(answers.into_iter().fold(Router::new(), route)).await;
    let ada = server.user("ada").await;
    let outer = ada.create_room(json!({ "creation_content": { "type": "m.space" } })).await;
    ada.put(&format!("/rooms/{outer}/state/m.space.child/!space:a.test"), json!({ "via": [peer] }))
        .await
        .ok();

    let listed = ada.get(&format!("/publicRooms?server={peer}")).await.ok();
    assert_eq!(texts(&listed["chunk"], "/room_id"), ["!odd:a.test", "!sound:a.test"]);
    let walked = ada.get(&format!("/_matrix/client/v1/rooms/{outer}/hierarchy")).await.ok();
    assert_eq!(
        texts(&walked["rooms"], "/room_id")[1..],
        ["!space:a.test", "!odd:a.test", "!sound:a.test"]
    );
    let found =
        ada.get(&format!("/directory/room/{}", escape(&format!("#club:{peer}")))).await.ok();
    assert_eq!(found["servers"], json!(["a.test"]));
}

#[tokio::test]
async fn the_directory_is_closed_to_anonymous_readers_unless_the_operator_opens_it() {
    let mut server = World::new().wade().await;
    let room = server.user("ada").await.create_room(json!({ "visibility": "public" })).await;
    server.client().get("/publicRooms").await.refused(401, "M_MISSING_TOKEN");
    server.set("rooms.public_directory", true).crash_and_restart().await;
    assert_eq!(texts(&server.client().get("/publicRooms").await.ok()["chunk"], "/room_id"), [room]);
}

#[tokio::test]
async fn the_directory_shows_a_change_in_a_room_that_it_has_listed_before() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_room(json!({ "visibility": "public", "name": "Lobby" })).await;
    let names = async || texts(&ada.get("/publicRooms").await.ok()["chunk"], "/name");
    assert_eq!(names().await, ["Lobby"]);
    let name = ada.set_state(&room, "m.room.name", json!({ "name": "Rude" })).await;
    assert_eq!(names().await, ["Rude"]);
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&name)), json!({})).await.ok();
    assert_eq!(names().await, [""; 0]);
}
