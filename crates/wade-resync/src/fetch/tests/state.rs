mod turns;

use std::time::{Duration, Instant};

use ruma::ServerName;
use wade_rooms::Resync;

use super::{Sources, event, server, sources};
use crate::fetch::state::{roll_call::TIME_TO_ANSWER, search::*, *};

struct Story {
    searches: StateSearches,
    sources: Sources,
    now: Instant,
}

impl Story {
    fn new(sources: Sources) -> Self {
        Self {
            searches: StateSearches::new(|server| server.as_str().starts_with("wade")),
            sources,
            now: Instant::now(),
        }
    }

    fn just_joined() -> Self {
        Self::joined_through(&["resident", "via"], &["a", "b", "origin"])
    }

    fn joined_through(via: &[&str], others: &[&str]) -> Self {
        let mut story = Self::new(sources(via, others));
        let (join, resident) = (event("join"), server(via[0]));
        let resync = Resync {
            join,
            join_parents: vec![event("parent")],
            resident,
            has_only_settings: false,
            unverified: imbl::OrdSet::new(),
        };
        assert_eq!(story.step(Input::Resyncing(Some(resync))), []);
        story
    }

    fn with_the_first_state() -> Self {
        let mut story = Self::just_joined();
        story.boundary_event("parent", "resident");
        story.step(Input::Ended(request("parent", "resident"), Outcome::Supplied));
        story
    }

    fn step(&mut self, input: Input) -> Vec<Effect> {
        self.searches.step(self.now, input, &mut self.sources)
    }

    fn boundary_event(&mut self, name: &str, origin: &str) -> Vec<Effect> {
        self.step(Input::Needed { event: event(name), origin: server(origin) })
    }

    /// Waits until the machine does something.
    fn wait(&mut self) -> Vec<Effect> {
        loop {
            self.now = self.now.max(self.searches.next_due().expect("it has given up"));
            let effects = self.step(Input::Woke);
            if !effects.is_empty() {
                return effects;
            }
        }
    }

    /// Ends every request in `outcome` for this long, and gives all that the machine did.
    fn frustrate(&mut self, time: Duration, outcome: Outcome) -> Vec<Effect> {
        let (end, mut done) = (self.now + time, Vec::new());
        while self.now < end {
            let mut effects = self.wait();
            while let Some(effect) = effects.pop() {
                if let Effect::Ask(request) = &effect {
                    effects.extend(self.step(Input::Ended(request.clone(), outcome)));
                }
                done.push(effect);
            }
        }
        done
    }
}

fn request(name: &str, of: &str) -> Request {
    let lane = if of.starts_with("wade") { Lane::Wade } else { Lane::Plain };
    Request { event: event(name), server: server(of), lane, timeout: FIRST_TIMEOUT }
}

fn ask(name: &str, of: &str) -> Effect {
    Effect::Ask(request(name, of))
}

#[test]
fn a_resync_is_one_question_to_the_resident_about_the_joins_parent() {
    let mut story = Story::just_joined();
    assert_eq!(story.boundary_event("parent", "resident"), [ask("parent", "resident")]);
    assert_eq!(story.step(Input::Ended(request("parent", "resident"), Outcome::Supplied)), []);
    assert_eq!(story.searches.next_due(), None);
}

#[test]
fn a_resync_goes_round_every_server_and_never_gives_up() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::Failed));

    let effects = story.frustrate(Duration::from_hours(24), Outcome::Failed);

    assert_eq!(effects[0], ask("parent", "via"));
    let lately = &effects[effects.len() - 10..];
    for server in ["resident", "via", "a", "b", "origin"] {
        assert!(lately.contains(&ask("parent", server)), "{server} is no longer asked");
    }
    assert!(!effects.contains(&Effect::SetAside(event("parent"))));
    assert!(story.searches.next_due().unwrap() <= story.now + LONGEST_PAUSE);
}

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
#[should_panic(expected = "known issue: servers that stall are waited for one after another")]
fn servers_that_are_up_and_never_tell_the_state_do_not_delay_it_by_ten_minutes() {
    let stalls = |_| (Outcome::TimedOut, true);
    let is_in_time = |it| time_to_first_state(("s", 100), it, Duration::ZERO, stalls).is_some();
    assert!(
        (0..100).all(is_in_time),
        "known issue: servers that stall are waited for one after another"
    );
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
                Effect::Cancel(_) | Effect::SetAside(_) => {}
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
#[should_panic(expected = "known issue: each liar delays an older state by two minutes")]
fn a_false_older_state_delays_the_first_state_hardly_more_than_a_denial() {
    let [after_denials, after_lies] = [Outcome::Denied, Outcome::Unusable]
        .map(|others| time_to_an_older_state(others).expect("the state comes"));

    assert!(
        after_lies < after_denials + Duration::from_mins(1),
        "known issue: each liar delays an older state by two minutes"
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
fn a_server_that_runs_out_of_time_makes_us_give_the_next_one_longer() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::TimedOut));

    let timeout = 2 * FIRST_TIMEOUT;
    assert_eq!(story.wait(), [Effect::Ask(Request { timeout, ..request("parent", "via") })]);
}

