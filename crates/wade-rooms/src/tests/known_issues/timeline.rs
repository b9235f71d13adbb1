//! Messages that are hidden though they are valid, or that are out of order.

use serde_json::json;

use crate::{
    Display,
    tests::{
        latecomers::{MALLORY, follow},
        model::{FOUNDER, draft, member, message},
        returns::under_full_state,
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

/// His join would win once the room is open again, but by then a later invite has its place.
#[test]
#[should_panic(expected = "known issue: a message stays hidden behind its sender's invite")]
fn a_message_is_shown_though_an_invite_took_the_place_of_a_join_that_had_lost_for_a_while() {
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    let closing = model.add(rule("invite"));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &[join], &[])];
    model.add_after(member(BOB, BOB, "leave"), &hello, &[]);
    let invite = model.add_after(member(FOUNDER, BOB, "invite"), &[closing], &[]);
    model.add_after(rule("public"), &[invite], &[]);
    model.add(message(FOUNDER, "Open again"));

    follow(&mut server, &model, start);

    assert!(
        server.shown(Display::Quiet).contains(&hello[0]),
        "known issue: a message stays hidden behind its sender's invite"
    );
}
