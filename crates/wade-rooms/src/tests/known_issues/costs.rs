//! Disk and work that others can make us spend beyond their share.

use serde_json::json;
use wade_graph::Listed;

use crate::{
    Credence,
    tests::{
        latecomers::{MALLORY, ada_joins, chatter, follow, room},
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
    server.engine.judge().review_redacted_levels().unwrap();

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
    server.engine.judge().go_on_without(vec![(listed, Credence::None)]);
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

/// After an empty disk, peers still have their own events queued for us, and each lacks its parent.
/// All are ancestors of our join, so none needs a state of its own.
#[test]
#[should_panic(expected = "known issue: a backlog from before our join costs dozens of states")]
fn a_backlog_that_is_pushed_after_a_join_costs_no_more_than_a_few_states() {
    let mut model = room();
    let senders = [MALLORY, FOUNDER].into_iter().cycle().take(100);
    let backlog = Vec::from_iter(senders.map(|user| model.add(message(user, "Meanwhile"))));
    let mut server = ada_joins(&mut model);

    backlog.iter().step_by(2).for_each(|id| server.push(&model, id));
    server.fetch_all(&model);

    assert!(backlog.iter().step_by(2).all(|id| server.view().find(id).unwrap().is_some()));
    assert!(
        server.engine.status().boundary_events.len() < 12,
        "known issue: a backlog from before our join costs dozens of states"
    );
}

#[test]
#[should_panic(expected = "known issue: invented ancestors are stored beyond any quota")]
fn the_ancestors_that_a_member_invents_stay_within_its_quota() {
    const BYTES: usize = 60_000;
    let (mut server, mut model, _) = under_full_state();
    let chain = Vec::from_iter((0..360).map(|_| model.add(message(MALLORY, &"x".repeat(BYTES)))));
    server.push(&model, &chain[359]);

    for id in chain[1..359].iter().rev() {
        server.offer(model[id].event.clone(), crate::Arrival::Fetched).ok();
    }

    let view = server.view();
    let stored = chain.iter().filter(|id| view.find(id).unwrap().is_some()).count();
    let is_within = stored * BYTES / 1024 <= wade_limits::members::PENDING.each;
    assert!(is_within, "known issue: invented ancestors are stored beyond any quota");
}
