//! When a message may be shown before its state is known, and who then reads it.

use std::time::Duration;

use serde_json::json;

use super::{DEE, among_members, an_opening_beside_secrets, may_read, seen_by_ada};
use crate::{
    Display, History,
    tests::{
        cases::Case,
        disclosure::{is_given, joined_partially, partial_room, show_early},
        history_states::visibility,
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, draft, member, message, reissued},
        returns::under_full_state,
        server::Server,
    },
};

#[test]
fn a_message_is_not_shown_early_if_our_state_cannot_tell_who_may_see_it() {
    for is_out in [true, false] {
        let mut model = room();
        let ([first, _], _) = an_opening_beside_secrets(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let mut parent = first;
        if is_out {
            server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
            parent = model.add(message(FOUNDER, "unheard"));
        }
        let secret = model.add_after(message(FOUNDER, "between us again"), &[parent], &[]);
        let reply = model.add_after(message(MALLORY, "quite"), std::slice::from_ref(&secret), &[]);

        server.push(&model, &secret);
        server.push(&model, &reply);
        server.wait_for(Duration::from_secs(5));

        assert!(!server.shown(Display::Quiet).contains(&secret));
    }
}

#[test]
fn an_assumed_state_opens_nothing_that_may_be_older_than_its_setting() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    let heard = [open];
    let beside = model.add_after(message(FOUNDER, "for all"), &heard, &[]);
    let join = model.add_after(member(ADA, ADA, "join"), &heard, &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join);
    let reply = model.add_after(
        message(FOUNDER, "as I said"),
        &[join, beside.clone(), secret.clone()],
        &[],
    );
    server.push(&model, &reply);
    server.fetch_all(&model);
    let seen = seen_by_ada(&server);
    assert!(seen.contains(&reply) && !seen.contains(&secret));
    let latecomer = model.add(member("@bo:far", "@bo:far", "join"));
    server.push(&model, &latecomer);
    assert!(server.serves("far", &reply) && !server.serves("far", &secret));
    server.wait_for(Duration::from_secs(10));
    let since = server.engine.status().position;

    server.resync(&model);
    server.wait_for(Duration::from_secs(10));

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&beside) && !seen.contains(&secret));
    assert!(server.serves("far", &beside) && !server.serves("far", &secret));
    assert!(server.view().noticed_from(since).unwrap().is_some());
}

#[test]
fn in_a_room_that_was_opened_later_a_message_is_shown_early_only_if_it_follows_a_known_state() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    let join = model.add_after(member(ADA, ADA, "join"), &[open], &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join);
    server.push(&model, &secret);
    let missing = model.add_after(message(FOUNDER, "slow"), std::slice::from_ref(&secret), &[]);
    let [later, welcome] = [vec![], vec![join]].map(|mut parents| {
        parents.extend([secret.clone(), missing.clone()]);
        let event = model.sign_after(message(FOUNDER, "deeper than her join"), &parents, &[]);
        model.adopt(reissued(model.oracle.version, &event, "depth", json!(99)))
    });

    for id in [&later, &welcome] {
        server.push(&model, id);
        server.engine.told().report_denied(id).unwrap();
        server.wait_for(Duration::from_mins(1));
    }

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&welcome) && !seen.contains(&later));
}

#[test]
fn messages_that_crossed_a_join_do_not_hide_an_early_one_that_follows_it() {
    for (setting, user) in [("shared", ADA), ("shared", "@bo:newcomer")] {
        let mut model = room();
        chatter(&mut model);
        let heard = [model.add(visibility(setting))];
        let mut say = |n| model.add_after(message(FOUNDER, &format!("{n}")), &heard, &[]);
        let (missing, mut heads) = (say(0), Vec::from_iter((1..9).map(say)));
        let join = model.add_after(member(ADA, ADA, "join"), &heard, &[]);
        let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
        server.join(&model, &join);
        let meanwhile =
            model.add_after(member(user, user, "join"), std::slice::from_ref(&join), &[]);
        for id in heads.iter().chain([&meanwhile]) {
            server.push(&model, id);
        }
        heads.extend([join, missing]);
        let welcome = model.add_after(message(FOUNDER, "welcome"), &heads, &[]);

        server.push(&model, &welcome);
        show_early(&mut server, &welcome, &welcome);

        assert!(seen_by_ada(&server).contains(&welcome), "{setting}, {user}");
    }
}

