//! A server that is out of a closed room reads no later state by asking for a whole one, or by joining.

use ruma::{OwnedEventId, ServerName, server_name};
use serde_json::json;
use wade_graph::{Draft, Prefix};
use wade_store::{Sqlite, Store};

use super::{
    cases::Case,
    disclosure::is_given,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back},
    later_servers::ada_joins_beside_bob,
    model::{FOUNDER, Model, draft, member, message, reissued, topic},
    server::Server,
};
use crate::Result;

/// Ada's server has full state, and the room has just been closed. Gives the heads from before that.
fn closed_room() -> (Server, Model, Vec<OwnedEventId>) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let while_public = model.heads();
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closing = model.add(rule);
    server.push(&model, &closing);
    (server, model, while_public)
}

/// All that `reader` is given if it asks for the state before `event`.
fn state_for(server: &Server, reader: &ServerName, event: &OwnedEventId) -> String {
    let (view, mut given) = (server.view(), String::new());
    let event = view.find(event).unwrap().unwrap().index;
    if let Some(access) = view.state_access(reader, Some(event)).unwrap() {
        let state = view.meta(event).unwrap().state_before().unwrap().known();
        for entry in state.entries(&view, Prefix::ALL) {
            let copy: Result<_> = access.copies([entry.unwrap().event]);
            given.extend(copy.iter().flatten().map(|it| it.get()));
        }
    }
    given
}

/// The room goes on in confidence, and then `user` joins on `old` parents. Gives what their server reads.
fn read_by_joining(
    server: &mut Server,
    model: &mut Model,
    user: &str,
    old: &[OwnedEventId],
) -> String {
    let start = model.order.len();
    model.add(topic(FOUNDER, "A secret"));
    let last = model.add(message(FOUNDER, "Read the topic"));
    let join = model.add_after(member(user, user, "join"), old, &[]);
    follow(server, model, start);
    server.merge_any_fork(model);
    state_for(server, model[&join].event.sender().server_name(), &last)
}

#[test]
fn a_banned_server_that_joins_on_old_parents_is_given_no_later_state() {
    let (mut server, mut model, old) = closed_room();
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);

    let given = read_by_joining(&mut server, &mut model, MALLORY, &old);

    assert_eq!(given, "");
}

#[test]
fn an_outsider_that_joins_on_old_parents_is_given_no_later_state() {
    let (mut server, mut model, old) = closed_room();

    let given = read_by_joining(&mut server, &mut model, "@eve:outside", &old);

    assert_eq!(given, "");
}

/// It would keep the redacted copies, also after an invite.
#[test]
fn a_join_that_crossed_the_closing_earns_the_state_of_the_public_room_in_full() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, old) = (model.order.len(), [model.add(topic(FOUNDER, "Welcome"))]);
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    follow(&mut server, &model, start);

    let given = read_by_joining(&mut server, &mut model, "@eve:outside", &old);

    assert!(!given.contains("A secret"));
    assert!(
        state_for(&server, server_name!("outside"), &model.order[start + 1]).contains("Welcome")
    );
}

/// Adds a change of state that we get only with the state across a gap.
fn change_in_a_gap(server: &mut Server, model: &mut Model, change: Draft) -> OwnedEventId {
    let change = model.add(change);
    let [_, bridge] = ["Lost", "After the gap"].map(|it| model.add(message(FOUNDER, it)));
    server.push(model, &bridge);
    server.supply_state(model, &bridge);
    change
}

#[test]
fn a_change_in_a_gap_is_given_in_full_if_it_is_from_before_the_closing_and_otherwise_not_at_all() {
    for (user, reader) in [("@eve:outside", "outside"), (MALLORY, "rogue")] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let name = draft(FOUNDER, "m.room.name", Some(""), json!({"name": "Welcome"}));
        let welcome = change_in_a_gap(&mut server, &mut model, name);
        let old = model.heads();
        let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
        for id in [rule, member(FOUNDER, MALLORY, "ban")].map(|it| model.add(it)) {
            server.push(&model, &id);
        }
        let secret = change_in_a_gap(&mut server, &mut model, topic(FOUNDER, "A secret"));
        let last = model.heads().remove(0);

        let join = model.add_after(member(user, user, "join"), &old, &[]);
        server.push(&model, &join);
        server.merge_any_fork(&mut model);

        let (name, view) = (reader.try_into().unwrap(), server.view());
        assert!(state_for(&server, name, &old[0]).contains("Welcome"));
        assert_eq!(state_for(&server, name, &last), "");
        assert!(server.serves(reader, &welcome));
        assert!(view.find_copy_for(name, &secret).unwrap().is_none());
    }
}

