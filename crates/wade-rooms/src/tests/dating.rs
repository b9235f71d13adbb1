//! Our events of state outlast those that they replace, though our clock has gone back.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, UserId};
use wade_graph::{Membership, Slot};
use wade_store::{Batch, rooms::Outside};

use super::{
    latecomers::{ADA, ada_joins, room},
    model::{FOUNDER, Model, member, message},
    returns::{leaves, says},
    server::Server,
};
use crate::dating;

const HOUR: u32 = 3_600_000;
const BOB: &str = "@bob:newcomer";

/// Ada has joined, and then our clock has gone back by so many `hours`.
fn set_back(hours: u32) -> (Server, Model) {
    let mut model = room();
    model.clock += hours * HOUR;
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.clock -= hours * HOUR;
    (server, model)
}

fn date(model: &Model, event: &OwnedEventId) -> u64 {
    model[event].event.origin_server_ts().0.into()
}

/// Whether `event` counts once it has been merged with a message that follows no more than `heard`.
fn outlasts_a_fork(model: &mut Model, event: &OwnedEventId, heard: &[OwnedEventId]) -> bool {
    model.add_after(message(FOUNDER, "Meanwhile"), heard, &[]);
    model.current().values().any(|id| id == event)
}

fn stays_out_if_our_clock_goes_back_by(hours: u32) -> bool {
    let (mut server, mut model) = set_back(hours);
    let heard = model.heads();
    let leave = leaves(&mut server, &mut model, ADA);
    outlasts_a_fork(&mut model, &leave, &heard)
}

#[test]
fn a_leave_outlasts_a_fork_though_our_clock_went_back() {
    assert!([0, 4, 23].into_iter().all(stays_out_if_our_clock_goes_back_by));
}

#[test]
fn a_return_after_a_kick_outlasts_the_join_before_it() {
    let (mut server, mut model) = set_back(4);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let heard = model.heads();
    let kick = model.add(member(FOUNDER, ADA, "leave"));
    server.push(&model, &kick);

    let back = server.send(&mut model, member(ADA, ADA, "join")).unwrap();

    assert!(outlasts_a_fork(&mut model, &back, &heard));
    assert!(date(&model, &back) > u64::from(4 * HOUR));
}

#[test]
fn another_servers_date_moves_none_of_ours() {
    let (mut server, mut model) = set_back(0);
    model.clock += HOUR;
    let invite = model.add(member(FOUNDER, BOB, "invite"));
    server.push(&model, &invite);
    model.clock -= HOUR;

    let join = server.send(&mut model, member(BOB, BOB, "join")).unwrap();

    assert_eq!(date(&model, &join), u64::from(model.clock));
}

#[test]
fn the_date_of_an_unproven_event_in_our_name_moves_none_of_ours() {
    let (mut server, mut model) = set_back(23);
    let made_up = model.heads().remove(0);
    let made_up = server.view().find(&made_up).unwrap().unwrap();
    server.engine.judge().note_unproven(&made_up);
    server.engine.judge().list_unproven(&[made_up.index]);

    let leave = leaves(&mut server, &mut model, ADA);

    assert_eq!(date(&model, &leave), u64::from(model.clock));
}

#[test]
fn a_rejoin_is_dated_after_a_leave_that_partial_state_omits() {
    let (mut server, mut model) = set_back(4);
    let leave = leaves(&mut server, &mut model, ADA);
    model.add(message(FOUNDER, "Meanwhile"));
    let join = model.add(member(BOB, BOB, "join"));
    server.join(&model, &join);

    let (view, ada) = (server.view(), <&UserId>::try_from(ADA).unwrap());
    let now = MilliSecondsSinceUnixEpoch(model.clock.into());
    let held = Some((&view, view.status()));
    let next = dating::from_outside(view.store(), held, view.id(), ada, now).unwrap();

    assert_eq!(u64::from(next.0), date(&model, &leave) + 1);
}

#[test]
fn what_is_sent_from_outside_follows_the_users_leave_and_their_knock() {
    let (mut server, mut model) = set_back(4);
    let leave = leaves(&mut server, &mut model, ADA);
    let (view, ada) = (server.view(), <&UserId>::try_from(ADA).unwrap());
    let now = MilliSecondsSinceUnixEpoch(model.clock.into());
    let held = Some((&view, view.status()));
    let next = || dating::from_outside(view.store(), held, view.id(), ada, now).unwrap();
    assert_eq!(u64::from(next().0), date(&model, &leave) + 1);

    model.clock += 5 * HOUR;
    let knock = model.sign_after(member(ADA, ADA, "knock"), &[leave], &[]);
    let (pdu, mut batch) = (knock.json().to_owned(), Batch::default());
    let outside = Outside { pdu, stripped_state: vec![], declined_at: None, via: vec![] };
    batch.set_outside_membership(ada, view.id(), Membership::Knock, knock.id(), outside);
    view.store().commit_blocking(batch).unwrap();

    assert!(next() > knock.origin_server_ts());
}

fn leave_is_refused(server: &Server, model: &Model) -> bool {
    let (slot, now) = (Slot::member(ADA.try_into().unwrap()), model.clock.into());
    dating::would_lose_by_its_date(
        &server.view(),
        &server.engine.status(),
        slot,
        MilliSecondsSinceUnixEpoch(now),
    )
    .unwrap()
}

#[test]
fn a_leave_is_refused_just_when_our_clock_has_gone_back_so_far_that_it_would_lose() {
    for hours in [0, 23, 48] {
        let (server, model) = set_back(hours);

        assert_eq!(leave_is_refused(&server, &model), hours == 48);
        assert_eq!(stays_out_if_our_clock_goes_back_by(hours), hours != 48);
    }
}

#[test]
fn after_a_change_of_the_levels_a_leave_counts_however_far_our_clock_has_gone_back() {
    let (mut server, mut model) = set_back(48);
    let levels = [model.add(model.levels(FOUNDER, serde_json::json!({})))];
    server.push(&model, &levels[0]);
    assert!(leave_is_refused(&server, &model));
    server.engine.status().unchecked.keys().for_each(|&it| server.engine.told().mark_checked(it));
    assert!(!leave_is_refused(&server, &model));

    let leave = leaves(&mut server, &mut model, ADA);

    assert!(outlasts_a_fork(&mut model, &leave, &levels));
}

#[test]
fn a_join_after_an_empty_disk_outlasts_a_leave_from_before_our_clock_went_back() {
    let mut model = room();
    model.clock += 4 * HOUR;
    model.add(member(ADA, ADA, "join"));
    let leave = [model.add(member(ADA, ADA, "leave"))];
    model.clock -= 4 * HOUR;

    let mut server = ada_joins(&mut model);
    says(&mut server, &mut model, ADA);

    assert!(!outlasts_a_fork(&mut model, &leave[0], &leave));
}
