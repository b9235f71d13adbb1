//! A server that was away gets everything, in order, even if the sender is gone by then.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use wade_protocol::missed;

use super::{Member, Scene};
use crate::{
    harness::{Puppet, escape, eventually, texts},
    joining::{Pen, pdu, push},
};

/// Returns the texts in the order that the hub shows them.
async fn talk_while_both_are_away(scene: &mut Scene, count: usize) -> (Member, Vec<String>) {
    let origin = scene.another().await;
    let Scene { room, hub, wade, plain, .. } = scene;
    wade.server.kill();
    plain.server.kill();
    let say = |n: usize| {
        let (origin, room) = (&origin, &room);
        async move { origin.user.say(room, &n.to_string()).await }
    };
    stream::iter(0..count).map(say).buffer_unordered(32).count().await;
    follows(hub, room, &origin.user.say(room, "That is all").await).await;
    let texts = hub.user.history(room).await;
    assert_eq!(texts.len(), count + 1);
    (origin, texts)
}

/// Waits for `last` for as long as the member's log keeps growing.
async fn follows(member: &Member, room: &str, last: &str) {
    let newest = format!("/rooms/{room}/messages?dir=b&limit=1");
    let mut seen = None;
    while member.user.event(room, &escape(last)).await.status != 200 {
        let progress = async || {
            let now = Some(member.user.get(&newest).await.ok()["chunk"][0]["event_id"].clone());
            let is_done = member.user.event(room, &escape(last)).await.status == 200;
            (is_done || now != seen).then_some(now)
        };
        seen = eventually(&format!("{} comes closer to {last}", member.name()), progress).await;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Return {
    ToSilence,
    /// The first thing that it hears is the newest event, whose parents it then follows back.
    ToNews,
}

async fn away_for(count: usize, to: Return) -> Scene {
    let mut scene = Scene::new().await;
    let (mut origin, mut texts) = talk_while_both_are_away(&mut scene, count).await;
    origin.server.kill();
    let Scene { room, hub, wade, plain, .. } = &mut scene;
    if to == Return::ToNews {
        texts.push("Welcome back".to_owned());
        hub.user.say(room, "Welcome back").await;
    }
    let newest = hub.user.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();

    for member in [wade, plain] {
        member.server.start().await;
        let began = Instant::now();
        follows(member, room, newest["chunk"][0]["event_id"].as_str().unwrap()).await;
        eprintln!(
            "{to:?}: {count} events in {:?}, {} MiB",
            began.elapsed(),
            member.server.peak_memory_mib()
        );
        assert!(member.user.history(room).await == texts, "{} shows another order", member.name());
    }
    scene
}

#[tokio::test]
async fn a_server_that_was_away_for_more_than_a_page_gets_it_all_oldest_first() {
    let Scene { hub, wade, .. } = &away_for(1200, Return::ToSilence).await;
    let requests = [hub.gate.requests(), wade.gate.requests()].concat();
    assert!(requests.iter().all(|request| !request.contains("/get_missing_events/")));
}

#[tokio::test]
async fn a_server_that_was_away_gets_it_all_though_the_newest_event_gets_there_first() {
    away_for(1200, Return::ToNews).await;
}

#[tokio::test]
async fn what_it_said_while_it_was_cut_off_does_not_hide_what_it_missed() {
    let Scene { world, room, hub, .. } = &Scene::new().await;
    let peer = Puppet::new(world).await;
    let pen = Pen::of(&peer, &hub.server, &hub.user, room).await;
    let mut tip = hub.user.say(room, "Before").await;
    for text in ["One", "Two", "Three"] {
        hub.user.say(room, text).await;
    }
    for _ in 0..24 {
        let next = |_| {
            let event = pen.message("Meanwhile", &tip);
            tip = event.id().to_string();
            pdu(&event)
        };
        push(&peer, &hub.server, &Vec::from_iter((0..50).map(next))).await.ok();
    }
    follows(hub, room, &tip).await;

    let known = vec![tip.parse().unwrap()];
    let request = missed::Request::new(room.parse().unwrap(), known, Default::default());
    let page = peer.ask(hub.name(), request).await.ok();
    assert_eq!(texts(&page["pdus"], "/content/body"), ["One", "Two", "Three"]);
}

#[tokio::test]
async fn a_server_that_was_away_is_given_just_what_it_chooses_from_a_listing_of_the_log() {
    let Scene { world, room, hub, .. } = &Scene::new().await;
    let peer = Puppet::new(world).await;
    peer.join(room, hub.name()).await;
    let mut said = Vec::new();
    for text in ["One", "Two", "Three"] {
        said.push(hub.user.say(room, text).await);
    }
    let choose = async |from, lacks| {
        let request = missed::Request::new(room.parse().unwrap(), Vec::new(), Default::default());
        let choice = Some(missed::Choice { from, lacks });
        peer.ask(hub.name(), missed::Request { choice, ..request }).await.ok()
    };

    let listing = choose(Default::default(), Vec::new()).await["next"].take();
    let missed::Listing { from, events } = serde_json::from_value(listing).unwrap();
    let lacks = events.iter().map(|id| *id == said[0] || *id == said[2]).collect();
    let page = choose(from, lacks).await;

    assert_eq!(texts(&page["pdus"], "/content/body"), ["One", "Three"]);
    assert_eq!(page["has_more"], false);
}

#[tokio::test]
#[ignore = "takes minutes, and wants a release build"]
async fn a_server_that_was_away_for_a_hundred_thousand_events_gets_them_in_bounded_memory() {
    for to in [Return::ToSilence, Return::ToNews] {
        let Scene { wade, plain, .. } = &away_for(100_000, to).await;
        for member in [wade, plain] {
            assert!(member.server.peak_memory_mib() < 512, "a small server has 1 GiB in all");
        }
    }
}
