//! Events that Synapse takes from its users, and that trouble a JSON library.

use serde_json::json;
use wade_graph::escaping::ESCAPED;

use super::{Synapse, agree_on_state};
use crate::{
    harness::{Puppet, User, World, escape},
    security::unstorable_events::{Deed, Vandal},
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn the_key_that_serde_json_reserves_is_hashed_and_signed_as_synapse_does_it() {
    let world = World::new();
    let (wade, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (olive, reg, gus) = tokio::join!(
        User::register(synapse.client(), "olive"),
        User::register(synapse.client(), "reg"),
        wade.user("gus")
    );
    let room = olive.create_room(json!({ "preset": "public_chat", "name": "Odd" })).await;
    reg.join(&room, &gate.address().to_string()).await;
    let member = format!("m.room.member/{}", escape(&reg.id));
    // Synapse signs what the key's value says, so only with this one is its signature right.
    let joined = json!({ ESCAPED: r#"{"membership":"join"}"#, "membership": "join" });
    reg.set_state(&room, &member, joined.clone()).await;
    olive.say(&room, "Welcome").await;

    gus.join(&room, &gate.address().to_string()).await;
    agree_on_state(&room, &olive, &gus).await;

    assert_eq!(gus.content(&room, &member).await.ok()[ESCAPED], joined[ESCAPED]);
    let (path, content) = (
        format!("/rooms/{room}/send/m.room.message/1"),
        json!({ ESCAPED: "1", "body": ESCAPED, "msgtype": "m.text" }),
    );
    for (sender, reader) in [(&gus, &olive), (&olive, &gus)] {
        let sent = sender.put(&path, content.clone()).await.text("event_id");
        assert_eq!(reader.sees(&room, &sent).await["content"], content);
    }
}

/// With any other value under that key, Synapse signs something else than the event that it keeps.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn an_event_that_synapse_has_itself_signed_wrongly_is_left_out_and_the_room_turns_full() {
    let world = World::new();
    let (wade, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (olive, reg, gus) = tokio::join!(
        User::register(synapse.client(), "olive"),
        User::register(synapse.client(), "reg"),
        wade.user("gus")
    );
    let room = olive.create_room(json!({ "preset": "public_chat", "name": "Odd" })).await;
    reg.join(&room, &gate.address().to_string()).await;
    let member = format!("m.room.member/{}", escape(&reg.id));
    reg.set_state(&room, &member, json!({ ESCAPED: "1", "membership": "join" })).await;
    reg.set_state(&room, &member, json!({ "displayname": "Later", "membership": "join" })).await;
    olive.say(&room, "Welcome").await;

    gus.join(&room, &gate.address().to_string()).await;

    let mut expected = olive.state(&room).await;
    expected.remove(&("m.room.member".to_owned(), reg.id.clone()));
    assert_eq!(gus.state(&room).await, expected);
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn no_event_that_a_member_pushes_to_us_cuts_synapse_off() {
    let world = World::new();
    let (hub, (synapse, _gate), puppet) =
        tokio::join!(world.wade(), Synapse::start(&world), Puppet::new(&world));
    let (ada, sam) = (hub.user("ada").await, User::register(synapse.client(), "sam").await);
    let room = &ada.create_public_room().await;
    let vandal = Vandal::joining(&puppet, &hub, &ada, room).await;
    sam.join(room, hub.name()).await;
    agree_on_state(room, &ada, &sam).await;

    for deed in Deed::ALL {
        vandal.commit(deed, &ada.say(room, "Before").await).await;
        sam.sees(room, &ada.say(room, &format!("After {deed:?}")).await).await;
        agree_on_state(room, &ada, &sam).await;
    }
    for deed in [Deed::LargestMessage, Deed::NumberForLabels] {
        let (_, child) = vandal.build_on(deed, &ada.say(room, "Before").await).await;
        ada.sees(room, &child).await;
        sam.sees(room, &ada.say(room, &format!("After a child of {deed:?}")).await).await;
        agree_on_state(room, &ada, &sam).await;
    }
}

/// Synapse's answers write DEL as `\u007f`, so an event of 60 kB comes as 360 kB.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn events_that_synapse_writes_six_times_as_long_are_taken() {
    let world = World::new();
    let (wade, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (olive, reg, gus) = tokio::join!(
        User::register(synapse.client(), "olive"),
        User::register(synapse.client(), "reg"),
        wade.user("gus")
    );
    let room = olive.create_room(json!({ "preset": "public_chat", "name": "Odd" })).await;
    reg.join(&room, &gate.address().to_string()).await;
    let (member, padding) = (format!("m.room.member/{}", escape(&reg.id)), "\x7f".repeat(60_000));
    // The second may come with the first one's content in its `unsigned`.
    for name in ["Reg", "Reginald"] {
        let content = json!({ "displayname": name, "membership": "join", "padding": padding });
        reg.set_state(&room, &member, content).await;
    }
    reg.set_state(&room, &member, json!({ "membership": "join", "padding": padding })).await;
    olive.say(&room, "Welcome").await;

    gus.join(&room, &gate.address().to_string()).await;

    agree_on_state(&room, &olive, &gus).await;
    assert_eq!(gus.content(&room, &member).await.ok()["padding"], padding);
}
