//! A scroll neither ends nor skips while what it lacks may still come.

use std::time::{Duration, Instant};

use serde_json::json;

use super::{Pen, converge, has_membership, pdu, public_room, push, scroll_back};
use crate::harness::{
    Gate, Puppet, Server, Speaks, User, World, escape, eventually, in_time, texts,
};

/// Bob has joined after Ada said "Long ago", and has none of the history.
async fn newcomer_behind(
    world: &World,
    meddle: impl Fn(&Gate),
) -> ([Server; 2], Gate, User, String) {
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.say(&room, "Long ago").await;
    for number in 0..5 {
        ada.set_topic(&room, &number.to_string()).await;
    }
    meddle(&gate);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    ([hub, newcomer], gate, bob, room)
}

/// Scrolls until a page is empty. Gives the messages, newest first, and that page's `end`.
pub(super) async fn scroll_until_stopped(
    user: &User,
    room: &str,
    mut from: String,
) -> (Vec<String>, Option<String>) {
    let mut bodies = Vec::new();
    loop {
        let path = format!("/rooms/{room}/messages?dir=b&limit=3&from={}", escape(&from));
        let page = user.get(&path).await.ok();
        bodies.extend(texts(&page["chunk"], "/content/body"));
        match page["end"].as_str() {
            Some(end) if page["chunk"] != json!([]) => from = end.to_owned(),
            end => return (bodies, end.map(str::to_owned)),
        }
    }
}

pub(super) async fn scroll_to_the_start(
    user: &User,
    room: &str,
    mut from: Option<String>,
) -> Vec<String> {
    let mut all = Vec::new();
    while let Some(token) = from {
        let (bodies, end) = scroll_until_stopped(user, room, token).await;
        (all, from) = ([all, bodies].concat(), end);
    }
    all
}

#[tokio::test]
async fn history_comes_from_a_slow_resident() {
    let world = World::new();
    let (_servers, gate, bob, room) = newcomer_behind(&world, |it| it.hold("/backfill/")).await;

    let (bodies, end) = scroll_until_stopped(&bob, &room, String::new()).await;

    assert!(bodies.is_empty() && end.is_some(), "it looks like the start of the room");
    gate.release();
    assert_eq!(scroll_to_the_start(&bob, &room, end).await, ["Long ago"]);
}

#[tokio::test]
async fn a_resident_that_is_restarting_does_not_end_history() {
    let world = World::new();
    let ([_hub, newcomer], gate, bob, room) = newcomer_behind(&world, |_| {}).await;
    gate.shut_out(newcomer.name());

    let (bodies, end) = scroll_until_stopped(&bob, &room, String::new()).await;

    gate.shut_out_nobody();
    let rest = in_time("history comes", scroll_to_the_start(&bob, &room, end)).await;
    assert_eq!([bodies, rest].concat(), ["Long ago"]);
}

#[tokio::test]
async fn a_page_that_is_too_large_is_asked_for_in_parts() {
    let world = World::new();
    let bloat = |gate: &Gate| gate.tamper("limit=100", |body| body.resize(9 << 20, b' '));
    let (_servers, _gate, bob, room) = newcomer_behind(&world, bloat).await;

    assert_eq!(scroll_back(&bob, &room).await, ["Long ago"]);
}

#[tokio::test]
async fn a_scroll_stops_at_messages_that_the_timeline_has_passed_but_not_for_ever() {
    for is_lost in [false, true] {
        let world = World::new();
        let (hub, one, other) =
            tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
        let (ada, room) = public_room(&hub).await;
        let sam = Pen::of(&one, &hub, &ada, &room).await;
        let grace = Pen::of(&other, &hub, &ada, &room).await;
        let first = sam.message("One", &ada.say(&room, "Go").await);
        let second = sam.at_depth(1001).message("Two", first.id().as_str());
        let third = grace.at_depth(1002).message("Three", second.id().as_str());
        push(&one, &hub, &[pdu(&second)]).await.ok();
        push(&other, &hub, &[pdu(&third)]).await.ok();
        ada.sees(&room, third.id().as_str()).await;

        let page = ada.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();

        assert_eq!(texts(&page["chunk"], "/content/body"), ["Three", "Two"]);
        if !is_lost {
            push(&one, &hub, &[pdu(&first)]).await.ok();
        }
        let rest = scroll_to_the_start(&ada, &room, page["end"].as_str().map(str::to_owned));
        assert_eq!(
            in_time("the scroll goes on", rest).await,
            ["One", "Go"][usize::from(is_lost)..]
        );
    }
}

