//! One odd event never spoils the request, the answer or the room that it comes in.

use serde_json::{Value, json};
use wade_graph::escaping::ESCAPED;

use crate::{
    harness::{Puppet, Speaks, World, escape},
    joining::{Pen, converge, pdu, push},
};

/// Content that begins with the key which serde_json reserves.
fn odd(mut content: Value) -> Value {
    content[ESCAPED] = json!("{}");
    content["quoted"] = json!(format!("{ESCAPED}~"));
    content
}

#[tokio::test]
async fn the_key_that_serde_json_reserves_travels_like_any_other() {
    for speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let ((hub, _gate), newcomer) = tokio::join!(world.gated(speaks), world.wade());
        let (ada, dora, bob) =
            tokio::join!(hub.user("ada"), hub.user("dora"), newcomer.user("bob"));
        let room = ada.create_room(json!({ "preset": "public_chat", "name": "Odd" })).await;
        dora.join(&room, hub.name()).await;
        let (member, joined) =
            (format!("m.room.member/{}", escape(&dora.id)), odd(json!({ "membership": "join" })));
        dora.set_state(&room, &member, joined.clone()).await;
        ada.set_state(&room, "m.room.topic", odd(json!({ "topic": "Keys" }))).await;
        let send = format!("/rooms/{room}/send/m.room.message");
        ada.put(&format!("{send}/1"), odd(json!({ "body": "Before" }))).await.ok();

        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;

        assert_eq!(bob.content(&room, &member).await.ok(), joined);
        assert_eq!(bob.history(&room).await, ["Before"]);
        let after = odd(json!({ "body": "After" }));
        let sent = bob.put(&format!("{send}/2"), after.clone()).await.text("event_id");
        assert_eq!(ada.sees(&room, &sent).await["content"], after);
    }
}

#[tokio::test]
async fn the_good_events_of_a_transaction_are_taken_whatever_lies_beside_them() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let parent = ada.say(&room, "First").await;
    let nested = |depth| (0..depth).fold(json!(0), |inner, _| json!([inner]));
    let with = |field: &str, value: Value, text| {
        let mut event = pdu(&pen.message(text, &parent));
        event[field] = value;
        event
    };
    let reserved = odd(json!({ "body": "Reserved" }));

    let events = [
        json!(7),
        json!({ "room_id": room, ESCAPED: [] }),
        with("content", json!({ "body": 1.5 }), "Fraction"),
        with("extra", nested(200), "Too deep"),
        pdu(&pen.event("m.room.message", None, reserved, &parent)),
        // Synapse does not look inside `unsigned`.
        with("unsigned", json!({ "age": 1.5, "prev_content": nested(200) }), "Odd unsigned"),
        pdu(&pen.message("Plain", &parent)),
    ];
    push(&puppet, &hub, &events).await.ok();

    let mut history = ada.history(&room).await;
    history.sort();
    assert_eq!(history, ["First", "Odd unsigned", "Plain", "Reserved"]);
}
