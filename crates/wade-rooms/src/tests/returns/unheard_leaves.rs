//! A user comes back through a resident that has not heard of a leave or a kick.

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::{
    ADA, BOB, descends, is_kicked, leaves, returns, returns_after_a_handover, says,
    under_full_state,
};
use crate::{
    Error,
    tests::{
        latecomers::{MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, Model, draft, member, message},
        server::Server,
    },
};

/// Ada comes and goes after `meanwhile`. With the heads of a resident that has heard of none of that.
fn leaves_unheard(meanwhile: impl FnOnce(&mut Model)) -> (Server, Model, [OwnedEventId; 1]) {
    let mut model = room();
    let (heard, clock) = (model.heads(), model.clock);
    meanwhile(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    model.clock = model.clock.min(clock + 100);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    (server, model, heard)
}

/// She returns through that resident, which could not be brought up to date.
fn returns_behind_her_leave(meanwhile: impl FnOnce(&mut Model)) -> (Server, Model) {
    let (mut server, mut model, heard) = leaves_unheard(meanwhile);
    returns(&mut server, &mut model, &heard);
    (server, model)
}

fn new_levels(model: &mut Model) {
    model.add(model.levels(FOUNDER, json!({MALLORY: 40})));
}

#[test]
fn a_return_outlasts_a_leave_that_cites_newer_levels_or_bears_a_later_date() {
    for meanwhile in [new_levels, |model: &mut Model| model.clock += 1000] {
        let (mut server, mut model, heard) = leaves_unheard(meanwhile);
        returns_after_a_handover((&mut server, &mut model), ADA, &heard).unwrap();

        let first = says(&mut server, &mut model, ADA);
        server.resync(&model);
        let second = says(&mut server, &mut model, ADA);

        assert!(model[&first].accepted && model[&second].accepted);
        server.assert_agrees(&model);
    }
}

fn closing(model: &mut Model) {
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
}

fn ada_is_joined(server: &Server) -> bool {
    server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap()
}

#[test]
fn a_user_whose_return_will_lose_to_their_leave_can_leave() {
    let (mut server, mut model) = returns_behind_her_leave(closing);
    server.resync(&model);

    _ = server.send(&mut model, member(ADA, ADA, "leave"));

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_user_who_leaves_under_partial_state_after_a_return_beside_their_leave_stays_out() {
    let (mut server, mut model) = returns_behind_her_leave(closing);
    leaves(&mut server, &mut model, ADA);
    assert!(!ada_is_joined(&server));

    server.resync(&model);

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_resident_that_is_given_a_closing_and_a_leave_refuses_the_return() {
    let (mut server, mut model, heard) = leaves_unheard(closing);

    assert_eq!(returns_after_a_handover((&mut server, &mut model), ADA, &heard), None);
}

#[test]
fn a_return_beside_a_closing_and_a_leave_loses_no_message_and_ends_when_the_fork_is_merged() {
    let (mut server, mut model) = returns_behind_her_leave(closing);

    let first = says(&mut server, &mut model, ADA);
    server.resync(&model);
    let second = says(&mut server, &mut model, ADA);
    let merge = model.add(message(FOUNDER, "Both"));
    server.push(&model, &merge);
    server.resync(&model);

    assert!(model[&first].accepted && model[&second].accepted);
    assert!(!ada_is_joined(&server));
    server.assert_agrees(&model);
}

#[test]
fn a_template_that_follows_all_that_we_hold_lacks_nothing() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    for meanwhile in [chatter, new_levels, closing] {
        meanwhile(&mut model);
        let offered = model.sign_after(member(ADA, ADA, "join"), &model.heads(), &[]);
        let template = serde_json::from_str(offered.json().get()).unwrap();

        assert_eq!(
            server.engine.outbox().missing_from_template(offered.sender(), &template).unwrap(),
            []
        );
    }
}

#[test]
fn a_leave_or_a_kick_that_the_next_users_resident_lacks_still_counts() {
    for is_a_kick in [false, true] {
        let (mut server, mut model, mut heard) = under_full_state();
        let exit = match is_a_kick {
            true => is_kicked(&mut server, &mut model, &heard)[0].clone(),
            false => leaves(&mut server, &mut model, ADA),
        };
        for _ in 0..3 {
            heard = vec![model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
        }
        let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);

        server.join(&model, &join);
        server.restart();
        server.resync(&model);

        assert!(!server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap());
        let said = says(&mut server, &mut model, BOB);
        assert!(descends(&model, &said, &exit));
        server.assert_agrees(&model);
    }
}

#[test]
fn a_leave_that_a_return_has_lost_to_still_counts_in_a_later_participation() {
    let (mut server, mut model, heard) = under_full_state();
    let leave = leaves(&mut server, &mut model, ADA);
    let closed = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closed = model.add_after(closed, std::slice::from_ref(&leave), &[]);
    let [back] = returns(&mut server, &mut model, std::slice::from_ref(&leave));
    server.resync(&model);
    let merge = model.add_after(message(FOUNDER, "Closed"), &[closed, back], &[]);
    server.push(&model, &merge);
    server.resync(&model);
    let is_joined =
        |server: &Server| server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap();
    assert!(!is_joined(&server));

    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    server.resync(&model);

    assert!(!is_joined(&server));
}

/// Bob is back first, and Ada returns through a resident that lacks her leave and the levels before it.
fn returns_as_a_further_user() -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let heard = model.heads();
    new_levels(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    leaves(&mut server, &mut model, ADA);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    let first = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &first);
    server.resync(&model);
    let [join] = returns(&mut server, &mut model, &[first]);
    (server, model, join)
}

#[test]
fn the_join_that_outlasts_an_old_leave_does_not_undo_a_kick_that_came_first() {
    let (mut server, mut model, join) = returns_as_a_further_user();
    is_kicked(&mut server, &mut model, std::slice::from_ref(&join));

    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();

    assert!(!server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap());
}

#[test]
fn a_join_that_the_one_with_which_we_came_in_has_overtaken_is_no_head() {
    let mut model = room();
    let overtaken = model.add(member(BOB, BOB, "join"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let heads = server.view().head_ids(10).unwrap();
    server.join(&model, &overtaken);

    let counted = server.engine.count_join(&overtaken, server_name!("hub"));
    server.run();

    assert!(matches!(counted, Err(Error::PartialState)), "{counted:?}");
    assert_eq!(server.view().head_ids(10).unwrap(), heads);
}

/// Our own state has the leave again, and the resident's still has not.
#[test]
fn a_resident_is_given_the_leave_that_has_undone_the_first_return() {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    says(&mut server, &mut model, ADA);
    let leave = leaves(&mut server, &mut model, ADA);
    let [join] = returns(&mut server, &mut model, &heard);
    server.resync(&model);
    let merge = model.add_after(message(FOUNDER, "Both"), &[leave, join.clone()], &[]);
    server.push(&model, &merge);
    assert_eq!(server.engine.status().local_members, 0);

    assert_eq!(returns_after_a_handover((&mut server, &mut model), ADA, &[join]), None);
}

/// Ada leaves a room that has this join `rule`. The founder has not heard of that, kicks her and invites
/// her again, so her return stands. Says whether she can speak at once.
fn speaks_at_once_behind_her_leave(rule: &str) -> bool {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": rule })));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    leaves(&mut server, &mut model, ADA);
    let kick = model.add_after(member(FOUNDER, ADA, "leave"), &heard, &[]);
    let invite = model.add_after(member(FOUNDER, ADA, "invite"), &[kick], &[]);
    returns(&mut server, &mut model, &[invite]);

    let first = server.send(&mut model, message(ADA, "Hello"));

    server.resync(&model);
    let second = says(&mut server, &mut model, ADA);
    assert!(model[&second].accepted);
    !matches!(first, Err(Error::PartialState))
}

#[test]
fn a_user_who_returns_behind_their_leave_speaks_at_once() {
    assert!(speaks_at_once_behind_her_leave("public"));

    assert!(speaks_at_once_behind_her_leave("invite"));
}

#[test]
fn a_join_that_has_lost_to_a_closing_does_not_come_back_with_a_resident_that_lacks_the_closing() {
    let (mut server, mut model, _) = under_full_state();
    let leave = [leaves(&mut server, &mut model, ADA)];
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let back = returns(&mut server, &mut model, &leave);
    server.resync(&model);
    let merge = model.add(message(FOUNDER, "Closed"));
    server.push(&model, &merge);
    server.resync(&model);
    assert!(!ada_is_joined(&server));

    let invite = [model.add_after(member(FOUNDER, BOB, "invite"), &back, &[])];
    returns_after_a_handover((&mut server, &mut model), BOB, &invite).unwrap();
    server.resync(&model);

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_return_beside_a_kick_ends_with_the_full_state_only_if_it_loses_to_that() {
    for is_closed in [false, true] {
        let mut model = room();
        if is_closed {
            closing(&mut model);
        }
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let heard = model.heads();
        is_kicked(&mut server, &mut model, &heard);
        returns(&mut server, &mut model, &heard);

        server.resync(&model);

        assert_eq!(ada_is_joined(&server), !is_closed);
    }
}