#[tokio::test]
async fn a_scroll_has_each_message_once_though_one_that_it_began_with_moves_into_a_gap() {
    let world = World::new();
    let (hub, one, other) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let sam = Pen::of(&one, &hub, &ada, &room).await;
    let grace = Pen::of(&other, &hub, &ada, &room).await;
    let deep = grace.clone().at_depth(5000).message("Deep", &ada.say(&room, "Go").await);
    let first = sam.message("One", deep.id().as_str());
    let second = sam.at_depth(1001).message("Two", first.id().as_str());
    let third = grace.at_depth(1002).message("Three", second.id().as_str());
    push(&one, &hub, &[pdu(&second)]).await.ok();
    push(&other, &hub, &[pdu(&third)]).await.ok();
    ada.sees(&room, third.id().as_str()).await;
    push(&other, &hub, &[pdu(&deep)]).await.ok();
    let page = ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();
    assert_eq!(texts(&page["chunk"], "/content/body"), ["Deep"]);

    push(&one, &hub, &[pdu(&first)]).await.ok();

    let (mut read, mut from) = (Vec::new(), page["end"].as_str().map(str::to_owned));
    while let Some(token) = from {
        let page =
            ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1&from={token}")).await.ok();
        read.extend(texts(&page["chunk"], "/content/body"));
        from = page["end"].as_str().map(str::to_owned);
    }
    assert_eq!(read, ["Three", "Two", "One", "Go"]);
}

#[tokio::test]
async fn a_full_page_does_not_pass_a_parent_that_backfill_has_yet_to_fetch() {
    let world = World::new();
    let (hub, newcomer, puppet) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Fork").await;
    let is_fork = |event: &serde_json::Value| event["content"]["body"] == "Fork";
    let pushed = puppet.is_pushed(is_fork).await;
    let depth = pushed.iter().find(|it| is_fork(it)).unwrap()["depth"].as_u64().unwrap();
    let first = pen.clone().at_depth(depth + 1).message("First", &fork);
    let second = pen.at_depth(depth + 2).message("Second", first.id().as_str());
    for number in 0..3 {
        ada.say(&room, &number.to_string()).await;
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    scroll_back(&bob, &room).await;
    push(&puppet, &hub, &[pdu(&first), pdu(&second)]).await.ok();
    ada.say(&room, "Merged").await;
    let topic = ada.set_topic(&room, "In the graph").await;
    bob.sees(&room, &topic).await;
    let context = bob.get(&format!("/rooms/{room}/context/{}?limit=0", escape(&topic))).await;

    let from = escape(&context.text("start"));
    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=10&from={from}")).await.ok();

    let mut bodies = texts(&page["chunk"], "/content/body");
    bodies.retain(|body| body.parse::<u8>().is_err());
    assert_eq!(bodies, ["Merged", "Second", "First", "Fork"]);
}

#[tokio::test]
async fn a_scroll_goes_past_the_messages_of_a_dead_server_whose_key_nobody_serves() {
    assert_scroll_passes_a_dead_server("kick").await;
}

#[tokio::test]
async fn a_scroll_does_not_wait_for_a_dead_server_without_a_key_though_it_is_still_a_member() {
    assert_scroll_passes_a_dead_server("stay").await;
}

async fn assert_scroll_passes_a_dead_server(fate: &str) {
    let world = World::new();
    let ((hub, gate), mut doomed, newcomer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), world.wade());
    let ((ada, room), dan, bob) =
        tokio::join!(public_room(&hub), doomed.user("dan"), newcomer.user("bob"));
    dan.join(&room, hub.name()).await;
    for text in ["One", "Two", "Three"] {
        dan.sees(&room, &ada.say(&room, text).await).await;
        ada.sees(&room, &dan.say(&room, "Keyless").await).await;
    }
    ada.say(&room, "Four").await;
    if fate == "kick" {
        ada.act(&room, "kick", &dan).await.ok();
    }
    doomed.kill();
    gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    let history = scroll_to_the_start(&bob, &room, Some(String::new()));

    assert_eq!(in_time("the scroll ends", history).await, ["Four", "Three", "Two", "One"]);
}

