//! A removal that an honest resident lacks, as when it has gone on without an event whose key it cannot get.
//!
//! No liar gets what we send, so only we can keep it from the removed server.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{ada_says, is_given, is_sent, joined_partially};
use crate::tests::{
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, room},
    model::{FOUNDER, Model, member, message, topic},
    server::Server,
};

fn closed_room() -> Model {
    let mut model = room();
    model.add(model.levels(FOUNDER, json!({ADA: 50})));
    model.add(visibility("joined"));
    model
}

/// Ada's join follows the `removal`, and the resident tells a state without it. No witness has been heard.
fn joined_past(model: &mut Model, removal: Draft) -> Server {
    let stale = model.current();
    model.add(removal);
    let parent = model.add(message(FOUNDER, "Anyway"));
    let mut server = ada_joins(model);
    server.fetch_all(model);
    server.supply_state_as(model, &parent, &stale);
    assert!(server.engine.status().awaits_witnesses);
    server
}

/// The same under partial state, where the resident lists Mallory's server.
fn joined_partially_past_a_leave(mut model: Model) -> (Model, Server) {
    model.add(member(MALLORY, MALLORY, "leave"));
    joined_partially(model)
}

fn reaches_mallory(server: &Server, id: &OwnedEventId) -> bool {
    assert!(server.serves("hub", id) && !is_given(server, "unlisted", id));
    server.serves("rogue", id) || is_sent(server, "rogue", id) != [false; 2]
}

#[test]
#[should_panic(expected = "known issue: a newcomer sends to every server in its resident's state")]
fn a_server_whose_leave_the_resident_lacks_is_not_given_our_users_messages() {
    let mut model = closed_room();
    let mut server = joined_past(&mut model, member(MALLORY, MALLORY, "leave"));

    let said = ada_says(&mut model, &mut server);

    let leaks = reaches_mallory(&server, &said);
    assert!(!leaks, "known issue: a newcomer sends to every server in its resident's state");
}

#[test]
#[should_panic(expected = "known issue: an open room gives on its resident's word")]
fn a_server_whose_ban_the_resident_lacks_is_not_given_our_users_messages_in_an_open_room() {
    let mut model = room();
    let mut server = joined_past(&mut model, member(FOUNDER, MALLORY, "ban"));
    assert!(server.view().is_open().unwrap());

    let said = ada_says(&mut model, &mut server);

    let leaks = reaches_mallory(&server, &said);
    assert!(!leaks, "known issue: an open room gives on its resident's word");
}

#[test]
#[should_panic(expected = "known issue: a newcomer's topic goes to all who are listed")]
fn a_closed_rooms_new_topic_is_not_given_to_a_server_on_the_residents_word_alone() {
    let (mut model, mut server) = joined_partially_past_a_leave(closed_room());

    let secret = server.send(&mut model, topic(ADA, "A secret")).unwrap();

    let leaks = reaches_mallory(&server, &secret);
    assert!(!leaks, "known issue: a newcomer's topic goes to all who are listed");
}

/// Synapse would ask for it, and drop Ada's message without it.
#[test]
#[should_panic(expected = "known issue: the ancestors of our events go on the resident's word")]
fn a_server_whose_leave_the_resident_lacks_is_not_given_the_messages_that_ours_follow() {
    let mut model = room();
    let mut server = joined_past(&mut model, member(MALLORY, MALLORY, "leave"));
    let secret = model.add(message(FOUNDER, "A secret"));
    server.push(&model, &secret);
    assert!(!is_given(&server, "rogue", &secret));

    ada_says(&mut model, &mut server);

    let leaks = reaches_mallory(&server, &secret);
    assert!(!leaks, "known issue: the ancestors of our events go on the resident's word");
}
