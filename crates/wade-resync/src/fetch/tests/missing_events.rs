mod keyless;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use wade_rooms::{MissingEvent, NeededAs};

use super::{Sources, event, server, sources};
use crate::{
    fetch::missing_events::{search::*, *},
    peer_client::{Copies, Question},
};

struct Story {
    gaps: Gaps,
    sources: Sources,
    now: Instant,
}

impl Story {
    fn new(sources: Sources) -> Self {
        Self { gaps: Gaps::new(), sources, now: Instant::now() }
    }

    fn in_a_big_room() -> Self {
        Self::new(sources(&["resident"], &["a", "b", "origin"]))
    }

    fn step(&mut self, input: Input) -> Vec<Effect> {
        self.gaps.step(self.now, input, &mut self.sources)
    }

    fn want(&mut self, wanted: &str, need: NeededAs, by: &str) -> Vec<Effect> {
        self.want_for(wanted, need, by, "origin")
    }

    fn want_for(&mut self, wanted: &str, need: NeededAs, by: &str, author: &str) -> Vec<Effect> {
        let (origin, author) = (server("origin"), server(author));
        let want =
            MissingEvent { needed_as: need, cited_by: event(by), depth: 100, origin, author };
        self.step(Input::Wanted(event(wanted), want))
    }

    /// Lets time pass until the machine has something to do.
    fn wait(&mut self) -> Vec<Effect> {
        self.now = self.now.max(self.gaps.next_due().expect("it has given up"));
        self.step(Input::Woke)
    }

    /// Answers `request`, and has the room take the answer.
    fn bring(&mut self, request: Request, names: &[&str]) {
        let brought = Vec::from_iter(names.iter().copied().map(event));
        let outcome = Outcome::Answered { size: names.len(), brought: brought.clone() };
        assert_eq!(self.step(Input::Ended(request, outcome)), []);
        brought.into_iter().for_each(|event| assert_eq!(self.step(Input::Met(event)), []));
    }

    /// Ends every request in `outcome` for this long, and gives all that the machine did.
    fn frustrate(&mut self, time: Duration, outcome: fn() -> Outcome) -> Vec<Effect> {
        let (end, mut done) = (self.now + time, Vec::new());
        while self.now < end {
            let mut effects = self.wait();
            while let Some(effect) = effects.pop() {
                if let Effect::Ask(request) = &effect {
                    effects.extend(self.step(Input::Ended(request.clone(), outcome())));
                }
                done.push(effect);
            }
        }
        done
    }
}

#[track_caller]
fn only_request(effects: Vec<Effect>) -> Request {
    match <[_; 1]>::try_from(effects) {
        Ok([Effect::Ask(request)]) => request,
        other => panic!("expected one request: {other:?}"),
    }
}

fn one(name: &str) -> Question {
    Question::Event(event(name), Copies::Intact)
}

#[test]
fn a_parent_that_was_merely_overtaken_is_never_asked_for() {
    let mut story = Story::in_a_big_room();
    assert_eq!(story.want("parent", NeededAs::Parent, "child"), []);
    assert_eq!(story.gaps.next_due(), Some(story.now + OVERTAKING));

    story.step(Input::Met(event("parent")));
    assert_eq!(story.gaps.next_due(), None);
}

#[test]
fn a_short_gap_costs_one_request_for_all_parents_and_is_then_walked() {
    let mut story = Story::in_a_big_room();
    story.want("father", NeededAs::Parent, "child");
    story.want("mother", NeededAs::Parent, "child");

    let gap = only_request(story.wait());
    assert_eq!(gap.server, "origin");
    assert_eq!(gap.question, Question::Gap { before: event("child"), limit: FIRST_PAGE });
    story.bring(gap, &["father", "mother"]);

    let walk = only_request(story.want("grandfather", NeededAs::Parent, "father"));
    assert_eq!(walk.question, one("grandfather"));
}

