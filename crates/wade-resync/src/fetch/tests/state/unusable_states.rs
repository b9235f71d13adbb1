//! A server whose states are false, or do not verify, keeps no other from being asked.

use super::*;

/// What is asked in ten minutes, or until `knower` is asked about the join's parent. That comes
/// after many other boundary events. All other requests take a while and end in `outcome`.
fn requests_with_a_late_parent(story: &mut Story, knower: &str, outcome: Outcome) -> Vec<Request> {
    for number in 0..58 {
        story.boundary_event(&number.to_string(), "origin");
    }
    let (end, mut asked) = (story.now + Duration::from_mins(10), Vec::new());
    let mut effects = story.wait();
    assert_eq!(story.boundary_event("parent", "origin"), []);
    while story.now < end {
        effects.retain(|effect| matches!(effect, Effect::Ask(_)));
        let Some(Effect::Ask(next)) = effects.pop() else {
            effects = story.wait();
            continue;
        };
        asked.push(next.clone());
        if next == request("parent", knower) {
            break;
        }
        story.now += Duration::from_secs(3);
        effects.extend(story.step(Input::Ended(next, outcome)));
    }
    asked
}

#[test]
fn a_late_parent_of_the_join_goes_before_other_events_and_to_the_resident() {
    for outcome in [Outcome::Unusable, Outcome::Denied] {
        let asked = requests_with_a_late_parent(&mut Story::just_joined(), "resident", outcome);
        assert_eq!(asked[1..], [request("parent", "resident")]);
    }
}

