use std::fs;

use serde_json::{Value, json};
use wade_lab_check::{check, history::*};

use crate::story::*;

fn written(story: &Story, name: &str) -> String {
    let folder = story.write();
    check(folder.path()).expect("it can be judged");
    fs::read_to_string(folder.path().join(name)).expect("it was written")
}

#[test]
fn what_was_not_measured_is_null() {
    let report: Value = serde_json::from_str(&written(&Story::honest(), "report.json")).unwrap();
    for key in [
        "cpu_us_per_delivery",
        "peak_rss_mib",
        "peak_private_mib",
        "peak_uplink_mbit",
        "resident_upload_mb",
        "failover_s",
    ] {
        assert_eq!(report.get(key), Some(&Value::Null), "{key}");
    }
    let expected = json!({
        "violations": [], "real_servers": 3, "stand_ins": 1, "members": 43, "state_events": 48,
        "history_messages": 0, "messages_per_s": 4.0 / 19.0, "faults_injected": 0, "stall_ms": 70.0,
        "speak_ms": { "count": 1, "p50": 550.0, "p99": 550.0, "max": 550.0 },
        "full_state_s": { "count": 1, "p50": 6.0, "p99": 6.0, "max": 6.0 },
        "send_ms": { "count": 4, "p50": 10.0, "p99": 10.0, "max": 10.0 },
        "visible_ms": { "count": 4, "p50": 80.0, "p99": 80.0, "max": 80.0 },
    });
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(&report[key], value, "{key}");
    }
}

#[test]
fn a_follower_waits_from_when_its_oldest_news_was_due() {
    let mut story = Story::honest();
    let oldest = story.id("first");
    story.more.extend([2600, 4500].map(|at| Followed { at: ms(at), oldest }.into()));
    let crowd = story.judge().crowd_ms.expect("it was measured");
    assert_eq!((crowd.count, crowd.p50, crowd.max), (2, 100.0, 2000.0));
}

#[test]
fn a_stall_that_ends_in_a_gap_still_counts() {
    let mut story = Story::honest();
    story.sync(HUB, "first").1.timeline.clear();
    let (at, update) = story.sync(HUB, "second");
    (*at, update.limited) = (ms(8510), true);
    assert_eq!(story.judge().stall_ms, Some(6000.0));
}

#[test]
fn a_gap_that_shows_nothing_later_does_not_end_a_stall() {
    let mut story = Story::honest();
    let (_, update) = story.sync(HUB, "first");
    (update.timeline, update.limited) = (Vec::new(), true);
    story.sync(HUB, "second").0 = ms(8510);
    assert_eq!(story.judge().stall_ms, Some(6000.0));
}

#[test]
fn a_gap_that_came_before_an_events_parent_cannot_have_held_it() {
    let mut story = Story::honest();
    let parent = story.id("hello");
    let (at, update) = story.sync(HUB, "hello");
    (*at, update.timeline, update.limited) = (ms(2520), Vec::new(), true);
    story.sync(HUB, "first").1.timeline = vec![parent];
    assert_eq!(story.judge().stall_ms, Some(27_490.0));
}

#[test]
fn an_outage_is_taken_out_of_a_wait_but_does_not_hide_it() {
    let mut story = Story::honest();
    story.sync(HUB, "second").0 = ms(8500);
    story.fault(FaultKind::Pause, "hub", 4000, 8000);
    let report = story.judge();
    assert_eq!((report.stall_ms, report.visible_ms.unwrap().max), (Some(1790.0), 1800.0));
}

#[test]
fn the_server_that_makes_a_message_late_everywhere_is_named() {
    let mut story = Story::honest();
    assert_eq!(story.judge().laggards, []);
    story.sync(HUB, "second").0 = ms(8500);
    let laggards = story.judge().laggards;
    let figures = laggards.iter().map(|it| (&*it.server, it.messages, it.longest_s));
    assert_eq!(Vec::from_iter(figures), [("hub", 1, 5.8)]);
}

#[test]
fn a_joiner_who_is_never_heard_has_not_spoken_until_the_end() {
    let mut story = Story::honest();
    story.sync(FAR, "hello").1.timeline.clear();
    assert_eq!(story.judge().speak_ms.unwrap().max, 28_000.0);
}

