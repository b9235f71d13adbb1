//! matrix-sdk for Rust, which Element X is made of, over sliding sync.

use serde_json::json;

use super::person::{Library, Person};
use crate::harness::World;

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn the_rust_sdk_joins_a_remote_room_and_speaks_before_its_state_is_here() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, cat) = (hub.user("ada").await, hub.user("cat").await);
    let options = json!({ "preset": "public_chat", "name": "Weir", "room_alias_name": "weir" });
    let room = &ada.create_room(options).await;
    cat.join(room, hub.name()).await;
    ada.say(room, "Old news").await;

    gate.hold("/state");
    let mut bob = Person::new(&world, newcomer.client(), "bob", Library::RustSdk).await;
    bob.joins(&format!("#weir:{}", hub.name())).await;
    bob.sees(room, "the name", |view| view.name.as_deref() == Some("Weir")).await;
    let hello = bob.says(room, "Hello").await;
    ada.sees(room, hello.as_str().unwrap()).await;
    cat.say(room, "Hello yourself").await;
    bob.reads(room, "Hello yourself").await;
    let entry = &bob.account.sync(None).await["rooms"]["join"][room];
    assert_eq!(entry["org.riverbendcommons.partial_state"], true);
    assert_eq!(bob.view(room).await.joined_count, 0, "a partial state gives no count");

    gate.release();
    bob.sees(room, "all three members", |view| view.joined_count == 3).await;
    bob.does("scroll_back", json!({ "room": room })).await;
    let all = ["Old news", "Hello", "Hello yourself"].map(|text| Some(text.to_owned()));
    bob.sees(room, "each message once, in order", |view| view.messages == all).await;
    ada.act(room, "kick", &bob.account).await.ok();
    bob.becomes(room, "leave").await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn two_users_of_the_rust_sdk_chat_encrypted_across_servers_and_a_restart() {
    let world = World::new();
    let (one, mut other) = tokio::join!(world.wade(), world.wade());
    let (mut ada, mut bob) = tokio::join!(
        Person::new(&world, one.client(), "ada", Library::RustSdk),
        Person::new(&world, other.client(), "bob", Library::RustSdk),
    );
    let room = ada.does("start_direct_chat", json!({ "user": bob.id() })).await;
    let room = room.as_str().unwrap();
    bob.becomes(room, "invite").await;
    bob.joins(room).await;
    for person in [&mut ada, &mut bob] {
        person.sees(room, "both members", |view| view.joined_count == 2).await;
    }

    let secret = ada.says(room, "The weir opens at six").await;
    bob.reads(room, "The weir opens at six").await;
    let stored = bob.account.event(room, secret.as_str().unwrap()).await.ok();
    assert_eq!(stored["type"], "m.room.encrypted");
    other.crash_and_restart().await;
    bob.says(room, "I will bring waders").await;
    ada.reads(room, "I will bring waders").await;
    ada.says(room, "Good").await;
    bob.reads(room, "Good").await;
    assert_eq!(bob.view(room).await.messages.len(), 3);
}
