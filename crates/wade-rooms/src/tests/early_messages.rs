//! Messages that are shown before the state there is known.

use std::time::Duration;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message},
    server::{Server, Urgency},
};
use crate::Display;

/// Ada's server has full state. The room then builds on an old event, whose state it must ask for.
fn behind_an_old_event() -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let old = model.add(message(MALLORY, "long ago"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let parents = [model.heads(), vec![old.clone()]].concat();
    let merge = model.add_after(message(FOUNDER, "remember that?"), &parents, &[]);
    follow(&mut server, &model, model.number(&merge));
    assert!(server.engine.status().boundary_events.contains_key(&old));
    (server, model, merge)
}

#[test]
fn early_messages_are_shown_once_and_in_order_while_changes_of_state_and_redactions_wait() {
    let (mut server, mut model, first) = behind_an_old_event();
    let (start, before) = (model.order.len(), server.engine.status());
    let ban = model.add(member(MALLORY, "@eve:rogue", "ban"));
    let redaction = model.add(draft(MALLORY, "m.room.redaction", None, json!({"redacts": first})));
    let second = model.add(message(FOUNDER, "second"));
    follow(&mut server, &model, start);
    assert!(!server.shown(Display::Quiet).contains(&first), "it did not wait at all");

    server.wait_a_moment();
    server.restart();
    server.fetch_all(&model);
    server.wait_a_moment();

    assert!(server.shown(Display::Live).ends_with(&[first.clone(), second.clone()]));
    let now = server.engine.status();
    assert_eq!((now.state, now.heads), (before.state, before.heads));
    server.resync(&model);
    server.assert_agrees(&model);
    assert!(server.shown(Display::Live).ends_with(&[first, second, ban, redaction]));
}

#[test]
fn a_change_of_state_that_its_senders_message_has_passed_stays_out_of_the_sync_timeline() {
    let (mut server, mut model, _) = behind_an_old_event();
    let start = model.order.len();
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    let hello = model.add(message("@bo:far", "hello"));
    follow(&mut server, &model, start);

    server.wait_a_moment();
    server.resync(&model);

    server.assert_agrees(&model);
    assert!(server.shown(Display::Live).ends_with(&[hello]));
    assert!(server.shown(Display::Quiet).contains(&join));
}

#[test]
fn a_banned_user_gets_nothing_shown_not_even_by_way_of_a_join_that_waits() {
    let mut model = room();
    let (old, before_the_ban) = (model.add(message(FOUNDER, "long ago")), model.heads());
    model.add(member(FOUNDER, MALLORY, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, shown) = (model.order.len(), server.shown(Display::Quiet));
    let join = model.add_after(member(MALLORY, MALLORY, "join"), &before_the_ban, &[]);
    model.add_after(message(MALLORY, "spam"), &[join], &[]);
    model.add_after(message(MALLORY, "more spam"), &[old], &[]);
    follow(&mut server, &model, start);

    server.wait_a_moment();

    assert_eq!(server.shown(Display::Quiet), shown);
}

#[test]
fn what_a_banned_user_got_shown_under_partial_state_is_withdrawn_though_its_parent_is_lost() {
    assert_only_mallorys_early_message_is_withdrawn_after(FOUNDER, "ban");
}

#[test]
fn what_a_user_who_left_before_our_join_got_shown_is_withdrawn_though_its_parent_is_lost() {
    assert_only_mallorys_early_message_is_withdrawn_after(MALLORY, "leave");
    assert_only_mallorys_early_message_is_withdrawn_after(FOUNDER, "leave");
}

fn assert_only_mallorys_early_message_is_withdrawn_after(sender: &str, membership: &str) {
    let mut model = room();
    let her_join = model.order[model.order.len() - 2].clone();
    model.add(member(sender, MALLORY, membership));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let (start, old_auth) = (model.order.len(), [her_join]);
    model.add(member("@bo:far", "@bo:far", "join"));
    model.add_after(message(MALLORY, "this brings her old join"), &model.heads(), &old_auth);
    follow(&mut server, &model, start);
    let lost = [model.add(message(FOUNDER, "lost"))];
    let spam = model.add_after(message(MALLORY, "spam"), &lost, &old_auth);
    let [honest, other] =
        [FOUNDER, "@bo:far"].map(|sender| model.add_after(message(sender, "hello"), &lost, &[]));
    [&spam, &honest, &other].into_iter().for_each(|id| server.push(&model, id));
    server.wait_for(Duration::from_secs(5));
    server.wait_a_moment();
    assert!([&spam, &honest].iter().all(|id| server.shown(Display::Live).contains(id)));

    while let Some((event, _)) = server.engine.status().boundary_events.get_min() {
        server.supply_state(&model, event);
    }

    let (status, shown) = (server.engine.status(), server.shown(Display::Live));
    assert!(!status.state.is_partial() && status.missing.contains_key(&lost[0]));
    assert_eq!([&honest, &spam].map(|id| shown.contains(id)), [true, false]);
}

#[test]
fn a_user_who_has_left_gets_nothing_shown_by_way_of_their_old_join() {
    let mut model = room();
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    model.add(member("@bo:far", "@bo:far", "leave"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, shown) = (model.order.len(), server.shown(Display::Quiet));
    model.add_after(message("@bo:far", "spam"), &[join], &[]);
    follow(&mut server, &model, start);

    server.wait_a_moment();

    assert_eq!(server.shown(Display::Quiet), shown);
}

#[test]
fn a_message_does_not_pass_a_parent_that_is_still_on_its_way() {
    let (mut server, mut model, first) = behind_an_old_event();
    let [second, third] = ["second", "third"].map(|body| model.add(message(FOUNDER, body)));
    server.push(&model, &third);
    server.wait_a_moment();
    assert!(server.shown(Display::Live).ends_with(&[first]));

    server.push(&model, &second);
    server.wait_a_moment();

    assert!(server.shown(Display::Live).ends_with(&[second, third]));
}

#[test]
fn an_old_message_from_a_fast_clock_is_not_shown_after_its_senders_later_ones() {
    let mut model = room();
    chatter(&mut model);
    model.clock += 1_000_000;
    let postdated = model.add(message(FOUNDER, "from the future"));
    model.clock -= 1_000_000;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let latest = model.add(message(FOUNDER, "welcome"));
    server.push(&model, &latest);

    server.push(&model, &postdated);
    server.fetch_all(&model);
    server.wait_a_moment();

    assert!(server.shown(Display::Live).ends_with(&[latest]));
}

#[test]
fn messages_are_shown_early_while_a_deep_fork_is_resolved() {
    let mut model = Model::new(RoomVersion::V11, 1);
    let fork = [model.add(member("@ada:near", "@ada:near", "join"))];
    for user in (0..100).map(|n| format!("@user{n}:far")) {
        model.add(member(&user, &user, "join"));
    }
    // Every join depends on the join rule, so this conflict cannot be resolved slot by slot.
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "public"}));
    model.add_after(rule, &fork, &[]);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::founding(&store, "near", &model);
    server.urgency = Urgency::OneTurn;
    follow(&mut server, &model, 0);
    let start = model.order.len();
    chatter(&mut model);
    model.order[start..].iter().for_each(|id| server.push(&model, id));

    server.wait_a_moment();

    assert_eq!(server.engine.status().pending, 10);
    assert!(server.shown(Display::Live).ends_with(&model.order[start..]));
    server.resync(&model);
    server.assert_agrees(&model);
}
