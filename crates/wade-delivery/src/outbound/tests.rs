//! The machine on a clock of our own.

mod delegated;
mod short_link;
mod withheld;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName};
use wade_rooms::{LogIndex, OutboxIndex};
use wade_store::{Cursors, rooms::Span};

use super::{
    link::Outcome::{self, Deferred, Indigestible, PutAside, Taken},
    links::{Contents, Intervals, Push},
    machine::{Effect, Input, Machine},
    outbox::{DelegateUse, News},
    withheld::Certainty,
};
use crate::gossip::Route;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const FAILED: Outcome = Outcome::Failed { retry_after: None };

/// A transaction, as the peer and the stretch of each room's outbox.
type Sent = (String, Vec<(String, Range<u32>)>);

struct Story {
    machine: Machine,
    now: Instant,
    saved: Vec<(OwnedRoomId, Cursors)>,
    certainty: Certainty,
    route: Route,
    carriage: DelegateUse,
    may_push_to_all: bool,
    log_end: LogIndex,
    /// The effects that have to do with delegates.
    others: Vec<Effect>,
}

fn name(name: &str) -> OwnedServerName {
    name.try_into().unwrap()
}

fn sent(peer: &str, range: Range<u32>) -> Vec<Sent> {
    vec![(peer.to_owned(), vec![("!room".to_owned(), range)])]
}

fn sent_edus(peer: &str) -> Vec<Sent> {
    vec![(peer.to_owned(), Vec::new())]
}

impl Story {
    fn new() -> Self {
        Self::restarted(Vec::new())
    }

    fn restarted(saved: Vec<(OwnedRoomId, Cursors)>) -> Self {
        let intervals =
            Intervals { warm: MILLISECOND / 10, cold: MILLISECOND, failing: MILLISECOND };
        let now = Instant::now();
        Self {
            machine: Machine::new(name("us"), saved.clone(), intervals, now),
            now,
            saved,
            certainty: Certainty::Witnessed,
            route: Route::default(),
            carriage: DelegateUse::ForNobody,
            may_push_to_all: false,
            log_end: LogIndex(0),
            others: Vec::new(),
        }
    }

    /// The outbox of `room` ends at `end`, and each peer is entitled from a start to an end.
    fn room(&mut self, room: &str, end: u32, peers: &[(&str, u32, Option<u32>)]) {
        let destinations = peers.iter().map(|&(peer, start, end)| {
            (name(peer), vec![Span { start: OutboxIndex(start), end: end.map(OutboxIndex) }])
        });
        let (room, end) = (room.try_into().unwrap(), OutboxIndex(end));
        let news = News {
            end,
            destinations: destinations.collect(),
            certainty: self.certainty,
            route: self.route.clone(),
            carriage: self.carriage.clone(),
            may_push_to_all: self.may_push_to_all,
            log_end: self.log_end,
        };
        self.machine.handle(self.now, Input::Room(room, news));
    }

    fn outbox(&mut self, end: u32, peers: &[&str]) -> Vec<Sent> {
        self.room("!room", end, &Vec::from_iter(peers.iter().map(|&peer| (peer, 0, None))));
        self.wait(Duration::ZERO)
    }

    fn edus(&mut self, peers: &[&str]) -> Vec<Sent> {
        self.machine.handle(self.now, Input::Edus(peers.iter().copied().map(name).collect()));
        self.wait(Duration::ZERO)
    }

    fn answer(&mut self, peer: &str, outcome: Outcome) -> Vec<Sent> {
        self.machine.handle(self.now, Input::Ended(name(peer), outcome));
        self.wait(10 * MILLISECOND)
    }

    /// Lets time pass, waking the machine only when it asks to be woken.
    fn wait(&mut self, duration: Duration) -> Vec<Sent> {
        let (deadline, mut sent) = (self.now + duration, Vec::new());
        loop {
            match self.machine.poll(self.now) {
                Some(Effect::Save(room, cursors)) => {
                    self.saved.push((room.clone(), cursors));
                    self.machine.handle(self.now, Input::Saved(room));
                }
                Some(Effect::Send(Push { peer, contents: Contents::Own(batch), .. })) => {
                    let stretches =
                        batch.iter().map(|(id, r)| (id.to_string(), r.start.0..r.end.0));
                    sent.push((peer.to_string(), stretches.collect()));
                }
                Some(Effect::Send(Push { peer, contents: Contents::Edus, .. })) => {
                    sent.extend(sent_edus(peer.as_str()))
                }
                Some(other) => self.others.push(other),
                None => match self.machine.wake_at().filter(|at| *at <= deadline) {
                    Some(at) => self.now = at,
                    None => break,
                },
            }
        }
        self.now = deadline;
        sent
    }

