//! A user who scrolls back waits where the timeline has passed a backlog, for as long as that is coming.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedEventId, api::Direction};

use super::{
    history_order::{everything, read},
    model::{FOUNDER, Model, member, message},
    returns::under_full_state,
    server::Server,
};
use crate::{Arrival, HistoryIndex, LogIndex};

const EVE: &str = "@eve:far";
const FAY: &str = "@fay:further";

struct Scene {
    server: Server,
    model: Model,
    backlog: Vec<OwnedEventId>,
    news: [OwnedEventId; 2],
    now: Instant,
}

impl Scene {
    /// The news of two mere members has been shown, and the backlog before it has yet to come.
    fn new(length: usize) -> Self {
        Self::with_backlog_of(FOUNDER, length, [EVE, FAY])
    }

    fn with_backlog_of(sender: &str, length: usize, news_from: [&str; 2]) -> Self {
        let (mut server, mut model, _) = under_full_state();
        for user in [EVE, FAY] {
            let join = model.add(member(user, user, "join"));
            server.push(&model, &join);
        }
        let backlog = Vec::from_iter((0..length).map(|_| model.add(message(sender, "Meanwhile"))));
        let news = news_from.map(|sender| model.add(message(sender, "News")));
        news.iter().for_each(|id| server.push(&model, id));
        let mut scene = Self { server, model, backlog, news, now: Instant::now() };
        scene.pass(5);
        assert!(scene.is_open());
        scene
    }

    fn pass(&mut self, seconds: u64) {
        self.server.engine.timeline().show_overdue_messages(self.now).unwrap();
        self.now += Duration::from_secs(seconds);
        self.server.engine.timeline().show_overdue_messages(self.now).unwrap();
        self.server.run();
    }

    fn give(&mut self, id: &OwnedEventId, arrival: Arrival) {
        self.server.offer(self.model[id].event.clone(), arrival).unwrap();
    }

    fn is_open(&self) -> bool {
        let all = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::before(LogIndex::MAX);
        self.server.view().open_gap(&all).unwrap().is_some()
    }
}

#[test]
fn a_gap_stays_open_while_it_is_filled_from_either_end() {
    for arrival in [Arrival::Pushed, Arrival::Fetched] {
        let mut scene = Scene::new(10);
        let mut backlog = scene.backlog.clone();
        if arrival == Arrival::Fetched {
            backlog.reverse();
        }

        for id in &backlog {
            assert!(scene.is_open());
            scene.give(id, arrival);
            scene.pass(15);
        }

        assert!(!scene.is_open());
    }
}

#[test]
fn what_comes_from_the_older_end_is_before_the_news_at_once() {
    let mut scene = Scene::new(10);
    let first = scene.backlog[..3].to_vec();

    first.iter().for_each(|id| scene.give(id, Arrival::Pushed));

    let history = read(&scene.server, everything(&scene.server), Direction::Forward);
    assert!(history.ends_with(&[&first[..], &scene.news].concat()));
}

#[test]
fn later_talk_of_mere_members_does_not_keep_a_gap_open() {
    let mut scene = Scene::new(1);

    for _ in 0..2 {
        let later = scene.model.add(message(FAY, "Later"));
        scene.give(&later, Arrival::Pushed);
        scene.pass(11);
    }

    assert!(!scene.is_open());
}

/// Whether the gap is still open after ten minutes of a backlog that `sender` has written.
fn stays_open_for_a_backlog_of(sender: &str, news_from: [&str; 2]) -> bool {
    let mut scene = Scene::with_backlog_of(sender, 41, news_from);
    for id in scene.backlog.clone()[1..].iter().rev() {
        scene.give(id, Arrival::Fetched);
        scene.pass(15);
    }
    scene.is_open()
}

#[test]
fn a_gap_stays_open_however_long_its_backlog_takes() {
    assert!(stays_open_for_a_backlog_of(FOUNDER, [EVE, FAY]));
}

#[test]
fn a_gap_that_a_witness_has_built_on_stays_open_for_a_long_backlog_of_mere_members() {
    assert!(stays_open_for_a_backlog_of(EVE, [EVE, FOUNDER]));
}

#[test]
fn a_gap_that_a_witness_has_built_on_stays_open_at_a_standstill_until_its_backlog_comes() {
    let mut scene = Scene::with_backlog_of(EVE, 1, [EVE, FOUNDER]);

    (0..20).for_each(|_| scene.pass(15));

    assert!(scene.is_open());
    scene.give(&scene.backlog[0].clone(), Arrival::Fetched);
    scene.pass(1);
    assert!(!scene.is_open());
}

#[test]
fn a_gap_that_a_witness_has_built_on_is_passed_once_all_peers_have_long_been_silent() {
    let mut scene = Scene::with_backlog_of(EVE, 1, [EVE, FOUNDER]);

    (0..40).for_each(|_| scene.pass(15));

    assert!(!scene.is_open());
}

#[test]
fn ancestors_that_a_mere_member_may_be_making_up_hold_up_a_scroll_only_for_minutes() {
    assert!(!stays_open_for_a_backlog_of(EVE, [EVE, FAY]));
}

/// Until it comes, it looks the same as the invented parent of the next test.
#[test]
fn a_page_that_passes_a_stalled_backlog_of_mere_members_is_flagged_until_that_has_come() {
    let mut scene = Scene::with_backlog_of(EVE, 1, [EVE, FAY]);
    let is_flagged = |scene: &Scene, range: Range<HistoryIndex>| {
        let rows = LogIndex::MIN..LogIndex::MAX;
        scene.server.view().passes_a_gap(&range, &rows, Direction::Backward).unwrap()
    };
    let all = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::before(LogIndex::MAX);
    let gap = scene.server.view().open_gap(&all).unwrap().unwrap();

    (0..4).for_each(|_| scene.pass(15));
    scene.server.restart();

    assert!(is_flagged(&scene, all.clone()) && is_flagged(&scene, all.start..gap));
    assert!(!is_flagged(&scene, gap..all.end));
    scene.give(&scene.backlog[0].clone(), Arrival::Fetched);
    assert!(!is_flagged(&scene, all));
}

#[test]
#[should_panic(expected = "known issue: an invented parent holds up a scroll")]
fn a_parent_that_never_comes_holds_up_a_scroll_for_seconds_at_most() {
    let mut scene = Scene::new(1);

    scene.pass(10);

    assert!(!scene.is_open(), "known issue: an invented parent holds up a scroll");
}