#[tokio::test]
async fn scrolling_forward_fills_an_absence_and_does_not_skip_it() {
    let world = World::new();
    let ([hub, _newcomer], _gate, bob, room) = newcomer_behind(&world, |_| {}).await;
    let cat = hub.user("cat").await;
    cat.join(&room, hub.name()).await;
    let before = cat.say(&room, "Before").await;
    bob.sees(&room, &before).await;
    bob.leave(&room).await;
    has_membership(&cat, &room, &bob, "leave").await;
    let said = Vec::from_iter((0..130).map(|number| number.to_string()));
    for text in &said {
        cat.say(&room, text).await;
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &cat, &room).await;
    let context = bob.get(&format!("/rooms/{room}/context/{}?limit=0", escape(&before))).await;

    let (mut read, mut from) = (Vec::new(), Some(context.text("end")));
    while let Some(token) = from {
        let path = format!("/rooms/{room}/messages?dir=f&limit=20&from={}", escape(&token));
        let page = bob.get(&path).await.ok();
        read.extend(texts(&page["chunk"], "/content/body"));
        from = page["end"].as_str().map(str::to_owned);
    }

    assert_eq!(read, said);
}

#[tokio::test]
async fn an_old_message_that_news_has_cited_waits_for_its_place_in_a_first_scroll() {
    first_scroll_places_an_old_message(Comes::Cited).await;
}

#[tokio::test]
async fn an_old_message_that_news_has_cited_waits_for_its_place_before_an_earlier_join() {
    first_scroll_places_an_old_message(Comes::CitedAfterRejoin).await;
}

#[tokio::test]
async fn an_old_message_that_was_pushed_as_news_waits_for_its_place_in_a_first_scroll() {
    first_scroll_places_an_old_message(Comes::Pushed).await;
}

