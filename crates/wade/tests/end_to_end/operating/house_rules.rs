//! What the operator asks of passwords, and whom strangers can contact.

use serde_json::json;

use crate::harness::{PASSWORD, Server, User, World};

#[tokio::test]
async fn a_short_password_is_refused_wherever_one_is_set_and_spends_no_token() {
    let mut server = Server::new(&World::new());
    server
        .set("registration.min_password_length", 8)
        .set("registration.mode", "token")
        .start()
        .await;
    let (client, short) = (server.client(), "äöüäöüä");
    let auth = json!({ "type": "m.login.registration_token", "token": server.admin_token() });
    for auth in [json!(null), auth] {
        let body = json!({ "username": "ada", "password": short, "auth": auth });
        client.post("/register", body).await.refused(400, "M_WEAK_PASSWORD");
    }
    let ada = server.admin("ada").await;

    let identifier = json!({ "type": "m.id.user", "user": "ada" });
    let auth =
        json!({ "type": "m.login.password", "identifier": identifier, "password": PASSWORD });
    let change = json!({ "new_password": short, "auth": auth });
    ada.post("/account/password", change.clone()).await.refused(400, "M_WEAK_PASSWORD");
    let reset = format!("/_synapse/admin/v1/reset_password/{}", ada.id);
    ada.post(&reset, change).await.refused(400, "M_WEAK_PASSWORD");
    let change = json!({ "password": short, "displayname": "Changed" });
    ada.put(&format!("/_synapse/admin/v2/users/{}", ada.id), change)
        .await
        .refused(400, "M_WEAK_PASSWORD");
    assert_eq!(ada.get(&format!("/profile/{}", ada.id)).await.text("displayname"), "ada");
    User::log_in(&client, "ada").await;

    server.set("registration.min_password_length", 40).crash_and_restart().await;
    assert!(server.command("users").args(["create", "bob"]).output().unwrap().status.success());
}

#[tokio::test]
async fn the_contact_for_abuse_is_published_once_it_is_set() {
    const PATH: &str = "/.well-known/matrix/support";
    let mut server = World::new().wade().await;
    server.client().get(PATH).await.refused(404, "M_NOT_FOUND");
    server.kill();
    let complaint =
        server.set("support.email", "mailto:abuse@example.org").refuses_to_start().await;
    assert!(complaint.contains("support.email"), "{complaint}");

    server
        .set("support.email", "abuse@example.org")
        .set("support.page", "https://example.org/#help");
    server.start().await;

    let contact = json!({ "role": "m.role.admin", "email_address": "abuse@example.org" });
    let document = json!({ "contacts": [contact], "support_page": "https://example.org/#help" });
    assert_eq!(server.client().get(PATH).await.ok(), document);
}
