//! After a restart, users wait to learn whether their server has lost anything, and for no more.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::{
    harness::{Speaks, World},
    joining::{converge, public_room},
};

#[tokio::test]
async fn a_send_does_not_wait_for_a_backlog_in_which_nothing_is_ours() {
    let world = World::new();
    let ((hub, gate), (mut home, homes_gate)) =
        tokio::join!(world.gated(Speaks::Wade), world.gated(Speaks::Wade));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    home.kill();
    let missed = ada.say(&room, "Where is Bob?").await;
    homes_gate.hold("/send/");
    ["missed", "/event/", "/get_missing_events/"].into_iter().for_each(|path| gate.hold(path));
    home.start().await;

    ada.sees(&room, &bob.say(&room, "I am back").await).await;

    // Had it waited until its requests failed, it would say that no peer confirmed its heads.
    home.logs("a peer has confirmed our heads").await;
    bob.say(&room, "What have I missed?").await;
    assert!(!home.log().contains("caught up"));
    [&gate, &homes_gate].into_iter().for_each(|gate| gate.release());
    bob.sees(&room, &missed).await;
    home.logs("caught up").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: one silent peer holds up the first send after a start")]
async fn a_send_does_not_wait_for_a_silent_peer() {
    let world = World::new();
    let (hub, (far, gate), mut home) = tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), far.user("cleo"));
    for user in [&cleo, &bob] {
        user.join(&room, hub.name()).await;
    }
    converge(&bob, &ada, &room).await;
    gate.hold("/");

    let began = Instant::now();
    home.crash_and_restart().await;
    bob.say(&room, "I am back").await;

    let is_prompt = began.elapsed() < Duration::from_secs(1);
    assert!(is_prompt, "known issue: one silent peer holds up the first send after a start");
}

#[tokio::test]
async fn a_send_does_not_wait_for_an_event_in_the_backlog_whose_key_cannot_be_had() {
    let world = World::new();
    let ((hub, hubs_gate), (far, fars_gate), mut home) =
        tokio::join!(world.gated(Speaks::Wade), world.gated(Speaks::Wade), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), far.user("cleo"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    home.kill();
    cleo.join(&room, hub.name()).await;
    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.hold("key"));
    ada.set_topic(&room, "Welcome").await;
    home.start().await;

    ada.sees(&room, &bob.say(&room, "I am back").await).await;

    home.logs("caught up").await;
    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.release());
    converge(&bob, &ada, &room).await;
    assert_eq!(bob.content(&room, "m.room.topic").await.ok(), json!({ "topic": "Welcome" }));
}

#[tokio::test]
async fn two_servers_that_start_together_tell_each_other_their_heads_by_a_template() {
    let world = World::new();
    let ((mut hub, _hubs_gate), (mut home, _homes_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    hub.kill();
    home.kill();
    for server in [&mut hub, &mut home] {
        server.set("federation.catch_up_wait_ms", 600_000).start().await;
    }

    tokio::join!(ada.say(&room, "I am back"), bob.say(&room, "So am I"));

    for server in [&hub, &home] {
        assert!(!server.log().contains("no peer confirmed our heads"));
    }
}
