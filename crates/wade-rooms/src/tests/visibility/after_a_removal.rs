//! What follows a removal is kept from the user or the server that was removed.

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::{DEE, may_read};
use crate::tests::{
    disclosure::{ada_says, is_given, joined_partially},
    history_states::read_page,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, draft, member, message},
    returns::under_full_state,
    server::{Server, Urgency},
};

#[test]
fn what_follows_a_removal_is_not_for_the_removed_though_we_took_it_in_before_we_saw_them_go() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let early = server.send(&mut model, message(ADA, "Before they came")).unwrap();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let start = model.order.len();
    let fork = [model.add(member("@bo:far", "@bo:far", "join"))];
    let said = model.add(message(FOUNDER, "While they were in"));
    let kick = model.add_after(member(MALLORY, DEE, "leave"), &fork, &[]);
    let ban = model.add_after(member(MALLORY, "@bo:far", "ban"), &[kick], &[]);
    let secret = [model.add_after(message(MALLORY, "Good riddance"), &[ban], &[])];
    // The removals lose to her demotion, which comes first. The founder then repeats them.
    let demotion =
        model.add_after(model.levels(FOUNDER, json!({})), std::slice::from_ref(&said), &[]);
    model.add(member(FOUNDER, DEE, "leave"));
    model.add(member(FOUNDER, "@bo:far", "ban"));
    [&fork[0], &said, &demotion].into_iter().for_each(|id| server.push(&model, id));
    follow(&mut server, &model, start);

    let (view, dee) = (server.view(), DEE.try_into().unwrap());
    for (id, is_for_them) in [(&early, true), (&said, true), (&secret[0], false)] {
        let entry = view.log_entry(view.find(id).unwrap().unwrap().index).unwrap().unwrap();
        let may_see = view.user_may_see(dee, view.joined_until(dee).unwrap(), &entry).unwrap();
        assert_eq!((may_see, server.serves("far", id)), (is_for_them, is_for_them));
    }
}

#[test]
fn what_follows_the_loss_of_a_servers_join_is_not_for_that_server() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let fork = model.heads();
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let closing = model.add(rule("invite"));
    let join = model.add_after(member("@bo:far", "@bo:far", "join"), &fork, &[]);
    let secret = model.add_after(message(FOUNDER, "Closed"), &[closing.clone(), join.clone()], &[]);
    // While this is a head too, the join counts.
    let opening = model.add_after(rule("public"), &fork, &[]);
    model.add(rule("invite"));
    [&join, &opening].into_iter().for_each(|id| server.push(&model, id));
    follow(&mut server, &model, start);
    let ban = model.add(member(FOUNDER, "@bo:far", "ban"));
    server.push(&model, &ban);

    assert!(!server.serves("far", &secret));
}

/// The merge leaves Bo as he was `at_first`. His ban then comes back, and cites a join from before the message.
fn is_served_to_an_erased_member(at_first: &[&str], is_unbanned: bool) -> bool {
    let (mut server, mut model, _) = under_full_state();
    let (start, bo) = (model.order.len(), "@bo:far");
    at_first.iter().for_each(|it| drop(model.add(member(bo, bo, it))));
    follow(&mut server, &model, start);
    let (start, fork) = (model.order.len(), model.heads());
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let closing = model.add(rule("invite"));
    let join = model.add_after(member(bo, bo, "join"), &fork, &[]);
    let joined = std::slice::from_ref(&join);
    let ban = model.add_after(member(FOUNDER, bo, "ban"), joined, &[]);
    let said = model.add_after(message(FOUNDER, "Meanwhile"), joined, &[]);
    let secret = model.add_after(message(FOUNDER, "Closed"), &[closing, said.clone()], &[]);
    // While this is a head too, the join counts.
    let opening = model.add_after(rule("public"), &fork, &[]);
    [&join, &opening].into_iter().for_each(|id| server.push(&model, id));

    model.order[start..].iter().filter(|&id| *id != ban).for_each(|id| server.push(&model, id));
    server.push(&model, &ban);
    if is_unbanned {
        let unban = model.add(member(FOUNDER, bo, "leave"));
        server.push(&model, &unban);
    }

    assert!(server.serves("far", &said));
    server.serves("far", &secret)
}

#[test]
fn what_follows_a_ban_is_not_for_the_banned_server_though_a_merge_had_erased_the_ban() {
    assert!(!is_served_to_an_erased_member(&[], false));
}

#[test]
fn what_follows_an_erased_ban_is_not_for_a_server_whose_user_had_been_there_before() {
    assert!(!is_served_to_an_erased_member(&["join", "leave"], false));
}

#[test]
fn what_follows_an_erased_ban_is_not_for_the_banned_server_once_the_ban_is_lifted() {
    assert!(!is_served_to_an_erased_member(&[], true));
}

