//! An import lets nobody in whom Synapse kept out.

use std::{fs, process::Command};

use serde_json::{Value, json};

use super::{on_sqlite, succeeds};
use crate::{
    harness::{Gate, PASSWORD, Server, User, World},
    interop::{installed, synapse::Synapse},
    media::upload,
};

/// A running Wade, imported as if Synapse also had the `other` settings.
async fn imported(world: &World, synapse: &Synapse, gate: &Gate, other: Value) -> Server {
    let (mut wade, more) = (Server::new(world), synapse.folder().join("more.yaml"));
    fs::write(&more, other.to_string()).unwrap();
    let mut import = wade.set("server_name", gate.address()).command("import-synapse");
    succeeds(import.arg(synapse.folder().join("synapse.yaml")).arg(more));
    wade.started().await
}

async fn takes_token_of(server: &Server, user: &User) -> bool {
    server.client().with_token(&user.token).get("/account/whoami").await.status == 200
}

async fn takes_password_of(server: &Server, user: &User) -> bool {
    let login = json!({ "type": "m.login.password", "user": user.id, "password": PASSWORD });
    server.client().post("/login", login).await.status == 200
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn whoever_synapse_kept_out_stays_out() {
    let (world, validity) = (World::new(), json!({ "enabled": true, "period": "6w" }));
    let settings = json!({ "database": on_sqlite(), "account_validity": validity });
    let (mut synapse, gate) = Synapse::start_with(&world, settings).await;
    let new = async |name| User::register(synapse.client(), name).await;
    let (root, ada) = (new("root").await, new("ada").await);
    let outcasts = [new("locked").await, new("gone").await, new("expired").await];
    let [locked, gone, expired] = &outcasts;
    let sql = "UPDATE users SET admin = 1 WHERE name LIKE '@root:%' OR name LIKE '@locked:%'";
    let script = format!(
        "import sqlite3; sqlite3.connect('synapse.db', isolation_level=None).execute({sql:?})"
    );
    let mut python = Command::new(installed("python/bin/python"));
    succeeds(python.current_dir(synapse.folder()).args(["-c", &script]));
    synapse.kill();
    synapse.restart().await;

    for user in [&ada, locked, expired] {
        let pusher = json!({
            "kind": "http", "app_id": "app", "pushkey": user.id, "lang": "en",
            "app_display_name": format!("App of {}", user.id), "device_display_name": "Phone",
            "data": { "url": "https://push.test/_matrix/push/v1/notify" },
        });
        user.post("/pushers/set", pusher).await.ok();
    }
    let admin =
        async |path: String, body| root.post(&format!("/_synapse/admin/v1{path}"), body).await;
    root.put(&format!("/_synapse/admin/v2/users/{}", locked.id), json!({ "locked": true }))
        .await
        .ok();
    let address = json!({ "threepids": [{ "medium": "email", "address": "ada@mail.test" }] });
    root.put(&format!("/_synapse/admin/v2/users/{}", ada.id), address).await.ok();
    admin(format!("/deactivate/{}", gone.id), json!({})).await.ok();
    let expiry = json!({ "user_id": expired.id, "expiration_ts": 1000 });
    admin("/account_validity/validity".into(), expiry).await.ok();
    let puppet = admin(format!("/users/{}/login", ada.id), json!({})).await.text("access_token");
    let file = upload(&ada, "a.txt", "text/plain", b"Forbidden").await;
    admin(format!("/media/quarantine/{file}"), json!({})).await.ok();
    for user in &outcasts {
        assert_ne!(user.get("/joined_rooms").await.status, 200);
    }
    synapse.kill();

    let wade = imported(&world, &synapse, &gate, json!({})).await;
    assert!(takes_token_of(&wade, &ada).await && takes_password_of(&wade, &ada).await);
    for user in &outcasts {
        assert!(!takes_token_of(&wade, user).await, "{}", user.id);
        assert!(!takes_password_of(&wade, user).await, "{}", user.id);
    }
    let with = |token: &str| wade.client().with_token(token);
    with(&puppet).get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    with(&ada.token).get("/_synapse/admin/v2/users").await.refused(403, "M_FORBIDDEN");
    with(&root.token).get("/_synapse/admin/v2/users").await.ok();
    assert_eq!(
        with(&ada.token).get("/account/3pid").await.ok()["threepids"][0]["address"],
        "ada@mail.test"
    );
    let path = format!("/_matrix/client/v1/media/download/{file}");
    with(&ada.token).get(&path).await.refused(404, "M_NOT_FOUND");
    let has_pusher = |user: &User| wade.stored_text().contains(&format!("App of {}", user.id));
    for user in [locked, expired] {
        // A lock silences the pusher, and keeps it for afterwards.
        with(&user.token).get("/_synapse/admin/v2/users").await.refused(401, "M_USER_LOCKED");
    }
    assert_eq!([&ada, locked, expired].map(has_pusher), [true; 3]);

    // The database still has the passwords and the tokens from before each of these was set.
    for (other, has_sessions) in [
        (json!({ "password_config": { "enabled": false } }), true),
        (json!({ "password_config": { "enabled": "only_for_reauth" } }), true),
        (json!({ "password_config": { "localdb_enabled": false } }), true),
        (json!({ "matrix_authentication_service": { "enabled": true } }), false),
    ] {
        let wade = imported(&world, &synapse, &gate, other.clone()).await;
        assert_eq!(takes_token_of(&wade, &ada).await, has_sessions, "{other}");
        assert!(!takes_password_of(&wade, &ada).await, "{other}");
    }
}
