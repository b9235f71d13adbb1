use wade_lab_check::{Promise, history::*};

use crate::story::*;

/// Ada's first message reaches `crowd`, which was drawn to hear it, 3.1 s after her join was due.
fn heard_late() -> Story {
    let mut story = Story::honest();
    story.joins[0].witness = Some("crowd".into());
    let hello = story.id("hello");
    story.deliveries.iter_mut().filter(|it| it.events == [hello]).for_each(|it| it.at = ms(5100));
    story
}

/// Ada is shown the first message from afar 3.1 s after her join was due.
fn read_late() -> Story {
    let mut story = Story::honest();
    for (at, _) in story.syncs[NEWCOMER].iter_mut().filter(|it| it.0 >= ms(2500)) {
        *at = ms(5100).max(*at);
    }
    story
}

#[test]
fn a_first_message_that_is_heard_late_is_caught() {
    heard_late().assert_breaks(Promise::Join, "reached crowd only after 3.10s");
}

#[test]
fn a_scenario_may_allow_longer_for_being_heard() {
    let mut story = heard_late();
    story.aims.heard_within_ms = Some(3200);
    story.assert_kept();
    story.aims.heard_within_ms = Some(3050);
    story.assert_breaks(Promise::Join, "reached crowd only after 3.10s");
}

#[test]
fn a_witness_that_is_down_or_cut_off_need_not_hear_at_once() {
    for kind in [FaultKind::Pause, FaultKind::Partition { others: vec!["newcomer".into()] }] {
        let mut story = heard_late();
        story.fault(kind, "crowd", 2100, 2900);
        story.assert_kept();
    }
}

#[test]
fn the_death_of_one_of_two_residents_is_no_excuse_for_being_heard_late() {
    let mut story = heard_late();
    story.joins[0].via.push("far".into());
    story.fault(FaultKind::Kill, "hub", 2250, 2290);
    story.assert_breaks(Promise::Join, "reached crowd only after");
}

#[test]
fn a_first_reading_that_comes_late_is_caught() {
    read_late().assert_breaks(Promise::Join, "read a non-resident only after 3.10s");
}

#[test]
fn a_quiet_room_has_nothing_to_read() {
    let mut story = Story::honest();
    // With `far` a resident, nobody else speaks until 3 s after this.
    story.joins[0].via.push("far".into());
    story.joins[0].witness = Some("crowd".into());
    story.joins[0].due = ms(0);
    story.assert_kept();
}

#[test]
fn in_a_quiet_room_the_wait_for_a_first_reading_counts_from_the_first_message() {
    let mut story = read_late();
    story.joins[0].due = ms(1400);
    story.assert_kept();
    for (at, _) in story.syncs[NEWCOMER].iter_mut().filter(|it| it.0 == ms(5100)) {
        *at = ms(5600);
    }
    story.assert_breaks(Promise::Join, "read a non-resident only after");
}
