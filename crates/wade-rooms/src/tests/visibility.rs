//! Which backfilled events a newcomer's user may see.

use std::time::Duration;

use ruma::{OwnedEventId, api::Direction, server_name};
use serde_json::json;

use super::{
    cases::Case,
    disclosure::{is_given, joined_partially, partial_room, show_early},
    history_states::{read_page, visibility},
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::under_full_state,
    server::Server,
};
use crate::{Display, History, LogIndex, Members, full_state::full};

/// The room's history is opened while, on another branch, two things are said in confidence: one
/// before the opening by depth, and one after it. Gives those two, and a later, open message.
fn an_opening_beside_secrets(model: &mut Model) -> ([OwnedEventId; 2], OwnedEventId) {
    model.add(visibility("joined"));
    chatter(model);
    let fork = model.heads();
    let first = model.add(message(FOUNDER, "between us"));
    chatter(model);
    let second = model.add(message(FOUNDER, "still between us"));
    let aside = model.add_after(message(FOUNDER, "over here"), &fork, &[]);
    model.add_after(visibility("shared"), &[aside], &[]);
    ([first, second], model.add(message(FOUNDER, "hello, world")))
}

pub(super) fn seen_by_ada(server: &Server) -> Vec<OwnedEventId> {
    let view = server.view();
    let all = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Quiet, 1000);
    let may_see = |entry: &_| view.user_may_see(ADA.try_into().unwrap(), LogIndex::MAX, entry);
    let seen = all.unwrap().into_iter().filter(|entry| may_see(entry).unwrap());
    seen.map(|entry| entry.event.id().to_owned()).collect()
}

#[test]
fn a_branch_beside_a_change_of_visibility_keeps_its_own() {
    let mut model = room();
    let (secrets, open) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(scroll_back(&mut server, &model).is_empty());

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&open) && !secrets.iter().any(|secret| seen.contains(secret)));
}

#[test]
fn a_branch_keeps_its_own_visibility_in_a_page_that_ends_before_the_change_is_reached() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let events = vec![open.clone(), secret.clone()];
    server.store_outliers(&model, events.clone());

    let mut history = History { events, ..History::default() };
    while let Some((id, _)) = server.engine.backfill(1, &history).unwrap().needs_state {
        let state = server.make_state(&model, &model[&id].before);
        history.states.insert(id, Some(full(state)));
    }
    server.run();

    let seen = seen_by_ada(&server);
    assert!(server.shown(Display::Quiet).contains(&secret));
    assert!(seen.contains(&open) && !seen.contains(&secret));
}

