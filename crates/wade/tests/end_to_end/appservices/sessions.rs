//! The sessions that an application service opens for its users.

use serde_json::json;

use super::{Scene, acting_as, bridge::LOGIN_TYPE};
use crate::harness::{PASSWORD, User};

#[tokio::test]
async fn a_session_that_a_bridge_opens_is_no_admins_and_ends_with_the_bridge() {
    let mut scene = Scene::new("namespaces: { users: [{ regex: '.*', exclusive: false }] }").await;
    let Scene { server, bot, ada, .. } = &scene;
    let operator = server.client().with_token(&server.operator_token());
    let account = format!("/_synapse/admin/v2/users/{}", ada.id);
    operator.put(&account, json!({ "admin": true })).await.ok();
    let open = async |path, body| User::from_login(&server.client(), bot.post(path, body).await);
    let login = json!({ "type": LOGIN_TYPE, "user": "ada" });
    let (puppet, replaced) = (open("/login", login.clone()).await, open("/login", login).await);
    let ghost = open("/register", json!({ "type": LOGIN_TYPE, "username": "gus" })).await;
    let by_password = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD,
        "device_id": replaced.device_id });
    let own = open("/login", by_password).await;

    let whois = format!("/admin/whois/{}", ghost.id);
    own.get(&whois).await.ok();
    puppet.get(&whois).await.refused(403, "M_FORBIDDEN");
    bot.get(&acting_as(&ada.id, &whois)).await.refused(403, "M_FORBIDDEN");
    scene.server.crash_and_restart().await;
    puppet.get("/account/whoami").await.ok();
    puppet.get(&account).await.refused(403, "M_FORBIDDEN");

    scene.server.set("appservices.registrations", [""; 0]).crash_and_restart().await;

    for ended in [puppet, ghost] {
        ended.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    }
    own.get(&account).await.ok();
}

#[tokio::test]
async fn a_start_without_a_bridges_registration_loses_none_of_its_keys() {
    let mut scene = Scene::new("").await;
    let Scene { server, bot, ada, .. } = &scene;
    let account = json!({ "type": LOGIN_TYPE, "username": "irc_gus" });
    let gus = User::from_login(&server.client(), bot.post("/register", account).await);
    let keys = json!({ "one_time_keys": { "signed_curve25519:1": { "key": "1" } } });
    gus.post("/keys/upload", keys).await.ok();
    let room_key = json!({ "messages": { &gus.id: { &gus.device_id: { "text": "key" } } } });
    ada.put("/sendToDevice/test/1", room_key).await.ok();

    scene.server.set("appservices.registrations", [""; 0]).crash_and_restart().await;
    let file = scene.bridge.register(&scene.world, "");
    scene.server.set("appservices.registrations", [file]).crash_and_restart().await;

    gus.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    let login = json!({ "type": LOGIN_TYPE, "user": "irc_gus", "device_id": gus.device_id });
    let gus = User::from_login(&scene.server.client(), scene.bot.post("/login", login).await);
    let sync = gus.sync(None).await;
    assert_eq!(sync["to_device"]["events"][0]["content"]["text"], "key");
    assert_eq!(sync["device_one_time_keys_count"]["signed_curve25519"], 1);
}
