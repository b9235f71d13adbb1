//! Messages that are hidden though they are valid, or that are out of order.

use serde_json::json;

use crate::{
    Display,
    tests::{
        latecomers::{ADA, MALLORY, ada_joins, follow, room},
        model::{FOUNDER, member, message},
        returns::{leaves, returns, under_full_state},
    },
};

const BOB: &str = "@bob:far";

/// The specification demands the soft failure.
#[test]
#[should_panic(expected = "known issue: a message that crosses a change of levels is hidden")]
fn a_message_that_crosses_a_change_of_levels_is_shown_since_nobody_removed_its_sender() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::int!(50).into());
    model.add(levels);
    let hello = model.add_after(message(BOB, "Hello"), &fork, &[]);
    model.add(message(FOUNDER, "Announcements only"));

    follow(&mut server, &model, start);

    assert!(
        server.shown(Display::Quiet).contains(&hello),
        "known issue: a message that crosses a change of levels is hidden"
    );
}

/// Without the lost event, nothing tells it from a message that was signed after the leave.
#[test]
#[should_panic(
    expected = "known issue: a message behind a lost event is hidden by its sender's leave"
)]
fn a_message_is_shown_though_its_senders_leave_came_first_across_a_lost_event() {
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(BOB, BOB, "join"));
    server.push(&model, &join);
    let hello = model.add(message(BOB, "Hello"));
    model.add(message(FOUNDER, "Lost"));
    let leave = model.add(member(BOB, BOB, "leave"));
    server.push(&model, &leave);
    server.supply_state(&model, &leave);

    server.push(&model, &hello);

    assert!(
        server.shown(Display::Quiet).contains(&hello),
        "known issue: a message behind a lost event is hidden by its sender's leave"
    );
}

#[test]
#[should_panic(expected = "known issue: a message stays hidden by a ban that lost in our absence")]
fn a_message_is_shown_if_its_senders_ban_loses_while_we_are_out() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    model.add(member(MALLORY, BOB, "ban"));
    let hello = model.add_after(message(BOB, "Hello"), &fork, &[]);
    follow(&mut server, &model, start);
    leaves(&mut server, &mut model, ADA);
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    let heard = [model.add(message(FOUNDER, "She had no right"))];

    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    server.assert_agrees(&model);
    assert!(model.current().values().any(|it| *it == fork[0]));
    assert!(
        server.shown(Display::Quiet).contains(&hello),
        "known issue: a message stays hidden by a ban that lost in our absence"
    );
}

/// Ada joined and spoke after the backup. Soon after the restore she joins through a resident that has
/// heard of neither, but of so many `others`. Says whether her next message follows her last.
fn follows_her_lost_message_beside(others: usize) -> bool {
    let mut model = room();
    let (fork, clock) = (model.heads(), model.clock);
    model.clock += 1000;
    (0..others).for_each(|_| drop(model.add(message(FOUNDER, "Meanwhile"))));
    let mut server = ada_joins(&mut model);
    server.engine.begin_catching_up().unwrap();
    server.resync(&model);
    let now = std::mem::replace(&mut model.clock, clock);
    let join = [model.add_after(member(ADA, ADA, "join"), &fork, &[])];
    let last = model.add_after(message(ADA, "Before"), &join, &[]);
    model.clock = now;

    follow(&mut server, &model, model.number(&join[0]));
    server.resync(&model);
    let head = server.view().find(&last).unwrap().unwrap().index;
    server.engine.add_uncounted_head(head, ruma::server_name!("hub")).unwrap();
    server.engine.end_catching_up(server.engine.status().catching_up.unwrap());
    let next = server.send(&mut model, message(ADA, "After")).unwrap();

    assert!(model[&last].accepted);
    model.heads() == [next]
}

#[test]
#[should_panic(expected = "known issue: a lost message below our new join is not followed")]
fn after_a_restore_a_message_follows_its_senders_last_though_that_is_shallower_than_the_new_join() {
    assert!(follows_her_lost_message_beside(0));
    assert!(
        follows_her_lost_message_beside(10),
        "known issue: a lost message below our new join is not followed"
    );
}
