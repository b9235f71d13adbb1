//! Nothing that needs the state at our join delays learning it (ruling 33).

use super::*;

/// The join has two parents, of which `late` has yet to turn up. The other has its state.
fn with_one_parent_known(resident: &str, others: usize) -> (Story, Vec<Effect>) {
    let mut story = Story::joined_on(&["first", "late"], &[resident], &["a"]);
    assert_eq!(story.boundary_event("first", resident), [ask("first", resident)]);
    for number in 0..others {
        story.boundary_event(&format!("other{number}"), "origin");
    }
    story.now += 2 * PARENTS_MAY_COME;
    let effects = story.step(Input::Ended(request("first", resident), Outcome::Supplied));
    (story, effects)
}

#[test]
fn all_parents_of_the_join_go_before_older_searches() {
    for resident in ["wade", "plain"] {
        let mut story = Story::joined_on(&["first", "second"], &[resident], &[]);
        story.boundary_event("other", "origin");
        story.boundary_event("first", resident);
        story.now += 2 * PARENTS_MAY_COME;
        story.boundary_event("second", resident);

        let mut supply = |it| story.step(Input::Ended(request(it, resident), Outcome::Supplied));

        assert_eq!(supply("first"), [ask("second", resident)]);
        assert_eq!(supply("second"), [ask("other", resident)]);
    }
}

#[test]
fn a_late_parent_of_the_join_does_not_wait_for_requests_about_other_events() {
    for resident in ["wade", "plain"] {
        let (mut story, others) = with_one_parent_known(resident, 10);
        assert!(!others.is_empty());

        assert_eq!(story.boundary_event("late", resident), [ask("late", resident)]);
    }
}

#[test]
fn other_events_are_asked_about_once_a_parents_state_has_been_denied() {
    let (mut story, _) = with_one_parent_known("wade", 0);
    story.boundary_event("late", "wade");
    assert_eq!(story.boundary_event("other", "origin"), []);

    let effects = story.step(Input::Ended(request("late", "wade"), Outcome::Denied));

    assert_eq!(effects, [ask("other", "wade")]);
}

#[test]
fn a_state_that_is_unusable_before_the_one_at_the_join_is_known_counts_against_nobody() {
    let (mut story, _) = with_one_parent_known("wade", 1);
    story.step(Input::Ended(request("other0", "wade"), Outcome::Unusable));

    let effects = story.frustrate(JOIN_PARENTS_MAY_COME / 2, Outcome::Unusable);

    assert!(effects.iter().all(|effect| *effect == ask("other0", "wade")), "{effects:?}");
    assert_eq!(story.sources.favourites(), [server("wade")]);
}

#[test]
fn the_joins_parents_are_asked_about_apart_from_the_others_and_those_oldest_first() {
    let mut story = Story::joined_on(&["one", "two"], &["wade"], &[]);
    for name in ["z", "one", "a", "two", "m"] {
        story.boundary_event(name, "origin");
    }

    assert_eq!(story.searches.companions_of(&event("one")), [event("two")]);
    assert_eq!(story.searches.companions_of(&event("m")), ["z", "a"].map(event));
}
