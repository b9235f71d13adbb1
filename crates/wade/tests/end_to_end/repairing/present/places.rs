//! The rows of a long gap follow the present in the log, and precede it in history (ruling 38).

use std::sync::atomic::Ordering;

use serde_json::json;
use wade_http::SLIDING_SYNC_PATH;

use super::{FILLING, Scene, with};
use crate::{
    harness::{escape, eventually, texts},
    push::{
        pushers::{Gateway, set_pusher},
        unread,
    },
};

impl Scene {
    async fn mention_bob(&self, text: &str) -> String {
        let mention = json!({ "body": text, "m.mentions": { "user_ids": [self.bob.id] } });
        self.hub.user.send(&self.room, "m.room.message", mention).await
    }

    async fn bob_reads(&self, event: &str) {
        self.bob.reads(&self.room, "m.read", &escape(event), json!({})).await.ok();
    }

    async fn assert_counts_outlast_a_restart(&mut self, expected: [u64; 2]) {
        assert_eq!(unread(&self.bob, &self.room).await, expected);
        self.home.server.crash_and_restart().await;
        assert_eq!(unread(&self.bob, &self.room).await, expected);
    }
}

#[tokio::test]
async fn a_room_that_is_quiet_after_a_long_gap_has_its_last_messages_in_each_timeline() {
    let mut scene = Scene::new().await;
    let since = scene.bob.token_now().await;
    let said = [scene.night().await, scene.say_many("Later", 80).await].concat();
    scene.home.server.start().await;
    scene.ada_hears("Good morning").await;

    scene.let_the_gap_fill();

    scene.ends_with(&with(said, &["Good morning"])).await;
    let Scene { room, bob, .. } = &scene;
    let wish = json!({ "room_subscriptions": { room: { "timeline_limit": 5 } } });
    let timelines = [
        bob.sync(Some(&since)).await["rooms"]["join"][room]["timeline"]["events"].take(),
        bob.sync(None).await["rooms"]["join"][room]["timeline"]["events"].take(),
        bob.post(SLIDING_SYNC_PATH, wish).await.ok()["rooms"][room]["timeline"].take(),
    ];
    for timeline in timelines {
        assert_eq!(texts(&timeline, "/content/body").pop().as_deref(), Some("Good morning"));
    }
}

#[tokio::test]
async fn a_receipt_within_a_gap_reads_just_what_precedes_it_and_never_moves_back() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    let (first, second) = (scene.mention_bob("First").await, scene.mention_bob("Second").await);
    let later = scene.say_many("Later", 40).await;
    let newest = scene.mention_bob("Newest").await;
    scene.home.server.start().await;
    scene.bob.sees(&scene.room, &newest).await;
    scene.let_the_gap_fill();
    scene.ends_with(&[with(missed, &["First", "Second"]), with(later, &["Newest"])].concat()).await;
    assert_eq!(unread(&scene.bob, &scene.room).await, [74, 3]);

    for (event, counts) in [(&first, [42, 2]), (&second, [41, 1]), (&first, [41, 1])] {
        scene.bob_reads(event).await;
        assert_eq!(unread(&scene.bob, &scene.room).await, counts);
    }

    scene.assert_counts_outlast_a_restart([41, 1]).await;
    scene.bob_reads(&newest).await;
    scene.assert_counts_outlast_a_restart([0, 0]).await;
}

#[tokio::test]
async fn whoever_reads_or_answers_the_present_has_read_the_gap_but_for_its_mentions() {
    for answers in [false, true] {
        let mut scene = Scene::new().await;
        let missed = scene.night().await;
        scene.mention_bob("Look").await;
        let later = scene.say_many("Later", 30).await;
        scene.home.server.start().await;
        let morning = scene.ada_hears("Good morning").await;
        match answers {
            true => drop(scene.bob.send(&scene.room, "m.sticker", json!({})).await),
            false => scene.bob_reads(&morning).await,
        }
        scene.ada_hears("Breakfast").await;
        assert_eq!(unread(&scene.bob, &scene.room).await, [1, 0]);

        scene.let_the_gap_fill();

        let said = [with(missed, &["Look"]), with(later, &["Good morning", "Breakfast"])];
        scene.ends_with(&said.concat()).await;
        scene.assert_counts_outlast_a_restart([2, 1]).await;
    }
}

#[tokio::test]
async fn a_mention_that_was_shown_ahead_counts_no_more_once_it_is_redacted() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    let mention = scene.mention_bob("Look").await;
    scene.home.server.start().await;
    scene.bob.sees(&scene.room, &mention).await;
    scene.let_the_gap_fill();
    scene.ends_with(&with(missed, &["Look"])).await;
    let Scene { hub, room, bob, .. } = &scene;
    assert_eq!(unread(bob, room).await, [32, 1]);

    let path = format!("/rooms/{room}/redact/{}/1", escape(&mention));
    let redaction = hub.user.put(&path, json!({})).await.ok();

    bob.sees(room, redaction["event_id"].as_str().unwrap()).await;
    assert_eq!(unread(bob, room).await, [31, 0]);
}

#[tokio::test]
async fn a_phone_that_was_out_of_reach_is_told_of_the_newest_mention_after_a_long_gap() {
    let (mut scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    gateway.is_down.store(true, Ordering::SeqCst);
    set_pusher(&scene.bob, "phone", json!({ "url": gateway.url })).await.ok();
    let mut said = scene.night().await;
    for number in 0..50 {
        said.push(format!("Old {number}"));
        scene.mention_bob(&said[said.len() - 1]).await;
    }
    let newest = scene.mention_bob("Newest").await;
    scene.home.server.start().await;
    scene.bob.sees(&scene.room, &newest).await;
    scene.let_the_gap_fill();
    scene.ends_with(&with(said, &["Newest"])).await;

    // That ends the pusher's back-off.
    scene.home.server.stop().await;
    gateway.is_down.store(false, Ordering::SeqCst);
    scene.home.server.start().await;

    for number in 31..50 {
        assert_eq!(gateway.taken().await["content"]["body"], format!("Old {number}"));
    }
    assert_eq!(gateway.taken().await["event_id"], newest);
}

#[tokio::test]
async fn a_pull_that_fails_leaves_the_gap_to_the_standard_routes() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    scene.hub.user.set_state(&scene.room, "m.room.topic", json!({ "topic": "Awake" })).await;
    let Scene { hub, deputy, home, .. } = &scene;
    for witness in [hub, deputy] {
        home.gate.shut_out(witness.name());
        witness.gate.answer_some(|request| request.contains(".missed/").then_some((502, "")));
    }
    scene.home.server.start().await;
    scene.ada_hears("Good morning").await;

    for witness in [&scene.hub, &scene.deputy] {
        FILLING.iter().for_each(|request| witness.gate.stop_holding(request));
    }

    // A witness that falls silent is left anyway.
    let path = format!("/rooms/{}/state/m.room.topic/", scene.room);
    let has_the_topic = async || {
        scene.hub.user.say(&scene.room, "Still here").await;
        (scene.bob.get(&path).await.body["topic"] == "Awake").then_some(())
    };
    eventually("the gap's topic counts", has_the_topic).await;
    let is_whole = async || {
        scene.bob.history(&scene.room).await.get(1..=missed.len()).filter(|it| *it == missed)?;
        Some(())
    };
    eventually("the gap is in its place", is_whole).await;
}
