//! A timeline goes on although events are missing.

use std::time::{Duration, Instant};

use ruma::OwnedEventId;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, member, message},
    server::Server,
};
use crate::{Display, JoinBoundary, KeySearch, Lag, LaggingPeer, LogIndex};

const TOO_LONG: Duration = Duration::from_secs(2);

/// Ada's server has full state.
fn in_a_conversation() -> (Server, Model) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model)
}

fn said<const N: usize>(model: &mut Model, senders: [&str; N]) -> [OwnedEventId; N] {
    senders.map(|sender| model.add(message(sender, "hello")))
}

#[test]
fn messages_pass_missing_ones_which_then_go_only_into_history() {
    let (mut server, mut model) = in_a_conversation();
    let start = model.order.len();
    model.add(member("@bo:far", "@bo:far", "join"));
    follow(&mut server, &model, start);
    let [overtaken, late, first, second] = said(&mut model, [FOUNDER, "@bo:far", FOUNDER, MALLORY]);
    [&second, &first].into_iter().for_each(|id| server.push(&model, id));

    server.wait_for(TOO_LONG);
    assert!(server.shown(Display::Live).ends_with(&[first.clone(), second.clone()]));
    let [third] = said(&mut model, [MALLORY]);
    server.push(&model, &third);
    server.wait_a_moment();
    server.resync(&model);

    server.assert_agrees(&model);
    assert!(server.shown(Display::Live).ends_with(&[first, second, third]));
    assert!(server.shown(Display::Late).ends_with(&[overtaken, late]));
}

#[test]
fn the_notice_of_a_late_message_does_not_have_unread_messages_counted_afresh() {
    let (mut server, mut model) = in_a_conversation();
    let [late, first, second] = said(&mut model, [FOUNDER, FOUNDER, MALLORY]);
    [&first, &second].into_iter().for_each(|id| server.push(&model, id));
    server.wait_for(TOO_LONG);
    let before = server.engine.status();

    server.push(&model, &late);

    let after = server.engine.status();
    assert!(after.mark.withdrawals > before.mark.withdrawals);
    assert_eq!(after.revision, before.revision);
}

#[test]
fn a_message_does_not_pass_its_parent_which_has_only_just_begun_to_wait_for_a_state() {
    let (mut server, mut model) = in_a_conversation();
    let (fork, start) = (model.heads(), Instant::now());
    let [keyless, slow] = ["a", "b"].map(|it| model.add_after(message(MALLORY, it), &fork, &[]));
    let first = model.add_after(message(FOUNDER, "first"), std::slice::from_ref(&keyless), &[]);
    let second = model.add_after(message(FOUNDER, "second"), &[first.clone(), slow.clone()], &[]);
    let other = model.add_after(message(MALLORY, "other"), &[slow], &[]);
    [&second, &other].into_iter().for_each(|id| server.push(&model, id));
    server.engine.timeline().show_overdue_messages(start).unwrap();
    server.push(&model, &first);
    server.lacks_key_for(&model, &keyless, KeySearch::UnderWay);
    server.run();

    for millis in [1000, 1600, 5000] {
        server
            .engine
            .timeline()
            .show_overdue_messages(start + Duration::from_millis(millis))
            .unwrap();
        server.run();
    }

    assert!(server.shown(Display::Live).ends_with(&[first, second, other]));
}

#[test]
fn a_message_does_not_pass_its_senders_earlier_one_which_we_hold_beyond_a_gap() {
    let (mut server, mut model) = in_a_conversation();
    let [_, first, _, second, other] =
        said(&mut model, [MALLORY, FOUNDER, MALLORY, FOUNDER, MALLORY]);
    [&second, &other, &first].into_iter().for_each(|id| server.push(&model, id));

    server.wait_for(TOO_LONG);

    assert!(server.shown(Display::Live).ends_with(&[first, second, other]));
}

#[test]
fn in_a_conversation_with_one_server_nothing_passes_its_backlog() {
    let (mut server, mut model) = in_a_conversation();
    let backlog = said(&mut model, [FOUNDER; 3]);
    server.push(&model, &backlog[2]);

    server.wait_for(TOO_LONG);
    server.resync(&model);

    assert!(server.shown(Display::Live).ends_with(&backlog));
}

