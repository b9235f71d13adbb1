//! The first state comes in time, though most of the servers never tell it.

use super::*;
use crate::fetch::state::sounding::TIME_TO_BEGIN;

#[test]
fn each_of_many_servers_is_asked_for_the_first_state_within_minutes_even_after_an_outage() {
    for (count, outage) in
        [(100, Duration::ZERO), (100, Duration::from_hours(1)), (2400, Duration::ZERO)]
    {
        let names = Vec::from_iter((0..count).map(|number| format!("s{number}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let mut story = Story::joined_through(&["resident"], &names);
        story.boundary_event("parent", "resident");
        story.step(Input::Ended(request("parent", "resident"), Outcome::Failed));
        story.frustrate(outage, Outcome::Failed);

        let effects = story.frustrate(Duration::from_mins(5), Outcome::Denied);

        let is_asked = |name| ["parent", "join"].iter().any(|it| effects.contains(&ask(it, name)));
        assert_eq!(names.iter().copied().find(|name| !is_asked(name)), None);
    }
}

/// What a server does when it is asked for the state, and whether it answers a roll call.
type Conduct = (Outcome, bool);
const SILENT: Conduct = (Outcome::TimedOut, false);

/// How long after `outage` one of `count` servers of a `kind` supplies the first state, if within
/// ten minutes. Only `knower` has it. The resident is silent, and the rest behave as `others` says.
fn time_to_first_state(
    (kind, count): (&str, usize),
    knower: usize,
    outage: Duration,
    others: impl Fn(usize) -> Conduct,
) -> Option<Duration> {
    let names = Vec::from_iter((0..count).map(|number| format!("{kind}{number}")));
    let mut story =
        Story::joined_through(&["resident"], &Vec::from_iter(names.iter().map(String::as_str)));
    let (connected, mut under_way) = (story.now + outage, Vec::new());
    let mut effects = story.boundary_event("parent", "resident");
    while story.now < connected + Duration::from_mins(10) {
        let conduct = |server: &ServerName| match server.as_str().strip_prefix(kind) {
            Some(number) if story.now >= connected => match number.parse().unwrap() {
                number if number == knower => (Outcome::Supplied, true),
                number => others(number),
            },
            _ => SILENT,
        };
        for effect in effects {
            let (is_silent, timeout, end) = match effect {
                Effect::Ask(request) => match conduct(&request.server).0 {
                    Outcome::Supplied => return Some(story.now - connected),
                    it => (it == Outcome::TimedOut, request.timeout, Input::Ended(request, it)),
                },
                Effect::Call(server) => {
                    let has_answered = conduct(&server).1;
                    (!has_answered, TIME_TO_ANSWER, Input::Called { server, has_answered })
                }
                Effect::Sound(server, event) => {
                    let outcome = conduct(&server).0;
                    let end =
                        Input::Sounded { server, event, has_begun: outcome == Outcome::Supplied };
                    (outcome == Outcome::TimedOut, TIME_TO_BEGIN, end)
                }
                Effect::Cancel(_) | Effect::SetAside(_) => continue,
            };
            under_way.push((story.now + timeout * u32::from(is_silent), end));
        }
        story.now += Duration::from_millis(250);
        let ended = Vec::from_iter(under_way.extract_if(.., |(due, _)| *due <= story.now));
        let inputs = ended.into_iter().map(|(_, end)| end).chain([Input::Woke]);
        effects = inputs.flat_map(|input| story.step(input)).collect();
    }
    None
}

#[test]
fn the_one_server_that_is_not_silent_is_asked_for_the_first_state_within_ten_minutes() {
    let among_a_hundred = (0..100).map(|knower| (("s", 100), knower));
    let among_thousands = ["s", "wade"].map(|kind| [0, 5, 999].map(|it| ((kind, 2400), it)));
    for (servers, knower) in among_a_hundred.chain(among_thousands.concat()) {
        let time = time_to_first_state(servers, knower, Duration::ZERO, |_| SILENT);
        assert!(time.is_some(), "{knower} of {servers:?}");
    }
}

#[test]
fn the_one_helpful_server_is_asked_in_time_after_an_outage_and_among_servers_that_deny_the_state() {
    let others = |number| if number % 20 == 1 { (Outcome::Denied, true) } else { SILENT };
    for minutes in [0, 3, 7, 20, 22, 24, 26, 28] {
        let time = time_to_first_state(("s", 2400), 0, Duration::from_mins(minutes), others);
        assert!(time.is_some(), "after {minutes} minutes");
    }
}

#[test]
fn a_server_that_misses_the_roll_call_is_still_asked_for_the_state() {
    let mut story = Story::joined_through(&["resident"], &[]);
    let mut effects = story.boundary_event("parent", "resident");
    for _ in 0..2 {
        let [Effect::Ask(request)] = &effects[..] else { panic!("{effects:?}") };
        for call in story.step(Input::Ended(request.clone(), Outcome::TimedOut)) {
            let Effect::Call(server) = call else { panic!("{call:?}") };
            story.step(Input::Called { server, has_answered: false });
        }
        effects = story.wait();
    }
    let timeout = 3 * FIRST_TIMEOUT;
    assert_eq!(effects, [Effect::Ask(Request { timeout, ..request("parent", "resident") })]);
}

/// Whether each of six servers is asked for the state within a day, though only the resident ever
/// answers a roll call. Its own requests end in `outcome`.
fn are_the_absent_asked(outcome: Outcome) -> bool {
    let mut unasked = vec!["a", "b", "c", "x", "y", "z"];
    let mut story = Story::joined_through(&["resident"], &unasked);
    let mut effects = story.boundary_event("parent", "resident");
    let end = story.now + Duration::from_hours(24);
    while story.now < end && !unasked.is_empty() {
        let input = match effects.pop() {
            Some(Effect::Ask(request)) if request.server == "resident" => {
                story.now += request.timeout * u32::from(outcome == Outcome::TimedOut);
                Input::Ended(request, outcome)
            }
            Some(Effect::Ask(request)) => {
                unasked.retain(|name| request.server != *name);
                story.now += request.timeout;
                Input::Ended(request, Outcome::TimedOut)
            }
            Some(Effect::Call(server)) => {
                Input::Called { has_answered: server == "resident", server }
            }
            Some(_) => continue,
            None => {
                effects = story.wait();
                continue;
            }
        };
        effects.extend(story.step(input));
    }
    unasked.is_empty()
}

#[test]
fn a_server_that_misses_the_roll_call_is_asked_while_a_present_one_denies_the_state_or_stalls() {
    assert_eq!([Outcome::Denied, Outcome::TimedOut].map(are_the_absent_asked), [true; 2]);
}

#[test]
fn a_server_that_the_user_named_is_called_before_the_names_that_the_resident_lists() {
    let names = Vec::from_iter((0..50_000).map(|number| format!("s{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let mut story = Story::joined_through(&["resident", "honest"], &names);
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::TimedOut));
    story.wait();

    let calls = story.step(Input::Ended(request("parent", "honest"), Outcome::TimedOut));

    assert!(calls.contains(&Effect::Call(server("honest"))));
}

/// Nothing tells such a server from a Synapse that is building its answer.
#[test]
fn servers_that_are_up_and_never_tell_the_state_do_not_delay_it_by_ten_minutes() {
    let stalls = |_| (Outcome::TimedOut, true);
    let is_in_time = |it| time_to_first_state(("s", 100), it, Duration::ZERO, stalls).is_some();
    assert!((0..100).all(is_in_time));
}

#[test]
fn the_only_wade_server_among_thousands_is_not_asked_in_place_of_each() {
    let names = Vec::from_iter((0..2400).map(|number| format!("s{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str).chain(["wade"]));
    let mut story = Story::joined_through(&["resident"], &names);
    // The resident is slowly answering, and the other newcomer has no full state either.
    story.boundary_event("parent", "resident");

    let effects = story.frustrate(Duration::from_mins(2), Outcome::Denied);

    let asked = effects.iter().filter(|&effect| *effect == ask("parent", "wade")).count();
    assert!((20..60).contains(&asked), "{asked}");
}

#[test]
fn a_resident_that_has_failed_once_is_not_waited_for_again_at_every_boundary_event() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    story.boundary_event("other", "origin");
    story.now += PARENTS_MAY_COME;

    let effects = story.step(Input::Ended(request("parent", "resident"), Outcome::Failed));

    assert_eq!(effects, [ask("other", "via")]);
}

#[test]
fn a_thousand_stalling_servers_do_not_delay_the_first_state_by_ten_minutes() {
    let stalls = |_| (Outcome::TimedOut, true);
    let is_in_time = |it| time_to_first_state(("s", 1000), it, Duration::ZERO, stalls).is_some();
    let are_all = (0..1000).all(is_in_time);
    assert!(are_all, "hundreds of stalling servers keep a room partial");
}
