//! State events that were replaced by one which the timeline may not have.

use serde_json::json;

use super::follower::Follower;
use crate::harness::{User, World, texts};

/// The next sync must add up to the state, and have `event` in its timeline or before it.
async fn assert_can_reach(follower: &mut Follower, user: &User, room: &str, event: &str) {
    let entry = follower.sync().await;
    follower.assert_agrees_with_server().await;
    let from = entry["timeline"]["prev_batch"].as_str().unwrap();
    let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=100&from={from}")).await.ok();
    let all = [&page["chunk"], &entry["timeline"]["events"]].map(|it| texts(it, "/event_id"));
    assert_eq!(all.concat().iter().filter(|it| *it == event).count(), 1);
}

#[tokio::test]
async fn a_state_event_whose_successor_is_filtered_out_leaves_no_hole() {
    let server = World::new().wade().await;
    let (bot, bob) = (server.user("bot").await, server.user("bob").await);
    let (room, cat) = (bot.create_public_room().await, server.user("cat").await);
    bob.join(&room, server.name()).await;
    let mut follower = Follower::eager(&bot, &room);
    follower.filter["timeline"]["not_senders"] = json!([bot.id]);
    follower.sync().await;
    cat.join(&room, server.name()).await;
    let join = &bot.state(&room).await[&("m.room.member".into(), cat.id.clone())];
    let spam = cat.say(&room, "Spam").await;
    bot.act(&room, "kick", &cat).await.ok();

    assert_can_reach(&mut follower, &bot, &room, join).await;
    assert!(follower.shown.contains(&spam));
}

#[tokio::test]
async fn a_scroll_after_a_filtered_sync_repeats_nothing_that_came_before_a_replaced_state_event() {
    let server = World::new().wade().await;
    let (bot, bob) = (server.user("bot").await, server.user("bob").await);
    let (room, cat) = (bot.create_public_room().await, server.user("cat").await);
    bob.join(&room, server.name()).await;
    let mut follower = Follower::eager(&bot, &room);
    follower.filter["timeline"]["not_senders"] = json!([bot.id]);
    follower.sync().await;
    let command = bob.say(&room, "Hello").await;
    cat.join(&room, server.name()).await;
    let spam = cat.say(&room, "Spam").await;
    bot.act(&room, "kick", &cat).await.ok();

    assert_can_reach(&mut follower, &bot, &room, &command).await;
    assert!(follower.shown.contains(&command) && follower.shown.contains(&spam));
}

#[tokio::test]
async fn a_state_event_whose_successor_may_not_be_read_leaves_no_hole() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (room, joined) =
        (ada.create_public_room().await, json!({ "history_visibility": "joined" }));
    ada.set_state(&room, "m.room.history_visibility", joined).await;
    bob.join(&room, server.name()).await;
    let mut follower = Follower::eager(&bob, &room);
    follower.sync().await;
    ada.say(&room, "When shall we meet?").await;
    let topic = ada.set_topic(&room, "Saturday").await;
    bob.leave(&room).await;
    ada.set_topic(&room, "Sunday").await;
    bob.join(&room, server.name()).await;

    assert_can_reach(&mut follower, &bob, &room, &topic).await;
}