#[test]
fn an_opening_on_another_branch_gives_a_later_server_no_secret_with_or_without_its_state() {
    let mut model = room();
    let ([_, secret], open) = an_opening_beside_secrets(&mut model);
    model.add(member("@bo:far", "@bo:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    server.store_outliers(&model, [open.clone(), secret.clone()]);

    assert!(!server.serves("far", &secret));
    scroll_back(&mut server, &model);
    assert!(server.serves("far", &open) && server.serves("rogue", &secret));
    assert!(!server.serves("far", &secret));
}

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
        server.engine.report_denied(id).unwrap();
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

/// Ada's server gets a secret under partial state. She leaves and joins again. Gives the secret, and a reply to it
/// that she may read.
fn a_return_after_partial_state(model: &mut Model) -> (Server, OwnedEventId, OwnedEventId) {
    let ([_, secret], _) = an_opening_beside_secrets(model);
    let mut server = ada_joins(model);
    let reply = model.add_after(
        message(FOUNDER, "as I said"),
        &[model.heads(), vec![secret.clone()]].concat(),
        &[],
    );
    server.push(model, &reply);
    server.fetch_all(model);
    assert!(server.shown(Display::Quiet).contains(&secret));
    server.send(model, member(ADA, ADA, "leave")).unwrap();
    chatter(model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(model, &join);
    (server, secret, reply)
}

#[test]
fn a_branch_keeps_its_own_visibility_in_a_participation_that_ended_before_its_state_was_known() {
    let mut model = room();
    let (mut server, secret, reply) = a_return_after_partial_state(&mut model);

    server.resync(&model);

    server.assert_agrees(&model);
    let seen = seen_by_ada(&server);
    assert!(seen.contains(&reply) && !seen.contains(&secret));
}

#[test]
fn a_branch_keeps_its_own_visibility_if_its_parent_came_later_in_an_unfinished_participation() {
    let mut model = room();
    let ([_, secret], _) = an_opening_beside_secrets(&mut model);
    let mut server = ada_joins(&mut model);
    let parent = model[&secret].event.prev_events()[0].clone();
    for old in [secret.clone(), parent] {
        let parents = [model.heads(), vec![old]].concat();
        let reply = model.add_after(message(FOUNDER, "as I said"), &parents, &[]);
        server.push(&model, &reply);
        server.fetch_all(&model);
    }
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));

    server.join(&model, &join);
    server.resync(&model);

    let view = server.view();
    let meta = view.meta(view.find(&secret).unwrap().unwrap().index).unwrap();
    assert!(meta.under_full_state.is_some() && !seen_by_ada(&server).contains(&secret));
}

#[test]
fn until_a_peer_tells_those_states_the_secret_is_hidden_and_a_restart_asks_again() {
    let mut model = room();
    let (mut server, secret, reply) = a_return_after_partial_state(&mut model);
    server.fetch_all(&model);
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
    server.supply_state(&model, &parent);
    assert!(!server.engine.status().state.is_partial());

    server.restart();

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&reply) && !seen.contains(&secret));
    assert!(server.engine.status().boundary_events.contains_key(&secret));
}

pub(super) const DEE: &str = "@dee:newcomer";

/// Ada's server has full state, in a room whose history is for those who were joined.
pub(super) fn among_members() -> (Server, Model) {
    let mut model = room();
    let content = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), content));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    server.push(&model, &join);
    (server, model)
}

/// Bo's first message is missing, and nobody can tell the state before his second, which it gives.
fn pass_a_gap(server: &mut Server, model: &mut Model, parents: &[OwnedEventId]) -> OwnedEventId {
    let slow = model.add_after(message("@bo:far", "slow"), parents, &[]);
    let secret = model.add_after(message("@bo:far", "secret"), &[parents, &[slow]].concat(), &[]);
    let reply = model.add_after(message(MALLORY, "quite"), std::slice::from_ref(&secret), &[]);
    [&secret, &reply].into_iter().for_each(|id| server.push(model, id));
    server.despair_of_states();
    assert!(server.shown(Display::Live).ends_with(&[secret.clone(), reply]));
    secret
}

pub(super) fn may_read(server: &Server, user: &str, id: &OwnedEventId) -> bool {
    let view = server.view();
    let entry = view.log_entry(view.find(id).unwrap().unwrap().index).unwrap();
    entry.is_some_and(|it| view.user_may_see(user.try_into().unwrap(), LogIndex::MAX, &it).unwrap())
}

#[test]
fn a_message_whose_state_nobody_can_tell_is_shown_only_to_those_whose_join_it_is_known_to_follow() {
    for follows_join in [false, true] {
        let (mut server, mut model) = among_members();
        let before = model.heads();
        server.send(&mut model, member(DEE, DEE, "join")).unwrap();
        let parents = if follows_join { model.heads() } else { before };

        let secret = pass_a_gap(&mut server, &mut model, &parents);
        server.restart();

        assert!(may_read(&server, ADA, &secret));
        assert_eq!(may_read(&server, DEE, &secret), follows_join);
        let since = server.engine.status().position;
        server.resync(&model);
        assert_eq!(may_read(&server, DEE, &secret), follows_join);
        let meta = server.view().meta(server.view().find(&secret).unwrap().unwrap().index);
        assert_eq!(server.view().noticed_from(since).unwrap(), meta.unwrap().shown_early);
    }
}

