//! The status page, in a real browser. Screenshots go to `target/tmp`.

use serde_json::json;

use super::person::{Library, Person};
use crate::{
    harness::{Server, User, World},
    media::upload,
};

async fn read(person: &mut Person, selector: &str, text: &str) -> String {
    let shown = person.does("read", json!({ "selector": selector, "text": text })).await;
    shown.as_str().unwrap().to_owned()
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn an_admin_watches_a_room_turn_full_and_a_peer_fail_and_a_user_sees_nothing() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("registration.mode", "token").set("registration.token", "for-friends");
    let ((mut hub, gate, room), home) = tokio::join!(world.hub_of_a_large_room(), home.started());
    let (ada, client) = (home.admin("ada").await, home.client());
    let hostile = "<img src=x onerror=alert(1)>";
    ada.create_room(json!({ "name": hostile })).await;
    let mut page = Person::log_in(&world, ada.clone(), "ada", Library::StatusPage).await;
    read(&mut page, "#rooms", hostile).await;

    gate.hold("/state");
    ada.join(&room, hub.name()).await;
    ada.say(&room, "Hello").await;
    let waiting = format!("Waiting for {} to send the state", hub.name());
    assert!(read(&mut page, "#rooms", &waiting).await.contains("partial"));
    read(&mut page, "#peers", "answered").await;
    page.screenshot("status-partial.png").await;

    gate.release();
    read(&mut page, "#rooms tr:first-child .badge", "full").await;
    hub.kill();
    ada.say(&room, "Anybody there?").await;
    read(&mut page, "#peers", "failing for").await;
    read(&mut page, "#peers .detail", "ago: ").await;
    page.does("click", json!({ "selector": "#rooms a" })).await;
    read(&mut page, "#comparison-summary", "1 of 1 asked, 0 level").await;
    read(&mut page, "#compared", hub.name()).await;
    read(&mut page, "#disk", "Open Hardware").await;
    read(&mut page, "#plots", "peak").await;
    page.screenshot("status-full.png").await;
    assert_eq!(page.does("errors", json!({})).await, json!([]));

    page.does("click", json!({ "selector": "#log-out" })).await;
    read(&mut page, "#login", "Log in").await;
    assert_eq!(ada.get("/devices").await.ok()["devices"].as_array().unwrap().len(), 1);

    let bob =
        User::from_login(&client, User::register_by_token(&client, "bob", "for-friends").await);
    let mut page = Person::log_in(&world, bob, "bob", Library::StatusPage).await;
    assert!(!read(&mut page, "body", "not an admin").await.contains("Open Hardware"));
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn the_page_fits_a_phone_and_looks_logged_out_only_once_it_is() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("registration.mode", "token").start().await;
    let ada = home.admin("ada").await;
    let nameless = ada.create_room(json!({})).await;
    upload(&ada, "plan.txt", "text/plain", &[b'x'; 42_000]).await;
    let mut page = Person::log_in(&world, ada.clone(), "ada", Library::StatusPage).await;
    read(&mut page, "#disk", &nameless).await;
    assert_eq!(page.does("narrow", json!({ "width": 360 })).await, 360);
    read(&mut page, "#disk-summary", "42 kB in media").await;

    home.kill();
    page.does("press", json!({ "selector": "#log-out" })).await;

    read(&mut page, "header", "You are still logged in").await;
    page.screenshot("status-phone.png").await;
    home.start().await;
    read(&mut page, "#rooms", &nameless).await;
    page.does("press", json!({ "selector": "#log-out" })).await;
    read(&mut page, "#login", "Log in").await;
    assert_eq!(ada.get("/devices").await.ok()["devices"].as_array().unwrap().len(), 1);
}
