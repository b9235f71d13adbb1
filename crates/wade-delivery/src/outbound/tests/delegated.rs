//! The origin answers for what it has carried, and a delegate pushes what it is given.

use std::{ops::Range, sync::Arc, time::Duration};

use futures_util::FutureExt;
use serde_json::value::RawValue;
use tokio::sync::oneshot;
use wade_graph::EventHash;
use wade_rooms::OutboxIndex;

use super::{FAILED, SECOND, Sent, Story, Taken, name, sent};
use crate::outbound::{
    delegates::{Fate, Finding},
    links::{Contents, Push},
    load::{self, Priority, Share},
    machine::{Effect, Input},
    outbox::DelegateUse,
};

fn by(delegate: &str) -> Fate {
    Fate::Reported(Arc::new(name(delegate)))
}

impl Story {
    fn with_delegates(mut self) -> Self {
        self.carriage = DelegateUse::ForAllBut([name("wade")].as_slice().into());
        self
    }

    fn oldest(&mut self, is_it: impl Fn(&Effect) -> bool) -> Effect {
        self.others.remove(self.others.iter().position(is_it).unwrap())
    }

    /// Ends the oldest consignment, which must be of `range`.
    fn report(&mut self, range: Range<u32>, fate: impl Fn(&str) -> Fate) -> Vec<Sent> {
        let Effect::Consign(room, consignment) =
            self.oldest(|it| matches!(it, Effect::Consign(..)))
        else {
            unreachable!()
        };
        assert_eq!(consignment.range, OutboxIndex(range.start)..OutboxIndex(range.end));
        let fates = consignment.peers.iter().map(|peer| fate(peer.as_str())).collect();
        self.machine.handle(self.now, Input::Consigned(room, consignment, fates));
        self.wait(Duration::ZERO)
    }

    /// Ends the inquiry that is open with `peer`.
    fn find(&mut self, peer: &str, finding: Finding) -> Vec<Sent> {
        let is_it = |it: &Effect| matches!(it, Effect::Inquire((_, asked), _) if asked == peer);
        let Effect::Inquire(subject, range) = self.oldest(is_it) else { unreachable!() };
        self.machine.handle(self.now, Input::Inquired(subject, range, finding));
        self.wait(SECOND)
    }

    fn is_given(&mut self, peer: &str) -> impl Future<Output = Vec<bool>> + use<> {
        let payload = [(EventHash([0; 32]), RawValue::NULL.to_owned())].into();
        let (shares, taken) = load::divide(payload, Priority::Usual, vec![name(peer)], self.now);
        self.machine.handle(self.now, Input::Carry(shares));
        taken
    }

    fn carried(&mut self) -> Vec<Share> {
        let Some(Effect::Send(Push { contents: Contents::Carried(shares), .. })) =
            self.others.pop()
        else {
            panic!()
        };
        shares
    }
}

const LACKS_ALL: Finding = Finding::HasOnly { before: OutboxIndex(0) };

#[test]
fn only_what_delegates_miss_is_pushed_by_the_origin_and_in_order() {
    let (mut story, peers) = (Story::new().with_delegates(), ["a", "b", "wade"]);
    assert_eq!(story.outbox(1, &peers), sent("wade", 0..1));
    story.wait(SECOND);
    assert_eq!(story.outbox(2, &peers), [], "the second does not wait for the first's report");
    let misses_b = |peer: &str| if peer == "b" { Fate::Missed } else { by("wade") };
    assert_eq!(story.report(0..1, misses_b), sent("b", 0..2));
    assert_eq!(story.report(1..2, |_| by("wade")), []);

    story.wait(2 * SECOND);
    let resumed = Story::restarted(story.saved).outbox(2, &["a", "b"]);
    assert_eq!(resumed, sent("b", 0..2), "a later success does not cover the hole");
}

#[test]
fn a_peer_goes_back_to_the_delegates_once_its_backlog_is_delivered() {
    let mut story = Story::new().with_delegates();
    story.outbox(1, &["a"]);
    story.report(0..1, |_| Fate::Missed);
    story.answer("a", FAILED);
    story.outbox(3, &["a"]);
    assert_eq!(story.wait(SECOND), sent("a", 0..1));
    assert_eq!(story.answer("a", Taken), []);
    assert_eq!(story.report(1..3, |_| by("wade")), []);
}

#[test]
fn a_removal_is_not_left_to_delegates_and_neither_waits_for_nor_overtakes_what_is() {
    let mut story = Story::new().with_delegates();
    story.outbox(1, &["a"]);
    story.room("!room", 3, &[("a", 0, Some(2))]);
    assert_eq!(story.wait(Duration::ZERO), sent("a", 0..2));
    assert_eq!(story.report(0..1, |_| by("wade")), []);
    assert_eq!(story.answer("a", Taken), []);
}

