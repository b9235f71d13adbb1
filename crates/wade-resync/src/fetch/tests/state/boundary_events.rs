//! Who is asked for the state before a boundary event, and when that event is set aside.

use super::*;

#[test]
fn further_boundary_events_wait_for_the_first_state_and_then_go_a_few_at_a_time() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    for number in 0..10 {
        assert_eq!(story.boundary_event(&number.to_string(), "origin"), []);
    }
    story.now += PARENTS_MAY_COME;
    assert_eq!(story.step(Input::Woke), []);

    let effects = story.step(Input::Ended(request("parent", "resident"), Outcome::Supplied));
    assert_eq!(effects.len(), AT_ONCE);
}

/// Dead servers' events count only in the state at the join, so each other state is downloaded in vain.
#[test]
fn a_parent_of_the_join_that_comes_late_goes_before_the_other_boundary_events() {
    let mut story = Story::just_joined();
    (0..50).for_each(|number| drop(story.boundary_event(&format!("other{number}"), "origin")));
    let mut effects = story.wait();
    effects.extend(story.boundary_event("parent", "resident"));

    let mut downloads = 0;
    while let Some(effect) = effects.pop() {
        let Effect::Ask(request) = effect else { continue };
        if request.event == event("parent") {
            break;
        }
        downloads += 1;
        story.now += Duration::from_secs(3);
        effects.extend(story.step(Input::Ended(request, Outcome::Unusable)));
        if effects.is_empty() {
            effects = story.wait();
        }
    }

    assert!(downloads <= 1, "{downloads} downloads");
}

#[test]
fn a_boundary_event_whose_parents_arrive_is_no_longer_asked_about() {
    let mut story = Story::with_the_first_state();
    story.boundary_event("quick", "origin");
    story.step(Input::Closed(event("quick")));
    assert_eq!(story.searches.next_due(), None);

    story.boundary_event("slow", "origin");
    assert_eq!(story.wait(), [ask("slow", "resident")]);
    assert_eq!(story.step(Input::Closed(event("slow"))), [Effect::Cancel(event("slow"))]);
}

#[test]
fn a_witness_is_asked_about_its_own_boundary_event_once_the_others_have_denied_it() {
    let mut story = Story::with_the_first_state();
    story.sources.set_witnesses([server("origin")].iter());
    story.boundary_event("old", "origin");

    let effects = story.frustrate(DENYING, Outcome::Denied);

    let turn_of = |server| effects.iter().position(|effect| *effect == ask("old", server)).unwrap();
    assert!(["resident", "via", "a", "b"].iter().all(|other| turn_of(other) < turn_of("origin")));
}

#[test]
fn a_boundary_event_that_only_its_sender_knows_is_set_aside_without_asking_the_sender() {
    let mut story = Story::with_the_first_state();
    story.boundary_event("forged", "origin");
    let set_aside = Effect::SetAside(event("forged"));

    let early = story.frustrate(DENYING / 2, Outcome::Denied);
    let late = story.frustrate(DENYING, Outcome::Denied);

    assert!(!early.contains(&set_aside) && late.contains(&set_aside));
    assert!(!early.iter().chain(&late).any(|effect| *effect == ask("forged", "origin")));
}

#[test]
fn the_sender_of_an_event_that_our_state_allows_is_asked_once_all_others_have_denied_its_state() {
    let mut story = Story::with_the_first_state();
    story.boundary_event("cut-off", "origin");

    let effects = story.frustrate(DENYING / 2, Outcome::DeniedThoughAllowed);

    let turn_of = |server| effects.iter().position(|it| *it == ask("cut-off", server)).unwrap();
    assert!(["resident", "via", "a", "b"].iter().all(|other| turn_of(other) < turn_of("origin")));
}

#[test]
fn a_boundary_events_sender_is_believed_when_there_is_nobody_else() {
    let mut alone = Story::new(sources(&[], &["origin"]));
    alone.boundary_event("boundary", "origin");
    assert_eq!(alone.wait(), [ask("boundary", "origin")]);

    let mut among_the_dead = Story::new(sources(&[], &["dead", "origin"]));
    among_the_dead.boundary_event("boundary", "origin");
    let effects = among_the_dead.frustrate(DENYING, Outcome::Failed);
    assert_eq!(effects[0], ask("boundary", "dead"));
    assert!(effects.contains(&ask("boundary", "origin")));
}

#[test]
fn a_later_boundary_event_whose_state_never_verifies_is_set_aside_and_holds_up_nothing_else() {
    let mut story = Story::with_the_first_state();
    story.boundary_event("boundary", "origin");
    let effects = story.frustrate(2 * DENYING, Outcome::Unusable);
    assert!(effects.contains(&Effect::SetAside(event("boundary"))));
}

#[test]
fn a_later_boundary_event_is_set_aside_in_the_end_whatever_the_failures_are() {
    for outcome in [Outcome::Failed, Outcome::TimedOut] {
        let mut story = Story::with_the_first_state();
        story.boundary_event("boundary", "origin");
        let set_aside = Effect::SetAside(event("boundary"));
        assert!(!story.frustrate(Duration::from_mins(3), outcome).contains(&set_aside));
        assert!(story.frustrate(Duration::from_mins(3), outcome).contains(&set_aside));
    }
}

#[test]
fn a_state_that_never_verifies_is_sought_at_the_join_too_but_the_join_is_never_set_aside() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::Unusable));
    let effects = story.frustrate(Duration::from_hours(1), Outcome::Unusable);
    assert!(effects.contains(&ask("join", "via")));
    assert!(!effects.contains(&Effect::SetAside(event("join"))));
}

#[test]
fn after_a_day_a_state_is_asked_for_less_often_if_it_is_denied_but_not_in_an_outage() {
    for (outcome, slows) in [(Outcome::Denied, true), (Outcome::Failed, false)] {
        let mut story = Story::new(sources(&["resident"], &["a", "b", "origin"]));
        story.boundary_event("child", "origin");
        let requests_in = |hours| {
            let effects = story.frustrate(Duration::from_hours(hours), outcome);
            effects.iter().filter(|it| matches!(it, Effect::Ask(_))).count()
        };

        let [_, early, _, late] = [1, 1, 22, 1].map(requests_in);

        assert_eq!(late <= early / 2, slows, "{outcome:?}: {early}, then {late}");
    }
}

#[test]
fn newcomers_that_their_resident_denies_a_state_turn_to_different_witnesses_that_are_alive() {
    let moderators = ["dead", "a", "b", "c"];
    let mut asked = std::collections::BTreeSet::new();
    for _ in 0..200 {
        let mut story =
            Story::joined_through(&["resident"], &[&moderators[..], &["origin"]].concat());
        let witnesses = Vec::from_iter(["resident"].into_iter().chain(moderators).map(server));
        story.sources.set_witnesses(witnesses.iter());
        story.sources.draw_witnesses_by_lot(|it| it != "dead");
        story.boundary_event("parent", "resident");
        story.step(Input::Ended(request("parent", "resident"), Outcome::Supplied));
        story.boundary_event("beside", "origin");

        assert_eq!(story.wait(), [ask("beside", "resident")]);
        story.step(Input::Ended(request("beside", "resident"), Outcome::Denied));

        let [Effect::Ask(next)] = &story.wait()[..] else { panic!("nobody is asked") };
        asked.insert(next.server.clone());
    }
    assert_eq!(asked, ["a", "b", "c"].map(server).into());
}
