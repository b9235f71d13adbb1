//! Whom a room asks for the states that it lacks, and in which order.

mod boundary_events;
mod join_parents;
mod old_parents;
mod silent_servers;
mod turns;
mod unusable_states;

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
        Self::joined_on(&["parent"], via, others)
    }

    fn joined_on(parents: &[&str], via: &[&str], others: &[&str]) -> Self {
        let mut story = Self::new(sources(via, others));
        let (join, resident) = (event("join"), server(via[0]));
        let resync = Resync {
            join,
            join_parents: parents.iter().copied().map(event).collect(),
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
fn no_other_state_is_downloaded_first_because_the_joins_parent_is_late() {
    let mut story = Story::joined_through(&["wade"], &[]);
    story.boundary_event("beside", "wade");
    story.now += 2 * PARENTS_MAY_COME;
    assert_eq!(story.step(Input::Woke), []);
    assert_eq!(story.boundary_event("parent", "wade"), [ask("parent", "wade")]);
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