#[test]
fn a_long_gap_is_fetched_page_by_page_without_waiting() {
    let mut story = Story::in_a_big_room();
    story.want("99", NeededAs::Parent, "100");
    let first = only_request(story.wait());
    story.bring(first, &["90", "91", "92", "93", "94", "95", "96", "97", "98", "99"]);

    let second = only_request(story.want("89", NeededAs::Parent, "90"));
    assert!(matches!(second.question, Question::Gap { before, .. } if before == "$90"));
}

#[test]
fn a_server_that_gave_a_short_page_is_not_asked_for_another() {
    let mut story = Story::in_a_big_room();
    story.want("100", NeededAs::Parent, "101");
    let gap = only_request(story.wait());
    story.bring(gap, &["100"]);

    for number in (0..100).rev() {
        let (wanted, by) = (number.to_string(), (number + 1).to_string());
        let request = only_request(story.want(&wanted, NeededAs::Parent, &by));
        assert_eq!(request.question, one(&wanted));
        story.bring(request, &[&wanted]);
    }
}

#[test]
fn the_parents_of_our_join_are_asked_for_singly_and_at_once() {
    let mut story = Story::in_a_big_room();
    story.step(Input::Joined(event("join")));
    assert_eq!(
        only_request(story.want("parent", NeededAs::Parent, "join")).question,
        one("parent")
    );
}

#[test]
fn an_auth_chain_that_keeps_going_is_asked_for_whole() {
    let mut story = Story::in_a_big_room();
    for (wanted, by) in [("3", "message"), ("2", "3"), ("1", "2")] {
        let request = only_request(story.want(wanted, NeededAs::Auth, by));
        assert_eq!(request.question, one(wanted));
        story.bring(request, &[wanted]);
    }
    let request = only_request(story.want("0", NeededAs::Auth, "1"));
    assert_eq!(request.question, Question::AuthChain(event("1")));
}

#[test]
fn a_silent_origin_costs_a_moment_and_a_dead_one_nothing() {
    let mut story = Story::in_a_big_room();
    let began = story.now;
    let _unanswered = only_request(story.want("member", NeededAs::Auth, "message"));
    assert_eq!(only_request(story.wait()).server, "resident");
    assert_eq!(story.now - began, HEDGE);

    let refused = only_request(story.want("other member", NeededAs::Auth, "other message"));
    let next = only_request(story.step(Input::Ended(refused, Outcome::Unreachable)));
    assert_eq!(next.server, "resident");
}

#[test]
fn a_copy_without_its_content_will_do_only_once_others_have_been_asked() {
    let mut story = Story::in_a_big_room();
    let mut request = only_request(story.want("member", NeededAs::Auth, "message"));
    for asked in ["origin", "resident", "a"] {
        assert_eq!((request.server.as_str(), &request.question), (asked, &one("member")));
        let useless = Outcome::Answered { size: 1, brought: Vec::new() };
        let effects = story.step(Input::Ended(request, useless));
        request = only_request(if effects.is_empty() { story.wait() } else { effects });
    }
    assert_eq!(request.question, Question::Event(event("member"), Copies::Any));
}

#[test]
fn a_day_of_silence_neither_ends_the_search_nor_skips_the_gap() {
    let mut story = Story::in_a_big_room();
    story.want("parent", NeededAs::Parent, "child");

    let day = Duration::from_hours(24);
    let effects = story.frustrate(day, || Outcome::Unreachable);

    assert!(effects.iter().all(|effect| matches!(effect, Effect::Ask(_))));
    assert!(effects.len() < day.div_duration_f64(LONGEST_PAUSE) as usize + 50);
    assert!(story.gaps.next_due().unwrap() <= story.now + LONGEST_PAUSE);
}

#[test]
fn a_child_whose_parent_everyone_denies_is_stranded_after_a_while() {
    let mut story = Story::in_a_big_room();
    story.want("parent", NeededAs::Parent, "child");
    let stranded = Effect::Stranded { event: event("child"), origin: server("origin") };

    assert!(!story.frustrate(STRANDING / 2, || Outcome::Refused).contains(&stranded));
    assert!(story.frustrate(STRANDING, || Outcome::Refused).contains(&stranded));
}

