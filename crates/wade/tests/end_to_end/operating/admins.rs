//! How somebody becomes an admin, and what only admins may do.

use std::fs;

use futures_util::future::join_all;
use serde_json::json;

use crate::harness::{Server, User, World};

const VERSION: &str = "/_synapse/admin/v1/server_version";

async fn invitation_only() -> Server {
    let mut server = Server::new(&World::new());
    server.set("registration.mode", "token").set("registration.token", "for-friends");
    server.started().await
}

#[tokio::test]
async fn only_an_admin_is_answered() {
    let server = invitation_only().await;
    let (ada, client) = (server.admin("ada").await, server.client());
    let bob =
        User::from_login(&client, User::register_by_token(&client, "bob", "for-friends").await);

    assert!(ada.get(VERSION).await.text("server_version").starts_with("Wade"));
    bob.get(VERSION).await.refused(403, "M_FORBIDDEN");
    client.get(VERSION).await.refused(401, "M_MISSING_TOKEN");
    ada.post("/logout", json!({})).await.ok();
    ada.get(VERSION).await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn the_admin_token_makes_one_admin_and_deleting_its_file_gets_another() {
    let mut server = invitation_only().await;
    let (client, token) = (server.client(), server.admin_token());
    let rivals = ["ada", "bob", "cy", "dee"].map(|it| User::register_by_token(&client, it, &token));
    assert_eq!(join_all(rivals).await.iter().filter(|answer| answer.status == 200).count(), 1);

    server.crash_and_restart().await;
    User::register_by_token(&client, "eve", &token).await.refused(401, "M_FORBIDDEN");

    fs::remove_file(server.data_dir().join("admin.token")).unwrap();
    server.crash_and_restart().await;
    server.admin("flo").await.get(VERSION).await.ok();
}