#[test]
fn once_a_first_state_is_unusable_the_witnesses_are_asked_for_the_one_at_the_join() {
    let names = Vec::from_iter((0..100).map(|number| format!("s{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let mut story = Story::joined_through(&["resident"], &names);
    story.sources.set_witnesses(["resident", "s50", "s70"].map(server).iter());

    let asked = requests_with_a_late_parent(&mut story, "s70", Outcome::Unusable);

    assert!(asked.len() <= 6, "{} whole states", asked.len());
}

#[test]
fn other_events_and_servers_still_get_turns_if_no_witness_has_a_usable_state_at_the_join() {
    let mut story = Story::just_joined();
    story.sources.set_witnesses(["resident", "a"].map(server).iter());

    let asked = requests_with_a_late_parent(&mut story, "nobody", Outcome::Unusable);

    let is_other = |it: &&Request| it.event != event("parent") && it.event != event("join");
    assert!((3..=6).contains(&asked.iter().filter(is_other).count()));
    assert!(["via", "b"].iter().all(|member| asked.contains(&request("parent", member))));
}

/// How long it takes until a request is `Supplied`, if under ten minutes. Both lanes run side by side.
/// `conduct` says how each request ends, and after how many seconds. All servers answer a roll call.
fn time_until_supplied(
    story: &mut Story,
    mut effects: Vec<Effect>,
    conduct: impl Fn(&Request) -> (Outcome, u64),
) -> Option<Duration> {
    let (began, mut ends) = (story.now, Vec::new());
    while story.now < began + Duration::from_mins(10) {
        for effect in effects {
            match effect {
                Effect::Ask(request) => match conduct(&request) {
                    (Outcome::Supplied, _) => return Some(story.now - began),
                    (outcome, seconds) => ends.push((
                        story.now + Duration::from_secs(seconds),
                        Input::Ended(request, outcome),
                    )),
                },
                Effect::Call(server) => {
                    ends.push((story.now, Input::Called { server, has_answered: true }))
                }
                Effect::Sound(..) | Effect::Cancel(_) | Effect::SetAside(_) => {}
            }
        }
        story.now += Duration::from_millis(100);
        let ended = ends.extract_if(.., |(end, _)| *end <= story.now).next();
        effects = story.step(ended.map_or(Input::Woke, |(_, input)| input));
    }
    None
}

#[test]
fn unusable_states_from_a_wade_server_do_not_keep_us_at_one_plain_witness() {
    for witnesses in [&["a"][..], &["a", "b"]] {
        for outcome in [Outcome::Failed, Outcome::TimedOut] {
            let mut story = Story::joined_through(&["resident"], &["a", "b", "wade"]);
            story
                .sources
                .set_witnesses(Vec::from_iter(witnesses.iter().map(|it| server(it))).iter());
            let effects = story.boundary_event("parent", "resident");

            let time = time_until_supplied(&mut story, effects, |it| match it.server.as_str() {
                "wade" => (Outcome::Unusable, 1),
                "a" => (outcome, it.timeout.as_secs()),
                "b" if it.event == event("parent") => (Outcome::Supplied, 0),
                _ => (Outcome::Failed, 0),
            });

            assert!(time.is_some(), "{witnesses:?} {outcome:?}");
        }
    }
}

/// The resident has died before telling anybody of our join or its parent. Their state can still be
/// worked out from that before an older event.
#[test]
fn a_lying_wade_server_does_not_keep_plain_ones_from_being_asked_about_other_events() {
    let mut story = Story::joined_through(&["resident"], &["a", "b", "wade"]);
    let effects = story.boundary_event("parent", "resident");
    story.boundary_event("older", "resident");

    let time = time_until_supplied(&mut story, effects, |it| match it.server.as_str() {
        "resident" => (Outcome::Failed, 1),
        _ if it.event != event("older") => (Outcome::Denied, 1),
        "wade" => (Outcome::Unusable, 1),
        _ => (Outcome::Supplied, 1),
    });

    assert!(time.is_some_and(|it| it.as_secs() < 60), "{time:?}");
}

/// How long the first state takes if only an older one is to be had, and only from the last server.
/// Those before it answer for that state with `others`.
fn time_to_an_older_state(others: Outcome) -> Option<Duration> {
    let mut story = Story::joined_through(&["resident"], &["a", "b", "c"]);
    let effects = story.boundary_event("parent", "resident");
    story.boundary_event("older", "resident");

    time_until_supplied(&mut story, effects, |it| match it.server.as_str() {
        _ if it.event != event("older") => (Outcome::Denied, 1),
        "c" => (Outcome::Supplied, 1),
        _ => (others, 1),
    })
}

#[test]
fn a_false_older_state_delays_the_first_state_hardly_more_than_a_denial() {
    let [after_denials, after_lies] = [Outcome::Denied, Outcome::Unusable]
        .map(|others| time_to_an_older_state(others).expect("the state comes"));

    assert!(
        after_lies < after_denials + Duration::from_mins(1),
        "{after_lies:?} against {after_denials:?}"
    );
}

#[test]
fn other_events_get_turns_while_many_servers_deny_the_state_at_the_join_and_its_parent() {
    let names = Vec::from_iter((0..200).map(|number| format!("s{number}")));
    let mut story =
        Story::joined_through(&["resident"], &Vec::from_iter(names.iter().map(|it| &**it)));
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::Failed));
    story.frustrate(DENYING * 2, Outcome::Denied);
    let effects = story.boundary_event("older", "resident");

    let time = time_until_supplied(&mut story, effects, |it| {
        (if it.event == event("older") { Outcome::Supplied } else { Outcome::Denied }, 1)
    });

    assert!(time.is_some_and(|it| it.as_secs() < 10), "{time:?}");
}

#[test]
#[should_panic(expected = "known issue: each liar about an older state adds two minutes")]
fn liars_about_an_older_state_do_not_delay_it_by_ten_minutes_if_the_one_at_the_join_is_unusable() {
    let members = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let is_in_time = |knower: &str| {
        let mut story = Story::joined_through(&["resident"], &members);
        let effects = story.boundary_event("parent", "resident");
        story.boundary_event("older", "resident");
        let conduct = |it: &Request| match *it == request("older", knower) {
            true => (Outcome::Supplied, 1),
            false => (Outcome::Unusable, 1),
        };
        time_until_supplied(&mut story, effects, conduct).is_some()
    };

    let in_time = members.map(is_in_time);

    assert!(in_time.contains(&true));
    assert!(
        !in_time.contains(&false),
        "known issue: each liar about an older state adds two minutes"
    );
}
