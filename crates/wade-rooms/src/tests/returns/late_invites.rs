//! An invite or a rejection that the graph brings late does not replace a later membership.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Membership, Pdu};
use wade_store::{
    Batch,
    rooms::{MembershipRecord, Outside},
};

use super::{ADA, BOB, leaves, under_full_state};
use crate::tests::{
    latecomers::MALLORY,
    model::{FOUNDER, Model, member, reissued},
    server::Server,
};

#[test]
fn a_rejection_that_the_graph_brings_late_does_not_replace_a_later_one() {
    let (mut server, mut model, _) = under_full_state();
    let invite = model.add(member(FOUNDER, BOB, "invite"));
    server.push(&model, &invite);
    let first = model.add(member(BOB, BOB, "leave"));
    model.add(member(FOUNDER, BOB, "invite"));
    let second = model.add(member(BOB, BOB, "leave"));
    leaves_from_outside(&server, &model, &second);

    server.push(&model, &first);

    assert_eq!(bobs_record(&server).event_id, Some(second));
}

#[test]
fn an_invite_that_the_graph_brings_late_does_not_replace_the_kick_that_withdrew_it() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    let [invite, kick, again] =
        ["invite", "leave", "invite"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);
    let shown_at = bobs_record(&server).position;

    for event in [&invite, &kick] {
        server.push(&model, event);
        let record = bobs_record(&server);
        assert_eq!((record.event_id.as_ref(), record.position), (Some(&kick), shown_at));
    }
    server.push(&model, &again);

    assert_eq!(bobs_record(&server).event_id, Some(again));
}

#[test]
fn an_earlier_invite_does_not_replace_the_kick_that_withdrew_a_later_one() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    let [earlier, _, _, kick] =
        ["invite", "leave", "invite", "leave"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);

    server.push(&model, &earlier);

    let stands = bobs_record(&server).event_id == Some(kick);
    assert!(stands);
}

#[test]
fn no_earlier_ban_that_the_graph_brings_late_replaces_an_invite() {
    for has_seen_the_last_ban in [true, false] {
        let (mut server, mut model, _) = under_full_state();
        leaves(&mut server, &mut model, ADA);
        let line = ["ban", "leave", "invite", "ban", "leave", "invite"];
        let line = line.map(|it| model.add(member(FOUNDER, BOB, it)));
        if has_seen_the_last_ban {
            comes_from_outside(&server, &model, &line[3], Membership::Ban);
        }
        comes_from_outside(&server, &model, &line[5], Membership::Invite);

        for event in &line {
            server.push(&model, event);
            assert_eq!(bobs_record(&server).event_id.as_ref(), Some(&line[5]));
        }
    }
}

#[test]
fn an_invite_that_we_took_for_lost_is_shown_again_once_it_enters_our_state() {
    let (mut server, mut model, _) = under_full_state();
    let invite = model.add(member(FOUNDER, BOB, "invite"));
    let leave = model.sign_after(member(BOB, BOB, "leave"), &model.heads(), &[]);
    let leave = reissued(model.oracle.version, &leave, "prev_events", json!([]));
    is_recorded(&server, &leave, Membership::Leave);

    server.push(&model, &invite);

    assert_eq!(bobs_record(&server).event_id, Some(invite));
}

/// From outside we could only take the inviter's word that they may kick.
#[test]
fn a_late_invite_replaces_its_withdrawal_if_we_are_in_the_room() {
    let (mut server, mut model, _) = under_full_state();
    let [invite, kick] = ["invite", "leave"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);

    server.push(&model, &invite);

    assert_eq!(bobs_record(&server).event_id, Some(invite));
}

#[test]
fn an_invite_that_crossed_its_senders_ban_ends_though_it_never_enters_our_state() {
    for (has_left, server_stays) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut server, mut model, _) = under_full_state();
        if server_stays {
            let join = model.add(member("@eve:rogue", "@eve:rogue", "join"));
            server.push(&model, &join);
        }
        if has_left {
            server.send(&mut model, member(BOB, BOB, "join")).unwrap();
            leaves(&mut server, &mut model, BOB);
        }
        let fork = model.heads();
        let ban = model.add(member(FOUNDER, MALLORY, "ban"));
        let invite = model.add_after(member(MALLORY, BOB, "invite"), &fork, &[]);
        server.push(&model, &ban);
        comes_from_outside(&server, &model, &invite, Membership::Invite);

        server.push(&model, &invite);

        assert_eq!(server.membership(BOB), Membership::Leave, "{has_left}, {server_stays}");
    }
}

fn leaves_from_outside(server: &Server, model: &Model, id: &OwnedEventId) {
    comes_from_outside(server, model, id, Membership::Leave);
}

fn comes_from_outside(server: &Server, model: &Model, id: &OwnedEventId, membership: Membership) {
    is_recorded(server, &model[id].event, membership);
}

fn is_recorded(server: &Server, event: &Pdu, membership: Membership) {
    let (user, mut batch) = (event.target().unwrap(), Batch::default());
    let outside = Outside {
        pdu: event.json().to_owned(),
        stripped_state: Vec::new(),
        declined_at: (event.sender() == user).then(|| event.origin_server_ts()),
        via: Vec::new(),
    };
    batch.set_outside_membership(user, event.room_id(), membership, event.id(), outside);
    server.engine.base.cache().store.commit_blocking(batch).unwrap();
}

fn bobs_record(server: &Server) -> MembershipRecord {
    let cache = server.engine.base.cache();
    cache.store.membership(BOB.try_into().unwrap(), &cache.id).unwrap().unwrap()
}