/// As in [`is_served_to_an_erased_member`], but Bo has left, and his clock was `ahead` by so many milliseconds.
fn is_served_to_an_erased_member_who_left(ahead: u32, is_banned: bool) -> bool {
    let (mut server, mut model, fork) = under_full_state();
    let (start, bo) = (model.order.len(), "@bo:far");
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let closing = model.add(rule("invite"));
    let join = [model.add_after(member(bo, bo, "join"), &fork, &[])];
    model.clock += ahead;
    let leave = model.add_after(member(bo, bo, "leave"), &join, &[]);
    model.clock -= ahead;
    let mut exits = vec![leave];
    if is_banned {
        exits.push(model.add_after(member(FOUNDER, bo, "ban"), &exits, &[]));
    }
    let said = model.add_after(message(FOUNDER, "Meanwhile"), &join, &[]);
    let said = model.add_after(message(FOUNDER, "And more"), &[said], &[]);
    let secret = model.add_after(message(FOUNDER, "Closed"), &[closing, said], &[]);
    let opening = model.add_after(rule("public"), &fork, &[]);

    let others = model.order[start..].iter().filter(|id| !exits.contains(id));
    join.iter()
        .chain([&opening])
        .chain(others)
        .chain(&exits)
        .for_each(|id| server.push(&model, id));

    server.serves("far", &secret)
}

#[test]
fn what_follows_an_erased_ban_is_not_for_a_server_whose_user_had_postdated_their_leave() {
    assert!(!is_served_to_an_erased_member_who_left(0, true));
    assert!(!is_served_to_an_erased_member_who_left(5000, true));
}

#[test]
fn a_postdated_leave_does_not_let_a_stay_that_a_merge_undid_open_a_later_message() {
    assert!(!is_served_to_an_erased_member_who_left(0, false));

    assert!(!is_served_to_an_erased_member_who_left(5000, false));
}

/// A stale list names it, so we see it go only when our state turns full.
#[test]
fn history_without_a_state_is_given_only_redacted_to_a_server_that_had_left() {
    let mut model = room();
    model.add(member("@bo:far", "@bo:far", "join"));
    chatter(&mut model);
    let said = model.add(message(FOUNDER, "While he was in"));
    model.add(member("@bo:far", "@bo:far", "leave"));
    let secret = model.add(message(FOUNDER, "He has gone"));
    model.add(message(FOUNDER, "For good"));
    let page = model.order[model.number(&said)..].to_vec();
    let mut server = ada_joins(&mut model);
    server
        .engine
        .outbox()
        .add_listed_servers(server_name!("hub"), &[server_name!("far").into()])
        .unwrap();
    read_page(&mut server, &model, &page, &[]);

    server.resync(&model);

    assert!(is_given(&server, "far", &said) && !server.serves("far", &secret));
}

/// Bob's join is added on our current state, which still has Ada joined.
#[test]
fn a_user_reads_no_message_after_a_kick_that_came_behind_a_second_users_join() {
    const BOB: &str = "@bob:newcomer";
    let (mut model, mut server) = joined_partially(room());
    model.add(member(FOUNDER, ADA, "leave"));
    model.add(message(FOUNDER, "She has gone"));
    let join = model.add(member(BOB, BOB, "join"));
    server.push(&model, &join);
    assert!(server.engine.count_join(&join, server_name!("linked")).unwrap());
    server.run();
    server.fetch_all(&model);

    let secret = model.add(message(FOUNDER, "A secret"));
    server.push(&model, &secret);
    server.fetch_all(&model);

    assert_eq!([ADA, BOB].map(|it| may_read(&server, it, &secret)), [false, true]);
}

/// Forged levels have the kick rejected. Full state accepts it if its sender is truly a moderator.
#[test]
fn a_message_after_a_kick_that_partial_state_rejects_is_kept_from_its_target_until_full_state() {
    const CAROL: &str = "@carol:hub";
    for is_true in [true, false] {
        let mut model = room();
        let [carols, mallorys] = [CAROL, MALLORY].map(|it| [model.add(member(it, it, "join"))]);
        model.add(model.levels(FOUNDER, json!({MALLORY: 90, CAROL: 50})));
        model.add(member(MALLORY, MALLORY, "leave"));
        (!is_true).then(|| model.add(member(CAROL, CAROL, "leave")));
        let (mut model, mut server) = joined_partially(model);
        let start = model.order.len();
        let before = model.add(message(FOUNDER, "Welcome"));
        let forgery = model.levels(MALLORY, json!({MALLORY: 90}));
        let forgery = [model.add_after(forgery, &model.heads(), &mallorys)];
        let kick = [model.add_after(member(CAROL, ADA, "leave"), &forgery, &carols)];
        let after = model.add_after(message(FOUNDER, "A secret"), &kick, &[]);
        follow(&mut server, &model, start);
        assert!(may_read(&server, ADA, &before) && !may_read(&server, ADA, &after));
        let since = server.engine.base.cache().store.position();

        server.resync(&model);

        assert_eq!(model[&kick[0]].accepted, is_true);
        if !is_true {
            assert!(may_read(&server, ADA, &after));
            assert!(server.view().noticed_from(since).unwrap().is_some());
        }
    }
}

