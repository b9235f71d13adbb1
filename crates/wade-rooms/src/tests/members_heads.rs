//! When a mere member's heads make a backlog (ruling 36).

use std::time::{Duration, Instant};

use ruma::OwnedEventId;

use super::{
    model::{FOUNDER, Model, member},
    returns::under_full_state,
    server::Server,
};
use crate::backlog::{Sighting, Sightings};

const EVE: &str = "@eve:far";

/// Eve's server is a mere member, and has the head that is given too. We lack that.
fn behind_a_member() -> (Server, Model, OwnedEventId) {
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(EVE, EVE, "join"));
    server.push(&model, &join);
    let ban = model.add(member(FOUNDER, "@spam:far", "ban"));
    (server, model, ban)
}

/// Says whether a change would wait afterwards.
fn names(
    server: &mut Server,
    model: &Model,
    (by, head): (&str, &OwnedEventId),
    at: Instant,
) -> bool {
    let sighting = Sighting { heads: Some(vec![model[head].event.hash()]), ..Sighting::default() };
    server.engine.unapplied().begin_turn(at, None);
    server
        .engine
        .unapplied()
        .take_in(Sightings([(by.try_into().unwrap(), sighting)].into()))
        .unwrap();
    server.run();
    server.engine.status().backlog.holds_up(at)
}

#[test]
fn after_a_start_a_members_heads_hold_up_changes_for_two_minutes_and_then_only_flag() {
    let (mut server, model, ban) = behind_a_member();
    server.restart();
    let began = Instant::now();
    assert!(names(&mut server, &model, ("far", &ban), began));
    server.engine.unapplied().begin_turn(began + Duration::from_secs(119), None);
    server.engine.unapplied().note_progress();

    let waits = names(&mut server, &model, ("far", &ban), began + Duration::from_secs(121));

    assert!(!waits && server.engine.status().backlog.is_overdue());
}

#[test]
fn a_members_heads_hold_up_nothing_once_a_witness_has_named_its_own() {
    let (mut server, model, ban) = behind_a_member();
    server.restart();
    let (now, held) = (Instant::now(), &model[&ban].event.prev_events()[0]);
    assert!(names(&mut server, &model, ("far", &ban), now));

    assert!(!names(&mut server, &model, ("hub", held), now));

    assert!(!names(&mut server, &model, ("far", &ban), now));
}

#[test]
#[should_panic(expected = "known issue: a member's heads count only after a start")]
fn a_change_waits_for_a_members_backlog_after_a_partition_that_has_left_no_witness() {
    let (mut server, model, ban) = behind_a_member();

    let waits = names(&mut server, &model, ("far", &ban), Instant::now() + Duration::from_hours(8));

    assert!(waits, "known issue: a member's heads count only after a start");
}
