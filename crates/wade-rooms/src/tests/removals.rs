//! Events decide who is in the room, and a server that is put out is shown why and nothing more.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::Membership;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    server::Server,
};
use crate::{Arrival, Display};

/// Ada's server is in the room with full state, and so is Mallory's.
fn scene() -> (Server, Model) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model)
}

/// The heads that Mallory's server is to be pushed.
fn due(server: &Server) -> Option<Vec<OwnedEventId>> {
    let (view, rogue) = (server.view(), server_name!("rogue"));
    let removal = view.removal(rogue).unwrap().filter(|_| view.status().removed.contains(rogue))?;
    Some(view.hashes(removal.heads).unwrap().iter().map(|head| head.event_id()).collect())
}

fn is_given(server: &Server, id: &OwnedEventId) -> bool {
    server.view().find_copy_for(server_name!("rogue"), id).unwrap().is_some()
}

#[test]
fn a_banned_server_is_owed_the_heads_at_its_ban_and_gets_nothing_later_not_even_redacted() {
    let (mut server, mut model) = scene();
    let (fork, start) = (model.heads(), model.order.len());
    let beside = model.add(message(FOUNDER, "Beside the ban"));
    let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[]);
    let secret =
        model.add_after(message(FOUNDER, "Now that she is gone"), std::slice::from_ref(&ban), &[]);
    let in_one_turn = model.order[start..].iter().map(|id| model[id].event.clone()).collect();
    server.engine.receive(in_one_turn, server_name!("hub"), Arrival::Pushed).unwrap();
    server.run();

    server.restart();
    let merge = server.merge_any_fork(&mut model).unwrap();
    let later = model.add(message(FOUNDER, "Later"));
    follow(&mut server, &model, start);
    server.restart();

    assert_eq!(due(&server), Some(vec![beside.clone(), ban.clone()]));
    assert!(server.serves("rogue", &beside) && server.serves("rogue", &ban));
    assert!([secret, merge, later].iter().all(|id| !is_given(&server, id)));
    server.engine.outbox().mark_removal_shown(server_name!("rogue"));
    assert_eq!(due(&server), None);
}

/// Mallory is kicked on a branch that is shallower than Ada's join. Gives the kick and a later message.
pub(super) fn a_kick_beside_our_join(has_left: bool) -> (Server, Model, [OwnedEventId; 2]) {
    let mut model = room();
    let fork = model.heads();
    chatter(&mut model);
    model.add(member("@bob:far", "@bob:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    has_left.then(|| server.send(&mut model, member(ADA, ADA, "leave")).unwrap());
    let kick = model.add_after(member(FOUNDER, MALLORY, "leave"), &fork, &[]);
    let secret = model.add_after(message(FOUNDER, "He has gone"), std::slice::from_ref(&kick), &[]);

    server.push(&model, &kick);
    server.supply_state(&model, &kick);
    server.push(&model, &secret);
    (server, model, [kick, secret])
}

#[test]
fn once_we_have_left_a_kick_from_beside_our_join_closes_what_follows_it() {
    let (mut server, mut model, [kick, secret]) = a_kick_beside_our_join(true);

    assert!(server.view().status().destinations.contains(server_name!("rogue")));
    assert!(server.serves("far", &secret) && server.serves("rogue", &kick));
    assert!(!server.serves("rogue", &secret));

    // The branch grows deeper than our join.
    let mut last = secret;
    for _ in 0..15 {
        last = model.add_after(message(FOUNDER, "For good"), &[last], &[]);
        server.push(&model, &last);
        assert!(server.serves("far", &last) && !server.serves("rogue", &last));
    }
}

#[test]
fn a_kick_from_beside_our_join_closes_what_follows_it_while_we_are_in_the_room() {
    let (server, _, [_, secret]) = a_kick_beside_our_join(false);

    assert!(server.serves("far", &secret));
    assert!(!server.serves("rogue", &secret));
}

/// Nobody else need have that message.
#[test]
fn a_kick_that_has_counted_and_lost_closes_nothing() {
    let (mut server, mut model) = scene();
    let levels = [model.add(model.levels(FOUNDER, json!({MALLORY: 50, ADA: 75})))];
    server.push(&model, &levels[0]);
    server.send(&mut model, member(ADA, MALLORY, "leave")).unwrap();
    let said = server.send(&mut model, message(ADA, "She has gone")).unwrap();
    let demotion = model.add_after(model.levels(FOUNDER, json!({MALLORY: 50})), &levels, &[]);
    server.push(&model, &demotion);
    assert!(server.serves("rogue", &said));

    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();

    assert!(server.serves("rogue", &said));
}

/// It is to check its state with us, and so find out that its resident had the wrong one.
#[test]
fn a_server_whose_join_we_reject_may_have_the_state_before_it() {
    let (mut server, mut model) = scene();
    let (start, old_join) = (model.order.len(), model.order[model.order.len() - 3].clone());
    model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);
    let (start, parent) = (model.order.len(), model.add(message(FOUNDER, "Later")));
    let join = model.add_after(member(MALLORY, MALLORY, "join"), &model.heads(), &[old_join]);
    assert!(!model[&join].accepted);

    follow(&mut server, &model, start);

    let view = server.view();
    let at = view.find(&parent).unwrap().map(|event| event.index);
    assert!(view.state_access(server_name!("rogue"), at).unwrap().is_some());
    assert!(!server.serves("rogue", &parent));
}

#[test]
fn a_banned_user_who_keeps_a_branch_alive_learns_no_more_of_a_closed_room() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let mut branch = [model.add(message(MALLORY, "Still here"))];
    let fork = model[&branch[0]].event.prev_events().to_vec();
    let mut trunk = [model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[])];
    for _ in 0..150 {
        branch = [model.add_after(message(MALLORY, "Still here"), &branch, &[])];
        trunk = [model.add_after(message(FOUNDER, "Secret"), &trunk, &[])];
    }
    let merge = model.add(message(FOUNDER, "Secret"));

    follow(&mut server, &model, start);

    assert!(due(&server).is_some());
    assert!(!is_given(&server, &trunk[0]) && !is_given(&server, &merge));
}

