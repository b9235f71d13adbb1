//! A head from before a gap is not resolved with its own future.

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    latecomers::{MALLORY, ada_joins, follow, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    server::Server,
};
use crate::LogIndex;

const ADA: &str = "@ada:newcomer";
const BOB: &str = "@bob:north";

/// A closed room is opened, Bob joins, and it is closed again, all on top of `parent`. Gives the two
/// messages that follow.
fn bob_joins_meanwhile(model: &mut Model, parent: OwnedEventId) -> [OwnedEventId; 2] {
    let mut last = parent;
    let mut add = |draft| {
        last = model.add_after(draft, std::slice::from_ref(&last), &[]);
        last.clone()
    };
    for draft in
        [message(FOUNDER, "Soon"), rule("public"), member(BOB, BOB, "join"), rule("invite")]
    {
        add(draft);
    }
    ["Lost", "After"].map(|body| add(message(FOUNDER, body)))
}

fn rule(rule: &str) -> wade_graph::Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
}

/// Ada's server has all there is of a closed room. With the last event.
fn closed_room() -> (Model, Server, OwnedEventId) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let closing = model.add(rule("invite"));
    follow(&mut server, &model, model.number(&closing));
    (model, server, closing)
}

fn has_state_after(server: &Server, model: &Model, id: &OwnedEventId) -> bool {
    server.whole(model, server.engine.status().state.known()) == model[id].after
}

#[test]
fn those_who_joined_during_a_gap_that_is_never_filled_stay_in() {
    let (mut model, mut server, _) = closed_room();
    let said = server.send(&mut model, message(ADA, "Good night")).unwrap();
    let [lost, after] = bob_joins_meanwhile(&mut model, said.clone());

    server.push(&model, &after);
    server.supply_state(&model, &after);
    assert!(has_state_after(&server, &model, &after));

    for id in &model.order[model.number(&said)..model.number(&lost)] {
        server.push(&model, id);
        assert!(has_state_after(&server, &model, &after));
    }
    server.engine.reauthorize_from(LogIndex::start_of(1));
    server.run();
    server.restart();
    let said = server.send(&mut model, message(ADA, "Good morning")).unwrap();
    assert!(has_state_after(&server, &model, &after));
    assert!(model[&said].after == model[&after].after);
}

#[test]
fn a_head_that_proves_to_be_beside_the_gap_counts_again() {
    let (mut model, mut server, closing) = closed_room();
    let beside = model.add(message(MALLORY, "Anybody there?"));
    server.push(&model, &beside);
    let [_, after] = bob_joins_meanwhile(&mut model, closing);
    server.push(&model, &after);
    server.supply_state(&model, &after);
    server.restart();

    follow(&mut server, &model, model.number(&beside));

    assert_eq!(server.view().head_ids(10).unwrap(), [beside, after]);
    server.assert_agrees(&model);
}

#[test]
fn a_ban_beside_the_gap_does_not_give_way_to_what_crossed_it() {
    let (mut model, mut server, closing) = closed_room();
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    let mut last = [closing];
    let say = || message(FOUNDER, "Hello");
    for draft in [say(), member(MALLORY, MALLORY, "join"), say(), say()] {
        last = [model.add_after(draft, &last, &[])];
    }

    server.push(&model, &last[0]);
    server.supply_state_as(&model, &last[0], &model[&last[0]].before);

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}

/// Bob's second name and a join rule are newer than the ban, and the name loses to his first, so
/// the ban is outlived.
#[test]
fn a_ban_that_a_member_has_had_outlived_stands_when_the_gap_proves_to_lack_it() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let now = std::mem::replace(&mut model.clock, 2_000_000_000);
    let fork = [model.add(member(BOB, BOB, "join"))];
    model.clock = now;
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);
    let second = model.sign_after(member(BOB, BOB, "join"), &fork, &[]);
    let second = model.adopt(reissued(model.oracle.version, &second, "depth", json!(1000)));
    let withheld = model.add_after(message(BOB, "Withheld"), std::slice::from_ref(&second), &[]);
    let opening = model.add_after(rule("public"), std::slice::from_ref(&withheld), &[]);
    let lost = model.add_after(message(BOB, "Lost"), std::slice::from_ref(&opening), &[]);
    let after = model.add_after(message(BOB, "After"), std::slice::from_ref(&lost), &[]);
    let is_banned = |server: &Server| {
        server.whole(&model, server.engine.status().state.known()).values().any(|id| *id == ban)
    };

    server.push(&model, &after);
    assert!(server.is_told_state(&model, &after, &model[&after].before, "north"));
    assert_eq!(server.view().head_ids(10).unwrap(), [after]);
    server.restart();
    assert!(is_banned(&server));
    for id in [lost, opening, withheld, second] {
        server.push(&model, &id);
        assert!(is_banned(&server));
    }
    server.assert_agrees(&model);
}
