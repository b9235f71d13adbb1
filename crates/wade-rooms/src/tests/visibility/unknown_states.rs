//! Which users and servers get a message whose state is unknown.

use std::time::Duration;

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::{DEE, among_members, may_read};
use crate::{
    Display, Members,
    tests::{
        cases::Case,
        history_states::visibility,
        latecomers::{ADA, MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, Model, draft, member, message, reissued},
        returns::under_full_state,
        server::Server,
    },
};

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
        assert_eq!(server.view().noticed_from(since).unwrap(), meta.unwrap().log_index);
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
    server.give_up_on_missing();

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
    server.hears_and_gives_up(&model, &lie[0], &told, "far");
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

fn a_later_member_reads_on_a_settled_guess(settings: &[&str]) -> bool {
    let (mut server, mut model, _) = under_full_state();
    let closing = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let before = [member("@bo:far", "@bo:far", "join"), closing, member(FOUNDER, DEE, "invite")];
    for draft in before.into_iter().chain(settings.iter().map(|it| visibility(it))) {
        let id = model.add(draft);
        server.push(&model, &id);
    }
    let parents = model.heads();
    let said = pass_a_gap(&mut server, &mut model, &parents);
    server.hears_and_gives_up(&model, &said, &model[&said].before, "far");
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    assert!(!may_read(&server, DEE, &said));

    server.settle_guesses();

    may_read(&server, DEE, &said)
}

#[test]
fn a_later_member_does_not_read_behind_a_lost_parent_if_history_was_ever_closed() {
    for settings in [&["joined"][..], &["joined", "shared"]] {
        assert!(!a_later_member_reads_on_a_settled_guess(settings), "{settings:?}");
    }
}

#[test]
fn a_later_member_does_not_read_behind_a_lost_parent_that_may_have_closed_history() {
    assert!(!a_later_member_reads_on_a_settled_guess(&[]));
}