#[test]
fn a_server_that_left_by_itself_is_owed_nothing() {
    let (mut server, mut model) = scene();
    let leave = model.add(member(MALLORY, MALLORY, "leave"));
    server.push(&model, &leave);
    assert_eq!(due(&server), None);
}

/// It has lost the leave with a disk.
#[test]
fn a_server_that_left_is_owed_the_heads_if_it_has_spoken_beside_its_leave_or_asks_about_the_room() {
    for has_spoken in [true, false] {
        let (mut server, mut model) = scene();
        let (start, fork) = (model.order.len(), model.heads());
        if has_spoken {
            model.add(message(MALLORY, "Still here"));
        }
        let leave = model.add_after(member(MALLORY, MALLORY, "leave"), &fork, &[]);
        follow(&mut server, &model, start);
        server.merge_any_fork(&mut model);
        if !has_spoken {
            server.engine.outbox().record_contact_from(server_name!("rogue"));
            server.run();
        }

        assert_eq!(due(&server).unwrap().last(), Some(&leave));
    }
}

#[test]
fn a_server_that_left_is_owed_the_change_of_the_join_rule_to_which_its_return_has_lost() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    let leave = [model.add(member(MALLORY, MALLORY, "leave"))];
    let closing =
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add_after(member(MALLORY, MALLORY, "join"), &leave, &[]);
    follow(&mut server, &model, start);

    let merge = server.merge_any_fork(&mut model).unwrap();

    assert_eq!(due(&server), Some(vec![closing]));
    assert!(!is_given(&server, &merge));
}

/// Her old leave is all that the state says of her server.
#[test]
fn a_server_that_left_is_owed_the_heads_if_we_had_counted_its_return_before_that_lost() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    let leave = [model.add(member(MALLORY, MALLORY, "leave"))];
    model.add(member(MALLORY, MALLORY, "join"));
    let closing = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closing = model.add_after(closing, &leave, &[]);
    let later = model.add(message(FOUNDER, "Closed"));

    follow(&mut server, &model, start);

    assert_eq!(due(&server), Some(vec![closing]));
    assert!(!is_given(&server, &later));
}

