//! Events that do not reach a server to which they are owed.

use ruma::MilliSecondsSinceUnixEpoch;

use super::visibility;
use crate::tests::{
    latecomers::{MALLORY, ada_joins, room},
    model::{member, message},
};

const BOB: &str = "@bob:far";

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
    model.clock = slow_clock;
    let [_lost, welcome] = ["Lost", "Welcome, Bob"].map(|it| model.add(message(MALLORY, it)));

    server.push(&model, &welcome);
    server.despair_of_states();

    assert!(server.serves("hub", &welcome));
    assert!(
        server.serves("far", &welcome),
        "known issue: an event without a state is withheld from a member"
    );
}
