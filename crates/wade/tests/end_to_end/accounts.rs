//! Registering, logging in and out, profiles and filters.

use std::fs;

use hmac::{Hmac, KeyInit, Mac};
use http::Method;
use serde_json::{Value, json};

use crate::harness::{Answer, Client, PASSWORD, Server, User, World};

async fn log_in(client: &Client, user: &str, password: &str) -> Answer {
    let identifier = json!({ "type": "m.id.user", "user": user });
    let body =
        json!({ "type": "m.login.password", "identifier": identifier, "password": password });
    client.post("/login", body).await
}

async fn register(client: &Client, username: &str, auth: Value) -> Answer {
    client
        .post("/register", json!({ "username": username, "password": PASSWORD, "auth": auth }))
        .await
}

async fn server_with(setting: &'static str, value: impl serde::Serialize) -> Server {
    let mut server = Server::new(&World::new());
    server.set(setting, value);
    server.started().await
}

#[tokio::test]
async fn an_account_and_its_session_survive_a_crash() {
    let mut server = World::new().wade().await;
    let ada = server.user("Ada").await;
    assert_eq!(ada.id, format!("@ada:{}", server.name()));

    server.crash_and_restart().await;

    assert_eq!(ada.get("/account/whoami").await.text("device_id"), ada.device_id);
    let client = server.client();
    for name in ["ada", "ADA", &ada.id] {
        assert_eq!(log_in(&client, name, PASSWORD).await.text("user_id"), ada.id);
    }
    for (name, password) in [("ada", "a guess"), ("bob", PASSWORD), ("@ada:elsewhere", PASSWORD)] {
        log_in(&client, name, password).await.refused(403, "M_FORBIDDEN");
    }
}

#[tokio::test]
async fn the_data_folder_holds_neither_passwords_nor_tokens() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;

    let stored = server.stored_text();
    assert!(stored.contains(&ada.id));
    assert!(!stored.contains(PASSWORD) && !stored.contains(&ada.token));
}

#[tokio::test]
async fn logging_out_ends_one_session_or_all() {
    let server = World::new().wade().await;
    let client = server.client();
    let (phone, bob) = (server.user("ada").await, server.user("bob").await);
    let laptop = User::from_login(&client, log_in(&client, "ada", PASSWORD).await);
    let tablet = User::from_login(&client, log_in(&client, "ada", PASSWORD).await);

    phone.request(Method::POST, "/logout", String::new()).await.ok();
    phone.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");

    laptop.post("/logout/all", json!({})).await.ok();
    tablet.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    bob.get("/account/whoami").await.ok();
    client.get("/account/whoami").await.refused(401, "M_MISSING_TOKEN");
}