    /// Fails every attempt for `duration`, ends on a failure, and counts the attempts.
    fn outage(&mut self, peer: &str, duration: Duration) -> usize {
        let (end, mut attempts) = (self.now + duration, 0);
        loop {
            attempts += 1;
            self.answer(peer, FAILED);
            if self.now >= end {
                return attempts;
            }
            assert_eq!(self.wait(self.machine.wake_at().unwrap() - self.now).len(), 1);
        }
    }
}

#[test]
fn a_peer_gets_one_transaction_at_a_time_in_order() {
    let mut story = Story::new();
    assert_eq!(story.outbox(1, &["a"]), sent("a", 0..1));
    assert_eq!(story.outbox(70, &["a"]), []);
    assert_eq!(story.answer("a", Taken), sent("a", 1..51));
    assert_eq!(story.answer("a", Taken), sent("a", 51..70));
    assert_eq!(story.answer("a", Taken), []);
    assert_eq!(story.outbox(71, &["a"]), sent("a", 70..71));
}

#[test]
fn a_failed_transaction_is_repeated_unchanged() {
    let mut story = Story::new();
    story.outbox(2, &["a"]);
    story.answer("a", FAILED);
    assert_eq!(story.outbox(5, &["a"]), []);
    assert_eq!(story.wait(SECOND), sent("a", 0..2));
    assert_eq!(story.answer("a", Taken), sent("a", 2..5));
}

#[test]
fn a_restart_resumes_after_what_was_taken() {
    let mut story = Story::new();
    story.outbox(3, &["a", "b"]);
    story.answer("a", Taken);
    story.wait(2 * SECOND);

    assert_eq!(Story::restarted(story.saved).outbox(3, &["a", "b"]), sent("b", 0..3));
}

#[test]
fn a_peer_gets_only_what_was_sent_while_it_was_in_the_room() {
    let mut story = Story::new();
    story.room("!room", 9, &[("a", 2, Some(5))]);
    assert_eq!(story.wait(SECOND), sent("a", 2..5));
    assert_eq!(story.answer("a", Taken), []);
}

#[test]
fn a_server_that_was_hidden_gets_what_it_missed() {
    let mut story = Story::new();
    story.outbox(3, &["listed"]);
    assert_eq!(story.outbox(3, &["listed", "hidden"]), sent("hidden", 0..3));
}

#[test]
fn a_busy_room_does_not_starve_a_quiet_one() {
    let mut story = Story::new();
    story.outbox(1000, &["a"]);
    story.room("!quiet", 1, &[("a", 0, None)]);

    let stretches = vec![("!quiet".to_owned(), 0..1), ("!room".to_owned(), 8..57)];
    assert_eq!(story.answer("a", Taken), [("a".to_owned(), stretches)]);
}

#[test]
fn thousands_of_peers_that_never_answer_delay_nobody() {
    let names: Vec<_> = (0..2400).map(|n| format!("server{n}")).collect();
    let mut story = Story::new();

    let at_once = story.outbox(1, &Vec::from_iter(names.iter().map(String::as_str))).len();
    assert!(at_once < 20, "handshakes are spread out");
    assert_eq!(at_once + story.wait(2400 * MILLISECOND).len(), 2400);
}

#[test]
fn a_dead_peer_is_tried_ever_more_rarely_until_it_shows_life() {
    let mut story = Story::new();
    story.outbox(1, &["a"]);
    assert!(story.outage("a", Duration::from_hours(24)) < 120);
    assert_eq!(story.wait(Duration::from_mins(10)), []);

    story.machine.handle(story.now, Input::Alive(name("a")));
    assert_eq!(story.wait(Duration::ZERO), sent("a", 0..1));
    assert_eq!(story.wait(Duration::from_hours(2)), [], "the old rest's end starts nothing");
}

#[test]
fn a_sign_of_life_does_not_override_a_request_to_wait() {
    let mut story = Story::new();
    story.outbox(1, &["a"]);
    story.answer("a", Outcome::Failed { retry_after: Some(10 * SECOND) });
    story.machine.handle(story.now, Input::Alive(name("a")));
    assert_eq!(story.wait(9 * SECOND), []);
    assert_eq!(story.wait(SECOND), sent("a", 0..1));
}

