//! What an application service is asked, and its directories of other networks.

use serde_json::json;

use super::{Scene, acting_as};
use crate::harness::{escape, texts};

#[tokio::test]
async fn a_bridge_creates_the_room_for_an_alias_that_a_user_here_or_elsewhere_asks_for() {
    let scene = Scene::new("").await;
    let peer = scene.world.wade().await;
    for (user, alias) in [(&scene.ada, "#irc_weir"), (&peer.user("bob").await, "#irc_lock")] {
        let room = user.join(&scene.id(alias), scene.server.name()).await;
        scene.bridge.receives_event(&user.say(&room, "Anybody here?").await).await;
    }
    let unknown = format!("/directory/room/{}", escape(&scene.id("#irc_unknown")));
    scene.ada.get(&unknown).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_bridge_creates_a_user_who_is_invited_from_here_or_elsewhere_and_is_sent_the_invite() {
    let scene = Scene::new("").await;
    let peer = scene.world.wade().await;
    for (user, ghost) in [(&scene.ada, "@irc_gus"), (&peer.user("bob").await, "@irc_gwen")] {
        let ghost = scene.id(ghost);
        let room = user.create_room(json!({ "name": "Private", "invite": [ghost] })).await;
        let invite = scene.bridge.receives("events", |event| event["state_key"] == *ghost).await;
        assert_eq!([&invite["room_id"], &invite["sender"]], [&*room, &*user.id]);
        assert_eq!(texts(&invite["unsigned"]["invite_room_state"], "/content/name"), ["Private"]);

        let join = acting_as(&ghost, &format!("/rooms/{room}/join"));
        scene.bot.post(&join, json!({})).await.ok();
        scene.bridge.receives_event(&user.say(&room, "Hello").await).await;
    }
}

#[tokio::test]
async fn a_ping_says_what_is_wrong() {
    let path = "/_matrix/client/v1/appservice/irc/ping";
    let scene = Scene::new("").await;
    assert!(scene.bot.post(path, json!({})).await.ok()["duration_ms"].is_u64());
    scene.bot.post(&path.replace("irc", "other"), json!({})).await.refused(403, "M_FORBIDDEN");
    scene.ada.post(path, json!({})).await.refused(403, "M_FORBIDDEN");

    let ping = async |options| {
        let scene = Scene::new(options).await;
        scene.bot.post(path, json!({ "transaction_id": "1" })).await
    };
    assert_eq!(ping("hs_token: wrong").await.refused(502, "M_BAD_STATUS")["status"], 403);
    ping("url: http://127.0.0.1:1").await.refused(502, "M_CONNECTION_FAILED");
    ping("url: null").await.refused(400, "M_URL_NOT_SET");
}

#[tokio::test]
async fn clients_search_its_networks_and_it_never_learns_their_tokens() {
    let Scene { server, bot, ada, bridge: _running, .. } = &Scene::new("").await;
    let protocols = ada.get("/thirdparty/protocols").await.ok();
    let instance = &protocols["irc"]["instances"][0]["instance_id"];
    assert_eq!(instance, "irc|lab");
    assert_eq!(ada.get("/thirdparty/protocol/irc").await.ok(), protocols["irc"]);
    ada.get("/thirdparty/protocol/xmpp").await.refused(404, "M_NOT_FOUND");

    let search = format!("/thirdparty/location/irc?channel=%23weir&access_token={}", ada.token);
    let found =
        json!({ "alias": "#irc_weir:a.test", "protocol": "irc", "fields": { "channel": "#weir" } });
    assert_eq!(server.client().get(&search).await.ok(), json!([found]));
    assert_eq!(ada.get("/thirdparty/user/irc?nick=gus").await.ok(), json!([]));

    let room = ada.create_public_room().await;
    let (path, public) =
        (format!("/directory/list/appservice/lab/{room}"), json!({ "visibility": "public" }));
    ada.put(&path, public.clone()).await.refused(403, "M_FORBIDDEN");
    bot.put(&path, public).await.ok();
    let listed =
        async |query| texts(&ada.post("/publicRooms", query).await.ok()["chunk"], "/room_id");
    assert_eq!(listed(json!({ "third_party_instance_id": instance })).await, [&*room]);
    assert_eq!(listed(json!({ "include_all_networks": true })).await, [&*room]);
    assert_eq!(listed(json!({})).await, [""; 0]);
    bot.put(&path, json!({ "visibility": "private" })).await.ok();
    assert_eq!(listed(json!({ "include_all_networks": true })).await, [""; 0]);
}
