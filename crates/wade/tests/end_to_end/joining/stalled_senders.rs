//! Joining a room in which some senders give nobody their keys.

use serde_json::{Value, json};

use super::{Pen, pdu, public_room, push};
use crate::harness::{Puppet, World, eventually, texts};

/// The newest message cites the keyless one, which is too old for the screen.
#[tokio::test]
async fn a_resident_that_has_passed_a_keyless_message_still_offers_a_first_screen() {
    let world = World::new();
    let ((hub, gate), newcomer, relay) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let (pen, ghost) = (Pen::of(&relay, &hub, &ada, &room).await, Puppet::unreachable(&world));
    let template = async || relay.make_join(&room, hub.name()).await.ok()["event"].take();
    let depth = |template: Value| template["depth"].as_u64().unwrap();
    let mut last = ada.say(&room, "First").await;
    let ghosts_pen = Pen::forging(&ghost.identity, ghost.user().as_str(), &ada, &room).await;
    let keyless = ghosts_pen.at_depth(depth(template().await)).message("Keyless", &last);
    relay.keep(pdu(&keyless));
    for number in 0..30 {
        last = ada.say(&room, &format!("Earlier {number}")).await;
    }
    let content = json!({ "msgtype": "m.text", "body": "Both" });
    let pen = pen.at_depth(depth(template().await));
    let both = pen.merge("m.room.message", None, content, &[&last, keyless.id().as_str()]);
    push(&relay, &hub, &[pdu(&both)]).await.ok();
    let is_head = async || (template().await["prev_events"] == json!([both.id()])).then_some(());
    eventually("the hub goes on without it", is_head).await;
    let (offers, mut offered) = tokio::sync::mpsc::unbounded_channel();
    gate.falsify("/make_join/", move |answer| _ = offers.send(answer.to_string()));
    for way in ["/event", "/get_missing_events/", "/backfill/", "/state", ".heads/"] {
        gate.hold(way);
    }

    bob.join(&room, hub.name()).await;

    assert!(offered.recv().await.unwrap().contains("rest_depth"));
    let path = format!("/rooms/{room}/messages?dir=b&limit=4");
    let screen = async || {
        let bodies = texts(&bob.get(&path).await.ok()["chunk"], "/content/body").join(", ");
        bodies.contains("Earlier 28").then_some(bodies)
    };
    assert_eq!(eventually("the first screen comes", screen).await, "Both, Earlier 29, Earlier 28");
}