#[test]
fn one_indigestible_event_holds_up_no_other() {
    let (mut story, mut taken, mut put_aside) = (Story::new(), Vec::new(), Vec::new());
    story.outbox(20, &["a"]);
    story.outage("a", SECOND / 4);
    let mut in_flight = story.wait(SECOND);
    while let Some((_, stretches)) = in_flight.pop() {
        let range = stretches[0].1.clone();
        let outcome = match range.len() as u32 {
            _ if !range.contains(&5) => Taken,
            1 => PutAside,
            count => Indigestible { count },
        };
        taken.extend(range.clone().filter(|_| matches!(outcome, Taken)));
        put_aside.extend(range.filter(|_| matches!(outcome, PutAside)));
        in_flight = story.answer("a", outcome);
    }
    assert_eq!(taken, Vec::from_iter((0..20).filter(|&index| index != 5)));
    assert_eq!(put_aside, [5]);
}

#[test]
fn a_room_that_a_peer_has_no_place_for_holds_up_neither_another_nor_edus() {
    let mut story = Story::new();
    story.outbox(3, &["a"]);
    story.outage("a", SECOND / 4);
    for _ in 0..1000 {
        assert_eq!(story.wait(SECOND), sent("a", 0..3));
        story.answer("a", Deferred { retry_after: SECOND });
    }
    story.wait(SECOND);
    story.room("!other", 1, &[("a", 0, None)]);
    story.edus(&["a"]);
    story.answer("a", Deferred { retry_after: SECOND });

    assert_eq!(story.wait(SECOND), sent_edus("a"));
    assert_eq!(story.answer("a", Taken), [("a".to_owned(), vec![("!other".to_owned(), 0..1)])]);
    assert_eq!(story.answer("a", Taken), sent("a", 0..3));
}

#[test]
fn a_conversation_in_a_small_room_does_not_wait_for_a_broadcast_in_a_huge_one() {
    let mut story = Story::new();
    let crowd = Vec::from_iter((0..2000).map(|number| format!("peer{number}")));
    let everyone = Vec::from_iter(crowd.iter().map(String::as_str).chain(["friend"]));
    story.room("!small", 1, &[("friend", 0, None)]);
    let mut first = story.outbox(1, &everyone);
    first.extend(story.wait(10 * SECOND));
    for (peer, _) in first {
        story.answer(&peer, Taken);
    }
    story.answer("friend", Taken);

    let at_once = story.outbox(2, &everyone);
    assert!(at_once.len() < crowd.len() / 10);
    assert_eq!(at_once[0].0, "friend");
}

fn route(entries: &[&str], gossiped: &[&str]) -> Route {
    let names = |names: &[&str]| Vec::from_iter(names.iter().map(|it| name(it)));
    Route { entries: names(entries), gossiped: names(gossiped).into(), ..Route::default() }
}

#[test]
fn a_new_entry_to_the_gossip_is_sent_what_any_old_one_has_not_taken() {
    let (mut story, peers) = (Story::new(), ["a", "b", "c"]);
    story.route = route(&["a", "b"], &["c"]);
    assert_eq!(story.outbox(2, &peers).len(), 2);
    story.answer("a", Taken);
    story.answer("b", Taken);
    story.outbox(3, &peers);
    story.answer("a", Taken);
    story.route = route(&["a", "c"], &["b"]);
    assert_eq!(story.outbox(3, &peers), sent("c", 2..3));
}

#[test]
fn a_server_that_gets_a_place_beside_the_gossip_is_pushed_our_last_event_and_all_later_ones() {
    let (mut story, peers) = (Story::new(), ["censor", "b"]);
    story.route = route(&["censor"], &["b"]);
    story.outbox(5, &peers);
    story.answer("censor", Taken);

    story.route = Route { direct: vec![name("b")].into(), ..route(&["censor"], &[]) };
    assert_eq!(story.outbox(5, &peers), sent("b", 4..5));
    story.outbox(7, &peers);
    story.answer("censor", Taken);
    assert_eq!(story.answer("b", Taken), sent("b", 5..7));
}

#[test]
fn a_stranger_is_left_to_the_gossip_and_loses_nothing_if_it_turns_out_to_be_plain() {
    let (mut story, peers) = (Story::new(), ["entry", "plain", "wade"]);
    story.route = route(&["entry"], &[]);
    story.route.presumed = vec![name("plain"), name("wade")].into();
    assert_eq!(story.outbox(2, &peers), sent("entry", 0..2));
    assert_eq!(story.answer("entry", Taken), []);

    story.route = route(&["entry"], &["wade"]);
    assert_eq!(story.outbox(2, &peers), sent("plain", 0..2));
}