#[test]
fn a_message_behind_a_parent_that_lacks_an_auth_event_waits_for_a_witness() {
    for follows_join in [false, true] {
        let (mut server, mut model) = among_members();
        let before = model.heads();
        server.send(&mut model, member(DEE, DEE, "join")).unwrap();
        let parents = if follows_join { model.heads() } else { before.clone() };
        let keyless = model.add_after(member("@cy:dead", "@cy:dead", "join"), &before, &[]);
        let parents = [parents, vec![keyless]].concat();
        let stuck = model.add_after(message("@cy:dead", "stuck"), &parents, &[]);
        server.push(&model, &stuck);
        assert!(server.view().find(&stuck).unwrap().is_none());

        let secret = model.add_after(message("@bo:far", "secret"), &[stuck], &[]);
        let reply = model.add_after(message(MALLORY, "quite"), std::slice::from_ref(&secret), &[]);
        [&secret, &reply].into_iter().for_each(|id| server.push(&model, id));
        server.wait_for(Duration::from_secs(5));
        assert!(!may_read(&server, DEE, &secret));
        server.supply_state(&model, &secret);

        assert_eq!([&secret, &reply].map(|id| may_read(&server, DEE, id)), [follows_join; 2]);
    }
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_whose_ban_lacks_an_auth_event() {
    let (mut server, mut model) = among_members();
    let before = model.heads();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let beside = model.add(message(FOUNDER, "beside"));
    server.push(&model, &beside);
    let keyless = model.add_after(member("@cy:dead", "@cy:dead", "join"), &before, &[]);
    let new_name = member(FOUNDER, FOUNDER, "join");
    let new_name = model.add_after(new_name, std::slice::from_ref(&beside), &[]);
    let ban = model.add_after(member(FOUNDER, DEE, "ban"), &[new_name], &[]);
    let stuck =
        model.add_after(message("@cy:dead", "stuck"), &[beside.clone(), keyless, ban.clone()], &[]);
    [&ban, &stuck].into_iter().for_each(|id| server.push(&model, id));
    assert!([&ban, &stuck].iter().all(|id| server.view().find(id).unwrap().is_none()));

    let secret = model.add_after(message("@bo:far", "secret"), &[stuck, beside], &[]);
    server.push(&model, &secret);
    server.despair_of_states();

    assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret));
}

