//! A ban or a leave that the resident has hidden or omitted.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, server_name};
use serde_json::json;
use wade_graph::{RoomVersion, Trust};

use super::{ada_says, is_given, is_sent, joined_partially};
use crate::{
    Display,
    tests::{
        history_states::visibility,
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, room_with_gossip},
        model::{FOUNDER, Model, member, message, topic},
        server::Server,
    },
};

/// A dead witness and a slow one look the same, and a room must stay open without the first (limit 8).
#[test]
fn a_user_whose_ban_the_resident_hid_is_let_in_if_nobody_else_answers() {
    const EVE: &str = "@eve:far";
    let mut model = room();
    let ban = model.add(member(FOUNDER, EVE, "ban"));
    let said = model.add(message(FOUNDER, "She is not welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let mut lie = model[&said].before.clone();
    lie.retain(|_, id| *id != ban);
    server.supply_state_as(&model, &said, &lie);
    server.engine.told().stop_awaiting_witnesses();

    let join = server.engine.build(&member(EVE, EVE, "join"), MilliSecondsSinceUnixEpoch::now());

    assert!(join.is_ok());
}

#[test]
fn a_server_whose_leave_the_resident_hid_is_given_no_other_servers_message_until_a_witness_is_heard()
 {
    let mut model = room();
    model.add(visibility("joined"));
    let stale = model.current();
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "She has gone"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    let secret = model.add(message(FOUNDER, "A secret"));

    server.push(&model, &secret);

    assert!(server.engine.status().awaits_witnesses);
    assert!(!is_given(&server, "rogue", &secret) && !is_given(&server, "rogue", &parent));
    assert_eq!(is_sent(&server, "rogue", &secret), [false; 2]);
}

/// Eve's old topic cites her join, and that cites the old levels. So the fork's resolution replays her join,
/// while her ban is omitted. Her join may claim any depth.
#[test]
fn a_fork_of_two_moderators_does_not_bring_back_a_member_whose_ban_is_omitted() {
    const EVE: &str = "@eve:far";
    for eves_depth in [10, 1000] {
        let mut model = Model::new(RoomVersion::V12, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        model.add(model.levels(FOUNDER, json!({MALLORY: 50, EVE: 50})));
        model.add_at_depth(member(EVE, EVE, "join"), eves_depth);
        model.add(topic(EVE, "Mine"));
        model.add_at_depth(member(FOUNDER, EVE, "ban"), 12);
        let mut server = ada_joins(&mut model);
        let (fork, start) = (model.heads(), model.order.len());
        model.add_after(model.levels(FOUNDER, json!({MALLORY: 60})), &fork, &[]);
        model.add_after(topic(MALLORY, "Ours"), &fork, &[]);
        follow(&mut server, &model, start);

        let said = ada_says(&mut model, &mut server);

        assert!(server.engine.status().state.is_partial());
        assert!(!server.engine.status().destinations.contains(server_name!("far")));
        assert_eq!(is_sent(&server, "far", &said), [false; 2]);
    }
}

/// Partial state omits the ban, so the join looks just like a new user's. Synapse takes it too.
#[test]
fn in_a_public_room_a_banned_users_join_counts_until_our_state_is_full() {
    let (eve, far, mut model) = ("@eve:far", server_name!("far"), room());
    let first = model.add(member(eve, eve, "join"));
    model.add(member(FOUNDER, eve, "ban"));
    chatter(&mut model);
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    let again = model.add_after(member(eve, eve, "join"), &model.heads(), &[first]);

    follow(&mut server, &model, start);
    assert!(server.shown(Display::Live).contains(&again) && server.view().is_open_to(far).unwrap());
    server.resync(&model);

    assert!(
        !server.shown(Display::Quiet).contains(&again) && !server.view().is_open_to(far).unwrap()
    );
}

/// The resident hides the join of Carol, a moderator. She then bans Bob, and `speaker` says something.
/// Gives that message.
fn a_ban_by_a_hidden_moderator(speaker: &str) -> (Model, Server, OwnedEventId) {
    let (bob, carol) = ("@bob:far", "@carol:hub");
    let mut model = room_with_gossip();
    let hidden = model.add(member(carol, carol, "join"));
    model.add(member(bob, bob, "join"));
    model.add(model.levels(FOUNDER, json!({carol: 50})));
    let parent = model.add(message(FOUNDER, "Welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let mut lie = model[&parent].before.clone();
    lie.retain(|_, id| *id != hidden);
    server.supply_state_as(&model, &parent, &lie);
    let start = model.order.len();
    model.add(member(carol, bob, "ban"));
    let secret = model.add(message(speaker, "A secret"));
    follow(&mut server, &model, start);
    assert!(model[&secret].accepted && server.engine.status().awaits_witnesses);
    (model, server, secret)
}

#[test]
fn a_message_that_one_peers_state_rejects_is_withheld_until_a_witness_is_heard() {
    let (model, mut server, secret) = a_ban_by_a_hidden_moderator("@carol:hub");

    assert!(!is_given(&server, "far", &secret));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.resync(&model);

    assert!(!server.serves("far", &secret) && server.serves("rogue", &secret));
}

#[test]
fn a_ban_that_one_peers_state_rejects_closes_the_messages_that_it_accepts() {
    let (_, server, secret) = a_ban_by_a_hidden_moderator(FOUNDER);

    let is_withheld = !server.serves("far", &secret);
    assert!(is_withheld, "a ban that a false state rejects closes nothing");
}

#[test]
fn a_rejected_ban_closes_nothing_once_the_witnesses_are_heard() {
    let (_, mut server, secret) = a_ban_by_a_hidden_moderator(FOUNDER);
    server.restart();
    assert!(!server.serves("far", &secret) && server.serves("rogue", &secret));

    server.engine.told().stop_awaiting_witnesses();
    server.run();

    assert!(server.serves("far", &secret));
}

#[test]
fn an_open_room_relays_before_its_witnesses_are_heard_only_if_it_is_large_enough_for_gossip() {
    for (mut model, is_relayed) in [(room(), false), (room_with_gossip(), true)] {
        let mut server = ada_joins(&mut model);
        server.resync_on_one_peers_word(&model);
        let said = model.add(message(FOUNDER, "Hello"));
        server.push(&model, &said);

        assert_eq!(is_sent(&server, "rogue", &said), [is_relayed; 2]);
        server.engine.told().stop_awaiting_witnesses();
        assert_eq!(is_sent(&server, "rogue", &said), [true; 2]);
    }
}

#[test]
fn a_ban_that_we_saw_before_a_rejoin_closes_though_the_resident_hides_it() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let mut lie = model.current();
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    lie.extend(model.oracle.state_of([leave]));
    chatter(&mut model);
    let (parent, join) =
        (model.add(message(FOUNDER, "Again?")), model.add(member(ADA, ADA, "join")));
    server.join(&model, &join);
    server.push(&model, &parent);
    server.supply_state_as(&model, &parent, &lie);
    assert!(server.engine.status().awaits_witnesses);

    let said = ada_says(&mut model, &mut server);

    assert!(server.serves("hub", &said) && !server.serves("rogue", &said));
}