#[tokio::test]
async fn an_old_message_that_news_has_cited_keeps_waiting_for_its_place_while_the_resident_is_away()
{
    first_scroll_places_an_old_message(Comes::CitedBeforeAnOutage).await;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Comes {
    Cited,
    CitedAfterRejoin,
    CitedBeforeAnOutage,
    Pushed,
}

async fn first_scroll_places_an_old_message(comes: Comes) {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let mut depths = 1000..2000;
    if comes == Comes::CitedBeforeAnOutage {
        ada.say(&room, "A parent that is not in the state").await;
        depths = 400..2900;
    }
    let mut old = ada.say(&room, if comes == Comes::Pushed { "Older" } else { "Old" }).await;
    let puppets = pen.clone().at_depth(999).message("Old", &old);
    if comes == Comes::Pushed {
        push(&puppet, &hub, &[pdu(&puppets)]).await.ok();
        old = puppets.id().to_string();
    }
    let (said, mut last) = (Vec::from_iter(depths.map(|it: u64| it.to_string())), old.clone());
    for bodies in said.chunks(50) {
        let pdus = Vec::from_iter(bodies.iter().map(|body| {
            let event = pen.clone().at_depth(body.parse().unwrap()).message(body, &last);
            last = event.id().to_string();
            pdu(&event)
        }));
        push(&puppet, &hub, &pdus).await.ok();
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    if comes == Comes::CitedAfterRejoin {
        bob.leave(&room).await;
        let is_out = async || {
            ada.get(&format!("/rooms/{room}/joined_members")).await.ok()["joined"]
                .get(&bob.id)
                .is_none()
                .then_some(())
        };
        eventually("the hub has the leave", is_out).await;
        ada.set_topic(&room, "Meanwhile").await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
    } else if comes == Comes::Pushed {
        push(&puppet, &newcomer, &[pdu(&puppets)]).await.ok();
        bob.sees(&room, &old).await;
    }
    let parents = [&*ada.say(&room, "Welcome").await, &old];
    let news = pen.at_depth(3000).merge("m.room.message", None, json!({}), &parents);
    push(&puppet, &hub, &[pdu(&news)]).await.ok();
    let topic = ada.set_topic(&room, "In the graph").await;
    bob.sees(&room, &topic).await;
    // Or a scroll would begin with a second of backfill, which may be enough here.
    gate.hold("/backfill/");
    let first = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await;
    gate.release();

    let (mut read, mut from) = (Vec::new(), Some(first.text("end")));
    // Within the first 2,000 events, a page would wait for the old message's place anyway.
    let mut outage_after = (comes == Comes::CitedBeforeAnOutage).then_some(2100);
    while let Some(mut token) = from {
        if outage_after.take_if(|count| read.len() > *count).is_some() {
            gate.shut_out(newcomer.name());
            let (more, end) = scroll_until_stopped(&bob, &room, token).await;
            gate.shut_out_nobody();
            read.extend(more);
            token = end.unwrap();
        }
        let path = format!("/rooms/{room}/messages?dir=b&limit=50&from={}", escape(&token));
        let page = bob.get(&path).await.ok();
        read.extend(texts(&page["chunk"], "/content/body"));
        from = page["end"].as_str().map(str::to_owned);
    }

    assert_eq!(read.iter().position(|body| body == "Old"), Some(1 + said.len()));
}

#[tokio::test]
async fn a_first_page_has_the_newest_messages_though_an_old_one_came_later() {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let old = ada.say(&room, "Old").await;
    let mut last = old.clone();
    for first in (1000..2000).step_by(50) {
        let pdus = Vec::from_iter((first..first + 50).map(|depth| {
            let event = pen.clone().at_depth(depth).message("Since then", &last);
            last = event.id().to_string();
            pdu(&event)
        }));
        push(&puppet, &hub, &pdus).await.ok();
    }
    ada.sees(&room, &last).await;
    // So no machine is fast enough to reach the old message's place during one request.
    gate.falsify("/backfill/", |answer| answer["pdus"].as_array_mut().unwrap().truncate(1));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let newest = ada.say(&room, "Newest").await;
    bob.sees(&room, &newest).await;
    let news = pen.at_depth(3000).merge("m.room.message", None, json!({}), &[&newest, &old]);
    push(&puppet, &hub, &[pdu(&news)]).await.ok();
    ada.sees(&room, news.id().as_str()).await;
    bob.sees(&room, &ada.set_topic(&room, "In the graph").await).await;

    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=10")).await.ok();

    assert!(page["end"].is_string());
    assert!(page["chunk"].to_string().contains("Newest"));
}

/// Each of the many members is a place to go on from, and no state is to be had at any of them.
#[tokio::test]
async fn a_scroll_ends_soon_when_every_peer_refuses_us() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.set_state(&room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    for number in 0..60 {
        ada.say(&room, "Between them").await;
        ada.set_state(&room, &format!("org.example.{number}"), json!({})).await;
    }
    ada.say(&room, "Last").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    ada.act(&room, "ban", &bob).await.ok();
    has_membership(&ada, &room, &bob, "ban").await;
    let asked = || gate.requests().iter().filter(|it| it.contains("/backfill/")).count();

    in_time("the scroll ends", scroll_to_the_start(&bob, &room, Some(String::new()))).await;

    assert!(asked() < 10, "{} requests", asked());
}

#[tokio::test]
async fn scrolling_forward_from_after_an_absence_does_not_wait_for_it() {
    let world = World::new();
    let ([hub, _newcomer], gate, bob, room) = newcomer_behind(&world, |_| {}).await;
    let cat = hub.user("cat").await;
    cat.join(&room, hub.name()).await;
    bob.leave(&room).await;
    has_membership(&cat, &room, &bob, "leave").await;
    for _ in 0..40 {
        cat.say(&room, "Meanwhile").await;
    }
    gate.hold("/backfill/");
    bob.join(&room, hub.name()).await;
    converge(&bob, &cat, &room).await;
    let from = escape(&bob.get("/sync").await.text("next_batch"));
    bob.sees(&room, &cat.say(&room, "Next").await).await;

    let page = bob.get(&format!("/rooms/{room}/messages?dir=f&from={from}")).await.ok();

    assert_eq!(texts(&page["chunk"], "/content/body"), ["Next"]);
}

#[tokio::test]
async fn a_scroll_does_not_pass_a_message_whose_key_is_slow_to_come() {
    let world = World::new();
    let ((hub, gate), (slow, slow_gate), newcomer) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade()
    );
    let ((ada, room), sam, bob) =
        tokio::join!(public_room(&hub), slow.user("sam"), newcomer.user("bob"));
    sam.join(&room, hub.name()).await;
    sam.sees(&room, &ada.say(&room, "One").await).await;
    ada.sees(&room, &sam.say(&room, "Two").await).await;
    ada.say(&room, "Three").await;
    gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    gate.hold("/state");
    slow_gate.hold("/key/v2/server");
    bob.join(&room, hub.name()).await;

    // The key comes only once the scroll has stopped for it, and outlasted two searches.
    let long_after = Instant::now() + Duration::from_secs(9);
    let (mut read, mut from) = (Vec::new(), Some(String::new()));
    while let Some(token) = from {
        let page =
            bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1&from={token}")).await.ok();
        read.extend(texts(&page["chunk"], "/content/body"));
        from = page["end"].as_str().map(escape);
        if page["chunk"] == json!([]) && Instant::now() > long_after {
            slow_gate.release();
        }
    }

    assert_eq!(read, ["Three", "Two", "One"]);
}

#[tokio::test]
async fn a_branch_that_is_newer_than_our_join_and_yet_shallower_is_fetched_in_pages() {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    puppet.serve_no_events();
    let mut last = ada.say(&room, "Fork").await;
    push(&puppet, &hub, &[pdu(&pen.message("Deep", &last))]).await.ok();
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    for first in [100, 150] {
        let pdus = Vec::from_iter((first..first + 50).map(|depth| {
            let event = pen.clone().at_depth(depth).message("From the far side", &last);
            last = event.id().to_string();
            pdu(&event)
        }));
        push(&puppet, &hub, &pdus).await.ok();
    }
    ada.sees(&room, &last).await;

    bob.sees(&room, &ada.set_topic(&room, "Together again").await).await;

    let singly = gate.requests().iter().filter(|it| it.contains("/v1/event/")).count();
    assert!(singly < 30, "{singly} events were fetched one by one");
    let read = scroll_back(&bob, &room).await;
    assert_eq!(read.iter().filter(|body| *body == "From the far side").count(), 100);
}

#[tokio::test]
async fn a_scroll_has_a_message_in_its_place_though_an_earlier_scroll_took_it_for_lost() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.set_state(&room, "org.example.note", json!({ "body": "In the state" })).await;
    let said = ["One", "Two", "Three"];
    for text in said {
        ada.say(&room, text).await;
    }
    gate.forbid(&["/backfill/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let first = scroll_to_the_start(&bob, &room, Some(String::new())).await;
    assert!(first.contains(&"In the state".into()) && !first.contains(&"One".into()));
    gate.forbid(&[]);

    let second = scroll_to_the_start(&bob, &room, Some(String::new())).await;

    assert_eq!(second, ["Three", "Two", "One", "In the state"]);
}

#[tokio::test]
async fn a_scroll_gives_no_empty_page_at_the_message_of_a_server_that_lagged_behind_our_join() {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Fork").await;
    let mut last = fork.clone();
    for first in (2000..3500).step_by(50) {
        let pdus = Vec::from_iter((first..first + 50).map(|depth| {
            let event = pen.clone().at_depth(depth).message("Meanwhile", &last);
            last = event.id().to_string();
            pdu(&event)
        }));
        push(&puppet, &hub, &pdus).await.ok();
    }
    ada.sees(&room, &last).await;
    gate.hold("/backfill/");
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let lagging = pen.at_depth(20).message("Lagging", &fork);
    for server in [&hub, &newcomer] {
        push(&puppet, server, &[pdu(&lagging)]).await.ok();
    }
    newcomer.logs(&format!("added an event to the graph id={}", lagging.id())).await;
    bob.say(&room, "Hello").await;
    let first = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();
    let from = escape(first["end"].as_str().unwrap());
    gate.release();

    let second = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=1&from={from}")).await.ok();

    assert_ne!(second["chunk"], json!([]));
}

#[tokio::test]
async fn a_scroll_has_a_branch_in_its_place_though_the_resident_does_not_serve_it() {
    let world = World::new();
    let ((hub, gate), other, newcomer, puppet) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.wade(),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), cy, bob) =
        tokio::join!(public_room(&hub), other.user("cy"), newcomer.user("bob"));
    cy.join(&room, hub.name()).await;
    converge(&cy, &ada, &room).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Fork").await;
    let trunk = pen.clone().at_depth(1000).message("Trunk", &fork);
    let aside = pen.at_depth(1001).message("Aside", &fork);
    push(&puppet, &hub, &[pdu(&trunk), pdu(&aside)]).await.ok();
    cy.sees(&room, &ada.say(&room, "Merged").await).await;
    cy.sees(&room, &ada.set_topic(&room, "In the graph").await).await;
    gate.falsify("/backfill/", |answer| {
        answer["pdus"].as_array_mut().unwrap().retain(|it| it["content"]["body"] != "Aside");
    });
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    has_membership(&cy, &room, &bob, "join").await;

    let read = scroll_to_the_start(&bob, &room, Some(String::new())).await;

    assert_eq!(read, ["Merged", "Aside", "Trunk", "Fork"]);
}

