//! Pins, links and threads reach an event from long before our join, without all that came between.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use axum::{Json, Router, routing::get};
use http::StatusCode;
use ruma::{MilliSecondsSinceUnixEpoch, UInt};
use serde_json::{Value, json};

use super::{redact, related, v1};
use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, texts},
    joining::{Pen, converge, has_membership, pdu, public_room, push},
};

const NOWHERE: &str = "$AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

struct Scene {
    hub: Server,
    gate: Gate,
    newcomer: Server,
    puppet: Puppet,
    ada: User,
    bob: User,
    room: String,
    world: World,
}

impl Scene {
    async fn new(speaks: Speaks) -> Self {
        let world = World::new();
        let ((hub, gate), newcomer, puppet) =
            tokio::join!(world.gated(speaks), world.wade(), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        Self { hub, gate, newcomer, puppet, ada, bob, room, world }
    }

    /// Gives the IDs of 1,500 messages, which have their numbers for bodies. They come `width` to a
    /// generation, and in bursts with long silences between them.
    async fn long_past(&self, width: usize) -> Vec<String> {
        self.past_of(1500, width).await
    }

    async fn past_of(&self, length: u32, width: usize) -> Vec<String> {
        let Self { hub, puppet, ada, room, .. } = self;
        let pen = Pen::of(puppet, hub, ada, room).await;
        let start = [ada.set_topic(room, "The past").await];
        let (mut ids, mut pdus) = (Vec::<String>::new(), Vec::new());
        let long_ago = MilliSecondsSinceUnixEpoch::now().0 - UInt::from(100_000_000_u32);
        for number in 0..length {
            let generation = number as usize / width;
            let parents = generation.checked_sub(1).map(|it| &ids[it * width..][..width]);
            let parents = Vec::from_iter(parents.unwrap_or(&start).iter().map(String::as_str));
            let date = long_ago + UInt::from(number * 100 + number / 170 * 3_600_000);
            let pen = pen.clone().at_depth(1000 + generation as u64);
            let content = json!({ "msgtype": "m.text", "body": number.to_string() });
            let event = pen.dated(MilliSecondsSinceUnixEpoch(date)).merge(
                "m.room.message",
                None,
                content,
                &parents,
            );
            pdus.push(pdu(&event));
            ids.push(event.id().to_string());
        }
        for some in pdus.chunks(50) {
            push(puppet, hub, some).await.ok();
        }
        ada.sees(room, ids.last().unwrap()).await;
        ids
    }

    async fn bob_joins(&self) {
        self.bob.join(&self.room, self.hub.name()).await;
        converge(&self.bob, &self.ada, &self.room).await;
    }

    fn pages_asked_for(&self) -> usize {
        self.gate.requests().iter().filter(|it| it.contains("/backfill/")).count()
    }

    async fn context(&self, event: &str) -> Value {
        self.bob.get(&format!("/rooms/{}/context/{}?limit=6", self.room, escape(event))).await.ok()
    }

    /// The bodies of all the messages that Bob finds by paging on from a token, in that order.
    async fn scroll(&self, direction: &str, from: &Value) -> Vec<String> {
        let (mut bodies, mut from) = (Vec::new(), from.as_str().map(escape));
        while let Some(token) = from {
            let path =
                format!("/rooms/{}/messages?dir={direction}&limit=30&from={token}", self.room);
            let page = self.bob.get(&path).await.ok();
            bodies.extend(texts(&page["chunk"], "/content/body"));
            from = page["end"].as_str().map(escape);
        }
        bodies
    }

    /// Messages of one generation may come in any order.
    async fn assert_whole_past_is_reached_from(&self, ids: &[String], number: usize, width: usize) {
        let context = self.context(&ids[number]).await;
        let mut all = texts(&context["events_before"], "/content/body");
        all.extend(self.scroll("b", &context["start"]).await);
        all.reverse();
        all.push(number.to_string());
        all.extend(texts(&context["events_after"], "/content/body"));
        all.extend(self.scroll("f", &context["end"]).await);
        let mut all = Vec::from_iter(all.iter().map(|body| body.parse::<usize>().unwrap()));
        assert!(all.is_sorted_by_key(|number| number / width), "{all:?}");
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..ids.len()));
    }
}

fn numbers(range: Range<u32>) -> Vec<String> {
    range.map(|number| number.to_string()).collect()
}

#[tokio::test]
async fn an_old_event_costs_one_request_and_is_kept_through_a_restart() {
    for speaks in [Speaks::PlainMatrix, Speaks::Wade] {
        let mut scene = Scene::new(speaks).await;
        let ids = scene.long_past(1).await;
        scene.bob_joins().await;

        assert_eq!(scene.bob.event(&scene.room, &ids[100]).await.ok()["content"]["body"], "100");

        assert_eq!(scene.pages_asked_for(), 1);
        scene.hub.kill();
        scene.newcomer.crash_and_restart().await;
        assert_eq!(scene.bob.event(&scene.room, &ids[100]).await.ok()["content"]["body"], "100");
    }
}

