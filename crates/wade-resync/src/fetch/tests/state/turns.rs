//! Whatever the other servers do, the one that knows a first state is asked for that very state.

use super::*;

/// A server's name, how its requests end, and whether it answers a roll call.
type Conduct<'a> = (&'a str, Outcome, bool);

/// The last of `servers` knows the state before `known`, and no other. The join went through the first
/// two, and the room has `others` boundary events beside the join's parent. Says whether that server
/// is asked for it within a day.
fn is_found(servers: &[Conduct], witnesses: &[&str], known: &str, others: usize) -> bool {
    let names = Vec::from_iter(servers.iter().map(|it| it.0));
    let conduct = |name: &ServerName| servers.iter().find(|it| name == it.0).unwrap();
    let mut story = Story::joined_through(&names[..2], &names[2..]);
    story.sources.set_witnesses(Vec::from_iter(witnesses.iter().copied().map(server)).iter());
    let mut effects = story.boundary_event("parent", names[0]);
    for number in 0..others {
        effects.extend(story.boundary_event(&format!("other{number}"), names[0]));
    }
    let (end, mut ends) = (story.now + Duration::from_hours(24), Vec::new());
    while story.now < end {
        for effect in effects {
            let (is_silent, timeout, input) = match effect {
                Effect::Ask(it)
                    if it.server == names[names.len() - 1] && it.event == event(known) =>
                {
                    return true;
                }
                Effect::Ask(request) => {
                    let outcome = conduct(&request.server).1;
                    (outcome == Outcome::TimedOut, request.timeout, Input::Ended(request, outcome))
                }
                Effect::Call(server) => {
                    let has_answered = conduct(&server).2;
                    (!has_answered, TIME_TO_ANSWER, Input::Called { server, has_answered })
                }
                Effect::Sound(..) | Effect::Cancel(_) | Effect::SetAside(_) => continue,
            };
            ends.push((
                story.now + if is_silent { timeout } else { Duration::from_secs(1) },
                input,
            ));
        }
        let next = ends.iter().map(|(end, _)| *end).chain(story.searches.next_due()).min();
        story.now = story.now.max(next.expect("it has given up"));
        let ended = ends.extract_if(.., |(end, _)| *end <= story.now).next();
        effects = story.step(ended.map_or(Input::Woke, |(_, input)| input));
    }
    false
}

#[test]
fn other_searches_do_not_take_all_the_turns_of_a_server_that_misses_the_roll_call() {
    let servers = [("stalls", Outcome::TimedOut, true), ("knows", Outcome::Denied, false)];
    for (known, others) in
        ["parent", "join"].into_iter().flat_map(|it| (0..6).map(move |n| (it, n)))
    {
        assert!(is_found(&servers, &[], known, others), "{known} among {others}");
    }
}

#[test]
fn a_liar_that_is_always_present_does_not_keep_us_at_one_silent_witness() {
    let servers = [
        ("resident", Outcome::TimedOut, false),
        ("via", Outcome::TimedOut, false),
        ("liar", Outcome::Unusable, true),
        ("slow", Outcome::Denied, false),
    ];
    for (known, others) in [("parent", 0), ("parent", 1), ("join", 0), ("join", 1)] {
        assert!(is_found(&servers, &["resident", "via"], known, others), "{known} among {others}");
    }
}

#[test]
fn searches_that_go_round_together_each_ask_every_server() {
    let names = Vec::from_iter((10..40).map(|number| format!("s{number}")));
    for (knower, others) in (2..30).flat_map(|knower| (0..3).map(move |others| (knower, others))) {
        let mut servers = Vec::from_iter(names.iter().map(|it| (&**it, Outcome::Denied, true)));
        servers.swap(knower, 29);
        assert!(is_found(&servers, &[], "parent", others), "{knower} among {others}");
    }
}

#[test]
fn the_same_event_does_not_go_first_after_each_wasted_download() {
    let servers = ["a", "b", "c", "d"].map(|name| (name, Outcome::Unusable, true));
    assert!(is_found(&servers, &[], "other4", 5));
}

#[test]
fn after_an_unusable_state_a_witness_goes_before_the_others_that_are_present() {
    let mut story = Story::joined_through(&["resident"], &["a", "b", "liar", "other", "witness"]);
    story.sources.set_witnesses(["resident", "witness"].map(server).iter());
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::TimedOut));
    story.wait();
    story.step(Input::Ended(request("parent", "a"), Outcome::TimedOut));
    for name in ["liar", "other", "witness"] {
        story.step(Input::Called { server: server(name), has_answered: true });
    }

    for name in ["liar", "witness", "other"] {
        let expected = Request { timeout: 3 * FIRST_TIMEOUT, ..request("parent", name) };
        assert_eq!(story.wait(), [Effect::Ask(expected.clone())]);
        story.step(Input::Ended(expected, Outcome::Unusable));
    }
}
