//! A message is hidden because its sender was removed, and never because our state is behind.

use std::collections::BTreeSet;

use serde_json::json;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message},
    returns::{leaves, returns, under_full_state},
    server::Urgency,
};
use crate::Display;

const BOB: &str = "@bob:lagging";

/// Bob joins through a server that lags behind, and speaks. Meanwhile the founder does `things`.
/// Says whether a newcomer, which does not count Bob's branch, shows his message.
fn is_shown_after(things: impl Fn(&mut Model)) -> bool {
    let mut model = room();
    chatter(&mut model);
    let fork = model.heads();
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    things(&mut model);
    follow(&mut server, &model, start);
    let (state, start) = (server.engine.status().state, model.order.len());
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = model.add_after(message(BOB, "Hello"), &[join], &[]);

    follow(&mut server, &model, start);
    server.resync(&model);

    assert_eq!(server.engine.status().state, state);
    server.shown(Display::Live).contains(&hello)
}

#[test]
fn a_message_is_shown_though_our_state_does_not_have_its_senders_join_yet() {
    assert!(is_shown_after(|_| {}));
}

#[test]
fn a_message_is_hidden_if_its_sender_was_banned_while_their_join_was_on_its_way() {
    assert!(!is_shown_after(|model| drop(model.add(member(FOUNDER, BOB, "ban")))));
}

#[test]
fn a_message_is_hidden_if_the_room_was_closed_while_its_senders_join_was_on_its_way() {
    let closing = || draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    assert!(!is_shown_after(|model| drop(model.add(closing()))));
}

#[test]
fn a_hidden_message_reaches_history_if_the_ban_is_undone_and_not_if_its_sender_is_merely_let_in() {
    for is_undone in [true, false] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let start = model.order.len();
        let fork = [model.add(member(BOB, BOB, "join"))];
        let ban = model.add(member(MALLORY, BOB, "ban"));
        let hello = model.add_after(message(BOB, "Hello"), &fork, &[]);
        follow(&mut server, &model, start);
        assert!(!server.shown(Display::Quiet).contains(&hello));

        if is_undone {
            model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
        } else {
            model.add_after(member(MALLORY, BOB, "leave"), &[ban, hello.clone()], &[]);
            model.add(member(BOB, BOB, "join"));
        }
        follow(&mut server, &model, start);

        assert_eq!(server.shown(Display::Quiet).contains(&hello), is_undone);
    }
}

#[test]
fn a_hidden_message_reaches_history_if_its_senders_join_crossed_a_closing_and_he_is_then_let_in() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, fork) = (model.order.len(), model.heads());
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = model.add_after(message(BOB, "Hello"), &[join], &[]);
    follow(&mut server, &model, start);
    server.restart();
    assert!(!server.shown(Display::Quiet).contains(&hello));

    let invite = model.add(member(FOUNDER, BOB, "invite"));
    server.push(&model, &invite);

    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_message_that_crossed_a_closing_reaches_history_though_its_sender_left_before_he_was_let_in() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, fork) = (model.order.len(), model.heads());
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = model.add_after(message(BOB, "Hello"), &[join], &[]);
    model.add_after(member(BOB, BOB, "leave"), std::slice::from_ref(&hello), &[]);
    model.add(member(FOUNDER, BOB, "invite"));
    model.add(member(BOB, BOB, "join"));

    follow(&mut server, &model, start);

    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_message_that_crossed_a_closing_reaches_history_if_its_sender_is_let_in_while_we_are_out() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, fork) = (model.order.len(), model.heads());
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = model.add_after(message(BOB, "Hello"), &[join], &[]);
    follow(&mut server, &model, start);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    for user in [BOB, ADA] {
        model.add(member(FOUNDER, user, "invite"));
    }
    model.add(member(BOB, BOB, "join"));
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));

    server.join(&model, &join);
    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_message_is_shown_though_our_state_has_only_an_invite_that_crossed_its_senders_join() {
    assert!(is_shown_after(|model| drop(model.add(member(FOUNDER, BOB, "invite")))));
}

#[test]
fn a_message_is_shown_though_its_senders_leave_came_first_across_two_gaps() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let hello = model.add(message(BOB, "Hello"));
    let near = model.add(message(FOUNDER, "Near"));
    let between = model.add(member(BOB, BOB, "leave"));
    let far = model.add(message(FOUNDER, "Far"));

    server.push(&model, &far);
    server.supply_state(&model, &far);
    server.push(&model, &between);
    server.push(&model, &near);
    server.supply_state(&model, &near);
    server.push(&model, &hello);

    assert!(server.shown(Display::Quiet).contains(&hello));
}

/// Bob has left again by the time that his join counts.
#[test]
fn a_message_is_shown_once_its_senders_join_no_longer_loses_to_a_join_rule() {
    let rule = |to| draft(MALLORY, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    let closing = model.add(rule("invite"));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &[join], &[])];
    model.add_after(member(BOB, BOB, "leave"), &hello, &[]);
    model.add_after(rule("public"), &[closing], &[]);
    model.add(message(FOUNDER, "Open again"));

    follow(&mut server, &model, start);

    server.assert_agrees(&model);
    assert!(server.shown(Display::Quiet).contains(&hello[0]));
}

