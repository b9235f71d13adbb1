//! The resident is lost with what it had not told the room: our join, and that join's parent.

use std::collections::BTreeSet;

use ruma::api::federation::event::{
    get_event::v1 as get_event, get_room_state_ids::v1 as state_ids,
};
use serde_json::{Value, from_value};

use super::{converge, public_room};
use crate::harness::{Puppet, Server, Speaks, World, escape, eventually};

#[tokio::test]
async fn a_join_whose_resident_is_silent_is_pushed_behind_its_parent() {
    let world = World::new();
    let (mut newcomer, (mut hub, gate), plain) =
        (Server::new(&world), world.gated_wade().await, Puppet::new(&world).await);
    newcomer.set("federation.repair", false).start().await;
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    plain.join(&room, hub.name()).await;
    plain.shut_out(hub.name());
    let parent = ada.say(&room, "Only here").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    let is_held = async || (bob.event(&room, &escape(&parent)).await.status == 200).then_some(());
    eventually("the parent has come", is_held).await;

    hub.kill();

    let pushed = plain.is_pushed(|event| event["sender"] == bob.id).await;
    let [.., parent, _] = &pushed[..] else { panic!("{pushed:?}") };
    assert_eq!(parent["content"]["body"], "Only here");
}

#[tokio::test]
async fn the_state_before_a_joins_sole_parent_is_told_if_that_changes_no_state() {
    for is_message in [true, false] {
        let world = World::new();
        let ((hub, gate), newcomer, plain) =
            tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
        let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
        // Without a name, the answer to a join has all of its few members.
        let room = ada.create_public_room().await;
        plain.join(&room, hub.name()).await;
        ada.say(&room, "Lost for good").await;
        let parent = match is_message {
            true => ada.say(&room, "Lost").await,
            false => ada.set_topic(&room, "Lost").await,
        };
        let expected = BTreeSet::from_iter(ada.state(&room).await.into_values());
        // The hub tells the state at the join and gives its parent, and nothing that is older.
        gate.forbid(&["/state", "/event/", "/get_missing_events/"]);
        gate.falsify("/send_join/", |answer| answer["members_omitted"] = false.into());
        gate.falsify("/backfill/", |answer| {
            let is_parent = |it: &Value| it["content"].to_string().contains(r#""Lost""#);
            answer["pdus"].as_array_mut().unwrap().retain(is_parent);
        });
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        let is_held = async || {
            // The scroll fetches the parent, and may then fail for want of older events.
            let _ = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=2")).await;
            let request = get_event::Request::new(parent.parse().unwrap());
            (plain.ask(newcomer.name(), request).await.status == 200).then_some(())
        };
        eventually("the parent has come", is_held).await;

        let request = state_ids::Request::new(parent.parse().unwrap(), room.parse().unwrap());
        let answer = plain.ask(newcomer.name(), request).await;

        let told = from_value::<BTreeSet<String>>(answer.body["pdu_ids"].clone());
        assert_eq!(told.ok(), is_message.then_some(expected), "{}", answer.body);
    }
}
