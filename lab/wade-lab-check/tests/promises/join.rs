use std::time::Duration;

use serde_json::json;
use wade_lab_check::{Promise, history::*};

use crate::story::*;

fn slow_join() -> Story {
    let mut story = Story::honest();
    story.joins[0].due = ms(0);
    story.joins[0].done = ms(3001);
    story
}

fn delay_syncs(story: &mut Story, from: u64, until: u64) {
    for (at, _) in story.syncs[NEWCOMER].iter_mut().filter(|it| it.0 >= ms(from)) {
        *at = ms(until).max(*at);
    }
}

/// The resync ends after 610 s.
fn slow_resync() -> Story {
    let mut story = Story::honest();
    let late = Duration::from_secs(604);
    story.syncs[NEWCOMER]
        .iter_mut()
        .filter(|it| it.0 >= ms(8000))
        .for_each(|it| it.0 = it.0 + late);
    story.probes.truncate(1);
    story.phases[1..].iter_mut().for_each(|phase| phase.at = phase.at + late);
    story.audits.iter_mut().for_each(|audit| audit.at = audit.at + late);
    story
}

#[test]
fn a_join_that_misses_three_seconds_is_caught() {
    slow_join().assert_breaks(Promise::Join, "got in after 3.00s");
}

#[test]
fn a_retried_join_counts_from_its_first_attempt() {
    let mut story = slow_join();
    let failed =
        Join { done: ms(2900), outcome: Err(refusal(502, "M_UNKNOWN")), ..story.joins[0].clone() };
    story.joins.push(failed);
    story.assert_breaks(Promise::Join, "got in after");
}

#[test]
fn a_join_that_fails_is_caught() {
    let mut story = Story::honest();
    story.joins[0].outcome = Err(refusal(403, "M_FORBIDDEN"));
    story.assert_breaks(Promise::Join, "never got in: 403");
}

#[test]
fn a_join_that_fails_for_good_is_not_excused_by_a_passing_outage() {
    let mut story = Story::honest();
    story.fault(FaultKind::Pause, "hub", 1900, 2100);
    story.joins[0].outcome = Err(refusal(502, "M_UNKNOWN"));
    story.assert_breaks(Promise::Join, "never got in: 502");
}

#[test]
fn a_slow_join_is_excused_while_its_only_resident_is_down_or_cut_off() {
    for kind in [FaultKind::Pause, FaultKind::Partition { others: vec!["newcomer".into()] }] {
        let mut story = slow_join();
        story.fault(kind, "hub", 100, 900);
        story.assert_kept();
    }
}

#[test]
fn a_slow_join_is_not_excused_while_another_resident_is_there() {
    let mut story = slow_join();
    story.joins[0].via.push("far".into());
    story.fault(FaultKind::Kill, "hub", 100, 900);
    story.assert_breaks(Promise::Join, "got in after");
}

#[test]
fn a_slow_join_is_not_excused_by_a_slow_link_a_lie_or_a_partition_elsewhere() {
    let mut story = slow_join();
    story.fault(FaultKind::Mislead { how: "stale state".into() }, "hub", 0, 5000);
    story.fault(FaultKind::Slow { how: "delay".into() }, "newcomer", 0, 5000);
    story.fault(FaultKind::Partition { others: vec!["far".into()] }, "hub", 0, 5000);
    story.assert_breaks(Promise::Join, "got in after");
}

#[test]
fn a_first_message_that_waits_is_caught() {
    let mut story = Story::honest();
    story.sends[1].done = ms(5200);
    story.assert_breaks(Promise::Join, "could speak only after");
}

#[test]
fn a_first_message_that_is_refused_is_caught() {
    let mut story = Story::honest();
    story.sends[1].outcome = Err(refusal(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE"));
    story.assert_breaks(Promise::Join, "could not speak");
}

#[test]
fn sending_may_wait_in_an_encrypted_room() {
    let mut story = Story::honest();
    story.sends[1].done = ms(5200);
    story.events.state(&mut story.room, "@alice:hub", ("m.room.encryption", ""), json!({}));
    assert_eq!(story.judge().findings.promises[&Promise::Join].violations, 0);
}

#[test]
fn a_room_that_is_kept_out_of_a_lazy_sync_is_caught() {
    let mut story = Story::honest();
    delay_syncs(&mut story, 0, 7000);
    story.assert_breaks(Promise::Join, "saw the room only after 5.00s");
}

#[test]
fn a_timeline_that_stalls_during_the_resync_is_caught() {
    let mut story = Story::honest();
    delay_syncs(&mut story, 2700, 7000);
    story.assert_breaks(Promise::Join, "read nothing for 4.29s");
}

#[test]
fn a_resync_that_misses_ten_minutes_is_caught() {
    slow_resync().assert_breaks(Promise::Join, "still without full state after 610s");
}

#[test]
fn a_resync_that_misses_the_scenarios_own_aim_is_caught() {
    let mut story = slow_resync();
    story.fault(
        FaultKind::Partition { others: vec!["hub".into(), "far".into()] },
        "newcomer",
        100_000,
        120_000,
    );
    story.aims.full_within_ms = Some(90_000);
    story.assert_breaks(Promise::Join, "still without full state after 590s");
}

#[test]
fn only_time_with_connectivity_counts_against_a_resync() {
    let cut_from = |others: &[&str]| {
        let mut story = slow_resync();
        let others = others.iter().map(ToString::to_string).collect();
        story.fault(FaultKind::Partition { others }, "newcomer", 100_000, 120_000);
        story
    };
    cut_from(&["hub", "far"]).assert_kept();
    cut_from(&["hub"]).assert_breaks(Promise::Join, "still without full state");
}

#[test]
fn a_slow_join_is_not_excused_by_an_outage_that_had_just_ended() {
    let mut story = slow_join();
    story.joins[0].due = ms(1500);
    story.joins[0].done = ms(4600);
    story.fault(FaultKind::Kill, "newcomer", 1000, 1500);
    story.assert_breaks(Promise::Join, "got in after");
}
