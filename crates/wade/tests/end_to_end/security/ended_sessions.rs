//! A thief begins a request while a stolen token is good, and finishes it once the token is not.

use serde_json::{Value, json};
use wade_http::SLIDING_SYNC_PATH;

use crate::harness::{Answer, PASSWORD, User, Wire, World};

/// A request whose caller has been authenticated, and whose body the server is waiting for.
struct Unfinished {
    wire: Wire,
    body: String,
}

impl Unfinished {
    async fn begin(caller: &User, method: &str, target: &str, body: Value) -> Self {
        let (mut wire, body) = (Wire::plain(caller.address()).await, body.to_string());
        let length = format!("Content-Length: {}", body.len());
        wire.send_head(method, target, &[&bearer(caller), &length, "Expect: 100-continue"]).await;
        assert_eq!(wire.answer().await.unwrap().status, 100);
        Self { wire, body }
    }

    async fn finish(mut self) -> Answer {
        self.wire.send(self.body.as_bytes()).await;
        self.wire.answer().await.unwrap()
    }
}

fn bearer(user: &User) -> String {
    format!("Authorization: Bearer {}", user.token)
}

/// This logs out the user's other devices.
async fn change_password(user: &User) {
    let identifier = json!({ "type": "m.id.user", "user": user.id });
    let auth =
        json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
    user.post("/account/password", json!({ "new_password": "another", "auth": auth })).await.ok();
}

/// A sliding sync that waits for the next event in the user's rooms.
async fn begin_sync(user: &User) -> Wire {
    let body = json!({ "lists": { "all": { "timeline_limit": 10 } } });
    let pos = user.post(SLIDING_SYNC_PATH, body.clone()).await.text("pos");
    let target = format!("{SLIDING_SYNC_PATH}?timeout=60000&pos={pos}");
    let mut wire = Wire::plain(user.address()).await;
    wire.request("POST", &target, &bearer(user), &body.to_string()).await;
    wire
}

#[tokio::test]
async fn a_request_that_is_finished_after_a_change_of_password_leaves_no_pusher_behind() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let pusher = json!({
        "kind": "http", "app_id": "thief", "pushkey": "thief", "lang": "en",
        "app_display_name": "App", "device_display_name": "Phone",
        "data": { "url": "https://thief.test/_matrix/push/v1/notify" },
    });
    let thief = ada.on_another_device().await;
    let request = Unfinished::begin(&thief, "POST", "/_matrix/client/v3/pushers/set", pusher).await;

    change_password(&ada).await;

    request.finish().await.refused(401, "M_UNKNOWN_TOKEN");
    assert_eq!(ada.get("/pushers").await.ok()["pushers"], json!([]));
}

#[tokio::test]
async fn a_sync_that_began_before_a_change_of_password_tells_nothing_from_after_it() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (room, thief) = (ada.create_public_room().await, ada.on_another_device().await);
    let mut sync = begin_sync(&thief).await;

    change_password(&ada).await;
    ada.say(&room, "Now we are alone").await;

    sync.answer().await.unwrap().refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_sync_outlasts_a_refresh_of_its_token() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let login = json!({
        "type": "m.login.password", "user": ada.id, "password": PASSWORD, "refresh_token": true,
    });
    let answer = server.client().post("/login", login).await;
    let refresh = json!({ "refresh_token": answer.body["refresh_token"] });
    let phone = User::from_login(&ada, answer);
    let sync = Unfinished::begin(&phone, "POST", SLIDING_SYNC_PATH, json!({})).await;

    server.client().post("/refresh", refresh).await.ok();
    ada.say(&room, "Still there?").await;

    sync.finish().await.ok();
}

#[tokio::test]
async fn an_admin_cannot_undo_their_dismissal_or_a_user_evade_a_suspension_by_a_slow_request() {
    let server = World::new().wade().await;
    let (mallory, operator) =
        (server.user("mallory").await, server.client().with_token(&server.operator_token()));
    let account = format!("/_synapse/admin/v2/users/{}", mallory.id);
    operator.put(&account, json!({ "admin": true })).await.ok();
    let promotion = Unfinished::begin(&mallory, "PUT", &account, json!({ "admin": true })).await;
    let creation =
        Unfinished::begin(&mallory, "POST", "/_matrix/client/v3/createRoom", json!({})).await;

    operator.put(&account, json!({ "admin": false })).await.ok();
    promotion.finish().await.refused(403, "M_FORBIDDEN");
    assert_eq!(operator.get(&account).await.ok()["admin"], false);

    let suspension = format!("/_synapse/admin/v1/suspend/{}", mallory.id);
    operator.put(&suspension, json!({ "suspend": true })).await.ok();
    creation.finish().await.refused(403, "M_USER_SUSPENDED");
}