#[test]
fn when_the_joins_parent_never_comes_the_join_itself_is_asked_about() {
    let mut story = Story::just_joined();
    let began = story.now;
    assert_eq!(story.wait(), [ask("join", "resident")]);
    assert_eq!(story.now - began, JOIN_PARENTS_MAY_COME);
}

#[test]
fn when_nobody_knows_the_state_at_the_joins_parent_the_join_itself_is_asked_about() {
    let mut story = Story::just_joined();
    story.boundary_event("parent", "resident");
    story.step(Input::Ended(request("parent", "resident"), Outcome::Denied));
    assert!(story.frustrate(2 * DENYING, Outcome::Denied).contains(&ask("join", "resident")));
}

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
fn a_resident_that_first_gave_us_parents_is_still_the_first_to_be_asked_for_the_state() {
    let mut story = Story::just_joined();
    assert_eq!(story.boundary_event("parent", "resident"), [ask("parent", "resident")]);

    story.step(Input::Ended(request("parent", "resident"), Outcome::GaveParents));

    assert_eq!(story.wait(), [ask("parent", "resident")]);
}

#[test]
fn every_wade_server_is_asked_before_any_plain_one_and_again_while_a_plain_one_is_answering() {
    let mut story = Story::joined_through(&["wade1", "via"], &["a", "wade2"]);
    let (began, mut effects) = (story.now, story.boundary_event("parent", "wade1"));
    let mut asked = Vec::new();
    let mut fail = |story: &mut Story, effects: Vec<Effect>| {
        let [Effect::Ask(request)] = &effects[..] else { panic!("{effects:?}") };
        asked.push(request.server.clone());
        assert_eq!(story.step(Input::Ended(request.clone(), Outcome::Failed)), []);
        story.wait()
    };
    while effects != [ask("parent", "via")] {
        effects = fail(&mut story, effects);
    }
    assert!(story.now >= began + HEAD_START_FOR_THE_FIRST_STATE);

    effects = story.wait();
    for _ in 0..100 {
        let failed_at = story.now;
        effects = fail(&mut story, effects);
        assert!(story.now <= failed_at + LONGEST_PAUSE_DURING_A_RESYNC);
    }

    let [Effect::Ask(request)] = &effects[..] else { panic!("{effects:?}") };
    let ending = story.step(Input::Ended(request.clone(), Outcome::Supplied));
    assert_eq!(ending, [Effect::Cancel(event("parent"))]);
    assert_eq!(asked[..3], ["wade1", "wade2", "wade1"].map(server));
}

#[test]
fn a_wade_server_that_is_slowly_answering_is_not_joined_by_a_plain_one() {
    let mut story = Story::joined_through(&["wade1"], &["a"]);
    assert_eq!(story.boundary_event("parent", "wade1"), [ask("parent", "wade1")]);
    story.boundary_event("other", "origin");

    story.now += Duration::from_mins(5);

    assert_eq!(story.step(Input::Woke), []);
    let effects = story.step(Input::Ended(request("parent", "wade1"), Outcome::Supplied));
    assert_eq!(effects, [ask("other", "wade1")]);
}

#[test]
fn a_plain_resident_is_asked_first_and_a_wade_server_too_if_it_takes_long() {
    let mut story = Story::joined_through(&["resident"], &["wade1"]);
    let began = story.now;
    assert_eq!(story.boundary_event("parent", "resident"), [ask("parent", "resident")]);

    assert_eq!(story.wait(), [ask("parent", "wade1")]);
    assert_eq!(story.now - began, HEAD_START_FOR_THE_FIRST_STATE);
}

#[test]
fn a_plain_server_is_asked_about_an_event_that_every_wade_server_has_denied() {
    let mut story = Story::new(sources(&[], &["a", "wade1", "origin"]));
    assert_eq!(story.boundary_event("old", "origin"), [ask("old", "wade1")]);
    story.step(Input::Ended(request("old", "wade1"), Outcome::Denied));

    assert!(story.frustrate(2 * PARENTS_MAY_COME, Outcome::Denied).contains(&ask("old", "a")));
}

#[test]
fn across_a_gap_no_member_is_asked_before_every_witness_has_been() {
    let mut story = Story::new(sources(&[], &["a", "wade1", "origin", "moderator", "wade2"]));
    story.sources.set_witnesses([server("moderator"), server("wade2")].iter());

    assert_eq!(story.boundary_event("across", "origin"), [ask("across", "wade2")]);
    assert_eq!(story.step(Input::Ended(request("across", "wade2"), Outcome::Denied)), []);
    assert_eq!(story.wait(), [ask("across", "moderator")]);
    assert_eq!(story.step(Input::Ended(request("across", "moderator"), Outcome::Denied)), []);

    let later = story.frustrate(Duration::from_secs(10), Outcome::Denied);
    assert!(later.contains(&ask("across", "wade1")) && later.contains(&ask("across", "a")));
}