#[tokio::test]
async fn an_old_event_is_read_under_partial_state() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, Scene { hub, gate, bob, room, .. }) = (scene.long_past(1).await, &scene);
    gate.hold("/state");
    bob.join(room, hub.name()).await;

    for number in [100, 1499] {
        assert_eq!(bob.event(room, &ids[number]).await.ok()["content"]["body"], number.to_string());
    }
}

#[tokio::test]
async fn a_link_to_an_old_event_shows_its_neighbours_at_the_cost_of_a_few_requests() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let ids = scene.long_past(1).await;
    scene.bob_joins().await;

    let context = scene.context(&ids[200]).await;

    assert_eq!(context["event"]["content"]["body"], "200");
    assert_eq!(texts(&context["events_before"], "/content/body"), ["199", "198", "197"]);
    assert_eq!(texts(&context["events_after"], "/content/body"), numbers(201..204));
    assert!(scene.pages_asked_for() <= 4, "{} requests", scene.pages_asked_for());
}

#[tokio::test]
async fn paging_from_an_old_event_has_each_message_once_from_the_creation_to_the_present() {
    for width in [1, 3] {
        let scene = Scene::new(Speaks::Wade).await;
        let ids = scene.long_past(width).await;
        scene.bob_joins().await;

        scene.assert_whole_past_is_reached_from(&ids, 240, width).await;
    }
}

#[tokio::test]
async fn paging_forward_from_an_old_event_skips_nothing_though_no_peer_finds_events_by_date() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let ids = scene.long_past(1).await;
    scene.bob_joins().await;
    scene.gate.forbid(&["/timestamp_to_event/"]);

    scene.assert_whole_past_is_reached_from(&ids, 240, 1).await;
}

#[tokio::test]
async fn a_date_is_found_though_only_the_sixth_server_that_is_asked_knows_it() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, asked) = (scene.past_of(2300, 1).await, Arc::new(AtomicUsize::new(0)));
    let found = json!({ "event_id": ids[7], "origin_server_ts": 2 });
    let answer = async move || match asked.fetch_add(1, Ordering::Relaxed) {
        4 => (StatusCode::OK, Json(found)),
        _ => (StatusCode::NOT_FOUND, Json(json!({ "errcode": "M_NOT_FOUND" }))),
    };
    let routes =
        Router::new().route("/_matrix/federation/v1/timestamp_to_event/{room}", get(answer));
    for _ in 0..5 {
        Puppet::serving(&scene.world, routes.clone())
            .await
            .join(&scene.room, scene.hub.name())
            .await;
    }
    scene.bob_joins().await;
    scene.gate.forbid(&["/timestamp_to_event/"]);

    let answer = scene.bob.get(&v1(&scene.room, "timestamp_to_event?ts=1&dir=f")).await.ok();

    assert_eq!(answer["event_id"], ids[7]);
}

#[tokio::test]
async fn new_replies_in_threads_that_began_before_the_join_are_listed() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, Scene { ada, bob, room, .. }) = (scene.long_past(1).await, &scene);
    scene.bob_joins().await;
    let roots = [&ids[10], &ids[20], NOWHERE, &ids[30], &ids[40]];
    for root in roots {
        bob.sees(room, &ada.send(room, "m.room.message", related("Re", "m.thread", root)).await)
            .await;
    }

    let replies =
        bob.get(&v1(room, &format!("relations/{}/m.thread", escape(&ids[10])))).await.ok();
    let (mut threads, mut from) = (Vec::new(), Some(String::new()));
    while let Some(token) = from {
        let page = bob.get(&v1(room, &format!("threads?limit=2&from={token}"))).await.ok();
        threads.extend(page["chunk"].as_array().unwrap().clone());
        from = page["next_batch"].as_str().map(str::to_owned);
    }

    assert_eq!(texts(&replies["chunk"], "/content/body"), ["Re"]);
    assert_eq!(texts(&json!(threads), "/content/body"), ["40", "30", "20", "10"]);
    assert!(threads.iter().all(|it| it["unsigned"]["m.relations"]["m.thread"]["count"] == 1));
    assert_eq!(scene.pages_asked_for(), roots.len());
}

