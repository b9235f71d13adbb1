use wade_lab_check::{Promise, history::*};

use crate::story::*;

/// Ada's client has scrolled to the room's beginning `at` that time, and `edit` spoils what it got.
fn scrolled(at: u64, edit: impl FnOnce(&Story, &mut Vec<Id>)) -> Story {
    let mut story = Story::honest();
    story.aims.history_within_ms = Some(3000);
    let ids = story.events.pdus.iter().map(|(id, _)| *id);
    let mut events = Vec::from_iter(ids.take_while(|&id| id != story.id("join")));
    events.reverse();
    edit(&story, &mut events);
    let Join { server, user, due, .. } = story.joins[0].clone();
    story.more.push(FirstScreen { server, user, due, done: ms(at), outcome: Ok(events) }.into());
    story
}

#[test]
fn a_user_converses_once_they_have_spoken_and_have_their_first_screen() {
    for (at, took) in [(2300, 550.0), (3000, 1000.0)] {
        assert_eq!(scrolled(at, |_, _| {}).assert_kept().converse_ms.unwrap().max, took);
    }
}

#[test]
fn a_first_screen_that_comes_late_or_never_is_caught() {
    let mut story = scrolled(5100, |_, _| {});
    story.assert_breaks(Promise::Join, "came only after 3.10s");
    story.more.pop();
    story.assert_breaks(Promise::Join, "never came");
}

#[test]
fn a_first_screen_that_skips_a_message_or_ends_early_is_caught() {
    scrolled(3000, |_, events| _ = events.remove(0)).assert_breaks(Promise::Join, "skips");
    scrolled(3000, |_, events| events.clear()).assert_breaks(Promise::Join, "skips");
}

#[test]
fn a_first_screen_out_of_order_is_caught() {
    let swapped = scrolled(3000, |_, events| events.swap(0, 5));
    let with_news = scrolled(3000, |story, events| events.insert(0, story.id("hello")));
    for story in [swapped, with_news] {
        story.assert_breaks(Promise::Join, "before one of its ancestors");
    }
}

#[test]
fn a_first_screen_with_a_repeated_or_rejected_event_is_caught() {
    scrolled(3000, |_, events| events.push(events[0])).assert_breaks(Promise::Join, "twice");
    scrolled(3000, |story, events| events.insert(0, story.id("spam")))
        .assert_breaks(Promise::Join, "though it is rejected");
}
