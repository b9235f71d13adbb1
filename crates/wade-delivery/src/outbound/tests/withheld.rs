//! What is left out for a peer while our state is in doubt is still owed to it.

use tokio::sync::oneshot;
use wade_rooms::OutboxIndex;
use wade_store::rooms::Span;

use super::{SECOND, Story, Taken, name, sent};
use crate::outbound::{
    machine::Input,
    outbox::News,
    withheld::{Certainty, Omission},
};

impl Story {
    /// The first three events are on their way to the peer, under partial state.
    fn partial() -> Self {
        let mut story = Self::new();
        story.certainty = Certainty::Partial;
        assert_eq!(story.outbox(3, &["peer"]), sent("peer", 0..3));
        story
    }

    fn withhold(&mut self, from: u32, certainty: Certainty) {
        let omission = Omission { from: OutboxIndex(from), certainty };
        let room = "!room".try_into().unwrap();
        self.machine.handle(self.now, Input::Withheld(room, name("peer"), omission));
    }
}

#[test]
fn a_peer_goes_back_for_what_was_withheld_each_time_that_the_state_becomes_surer() {
    let mut story = Story::partial();
    for surer in [Certainty::Unwitnessed, Certainty::Witnessed] {
        story.withhold(1, story.certainty);
        assert_eq!(story.answer("peer", Taken), []);
        assert_eq!(story.outbox(3, &["peer"]), []);

        story.certainty = surer;

        assert_eq!(story.outbox(3, &["peer"]), sent("peer", 1..3));
    }
    assert_eq!(story.answer("peer", Taken), []);
}

#[test]
fn what_was_withheld_from_a_transaction_that_is_still_under_way_is_sent_after_it() {
    let mut story = Story::partial();
    story.withhold(0, Certainty::Partial);

    story.certainty = Certainty::Witnessed;

    assert_eq!(story.outbox(3, &["peer"]), []);
    assert_eq!(story.answer("peer", Taken), sent("peer", 0..3));
    assert_eq!(story.answer("peer", Taken), []);
}

#[test]
fn what_was_withheld_neither_expires_nor_is_forgotten_by_a_restart() {
    let mut story = Story::partial();
    story.withhold(1, Certainty::Partial);
    story.answer("peer", Taken);
    story.wait(2 * SECOND);

    let (reply, mut first) = oneshot::channel();
    story.machine.handle(story.now, Input::FirstUndelivered("!room".try_into().unwrap(), reply));
    assert_eq!(first.try_recv(), Ok(OutboxIndex(1)));
    assert_eq!(Story::restarted(story.saved).outbox(3, &["peer"]), sent("peer", 1..3));
}

#[test]
fn a_peer_goes_back_for_events_that_turn_out_to_have_been_owed_to_it() {
    let mut story = Story::new();
    story.room("!room", 5, &[("peer", 3, None)]);
    assert_eq!(story.wait(SECOND), sent("peer", 3..5));
    story.answer("peer", Taken);

    let spans = vec![Span { start: OutboxIndex(1), end: None }];
    let destinations = [(name("peer"), spans)].into_iter().collect();
    let news = News { end: OutboxIndex(5), destinations, ..News::default() };
    story.machine.handle(story.now, Input::Room("!room".try_into().unwrap(), news));

    assert_eq!(story.wait(SECOND), sent("peer", 1..5));
}
