//! Disk and work that a member can make us spend beyond its share.

use serde_json::json;
use wade_graph::Listed;

use crate::{
    Credence,
    tests::{
        latecomers::{MALLORY, chatter, follow},
        model::{FOUNDER, draft, member, message},
        returns::under_full_state,
        server::Urgency,
    },
};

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