#[tokio::test]
async fn logging_in_again_on_a_device_ends_its_earlier_session() {
    let server = World::new().wade().await;
    let before = server.user("ada").await;
    let login = json!({
        "type": "m.login.password", "user": "ada", "password": PASSWORD, "device_id": before.device_id,
    });
    let after = User::from_login(&before, server.client().post("/login", login).await);

    assert_eq!(after.get("/account/whoami").await.text("device_id"), before.device_id);
    before.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_username_goes_to_one_person_even_in_a_race() {
    let server = World::new().wade().await;
    let client = server.client();
    let attempt = || register(&client, "ada", json!({ "type": "m.login.dummy" }));
    client.get("/register/available?username=ada").await.ok();

    let mut answers = <[Answer; 2]>::from(tokio::join!(attempt(), attempt()));
    answers.sort_by_key(|answer| answer.status);
    let [winner, loser] = answers;
    winner.ok();
    loser.refused(400, "M_USER_IN_USE");

    client.get("/register/available?username=ada").await.refused(400, "M_USER_IN_USE");
    for invalid in ["", "a%20b", "a:b", "%C3%A9", &"a".repeat(255)] {
        let path = format!("/register/available?username={invalid}");
        client.get(&path).await.refused(400, "M_INVALID_USERNAME");
    }
}

#[tokio::test]
async fn token_mode_admits_only_those_who_know_the_token() {
    let server = server_with("registration.mode", "token").await;
    let client = server.client();
    let token = fs::read_to_string(server.data_dir().join("registration.token")).unwrap();

    let challenge = register(&client, "ada", Value::Null).await;
    assert_eq!(challenge.status, 401);
    assert_eq!(challenge.body["flows"], json!([{ "stages": ["m.login.registration_token"] }]));
    let session = &challenge.body["session"];
    let with =
        |token| json!({ "type": "m.login.registration_token", "token": token, "session": session });

    for wrong in [with(""), with("a guess"), json!({ "type": "m.login.dummy" })] {
        register(&client, "ada", wrong).await.refused(401, "M_FORBIDDEN");
    }
    register(&client, "ada", with(token.trim())).await.ok();
}

#[tokio::test]
async fn a_closed_server_registers_only_through_the_shared_secret() {
    const PATH: &str = "/_synapse/admin/v1/register";
    let mut server = Server::new(&World::new());
    server.set("registration.mode", "closed").set("registration.shared_secret", "hush");
    server.start().await;
    let client = server.client();
    let signed = async |secret: &str| {
        let nonce = client.get(PATH).await.text("nonce");
        let mac = Hmac::<sha1::Sha1>::new_from_slice(secret.as_bytes()).unwrap();
        let mac = mac.chain_update(format!("{nonce}\0ada\0{PASSWORD}\0notadmin")).finalize();
        let mac = hex::encode(mac.into_bytes());
        json!({ "nonce": nonce, "username": "ada", "password": PASSWORD, "mac": mac })
    };

    register(&client, "ada", json!({ "type": "m.login.dummy" })).await.refused(403, "M_FORBIDDEN");
    client.post(PATH, signed("a guess").await).await.refused(403, "M_FORBIDDEN");
    let request = signed("hush").await;
    client.post(PATH, request.clone()).await.ok();
    client.post(PATH, request).await.refused(400, "M_UNKNOWN");
    log_in(&client, "ada", PASSWORD).await.ok();
}

#[tokio::test]
async fn guessing_passwords_is_slowed_down() {
    let server = server_with("limits.rate_limits", true).await;
    let client = server.client();

    let guesses = (0..50).map(|_| log_in(&client, "ada", "a guess"));
    let answers = futures_util::future::join_all(guesses).await;

    let limited = answers.into_iter().find(|answer| answer.status != 403).unwrap();
    assert!(limited.headers.contains_key("retry-after"));
    limited.refused(429, "M_LIMIT_EXCEEDED");
}

#[tokio::test]
async fn a_malformed_login_gets_the_specifications_error() {
    let server = World::new().wade().await;
    let cases = [("{", "M_NOT_JSON"), ("{}", "M_BAD_JSON"), (r#"{"type":"magic"}"#, "M_UNKNOWN")];
    for (body, errcode) in cases {
        server.client().request(Method::POST, "/login", body.into()).await.refused(400, errcode);
    }
}

#[tokio::test]
async fn a_profile_is_public_but_only_its_owner_changes_it() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let profile = format!("/profile/{}", ada.id);
    let (name, avatar) = (format!("{profile}/displayname"), format!("{profile}/avatar_url"));
    assert_eq!(bob.get(&profile).await.ok(), json!({ "displayname": "ada" }));

    ada.put(&name, json!({ "displayname": "Ada" })).await.ok();
    ada.put(&avatar, json!({ "avatar_url": "mxc://a/b" })).await.ok();
    ada.put(&name, json!({ "displayname": "a".repeat(257) })).await.refused(400, "M_INVALID_PARAM");
    bob.put(&name, json!({ "displayname": "Fool" })).await.refused(403, "M_FORBIDDEN");

    let seen = server.client().get(&profile).await.ok();
    assert_eq!(seen, json!({ "displayname": "Ada", "avatar_url": "mxc://a/b" }));
    bob.get(&profile.replace("ada", "eve")).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_filter_is_kept_once_and_for_its_owner_alone() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let filters = |user: &User| format!("/user/{}/filter", user.id);
    let filter = json!({ "room": { "timeline": { "limit": 7 } } });

    let id = ada.post(&filters(&ada), filter.clone()).await.text("filter_id");
    assert_eq!(ada.post(&filters(&ada), filter.clone()).await.text("filter_id"), id);

    assert_eq!(ada.get(&format!("{}/{id}", filters(&ada))).await.ok(), filter);
    bob.get(&format!("{}/{id}", filters(&ada))).await.refused(403, "M_FORBIDDEN");
    bob.get(&format!("{}/{id}", filters(&bob))).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn the_capabilities_state_even_what_is_the_default() {
    let server = World::new().wade().await;
    let answer = server.user("ada").await.get("/capabilities").await.ok();
    assert_eq!(answer["capabilities"]["m.change_password"]["enabled"], true);
    let versions = answer["capabilities"]["m.room_versions"]["available"].as_object().unwrap();
    assert!(versions.contains_key("6") && versions.contains_key("12") && versions.len() == 7);
}

#[tokio::test]
async fn a_registration_in_two_steps_makes_the_account_that_the_first_named() {
    let mut server = World::new().wade().await;
    let client = server.client();
    let begin = async |name: &str| {
        let body = json!({ "username": name, "password": PASSWORD, "device_id": "PHONE" });
        let session = client.post("/register", body).await.body["session"].clone();
        json!({ "auth": { "type": "m.login.dummy", "session": session } })
    };
    let (ada, bob) = (begin("ada").await, begin("bob").await);
    assert_eq!(client.post("/register", ada.clone()).await.text("device_id"), "PHONE");
    log_in(&client, "ada", PASSWORD).await.ok();

    // A session that is over, or was forgotten, makes no account with an invented name.
    client.post("/register", ada).await.refused(400, "M_INVALID_PARAM");
    server.crash_and_restart().await;
    client.post("/register", bob).await.refused(400, "M_INVALID_PARAM");
}

#[tokio::test]
async fn registrations_that_are_never_finished_take_little_memory() {
    let server = World::new().wade().await;
    let (client, before) = (server.client(), server.memory_mib());
    let body = json!({ "guest_access_token": "x".repeat(60_000) });
    for _ in 0..1500 {
        assert_eq!(client.post("/register", body.clone()).await.status, 401);
    }
    assert!(server.memory_mib() < before + 45);
}

#[tokio::test]
async fn a_password_is_confirmed_with_the_deprecated_user_field_after_an_empty_attempt() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let phone = ada.on_another_device().await;
    let delete = async |auth: Value| {
        ada.post("/delete_devices", json!({ "devices": [phone.device_id], "auth": auth })).await
    };
    assert_eq!(delete(json!({})).await.status, 401);
    let auth =
        |password| json!({ "type": "m.login.password", "user": ada.id, "password": password });
    assert_eq!(delete(auth("wrong")).await.status, 401);
    delete(auth(PASSWORD)).await.ok();
    phone.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_registration_token_can_be_given_on_the_fallback_page() {
    let mut server = Server::new(&World::new());
    server.set("registration.mode", "token").start().await;
    let client = server.client();
    let begun = client.post("/register", json!({ "username": "ada", "password": PASSWORD })).await;
    let session = begun.body["session"].as_str().unwrap();
    let path = format!(
        "/_matrix/client/v3/auth/m.login.registration_token/fallback/web?session={session}"
    );
    let page = async |method, form: String| {
        let page = client.exchange(method, &path, None, form.into()).await.unwrap();
        String::from_utf8(page.into_body().into()).unwrap()
    };
    let finish = async || client.post("/register", json!({ "auth": { "session": session } })).await;

    assert!(page(Method::GET, String::new()).await.contains("<form"));
    assert!(page(Method::POST, "token=a+guess".into()).await.contains("not valid"));
    assert_eq!(finish().await.status, 401);
    let token = format!("token={}", server.admin_token());
    assert!(page(Method::POST, token).await.contains("onAuthDone"));
    assert!(finish().await.text("user_id").starts_with("@ada:"));
}

#[tokio::test]
async fn a_new_user_joins_the_operators_rooms_though_one_of_them_is_gone() {
    let world = World::new();
    let (hub, mut home) = (world.wade().await, Server::new(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "preset": "public_chat", "room_alias_name": "hall" })).await;
    home.set("registration.join_rooms", ["gone", "hall"].map(|it| format!("#{it}:{}", hub.name())))
        .start()
        .await;

    let bob = home.user("bob").await;

    crate::joining::has_membership(&ada, &room, &bob, "join").await;
    home.logs("could not join a room").await;
}
