//! Events that wait for longer than they need, and quotas that stay used up.

use std::time::Duration;

use ruma::server_name;

use crate::{
    Arrival, Display,
    tests::{
        latecomers::{MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, message, topic},
        returns::under_full_state,
    },
};

#[test]
#[should_panic(expected = "known issue: live messages wait for their server's backlog")]
fn a_live_message_does_not_wait_for_the_backlog_of_a_partition() {
    let (mut server, mut model, _) = under_full_state();
    let said = Vec::from_iter((0..50).map(|_| model.add(message(FOUNDER, "Over here"))));

    server.push(&model, &said[49]);
    server.wait_for(Duration::from_secs(3));

    assert!(
        server.shown(Display::Live).contains(&said[49]),
        "known issue: live messages wait for their server's backlog"
    );
}

#[test]
#[should_panic(expected = "known issue: a backlog whose states have expired stays pending")]
fn a_backlog_whose_states_have_expired_gives_its_senders_quota_back() {
    let (mut server, mut model, _) = under_full_state();
    model.add(message(MALLORY, "Expired"));
    let backlog = Vec::from_iter((0..50).map(|_| model.add(message(FOUNDER, "Meanwhile"))));
    backlog.iter().for_each(|id| server.push(&model, id));
    server.engine.told().report_denied(&backlog[0]).unwrap();
    server.run();
    server.wait_a_moment();
    backlog[..2].iter().for_each(|id| server.engine.set_aside(id).unwrap());
    server.run();
    server.supply_state(&model, &backlog[49]);

    (0..60).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.run();

    assert!(server.shown(Display::Live).ends_with(&backlog));
    let pending = server.engine.status().pending;
    assert!(pending == 0, "known issue: a backlog whose states have expired stays pending");
}

/// An honest long gap that a moderator wrote and serves looks the same.
#[test]
#[should_panic(expected = "known issue: endless ancestors hold up changes of state for minutes")]
fn a_moderator_that_serves_ancestors_without_end_holds_up_a_change_of_state_for_two_minutes() {
    let (mut server, mut model, _) = under_full_state();
    let mut endless = Vec::from_iter((0..301).map(|_| model.add(message(MALLORY, "And so on"))));
    let change = model.add(topic(FOUNDER, "Soldering"));
    server.push(&model, &change);

    for _minute in 0..2 {
        let page = endless.drain(endless.len() - 150..).map(|id| model[&id].event.clone());
        server.engine.receive(page.collect(), server_name!("rogue"), Arrival::Fetched).unwrap();
        server.engine.told().review_waiting().unwrap();
        server.run();
    }

    assert!(
        server.engine.status().boundary_events.contains_key(&change),
        "known issue: endless ancestors hold up changes of state for minutes"
    );
}

/// The shallower topic wins in resolution, since the other cites older power levels.
#[test]
#[should_panic(expected = "known issue: a branch that looks replaced waits for a walk")]
fn a_winning_branch_from_before_our_join_counts_without_a_walk_through_the_history() {
    let mut model = room();
    let (fork, old_levels) = (model.heads(), model.heads());
    let levels = [model.add_after(model.levels(FOUNDER, serde_json::json!({})), &fork, &[])];
    let beside = model.add_after(topic(FOUNDER, "Lathes"), &levels, &[]);
    model.order.pop();
    chatter(&mut model);
    model.add_after(topic(FOUNDER, "Looms"), &model.heads(), &old_levels);
    (0..3).for_each(|_| chatter(&mut model));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let all = model.oracle.resolve_after(&[model.heads(), vec![beside.clone()]].concat());
    assert!(all.values().any(|id| *id == beside));

    server.engine.receive_tips(vec![model[&beside].event.clone()], server_name!("hub")).unwrap();
    server.resync(&model);

    let found = server.view().overlooked_heads().unwrap();
    assert_eq!(found.heads.len() + found.doubtful.len(), 1);
    assert!(
        found.doubtful.is_empty(),
        "known issue: a branch that looks replaced waits for a walk"
    );
}