#[test]
fn when_the_gossip_ends_everybody_is_sent_the_rest_even_after_a_restart() {
    let (mut story, peers) = (Story::new(), ["a", "b"]);
    story.route = route(&["a"], &["b"]);
    story.outbox(2, &peers);
    story.answer("a", Taken);
    story.wait(10 * SECOND);

    let mut story = Story::restarted(story.saved);
    story.route = route(&["a"], &["b"]);
    assert_eq!(story.outbox(3, &peers), sent("a", 2..3));
    story.route = Route::default();
    assert_eq!(story.outbox(3, &peers), sent("b", 2..3));
}

#[test]
fn while_an_entry_to_the_gossip_is_late_everybody_is_pushed_to() {
    let (mut story, peers) = (Story::new(), ["prompt", "silent", "far"]);
    (story.route, story.may_push_to_all) = (route(&["prompt", "silent"], &["far"]), true);
    story.outbox(1, &peers);
    story.wait(SECOND / 10);
    story.answer("prompt", Taken);
    story.answer("silent", Taken);
    assert_eq!(story.wait(10 * SECOND), []);

    story.outbox(2, &peers);
    story.wait(SECOND / 10);
    story.answer("prompt", Taken);
    assert_eq!(story.wait(SECOND), sent("far", 1..2));

    story.answer("far", Taken);
    story.answer("silent", Taken);
    story.wait(SECOND);
    let mut pushed_to = story.outbox(3, &peers);
    pushed_to.extend(story.wait(SECOND / 2));
    pushed_to.sort_by_key(|(peer, _)| peer.clone());
    assert_eq!(pushed_to, [sent("prompt", 2..3), sent("silent", 2..3)].concat());
}

#[test]
fn entries_that_all_grow_slow_together_are_waited_for() {
    let (mut story, peers) = (Story::new(), ["a", "b", "far"]);
    (story.route, story.may_push_to_all) = (route(&["a", "b"], &["far"]), true);
    for end in 1..=6 {
        let mut pushed = story.outbox(end, &peers);
        pushed.extend(story.wait(SECOND / 4 * (1 << end)));
        pushed.extend([story.answer("a", Taken), story.answer("b", Taken)].concat());
        pushed.extend(story.wait(60 * SECOND));
        assert!(pushed.iter().all(|(peer, _)| peer != "far"), "{pushed:?}");
    }
}

#[test]
fn in_a_large_or_busy_room_even_a_silent_entry_is_waited_for() {
    for (servers, events_per_second, pushed) in [(100, 10, 100), (300, 10, 0), (100, 300, 0)] {
        let names = Vec::from_iter((0..servers).map(|n| format!("s{n}")));
        let far = Vec::from_iter(names.iter().map(String::as_str));
        let (mut story, peers) = (Story::new(), [&["silent"], &far[..]].concat());
        (story.route, story.may_push_to_all) = (route(&["silent"], &far), true);
        story.outbox(0, &peers);
        story.wait(SECOND);
        story.log_end = LogIndex(events_per_second);
        assert_eq!(story.outbox(1, &peers), sent("silent", 0..1));
        assert_eq!(story.wait(10 * SECOND).len(), pushed);
    }
}

#[test]
fn edus_take_turns_with_events_and_are_tried_again_after_a_failure() {
    let mut story = Story::new();
    story.outbox(1, &["a"]);
    story.outbox(200, &["a"]);
    assert_eq!(story.edus(&["a"]), []);
    assert_eq!(story.answer("a", Taken), sent_edus("a"));
    assert_eq!(story.answer("a", FAILED), []);
    assert_eq!(story.wait(SECOND), sent("a", 1..51));
    assert_eq!(story.answer("a", Taken), sent_edus("a"));
    assert_eq!(story.answer("a", Taken), sent("a", 51..101));
    assert_eq!(story.answer("a", Taken), sent("a", 101..151));
}

#[test]
fn an_event_does_not_wait_behind_edus_for_thousands_of_peers() {
    let mut story = Story::new();
    let peers = Vec::from_iter((0..2400).map(|number| format!("peer{number}")));
    story.edus(&Vec::from_iter(peers.iter().map(String::as_str)));
    assert_eq!(story.outbox(1, &["peer999"]), sent("peer999", 0..1));
    assert_eq!(story.answer("peer999", Taken)[..1], sent_edus("peer999"));
}
