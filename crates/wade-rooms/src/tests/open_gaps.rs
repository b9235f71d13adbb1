//! A user who scrolls back waits where the timeline has passed a backlog, for as long as that is coming.

use std::time::{Duration, Instant};

use ruma::{OwnedEventId, api::Direction};

use super::{
    history_order::{everything, read},
    latecomers::MALLORY,
    model::{FOUNDER, Model, message},
    returns::under_full_state,
    server::Server,
};
use crate::{Arrival, HistoryIndex, LogIndex};

struct Scene {
    server: Server,
    model: Model,
    backlog: Vec<OwnedEventId>,
    news: [OwnedEventId; 2],
    now: Instant,
}

impl Scene {
    /// The news has been shown, and the backlog before it has yet to come.
    fn new(length: usize) -> Self {
        let (mut server, mut model, _) = under_full_state();
        let backlog = Vec::from_iter((0..length).map(|_| model.add(message(FOUNDER, "Meanwhile"))));
        let news = [FOUNDER, MALLORY].map(|sender| model.add(message(sender, "News")));
        news.iter().for_each(|id| server.push(&model, id));
        let mut scene = Self { server, model, backlog, news, now: Instant::now() };
        scene.pass(5);
        assert!(scene.is_open());
        scene
    }

    fn pass(&mut self, seconds: u64) {
        self.server.engine.show_overdue_messages(self.now).unwrap();
        self.now += Duration::from_secs(seconds);
        self.server.engine.show_overdue_messages(self.now).unwrap();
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
fn later_talk_does_not_keep_a_gap_open() {
    let mut scene = Scene::new(1);

    for _ in 0..2 {
        let later = scene.model.add(message(FOUNDER, "Later"));
        scene.give(&later, Arrival::Pushed);
        scene.pass(11);
    }

    assert!(!scene.is_open());
}

/// Nothing tells it from ancestors that a member makes up without end.
#[test]
#[should_panic(expected = "known issue: a scroll passes a backlog that takes over eight minutes")]
fn a_gap_stays_open_however_long_its_backlog_takes() {
    let mut scene = Scene::new(40);

    for (id, nth) in scene.backlog.clone().iter().rev().zip(0..) {
        assert!(scene.is_open() || nth > 30);
        assert!(
            scene.is_open(),
            "known issue: a scroll passes a backlog that takes over eight minutes"
        );
        scene.give(id, Arrival::Fetched);
        scene.pass(15);
    }
}

#[test]
#[should_panic(expected = "known issue: an invented parent holds up a scroll")]
fn a_parent_that_never_comes_holds_up_a_scroll_for_seconds_at_most() {
    let mut scene = Scene::new(1);

    scene.pass(10);

    assert!(!scene.is_open(), "known issue: an invented parent holds up a scroll");
}
