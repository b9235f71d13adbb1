//! Attacks by an application service, and by others through one.

use serde_json::json;

use super::{Scene, acting_as};
use crate::harness::{escape, texts};

#[tokio::test]
async fn a_bridge_cannot_read_or_list_a_private_room_by_giving_it_a_name() {
    let scene = Scene::new("").await;
    let Scene { bot, ada, bridge, .. } = &scene;
    let private = ada.create_room(json!({ "name": "Secret" })).await;
    let alias = format!("/directory/room/{}", escape(&scene.id("#irc_spy")));
    let listing = format!("/directory/list/appservice/lab/{private}");
    let name = async || bot.put(&alias, json!({ "room_id": private })).await;
    let list = async |visibility| bot.put(&listing, json!({ "visibility": visibility })).await;
    let refusals = [name().await, list("public").await];

    ada.say(&private, "Between us").await;
    let (bridged, _) = scene.bridged_room().await;
    bridge.receives_event(&ada.say(&bridged, "To all").await).await;
    assert_eq!(bridge.messages(), ["To all"]);
    let listed = bot.post("/publicRooms", json!({ "include_all_networks": true })).await.ok();
    assert_eq!(texts(&listed["chunk"], "/name"), [""; 0]);
    for answer in refusals {
        answer.refused(403, "M_FORBIDDEN");
    }

    // One of its users is enough, whichever of them asks.
    let ghost = scene.ghost("irc_gwen").await;
    ada.post(&format!("/rooms/{private}/invite"), json!({ "user_id": ghost })).await.ok();
    bot.post(&acting_as(&ghost, &format!("/rooms/{private}/join")), json!({})).await.ok();
    name().await.ok();
    list("public").await.ok();
    ada.post(&format!("/rooms/{private}/kick"), json!({ "user_id": ghost })).await.ok();
    list("private").await.ok();
}

#[tokio::test]
async fn an_alias_cannot_steer_a_query_to_another_of_its_endpoints() {
    let scene = Scene::new("").await;
    for alias in ["#irc_/../../transactions/1", "#irc_\\..\\..\\ping", "#irc_?a=b", "#irc_%2f"] {
        // The room is there only if the bridge was asked about exactly this alias.
        let path = format!("/directory/room/{}", escape(&scene.id(alias)));
        scene.server.client().get(&path).await.ok();
    }
}

#[tokio::test]
async fn a_room_full_of_invites_for_its_users_costs_little_to_tell_it_about() {
    let scene = Scene::new("").await;
    let peer = scene.world.wade().await;
    let eve = peer.user("eve").await;
    let room = eve.create_public_room().await;
    for number in 0..300 {
        let invite = json!({ "user_id": scene.id(&format!("@irc_{number}")) });
        eve.post(&format!("/rooms/{room}/invite"), invite).await.ok();
    }
    for kind in ["name", "topic", "avatar", "canonical_alias"] {
        eve.set_state(&room, &format!("m.room.{kind}"), json!({ "x": "x".repeat(60_000) })).await;
    }
    scene.ada.join(&room, peer.name()).await;
    scene.ada.state(&room).await;

    let (bridged, _) = scene.bridged_room().await;
    scene.bridge.receives_event(&scene.ada.say(&bridged, "Hello").await).await;
    let bytes = json!(scene.bridge.transactions()).to_string().len();
    assert!(bytes < 1 << 20, "it was sent {bytes} bytes");
    let events = scene.bridge.all("events");
    let invites = events.iter().filter(|it| it["content"]["membership"] == "invite").count();
    assert!(invites <= 300 + 100, "each comes by itself, and 100 again with the state");
}

#[tokio::test]
async fn strangers_have_it_asked_only_at_a_rate_and_our_users_all_the_same() {
    let mut scene = Scene::new("").await;
    scene.server.set("limits.rate_limits", true).crash_and_restart().await;
    let unknown = format!("/directory/room/{}", escape(&scene.id("#irc_unknown")));
    let mut asked = 0;
    while scene.server.client().get(&unknown).await.status == 404 {
        asked += 1;
        assert!(asked < 200);
    }
    scene.server.client().get(&unknown).await.refused(429, "M_LIMIT_EXCEEDED");
    scene.ada.get(&unknown).await.refused(404, "M_NOT_FOUND");
}
