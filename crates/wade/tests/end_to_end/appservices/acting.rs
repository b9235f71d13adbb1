//! What an application service may do with its token, and what it keeps others from doing.

use serde_json::json;

use super::{
    Scene, acting_as,
    bridge::{AS_TOKEN, HS_TOKEN, LOGIN_TYPE},
};
use crate::harness::{User, escape};

#[tokio::test]
async fn a_bridge_acts_as_its_sender_and_its_registered_users_and_as_nobody_else() {
    let scene = Scene::new("").await;
    let Scene { bot, ada, server, .. } = &scene;
    let whoami = async |user: &str| bot.get(&acting_as(user, "/account/whoami")).await;
    assert_eq!(bot.get("/account/whoami").await.ok(), json!({ "user_id": scene.id("@ircbot") }));

    whoami(&scene.id("@irc_Gus[m]")).await.refused(403, "M_FORBIDDEN");
    let ghost = scene.ghost("irc_Gus[m]").await;
    assert_eq!(whoami(&ghost).await.text("user_id"), scene.id("@irc_Gus[m]"));
    whoami(&ada.id).await.refused(403, "M_FORBIDDEN");
    whoami("@irc_gus:elsewhere.test").await.refused(403, "M_FORBIDDEN");
    assert_eq!(ada.get(&acting_as(&ghost, "/account/whoami")).await.text("user_id"), ada.id);
    bot.get("/_synapse/admin/v2/users").await.refused(401, "M_UNKNOWN_TOKEN");
    bot.with_token(HS_TOKEN).get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");

    bot.post(&acting_as(&ghost, "/account/deactivate"), json!({})).await.ok();
    whoami(&ghost).await.refused(403, "M_FORBIDDEN");
    let (log, stored) = (server.log(), server.stored_text());
    assert!([AS_TOKEN, HS_TOKEN].iter().all(|it| !log.contains(it) && !stored.contains(it)));
}

