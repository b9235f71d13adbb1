//! A newcomer's matrix-js-sdk opens a pin, a link and a thread from long before the join.

use serde_json::json;

use super::{Library, Person, Synapse};
use crate::harness::{Client, Gate, User, World, eventually};

async fn a_newcomer_reaches_old_events(world: &World, host: Client, gate: &Gate) {
    let (newcomer, olive) = tokio::join!(world.wade(), User::register(host, "olive"));
    let options = json!({ "preset": "public_chat", "room_alias_name": "river" });
    let (room, mut said) = (&olive.create_room(options).await, Vec::new());
    for number in 0..1250 {
        said.push(olive.say(room, &number.to_string()).await);
    }
    olive.set_state(room, "m.room.pinned_events", json!({ "pinned": [said[5]] })).await;
    let account = newcomer.user("gus").await;
    let mut gus = Person::log_in(world, account, "gus", Library::JsSdk).await;
    gus.joins(&format!("#river:{}", gate.address())).await;
    let thread = json!({ "rel_type": "m.thread", "event_id": said[10] });
    let reply = json!({ "msgtype": "m.text", "body": "Still true", "m.relates_to": thread });
    olive.send(room, "m.room.message", reply).await;

    assert_eq!(gus.does("pins", json!({ "room": room })).await, json!(["5"]));
    eventually("the thread has its root and the reply", async || {
        let threads = gus.does("threads", json!({ "room": room })).await;
        (threads == json!([{ "root": "10", "last": "Still true" }])).then_some(())
    })
    .await;
    let around = gus.does("follow_link", json!({ "room": room, "event": said[100] })).await;
    let around: Vec<String> = serde_json::from_value(around).unwrap();
    let around = Vec::from_iter(around.iter().map(|body| body.parse::<u32>().unwrap()));
    assert!(around.contains(&80) && around.contains(&120), "{around:?}");
    assert!(around.array_windows().all(|&[one, next]| next == one + 1), "{around:?}");
    let pages = gate.requests().iter().filter(|it| it.contains("/backfill/")).count();
    assert!(pages < 10, "{pages} requests");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_client_opens_an_old_pin_link_and_thread_after_a_join_through_synapse() {
    let world = World::new();
    let (synapse, gate) = Synapse::start(&world).await;
    a_newcomer_reaches_old_events(&world, synapse.client(), &gate).await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_client_opens_an_old_pin_link_and_thread_after_a_join_through_wade() {
    let world = World::new();
    let (wade, gate) = world.gated_wade().await;
    a_newcomer_reaches_old_events(&world, wade.client(), &gate).await;
}
