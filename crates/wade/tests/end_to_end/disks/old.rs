use std::time::Duration;

use super::{copy_disk, go_back_to};
use crate::{
    harness::{Server, Speaks, User, World, texts},
    joining::converge,
};

#[tokio::test]
async fn a_token_from_the_lost_future_is_never_let_into_the_new_stream() {
    let world = World::new();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let before_the_copy = ada.token_now().await;
    let copy = copy_disk(&world, &mut server).await;

    ada.say(&room, "Lost").await;
    let sync = ada.token_now().await;
    let page = ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.text("end");
    go_back_to(&copy, &mut server).await;

    let said = ["One", "Two", "Three"];
    for (count, text) in said.into_iter().enumerate() {
        // However long the new stream grows, the token is not taken for a place in it.
        let timeline = &ada.sync(Some(&sync)).await["rooms"]["join"][&room]["timeline"];
        assert_eq!(timeline["limited"], true);
        assert_eq!(texts(&timeline["events"], "/content/body"), said[..count]);
        for request in [
            format!("/rooms/{room}/messages?dir=f&from={page}"),
            format!("/rooms/{room}/messages?dir=b&from={sync}"),
            format!("/rooms/{room}/members?at={sync}"),
        ] {
            ada.get(&request).await.refused(400, "M_UNKNOWN_POS");
        }
        ada.say(&room, text).await;
        server.crash_and_restart().await;
    }

    let sync = ada.sync(Some(&before_the_copy)).await;
    assert_eq!(texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body"), said);
}

/// Bob's server loses a message of his own and a change of topic. Nobody speaks afterwards, so
/// only asking can bring them back.
async fn lose_the_last_events(world: &World, hub: &Server) -> (Server, User, User, String) {
    let mut home = world.wade().await;
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    let copy = copy_disk(world, &mut home).await;

    for text in ["One", "Two"] {
        ada.sees(&room, &bob.say(&room, text).await).await;
    }
    bob.sees(&room, &ada.set_topic(&room, "Later").await).await;
    go_back_to(&copy, home.set("federation.catch_up_wait_ms", 600_000)).await;
    (home, ada, bob, room)
}

#[tokio::test]
async fn the_first_event_after_an_old_disk_follows_the_lost_ones_among_wade_and_plain_peers() {
    for extensions in [true, false] {
        let world = World::new();
        let mut hub = Server::new(&world);
        hub.set("federation.extensions", extensions).start().await;
        let (_home, ada, bob, room) = lose_the_last_events(&world, &hub).await;

        ada.sees(&room, &bob.say(&room, "Three").await).await;
        assert_eq!(bob.history(&room).await, ["One", "Two", "Three"]);
    }
}

#[tokio::test]
async fn the_first_answers_after_an_old_disk_do_not_step_back() {
    let world = World::new();
    let hub = world.wade().await;
    let (_home, _, bob, room) = lose_the_last_events(&world, &hub).await;

    let (sync, topic) = tokio::join!(bob.sync(None), bob.content(&room, "m.room.topic"));
    let timeline = &sync["rooms"]["join"][&room]["timeline"]["events"];
    assert_eq!(texts(timeline, "/content/body"), ["One", "Two"]);
    assert_eq!(topic.ok()["topic"], "Later");
}

#[tokio::test]
async fn a_server_that_no_peer_answers_after_a_restart_says_so_and_serves() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;

    gate.hold("/");
    home.crash_and_restart().await;
    let event = bob.say(&room, "Anyone there?").await;
    assert!(home.log().contains("no peer confirmed our heads"));
    gate.release();
    ada.sees(&room, &event).await;
}