#[tokio::test]
async fn a_bridges_token_works_only_from_the_addresses_that_it_lists() {
    let scene = Scene::new("ip_range_whitelist: [10.0.0.0/8]").await;
    scene.bot.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_bridge_registers_and_logs_in_within_its_namespace_which_is_closed_to_others() {
    let mut scene = Scene::new("").await;
    let dummy = json!({ "type": "m.login.dummy" });
    for name in ["irc_eve", "ircbot"] {
        let body = json!({ "username": name, "auth": dummy });
        scene.server.client().post("/register", body).await.refused(400, "M_EXCLUSIVE");
    }
    scene.server.set("registration.mode", "closed").crash_and_restart().await;
    let Scene { bot, ada, .. } = &scene;

    let register = |name| json!({ "type": LOGIN_TYPE, "username": name });
    bot.post("/register", register("irc_gus")).await.text("access_token");
    bot.post("/register", register("irc_gus")).await.refused(400, "M_USER_IN_USE");
    bot.post("/register", register("ircbot")).await.refused(400, "M_USER_IN_USE");
    bot.post("/register", register("gus")).await.refused(400, "M_EXCLUSIVE");
    ada.post("/register", register("irc_eve")).await.refused(401, "M_UNKNOWN_TOKEN");

    let login =
        |name| json!({ "type": LOGIN_TYPE, "identifier": { "type": "m.id.user", "user": name } });
    let gus = User::from_login(bot, bot.post("/login", login("irc_gus")).await);
    assert_eq!(gus.get("/account/whoami").await.text("user_id"), scene.id("@irc_gus"));
    bot.post("/login", login("ada")).await.refused(403, "M_EXCLUSIVE");
    bot.post("/login", login("irc_nobody")).await.refused(403, "M_FORBIDDEN");
    ada.post("/login", login("irc_gus")).await.refused(401, "M_UNKNOWN_TOKEN");
    scene.server.client().post("/login", login("irc_gus")).await.refused(401, "M_MISSING_TOKEN");
}

#[tokio::test]
async fn only_it_manages_the_aliases_in_its_namespace() {
    let scene = Scene::new("").await;
    let Scene { bot, ada, .. } = &scene;
    let room = json!({ "room_id": ada.create_public_room().await });
    let [its, other] =
        ["#irc_weir", "#weir"].map(|it| format!("/directory/room/{}", escape(&scene.id(it))));

    ada.put(&its, room.clone()).await.refused(400, "M_EXCLUSIVE");
    ada.post("/createRoom", json!({ "room_alias_name": "irc_x" }))
        .await
        .refused(400, "M_EXCLUSIVE");
    bot.put(&other, room.clone()).await.refused(400, "M_EXCLUSIVE");
    bot.put(&its, room).await.ok();
    ada.delete(&its).await.refused(400, "M_EXCLUSIVE");
    bot.delete(&its).await.ok();
}

#[tokio::test]
async fn a_bridge_lists_the_members_of_a_room_that_any_of_its_users_is_in() {
    let scene = Scene::new("").await;
    let ((room, ghost), other) = (scene.bridged_room().await, scene.ada.create_public_room().await);
    let members = async |room| scene.bot.get(&format!("/rooms/{room}/joined_members")).await;
    let joined = &members(&room).await.ok()["joined"];
    assert!(joined[&ghost].is_object() && joined[&scene.ada.id].is_object());
    members(&other).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_bridge_dates_its_events_and_a_user_cannot() {
    let scene = Scene::new("").await;
    let (Scene { bot, ada, .. }, (room, ghost)) = (&scene, scene.bridged_room().await);
    let path = |end: &str, ts: u64| {
        format!("{}&ts={ts}", acting_as(&ghost, &format!("/rooms/{room}/{end}")))
    };
    let time_of = async |id: String| ada.event(&room, &id).await.ok()["origin_server_ts"].clone();

    let sent = bot.put(&path("send/m.room.message/1", 1234), json!({})).await.text("event_id");
    assert_eq!(
        bot.put(&path("send/m.room.message/1", 1234), json!({})).await.text("event_id"),
        sent
    );
    assert_eq!(time_of(sent).await, 1234);
    let (member, name) = (format!("state/m.room.member/{ghost}"), json!({ "membership": "join" }));
    assert_eq!(time_of(bot.put(&path(&member, 56), name).await.text("event_id")).await, 56);
    let sent = ada.put(&path("send/m.room.message/2", 1234), json!({})).await.text("event_id");
    assert_ne!(time_of(sent).await, 1234);
    let far_ahead = path("send/m.room.message/3", 1 << 50);
    bot.put(&far_ahead, json!({})).await.refused(400, "M_INVALID_PARAM");
}

#[tokio::test]
async fn a_bridge_creates_acts_as_and_deletes_devices_without_a_password() {
    let scene = Scene::new("").await;
    let (bot, ghost) = (&scene.bot, scene.ghost("irc_gus").await);
    let on_device = |path| format!("{}&device_id=BRIDGE", acting_as(&ghost, path));
    let device = acting_as(&ghost, "/devices/BRIDGE");

    bot.get(&on_device("/account/whoami")).await.refused(400, "M_UNKNOWN_DEVICE");
    bot.post(&acting_as(&ghost, "/keys/upload"), json!({})).await.refused(400, "M_MISSING_PARAM");
    assert_eq!(bot.put(&device, json!({})).await.status, 201);
    bot.put(&device, json!({ "display_name": "IRC" })).await.ok();
    assert_eq!(bot.get(&on_device("/account/whoami")).await.text("device_id"), "BRIDGE");
    bot.post(&on_device("/keys/upload"), json!({})).await.ok();
    bot.delete(&device).await.ok();
    bot.get(&device).await.refused(404, "M_NOT_FOUND");
    scene.ada.put("/devices/NEW", json!({})).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_bridges_users_are_rate_limited_unless_it_says_otherwise_and_its_sender_never_is() {
    for (options, is_limited) in [("", true), ("rate_limited: false", false)] {
        let mut scene = Scene::new(options).await;
        scene.server.set("limits.rate_limits", true).crash_and_restart().await;
        let is_refused = async |user: String| {
            // It counts as a change, and is refused without touching the disk.
            let path = acting_as(&user, "/rooms/!none:a.test/typing/@nobody:a.test");
            for _ in 0..1000 {
                if scene.bot.put(&path, json!({ "typing": false })).await.status == 429 {
                    return true;
                }
            }
            false
        };
        assert_eq!(is_refused(scene.ghost("irc_gus").await).await, is_limited);
        assert!(!is_refused(scene.id("@ircbot")).await);
    }
}

#[tokio::test]
async fn the_server_does_not_start_with_two_that_share_a_token() {
    let Scene { world, mut server, bridge, .. } = Scene::new("").await;
    server.kill();
    let files = ["", "id: other"].map(|options| bridge.register(&world, options));
    let output = server.set("appservices.registrations", files).command("serve").output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(complaint.contains("`irc` and `other` have the same `as_token`"), "{complaint}");
}
