//! Bounds that decide an answer (ruling 27; journal/beyond-the-bounds.md).

use ruma::server_name;
use serde_json::json;
use wade_graph::EventHash;

use crate::tests::{
    latecomers::{MALLORY, ada_joins, follow, room},
    model::{FOUNDER, draft, member, message},
    returns::under_full_state,
    visibility::among_members,
};

fn unknown_events(count: usize) -> impl Iterator<Item = ruma::OwnedEventId> {
    (0..count).map(|number| format!("${number:042}A").try_into().unwrap())
}

#[test]
#[should_panic(expected = "known issue: no witness is asked about the oldest of many guesses")]
fn the_witnesses_are_asked_about_every_guess() {
    let (mut server, mut model) = among_members();
    let mut guesses = Vec::new();
    for _ in 0..257 {
        model.add(message(MALLORY, "Missing"));
        let across = model.add(message(MALLORY, "Across"));
        server.push(&model, &across);
        assert!(server.is_told_state(&model, &across, &model[&across].before, "far"));
        guesses.push(across);
    }

    let listed = server.view().guessed().unwrap();

    assert!(listed.contains(&guesses[256]));
    let has_all = guesses.iter().all(|id| listed.contains(id));
    assert!(has_all, "known issue: no witness is asked about the oldest of many guesses");
}

#[test]
#[should_panic(expected = "known issue: some events that the state does without are not sought")]
fn every_event_that_the_state_does_without_is_sought() {
    const EVENTS: usize = 16_385;
    let (mut server, ..) = under_full_state();

    server.engine.forgo(unknown_events(EVENTS).map(|id| EventHash::of(&id).unwrap()).collect());
    server.run();

    let sought = server.engine.status().forgone.len();
    assert!(sought > 0);
    assert_eq!(
        sought, EVENTS,
        "known issue: some events that the state does without are not sought"
    );
}

#[test]
#[should_panic(expected = "known issue: some of many branches of history are not followed")]
fn every_branch_of_the_history_is_followed() {
    let mut server = ada_joins(&mut room());
    let branches = Vec::from_iter(unknown_events(501));

    server.engine.replace_frontier(&branches).unwrap();
    server.run();

    let frontier = server.view().gap(1).unwrap().unwrap().frontier;
    assert!(frontier.contains(&branches[500]));
    let has_all = branches.iter().all(|id| frontier.contains(id));
    assert!(has_all, "known issue: some of many branches of history are not followed");
}

fn tells_of_a_lost_join_so_long_after_the_closing(events: usize) -> bool {
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    (0..events).for_each(|_| drop(model.add(message(FOUNDER, "Secret"))));
    model.add_after(member("@eve:far", "@eve:far", "join"), &fork, &[]);
    follow(&mut server, &model, start);
    server.merge_any_fork(&mut model);
    server.engine.status().removed.contains(server_name!("far"))
}

#[test]
#[should_panic(expected = "known issue: after a long partition a lost join is not told of")]
fn a_server_is_told_that_its_join_has_lost_however_long_ago_the_room_was_closed() {
    assert!(tells_of_a_lost_join_so_long_after_the_closing(3));
    let tells = tells_of_a_lost_join_so_long_after_the_closing(300);
    assert!(tells, "known issue: after a long partition a lost join is not told of");
}
