//! Events that were never pushed: those in a gap, and those from before the join.

use std::collections::BTreeMap;

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Pen, pdu, public_room, push, scroll_back};
use crate::harness::{Gate, Puppet, Server, User, World};

/// Returns what was said, and the last event's ID.
async fn count_to(end: usize, user: &User, room: &str) -> (Vec<String>, String) {
    let (said, mut last) = (Vec::from_iter((1..=end).map(|n| n.to_string())), String::new());
    for text in &said {
        last = user.say(room, text).await;
    }
    (said, last)
}

#[tokio::test]
async fn a_gap_that_its_origin_cannot_fill_is_filled_by_another_server() {
    let world = World::new();
    let (newcomer, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let from_hub = Gate::open(&world, newcomer.federation_address());
    let mut hub = Server::new(&world);
    hub.set("federation.hosts", BTreeMap::from([(newcomer.name(), from_hub.address())]));
    hub.start().await;
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;

    from_hub.hold("/send/");
    let (mut said, last) = count_to(60, &ada, &room).await;
    let answer = pen.message("Done?", &last);
    push(&puppet, &newcomer, &[pdu(&answer)]).await.ok();

    bob.sees(&room, answer.id().as_str()).await;
    said.push("Done?".to_owned());
    assert_eq!(scroll_back(&bob, &room).await, said);
}

#[tokio::test]
async fn scrolling_back_fetches_as_much_history_as_the_room_shares() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let show =
        |to| ada.set_state(&room, "m.room.history_visibility", json!({ "history_visibility": to }));
    ada.say(&room, "In the open").await;
    show("joined").await;
    ada.say(&room, "Between ourselves").await;
    show("shared").await;
    let (mut said, _) = count_to(130, &ada, &room).await;

    bob.join(&room, hub.name()).await;

    said.insert(0, "In the open".to_owned());
    assert_eq!(scroll_back(&bob, &room).await, said);
}

#[tokio::test]
async fn scrolling_back_waits_for_a_silent_resident_once_and_not_at_every_page() {
    let world = World::new();
    let ((hub, gate), other, newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), other.user("cleo"), newcomer.user("bob"));
    cleo.join(&room, hub.name()).await;
    let (said, last) = count_to(350, &ada, &room).await;
    cleo.sees(&room, &last).await;
    // Or only the resident would have the room's first events.
    assert_eq!(scroll_back(&cleo, &room).await, said);
    gate.hold("/backfill/");
    let asked = || gate.requests().iter().filter(|it| it.contains("/backfill/")).count();
    let before = asked();

    bob.join(&room, hub.name()).await;

    assert_eq!(scroll_back(&bob, &room).await, said);
    assert_eq!(asked() - before, 1);
}

/// Mallory claims a depth from before her ban, so only the state before the event gives it away.
#[tokio::test]
async fn scrolling_back_through_a_wide_graph_fetches_each_event_once_and_keeps_its_order() {
    const WIDTH: usize = 20;
    const DEPTH: u64 = 25;
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let (mut said, mut level) = (Vec::new(), vec![ada.say(&room, "Go").await; WIDTH]);
    for depth in 1000..1000 + DEPTH {
        let (pen, body) = (pen.clone().at_depth(depth), depth.to_string());
        let events = Vec::from_iter((0..WIDTH).map(|n| {
            let mut parents = vec![&*level[n], &level[(n + 1) % WIDTH]];
            parents.dedup();
            pen.merge("m.room.message", None, json!({ "body": body, "branch": n }), &parents)
        }));
        push(&puppet, &hub, &Vec::from_iter(events.iter().map(pdu))).await.ok();
        level = Vec::from_iter(events.iter().map(|event| event.id().to_string()));
        said.extend(vec![body; WIDTH]);
    }
    let parents = Vec::from_iter(level.iter().map(String::as_str));
    let merge = pen.at_depth(1000 + DEPTH).merge("m.room.message", None, json!({}), &parents);
    push(&puppet, &hub, &[pdu(&merge)]).await.ok();
    bob.join(&room, hub.name()).await;

    assert_eq!(scroll_back(&bob, &room).await[1..], said);

    let pages = gate.requests().iter().filter(|it| it.contains("/backfill/")).count();
    assert!(pages <= said.len() / 100 + 1, "{pages} pages");
}

#[tokio::test]
async fn the_news_behind_events_that_a_full_transaction_repeats_is_taken() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let (said, mut last) = count_to(1, &ada, &room).await;
    let bodies = Vec::from_iter((2..=51).map(|n| n.to_string()));
    let pdus = Vec::from_iter(bodies.iter().map(|body| {
        let event = pen.message(body, &last);
        last = event.id().to_string();
        pdu(&event)
    }));
    push(&puppet, &hub, &pdus[..40]).await.ok();

    let answer = push(&puppet, &hub, &pdus).await.ok();

    let report = answer["pdus"].as_object().unwrap();
    assert!(report.len() == 50 && report.values().all(|it| *it == json!({})));
    assert_eq!(scroll_back(&ada, &room).await, [said, bodies].concat());
}

#[tokio::test]
async fn a_wade_peer_says_which_of_its_history_it_rejected() {
    // The first screen comes with the join, and the rest by backfill.
    for later in [0, 30] {
        let world = World::new();
        let (hub, newcomer, puppet, other) =
            tokio::join!(world.wade(), world.wade(), Puppet::new(&world), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        let mallory = Pen::of(&puppet, &hub, &ada, &room).await;
        let dupe = Pen::of(&other, &hub, &ada, &room).await;
        ada.say(&room, "Welcome").await;
        let ban = json!({ "user_id": puppet.user() });
        ada.post(&format!("/rooms/{room}/ban"), ban).await.ok();
        let forgery = mallory.at_depth(12).message("Spam", &ada.say(&room, "Good riddance").await);
        push(&other, &hub, &[pdu(&forgery)]).await.ok();
        let answer = dupe.message("Who said that?", forgery.id().as_str());
        push(&other, &hub, &[pdu(&answer)]).await.ok();
        ada.sees(&room, answer.id().as_str()).await;
        let (said, _) = count_to(later, &ada, &room).await;

        bob.join(&room, hub.name()).await;

        let history = scroll_back(&bob, &room).await;
        assert_eq!(history[..3], ["Welcome", "Good riddance", "Who said that?"]);
        assert_eq!(history[3..], said);
    }
}

#[tokio::test]
async fn a_message_that_waits_for_its_parent_is_not_passed_on_without_its_content() {
    let world = World::new();
    let (hub, author, asker) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    asker.join(&room, hub.name()).await;
    // Only the state before the message can then say who may read it.
    ada.set_state(&room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    let pen = pen.at_depth(1);
    let first = pen.message("First", &ada.say(&room, "Go on").await);
    let second = pen.message("Second", first.id().as_str());
    let ask = || asker.ask(hub.name(), get_event::v1::Request::new(second.id().to_owned()));

    push(&author, &hub, &[pdu(&second)]).await.ok();
    ask().await.refused(404, "M_NOT_FOUND");

    push(&author, &hub, &[pdu(&first)]).await.ok();
    assert_eq!(ask().await.ok()["pdus"][0]["content"]["body"], "Second");
}