#[tokio::test]
async fn a_thread_that_began_shortly_before_the_join_has_its_earlier_replies() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { ada, bob, room, .. } = &scene;
    let root = ada.say(room, "Root").await;
    ada.send(room, "m.room.message", related("Earlier", "m.thread", &root)).await;
    super::chatter(ada, room).await;
    scene.bob_joins().await;

    let replies = bob.get(&v1(room, &format!("relations/{}", escape(&root)))).await.ok();

    assert_eq!(texts(&replies["chunk"], "/content/body"), ["Earlier"]);
}

#[tokio::test]
async fn an_id_that_exists_nowhere_is_asked_for_once() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { ada, bob, room, .. } = &scene;
    super::chatter(ada, room).await;
    scene.bob_joins().await;

    for path in ["event", "context"].map(|kind| format!("/rooms/{room}/{kind}/{NOWHERE}")) {
        bob.get(&path).await.refused(404, "M_NOT_FOUND");
    }
    bob.get(&v1(room, &format!("relations/{NOWHERE}"))).await.refused(404, "M_NOT_FOUND");

    assert_eq!(scene.pages_asked_for(), 1);
}

#[tokio::test]
async fn an_old_event_is_asked_for_again_if_no_server_has_answered() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { gate, ada, bob, room, .. } = &scene;
    let pinned = ada.say(room, "The rules").await;
    super::chatter(ada, room).await;
    scene.bob_joins().await;
    gate.lose_answers("/backfill/");

    let refusal = bob.event(room, &pinned).await.refused(404, "M_NOT_FOUND");
    assert!(refusal["error"].as_str().unwrap().contains("no other server has answered"));

    gate.release();
    bob.event(room, &pinned).await.ok();
}

#[tokio::test]
async fn an_old_event_is_read_only_by_those_whom_its_own_state_allows() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { hub, newcomer, ada, bob, room, .. } = &scene;
    let set =
        |to| ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": to }));
    // The hub gives our server the content for Cy's sake.
    let cy = newcomer.user("cy").await;
    set("invited").await;
    ada.act(room, "invite", &cy).await.ok();
    let ids = scene.long_past(1).await;
    set("shared").await;
    scene.bob_joins().await;
    cy.join(room, hub.name()).await;

    assert_eq!(cy.event(room, &ids[100]).await.ok()["content"]["body"], "100");
    let context = cy.get(&format!("/rooms/{room}/context/{}", escape(&ids[100]))).await.ok();

    for id in [&ids[100], &ids[300]] {
        bob.event(room, id).await.refused(404, "M_NOT_FOUND");
    }
    assert_eq!(scene.scroll("b", &context["start"]).await, [""; 0]);
}

#[tokio::test]
async fn somebody_who_is_no_member_neither_has_an_old_event_fetched_nor_reads_one() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, Scene { newcomer, ada, bob, room, .. }) = (scene.long_past(1).await, &scene);
    scene.bob_joins().await;
    let eve = newcomer.user("eve").await;
    ada.act(room, "invite", &eve).await.ok();
    has_membership(bob, room, &eve, "invite").await;
    bob.event(room, &ids[100]).await.ok();

    for id in [&ids[100], &ids[200]] {
        eve.event(room, id).await.refused(404, "M_NOT_FOUND");
    }
    assert_eq!(scene.pages_asked_for(), 1);
}

#[tokio::test]
async fn an_old_event_is_redacted_whether_that_came_before_the_join_or_after() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, Scene { ada, bob, room, .. }) = (scene.long_past(1).await, &scene);
    redact(ada, room, &ids[100]).await;
    super::chatter(ada, room).await;
    scene.bob_joins().await;
    assert_eq!(bob.event(room, &ids[200]).await.ok()["content"]["body"], "200");

    redact(ada, room, &ids[200]).await;
    bob.sees(room, &ada.say(room, "Gone").await).await;

    for id in [&ids[100], &ids[200]] {
        assert_eq!(bob.event(room, id).await.ok()["content"], json!({}));
    }
}

/// The room's other server denies all of the history.
#[tokio::test]
async fn paging_back_from_an_old_event_does_not_end_while_the_resident_is_out_of_reach() {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let (ids, Scene { gate, bob, room, .. }) = (scene.long_past(1).await, &scene);
    scene.bob_joins().await;
    let (mut from, mut bodies) = (scene.context(&ids[240]).await["start"].take(), Vec::new());
    gate.answer_some(|request| request.contains("/backfill/").then_some((502, "")));

    loop {
        let token = escape(from.as_str().expect("history has ended"));
        let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=30&from={token}")).await;
        if page.status >= 500 {
            break;
        }
        bodies.extend(texts(&page.body["chunk"], "/content/body"));
        from = page.ok()["end"].take();
    }
    gate.release();

    bodies.extend(scene.scroll("b", &from).await);
    bodies.reverse();
    assert_eq!(bodies, numbers(0..237));
}