#[test]
fn an_outsider_does_not_learn_who_has_been_invited_since_the_closing() {
    let (mut server, mut model, old) = closed_room();
    let closing = model.heads().remove(0);
    let invite = model.add(member(FOUNDER, "@guest:far", "invite"));
    server.push(&model, &invite);

    let given = read_by_joining(&mut server, &mut model, "@eve:outside", &old);

    assert!(!given.contains("@guest:far") && !is_given(&server, "outside", &invite));
    let (view, outside) = (server.view(), server_name!("outside"));
    let shown = view.removal(outside).unwrap().unwrap().heads;
    assert_eq!(shown, [view.find(&closing).unwrap().unwrap().index]);
    assert!(view.status().removed.contains(outside) && is_given(&server, "outside", &closing));
}

#[test]
fn a_banned_server_does_not_learn_who_was_invited_while_a_fork_still_counted_it_in() {
    let (mut server, mut model, _) = closed_room();
    let (fork, start) = (model.heads(), model.order.len());
    model.add(message(FOUNDER, "Beside the ban"));
    let ban = [model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[])];
    let invite = model.add_after(member(FOUNDER, "@guest:far", "invite"), &ban, &[]);
    model.order[start..].iter().for_each(|id| server.push(&model, id));

    server.merge_any_fork(&mut model).unwrap();

    assert!(!is_given(&server, "rogue", &invite) && server.serves("rogue", &ban[0]));
    assert!(server.view().status().removed.contains(server_name!("rogue")));
}

#[test]
fn a_banned_server_is_given_nothing_that_follows_its_ban() {
    let (mut server, mut model, _) = closed_room();
    let (fork, start) = (model.heads(), model.order.len());
    model.add(message(FOUNDER, "Beside the ban"));
    let ban = [model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[])];
    let later = model.add_after(message(FOUNDER, "She has gone"), &ban, &[]);
    model.order[start..].iter().for_each(|id| server.push(&model, id));

    server.merge_any_fork(&mut model).unwrap();

    assert!(!is_given(&server, "rogue", &later) && server.serves("rogue", &ban[0]));
    assert!(server.view().status().removed.contains(server_name!("rogue")));
}

/// A rename that claims to be deeper than the ban would have her server count the ban only once it is merged.
#[test]
fn a_banned_server_does_not_learn_who_spoke_by_being_deeper_than_its_ban() {
    let (mut server, mut model, _) = closed_room();
    let (fork, start) = (model.heads(), model.order.len());
    model.add_at_depth(member(MALLORY, MALLORY, "join"), 1000);
    let ban = [model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[])];
    let later = model.add_after(message(FOUNDER, "She has gone"), &ban, &[]);
    let merge = model.add(message(FOUNDER, "Both"));

    model.order[start..].iter().for_each(|id| server.push(&model, id));

    assert!(server.serves("rogue", &ban[0]));
    assert!(!is_given(&server, "rogue", &later) && !is_given(&server, "rogue", &merge));
}

/// Where a peer's word is of no use, our present state stands in for the one before an event.
#[test]
fn an_event_that_was_planted_before_a_ban_opens_no_later_state() {
    let (mut server, mut model, _) = closed_room();
    let head = model.heads();
    let [_, planted] = ["Withheld", "Planted"].map(|it| model.add(message(MALLORY, it)));
    server.push(&model, &planted);
    let mut last = head;
    for later in [member(FOUNDER, MALLORY, "ban"), member(FOUNDER, "@guest:far", "invite")] {
        last = vec![model.add_after(later, &last, &[])];
        server.push(&model, &last[0]);
    }

    server.has_taken_state(&model, &planted, &model[&last[0]].after, "hub");

    let given = state_for(&server, server_name!("rogue"), &planted);
    assert!(given.contains("m.room.create") && !given.contains("@guest:far"));
}

