//! Hydrogen, a whole client, in a real browser. Screenshots go to `target/tmp`.

use serde_json::json;

use super::{
    encryption::{assert_only_ciphertext, encrypted_room},
    person::{Library, Person},
};
use crate::{
    harness::{World, escape, texts},
    joining::is_partial,
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn hydrogen_joins_a_large_room_and_chats_before_its_state_has_come() {
    let world = World::new();
    let ((hub, gate, room), home) = tokio::join!(world.hub_of_a_large_room(), world.wade());
    let (ada, mut bob) =
        tokio::join!(hub.user("ada"), Person::new(&world, home.client(), "bob", Library::Hydrogen));
    ada.join(&room, hub.name()).await;
    let alias = format!("#workshop:{}", hub.name());
    ada.put(&format!("/directory/room/{}", escape(&alias)), json!({ "room_id": room })).await.ok();
    gate.hold("/state");

    bob.joins(&alias).await;
    let greeting = "Hello! I have just joined from my own small server.";
    bob.says(&room, greeting).await;
    ada.sync_until("Ada reads it", |sync| sync.to_string().contains(greeting).then_some(())).await;
    let answer = "Welcome, Bob. Has your server fetched the member list yet?";
    ada.say(&room, answer).await;
    bob.reads(&room, answer).await;
    let reply = "Not yet. It is still on its way, and we can talk meanwhile.";
    bob.says(&room, reply).await;
    bob.reads(&room, reply).await;
    assert!(is_partial(&bob.account, &room).await);
    bob.screenshot("hydrogen.png").await;

    gate.release();
    assert!(bob.account.state(&room).await.len() > 1000);
    ada.say(&room, "Still there?").await;
    bob.reads(&room, "Still there?").await;
    // The generated members name avatars that were never uploaded.
    let mut refusals = texts(&bob.does("refusals", json!({})).await, "");
    refusals.retain(|refusal| !(refusal.starts_with("404") && refusal.contains("/thumbnail/")));
    assert_eq!(refusals, [""; 0]);
}

/// Ruling 7: reading starts at once, and sending waits for the member list.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn hydrogen_chats_in_an_encrypted_room_that_it_joined_with_partial_state() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let (mut ada, mut bob) = tokio::join!(
        Person::new(&world, hub.client(), "ada", Library::JsSdkWithEncryption),
        Person::new(&world, home.client(), "bob", Library::Hydrogen),
    );
    let room = encrypted_room(&mut ada).await;
    gate.hold("/state");

    bob.joins(&format!("#vault:{}", hub.name())).await;
    ada.knows_devices(bob.id(), 1).await;
    ada.says(&room, "Only the two of us can read this.").await;
    bob.reads(&room, "Only the two of us can read this.").await;
    assert!(is_partial(&bob.account, &room).await);
    bob.says(&room, "And this.").await;
    gate.release();
    ada.reads(&room, "And this.").await;
    bob.reads(&room, "And this.").await;
    bob.screenshot("hydrogen-encrypted.png").await;

    assert_only_ciphertext(&bob.account, &room, 2).await;
    assert_eq!(bob.does("refusals", json!({})).await, json!([]));
}
