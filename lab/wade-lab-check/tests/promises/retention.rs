use std::time::Duration;

use wade_lab_check::{Promise::Saved, history::*};

use crate::story::*;

const BUDGET: u64 = 1000;

/// `far` keeps events for at least `seconds`, has used `bytes`, and lacks `gone` in the audit at 30 s.
fn budgeted(seconds: u64, bytes: u64, gone: &[&str]) -> Story {
    let mut story = Story::honest();
    let (servers, at_least) = (vec!["far".into()], Duration::from_secs(seconds));
    story.retention = Some(Retention { servers, disk_budget_bytes: BUDGET, at_least });
    let (server, disk_bytes) = ("far".into(), Some(bytes));
    story.more.push(Usage { server, at: ms(15_000), disk_bytes, ..Usage::default() }.into());
    let (gone, audit) =
        (Vec::from_iter(gone.iter().map(|it| story.id(it))), &mut story.audits[FAR]);
    listed(&mut audit.shown).retain(|id| !gone.contains(id));
    listed(&mut audit.served).retain(|id| !gone.contains(id));
    story
}

#[test]
fn the_oldest_events_may_expire_and_are_counted() {
    let report = budgeted(10, BUDGET, &["early", "join", "hello"]).assert_kept();
    assert_eq!(report.findings.promises[&Saved].excused["copies that have expired"], 3);
}

#[test]
fn an_event_that_the_server_never_had_has_not_expired() {
    let mut story = budgeted(10, BUDGET, &["early", "hello"]);
    story.sync(FAR, "hello").1.timeline.clear();
    story.assert_breaks(Saved, "far lacks 1 of");
}

#[test]
fn a_hole_among_the_messages_that_are_left_is_caught() {
    budgeted(10, BUDGET, &["early", "first"]).assert_breaks(Saved, "far lacks 1 of");
}

#[test]
fn an_event_that_goes_before_its_time_is_caught() {
    budgeted(28, BUDGET, &["early", "hello"]).assert_breaks(Saved, "far lacks 1 of");
}

#[test]
fn a_server_without_the_policy_may_drop_nothing() {
    let mut story = budgeted(10, BUDGET, &["early"]);
    let early = story.id("early");
    listed(&mut story.audits[HUB].shown).retain(|&id| id != early);
    story.assert_breaks(Saved, "hub lacks 1 of");
}

fn spot_check(story: &mut Story, name: &str, is_shown: bool) {
    let served = vec![story.id(name)];
    let shown = if is_shown { served.clone() } else { Vec::new() };
    story.more.push(SpotCheck { server: "far".into(), at: ms(12_000), served, shown }.into());
}

#[test]
fn a_hidden_event_has_expired_only_if_it_was_served_in_its_time() {
    let mut story = budgeted(10, BUDGET, &["early", "topic"]);
    story.assert_breaks(Saved, "far lacks 1 of");
    spot_check(&mut story, "topic", false);
    story.assert_kept();
}

#[test]
fn an_honest_message_that_was_hidden_until_it_expired_is_caught() {
    let mut story = budgeted(10, BUDGET, &["early"]);
    story.sync(FAR, "early").1.timeline.clear();
    spot_check(&mut story, "early", false);
    story.assert_breaks(Saved, "holds and does not show");
    spot_check(&mut story, "early", true);
    story.assert_kept();
}

#[test]
fn the_budget_must_be_kept_and_needed_and_tried() {
    budgeted(10, BUDGET + 1, &["early"]).assert_breaks(Saved, "far used 1001 bytes");
    budgeted(10, BUDGET / 4, &["early"]).assert_breaks(Saved, "far let events expire");
    budgeted(10, BUDGET, &[]).assert_doubted("nothing expired");
}
