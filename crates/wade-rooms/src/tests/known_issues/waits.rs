//! Events that wait for longer than they need, and quotas that stay used up.

use std::time::Duration;

use ruma::server_name;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_limits::strangers;

use crate::{
    Arrival, Display, History,
    tests::{
        latecomers::{MALLORY, ada_joins, room},
        model::{FOUNDER, member, message, reissued},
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
    server.engine.report_denied(&backlog[0]).unwrap();
    server.run();
    server.wait_a_moment();
    backlog[..2].iter().for_each(|id| server.engine.set_aside(id).unwrap());
    server.run();
    server.supply_state(&model, &backlog[49]);

    (0..60).for_each(|_| server.engine.review_waiting().unwrap());
    server.run();

    assert!(server.shown(Display::Live).ends_with(&backlog));
    let pending = server.engine.status().pending;
    assert!(pending == 0, "known issue: a backlog whose states have expired stays pending");
}

#[test]
#[should_panic(expected = "known issue: an outsider keeps the strangers' pool full for good")]
fn an_outsiders_junk_makes_way_for_a_newcomer_whose_message_overtakes_its_join() {
    let (mut server, mut model, heads) = under_full_state();
    let junk = model.sign_after(message("@eve:outside", "Junk"), &heads, &[]);
    for number in 0..strangers::PENDING.each {
        let invented = json!([format!("${number:042}A")]);
        let junk = reissued(RoomVersion::V11, &junk, "auth_events", invented);
        server.engine.receive(vec![junk], server_name!("outside"), Arrival::Pushed).ok();
    }
    server.run();
    server.restart();
    (0..60).for_each(|_| server.engine.review_waiting().unwrap());
    model.add(member("@bob:far", "@bob:far", "join"));
    let hello = model.add(message("@bob:far", "Hello"));

    let outcome = server.offer(model[&hello].event.clone(), Arrival::Pushed);

    assert!(outcome.is_ok(), "known issue: an outsider keeps the strangers' pool full for good");
}

/// Mallory's server has been in the room all along, but we have no state that says so for this message.
#[test]
#[should_panic(
    expected = "known issue: an old member is given no history while a witness is awaited"
)]
fn history_is_given_to_an_old_member_before_the_witnesses_are_heard() {
    let mut model = room();
    model.add(message(FOUNDER, "Long ago"));
    let page = ["Before", "Welcome"].map(|text| model.add(message(FOUNDER, text))).to_vec();
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);

    server.store_outliers(&model, page.clone());
    server.engine.backfill(1, &History { events: page.clone(), ..History::default() }).unwrap();
    server.run();

    assert!(server.shown(Display::Quiet).contains(&page[0]));
    assert!(
        server.serves("rogue", &page[0]),
        "known issue: an old member is given no history while a witness is awaited"
    );
}
