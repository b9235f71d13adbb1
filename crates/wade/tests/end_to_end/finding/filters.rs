//! Filtered pages of history, which pass over whole blocks of the log by the index.

use serde_json::{Value, json};

use super::{chatter, redact};
use crate::{
    harness::{Puppet, Server, User, World, escape, eventually, texts},
    joining::{Pen, pdu, public_room, push},
};

const NOTE: &str = "org.example.note";

async fn page(user: &User, room: &str, filter: &Value, query: &str) -> Value {
    let filter = escape(&filter.to_string());
    user.get(&format!("/rooms/{room}/messages?filter={filter}&{query}")).await.ok()
}

/// The bodies that pass the filter, oldest first. They are the same in both directions, and in pages of any size.
async fn passing(user: &User, room: &str, filter: Value) -> Vec<String> {
    let mut scrolls = Vec::new();
    for (dir, limit) in [("f", 1), ("f", 50), ("b", 1), ("b", 50)] {
        let (mut bodies, mut from) = (Vec::new(), Some(String::new()));
        while let Some(token) = from {
            let page =
                page(user, room, &filter, &format!("dir={dir}&limit={limit}&from={token}")).await;
            bodies.extend(texts(&page["chunk"], "/content/body"));
            from = page["end"].as_str().map(escape);
        }
        if dir == "b" {
            bodies.reverse();
        }
        scrolls.push(bodies);
    }
    scrolls.dedup();
    assert_eq!(scrolls.len(), 1, "{filter}: {scrolls:?}");
    scrolls.remove(0)
}

/// Ada's room, in which a few other events lie among 1,170 of her messages, and Bob.
async fn long_room(server: &Server) -> (User, String, User) {
    let ((ada, room), bob) = (public_room(server).await, server.user("bob").await);
    let file = |name| json!({ "body": name, "msgtype": "m.file", "url": "mxc://example.org/1" });
    bob.join(&room, server.name()).await;
    ada.send(&room, "m.room.message", file("First file")).await;
    chatter(&ada, &room).await;
    let regretted = ada.send(&room, "m.room.message", file("Regretted")).await;
    chatter(&ada, &room).await;
    bob.send(&room, NOTE, file("Bob's file")).await;
    bob.say(&room, "Bob's words").await;
    for _ in 0..7 {
        chatter(&ada, &room).await;
    }
    redact(&ada, &room, &regretted).await;
    ada.send(&room, NOTE, json!({ "body": "Last note" })).await;
    // This waits for the index.
    ada.get(&super::v1(&room, "threads")).await.ok();
    (ada, room, bob)
}

async fn check_filters(ada: &User, room: &str, bob: &User) {
    let passing = async |filter| passing(ada, room, filter).await;
    assert_eq!(passing(json!({ "contains_url": true })).await, ["First file", "Bob's file"]);
    assert_eq!(passing(json!({ "senders": [bob.id] })).await, ["Bob's file", "Bob's words"]);
    assert_eq!(passing(json!({ "not_senders": [ada.id] })).await, ["Bob's file", "Bob's words"]);
    assert_eq!(passing(json!({ "types": ["m.no", NOTE] })).await, ["Bob's file", "Last note"]);
    assert_eq!(passing(json!({ "types": ["m.no", "org.*"] })).await, ["Bob's file", "Last note"]);
    assert_eq!(passing(json!({ "types": [NOTE], "contains_url": false })).await, ["Last note"]);
    assert_eq!(passing(json!({ "types": [] })).await, [""; 0]);

    let files = page(ada, room, &json!({ "contains_url": true }), "dir=b").await;
    assert_eq!(texts(&files["chunk"], "/content/body"), ["Bob's file", "First file"]);
}

#[tokio::test]
async fn one_filtered_page_finds_a_few_events_among_a_thousand() {
    let mut server = World::new().wade().await;
    let (ada, room, bob) = &long_room(&server).await;
    check_filters(ada, room, bob).await;
    server.crash_and_restart().await;
    check_filters(ada, room, bob).await;
}

#[tokio::test]
async fn a_filter_misses_nothing_in_the_blocks_that_an_earlier_build_has_indexed() {
    let server = World::on_postgres().wade().await;
    let (ada, room, bob) = &long_room(&server).await;
    let (cluster, url) = server.postgres().unwrap();
    for blocks in ["number % 2 = 0", "true"] {
        cluster.sql(url, &format!("DELETE FROM block_kinds WHERE {blocks}")).unwrap();
        check_filters(ada, room, bob).await;
    }
}

#[tokio::test]
async fn a_filter_finds_a_late_event_at_its_place_in_a_block_that_has_no_other_of_its_kind() {
    let world = World::new();
    let (hub, north) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, room) = &public_room(&hub).await;
    let bea = Pen::of(&north, &hub, ada, room).await;
    ada.send(room, NOTE, json!({ "body": "Early" })).await;
    chatter(ada, room).await;
    let late = bea.event(NOTE, None, json!({ "body": "Late" }), &ada.say(room, "Question").await);
    let answer = bea.at_depth(1001).message("Answer", late.id().as_str());
    push(&north, &hub, &[pdu(&answer)]).await.ok();
    ada.sees(room, answer.id().as_str()).await;
    chatter(ada, room).await;
    ada.send(room, NOTE, json!({ "body": "Later" })).await;

    push(&north, &hub, &[pdu(&late)]).await.ok();

    let is_in_place =
        |all: Vec<String>| all.windows(2).any(|it| it == ["Late", "Answer"]).then_some(());
    eventually("it is in place", async || is_in_place(ada.history(room).await)).await;
    assert_eq!(passing(ada, room, json!({ "types": [NOTE] })).await, ["Early", "Late", "Later"]);
}