#[test]
fn nothing_is_passed_while_the_room_is_behind_unless_that_never_ends() {
    let (mut server, mut model) = in_a_conversation();
    let [_, first, second] = said(&mut model, [FOUNDER, FOUNDER, MALLORY]);
    [&first, &second].into_iter().for_each(|id| server.push(&model, id));
    server.engine.timeline().pass_nothing_before(Some(Instant::now() + 2 * Lag::LONGEST_WAIT));

    server.wait_for(Lag::LONGEST_WAIT);
    assert!(!server.shown(Display::Live).contains(&first));
    server.wait_for(Lag::LONGEST_WAIT + TOO_LONG);
    assert!(server.shown(Display::Live).ends_with(&[first, second]));
}

#[test]
fn a_gap_that_is_closing_is_given_a_little_longer() {
    let (mut server, mut model) = in_a_conversation();
    let said = said(&mut model, [FOUNDER, FOUNDER, FOUNDER, FOUNDER, MALLORY]);
    said[3..].iter().for_each(|id| server.push(&model, id));
    let start = Instant::now();
    let mut last_shown = |arriving: &[OwnedEventId], millis| {
        arriving.iter().for_each(|id| server.push(&model, id));
        server
            .engine
            .timeline()
            .show_overdue_messages(start + Duration::from_millis(millis))
            .unwrap();
        server.run();
        server.shown(Display::Live).pop().unwrap()
    };
    last_shown(&[], 0);

    assert_eq!(last_shown(&said[..1], 1800), said[0]);
    assert_eq!(last_shown(&said[1..2], 2500), said[4]);
}

#[test]
fn after_a_slow_join_the_first_messages_wait_less() {
    let (mut server, mut model) = in_a_conversation();
    let [_, first, second] = said(&mut model, [FOUNDER, FOUNDER, MALLORY]);
    [&first, &second].into_iter().for_each(|id| server.push(&model, id));

    server.engine.timeline().hurry_first_messages(Instant::now() - Duration::from_secs(2));
    server.wait_for(Duration::from_millis(300));

    assert!(server.shown(Display::Live).ends_with(&[first, second]));
}

#[test]
fn once_the_newcomer_has_read_some_news_its_messages_wait_as_long_as_any() {
    let (mut server, mut model) = in_a_conversation();
    server.engine.timeline().hurry_first_messages(Instant::now() - Duration::from_secs(2));
    let said = said(&mut model, [MALLORY, FOUNDER, FOUNDER, MALLORY]);
    [0, 2, 3].into_iter().for_each(|nth| server.push(&model, &said[nth]));

    server.wait_for(Duration::from_millis(300));
    server.fetch_all(&model);

    assert!(server.shown(Display::Live).ends_with(&said));
}

#[test]
fn each_child_of_a_parent_whose_key_nobody_has_goes_on_from_that_ones_parents() {
    let mut model = room();
    let old = model.add(message(MALLORY, "long ago"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let cite_it = |server: &mut Server, model: &mut Model| {
        let parents = [model.heads(), vec![old.clone()]].concat();
        let child = model.add_after(message(FOUNDER, "remember that?"), &parents, &[]);
        server.push(model, &child);
        child
    };
    let first = cite_it(&mut server, &mut model);
    server.lacks_key_for(&model, &old, KeySearch::UnderWay);
    let older = &model[&old].event.prev_events()[0].clone();
    assert!(server.engine.status().boundary_events.keys().eq([older]));
    server.supply_state(&model, older);
    assert!(!server.shown(Display::Live).contains(&first));

    server.lacks_key_for(&model, &old, KeySearch::Failed);
    let second = cite_it(&mut server, &mut model);

    assert!(server.shown(Display::Live).ends_with(&[first, second]));
    // The parent is still sought, in case its key turns up.
    assert!(server.engine.status().missing.contains_key(&old));
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_backlog_has_the_rejected_events_that_the_room_has_built_on_and_no_others() {
    let (mut server, mut model) = in_a_conversation();
    let (known, start) = (model.heads(), model.order.len());
    let mut trespass = |text| model.add_after(message("@eve:rogue", text), &known, &[]);
    let (cited, _) = (trespass("cited"), trespass("ignored"));
    let child = model.add_after(message(FOUNDER, "who?"), std::slice::from_ref(&cited), &[]);
    follow(&mut server, &model, start);

    let (hub, join_boundary) = (ruma::server_name!("hub"), JoinBoundary::default());
    let peer = LaggingPeer { server: hub, known: &known, join_boundary };
    let missed = server.view().missed_by(&peer, LogIndex::MIN..LogIndex::MAX, 10).unwrap();

    assert_eq!(Vec::from_iter(missed.events.iter().map(|it| it.id().to_owned())), [cited, child]);
}