#[tokio::test]
async fn a_page_does_not_have_an_old_message_out_of_its_place_while_backfill_is_slow() {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Fork").await;
    push(&puppet, &hub, &[pdu(&pen.message("Deep", &fork))]).await.ok();
    for text in ["One", "Two", "Three"] {
        ada.say(&room, text).await;
    }
    gate.hold("/backfill/");
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    // Its depth says that it is old, and its date that it is news. Only backfill can tell.
    let shallow = pen.at_depth(100).message("Shallow", &fork);
    for server in [&hub, &newcomer] {
        push(&puppet, server, &[pdu(&shallow)]).await.ok();
    }
    bob.sees(&room, &ada.set_topic(&room, "In the graph").await).await;

    let page = bob.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();

    assert!(page["end"].is_string() && !page.to_string().contains("Shallow"), "{page}");
}

#[tokio::test]
async fn a_non_members_scroll_is_forbidden_without_full_state_though_the_resident_is_away_at_first()
{
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((_, room), bob, sam) = tokio::join!(public_room(&hub), home.user("bob"), home.user("sam"));
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    gate.hold("/make_join/");
    let asked = || gate.requests().iter().filter(|it| it.contains("/make_join/")).count();
    let (path, before) = (format!("/rooms/{room}/messages?dir=b"), asked());
    let come_back = async {
        eventually("it is asked again", async || (asked() > before + 1).then_some(())).await;
        gate.stop_holding("/make_join/");
        std::future::pending().await
    };

    let page = tokio::select! { page = sam.get(&path) => page, never = come_back => never };

    page.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_first_page_has_history_though_three_servers_are_asked_for_it_in_vain() {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let (hub, second, third, helpful, newcomer) =
        tokio::join!(plain(), plain(), plain(), world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub.0), newcomer.user("bob"));
    let mut members = Vec::new();
    for server in [&second.0, &third.0, &helpful] {
        let member = server.user("cy").await;
        member.join(&room, hub.0.name()).await;
        converge(&member, &ada, &room).await;
        members.push(member);
    }
    ada.say(&room, "Long ago").await;
    // Or the resync would fetch that message, as the join's parent.
    for number in 0..5 {
        ada.set_topic(&room, &number.to_string()).await;
    }
    let mute = [&hub, &second, &third];
    mute.iter().for_each(|(_, gate)| gate.hold("/backfill/"));
    bob.join(&room, &mute.map(|(server, _)| server.name()).join("&via=")).await;
    converge(&bob, &ada, &room).await;
    has_membership(&members[2], &room, &bob, "join").await;

    let page = bob.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();

    assert_eq!(texts(&page["chunk"], "/content/body"), ["Long ago"]);
}

#[tokio::test]
async fn a_newcomers_scroll_forwards_begins_where_the_room_begins() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = (public_room(&hub).await, home.user("bob").await);
    let said = Vec::from_iter((0..200).map(|n| n.to_string()));
    for text in &said {
        ada.say(&room, text).await;
    }
    bob.join(&room, hub.name()).await;

    let (mut read, mut from) = (Vec::new(), String::new());
    loop {
        let page = bob.get(&format!("/rooms/{room}/messages?dir=f&limit=30{from}")).await.ok();
        read.extend(texts(&page["chunk"], "/content/body").iter().map(ToString::to_string));
        let Some(end) = page["end"].as_str() else { break };
        from = format!("&from={end}");
    }
    assert_eq!(read, said);
}