#[test]
fn a_false_report_is_found_out_even_after_a_restart() {
    let mut story = Story::new().with_delegates();
    story.outbox(30, &["a"]);
    story.report(0..30, |_| by("wade"));
    story.wait(2 * SECOND);

    let mut story = Story::restarted(story.saved).with_delegates();
    assert_eq!(story.outbox(30, &["a"]), []);
    assert_eq!(story.find("a", Finding::HasOnly { before: OutboxIndex(25) }), sent("a", 25..30));
    story.answer("a", Taken);
    assert_eq!(
        story.outbox(31, &["a"]),
        sent("a", 30..31),
        "it is not left to delegates again soon"
    );
}

#[test]
fn a_true_report_is_checked_once_and_our_own_push_never() {
    let mut story = Story::new().with_delegates();
    story.outbox(1, &["a", "b"]);
    story.report(0..1, |peer| if peer == "a" { by("wade") } else { Fate::Taken });
    assert_eq!(story.find("a", Finding::HasAll), []);
    assert_eq!(story.wait(Duration::from_hours(1)), []);
    assert!(story.others.is_empty());
}

#[test]
fn a_delegate_is_dismissed_on_the_word_of_two_peers_and_all_its_others_are_asked_at_once() {
    let names = Vec::from_iter((0..1000).map(|n| format!("peer{n:03}")));
    let mut story = Story::new().with_delegates();
    story.outbox(1, &Vec::from_iter(names.iter().map(String::as_str)));
    story.report(0..1, |peer| if peer.ends_with('0') { by("liar") } else { by("wade") });
    let is_dismissal = |effect: &Effect| matches!(effect, Effect::Dismiss(_, who) if who == "liar");

    assert_eq!(story.find("peer000", LACKS_ALL), sent("peer000", 0..1));
    assert!(!story.others.iter().any(is_dismissal));
    assert_eq!(story.find("peer990", LACKS_ALL), sent("peer990", 0..1));
    assert!(story.others.iter().any(is_dismissal));
}

#[test]
fn a_peer_that_cannot_be_asked_is_owed_a_short_stretch_again() {
    let mut story = Story::new().with_delegates();
    story.outbox(2, &["a"]);
    story.report(0..2, |_| by("wade"));
    assert_eq!(story.find("a", Finding::Unanswered), sent("a", 0..2));
}

#[test]
fn a_delegate_takes_turns_between_its_own_events_and_those_of_others() {
    let mut story = Story::new();
    story.outbox(500, &["a"]);
    drop((story.is_given("a"), story.is_given("a")));
    assert_eq!(story.answer("a", Taken), []);
    assert_eq!(story.carried().len(), 2);
    drop(story.is_given("a"));
    assert_eq!(story.answer("a", Taken), sent("a", 8..58));
}

#[tokio::test]
async fn a_delegate_tries_once_and_does_not_wait_for_a_peer_that_is_failing() {
    let mut story = Story::new();
    let (first, _) = (story.is_given("a"), story.wait(Duration::ZERO));
    let second = story.is_given("a");
    drop(story.carried());
    story.answer("a", FAILED);
    for taken in [first, second, story.is_given("a")] {
        assert_eq!(taken.now_or_never().unwrap(), [false]);
    }

    story.wait(SECOND);
    let (later, _) = (story.is_given("a"), story.wait(Duration::ZERO));
    story.carried().into_iter().for_each(Share::was_taken);
    assert_eq!(later.await, [true]);
}

#[test]
fn a_newcomers_message_follows_only_once_its_join_has_been_handed_to_the_delegates() {
    let mut story = Story::new().with_delegates();
    let order = |story: &mut Story| {
        let kind = |effect| match effect {
            Effect::Consign(_, consignment) => Some(consignment.range.end.0),
            _ => None,
        };
        Vec::from_iter(story.others.drain(..).map(kind))
    };
    story.outbox(1, &["a"]);
    assert_eq!(order(&mut story), [Some(1)]);

    let (room, (reply, _)) = ("!room".try_into().unwrap(), oneshot::channel());
    story.machine.handle(story.now, Input::Follow(room, OutboxIndex(2), reply));
    story.wait(Duration::ZERO);
    story.outbox(2, &["a"]);
    assert_eq!(order(&mut story), []);

    story.wait(SECOND / 10);
    assert_eq!(order(&mut story), [Some(2), None]);
}