#[test]
fn many_searches_at_once_turn_to_the_same_few_strangers() {
    let members = Vec::from_iter((0..300).map(|n| format!("server{n}")));
    let mut story = Story::new(sources(&[], &Vec::from_iter(members.iter().map(String::as_str))));
    for n in 0..20 {
        story.want(&format!("parent{n}"), NeededAs::Parent, &format!("child{n}"));
    }

    let done = story.frustrate(Duration::from_secs(3), || Outcome::Refused);

    let asked = done.iter().filter_map(|it| if let Effect::Ask(it) = it { Some(it) } else { None });
    let servers = std::collections::HashSet::<_>::from_iter(asked.map(|it| &it.server));
    assert!(
        done.len() > 3 * servers.len(),
        "{} requests went to {} servers",
        done.len(),
        servers.len()
    );
}

#[test]
fn a_flood_of_wants_is_let_through_to_one_server_a_few_at_a_time() {
    let mut story = Story::new(sources(&[], &["origin"]));
    let flood = (0..1000).flat_map(|n| story.want(&n.to_string(), NeededAs::Auth, "message"));
    let mut in_flight = Vec::from_iter(flood);

    let mut answered = 0;
    while let Some(Effect::Ask(request)) = in_flight.pop() {
        assert!(in_flight.len() < MAX_PER_SERVER);
        let Question::Event(id, _) = request.question.clone() else { panic!("{request:?}") };
        let outcome = Outcome::Answered { size: 1, brought: vec![id] };
        in_flight.extend(story.step(Input::Ended(request, outcome)));
        answered += 1;
    }
    assert_eq!(answered, 1000);
}

/// The origin's places are all taken, as many searches wait for one, and the "last" is behind them.
/// Ends each request with the events that `brings` says for its number, and gives what the machine did.
fn crowded(brings: fn(usize) -> Range<usize>) -> (Story, Vec<Effect>) {
    let mut story = Story::new(sources(&[], &["origin"]));
    let want = |n: usize| story.want(&n.to_string(), NeededAs::Auth, "message");
    let in_flight = Vec::from_iter((0..2 * MAX_PER_SERVER).flat_map(want));
    assert_eq!(story.want("last", NeededAs::Auth, "message"), []);

    let mut done = Vec::new();
    for (number, effect) in in_flight.into_iter().enumerate() {
        let brought = Vec::from_iter(brings(number).chain([number]).map(|n| event(&n.to_string())));
        let outcome = Outcome::Answered { size: brought.len(), brought };
        done.extend(story.step(Input::Ended(only_request(vec![effect]), outcome)));
    }
    (story, done)
}

#[test]
fn a_free_place_passes_over_the_searches_whose_events_are_in_the_rooms_queue() {
    let (_, done) = crowded(|_| MAX_PER_SERVER..2 * MAX_PER_SERVER);

    assert_eq!(only_request(done).question, one("last"));
}

#[test]
fn a_search_that_was_crowded_out_goes_on_though_every_place_went_to_one_that_needed_none() {
    let (mut story, mut done) = crowded(|n| MAX_PER_SERVER + n..MAX_PER_SERVER + n + 1);

    for n in 0..2 * MAX_PER_SERVER {
        done.extend(story.step(Input::Met(event(&n.to_string()))));
    }

    assert_eq!(only_request(done).question, one("last"));
}

#[test]
fn a_server_that_is_slow_itself_waits_longer_for_a_parent() {
    let mut story = Story::in_a_big_room();
    let slow = Duration::from_secs(1);
    (0..20).for_each(|_| drop(story.step(Input::Stored(slow))));

    story.want("parent", NeededAs::Parent, "child");
    assert!(story.gaps.next_due().unwrap() > story.now + 2 * slow);
}

/// The room takes a minute over each answer. One parent is in its queue, and another may be.
fn with_a_long_queue() -> Story {
    let mut story = Story::in_a_big_room();
    story.want("brought", NeededAs::Parent, "child");
    let request = only_request(story.wait());
    story.gaps.unstored = 1;
    (0..20).for_each(|_| drop(story.step(Input::Stored(Duration::from_mins(1)))));
    story.step(Input::Ended(
        request,
        Outcome::Answered { size: 1, brought: vec![event("brought")] },
    ));
    story.want("unseen", NeededAs::Parent, "other");
    for _ in 0..60 {
        story.now += Duration::from_secs(1);
        assert_eq!(story.step(Input::Woke), []);
    }
    story
}

