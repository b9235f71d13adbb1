//! Managing an account: its devices, its password, its tokens and its end.

use futures_util::future::join_all;
use hmac::{Hmac, KeyInit, Mac};
use ruma::{api::federation::openid::get_openid_userinfo::v1 as user_info, serde::Base64};
use serde_json::{Value, json};
use sha1::Sha1;

use crate::{
    disks::{copy_disk, go_back_to},
    harness::{Answer, Client, PASSWORD, Puppet, Server, User, World, eventually, texts},
};

fn password(user: &User, password: &str) -> Value {
    let identifier = json!({ "type": "m.id.user", "user": user.id });
    json!({ "type": "m.login.password", "identifier": identifier, "password": password })
}

async fn whoami(client: &Client) -> Answer {
    client.get("/account/whoami").await
}

#[tokio::test]
async fn a_user_lists_and_renames_their_devices_and_deletes_them_with_their_password() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let phone = ada.on_another_device().await;
    let (path, name) =
        (format!("/devices/{}", phone.device_id), json!({ "display_name": "Phone" }));
    bob.put(&path, name.clone()).await.refused(404, "M_NOT_FOUND");
    ada.put(&path, name).await.ok();
    let devices = ada.get("/devices").await.ok()["devices"].take();
    assert_eq!(
        (texts(&devices, "/device_id").len(), texts(&devices, "/display_name")),
        (2, vec!["Phone".into()])
    );
    let seen = ada.get(&path).await.ok();
    assert!(seen["last_seen_ts"].is_u64() && seen["last_seen_ip"] == "127.0.0.1", "{seen}");

    let challenge = ada.delete(&path).await;
    assert_eq!((challenge.status, challenge.body.get("errcode")), (401, None));
    assert_eq!(challenge.body["flows"], json!([{ "stages": ["m.login.password"] }]));
    let delete = async |auth| {
        ada.post("/delete_devices", json!({ "devices": [phone.device_id], "auth": auth })).await
    };
    delete(password(&ada, "wrong")).await.refused(401, "M_FORBIDDEN");
    delete(password(&bob, PASSWORD)).await.refused(403, "M_FORBIDDEN");
    whoami(&phone).await.ok();
    delete(password(&ada, PASSWORD)).await.ok();
    whoami(&phone).await.refused(401, "M_UNKNOWN_TOKEN");
    ada.get(&path).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_new_password_ends_the_other_sessions_unless_they_are_to_be_kept() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let phone = ada.on_another_device().await;
    let change = json!({ "new_password": "second", "logout_devices": false, "auth": password(&ada, PASSWORD) });
    ada.post("/account/password", change).await.ok();
    whoami(&phone).await.ok();
    ada.post(
        "/account/password",
        json!({ "new_password": "third", "auth": password(&ada, "second") }),
    )
    .await
    .ok();
    whoami(&phone).await.refused(401, "M_UNKNOWN_TOKEN");
    whoami(&ada).await.ok();
    server.client().post("/login", password(&ada, "second")).await.refused(403, "M_FORBIDDEN");
    server.client().post("/login", password(&ada, "third")).await.ok();
}

#[tokio::test]
async fn a_deactivated_account_leaves_its_rooms_and_its_name_stays_taken() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (joined, invited) = (bob.create_public_room().await, bob.create_room(json!({})).await);
    ada.join(&joined, server.name()).await;
    bob.act(&invited, "invite", &ada).await.ok();
    let auth = password(&ada, PASSWORD);
    ada.post("/account/deactivate", json!({ "auth": auth })).await.ok();

    whoami(&ada).await.refused(401, "M_UNKNOWN_TOKEN");
    server.client().post("/login", auth).await.refused(403, "M_USER_DEACTIVATED");
    server.client().get("/register/available?username=ada").await.refused(400, "M_USER_IN_USE");
    assert_eq!(bob.get(&format!("/profile/{}", ada.id)).await.ok(), json!({}));
    for room in [joined, invited] {
        assert_eq!(
            bob.content(&room, &format!("m.room.member/{}", ada.id)).await.text("membership"),
            "leave"
        );
    }
}

#[tokio::test]
async fn a_refresh_token_works_until_its_successor_is_used() {
    let server = World::new().wade().await;
    let (mut login, client) = (password(&server.user("ada").await, PASSWORD), server.client());
    assert_eq!(client.post("/login", login.clone()).await.ok().get("expires_in_ms"), None);
    login["refresh_token"] = true.into();
    let first = client.post("/login", login).await.ok();
    let refresh = async |tokens: &Value| {
        client.post("/refresh", json!({ "refresh_token": tokens["refresh_token"] })).await
    };
    let with = |tokens: &Value| client.with_token(tokens["access_token"].as_str().unwrap());
    whoami(&with(&first)).await.ok();

    let (lost, second) = (refresh(&first).await.ok(), refresh(&first).await.ok());
    assert_eq!(whoami(&with(&second)).await.ok()["device_id"], first["device_id"]);
    for old in [first, lost] {
        whoami(&with(&old)).await.refused(401, "M_UNKNOWN_TOKEN");
        refresh(&old).await.refused(401, "M_UNKNOWN_TOKEN");
    }
}