/// The resident that let it in had not heard of the ban, and we never counted it.
#[test]
fn a_server_whose_join_lost_to_an_earlier_ban_is_shown_why() {
    for (rule, since) in [("public", 300), ("invite", 3), ("invite", 300)] {
        let (mut server, mut model) = scene();
        let (fork, start) = (model.heads(), model.order.len());
        let ban = model.add(member(FOUNDER, "@eve:far", "ban"));
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule})));
        (0..since).for_each(|_| drop(model.add(message(FOUNDER, "Secret"))));
        model.add_after(member("@eve:far", "@eve:far", "join"), &fork, &[]);
        follow(&mut server, &model, start);

        server.merge_any_fork(&mut model);

        let is_due = server.engine.status().removed.contains(server_name!("far"));
        let copy = server.view().find_copy_for(server_name!("far"), &ban).unwrap();
        assert!(is_due && copy.is_some(), "{rule}, {since} events later");
        let secret = server.view().find_copy_for(server_name!("far"), &model.order[start + 2]);
        assert!(secret.unwrap().is_none(), "{rule}, {since} events later");
    }
}

#[test]
fn a_join_that_lost_long_ago_earns_only_the_event_that_first_kept_it_out() {
    let rule = |it| draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": it }));
    let (eve, far) = ("@eve:far", server_name!("far"));
    for is_invited in [false, true] {
        let (mut server, mut model) = scene();
        let (mut fork, start) = (model.heads(), model.order.len());
        let mut bar = model.add(rule("invite"));
        if is_invited {
            fork = vec![model.add(member(FOUNDER, eve, "invite"))];
            bar = model.add(member(FOUNDER, eve, "leave"));
        }
        let guest = model.add(member(FOUNDER, "@guest:other", "invite"));
        model.add(rule("knock"));
        model.add(member(FOUNDER, eve, "ban"));
        (0..300).for_each(|_| drop(model.add(message(FOUNDER, "Secret"))));
        model.add_after(member(eve, eve, "join"), &fork, &[]);
        follow(&mut server, &model, start);

        server.merge_any_fork(&mut model);

        let view = server.view();
        let heads = view.removal(far).unwrap().unwrap().heads;
        assert_eq!(heads, [view.find(&bar).unwrap().unwrap().index], "{is_invited}");
        assert!(view.status().removed.contains(far));
        assert!(view.find_copy_for(far, &guest).unwrap().is_none());
    }
}

#[test]
fn in_a_closed_room_one_ban_earns_a_server_our_heads_only_once() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    let fork =
        [model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})))];
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);
    model.add(message(FOUNDER, "Secret"));
    model.add_after(message(MALLORY, "Still here"), &fork, &[]);
    follow(&mut server, &model, start);

    server.merge_any_fork(&mut model);

    assert_eq!(due(&server), Some(vec![ban]));
}

#[test]
fn a_join_through_a_resident_that_has_not_heard_of_a_kick_earns_that_kick_again() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    let fork =
        [model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})))];
    let kick = model.add(member(FOUNDER, MALLORY, "leave"));
    follow(&mut server, &model, start);
    server.engine.outbox().mark_removal_shown(server_name!("rogue"));
    model.add_after(member(MALLORY, MALLORY, "join"), &fork, &[]);
    follow(&mut server, &model, start);

    let merge = server.merge_any_fork(&mut model).unwrap();

    assert_eq!(due(&server), Some(vec![kick]));
    assert!(!is_given(&server, &merge));
}

#[test]
fn a_server_that_goes_on_beside_its_users_recent_knock_is_shown_its_kick_again() {
    let (mut server, mut model) = scene();
    let start = model.order.len();
    let fork =
        [model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "knock"})))];
    let kick = model.add(member(FOUNDER, MALLORY, "leave"));
    model.add(member(MALLORY, MALLORY, "knock"));

    for text in ["Still here", "And again"] {
        model.add_after(message(MALLORY, text), &fork, &[]);
        follow(&mut server, &model, start);
        let merge = server.merge_any_fork(&mut model).unwrap();
        assert_eq!(due(&server), Some(vec![kick.clone()]), "{text}");
        assert!(!is_given(&server, &merge));
        server.engine.outbox().mark_removal_shown(server_name!("rogue"));
    }
}

