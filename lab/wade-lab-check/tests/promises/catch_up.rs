use wade_lab_check::{Promise, history::*};

use crate::story::*;

/// `hub` is down from 11 s to 15 s, and shows each of `far`'s messages at the time that is given for it.
fn away(shown: [u64; 4]) -> Story {
    let mut story = Story::honest();
    story.aims.catch_up = true;
    story.fault(FaultKind::Restart, "hub", 11_000, 15_000);
    let said = [("one", 11_500), ("two", 15_100), ("three", 17_000), ("four", 19_500)];
    for ((name, at), shown) in said.into_iter().zip(shown) {
        let id = story.say(name, FAR, at, &[HUB, FAR, NEWCOMER]);
        story.audits.iter_mut().for_each(|audit| listed(&mut audit.shown).push(id));
        story.sync(HUB, name).0 = ms(shown);
    }
    story
}

#[test]
fn a_server_is_level_once_it_has_shown_the_last_message_that_was_late() {
    let catch_up = away([16_000, 16_100, 17_100, 19_600]).assert_kept().catch_up.unwrap();
    assert_eq!((catch_up.missed, catch_up.level_ms), (1, 1000.0));
}

#[test]
fn a_return_lasts_until_the_user_has_both_been_heard_and_read_a_new_message() {
    for (speaks_at, took) in [(15_200, 1100.0), (16_500, 1550.0)] {
        let mut story = away([16_000, 16_100, 17_100, 19_600]);
        story.say("back", HUB, speaks_at, &[FAR]);
        assert_eq!(story.judge().return_ms.unwrap().max, took);
    }
}

/// As in [`away`], but `hub` passes over what it has missed. It signs an event at 20 s, after or beside that.
fn passing_over(has_filled: bool) -> Story {
    let mut story = Story::honest();
    story.aims.catch_up = true;
    story.fault(FaultKind::Restart, "hub", 11_000, 15_000);
    let mut before = story.room.clone();
    let mut ids = vec![story.say("missed", FAR, 11_500, &[FAR, NEWCOMER])];
    for (name, at) in [("two", 15_100), ("three", 19_500)] {
        ids.push(story.say(name, FAR, at, &[HUB, FAR, NEWCOMER]));
    }
    story.sync(HUB, "two").1.limited = true;
    let own =
        story.events.message(if has_filled { &mut story.room } else { &mut before }, USERS[HUB]);
    story.sent(own, HUB, 20_000);
    story.show("own", own, 20_050, &[HUB, FAR, NEWCOMER]);
    story.deliveries.push(Delivery { to: "crowd".into(), at: ms(20_080), events: vec![own] });
    ids.push(own);
    story.audits.iter_mut().for_each(|audit| listed(&mut audit.shown).extend(&ids));
    story
}

#[test]
fn a_gap_is_filled_once_the_server_has_built_on_what_it_missed() {
    let catch_up = passing_over(true).assert_kept().catch_up.unwrap();
    assert_eq!((catch_up.level_ms, catch_up.filled_ms), (150.0, Some(5010.0)));
}

#[test]
fn a_server_that_shows_the_present_and_never_fills_its_gap_is_caught() {
    passing_over(false).assert_breaks(Promise::Join, "hub did not fill its gap");
}

#[test]
fn a_server_that_gets_level_only_when_the_load_has_ended_is_caught() {
    away([16_000, 19_000, 19_600, 19_700]).assert_breaks(Promise::Join, "hub was never level");
}

#[test]
fn a_server_that_takes_more_memory_than_the_scenario_allows_is_caught() {
    let peaking_at = |mib: u64| {
        let mut story = Story::honest();
        story.aims.memory_mib = Some(512);
        let usage = Usage { server: "hub".into(), peak_rss_bytes: mib << 20, ..Usage::default() };
        story.more.push(usage.into());
        story
    };
    peaking_at(512).assert_kept();
    peaking_at(513).assert_breaks(Promise::Join, "hub took 513 MiB");
}
