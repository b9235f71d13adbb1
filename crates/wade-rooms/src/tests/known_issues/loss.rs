//! Events that do not reach a server to which they are owed.

use ruma::MilliSecondsSinceUnixEpoch;

use super::visibility;
use crate::tests::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{member, message, topic},
    returns::under_full_state,
};

const BOB: &str = "@bob:far";

#[test]
#[should_panic(expected = "known issue: only so many of a server's branches are passed on")]
fn every_branch_that_a_lost_event_has_cut_off_is_passed_on() {
    let (mut server, mut model, fork) = under_full_state();
    let mut survivors = Vec::new();
    for _ in 0..300 {
        let lost = model.add_after(message(MALLORY, "Lost"), &fork, &[]);
        survivors.push(model.add_after(message(MALLORY, "Saved"), &[lost], &[]));
    }

    survivors.iter().for_each(|id| server.push(&model, id));

    let tips = server.tips_for("hub");
    assert!(!tips.is_empty());
    assert!(
        survivors.iter().all(|id| tips.contains(id)),
        "known issue: only so many of a server's branches are passed on"
    );
}

#[test]
#[should_panic(expected = "known issue: in a large room a rejected event misses a later joiner")]
fn a_rejected_tip_reaches_a_server_that_joins_a_large_room_later() {
    let mut model = room();
    let mut last = model.add(member(BOB, BOB, "join"));
    for user in (0..1000).map(|n| format!("@user{n}:hub")) {
        last = model.add_after(member(&user, &user, "join"), &[last], &[]);
    }
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let rejected = [model.add(topic(BOB, "Not his to set"))];
    chatter(&mut model);
    model.add(member("@cleo:late", "@cleo:late", "join"));

    follow(&mut server, &model, start);

    assert_eq!(server.tips_for("hub"), rejected);
    assert!(
        server.tips_for("late") == rejected,
        "known issue: in a large room a rejected event misses a later joiner"
    );
}

/// The message follows Bob's join, by way of an event that is lost. Its sender's clock is slow.
#[test]
#[should_panic(expected = "known issue: an event without a state is withheld from a member")]
fn an_event_without_a_state_is_given_to_a_server_whose_join_it_follows() {
    let mut model = room();
    model.add(visibility("joined"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let slow_clock = model.clock;
    model.clock += 600_000;
    let join = model.add(member(BOB, BOB, "join"));
    server.push(&model, &join);
    server.engine.record_entry_times(MilliSecondsSinceUnixEpoch(model.clock.into()));
    model.clock = slow_clock;
    let [_lost, welcome] = ["Lost", "Welcome, Bob"].map(|it| model.add(message(MALLORY, it)));

    server.push(&model, &welcome);

    assert!(server.serves("hub", &welcome));
    assert!(
        server.serves("far", &welcome),
        "known issue: an event without a state is withheld from a member"
    );
}