#[tokio::test]
async fn events_that_come_back_after_an_old_disk_are_pushed_to_a_plain_peer_that_missed_them() {
    let world = World::new();
    let (hub, mut home, (plain, gate)) =
        tokio::join!(world.wade(), world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob, cleo) =
        (hub.user("ada").await, home.user("bob").await, plain.user("cleo").await);
    let room = ada.create_public_room().await;
    for user in [&cleo, &bob] {
        user.join(&room, hub.name()).await;
    }
    for user in [&cleo, &bob] {
        converge(user, &ada, &room).await;
    }
    // Nobody learns what it lacks, as when it is one of thousands and its turn is hours away.
    gate.hold("/make_join/");
    let copy = copy_disk(&world, &mut home).await;

    gate.shut_out(home.name());
    let lost = bob.say(&room, "Lost").await;
    ada.sees(&room, &lost).await;
    go_back_to(&copy, &mut home).await;
    bob.sees(&room, &lost).await;
    gate.shut_out_nobody();
    cleo.sees(&room, &lost).await;
}

#[tokio::test]
async fn a_server_that_signed_on_an_old_disk_with_nobody_to_ask_mends_its_fork_afterwards() {
    let world = World::new();
    let ((hub, hub_gate), (mut home, home_gate)) =
        tokio::join!(world.gated_wade(), world.gated_wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    let copy = copy_disk(&world, &mut home).await;
    let before = ada.token_now().await;
    for text in ["One", "Two"] {
        ada.sees(&room, &bob.say(&room, text).await).await;
    }
    let topic = ada.set_topic(&room, "Later").await;
    bob.sees(&room, &topic).await;

    [&hub_gate, &home_gate].iter().for_each(|gate| gate.hold("/"));
    go_back_to(&copy, &mut home).await;
    let after = bob.token_now().await;
    let three = bob.say(&room, "Three").await;
    [&hub_gate, &home_gate].iter().for_each(|gate| gate.release());
    ada.sees(&room, &three).await;
    bob.sees(&room, &topic).await;
    ada.sees(&room, &bob.say(&room, "Four").await).await;
    converge(&bob, &ada, &room).await;

    let timeline = async |user: &User, since: &str| {
        let sync = user.sync(Some(since)).await;
        texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body").join(" ")
    };
    assert_eq!(timeline(&ada, &before).await, "One Two Three Four");
    // It is too late to show the lost ones in order, so the timeline begins with a gap that has them.
    assert_eq!(timeline(&bob, &after).await, "Four");
    let gap = &bob.sync(Some(&after)).await["rooms"]["join"][&room]["timeline"];
    assert_eq!(gap["limited"], true);
    let from = gap["prev_batch"].as_str().unwrap();
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&from={from}&to={after}")).await.ok();
    assert_eq!(texts(&page["chunk"], "/content/body"), ["Two", "One", "Three"]);
    let mut history = bob.history(&room).await;
    history.sort();
    assert_eq!(history, ["Four", "One", "Three", "Two"]);
}

/// Bob's server, which gives peers 3 s, goes back to a disk without his last message. The hub's
/// answers to what contains `held` come 5 s late. Gives his history after a further message.
async fn speak_beside_a_slow_peer(held: &str, has_lost_token: bool) -> Vec<String> {
    let world = World::new();
    let ((hub, gate), (mut home, homes_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    let copy = copy_disk(&world, &mut home).await;
    ada.sees(&room, &bob.say(&room, "One").await).await;
    let token = bob.token_now().await;
    gate.hold(held);
    homes_gate.hold("/send/");
    go_back_to(&copy, home.set("federation.catch_up_wait_ms", 3000)).await;
    if has_lost_token {
        let page = bob.get(&format!("/keys/changes?from={token}&to={token}")).await;
        assert!(page.status < 500, "{page:?}");
    }

    let answer_late = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        gate.release();
    };
    tokio::join!(bob.say(&room, "Two"), answer_late);
    bob.history(&room).await
}

#[tokio::test]
async fn the_first_event_after_an_old_disk_waits_for_a_peer_that_is_in_reach_and_slow() {
    assert_eq!(speak_beside_a_slow_peer("/make_join/", false).await, ["One", "Two"]);
}

#[tokio::test]
async fn after_a_client_has_shown_a_lost_token_the_first_event_waits_for_a_silent_peer() {
    assert_eq!(speak_beside_a_slow_peer("/", true).await, ["One", "Two"]);
}