#[test]
fn a_wait_for_a_slow_room_ends_when_its_queue_is_empty_or_fast_again() {
    let empty = |story: &mut Story| story.gaps.unstored = 0;
    let fast = |story: &mut Story| {
        (0..20).for_each(|_| assert_eq!(story.step(Input::Stored(Duration::ZERO)), []));
    };
    for recover in [empty, fast] {
        let mut story = with_a_long_queue();
        recover(&mut story);

        let (recovered, mut asked) = (story.now, 0);
        while asked < 2 {
            asked += story.wait().len();
        }
        assert!(story.now <= recovered + STORING, "after {:?}", story.now - recovered);
    }
}

#[test]
fn the_same_long_gap_is_not_fetched_once_for_each_event_that_waits_behind_it() {
    let mut story = Story::in_a_big_room();
    for n in 0..20 {
        story.want(&format!("parent{n}"), NeededAs::Parent, &format!("child{n}"));
    }
    let is_for_a_gap = |effect: &Effect| {
        matches!(effect, Effect::Ask(Request { question: Question::Gap { .. }, .. }))
    };

    let (gaps, singles): (Vec<_>, Vec<_>) = story.wait().into_iter().partition(is_for_a_gap);
    assert_eq!((gaps.len(), singles.len()), (MAX_GAPS_IN_FLIGHT, 20 - MAX_GAPS_IN_FLIGHT));
}

#[test]
fn the_server_that_made_an_event_is_asked_for_its_parent_though_it_is_on_no_list() {
    let mut story = Story::in_a_big_room();
    let (origin, author) = (server("origin"), server("stranger"));
    let want = MissingEvent {
        needed_as: NeededAs::Parent,
        cited_by: event("child"),
        depth: 100,
        origin,
        author,
    };
    story.step(Input::Wanted(event("parent"), want));

    let done = story.frustrate(STRANDING / 2, || Outcome::Refused);
    assert!(
        done.iter().any(|effect| matches!(effect, Effect::Ask(ask) if ask.server == "stranger"))
    );
}

#[test]
fn the_authors_of_gossiped_events_are_asked_once_the_gossip_is_busy() {
    let mut story = Story::in_a_big_room();
    let mut asked = Vec::new();
    for n in 0..=BUSY {
        for effect in
            story.want_for(&format!("member{n}"), NeededAs::Auth, &format!("said{n}"), "b")
        {
            let Effect::Ask(request) = effect else { panic!("{effect:?}") };
            asked.push(request.server);
        }
    }
    assert_eq!(asked, [vec![server("origin"); BUSY], vec![server("b")]].concat());
}

#[test]
fn many_open_requests_are_not_doubled_as_soon_as_one_would_be() {
    let mut story = Story::in_a_big_room();
    let (start, count) = (story.now, 4 * CROWD);
    for n in 0..count {
        story.want_for(
            &format!("member{n}"),
            NeededAs::Auth,
            &format!("said{n}"),
            &format!("s{n}"),
        );
    }
    assert_eq!((story.wait().len(), story.now), (CROWD, start + HEDGE));
}

#[test]
fn a_parent_is_not_asked_for_while_a_backlog_comes_in_unless_that_never_ends() {
    let mut story = Story::in_a_big_room();
    let start = story.now;
    story.want("parent", NeededAs::Parent, "child");
    loop {
        story.gaps.expect_backlog(Some(story.now + Duration::from_secs(5)));
        story.now += Duration::from_secs(1);
        if !story.step(Input::Woke).is_empty() {
            break;
        }
    }
    assert!((60..70).contains(&(story.now - start).as_secs()));
}

