//! Single sign-on from Hydrogen in Chromium, at `oidc-provider`, a certified OpenID provider.

use std::{path::Path, process::Command};

use serde_json::json;

use super::{
    installed,
    person::{Library, Person},
};
use crate::harness::{Port, Process, Server, World, escape, eventually};

/// Starts the provider, and makes it known to `server` twice, so that there is a choice.
async fn start_provider(world: &World, server: &mut Server) -> (Process, Port) {
    let (port, url) = (Port::reserve(), format!("http://{}", server.client().address()));
    // Another site than the server's, so the browser applies its rules for cookies between sites.
    let issuer = format!("http://localhost:{}", port.address().port());
    let entry = |id, name| json!({ "id": id, "name": name, "issuer": issuer, "client_id": "wade", "client_secret": "hush +/%" });
    server.set("login.providers", [entry("oidc", "Riverbend ID"), entry("oidc-school", "School")]);
    server.set("client.public_url", &url);

    let mut command = Command::new("node");
    command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/interop/provider/provider.cjs"));
    command.args([issuer, format!("{url}/_wade/sso/callback/oidc"), "hush +/%".into()]);
    command.env("NODE_PATH", installed("openid/provider/node_modules"));
    let process = Process::spawn(command, &world.folder("provider").join("provider.log"));
    let is_listening = async || tokio::net::TcpStream::connect(port.address()).await.ok();
    eventually("the provider listens", is_listening).await;
    (process, port)
}

async fn clicks(person: &mut Person, selector: &str, screenshot: &str) {
    person.does("wait_for", json!({ "selector": selector })).await;
    person.screenshot(&format!("sso-{screenshot}.png")).await;
    person.does("click", json!({ "selector": selector })).await;
}

async fn logs_in_at_provider(person: &mut Person) {
    person.does("fill", json!({ "selector": "[name=login]", "text": "4711" })).await;
    person.does("fill", json!({ "selector": "[name=password]", "text": "any" })).await;
    clicks(person, "button::-p-text(Sign-in)", "provider").await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn hydrogen_logs_in_at_a_real_provider_and_its_user_confirms_a_logout_there() {
    let world = World::new();
    let mut server = Server::new(&world);
    let _provider = start_provider(&world, &mut server).await;
    server.start().await;
    let (client, ada) = (server.client(), server.user("ada").await);
    let (room, alias) = (ada.create_public_room().await, format!("#workshop:{}", server.name()));
    ada.put(&format!("/directory/room/{}", escape(&alias)), json!({ "room_id": room })).await.ok();
    let url = format!("http://{}", client.address());

    // Bob has no account yet, so Ada's stands in for the questions that are put to the server.
    let mut bob = Person::open_app(&world, ada.clone(), "bob", Library::Hydrogen);
    bob.does("choose_server", json!({ "url": url })).await;
    clicks(&mut bob, ".StartSSOLoginView_button", "client").await;
    clicks(&mut bob, "a::-p-text(Riverbend ID)", "choice").await;
    logs_in_at_provider(&mut bob).await;
    clicks(&mut bob, "button::-p-text(Continue)", "consent").await;
    clicks(&mut bob, "a[href*=loginToken]", "confirmation").await;
    bob.does("wait_for", json!({ "selector": ".LeftPanel" })).await;

    let bobs_id = format!("@bob:{}", server.name());
    bob.joins(&alias).await;
    let greeting = "Hello! I came in without a password.";
    bob.says(&room, greeting).await;
    bob.reads(&room, greeting).await;
    bob.screenshot("sso-room.png").await;
    let member = ada.content(&room, &format!("m.room.member/{bobs_id}")).await;
    assert_eq!(member.text("displayname"), "Bob Waterman");

    // Hydrogen cannot delete devices, so the test does with its session what Element would.
    let session = bob.does("session", json!({})).await;
    let device = client.with_token(session["accessToken"].as_str().unwrap());
    let delete = async |auth| {
        device
            .post("/delete_devices", json!({ "devices": [session["deviceId"]], "auth": auth }))
            .await
    };
    let challenge = delete(json!(null)).await.body;
    let id = challenge["session"].as_str().unwrap();
    let fallback = format!("{url}/_matrix/client/v3/auth/m.login.sso/fallback/web?session={id}");
    bob.does("open_popup", json!({ "url": fallback })).await;
    clicks(&mut bob, "a::-p-text(Riverbend ID)", "action").await;
    logs_in_at_provider(&mut bob).await;
    assert_eq!(bob.does("message_from_popup", json!({})).await, "authDone");
    bob.screenshot("sso-done.png").await;
    delete(json!({ "session": id })).await.ok();
    device.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");

    // An admin without a password opens the status page.
    let (operator, admin) = (client.with_token(&server.operator_token()), json!({ "admin": true }));
    operator.put(&format!("/_synapse/admin/v2/users/{bobs_id}"), admin).await.ok();
    bob.does("visit", json!({ "url": format!("{url}/_wade/status") })).await;
    clicks(&mut bob, "#sso:not([hidden])", "status-page").await;
    clicks(&mut bob, "a::-p-text(Riverbend ID)", "choice").await;
    clicks(&mut bob, "a[href*=loginToken]", "status-confirmation").await;
    bob.does("wait_for", json!({ "selector": "main:not([hidden]) #plots *" })).await;
}
