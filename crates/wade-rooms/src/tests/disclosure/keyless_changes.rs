//! A change of state that a witness has and no key verifies closes, though it does not count.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::Draft;

use super::is_sent;
use crate::{
    Credence, Interim, KeySearch,
    tests::{
        history_states::visibility,
        latecomers::{ADA, MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, Model, draft, member, message, topic},
        server::{Server, Urgency},
        visibility::{DEE, may_read},
    },
};

const EVE: &str = "@eve:far";

fn with_eve() -> (Model, Server) {
    let mut model = room();
    model.add(member(EVE, EVE, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (model, server)
}

/// The founder builds on a `change` for which we have no key. Gives that, and the founder's message.
fn pass(model: &mut Model, server: &mut Server, change: Draft) -> [OwnedEventId; 2] {
    let (change, said) = (model.add(change), model.add(message(FOUNDER, "A secret")));
    let event = model[&change].event.clone().into_pdu();
    server.push(model, &said);
    assert!(server.view().needs_attesting(&event).unwrap());
    server.engine.told().attest_keyless(event.clone(), event.hash(), server_name!("hub"));
    server.lacks_key_for(model, &change, KeySearch::Failed);
    let (hash, slot, membership) = (event.hash(), event.slot().unwrap(), event.membership());
    let listed = wade_graph::Listed { hash, slot, membership };
    server.engine.judge().go_on_without(vec![(listed, Credence::Witnessed)]);
    server.run();
    [change, said]
}

/// As [`may_read`], for a user whose stay may have ended.
fn reads(server: &Server, user: &str, id: &OwnedEventId) -> bool {
    let (view, user) = (server.view(), user.try_into().unwrap());
    let entry = view.log_entry(view.find(id).unwrap().unwrap().index).unwrap().unwrap();
    view.user_may_see(user, view.joined_until(user).unwrap(), &entry).unwrap()
}

fn is_flagged(server: &Server) -> bool {
    server.engine.status().why_interim().any(|why| why == Interim::KeylessChange)
}

#[test]
fn a_keyless_ban_closes_until_it_has_come_and_then_by_itself() {
    let (mut model, mut server) = with_eve();
    let before = server.send(&mut model, message(ADA, "Before")).unwrap();
    let [ban, said] = pass(&mut model, &mut server, member(MALLORY, EVE, "ban"));
    let own = server.send(&mut model, message(ADA, "Ours")).unwrap();
    server.restart();
    let is_closed = |server: &Server| {
        [&said, &own].iter().all(|it| !server.serves("far", it) && server.serves("hub", it))
    };
    assert!(is_closed(&server) && server.serves("far", &before) && is_flagged(&server));
    assert_eq!(is_sent(&server, "far", &own), [false; 2]);
    assert!(server.view().may_refuse(EVE.try_into().unwrap()).unwrap());

    server.push(&model, &ban);

    assert!(server.engine.status().attested.is_empty() && is_closed(&server));
}

#[test]
fn only_a_moderator_lets_back_in_whom_a_keyless_ban_has_put_out() {
    let (mut model, mut server) = with_eve();
    pass(&mut model, &mut server, member(MALLORY, EVE, "ban"));
    let mut is_given_after = |drafts: [Draft; 2]| {
        let start = model.order.len();
        drafts.into_iter().for_each(|it| _ = model.add(it));
        let said = model.add(message(FOUNDER, "And now"));
        model.order[start..].iter().for_each(|id| server.push(&model, id));
        server.serves("far", &said)
    };

    assert!(!is_given_after([member(EVE, EVE, "leave"), member(EVE, EVE, "join")]));
    assert!(is_given_after([member(FOUNDER, EVE, "leave"), member(EVE, EVE, "join")]));
}

#[test]
fn our_own_user_reads_nothing_past_a_keyless_ban() {
    let (mut model, mut server) = with_eve();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();

    let [_, said] = pass(&mut model, &mut server, member(MALLORY, DEE, "ban"));

    assert!(may_read(&server, ADA, &said) && !may_read(&server, DEE, &said));
}

#[test]
fn a_keyless_ban_closes_the_messages_that_come_late_with_its_key() {
    let (mut model, mut server) = with_eve();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let before = server.send(&mut model, message(ADA, "Before")).unwrap();
    let [ban, said] = pass(&mut model, &mut server, member(MALLORY, DEE, "ban"));
    let late = ["One", "Two"].map(|body| {
        let late = model.add(message(MALLORY, body));
        let child = model.add(message(FOUNDER, "Indeed"));
        server.push(&model, &child);
        server.lacks_key_for(&model, &late, KeySearch::Failed);
        late
    });
    let check = |server: &Server, secrets: &[OwnedEventId]| {
        for id in secrets.iter().chain([&said]) {
            assert_eq!([ADA, DEE].map(|user| reads(server, user, id)), [true, false]);
        }
        assert!(reads(server, DEE, &before));
    };

    server.push(&model, &late[0]);
    check(&server, &late[..1]);

    server.urgency = Urgency::OneTurn;
    server.push(&model, &ban);
    server.push(&model, &late[1]);
    while !server.engine.status().attested.is_empty() {
        check(&server, &late);
        server.take_a_turn();
    }
    check(&server, &late);
}

#[test]
fn a_keyless_ban_that_counts_and_then_loses_closes_until_the_states_after_it_are_corrected() {
    let (mut model, mut server) = with_eve();
    let setting = model.add(visibility("joined"));
    server.push(&model, &setting);
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let fork = model.heads();
    let [ban, _] = pass(&mut model, &mut server, member(MALLORY, DEE, "ban"));
    let secret = model.add(message(FOUNDER, "Another"));
    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);

    server.urgency = Urgency::OneTurn;
    [&ban, &secret, &demotion].into_iter().for_each(|id| server.push(&model, id));

    assert!(server.view().is_listed_as_joined(DEE.try_into().unwrap()).unwrap());
    while !server.engine.status().attested.is_empty() {
        assert!(may_read(&server, ADA, &secret));
        assert!(!may_read(&server, DEE, &secret));
        server.take_a_turn();
    }
    assert!(!may_read(&server, DEE, &secret));
}

#[test]
fn a_keyless_stricter_setting_keeps_what_follows_it_from_later_users_and_servers() {
    let (mut model, mut server) = with_eve();
    let before = server.send(&mut model, message(ADA, "Before")).unwrap();
    let setting = Draft { sender: MALLORY.try_into().unwrap(), ..visibility("joined") };
    let [_, said] = pass(&mut model, &mut server, setting);
    let start = model.order.len();
    model.add(visibility("shared"));
    let after = model.add(message(FOUNDER, "After"));
    model.add(member("@late:later", "@late:later", "join"));
    model.order[start..].iter().for_each(|id| server.push(&model, id));
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();

    for (id, is_open) in [(&before, true), (&said, false), (&after, true)] {
        assert_eq!([may_read(&server, DEE, id), server.serves("later", id)], [is_open; 2]);
        assert!(may_read(&server, ADA, id) && server.serves("far", id));
    }
}

#[test]
fn a_stranger_who_walks_in_past_a_keyless_join_rule_is_given_no_message() {
    let (mut model, mut server) = with_eve();
    let (open, late) = (model.heads(), "@late:later");
    let rule = draft(MALLORY, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let [_, said] = pass(&mut model, &mut server, rule);
    assert!(server.view().may_refuse(late.try_into().unwrap()).unwrap());
    let start = model.order.len();
    model.add_after(member(late, late, "join"), &open, &[]);

    server.push(&model, &model.order[start]);

    assert!(server.view().is_open_to(server_name!("later")).unwrap());
    assert!(!server.serves("later", &said) && server.serves("far", &said));
}

#[test]
fn a_keyless_event_takes_power_to_flag_the_state_or_to_shut_another_out() {
    let (mut model, mut server) = with_eve();
    let heads = model.heads();
    for (change, is_needed) in [
        (topic(MALLORY, "Lathes"), true),
        (topic(EVE, "Lathes"), false),
        (member(EVE, ADA, "ban"), false),
        (member(MALLORY, FOUNDER, "ban"), false),
        (member("@late:later", "@late:later", "join"), false),
    ] {
        let event = model.sign_after(change, &heads, &[]);
        assert_eq!(server.view().needs_attesting(&event).unwrap(), is_needed);
    }

    let [_, said] = pass(&mut model, &mut server, member(EVE, EVE, "leave"));

    assert!(!is_flagged(&server) && !server.serves("far", &said));
}

/// The kick is shallower and earlier than our join, as an ancestor would be.
#[test]
fn a_keyless_kick_from_beside_our_join_closes_what_follows_it() {
    let mut model = room();
    let fork = [model.add(member(EVE, EVE, "join"))];
    let kick = model.sign_after(member(MALLORY, EVE, "leave"), &fork, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(server.view().needs_attesting(&kick).unwrap());

    server.engine.told().attest_keyless(kick.clone().into_pdu(), kick.hash(), server_name!("hub"));
    let own = server.send(&mut model, message(ADA, "Ours")).unwrap();
    assert!(!server.serves("far", &own) && server.serves("hub", &own) && is_flagged(&server));
}

#[test]
fn a_keyless_change_that_the_state_at_our_join_has_replaced_needs_no_witness() {
    let mut model = room();
    let old = model.sign_after(topic(MALLORY, "Lathes"), &model.heads(), &[]);
    chatter(&mut model);
    model.add(topic(FOUNDER, "Mills"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(!server.view().needs_attesting(&old).unwrap());
}