/// Bob changes his name on two branches beside his leave. One change loses to the leave, and one wins.
#[test]
fn a_message_is_shown_once_its_senders_leave_has_lost_though_to_another_join_than_it_cites() {
    let named = |name| json!({"membership": "join", "displayname": name});
    let rename = |name| draft(BOB, "m.room.member", Some(BOB), named(name));
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    let loser = model.add_after(rename("Rob"), &fork, &[]);
    model.add_after(member(BOB, BOB, "leave"), &fork, &[]);
    let hello = model.add_after(message(BOB, "Hello"), &[loser], &[]);
    follow(&mut server, &model, start);
    assert!(!server.shown(Display::Quiet).contains(&hello));

    let winner = model.add_after(rename("Robert"), &fork, &[]);
    server.push(&model, &winner);

    assert!(server.shown(Display::Quiet).contains(&hello));
}

/// The specification demands the soft failure.
#[test]
fn a_message_that_crosses_its_senders_mute_is_held_but_hidden() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::int!(50).into());
    model.add(levels);
    let hello = model.add_after(message(BOB, "Hello"), &fork, &[]);
    model.add(message(FOUNDER, "Announcements only"));

    follow(&mut server, &model, start);

    assert!(server.view().is_in_graph(model[&hello].event.hash()).unwrap());
    assert!(!server.shown(Display::Quiet).contains(&hello));
}

/// Without the lost event, nothing tells it from a message that was signed after the leave.
#[test]
fn a_message_is_hidden_if_its_senders_leave_came_first_across_a_lost_event() {
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(BOB, BOB, "join"));
    server.push(&model, &join);
    let hello = model.add(message(BOB, "Hello"));
    model.add(message(FOUNDER, "Lost"));
    let leave = model.add(member(BOB, BOB, "leave"));
    server.push(&model, &leave);
    server.supply_state(&model, &leave);

    server.push(&model, &hello);

    assert!(server.view().is_in_graph(model[&hello].event.hash()).unwrap());
    assert!(!server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_message_is_shown_if_its_senders_ban_has_lost_while_we_were_out() {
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
    assert!(server.shown(Display::Quiet).contains(&hello));
}

/// Bob's join is missing from the state that a peer tells before his message, which rejects that.
fn is_shown_after_a_wrong_rejection(is_banned: bool) -> bool {
    let (mut server, mut model, fork) = under_full_state();
    let (without_bob, start) = (model[&fork[0]].after.clone(), model.order.len());
    let join = [model.add(member(BOB, BOB, "join"))];
    if is_banned {
        model.add(member(FOUNDER, BOB, "ban"));
    }
    follow(&mut server, &model, start);
    let late = [model.add_after(message(BOB, "Late"), &join, &[])];
    let hello = model.add_after(message(BOB, "Hello"), &late, &[]);
    server.push(&model, &hello);
    server.supply_state_as(&model, &hello, &without_bob);
    assert!(!server.shown(Display::Quiet).contains(&hello));

    server.push(&model, &late[0]);

    server.assert_agrees(&model);
    server.shown(Display::Quiet).contains(&hello)
}

#[test]
fn a_message_that_was_wrongly_rejected_is_shown_only_if_its_sender_was_in_when_it_came() {
    assert_eq!([false, true].map(is_shown_after_a_wrong_rejection), [true, false]);
}

#[test]
fn under_partial_state_what_evades_a_ban_is_withdrawn_until_the_ban_loses() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    let in_time = model.add(message(BOB, "Before"));
    model.add_after(member(MALLORY, BOB, "ban"), &fork, &[]);
    let too_late = model.add_after(message(BOB, "After"), &fork, &[]);
    follow(&mut server, &model, start);

    server.resync(&model);
    server.engine.base.reauthorize_from(crate::LogIndex::start_of(1));
    server.run();

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&in_time) && !shown.contains(&too_late));
    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    server.push(&model, &demotion);
    assert!(server.shown(Display::Quiet).contains(&too_late));
}

#[test]
fn a_reauthorization_that_only_withdraws_does_not_have_unread_messages_counted_afresh() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    let mut last = model.add(member(BOB, BOB, "join"));
    model.add(member(MALLORY, BOB, "ban"));
    for _ in 0..60 {
        last = model.add_after(message(BOB, "Spam"), &[last], &[]);
    }
    follow(&mut server, &model, start);
    let mut revisions = BTreeSet::from([server.engine.status().last_correction]);

    server.urgency = Urgency::OneTurn;
    server.supply_state(&model, &model.order[start - 2]);
    while server.engine.status().state.is_partial() {
        server.take_a_turn();
        revisions.insert(server.engine.status().last_correction);
    }

    assert!(!server.shown(Display::Quiet).contains(&last));
    assert_eq!(revisions.len(), 1);
}

/// Bob has left. He comes back through a server that lags behind, changes his name, and speaks.
fn is_shown_behind_uncounted_joins(joins: usize) -> bool {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    let mut last = model.add(member(BOB, BOB, "leave"));
    (0..6).for_each(|_| chatter(&mut model));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    for name in 0..joins {
        let content = json!({"membership": "join", "displayname": name.to_string()});
        last = model.add_after(draft(BOB, "m.room.member", Some(BOB), content), &[last], &[]);
    }
    let hello = model.add_after(message(BOB, "Hello"), &[last], &[]);

    follow(&mut server, &model, start);
    server.resync(&model);

    server.shown(Display::Quiet).contains(&hello)
}

#[test]
fn a_message_is_shown_however_many_member_events_of_its_sender_our_state_lacks() {
    assert!(is_shown_behind_uncounted_joins(20));
    assert!(is_shown_behind_uncounted_joins(40));
}
