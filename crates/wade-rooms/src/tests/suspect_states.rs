//! A lie that has lost where we compare with the witnesses is still found once a branch builds on it.

use std::{collections::BTreeSet, slice::from_ref};

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Trust;

use super::{
    latecomers::{MALLORY, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
    unused_states::{a_join_beside_branches_in, unchecked},
};

const CAROL: &str = "@carol:far";

/// A large room in which the state before an old message has been told with the first of Carol's
/// `memberships` if she has two, and otherwise without her. The message has been merged, and its state has passed for checked.
fn a_lie_that_has_lost(memberships: &[(&str, &str)]) -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let mut carols =
        Vec::from_iter(memberships.iter().map(|(by, how)| model.add(member(by, CAROL, how))));
    carols.pop();
    let (mut server, mut model, heads) = a_join_beside_branches_in(model, 1);
    let old = heads[0].clone();
    let mut lie = model[&old].before.clone();
    lie.retain(|(_, key), _| key != CAROL);
    lie.extend(model.oracle.state_of(carols));
    server.push(&model, &old);
    server.store_outliers(&model, [old.clone()]);
    server.supply_state_as(&model, &old, &lie);
    let merge = model.add(message(FOUNDER, "merged"));
    server.push(&model, &merge);
    let status = server.engine.status();
    assert_eq!(server.whole(&model, status.state.known()), model.current());
    assert!(status.suspects.is_empty());
    server.engine.told().end_check(status.unchecked.keys().copied().collect(), &status.suspects);
    server.run();
    server.restart();
    (server, model, old)
}

/// Gives the end of a branch from `old` that is deeper than our join.
fn branch_from(server: &mut Server, model: &mut Model, old: &OwnedEventId) -> OwnedEventId {
    (0..12).fold(old.clone(), |parent, number| {
        let said = model.add_after(message(MALLORY, &format!("aside {number}")), &[parent], &[]);
        server.push(model, &said);
        said
    })
}

fn assert_is_compared_alone(server: &Server, old: &OwnedEventId) {
    assert_eq!(unchecked(server), BTreeSet::from([old.clone()]));
    let unchecked = Vec::from_iter(server.engine.status().unchecked.keys().copied());
    assert_eq!(server.view().common_descendant(&unchecked).unwrap().unwrap().event.id(), old);
}

#[test]
fn a_checked_state_is_compared_alone_once_its_omission_rejects_an_event() {
    let (mut server, mut model, old) = a_lie_that_has_lost(&[(CAROL, "join")]);
    let tip = branch_from(&mut server, &mut model, &old);
    assert_eq!(unchecked(&server), BTreeSet::new());

    let invite = model.add_after(member(CAROL, "@dan:far", "invite"), &[tip], &[]);
    server.push(&model, &invite);

    assert_is_compared_alone(&server, &old);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.assert_agrees(&model);
}

#[test]
fn a_checked_state_is_compared_alone_once_its_omission_costs_the_room_a_member() {
    let (mut server, mut model, old) = a_lie_that_has_lost(&[(CAROL, "join")]);
    let start = model.order.len();
    chatter(&mut model);
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    follow(&mut server, &model, start);

    branch_from(&mut server, &mut model, &old);

    assert_is_compared_alone(&server, &old);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.assert_agrees(&model);
}

#[test]
fn a_checked_state_is_compared_alone_once_it_allows_what_the_current_state_forbids() {
    let (mut server, mut model, old) = a_lie_that_has_lost(&[(CAROL, "join"), (FOUNDER, "leave")]);
    let tip = branch_from(&mut server, &mut model, &old);
    let join = model.order[room().order.len()].clone();

    let forged = model.add_after(message(CAROL, "still here"), &[tip], &[join]);
    server.push(&model, &forged);

    assert_is_compared_alone(&server, &old);
}

#[test]
fn a_state_stays_unchecked_until_a_check_has_known_it_as_suspect_and_is_suspected_only_once() {
    let (mut server, mut model, old) = a_lie_that_has_lost(&[(CAROL, "join")]);
    let (tip, earlier) = (branch_from(&mut server, &mut model, &old), server.engine.status());
    let [first, second] =
        ["one", "two"].map(|body| model.add_after(message(CAROL, body), from_ref(&tip), &[]));
    server.push(&model, &first);
    let status = server.engine.status();
    let checked = Vec::from_iter(status.unchecked.keys().copied());

    server.engine.told().end_check(checked.clone(), &earlier.suspects);
    assert_is_compared_alone(&server, &old);

    server.engine.told().end_check(checked, &status.suspects);
    server.push(&model, &second);
    assert_eq!(unchecked(&server), BTreeSet::new());
}
