//! Locking, exempting and erasing accounts.

use serde_json::json;

use super::{admin, log_in, wade};
use crate::harness::{PASSWORD, Server, World};

#[tokio::test]
async fn a_locked_user_can_only_log_out_and_has_their_session_back_once_it_is_lifted() {
    let mut server = World::new().wade().await;
    let (root, ada) = (admin(&server, "root").await, server.user("ada").await);
    let phone = ada.on_another_device().await;
    let lock = |user: &str| format!("/_matrix/client/v1/admin/lock/{user}");

    root.put(&lock(&root.id), json!({ "locked": true })).await.refused(403, "M_FORBIDDEN");
    root.put(&lock(&ada.id), json!({ "locked": "yes" })).await.refused(400, "M_BAD_JSON");
    root.put(&lock(&ada.id), json!({ "locked": true })).await.ok();

    assert_eq!(ada.get("/sync").await.refused(401, "M_USER_LOCKED")["soft_logout"], true);
    server.crash_and_restart().await;
    assert_eq!(root.get(&lock(&ada.id)).await.ok(), json!({ "locked": true }));
    log_in(&server, "ada", PASSWORD).await.refused(401, "M_USER_LOCKED");
    phone.post("/logout", json!({})).await.ok();
    wade(&server, "users unlock ada").await;
    ada.get("/sync").await.ok();
    wade(&server, "users lock root").await;
    root.get("/_synapse/admin/v3/users").await.refused(401, "M_USER_LOCKED");
}

#[tokio::test]
async fn an_exempt_user_is_held_to_no_rate_until_that_ends() {
    let mut server = Server::new(&World::new());
    server.set("limits.rate_limits", true).start().await;
    let bot = server.user("bot").await;
    let crowd = Vec::from_iter((0..100).map(|nth| format!("@u{nth}:{}", server.name())));
    let invite_all = || bot.post("/createRoom", json!({ "invite": crowd }));
    invite_all().await.ok();
    invite_all().await.refused(429, "M_LIMIT_EXCEEDED");

    wade(&server, "users exempt bot").await;
    let room = invite_all().await.text("room_id");
    futures_util::future::join_all((0..200).map(|_| bot.say(&room, "Beep"))).await;

    wade(&server, "users unexempt bot").await;
    invite_all().await.refused(429, "M_LIMIT_EXCEEDED");
}

#[tokio::test]
async fn an_erased_users_messages_and_name_are_shown_only_to_those_who_were_there() {
    let world = World::new();
    let (mut home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, cy, dan) =
        tokio::join!(home.user("ada"), home.user("bob"), home.user("cy"), away.user("dan"));
    let room = bob.create_public_room().await;
    ada.put(&format!("/profile/{}/displayname", ada.id), json!({ "displayname": "Lovelace" }))
        .await
        .ok();
    ada.join(&room, home.name()).await;
    ada.say(&room, "Forget me").await;
    bob.say(&room, "Never").await;

    let auth = json!({ "type": "m.login.password", "user": ada.id, "password": PASSWORD });
    ada.post("/account/deactivate", json!({ "auth": auth, "erase": true })).await.ok();

    cy.join(&room, home.name()).await;
    assert_eq!(cy.history(&room).await, ["Never"]);
    assert!(!cy.sync(None).await.to_string().contains("Lovelace"));
    home.crash_and_restart().await;
    dan.join(&room, home.name()).await;
    assert_eq!(dan.history(&room).await, ["Never"]);
    assert_eq!(bob.history(&room).await, ["Forget me", "Never"]);
}