#[test]
fn only_a_parent_beyond_the_front_of_the_spool_is_left_to_that_and_only_while_it_moves() {
    let second = Duration::from_secs(1);
    for (need, depth, waits) in
        [(NeededAs::Parent, 99, true), (NeededAs::Parent, 100, false), (NeededAs::Auth, 99, false)]
    {
        let mut story = Story::in_a_big_room();
        let until = story.now + 20 * second;
        story.gaps.expect_spooled(Some(wade_rooms::SpoolFront { depth, until }));
        let mut effects = story.want("lacking", need, "child");
        while effects.is_empty() {
            effects = story.wait();
        }
        assert_eq!(story.now >= until, waits);
        assert!(story.now < until + second);
    }
}

#[test]
fn a_search_that_was_put_off_asks_the_members_before_it_has_the_former_servers_listed() {
    let mut story = Story::in_a_big_room();
    story.gaps.expect_lag(Some(story.now + Duration::from_mins(1)));
    let mut effects = story.want("lacking", NeededAs::Parent, "child");
    while effects.is_empty() {
        effects = story.wait();
    }
    assert!(!story.gaps.wants_former_servers);

    story.frustrate(Duration::from_mins(1), || Outcome::Refused);
    assert!(story.gaps.wants_former_servers);
}

#[test]
fn a_parent_is_asked_for_soon_after_a_backlog_has_been_given_up() {
    let mut story = Story::in_a_big_room();
    let start = story.now;
    story.gaps.expect_backlog(Some(start + Duration::from_secs(30)));
    story.want("parent", NeededAs::Parent, "child");
    assert!(story.wait().is_empty());

    story.gaps.expect_backlog(Some(story.now));

    assert!(!story.wait().is_empty() && story.now < start + Duration::from_secs(3));
}

#[test]
fn a_hole_is_sought_from_everybody_ever_more_rarely_and_its_childs_state_is_not_asked_again() {
    let mut story = Story::in_a_big_room();
    let mut at_once = story.want("parent", NeededAs::Hole, "child");
    while !at_once.is_empty() {
        at_once = story.step(Input::Ended(only_request(at_once), Outcome::Refused));
    }

    let effects = story.frustrate(Duration::from_hours(24), || Outcome::Refused);
    let asked = Vec::from_iter(effects.into_iter().map(|effect| only_request(vec![effect]).server));
    assert!(asked.len() < 100, "{}", asked.len());
    assert!(["resident", "a", "b", "origin"].iter().all(|name| asked.contains(&server(name))));
}

/// In a partition the gap must be filled and not skipped, whatever those who have gone say.
#[test]
fn servers_that_have_gone_are_asked_in_turn_after_a_while_and_their_denials_count_for_nothing() {
    let mut story = Story::in_a_big_room();
    story.sources.former = vec![server("banned"), server("left")];
    story.want("parent", NeededAs::Parent, "child");

    let (began, mut asked) = (story.now, Vec::new());
    while story.now < began + 3 * STRANDING {
        let mut effects = story.wait();
        while let Some(effect) = effects.pop() {
            let Effect::Ask(request) = effect else { panic!("the parent is given up") };
            let outcome = if story.sources.former.contains(&request.server) {
                assert!(story.now >= began + MEMBERS_ONLY);
                assert!(matches!(request.question, Question::Event(..)));
                asked.push(request.server.clone());
                Outcome::Answered { size: 0, brought: Vec::new() }
            } else {
                Outcome::Unreachable
            };
            effects.extend(story.step(Input::Ended(request, outcome)));
        }
    }

    assert_eq!(asked[..3], ["banned", "left", "banned"].map(server));
    assert!(story.sources.favourites().is_empty());
}

/// It learns the ID, which is one of the design's limits: only asking tells whether it has the only copy.
#[test]
fn a_server_that_has_gone_is_asked_for_an_event_that_no_member_serves() {
    let mut story = Story::in_a_big_room();
    story.sources.former = vec![server("banned")];
    story.want("parent", NeededAs::Parent, "child");

    let began = story.now;
    while story.now < began + STRANDING {
        let mut effects = story.wait();
        while let Some(Effect::Ask(request)) = effects.pop() {
            if request.server == server("banned") {
                return;
            }
            effects.extend(story.step(Input::Ended(request, Outcome::Unreachable)));
        }
    }
    panic!("it is never asked");
}

