use wade_lab_check::{Promise, history::*};

use crate::story::*;

/// Ada joins at 2 s, and her state is full and flagged at 8 s. The flag then falls and rises by turns
/// at the `changes`, and the run ends at `end`. All are in seconds.
fn flagged(changes: &[u64], end: u64) -> Story {
    let mut story = Story::honest();
    let syncs = &mut story.syncs[NEWCOMER];
    syncs.iter_mut().filter(|it| it.0 >= ms(8000)).for_each(|it| it.1.interim = true);
    syncs.extend(changes.iter().enumerate().map(|(nth, at)| {
        (ms(at * 1000), RoomUpdate { interim: nth % 2 == 1, ..Default::default() })
    }));
    story.phases[2..].iter_mut().for_each(|phase| phase.at = ms(end * 1000));
    story.audits.iter_mut().for_each(|audit| audit.at = ms(end * 1000));
    story
}

#[test]
fn the_report_has_the_flags_last_fall_and_counts_its_rises() {
    let report = flagged(&[12, 15, 22], 30).assert_kept();
    assert_eq!((report.joins[0].unflagged_s, report.joins[0].flag_rises), (Some(20.0), 2));
    assert_eq!(report.unflagged_s.unwrap().max, 20.0);
    let last = *report.time_spent.unwrap().steps.last().unwrap();
    assert_eq!((last.step, last.last_ms), ("The flag has ended", 20_000.0));
}

#[test]
fn a_state_that_was_never_interim_is_unflagged_once_it_is_full() {
    let report = Story::honest().assert_kept();
    assert_eq!((report.joins[0].unflagged_s, report.joins[0].flag_rises), (Some(6.0), 0));
}

#[test]
fn a_flag_that_outlasts_the_ten_minutes_is_caught() {
    flagged(&[600], 700).assert_kept();
    flagged(&[610], 700).assert_breaks(Promise::Join, "had a flagged state for 608s");
    flagged(&[300, 310, 620], 700).assert_breaks(Promise::Join, "had a flagged state for 608s");
    flagged(&[], 700).assert_breaks(Promise::Join, "had a flagged state for 698s");
}

#[test]
fn a_flag_that_rises_again_is_held_to_the_aim_by_its_last_fall() {
    let mut story = flagged(&[12, 76, 80], 90);
    story.aims.unflagged_within_ms = Some(78_000);
    story.assert_kept();
    story.aims.unflagged_within_ms = Some(75_000);
    story.assert_breaks(Promise::Join, "still had a flagged state after 78s");
}

#[test]
fn a_run_that_ends_before_the_flag_proves_too_little() {
    let story = flagged(&[], 30);
    story.assert_doubted("still interim");
    let report = story.judge();
    assert_eq!(report.joins[0].unflagged_s, None);
    assert_eq!(report.time_spent.unwrap().steps.last().unwrap().last_ms, 28_000.0);
}

#[test]
fn a_lost_key_excuses_only_a_flag_that_stays_on_a_state_that_came_after_it() {
    let lost_at = |at, mut story: Story| {
        story.key_lost_at = Some(ms(at));
        story
    };
    lost_at(0, flagged(&[], 700)).assert_kept();
    lost_at(9000, flagged(&[], 700)).assert_breaks(Promise::Join, "flagged state");
    lost_at(0, flagged(&[610], 700)).assert_breaks(Promise::Join, "flagged state");
}
