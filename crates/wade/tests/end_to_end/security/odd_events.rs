//! One odd event never spoils the request, the answer or the room that it comes in.

use serde_json::{Value, json};
use wade_graph::escaping::ESCAPED;

use crate::{
    harness::{Puppet, Speaks, Victim, World, escape},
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

/// An invite through a third party needs no signature of its sender, so this one pretends to be one.
#[tokio::test]
async fn an_odd_content_excuses_no_signature_and_keeps_no_newcomer_partial() {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let (puppet, newcomer) = tokio::join!(Puppet::new(world), world.wade());
    let own = Pen::of(&puppet, server, ada, room).await.citing_join_rules(ada).await;
    let adas = Pen::forging(&puppet.identity, &ada.id, ada, room).await;
    let (adas, parent) = (adas.citing_join_rules(ada).await, ada.say(room, "Hello").await);
    let (joined, guest) = (odd(json!({ "membership": "join" })), "@guest:elsewhere.test");
    let renamed = own.event("m.room.member", Some(puppet.user().as_str()), joined, &parent);
    let invites = [json!({}), json!(7), json!(null)].map(|pretence| {
        let content = odd(json!({ "membership": "invite", "third_party_invite": pretence }));
        pdu(&adas.event("m.room.member", Some(guest), content, &parent))
    });

    let attack = async {
        push(&puppet, server, &invites).await.ok();
        push(&puppet, server, &[pdu(&renamed)]).await.ok();
        ada.sees(room, renamed.id().as_str()).await;
        let cleo = newcomer.user("cleo").await;
        cleo.join(room, server.name()).await;
        converge(&cleo, ada, room).await;
    };
    victim.withstands(attack).await;
    assert!(!ada.state(room).await.contains_key(&("m.room.member".into(), guest.into())));
}
