//! A newcomer holds a message stripped, and a plain member that may read it asks for it.

use std::collections::BTreeMap;

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::federation::{
        backfill::get_backfill,
        event::{get_event, get_missing_events},
    },
    uint,
};
use serde_json::json;
use wade_graph::Verified;

use super::{Pen, converge, has_membership, pdu, public_room, push, scroll_back};
use crate::harness::{Puppet, World, eventually};

#[tokio::test]
async fn a_plain_member_gets_a_newcomers_blank_copy_only_once_no_other_reader_is_left() {
    let world = World::new();
    let (hub, home, plain) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    let closed = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", closed).await;
    let id = |id: String| OwnedEventId::try_from(id).unwrap();
    let hidden = id(ada.say(&room, "Nobody is here yet").await);
    // A puppet would give the newcomer the whole message.
    plain.serve_no_events();
    plain.join(&room, hub.name()).await;
    let said = id(ada.say(&room, "The meeting is at nine").await);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    scroll_back(&bob, &room).await;
    let hello = id(bob.say(&room, "Hello").await);
    let room_id = OwnedRoomId::try_from(room.as_str()).unwrap();
    let ask = |id: &OwnedEventId| plain.ask(home.name(), get_event::v1::Request::new(id.clone()));
    let is_decided = async || (ask(&hidden).await.status == 200).then_some(());
    eventually("what it may not read is served", is_decided).await;
    let messages_by_each_route = async || {
        let (from, until) = (vec![hello.clone()], vec![hidden.clone()]);
        let gap = get_missing_events::v1::Request::new(room_id.clone(), until, from);
        let page = get_backfill::v1::Request::new(room_id.clone(), vec![said.clone()], uint!(1));
        [ask(&said).await, plain.ask(home.name(), gap).await, plain.ask(home.name(), page).await]
            .map(|answer| answer.body.to_string().matches("m.room.message").count())
    };

    assert_eq!(messages_by_each_route().await, [0; 3]);

    ada.leave(&room).await;
    has_membership(&bob, &room, &ada, "leave").await;
    assert_eq!(messages_by_each_route().await, [1; 3]);
}

#[tokio::test]
#[should_panic(expected = "known issue: a blank copy is given while its holder is away")]
async fn a_plain_member_gets_no_blank_copy_while_the_server_that_has_it_whole_is_off() {
    let world = World::new();
    let (mut hub, mut home, plain) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    let closed = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", closed).await;
    let hidden = ada.say(&room, "Nobody is here yet").await;
    plain.serve_no_events();
    plain.join(&room, hub.name()).await;
    let said = ada.say(&room, "The meeting is at nine").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    scroll_back(&bob, &room).await;
    let name = home.name().to_owned();
    let is_served = async |id: &str| {
        plain.ask(&name, get_event::v1::Request::new(id.try_into().unwrap())).await.status == 200
    };
    let is_decided = async || is_served(&hidden).await.then_some(());
    eventually("what it may not read is served", is_decided).await;

    // A restart stands for the ten minutes after which a silent server no longer counts.
    hub.stop().await;
    home.crash_and_restart().await;

    eventually("it is served again", is_decided).await;
    assert!(!is_served(&said).await, "known issue: a blank copy is given while its holder is away");
}

/// The author has one message whole only after the hub's first search for its content, and the other never.
#[tokio::test]
async fn a_plain_member_gets_no_blank_copy_of_a_message_whose_content_is_still_sought() {
    let world = World::new();
    let (hub, author, plain) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    plain.join(&room, hub.name()).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    let parent = ada.say(&room, "Go on").await;
    let ask = async |event: &Verified| {
        plain.ask(hub.name(), get_event::v1::Request::new(event.id().to_owned())).await
    };
    let [sought, redacted] = ["Sought", "Redacted"].map(|text| pen.message(text, &parent));
    let [sought_copy, redacted_copy] = [&sought, &redacted].map(|event| {
        let mut copy = pdu(event);
        copy["content"] = json!({});
        copy
    });
    author.keep(redacted_copy.clone());
    push(&author, &hub, &[sought_copy, redacted_copy]).await.ok();
    let is_served = async || (ask(&redacted).await.status == 200).then_some(());
    eventually("what nobody has whole is served", is_served).await;

    author.keep(pdu(&sought));

    let answer = ask(&sought).await;
    let is_whole = answer.body["pdus"][0]["content"]["body"] == "Sought";
    let is_put_off = answer.body["errcode"] == "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE";
    assert!(is_put_off || is_whole, "{}", answer.body);
}

#[tokio::test]
async fn two_dummy_events_go_ahead_of_a_newcomers_first_message_if_history_is_hidden_from_it() {
    for (visibility, dummies) in [("joined", 2), ("shared", 0)] {
        let world = World::new();
        let (hub, home, plain) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
        let setting = json!({ "history_visibility": visibility });
        ada.set_state(&room, "m.room.history_visibility", setting).await;
        plain.join(&room, hub.name()).await;
        bob.join(&room, hub.name()).await;

        for text in ["First", "Second"] {
            bob.say(&room, text).await;
        }

        let pushed = plain.is_pushed(|event| event["content"]["body"] == "Second").await;
        let bobs = pushed.iter().filter(|it| it["sender"] == bob.id && it["state_key"].is_null());
        let by_depth = BTreeMap::from_iter(bobs.map(|it| (it["depth"].as_u64(), &it["type"])));
        let expected = [vec!["org.matrix.dummy_event"; dummies], vec!["m.room.message"; 2]];
        assert_eq!(Vec::from_iter(by_depth.into_values()), expected.concat());
    }
}
