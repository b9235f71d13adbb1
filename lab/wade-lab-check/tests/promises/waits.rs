use wade_lab_check::{Promise, history::*};

use crate::story::*;

/// Long after the join, `hub` takes 3.5 s to show a message of `far`'s.
fn slow_to_show() -> Story {
    let mut story = Story::honest();
    story.aims.no_waits = true;
    let id = story.say("late", FAR, 12_000, &[HUB, FAR, NEWCOMER]);
    story.audits.iter_mut().for_each(|audit| listed(&mut audit.shown).push(id));
    story.sync(HUB, "late").0 = ms(15_510);
    story
}

fn slow_to_send(took: u64) -> Story {
    let mut story = Story::honest();
    story.sends[3].done = ms(2700 + took);
    story
}

#[test]
fn an_honest_run_has_no_waits() {
    let mut story = Story::honest();
    story.aims = Aims {
        no_waits: true,
        send_within_ms: Some(1000),
        hear_within_ms: Some(3000),
        ..story.aims
    };
    story.assert_kept();
}

#[test]
fn a_wait_for_the_next_message_is_caught_on_any_server() {
    slow_to_show().assert_breaks(Promise::Join, "hub had 1 waits of over 3s, the longest 3.50s");
}

#[test]
fn a_timeline_that_stops_for_good_is_caught_though_its_server_has_the_messages() {
    let mut story = Story::honest();
    story.aims.no_waits = true;
    for (name, at) in [("one", 12_000), ("two", 16_000)] {
        let id = story.say(name, FAR, at, &[FAR, NEWCOMER]);
        story.audits.iter_mut().for_each(|audit| listed(&mut audit.shown).push(id));
    }
    story.assert_breaks(Promise::Join, "hub had 1 waits");
}

#[test]
fn a_wait_is_excused_only_by_an_outage_between_the_two_servers() {
    let cut_from = |other: &str| {
        let mut story = slow_to_show();
        story.fault(FaultKind::Partition { others: vec![other.into()] }, "hub", 11_000, 13_000);
        story
    };
    cut_from("far").assert_kept();
    cut_from("crowd").assert_breaks(Promise::Join, "hub had 1 waits");
}

#[test]
fn a_wait_on_a_machine_without_cores_proves_nothing() {
    let mut story = slow_to_show();
    for (at, runnable_us) in [(ms(12_000), 0), (ms(16_000), 3_000_000)] {
        story.more.push(Usage { server: "hub".into(), at, runnable_us, ..Usage::default() }.into());
    }
    story.assert_doubted("short of cores");
}

#[test]
fn one_message_that_is_held_back_is_caught_though_later_ones_come() {
    let mut story = slow_to_show();
    let id = story.say("later", NEWCOMER, 12_100, &[FAR, NEWCOMER]);
    story.audits.iter_mut().for_each(|audit| listed(&mut audit.shown).push(id));
    let update = RoomUpdate { timeline: vec![id], ..RoomUpdate::default() };
    story.syncs[HUB].insert(story.syncs[HUB].len() - 1, (ms(12_150), update));
    story.assert_kept();
    story.aims.hear_within_ms = Some(3000);
    story.assert_breaks(Promise::Join, "hub had 1 waits");
}

#[test]
fn a_send_that_waits_is_caught() {
    for (took, send_within_ms) in [(3100, None), (1100, Some(1000))] {
        let mut story = slow_to_send(took);
        story.aims = Aims { no_waits: true, send_within_ms, ..story.aims };
        story.assert_breaks(Promise::Join, "for a send by @bob:far");
    }
}

#[test]
fn a_refusal_is_held_to_three_seconds() {
    let refused_after = |took: u64| {
        let mut story = Story::honest();
        let (user, outcome) = ("@mallory:crowd".into(), Err(refusal(403, "M_FORBIDDEN")));
        let (due, done) = (ms(10_000), ms(10_000 + took));
        story.joins.push(Join { user, due, done, outcome, ..story.joins[0].clone() });
        story
    };
    refused_after(2900).assert_kept();
    refused_after(3100).assert_breaks(Promise::Join, "was refused only after 3.10s");
}

#[test]
fn a_lab_that_falls_behind_its_schedule_proves_nothing() {
    let mut story = Story::honest();
    story.more.push(Lag { due: ms(5000), at: ms(6100) }.into());
    story.assert_doubted("1.10s behind its own schedule");
}
