//! A server that the resident left out of its list still hears the newcomer.

use super::*;

/// Returns once a member that the resident left out has heard the newcomer, whose state is still partial.
async fn an_unlisted_server_hears_the_newcomer(is_witness_listed: bool) -> Scene {
    let scene = Scene::new(Speaks::Wade).await;
    let unlisted = Puppet::new(&scene.world).await;
    unlisted.join(&scene.room, scene.hub.name()).await;
    converge(&scene.cleo, &scene.ada, &scene.room).await;
    scene.ada.say(&scene.room, "Nothing to see").await;
    let listed = json!(Vec::from_iter(is_witness_listed.then(|| scene.honest.name())));
    scene.liar.falsify("/send_join/", move |answer| answer["servers_in_room"] = listed.clone());
    [&scene.liar, &scene.witness].into_iter().for_each(|gate| gate.hold("/state"));

    scene.bob.join(&scene.room, &format!("{}&via={}", scene.hub.name(), scene.honest.name())).await;
    scene.bob.say(&scene.room, "Hello").await;

    unlisted.is_pushed(|event| event["content"]["body"] == "Hello").await;
    assert!(!scene.newcomer.log().contains("the room has full state"));
    scene
}

/// By repair, after a minute: a witness that is left out too looks like a banned server that lists an accomplice.
#[tokio::test]
async fn a_server_that_the_resident_did_not_list_hears_the_newcomer_during_partial_state() {
    an_unlisted_server_hears_the_newcomer(false).await;
}

#[tokio::test]
async fn a_listed_witness_tells_the_newcomer_of_that_server() {
    let scene = an_unlisted_server_hears_the_newcomer(true).await;
    scene.newcomer.logs("a witness knows more servers").await;
}

/// The resident's list is true here, but out of date.
#[tokio::test]
async fn a_server_that_joins_a_private_room_during_the_resync_is_pushed_all_since_its_join() {
    let world = World::new();
    let ((hub, gate), (newcomer, _gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let (ada, bob, late) = tokio::join!(hub.user("ada"), newcomer.user("bob"), Puppet::new(&world));
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Club" })).await;
    let lobby = ada.create_room(json!({ "preset": "public_chat" })).await;
    late.join(&lobby, hub.name()).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    ada.set_state(&room, "m.room.join_rules", rule).await;
    let visibility = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", visibility).await;
    ada.act(&room, "invite", &bob).await.ok();
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Too early").await).await;
    let join = late.send_join(&room, &late.make_join(&room, hub.name()).await.ok());
    let id = join.event_id.to_string();
    late.ask(hub.name(), join).await.ok();
    bob.sees(&room, &id).await;
    for text in ["One", "Two"] {
        bob.say(&room, text).await;
    }
    assert!(!newcomer.log().contains("the room has full state"));

    gate.release();
    newcomer.logs("the room has full state").await;
    bob.say(&room, "Three").await;

    let is_bobs = |it: &Value| it["sender"] == bob.id && it["type"] == "m.room.message";
    for text in ["One", "Two", "Three"] {
        late.hears(|event| event["content"]["body"] == text).await;
    }
    for event in late.pushed().into_iter().filter(is_bobs) {
        assert!(matches!(event["content"]["body"].as_str(), Some("One" | "Two" | "Three")));
    }
}