#[test]
fn a_parent_is_lost_after_a_round_of_denials_but_not_while_its_origin_is_silent() {
    for is_origin_silent in [false, true] {
        let mut story = Story::in_a_big_room();
        story.want("parent", NeededAs::Parent, "child");
        let end = story.now + Duration::from_secs(5);
        while story.now < end {
            let mut effects = story.wait();
            while let Some(Effect::Ask(request)) = effects.pop() {
                let is_silent = is_origin_silent && request.server == "origin";
                let outcome = if is_silent { Outcome::Unreachable } else { Outcome::Refused };
                effects.extend(story.step(Input::Ended(request, outcome)));
            }
        }

        let lost_by = |time| story.gaps.lost(time, &story.sources);
        assert_eq!(lost_by(story.now).is_empty(), is_origin_silent);
        assert_eq!(lost_by(story.now + STRANDING), [(event("parent"), true)]);
    }
}

#[test]
fn the_next_step_of_a_chain_does_not_wait_for_the_whole_queue_again() {
    // With one author the queue is for its server, and with many it is for all requests.
    for authors in [1, 1000] {
        let (mut story, mut open) = (Story::new(sources(&[], &["origin"])), Vec::new());
        for nth in 0..2 * MAX_IN_FLIGHT {
            story.now += Duration::from_micros(1);
            let (wanted, author) = (format!("member{nth}"), format!("author{}", nth % authors));
            open.extend(story.want_for(&wanted, NeededAs::Auth, "message", &author));
        }
        let mut end = |story: &mut Story, brought: &str| {
            let answer = Outcome::Answered { size: 1, brought: vec![event(brought)] };
            only_request(story.step(Input::Ended(only_request(vec![open.remove(0)]), answer)))
        };
        end(&mut story, "member0");
        assert_eq!(story.want_for("earlier", NeededAs::Auth, "member0", "author0"), []);

        assert_eq!(end(&mut story, "member1").question, one("earlier"));
    }
}

#[test]
fn a_removed_server_that_all_refuse_soon_asks_seldom_until_it_is_back() {
    let mut story = Story::in_a_big_room();
    story.gaps.expect_refusals(true);
    for number in 0..100 {
        story.want(&format!("parent{number}"), NeededAs::Parent, &format!("child{number}"));
    }
    let requests_in = |story: &mut Story, seconds| {
        let effects = story.frustrate(Duration::from_secs(seconds), || Outcome::Refused);
        effects.iter().filter(|it| matches!(it, Effect::Ask(_))).count()
    };

    assert!(requests_in(&mut story, 60) >= 100);
    let later = requests_in(&mut story, 240);
    assert!((1..=24).contains(&later), "{later} requests");

    story.gaps.expect_refusals(false);
    assert!(requests_in(&mut story, 120) >= 100);
}

#[test]
fn a_parent_that_has_been_lost_for_a_day_is_asked_for_less_often_than_at_first() {
    let mut story = Story::in_a_big_room();
    story.want("parent", NeededAs::Parent, "child");
    let mut requests_in = |hours: u64| {
        let effects = story.frustrate(Duration::from_secs(hours * 3600), || Outcome::Refused);
        effects.iter().filter(|it| matches!(it, Effect::Ask(_))).count()
    };

    let [_, early, _, late] = [1, 1, 22, 1].map(&mut requests_in);

    assert!(early > 0);
    assert!(late <= early / 2, "the search for a lost parent never slows down");
}

#[test]
fn the_search_for_a_parent_keeps_its_pace_through_an_outage_of_a_day() {
    let mut story = Story::in_a_big_room();
    story.want("parent", NeededAs::Parent, "child");
    story.frustrate(Duration::from_hours(24), || Outcome::Unreachable);

    let effects = story.frustrate(10 * LONGEST_PAUSE, || Outcome::Refused);

    assert!(effects.iter().filter(|it| matches!(it, Effect::Ask(_))).count() >= 10);
}