/// A ban of its sender has the kick set aside. Full state counts the kick if that ban is forged.
#[test]
fn a_message_after_a_kick_that_partial_state_sets_aside_is_kept_from_its_target_until_full_state() {
    const CAROL: &str = "@carol:far";
    for is_forged in [true, false] {
        let mut model = room();
        let [_, mallorys] = [CAROL, MALLORY].map(|it| [model.add(member(it, it, "join"))]);
        model.add(model.levels(FOUNDER, json!({MALLORY: 90, CAROL: 50})));
        is_forged.then(|| model.add(member(MALLORY, MALLORY, "leave")));
        let (mut model, mut server) = joined_partially(model);
        let (start, fork) = (model.order.len(), model.heads());
        let ban = [model.add_after(member(MALLORY, CAROL, "ban"), &fork, &mallorys)];
        let kick = [model.add_after(member(CAROL, ADA, "leave"), &fork, &[])];
        let after = model.add_after(message(CAROL, "A secret"), &kick, &[]);
        let beside = model.add_after(message(FOUNDER, "Carry on"), &ban, &[]);
        follow(&mut server, &model, start);
        assert!(!may_read(&server, ADA, &after));
        let since = server.engine.base.cache().store.position();

        server.resync(&model);

        assert_eq!(server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap(), !is_forged);
        if !is_forged {
            assert!(may_read(&server, ADA, &beside));
            assert!(server.view().noticed_from(since).unwrap().is_some());
        }
    }
}

#[test]
fn a_kick_that_loses_to_a_forgery_under_partial_state_still_keeps_its_target_from_reading() {
    const CAROL: &str = "@carol:hub";
    for (target, is_forgery_first) in
        [DEE, "@eve:far"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut model = room();
        let [_, mallorys] = [CAROL, MALLORY].map(|it| [model.add(member(it, it, "join"))]);
        model.add(model.levels(FOUNDER, json!({MALLORY: 90, CAROL: 50})));
        model.add(member(MALLORY, MALLORY, "leave"));
        let (mut model, mut server) = joined_partially(model);
        let start = model.order.len();
        model.add(member(FOUNDER, FOUNDER, "join"));
        model.add(member(target, target, "join"));
        let before = [model.add(message(FOUNDER, "Welcome"))];
        follow(&mut server, &model, start);
        let reads = |server: &_, id| match target {
            DEE => may_read(server, DEE, id),
            _ => is_given(server, "far", id),
        };
        assert!(reads(&server, &before[0]));
        let mut race = [
            model.add_after(member(CAROL, target, "leave"), &before, &[]),
            model.add_after(member(MALLORY, CAROL, "ban"), &before, &mallorys),
        ];
        race.rotate_left(is_forgery_first.into());
        let secret = model.add_after(message(FOUNDER, "A secret"), &race, &[]);

        for id in race.iter().chain([&secret]) {
            server.push(&model, id);
            server.fetch_all(&model);
        }
        server.restart();

        assert!(!reads(&server, &secret), "{target}, {is_forgery_first}");
    }
}

#[test]
fn an_old_join_that_old_parents_bring_back_earns_its_server_nothing_if_we_hold_its_ban() {
    let mut model = room();
    let join = model.add(member("@eve:far", "@eve:far", "join"));
    let ban = model.add(member(FOUNDER, "@eve:far", "ban"));
    chatter(&mut model);
    let (mut model, mut server) = joined_partially(model);
    server.store_outliers(&model, [join.clone(), ban]);
    let parents = [model.heads(), vec![join]].concat();
    let merge = model.add_after(message(MALLORY, "Remember Eve?"), &parents, &[]);
    server.push(&model, &merge);
    server.fetch_all(&model);

    let secret = ada_says(&mut model, &mut server);

    assert!(is_given(&server, "rogue", &secret) && !is_given(&server, "far", &secret));
}