#[test]
fn later_branches_that_lack_a_join_do_not_hide_that_a_message_follows_it() {
    let (mut server, mut model) = among_members();
    let before = model.heads();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    for number in 0..5 {
        let beside = model.add_after(message(FOUNDER, &number.to_string()), &before, &[]);
        server.push(&model, &beside);
    }
    let parents = model.heads();
    let slow = model.add_after(message("@bo:far", "slow"), &before, &[]);

    let secret =
        model.add_after(message("@bo:far", "secret"), &[parents, vec![slow]].concat(), &[]);
    let reply = model.add_after(message(MALLORY, "quite"), std::slice::from_ref(&secret), &[]);
    [&secret, &reply].into_iter().for_each(|id| server.push(&model, id));
    server.supply_state(&model, &secret);

    assert!(may_read(&server, DEE, &secret) && may_read(&server, DEE, &reply));
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_who_was_away_when_it_was_sent() {
    let (mut server, mut model) = among_members();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    server.send(&mut model, member(ADA, ADA, "join")).unwrap();

    let secret = pass_a_gap(&mut server, &mut model, &[leave]);

    assert!(!may_read(&server, ADA, &secret));
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_whose_ban_is_waiting_too() {
    let (mut server, mut model) = among_members();
    model.add(message(FOUNDER, "slow"));
    let ban = model.add(member(FOUNDER, ADA, "ban"));
    server.push(&model, &ban);

    let secret = pass_a_gap(&mut server, &mut model, &[ban]);

    assert!(!may_read(&server, ADA, &secret));
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_whose_waiting_ban_seems_newer_by_a_false_depth() {
    let (mut server, mut model) = among_members();
    model.add(message(FOUNDER, "slow"));
    let ban = model.add(member(FOUNDER, ADA, "ban"));
    server.push(&model, &ban);
    let lie = model.add_at_depth(message(MALLORY, "psst"), model[&ban].event.depth() - 3);

    let secret = pass_a_gap(&mut server, &mut model, &[lie]);

    assert!(!may_read(&server, ADA, &secret));
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_whose_ban_waits_in_an_open_room() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    server.push(&model, &join);
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let said = model.add(message("@bo:far", "hello"));
    server.push(&model, &said);
    model.add(message(FOUNDER, "slow"));
    let ban = model.add(member(FOUNDER, DEE, "ban"));
    server.push(&model, &ban);

    let secret = pass_a_gap(&mut server, &mut model, &[ban]);

    assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret));
}

#[test]
fn a_message_without_a_state_is_kept_from_a_user_whose_ban_is_shelved_in_a_long_gap() {
    let (mut server, mut model) = among_members();
    model.add(message(FOUNDER, "slow"));
    let large = || message(FOUNDER, &"x".repeat(60_000));
    let mut gap = Vec::from_iter((0..4).map(|_| model.add(large())));
    gap.push(model.add(member(FOUNDER, ADA, "ban")));
    let after = model.add(message(FOUNDER, "after"));
    server.push(&model, &after);
    for id in gap.iter().rev() {
        server.offer(model[id].event.clone(), crate::Arrival::Fetched).unwrap();
    }

    let secret = pass_a_gap(&mut server, &mut model, &[after]);

    assert!(!may_read(&server, ADA, &secret));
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

/// Its parent does not exist, and it claims a great depth. So nothing shows that it is older than Dee's join.
#[test]
fn a_message_without_a_state_is_kept_from_a_user_whom_a_mere_member_puts_into_the_state_before_it()
{
    let (mut server, mut model) = among_members();
    let invented = [model.add(message(MALLORY, "Never sent"))];
    let lie = model.sign_after(message(MALLORY, "Psst"), &invented, &[]);
    let lie = [model.adopt(reissued(model.oracle.version, &lie, "depth", json!(1000)))];
    let secret = model.add_after(message("@bo:far", "Between us"), &lie, &[]);
    [&lie[0], &secret].into_iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();
    let join = server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret));

    let mut told = model[&lie[0]].before.clone();
    told.extend(model.oracle.state_of([join]));
    assert!(server.is_told_state(&model, &lie[0], &told, "far"));
    server.settle_guesses();

    assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret));
}

#[test]
fn a_waiting_message_is_not_for_a_later_server_if_a_stricter_setting_waits_before_it() {
    for (setting, is_open) in [("world_readable", true), ("joined", false)] {
        let (mut server, mut model, fork) = under_full_state();
        model.add(message(FOUNDER, "slow"));
        let start = model.order.len();
        model.add(visibility(setting));
        chatter(&mut model);
        let said = model.add(message(FOUNDER, "Between us"));
        model.add_after(member("@bo:far", "@bo:far", "join"), &fork, &[]);

        model.order[start..].iter().for_each(|id| server.push(&model, id));
        server.despair_of_states();
        assert!(!server.serves("far", &said));
        server.fetch_all(&model);

        assert_eq!(server.serves("far", &said), is_open);
    }
}

