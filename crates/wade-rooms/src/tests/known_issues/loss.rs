//! Events that do not reach a server to which they are owed.

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::visibility;
use crate::tests::{
    latecomers::{ADA, MALLORY, ada_joins, room},
    model::{FOUNDER, member, message},
    returns::{leaves, says},
    server::Server,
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
    server.engine.record_entry_times(MilliSecondsSinceUnixEpoch(model.clock.into()));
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

/// Ada may change the levels only in the stale state. She leaves, and comes back through the same liar.
#[test]
#[should_panic(expected = "known issue: a message cites levels that rest on a resident's lie")]
fn a_message_counts_though_its_sender_has_changed_the_levels_on_a_false_state() {
    let mut model = room();
    let old_levels = [model.add(model.levels(FOUNDER, json!({ADA: 50})))];
    let mut stale = model.current();
    model.add(model.levels(FOUNDER, json!({})));
    let parent = [model.add(message(FOUNDER, "She is no moderator"))];
    let join = model.add_after(member(ADA, ADA, "join"), &parent, &old_levels);
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    server.join_on(&model, &join, stale.clone());
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent[0], &stale);
    assert!(server.engine.status().awaits_witnesses);
    let levels = model.levels(ADA, json!({ADA: 50, MALLORY: 10}));
    let levels = server.send(&mut model, levels).unwrap();
    let leave = [leaves(&mut server, &mut model, ADA)];
    let back = model.add_after(member(ADA, ADA, "join"), &leave, &[]);
    stale.extend(model.oracle.state_of([levels, leave[0].clone()]));
    server.join_on(&model, &back, stale);

    let said = says(&mut server, &mut model, ADA);

    assert!(
        model[&said].accepted,
        "known issue: a message cites levels that rest on a resident's lie"
    );
}
