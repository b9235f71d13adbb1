//! Bounds limit how many tips are passed on at a time, and not how many in all.

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{member, message, topic},
    returns::under_full_state,
};

const BOB: &str = "@bob:far";

#[test]
fn every_branch_that_a_lost_event_has_cut_off_is_passed_on() {
    let (mut server, mut model, fork) = under_full_state();
    let (mut lost, mut survivors) = (Vec::new(), Vec::new());
    for n in 0..300 {
        lost.push(model.add_after(message(MALLORY, "Lost"), &fork, &[]));
        survivors.push(model.add_after(message(MALLORY, "Saved"), &lost[n..], &[]));
    }

    survivors.iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();

    let tips = server.tips_for("hub");
    assert!(survivors.iter().all(|id| tips.contains(id)));
    server.restart();
    let tips = server.tips_for("hub");
    assert!(survivors.iter().all(|id| tips.contains(id)));
    server.push(&model, &lost[0]);
    assert!(!server.tips_for("hub").contains(&survivors[0]));
}

#[test]
fn every_rejected_branch_is_passed_on() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    let rejected = Vec::from_iter((0..300).map(|_| model.add_after(topic(BOB, "No"), &fork, &[])));

    rejected.iter().for_each(|id| server.push(&model, id));
    server.restart();

    assert_eq!(server.tips_for("hub"), rejected);
}

#[test]
fn rejected_tips_reach_a_server_that_joins_a_large_room_later_one_at_a_time() {
    let mut model = room();
    let mut last = model.add(member(BOB, BOB, "join"));
    for user in (0..1000).map(|n| format!("@user{n}:hub")) {
        last = model.add_after(member(&user, &user, "join"), &[last], &[]);
    }
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let rejected = [(); 2].map(|()| model.add(topic(BOB, "Not his to set")));
    chatter(&mut model);
    model.add(member("@cleo:late", "@cleo:late", "join"));

    follow(&mut server, &model, start);

    assert_eq!(server.tips_for("hub"), rejected);
    assert_eq!(server.tips_for("late"), rejected);
    let tips = Vec::from_iter(server.engine.status().tips.iter());
    assert_eq!(server.view().tips_for("late".try_into().unwrap(), &tips).unwrap().0.len(), 1);
}
