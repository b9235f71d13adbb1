use wade_lab_check::{Promise::Order, history::*};

use crate::story::*;

/// The next sync of `hub`'s client.
fn next_sync(story: &Story) -> Synced {
    let since = Some(format!("s{}", story.syncs[HUB].len() - 1));
    Synced { at: ms(15_000), since, next: "later".into(), ..Synced::default() }
}

#[test]
fn an_event_shown_again_after_a_restart_is_caught() {
    let mut story = Story::honest();
    story.fault(FaultKind::Kill, "hub", 10_000, 11_000);
    story.show("again", story.id("second"), 11_100, &[HUB]);
    story.assert_breaks(Order, "a second time");
}

#[test]
fn an_event_from_before_the_run_shown_twice_is_caught() {
    let mut story = Story::honest();
    let old = story.events.pdus[5].0;
    story.syncs[HUB][0].1.timeline = vec![old, old];
    story.assert_breaks(Order, "a second time");
}

#[test]
fn a_client_that_starts_afresh_may_see_events_again() {
    let mut story = Story::honest();
    let state = IdSet::Listed(story.room.ids());
    let room = Some(RoomUpdate { timeline: vec![story.id("second")], state, ..Default::default() });
    story.more.push(Synced { since: None, room, ..next_sync(&story) }.into());
    story.assert_kept();
}

#[test]
fn one_senders_events_shown_the_wrong_way_round_are_caught() {
    let mut story = Story::honest();
    let (first, second) = (story.id("first"), story.id("second"));
    story.sync(HUB, "second").1.timeline.clear();
    story.sync(HUB, "first").1.timeline = vec![second, first];
    story.assert_breaks(Order, "after its successor");
}

#[test]
fn one_senders_concurrent_events_may_come_in_either_order() {
    for names in [["topic", "leave"], ["leave", "topic"]] {
        let mut story = Story::honest();
        story.sync(HUB, "leave").1.timeline = names.map(|name| story.id(name)).into();
        story.assert_kept();
    }
}

#[test]
fn a_users_event_that_does_not_descend_from_their_last_is_caught() {
    let mut story = Story::honest();
    let before = story.room.clone();
    story.say("one", HUB, 10_000, &[]);
    story.room = before;
    story.say("two", HUB, 11_000, &[]);
    story.assert_breaks(Order, "does not descend from it");
}

#[test]
fn an_old_disk_excuses_that_only_if_the_last_event_could_not_be_had_back() {
    let cut_off = FaultKind::Partition { others: vec!["far".into(), "newcomer".into()] };
    let everywhere = &[FAR, NEWCOMER][..];
    for (shown_on, cut, violations) in
        [(everywhere, None, 1), (everywhere, Some(cut_off), 0), (&[], None, 0)]
    {
        let mut story = Story::honest();
        let before = story.room.clone();
        story.say("one", HUB, 10_000, shown_on);
        story.fault(FaultKind::OldDisk { copied: ms(9900) }, "hub", 10_500, 10_600);
        cut.into_iter().for_each(|cut| story.fault(cut, "hub", 10_400, 12_000));
        story.room = before;
        story.say("two", HUB, 11_000, &[]);
        assert_eq!(story.judge().findings.promises[&Order].violations, violations);
    }
}

#[test]
fn a_retry_may_make_a_second_event_only_if_the_disk_was_lost_in_between() {
    for (fault, violations) in
        [(FaultKind::PowerLoss, 1), (FaultKind::OldDisk { copied: ms(9900) }, 0)]
    {
        let mut story = Story::honest();
        story.say("once", HUB, 10_000, &[HUB, FAR, NEWCOMER]);
        story.sends.last_mut().unwrap().outcome = Err(Failure::NoAnswer("reset".into()));
        story.fault(fault, "hub", 10_005, 10_600);
        story.say("twice", HUB, 11_000, &[HUB, FAR, NEWCOMER]);
        story.sends.last_mut().unwrap().due = ms(10_000);
        assert_eq!(story.judge().findings.promises[&Order].violations, violations);
    }
}

#[test]
fn a_dummy_event_beside_a_retry_is_no_second_message_and_hides_none() {
    for (messages, violations) in [(0, 0), (1, 1)] {
        let mut story = Story::honest();
        story.events.of_type(&mut story.room, "@alice:hub", "org.matrix.dummy_event");
        (0..messages).for_each(|_| _ = story.events.message(&mut story.room, "@alice:hub"));
        story.say("retried", HUB, 11_000, &[HUB, FAR, NEWCOMER]);
        story.sends.last_mut().unwrap().due = ms(10_000);
        story.sent(Id::of("unanswered"), HUB, 10_000);
        story.sends.last_mut().unwrap().outcome = Err(Failure::NoAnswer("reset".into()));
        assert_eq!(story.judge().findings.promises[&Order].violations, violations);
    }
}

#[test]
fn a_stream_that_returns_to_an_old_token_is_caught() {
    let mut story = Story::honest();
    story.more.push(Synced { next: "s1".into(), ..next_sync(&story) }.into());
    story.assert_breaks(Order, "was sent back to the token s1");
}

#[test]
fn a_token_that_does_not_survive_a_crash_is_caught() {
    let mut story = Story::honest();
    story.fault(FaultKind::PowerLoss, "hub", 10_000, 11_000);
    story
        .more
        .push(Synced { failure: Some(refusal(400, "M_UNKNOWN_POS")), ..next_sync(&story) }.into());
    story.assert_breaks(Order, "was refused with M_UNKNOWN_POS");
}

#[test]
fn a_token_from_a_destroyed_disk_may_be_refused_but_must_stay_refused() {
    let mut story = Story::honest();
    story.fault(FaultKind::OldDisk { copied: ms(9550) }, "hub", 10_000, 11_000);
    let failure = Some(refusal(400, "M_INVALID_PARAM"));
    story.more.push(Synced { failure, ..next_sync(&story) }.into());
    assert_eq!(story.judge().findings.promises[&Order].violations, 0);
    story.more.push(next_sync(&story).into());
    story.assert_breaks(Order, "a stream that had gone backwards");
}