#[test]
fn costs_add_up_across_a_restart() {
    let mut story = Story::honest();
    for (s, cpu_s, sent_mb) in [(1, 5, 100), (11, 7, 150), (21, 1, 10), (31, 2, 20)] {
        let usage = Usage {
            runnable_us: 0,
            server: "hub".into(),
            at: ms(s * 1000),
            cpu_us: cpu_s * 1_000_000,
            peak_rss_bytes: cpu_s << 20,
            private_bytes: Some(cpu_s << 19),
            sent_bytes: Some(sent_mb * 1_000_000),
            received_bytes: None,
            disk_bytes: None,
        };
        story.more.push(usage.into());
    }
    let report = story.judge();
    let hub = &report.servers[0];
    assert_eq!((hub.cpu_s, hub.sent_mb, hub.received_mb), (4.0, Some(70.0), None));
    assert_eq!(
        (report.peak_rss_mib, report.peak_uplink_mbit.map(f64::round)),
        (Some(7.0), Some(40.0))
    );
    assert_eq!(report.peak_private_mib, Some(3.5));
}

#[test]
fn each_join_is_taken_apart_and_a_joiner_is_charged_only_until_it_is_full() {
    let mut story = Story::honest();
    let server = story.joins[0].server.clone();
    for s in 0..30 {
        let (server, at, received_bytes) = (server.clone(), ms(s * 1000), Some(s * 1_000_000));
        story.more.push(Usage { server, at, received_bytes, ..Usage::default() }.into());
    }
    let report = story.judge();
    let join = &report.joins[0];
    let parts = [join.returned_ms, join.sent_ms, join.read_ms, join.heard_ms];
    assert_eq!(parts.into_iter().map(Option::unwrap).reduce(f64::max), Some(550.0));
    assert_eq!((join.full_s, join.received_mb), (Some(6.0), Some(6.0)));
    assert_eq!(report.servers[0].role, wade_lab_check::Role::Joiner);
}

#[test]
fn a_joiners_time_is_split_into_computing_and_waiting() {
    let mut story = Story::honest();
    let (server, due) = (story.joins[0].server.clone(), story.joins[0].due);
    // Idle for a second, and then on two cores. It converses at 0.55 s, and is full at 6 s.
    for tenth in 0..100_u64 {
        let at = due + std::time::Duration::from_millis(100 * tenth);
        let (cpu_us, fsync_us) = (200_000 * tenth.saturating_sub(10), 5_000 * tenth);
        let work = Work { server: server.clone(), at, cpu_us, fsync_us, ..Work::default() };
        story.more.push(work.into());
    }
    let spent = story.judge().time_spent.unwrap();
    let figures = Vec::from_iter(spent.activities.iter().map(|(_, it)| {
        format!(
            "{:.2} {:.2} {:.0} {:.0}",
            it.lasted_s, it.cores, it.fsync_percent, it.waiting_percent
        )
    }));
    assert_eq!(figures, ["0.55 0.00 5 100", "5.45 1.83 5 8"]);
    let steps = Vec::from_iter(spent.steps.iter().map(|it| (it.step, it.last_ms)));
    assert!(steps.ends_with(&[("Full state", 6000.0), ("The flag has ended", 6000.0)]));
}

#[test]
fn the_page_stands_alone_and_escapes_what_it_quotes() {
    let page = written(&Story::honest(), "report.html");
    assert!(page.contains("All five promises held") && page.contains("&lt;story&gt;"));
    assert!(["<script", "href=", "src=", "NaN"].iter().all(|text| !page.contains(text)));
}

#[test]
fn the_histories_of_two_machines_merge_by_concatenation() {
    let mut story = Story::honest();
    let mut elsewhere = story.audits.remove(FAR);
    let folder = story.write();
    let (history, part) = (folder.path().join(FILE_NAME), folder.path().join("part.jsonl"));
    let recorder = Recorder::create(&part, Clock::start()).unwrap();
    let state = listed(elsewhere.state.as_mut().unwrap()).clone();
    // Here the final state is written as a difference, and on the first machine whole.
    recorder.set(state[1..].iter().copied().chain([story.id("spam")]));
    let state = Ok(recorder.set(state));
    recorder.record(Audit { state, ..elsewhere });
    recorder.finish().unwrap();
    fs::write(&history, [fs::read(&part).unwrap(), fs::read(&history).unwrap()].concat()).unwrap();
    let report = check(folder.path()).unwrap();
    assert_eq!(report.outcome.exit_code(), 0, "\n{report}");
}