#[test]
fn a_newcomer_whom_no_member_answers_turns_to_a_server_that_was_removed_just_before_it_came() {
    for (was_member, since, is_shown) in [(true, 3, true), (true, 300, false), (false, 3, false)] {
        let mut model = room();
        if was_member {
            model.add(member("@eve:far", "@eve:far", "join"));
        }
        model.add(member(FOUNDER, "@eve:far", "ban"));
        (0..since).for_each(|_| drop(model.add(message(FOUNDER, "Secret"))));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let secret = server.send(&mut model, message(ADA, "Secret")).unwrap();

        server.engine.outbox().turn_to_former_members().unwrap();
        server.run();

        assert_eq!(server.engine.status().removed.contains(server_name!("far")), is_shown);
        assert!(!server.serves("far", &secret));
    }
}

#[test]
fn a_user_whose_ban_is_undone_is_back_in_the_same_timeline_and_nothing_is_signed() {
    let (mut server, mut model) = scene();
    let (fork, start) = (model.heads(), model.order.len());
    model.add(member(MALLORY, ADA, "ban"));
    follow(&mut server, &model, start);
    let out = server.engine.status();
    assert_eq!(out.local_members, 0);

    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    let meanwhile = model.add_after(message(FOUNDER, "Meanwhile"), &[demotion], &[]);
    follow(&mut server, &model, start);

    let back = server.engine.status();
    assert_eq!((back.local_members, back.outbox_end), (1, out.outbox_end));
    assert_eq!(server.shown(Display::Live).last(), Some(&meanwhile));
}

/// Her clock was put back by days, so resolution puts her leave before the join that it follows.
#[test]
fn a_user_whose_leave_is_undone_leaves_again() {
    let (mut server, mut model) = scene();
    model.clock += 48 * 3_600_000;
    server.send(&mut model, member(ADA, ADA, "join")).unwrap();
    let fork = model.heads();
    let clock = std::mem::replace(&mut model.clock, 0);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    model.clock = clock;
    server.restart();
    let outbox_end = server.engine.status().outbox_end;

    let beside = model.add_after(topic(FOUNDER, "Soldering"), &fork, &[]);
    server.push(&model, &beside);

    let status = server.engine.status();
    assert_eq!((status.local_members, status.outbox_end.0), (0, outbox_end.0 + 1));
}

/// Her join was thought lost, so she left on top of it. Bob's resident has had the join after all.
#[test]
fn a_user_who_has_left_is_not_shown_as_joined_while_we_may_not_sign_another_leave() {
    const BOB: &str = "@bob:newcomer";
    let (mut server, mut model) = scene();
    let heard = model.heads();
    server.engine.base.refute_join(server.engine.status().unconfirmed.unwrap());
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let lost = model.add_after(message(ADA, "Lost with a disk"), &heard, &[]);
    server.push(&model, &lost);
    let join = model.add_after(member(BOB, BOB, "join"), &[lost], &[]);

    server.join(&model, &join);
    server.resync(&model);

    assert_eq!([ADA, BOB].map(|it| server.membership(it)), [Membership::Leave, Membership::Join]);
    let catching_up = server.engine.status().catching_up.unwrap();
    server.engine.outbox().end_catching_up(catching_up).unwrap();
    server.run();
    assert_eq!(
        (server.membership(ADA), server.engine.status().local_members),
        (Membership::Leave, 1)
    );
}

#[test]
fn a_user_whose_return_we_lost_with_a_disk_does_not_leave_again() {
    let (mut server, mut model) = scene();
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let start = model.order.len();
    chatter(&mut model);
    model.add(member(ADA, ADA, "join"));

    follow(&mut server, &model, start);

    assert_eq!(server.engine.status().local_members, 1);
}

#[test]
fn a_forgery_from_a_participation_that_ended_before_full_state_is_withdrawn_after_the_next() {
    let mut model = room();
    let her_join = model.order[model.order.len() - 2].clone();
    model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    let honest = model.add(message(FOUNDER, "Welcome"));
    let forged = model.add_after(message(MALLORY, "Spam"), &model.heads(), &[her_join]);
    follow(&mut server, &model, start);
    assert!(server.shown(Display::Live).contains(&forged));
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));

    server.join(&model, &join);
    server.resync(&model);

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&honest) && !shown.contains(&forged));
}
