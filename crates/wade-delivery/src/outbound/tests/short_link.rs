//! What goes first, and what is given up, while the uplink is short.

use std::time::Duration;

use serde_json::{json, value::to_raw_value};
use wade_graph::EventHash;

use super::{SECOND, Story, Taken, name, sent};
use crate::outbound::{
    links::{Contents, Push},
    load::{self, LONGEST, Priority, TIMEOUT},
    machine::{Effect, Input},
};

impl Story {
    fn carry(&mut self, priority: Priority, peers: impl IntoIterator<Item = String>) {
        self.carry_event(priority, (0, 0), peers);
    }

    /// The event is given as its number, and its parent's.
    fn carry_event(
        &mut self,
        priority: Priority,
        (number, parent): (u8, u8),
        peers: impl IntoIterator<Item = String>,
    ) {
        let json = json!({ "prev_events": [EventHash([parent; 32]).event_id()] });
        let payload = [(EventHash([number; 32]), to_raw_value(&json).unwrap())].into();
        let peers = peers.into_iter().map(|it| name(&it)).collect();
        let (shares, _) = load::divide(payload, priority, peers, self.now);
        self.machine.handle(self.now, Input::Carry(shares));
    }

    /// The peers that are pushed to, of which the link takes one a second.
    fn trickle(&mut self, seconds: u64) -> Vec<String> {
        let mut peers = Vec::new();
        for _ in 0..seconds {
            while let Some(Effect::Send(Push { peer, .. })) = self.machine.poll(self.now) {
                self.machine.handle(self.now, Input::UplinkFull(SECOND));
                peers.push(peer.to_string());
                self.machine.handle(self.now, Input::Ended(peer, Taken));
            }
            self.now += SECOND;
        }
        peers
    }
}

fn peers(prefix: &str, count: u64) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}{number}")).collect()
}

#[test]
fn only_a_conversation_in_a_small_room_does_not_wait_for_the_link() {
    let mut story = Story::new();
    story.outbox(1, &["friend"]);
    story.answer("friend", Taken);
    story.machine.handle(story.now, Input::UplinkFull(SECOND));
    story.carry(Priority::First, peers("a", 1));
    assert_eq!(story.outbox(2, &["friend"]), sent("friend", 1..2));
    story.wait(SECOND - Duration::from_millis(1));
    assert!(story.others.is_empty());
    story.wait(Duration::from_millis(1));
    assert_eq!(story.others.len(), 1);
}

#[test]
fn a_newcomers_events_go_before_those_that_were_waiting() {
    let mut story = Story::new();
    story.carry(Priority::Usual, peers("a", 3));
    story.now += SECOND;
    story.carry(Priority::First, ["a2".to_owned(), "b".to_owned()]);
    assert_eq!(story.trickle(4), ["a2", "b", "a0", "a1"]);
}

#[test]
fn a_transaction_gives_way_only_while_no_newcomers_events_are_likely_to_wait_for_its_link() {
    let mut story = Story::new();
    let mut gives_way = |seconds_later: u32, priority| {
        story.now += seconds_later * SECOND;
        story.carry(priority, peers("a", 1));
        let Some(Effect::Send(push)) = story.machine.poll(story.now) else { panic!("no push") };
        story.machine.handle(story.now, Input::Ended(push.peer, Taken));
        push.can_wait
    };
    let loads =
        [(0, Priority::Usual), (1, Priority::First), (4, Priority::Usual), (7, Priority::Usual)];
    assert_eq!(
        loads.map(|(later, priority)| gives_way(later, priority)),
        [true, false, false, true]
    );
}

#[test]
fn a_cold_peer_has_its_turn_although_warm_ones_could_fill_the_link() {
    let mut story = Story::new();
    story.carry(Priority::Usual, peers("warm", 2));
    story.trickle(2);
    story.carry(Priority::Usual, peers("cold", 1));
    let mut served = Vec::new();
    for _ in 0..4 {
        story.carry(Priority::Usual, peers("warm", 2));
        served.extend(story.trickle(1));
    }
    assert!(served.contains(&"cold0".to_owned()), "{served:?}");
}

#[test]
fn a_load_that_is_under_way_outlasts_its_timeout_but_not_for_ever() {
    let (mut story, seconds) = (Story::new(), 2 * LONGEST.as_secs());
    story.carry(Priority::Usual, peers("a", 30));
    story.carry(Priority::Usual, peers("b", seconds));
    assert_eq!(
        story.trickle(seconds),
        [peers("a", 30), peers("b", LONGEST.as_secs() - 30)].concat()
    );
}

#[test]
fn a_load_that_stands_still_is_given_up() {
    let mut story = Story::new();
    story.machine.handle(story.now, Input::UplinkFull(TIMEOUT));
    story.carry(Priority::Usual, peers("a", 3));
    assert_eq!(story.trickle(LONGEST.as_secs()), [""; 0]);
}

#[test]
fn a_join_overtakes_a_backlog_but_nothing_that_it_cites_or_that_those_cite() {
    let mut story = Story::new();
    story.machine.handle(story.now, Input::UplinkFull(2 * SECOND));
    (1..6)
        .for_each(|number| story.carry_event(Priority::Usual, (number, number / 2), peers("a", 1)));
    story.wait(SECOND * 3 / 2);
    story.machine.handle(story.now, Input::UplinkFull(SECOND / 2));
    story.carry_event(Priority::First, (9, 4), peers("a", 1));
    story.wait(SECOND);
    story.answer("a0", Taken);
    let numbers = story.others.iter().map(|effect| match effect {
        Effect::Send(Push { contents: Contents::Carried(shares), .. }) => {
            Vec::from_iter(shares.iter().map(|share| share.payload()[0].0.0[0]))
        }
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(numbers), [vec![1, 2, 4, 9], vec![3, 5]]);
}
