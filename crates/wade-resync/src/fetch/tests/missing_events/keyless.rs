//! Events that have been found, and that lack only the key of one server.

use super::*;

/// A hundred events of a server that gives no key, each of which has been found.
fn a_hundred_keyless_events(story: &mut Story) {
    for number in 0..100 {
        story.want(&number.to_string(), NeededAs::Parent, &format!("child{number}"));
    }
    story.frustrate(Duration::from_secs(10), keyless);
}

fn keyless() -> Outcome {
    Outcome::Keyless(server("stalled"))
}

#[test]
fn events_that_lack_only_one_servers_key_are_asked_for_at_the_pace_of_one() {
    let mut story = Story::in_a_big_room();
    a_hundred_keyless_events(&mut story);
    // The room goes on without them, and then seeks them as holes.
    for number in 0..50 {
        assert_eq!(story.want(&number.to_string(), NeededAs::Hole, "child"), []);
    }

    let effects = story.frustrate(Duration::from_secs(80), keyless);

    assert!((5..20).contains(&effects.len()), "{}", effects.len());
    assert!(effects.iter().all(|effect| matches!(effect, Effect::Ask(_))), "they are served");
}

#[test]
fn all_events_that_lacked_a_servers_key_are_asked_for_once_one_has_verified() {
    let mut story = Story::in_a_big_room();
    a_hundred_keyless_events(&mut story);
    let mut effects = std::iter::repeat_with(|| story.wait()).find(|it| !it.is_empty()).unwrap();

    while let Some(Effect::Ask(request)) = effects.pop() {
        let Question::Event(id, _) = request.question.clone() else { panic!("{request:?}") };
        let outcome = Outcome::Answered { size: 1, brought: vec![id.clone()] };
        effects.extend(story.step(Input::Ended(request, outcome)));
        effects.extend(story.step(Input::Met(id)));
    }

    assert_eq!(story.gaps.next_due(), None);
}

#[test]
fn a_keyless_event_that_is_no_longer_served_does_not_take_all_the_turns() {
    let mut story = Story::in_a_big_room();
    a_hundred_keyless_events(&mut story);

    let effects = story.frustrate(Duration::from_secs(30), || Outcome::Refused);

    let asked = effects.into_iter().filter_map(|effect| match effect {
        Effect::Ask(Request { question: Question::Event(id, _), .. }) => Some(id),
        _ => None,
    });
    assert!(std::collections::BTreeSet::from_iter(asked).len() > 3);
}

#[test]
fn a_parent_does_not_wait_for_a_backlog_while_other_parents_prove_keyless() {
    for (pause, is_sought) in [(0, true), (60, false)] {
        let mut story = Story::in_a_big_room();
        story.want("keyless", NeededAs::Parent, "child");
        story.frustrate(Duration::from_secs(1), keyless);
        story.step(Input::Met(event("keyless")));
        story.now += Duration::from_secs(pause);
        story.gaps.expect_lag(Some(story.now + Duration::from_mins(1)));

        story.want("parent", NeededAs::Parent, "another child");

        let effects = story.frustrate(Duration::from_secs(3), || Outcome::Unreachable);
        assert_eq!(!effects.is_empty(), is_sought);
    }
}