#[tokio::test]
async fn a_replaced_token_is_a_soft_logout_for_as_long_as_its_device_is_logged_in() {
    let mut server = World::new().wade().await;
    let (mut login, client) = (password(&server.user("ada").await, PASSWORD), server.client());
    login["refresh_token"] = true.into();
    let first = client.post("/login", login).await.ok();
    let refresh = async |tokens: &Value| {
        client.post("/refresh", json!({ "refresh_token": tokens["refresh_token"] })).await
    };
    let with = |tokens: &Value| client.with_token(tokens["access_token"].as_str().unwrap());
    let is_soft = |answer: Answer| answer.refused(401, "M_UNKNOWN_TOKEN")["soft_logout"] == true;

    let (lost, second) = (refresh(&first).await.ok(), refresh(&first).await.ok());
    assert!(is_soft(whoami(&with(&first)).await));
    let third = refresh(&second).await.ok();
    whoami(&with(&third)).await.ok();
    server.crash_and_restart().await;
    for old in [&first, &lost, &second] {
        assert!(is_soft(whoami(&with(old)).await) && is_soft(refresh(old).await));
    }
    with(&third).post("/logout", json!({})).await.ok();
    for old in [&first, &lost, &second, &third] {
        assert!(!is_soft(whoami(&with(old)).await) && !is_soft(refresh(old).await));
    }
}

#[tokio::test]
async fn an_expired_token_is_a_soft_logout() {
    let mut server = Server::new(&World::new());
    server.set("client.access_token_lifetime_s", 1).start().await;
    let body = json!({ "refresh_token": true, "auth": { "type": "m.login.dummy" } });
    let tokens = server.client().post("/register", body).await.ok();
    let client = server.client().with_token(tokens["access_token"].as_str().unwrap());
    let expired = eventually("the token expires", async || {
        Some(whoami(&client).await).filter(|it| it.status != 200)
    });
    assert_eq!(expired.await.refused(401, "M_UNKNOWN_TOKEN")["soft_logout"], true);
    server
        .client()
        .post("/refresh", json!({ "refresh_token": tokens["refresh_token"] }))
        .await
        .ok();
}