/// The state at Ada's join is the resident's word, by which Carol is no member. Carol then bans her.
/// Either the resident has hidden Carol's join, or she has truly left. Gives the messages before and after.
fn a_ban_that_the_residents_state_rejects(is_hidden: bool) -> (Server, [OwnedEventId; 2]) {
    const CAROL: &str = "@carol:hub";
    let mut model = room();
    let join = [model.add(member(CAROL, CAROL, "join"))];
    model.add(model.levels(FOUNDER, json!({CAROL: 50})));
    (!is_hidden).then(|| model.add(member(CAROL, CAROL, "leave")));
    let parent = model.add(message(FOUNDER, "Anybody there?"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let mut told = model[&parent].before.clone();
    told.retain(|_, id| *id != join[0]);
    server.supply_state_as(&model, &parent, &told);
    let start = model.order.len();
    let before = model.add(message(FOUNDER, "Welcome"));
    let ban = [model.add_after(member(CAROL, ADA, "ban"), &model.heads(), &join)];
    let after = model.add_after(message(FOUNDER, "A secret"), &ban, &[]);
    follow(&mut server, &model, start);
    assert!(model[&ban[0]].accepted == is_hidden && server.engine.status().awaits_witnesses);
    (server, [before, after])
}

#[test]
fn a_ban_by_a_moderator_whom_the_resident_hid_keeps_its_target_from_reading_until_the_witnesses_are_heard()
 {
    let (mut server, [before, after]) = a_ban_that_the_residents_state_rejects(true);
    assert!(may_read(&server, ADA, &before) && !may_read(&server, ADA, &after));
    server.restart();
    assert!(!may_read(&server, ADA, &after));
    assert!(server.engine.status().is_held(ADA.try_into().unwrap()));
    let since = server.engine.base.cache().store.position();

    // None of them has corrected the state.
    server.engine.told().stop_awaiting_witnesses();
    server.run();

    assert!(may_read(&server, ADA, &after));
    assert!(server.view().noticed_from(since).unwrap().is_some());
}

#[test]
fn a_ban_by_a_moderator_whose_leave_the_resident_has_shown_holds_nothing_up() {
    let (server, messages) = a_ban_that_the_residents_state_rejects(false);

    assert!(messages.iter().all(|message| may_read(&server, ADA, message)));
}

/// Partial state takes Carol's word for her join, and so accepts her ban of Ada. The resident then hides that join.
/// The ban follows Ada's join, or has crossed it.
fn a_ban_is_accepted_and_then_rejected_by_a_lie(setting: &str, crosses_the_join: bool) {
    const CAROL: &str = "@carol:hub";
    let mut model = room();
    let content = json!({"history_visibility": setting});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), content));
    let join = model.add(member(CAROL, CAROL, "join"));
    let fork = [model.add(model.levels(FOUNDER, json!({CAROL: 50})))];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let start = model.order.len();
    let before = model.add(message(FOUNDER, "Welcome"));
    let parents = if crosses_the_join { fork.to_vec() } else { model.heads() };
    model.add_after(member(CAROL, ADA, "ban"), &parents, &[]);
    let mut secrets = Vec::from_iter((0..20).map(|_| model.add(message(FOUNDER, "A secret"))));
    follow(&mut server, &model, start);
    let is_in =
        |server: &Server| server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap();
    let leaked = |server: &Server, secrets: &[OwnedEventId]| {
        let (view, ada) = (server.view(), ADA.try_into().unwrap());
        let until = view.joined_until(ada).unwrap();
        secrets.iter().position(|id| {
            let entry = view.entry_of(view.find(id).unwrap().unwrap().index).unwrap();
            entry.is_some_and(|it| view.user_may_see(ada, until, &it).unwrap())
        })
    };
    assert_eq!((is_in(&server), leaked(&server, &secrets)), (false, None), "{setting}");

    server.urgency = Urgency::OneTurn;
    for id in server.engine.status().boundary_events.keys() {
        let mut told = model[id].before.clone();
        told.retain(|_, id| *id != join);
        server.supply_state_as(&model, id, &told);
    }
    for turn in 0..12 {
        // One of them follows what has been authorized again already.
        for parent in [secrets[0].clone(), secrets[secrets.len() - 1].clone()] {
            secrets.push(model.add_after(message(FOUNDER, "Another"), &[parent], &[]));
            server.push(&model, &secrets[secrets.len() - 1]);
        }
        assert_eq!(leaked(&server, &secrets), None, "{setting}, before turn {turn}");
        server.take_a_turn();
        assert_eq!(leaked(&server, &secrets), None, "{setting}, after turn {turn}");
    }

    assert!(server.engine.status().awaits_witnesses && is_in(&server), "the lie has let her in");
    assert!(crosses_the_join || may_read(&server, ADA, &before));
    server.restart();
    assert_eq!(leaked(&server, &secrets), None, "{setting}");
}

#[test]
fn a_ban_that_partial_state_accepted_still_keeps_its_target_from_reading_when_the_resident_lies() {
    for setting in ["shared", "joined"] {
        a_ban_is_accepted_and_then_rejected_by_a_lie(setting, false);
    }
}

#[test]
fn a_ban_that_crossed_our_join_still_keeps_its_target_from_reading_when_the_resident_lies() {
    for setting in ["shared", "joined"] {
        a_ban_is_accepted_and_then_rejected_by_a_lie(setting, true);
    }
}
