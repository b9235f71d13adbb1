//! Disk and work that a member can make us spend beyond its share.

use serde_json::json;
use wade_graph::Listed;
use wade_limits::members;

use crate::{
    Arrival, Credence,
    tests::{
        latecomers::{MALLORY, chatter, follow},
        model::{FOUNDER, draft, member, message},
        returns::under_full_state,
        server::Urgency,
    },
};

/// Each chain fits in the quota, and is shelved once its last event has been bridged.
#[test]
#[should_panic(expected = "known issue: shelved events are held to no quota")]
fn what_a_member_pushes_behind_parents_that_never_come_stays_within_its_quota() {
    const BYTES: usize = 60_000;
    let (mut server, mut model, _) = under_full_state();
    let mut waiting = Vec::new();
    for _ in 0..3 {
        model.add(message(MALLORY, "Withheld"));
        let mut chain =
            Vec::from_iter((0..125).map(|_| model.add(message(MALLORY, &"x".repeat(BYTES)))));
        chain.retain(|id| server.offer(model[id].event.clone(), Arrival::Pushed).is_ok());
        chain.pop().inspect(|bridge| server.supply_state(&model, bridge));
        (0..8).for_each(|_| server.engine.review_waiting().unwrap());
        server.run();
        waiting.extend(chain);
    }

    let view = server.view();
    waiting.retain(|id| view.find(id).unwrap().is_some());
    assert!(waiting.iter().all(|id| !view.is_in_graph(model[id].event.hash()).unwrap()));
    let kibibytes = waiting.len() * BYTES / 1024;
    assert!(kibibytes <= members::PENDING.each, "known issue: shelved events are held to no quota");
}

#[test]
#[should_panic(expected = "known issue: a former moderator has the log authorized again")]
fn a_former_moderator_who_redacts_their_old_levels_costs_no_reauthorization() {
    let (mut server, mut model, _) = under_full_state();
    let mut levels = model.levels(MALLORY, json!({MALLORY: 50}));
    levels.content.insert("notifications".into(), json!({"room": 1}).try_into().unwrap());
    let levels = model.add(levels);
    model.add(model.levels(FOUNDER, json!({})));
    chatter(&mut model);
    follow(&mut server, &model, model.number(&levels));
    server.assert_agrees(&model);
    let redaction = model.add(draft(MALLORY, "m.room.redaction", None, json!({"redacts": levels})));
    server.urgency = Urgency::OneTurn;

    server.push(&model, &redaction);
    server.engine.review_redacted_levels().unwrap();

    let is_idle = !server.engine.has_work();
    assert!(is_idle, "known issue: a former moderator has the log authorized again");
}

/// Only one message cites the event, and its verdict stays the same.
#[test]
#[should_panic(expected = "known issue: a late key has the log authorized again")]
fn a_member_that_reveals_a_key_late_costs_no_reauthorization() {
    const BOB: &str = "@bob:far";
    let (mut server, mut model, _) = under_full_state();
    let join = [model.add(member(BOB, BOB, "join"))];
    server.push(&model, &join[0]);
    let keyless = [model.add_after(member(BOB, BOB, "join"), &join, &[])];
    let event = &model[&keyless[0]].event;
    let listed =
        Listed { hash: event.hash(), slot: event.slot().unwrap(), membership: event.membership() };
    server.engine.go_on_without(vec![(listed, Credence::None)]);
    let mut last = model.add_after(message(BOB, "Hello"), &join, &keyless);
    server.push(&model, &last);
    for _ in 0..10 {
        last = model.add_after(message(FOUNDER, "Meanwhile"), &[last], &[]);
        server.push(&model, &last);
    }
    assert_eq!(server.view().head_ids(10).unwrap(), [last]);
    server.urgency = Urgency::OneTurn;

    server.push(&model, &keyless[0]);

    let is_idle = !server.engine.has_work();
    assert!(is_idle, "known issue: a late key has the log authorized again");
}