#[test]
fn messages_from_an_earlier_stay_do_not_hide_one_that_follows_a_return_across_a_gap() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    model.add(visibility("joined"));
    let heard = [model.add(member("@cy:newcomer", "@cy:newcomer", "join"))];
    model.add(member(ADA, ADA, "leave"));
    let join = model.add(member(ADA, ADA, "join"));
    model.add(member("@bo:newcomer", "@bo:newcomer", "join"));
    let say = |n| model.add_after(message(FOUNDER, &format!("{n}")), &heard, &[]);
    let mut heads = Vec::from_iter((0..4).map(say));
    follow(&mut server, &model, start);
    heads.extend([join, model.add_after(message(FOUNDER, "missing"), &heard, &[])]);
    let welcome = model.add_after(message(FOUNDER, "welcome"), &heads, &[]);

    server.push(&model, &welcome);
    server.supply_state(&model, &welcome);

    assert!(seen_by_ada(&server).contains(&welcome));
}

/// Until the missing events come, this room looks just like one in which they are harmless.
#[test]
fn outside_an_open_room_a_message_waits_for_its_state_even_if_we_have_one_user() {
    for is_banned in [true, false] {
        let (mut server, mut model) = among_members();
        is_banned.then(|| model.add(member(FOUNDER, ADA, "ban")));
        let [_, secret] = ["slow", "secret"].map(|it| model.add(message("@bo:far", it)));
        let reply = model.add(message(MALLORY, "quite"));

        [&secret, &reply].into_iter().for_each(|id| server.push(&model, id));
        server.wait_for(Duration::from_hours(1));
        assert!(!may_read(&server, ADA, &secret));
        server.fetch_all(&model);

        assert_eq!(may_read(&server, ADA, &secret), !is_banned);
        assert!(server.shown(Display::Live).ends_with(&[secret, reply]));
    }
}

#[test]
fn an_early_message_owes_a_notice_only_if_the_room_was_closed_before_its_verdict() {
    for rules in [["invite", "public"], ["public", "public"]] {
        let (mut server, mut model, _) = under_full_state();
        let mut last = model.add(message(FOUNDER, "Hello"));
        server.push(&model, &last);
        let [slow, early] = ["Slow", "Early"].map(|it| model.add(message(MALLORY, it)));
        server.push(&model, &early);
        show_early(&mut server, &early, &early);
        for rule in rules {
            let change = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}));
            last = model.add_after(change, &[last], &[]);
            server.push(&model, &last);
            assert_eq!(may_read(&server, ADA, &early), rule == "public");
        }
        server.restart();
        let since = server.engine.status().position;

        server.push(&model, &slow);
        server.wait_for(Duration::from_secs(10));

        let view = server.view();
        let early = view.find(&early).unwrap().unwrap().index;
        let is_noticed = view.noticed_from(since).unwrap() == view.meta(early).unwrap().shown_early;
        assert_eq!([is_noticed, view.was_withheld(early).unwrap()], [rules[0] == "invite"; 2]);
    }
}

/// Nobody tells a server that is out the state there, so the message may never get a verdict.
#[test]
fn a_message_that_was_shown_early_is_not_read_by_a_user_who_has_left_until_it_has_a_verdict() {
    let (mut server, mut model, _) = under_full_state();
    let [_, early] = ["Slow", "Early"].map(|it| model.add(message(FOUNDER, it)));
    server.push(&model, &early);
    show_early(&mut server, &early, &early);
    assert!(may_read(&server, ADA, &early));

    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();

    assert!(!may_read(&server, ADA, &early));
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    assert!(!may_read(&server, ADA, &early));
    server.supply_state_as(&model, &early, &model[&early].before);
    assert!(may_read(&server, ADA, &early));
}