#[tokio::test]
async fn an_openid_token_names_its_user_and_opens_nothing_else() {
    let world = World::new();
    let (server, widget) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let token = ada
        .post(&format!("/user/{}/openid/request_token", ada.id), json!({}))
        .await
        .text("access_token");
    let ask = async |token: String| widget.ask(server.name(), user_info::Request::new(token)).await;
    assert_eq!(ask(token.clone()).await.text("sub"), ada.id);
    ask(token.replace(&hex::encode(&ada.id), &hex::encode(&bob.id)))
        .await
        .refused(401, "M_UNKNOWN_TOKEN");
    whoami(&server.client().with_token(&token)).await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn turn_credentials_are_what_the_turn_server_will_work_out() {
    let mut server = Server::new(&World::new());
    server.set("turn.uris", ["turn:turn.test"]).set("turn.shared_secret", "hush").start().await;
    let turn = server.user("ada").await.get("/voip/turnServer").await.ok();
    let mac = Hmac::<Sha1>::new_from_slice(b"hush")
        .unwrap()
        .chain_update(turn["username"].as_str().unwrap());
    mac.verify_slice(<Base64>::parse(turn["password"].as_str().unwrap()).unwrap().as_bytes())
        .unwrap();
    assert_eq!(turn["uris"], json!(["turn:turn.test"]));
}

#[tokio::test]
async fn only_an_administrator_may_look_at_another_users_sessions() {
    const PATH: &str = "/_synapse/admin/v1/register";
    let mut server = Server::new(&World::new());
    server.set("registration.shared_secret", "hush").start().await;
    let (client, bob) = (server.client(), server.user("bob").await);
    let nonce = client.get(PATH).await.text("nonce");
    let mac = Hmac::<Sha1>::new_from_slice(b"hush")
        .unwrap()
        .chain_update(format!("{nonce}\0ada\0pw\0admin"));
    let mac = hex::encode(mac.finalize().into_bytes());
    let body =
        json!({ "nonce": nonce, "username": "ada", "password": "pw", "admin": true, "mac": mac });
    let ada = User::from_login(&client, client.post(PATH, body).await);

    assert!(
        ada.get(&format!("/admin/whois/{}", bob.id)).await.ok()["devices"][&bob.device_id]
            .is_object()
    );
    bob.get(&format!("/admin/whois/{}", ada.id)).await.refused(403, "M_FORBIDDEN");

    // An administrator may also publish anybody's room.
    let listing = format!("/directory/list/room/{}", bob.create_public_room().await);
    ada.put(&listing, json!({ "visibility": "public" })).await.ok();
}

#[tokio::test]
async fn the_empty_list_of_addresses_is_there_for_elements_settings() {
    let server = World::new().wade().await;
    assert_eq!(
        server.user("ada").await.get("/account/3pid").await.ok(),
        json!({ "threepids": [] })
    );
}

#[tokio::test]
async fn element_call_finds_livekit_in_both_places_where_it_looks() {
    let (mut server, url) = (Server::new(&World::new()), "https://livekit-jwt.test");
    server.set("client.public_url", "https://matrix.test");
    server.set("element_call.livekit_service_url", url).start().await;
    let ada = server.user("ada").await;
    let expected = json!([{ "type": "livekit", "livekit_service_url": url }]);

    let well_known = server.client().get("/.well-known/matrix/client").await.ok();
    assert_eq!(well_known["org.matrix.msc4143.rtc_foci"], expected);
    let transports = ada.get("/_matrix/client/unstable/org.matrix.msc4143/rtc/transports").await;
    assert_eq!(transports.ok()["rtc_transports"], expected);
    assert_eq!(ada.get("/_matrix/client/v1/rtc/transports").await.ok()["transports"], expected);
    let versions = ada.get("/_matrix/client/versions").await.ok();
    assert_eq!(versions["unstable_features"]["org.matrix.msc4143"], true);
}

#[tokio::test]
async fn a_token_is_a_soft_logout_however_many_answers_to_a_refresh_are_lost() {
    let server = World::new().wade().await;
    server.user("ada").await;
    let login = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD, "refresh_token": true });
    let tokens = server.client().post("/login", login).await.ok();
    for _ in 0..=200 {
        let refresh = json!({ "refresh_token": tokens["refresh_token"] });
        server.client().post("/refresh", refresh).await.ok();
    }
    let client = server.client().with_token(tokens["access_token"].as_str().unwrap());
    let refusal = client.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    assert_eq!(
        refusal["soft_logout"], true,
        "after many lost refreshes a token gets a hard logout"
    );
}

#[tokio::test]
async fn after_an_old_disk_a_newer_token_is_a_soft_logout_unless_its_device_is_gone() {
    let world = World::new();
    let mut server = world.wade().await;
    let (ada, client) = (server.user("ada").await, server.client());
    let log_in = async |device: &str| {
        let mut login = password(&ada, PASSWORD);
        (login["refresh_token"], login["device_id"]) = (true.into(), device.into());
        client.post("/login", login).await.ok()
    };
    let refresh = async |tokens: &Value| {
        client.post("/refresh", json!({ "refresh_token": tokens["refresh_token"] })).await
    };
    let with = |tokens: &Value| client.with_token(tokens["access_token"].as_str().unwrap());
    let are_soft = async |tokens: &Value| {
        [whoami(&with(tokens)).await, refresh(tokens).await]
            .map(|answer| answer.refused(401, "M_UNKNOWN_TOKEN")["soft_logout"] == true)
    };
    let first = log_in("PHONE").await;
    let copy = copy_disk(&world, &mut server).await;
    let refreshed = refresh(&refresh(&first).await.ok()).await.ok();
    let (logged_in_again, lost) = (log_in("PHONE").await, log_in("LOST").await);

    go_back_to(&copy, &mut server).await;

    assert_eq!(are_soft(&refreshed).await, [true; 2]);
    assert_eq!(are_soft(&logged_in_again).await, [true; 2]);
    assert_eq!(are_soft(&lost).await, [false; 2]);
    with(&log_in("PHONE").await).post("/logout", json!({})).await.ok();
    log_in("PHONE").await;
    assert_eq!(are_soft(&refreshed).await, [false; 2], "that is another device of the same name");
}

#[tokio::test]
async fn a_first_login_that_another_overtakes_is_a_soft_logout() {
    let server = World::new().wade().await;
    let (ada, client) = (server.user("ada").await, server.client());
    for device in ["A", "B", "C", "D", "E"] {
        let mut login = password(&ada, PASSWORD);
        login["device_id"] = device.into();
        for tokens in join_all([(); 4].map(|()| client.post("/login", login.clone()))).await {
            let answer = whoami(&client.with_token(&tokens.text("access_token"))).await;
            assert!(answer.status == 200 || answer.body["soft_logout"] == true, "{}", answer.body);
        }
    }
}
