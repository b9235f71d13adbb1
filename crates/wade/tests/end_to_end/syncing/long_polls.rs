//! A long poll's answer has all that followed its token, however often the server has looked in vain.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use super::sliding::Slider;
use crate::harness::{World, texts};

/// Lets a waiting poll look, and find nothing to say. A server that takes longer gives the same answer.
async fn let_it_look() {
    sleep(Duration::from_millis(500)).await;
}

#[tokio::test]
async fn a_room_that_changes_outside_the_window_and_slides_in_during_one_poll_loses_nothing() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (room, second) = (ada.create_public_room().await, ada.create_public_room().await);
    ada.create_public_room().await;
    let mut slider = Slider::new(&ada, 3);
    slider.now().await;
    slider.body["lists"]["all"]["ranges"] = json!([[1, 1]]);

    let changes = async {
        let_it_look().await;
        ada.say(&room, "It is cancelled").await;
        ada.set_topic(&room, "No meeting").await;
        let_it_look().await;
        ada.say(&second, "Hello").await;
        let_it_look().await;
        // A server that had skipped the room would now give only this.
        ada.say(&room, "See you").await;
        ada.say(&second, "Hello again").await;
    };
    let (entry, ()) = tokio::join!(slider.until(&room, |_| true), changes);

    assert_eq!(texts(&entry["timeline"], "/content/body")[0], "It is cancelled");
    assert_eq!(texts(&entry["timeline"], "/content/topic"), ["No meeting"]);
}

#[tokio::test]
async fn a_receipt_in_a_room_that_was_just_closed_comes_when_the_room_slides_in() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    let said = ada.say(&room, "Hello").await;
    ada.create_public_room().await;
    let mut slider = Slider::new(&ada, 1);
    slider.body["extensions"] = json!({ "receipts": { "enabled": true } });
    slider.body["room_subscriptions"] = json!({ &room: { "timeline_limit": 5 } });
    slider.now().await;
    slider.body["room_subscriptions"] = json!({});

    let changes = async {
        bob.reads(&room, "m.read", &said, json!({})).await.ok();
        let_it_look().await;
        ada.say(&room, "Up you come").await;
    };
    let (answer, ()) = tokio::join!(slider.wait(), changes);

    let receipts = &answer["extensions"]["receipts"]["rooms"][&room]["content"];
    assert!(receipts[&said]["m.read"].get(&bob.id).is_some(), "{answer}");
}