#[test]
fn a_message_that_was_shown_early_before_a_rejoin_is_read_as_history_though_its_state_is_estimated()
{
    let (mut server, mut model, _) = under_full_state();
    let [_, early] = ["Slow", "Early"].map(|it| model.add(message(FOUNDER, it)));
    server.push(&model, &early);
    show_early(&mut server, &early, &early);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let parent = model.add(message(FOUNDER, "She has gone"));
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    let events = vec![parent, early.clone()];
    server.store_outliers(&model, events.clone());

    server.engine.history().backfill(2, &History { events, ..History::default() }).unwrap();
    server.run();

    assert_eq!(seen_by_ada(&server).iter().filter(|&id| *id == early).count(), 1);
    server.resync(&model);
    assert_eq!(seen_by_ada(&server).iter().filter(|&id| *id == early).count(), 1);
}

#[test]
fn in_a_closed_room_a_message_passes_a_parent_that_lacks_only_an_auth_event_unless_a_ban_waits_too()
{
    for is_banned in [false, true] {
        let (mut model, mut server) = partial_room();
        let start = model.order.len();
        model.add(message(FOUNDER, "Hello"));
        follow(&mut server, &model, start);
        let start = model.order.len();
        let stuck = model.add(message(MALLORY, "Her join is omitted"));
        is_banned.then(|| model.add(member(FOUNDER, ADA, "ban")));
        let said = model.add(message(FOUNDER, "Welcome"));

        model.order[start..].iter().for_each(|id| server.push(&model, id));
        server.wait_for(Duration::from_secs(5));

        assert!(server.view().find(&stuck).unwrap().is_none());
        assert_eq!(may_read(&server, ADA, &said), !is_banned);
        assert!(!is_given(&server, "rogue", &said));
        let since = server.engine.status().position;
        server.resync(&model);
        // Only the message that was passed is late. A notice for the other would have an earlier row.
        let view = server.view();
        let passed = view.meta(view.find(&stuck).unwrap().unwrap().index).unwrap().log_index;
        assert_eq!(view.noticed_from(since).unwrap(), passed.filter(|_| !is_banned));
    }
}

/// The room is private, and its history is shared.
fn reads_past_a_missing_event(is_alone: bool, is_partial: bool) -> bool {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    for user in [ADA, DEE] {
        model.add(member(FOUNDER, user, "invite"));
    }
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    (!is_alone).then(|| model.add(member(DEE, DEE, "join")));
    follow(&mut server, &model, start);
    (!is_partial).then(|| server.resync(&model));
    let [_, said] = ["Slow", "Welcome"].map(|it| model.add(message(FOUNDER, it)));

    server.push(&model, &said);
    server.engine.told().report_denied(&said).unwrap();
    server.wait_for(Duration::from_mins(1));

    may_read(&server, ADA, &said)
}

#[test]
fn in_a_private_room_nobody_with_a_neighbour_or_full_state_reads_past_a_missing_event() {
    for (is_alone, is_partial) in [(false, true), (true, false)] {
        assert!(!reads_past_a_missing_event(is_alone, is_partial));
    }
}

#[test]
fn in_a_private_room_a_lone_newcomer_does_not_read_past_a_missing_event() {
    assert!(!reads_past_a_missing_event(true, true));
}

#[test]
fn a_room_that_had_a_stricter_setting_is_not_open_even_in_a_database_that_did_not_list_it() {
    let (mut server, mut model, _) = under_full_state();
    assert!(server.view().is_open().unwrap());
    for id in ["joined", "shared"].map(|it| model.add(visibility(it))) {
        server.push(&model, &id);
    }
    assert!(!server.view().is_open().unwrap());
    let (cache, mut batch) = (server.engine.base.cache(), wade_store::Batch::default());
    batch.remove_room_field(cache.number, "restrictions");
    cache.store.commit_blocking(batch).unwrap();

    server.restart();

    assert!(!server.view().is_open().unwrap());
}