#[test]
fn an_assumed_state_gives_no_older_message_to_a_server_that_joined_after_it() {
    let mut model = room();
    model.add(visibility("joined"));
    let (fork, secret) = (model.heads(), model.add(message(FOUNDER, "Between us")));
    let mut heard = fork;
    for draft in [message(FOUNDER, "Hello"), member("@bo:far", "@bo:far", "join")] {
        heard = vec![model.add_after(draft, &heard, &[])];
    }
    let join = model.add_after(member(ADA, ADA, "join"), &heard, &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    let state = server.make_state(&model, &model[&join].before);
    let (event, hub) = (model[&join].event.clone(), server_name!("hub").to_owned());
    server.engine.join(event, hub, Vec::new(), state, Members::Doubted).unwrap();
    server.run();

    let reply = model.add(message(FOUNDER, "As I said"));
    server.push(&model, &reply);
    server.fetch_all(&model);

    assert!(!server.serves("far", &secret));
    server.resync(&model);
    assert!(server.serves("far", &reply) && !server.serves("far", &secret));
}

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
    server.engine.add_listed_servers(server_name!("hub"), &[server_name!("far").into()]).unwrap();
    read_page(&mut server, &model, &page, &[]);

    server.resync(&model);

    assert!(is_given(&server, "far", &said) && !server.serves("far", &secret));
}

#[test]
fn a_backdated_gap_does_not_put_our_later_changes_before_the_messages_that_follow_it() {
    for leaves in [false, true] {
        let (mut server, mut model) = among_members();
        let invented = model.add(message(MALLORY, "Never sent"));
        let fork = model[&invented].event.prev_events().to_vec();
        let now = std::mem::replace(&mut model.clock, 0);
        let lie = model.sign_after(message(MALLORY, "Psst"), &[invented], &[]);
        let lie = model.adopt(reissued(model.oracle.version, &lie, "depth", json!(0)));
        model.clock = now;
        let parents = [fork.clone(), vec![lie.clone()]].concat();
        let secret = model.add_after(message("@bo:far", "Between us"), &parents, &[]);
        let change = if leaves { member(FOUNDER, ADA, "leave") } else { visibility("shared") };
        let change = model.add_after(change, &fork, &[]);
        let join = model.add_after(member(DEE, DEE, "join"), std::slice::from_ref(&change), &[]);
        [&change, &join, &lie, &secret].into_iter().for_each(|id| server.push(&model, id));

        assert!(server.is_told_state(&model, &lie, &model[&lie].before, "hub"));

        assert_eq!([ADA, DEE].map(|user| may_read(&server, user, &secret)), [true, false]);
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

    server.engine.backfill(2, &History { events, ..History::default() }).unwrap();
    server.run();

    assert_eq!(seen_by_ada(&server).iter().filter(|&id| *id == early).count(), 1);
    server.resync(&model);
    assert_eq!(seen_by_ada(&server).iter().filter(|&id| *id == early).count(), 1);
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
        let since = server.engine.cache().store.position();

        server.resync(&model);

        assert_eq!(model[&kick[0]].accepted, is_true);
        if !is_true {
            assert!(may_read(&server, ADA, &after));
            assert!(server.view().noticed_from(since).unwrap().is_some());
        }
    }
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
        assert_eq!(server.view().noticed_from(since).unwrap(), None);
    }
}

#[test]
fn in_a_private_room_with_shared_history_only_a_lone_newcomer_reads_past_a_missing_event() {
    for (is_alone, is_partial) in [(true, true), (false, true), (true, false)] {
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
        server.engine.report_denied(&said).unwrap();
        server.wait_for(Duration::from_mins(1));

        assert_eq!(may_read(&server, ADA, &said), is_alone && is_partial);
    }
}

#[test]
fn a_room_that_had_a_stricter_setting_is_not_open_even_in_a_database_that_did_not_list_it() {
    let (mut server, mut model, _) = under_full_state();
    assert!(server.view().is_open().unwrap());
    for id in ["joined", "shared"].map(|it| model.add(visibility(it))) {
        server.push(&model, &id);
    }
    assert!(!server.view().is_open().unwrap());
    let (cache, mut batch) = (server.engine.cache(), wade_store::Batch::default());
    batch.remove_room_field(cache.number, "restrictions");
    cache.store.commit_blocking(batch).unwrap();

    server.restart();

    assert!(!server.view().is_open().unwrap());
}