/// The answer to a join lists the servers in the room, and the rules allow this one in every state.
#[test]
fn a_founder_who_has_left_is_not_admitted_by_the_first_join() {
    let mut model = room();
    let (create, first) = ([model.order[0].clone()], model.order[1].clone());
    model.add(member("@ada:home", "@ada:home", "join"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, FOUNDER, "leave"));
    let mut server = Server::founding(&Case::chosen(0, &[]).store, "home", &model);
    follow(&mut server, &model, 1);
    let again = model.sign_after(member(FOUNDER, FOUNDER, "join"), &create, &[]);

    for join in [model[&first].event.clone(), again] {
        assert!(server.engine.admit(join).is_err());
    }
}

#[test]
fn a_leave_that_claims_to_be_later_earns_no_change_from_a_gap() {
    let (eve, (mut server, mut model, old)) = ("@eve:outside", closed_room());
    let secret = change_in_a_gap(&mut server, &mut model, topic(FOUNDER, "A secret"));
    let start = model.order.len();
    let join = model.add_after(member(eve, eve, "join"), &old, &[]);
    let leave = model.sign_after(member(eve, eve, "leave"), &[join], &[]);
    model.adopt(reissued(model.oracle.version, &leave, "depth", json!(999)));
    model.add(message(FOUNDER, "Both"));

    model.order[start..].iter().for_each(|id| server.push(&model, id));

    assert!(server.view().removal(server_name!("outside")).unwrap().is_some());
    assert!(!server.serves("outside", &secret));
}

#[test]
fn a_true_exit_earns_one_from_before_it_though_it_is_in_a_gap_itself() {
    for is_in_a_gap in [false, true] {
        let (mut server, mut model, _) = closed_room();
        let change = change_in_a_gap(&mut server, &mut model, topic(FOUNDER, "Welcome"));
        let kick = member(FOUNDER, MALLORY, "leave");

        if is_in_a_gap {
            change_in_a_gap(&mut server, &mut model, kick);
        } else {
            let kick = model.add(kick);
            server.push(&model, &kick);
        }

        assert!(server.serves("rogue", &change), "{is_in_a_gap}");
    }
}

/// Bob is banned before our join, though the resident still lists his server, and again after it.
/// Whether that server is given a message from between the two, which we have backfilled.
fn is_read_between_two_bans(cites_the_first: bool) -> bool {
    let (bob, mut model) = ("@bob:far", room());
    let join = model.add(member(bob, bob, "join"));
    let [before, first, secret] =
        [message(FOUNDER, "Behave"), member(FOUNDER, bob, "ban"), message(FOUNDER, "A secret")]
            .map(|it| model.add(it));
    chatter(&mut model);
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    ada_joins_beside_bob(&mut server, &mut model, &[]);
    scroll_back(&mut server, &model);
    let cited = if cites_the_first { first } else { join };
    let second = model.add_after(member(FOUNDER, bob, "ban"), &model.heads(), &[cited]);

    server.push(&model, &second);
    server.resync(&model);

    assert!(server.serves("far", &before));
    server.serves("far", &secret)
}

#[test]
fn a_second_ban_opens_no_history_from_after_the_first() {
    assert!(!is_read_between_two_bans(true));
}

#[test]
fn a_second_ban_that_does_not_cite_the_first_opens_no_history_from_after_that() {
    assert!(!is_read_between_two_bans(false));
}

/// The resident still lists Bob's server, so we see it go only when our state turns full.
#[test]
fn a_change_from_between_a_ban_and_our_join_is_given_to_the_banned_server_only_redacted() {
    let (bob, mut model) = ("@bob:far", room());
    model.add(member(bob, bob, "join"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, bob, "ban"));
    let secret = model.add(topic(FOUNDER, "A secret"));
    model.add(member(FOUNDER, ADA, "invite"));
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    ada_joins_beside_bob(&mut server, &mut model, &[]);

    server.resync(&model);

    assert!(is_given(&server, "far", &secret) && !server.serves("far", &secret));
}
