use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_rooms::LogIndex;

use super::machine::{
    ASSISTANTS, DISBELIEF, Input, MAX_FOLLOWING, MAX_PLAIN_PER_ROUND, Machine, Outcome, Peers,
    RIPENING, RoundKind, SHORTEST_PAUSE,
};

const SECOND: Duration = Duration::from_secs(1);

struct Bench {
    machine: Machine,
    now: Instant,
    peers: Peers,
}

fn servers(kind: &str, count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|n| format!("{kind}{n}.example").parse().unwrap()).collect()
}

impl Bench {
    fn new(wade: usize, plain: usize, phase: f64) -> Self {
        let (wade, plain) = (servers("wade", wade), servers("plain", plain));
        let peers = Peers { wade, plain, ..Peers::default() };
        let now = Instant::now();
        let mut bench = Self { machine: Machine::new(now, now, phase), now, peers };
        bench.give(Input::Grew(LogIndex(1)));
        bench
    }

    fn give(&mut self, input: Input) -> Option<(OwnedServerName, RoundKind)> {
        self.machine.handle(self.now, input)
    }

    /// Lets time pass, with every visit ending in `outcome` at once, or never.
    fn pass(
        &mut self,
        time: Duration,
        outcome: Option<Outcome>,
    ) -> Vec<(OwnedServerName, RoundKind)> {
        let (end, mut rounds) = (self.now + time, Vec::new());
        while self.machine.next_due() <= end {
            self.now = self.machine.next_due();
            for (peer, job) in self.machine.rounds(self.now, &self.peers) {
                outcome.and_then(|outcome| self.give(Input::Ended(peer.clone(), outcome)));
                rounds.push((peer, job));
            }
        }
        self.now = end;
        rounds
    }

    fn busy_for(&mut self, seconds: u64) -> Vec<(OwnedServerName, RoundKind)> {
        let second = |n| {
            self.give(Input::Grew(LogIndex(n + 1)));
            self.pass(SECOND, Some(Outcome::Level))
        };
        (0..seconds).flat_map(second).collect()
    }
}

#[test]
fn a_busy_room_costs_the_same_whatever_its_size() {
    let (small, huge) = (Bench::new(3, 0, 0.0).busy_for(60), Bench::new(2399, 0, 0.0).busy_for(60));
    assert_eq!(small.len(), huge.len());
    assert!(huge.len() <= 30, "{}", huge.len());
}

#[test]
fn a_silent_room_costs_next_to_nothing_and_news_wakes_it() {
    let mut bench = Bench::new(2399, 0, 0.0);
    assert!(bench.pass(Duration::from_hours(1), Some(Outcome::Level)).len() < 30);
    assert_eq!(bench.pass(Duration::from_hours(1), Some(Outcome::Level)).len(), 12);

    bench.give(Input::Grew(LogIndex(2)));
    assert!(!bench.pass(SHORTEST_PAUSE, Some(Outcome::Level)).is_empty());
}

#[test]
fn quiet_rooms_have_their_rounds_at_the_same_few_moments() {
    let (epoch, mut moments) = (Instant::now(), HashSet::new());
    for room in 0..1000 {
        let now = epoch + room * Duration::from_millis(377);
        let mut bench =
            Bench { machine: Machine::new(now, epoch, 0.0), now, ..Bench::new(2, 0, 0.0) };
        bench.pass(epoch + Duration::from_hours(1) - now, Some(Outcome::Level));
        while bench.pass(bench.machine.next_due() - bench.now, Some(Outcome::Level)).is_empty() {}
        moments.insert(bench.now);
    }
    assert!(moments.len() <= 10, "{} moments in five minutes", moments.len());
}

#[test]
fn a_room_that_we_have_left_is_never_given_up_and_costs_few_requests_in_a_year() {
    const DAY: Duration = Duration::from_hours(24);
    let mut bench = Bench::new(5, 2000, 0.0);
    bench.peers.we_are_out = true;

    let first_day = bench.pass(DAY, Some(Outcome::Level)).len();
    let rest_of_the_year = bench.pass(364 * DAY, Some(Outcome::Level)).len();

    assert!(first_day < 60, "{first_day}");
    assert!((1..40).contains(&rest_of_the_year), "{rest_of_the_year}");
}

#[test]
fn every_peer_has_a_turn_before_any_has_a_second() {
    let rounds = Bench::new(7, 0, 0.0).busy_for(60);
    assert_eq!(HashSet::<_>::from_iter(rounds[..7].iter().map(|(peer, _)| peer)).len(), 7);
}

#[test]
fn an_outage_is_prolonged_by_an_eighth_at_most() {
    let mut bench = Bench::new(5, 0, 0.0);
    bench.pass(80 * SECOND, Some(Outcome::Failed));
    assert!(!bench.pass(10 * SECOND, Some(Outcome::Level)).is_empty());
}

#[test]
fn a_peer_that_hangs_delays_no_other_and_is_not_visited_twice() {
    let rounds = Bench::new(3, 0, 0.0).pass(Duration::from_hours(1), None);
    assert_eq!(Vec::from_iter(rounds.into_iter().map(|(peer, _)| peer)), servers("wade", 3));
}

#[test]
fn a_plain_peer_is_asked_nothing_at_first_and_pushed_only_what_is_ripe() {
    let mut bench = Bench::new(0, 1, 0.0);
    assert_eq!(bench.pass(10 * SECOND, None), []);
    bench.give(Input::Grew(LogIndex(5)));
    assert_eq!(bench.pass(RIPENING - 11 * SECOND, None), []);

    let stretches = bench.pass(SECOND, Some(Outcome::Assisted(LogIndex(1))));
    assert_eq!(stretches[0].1, RoundKind::PushToPlain(LogIndex(0)..LogIndex(1)));
    let stretches = bench.pass(10 * SECOND, Some(Outcome::Level));
    assert_eq!(
        stretches[0].1,
        RoundKind::PushToPlain(LogIndex(1)..LogIndex(5)),
        "and nothing twice"
    );
}

#[test]
fn a_lone_plain_peer_is_visited_by_a_few_of_many_wade_servers() {
    let visits_by = |server: u32| {
        let rounds = Bench::new(599, 1, f64::from(server) / 600.0 + 1e-4).pass(RIPENING, None);
        rounds.iter().filter(|(_, job)| *job != RoundKind::Compare).count()
    };
    assert_eq!((0..600).map(visits_by).sum::<usize>(), ASSISTANTS as usize);
}

#[test]
fn a_lone_wade_server_visits_a_few_of_many_plain_peers() {
    assert_eq!(Bench::new(0, 2399, 0.0).pass(RIPENING, None).len(), MAX_PLAIN_PER_ROUND);
}

#[test]
fn claims_are_followed_a_few_at_a_time_and_an_empty_one_is_held_against_its_maker() {
    let mut bench = Bench::new(10, 0, 0.0);
    let peers = bench.peers.wade.clone();
    let claim = |peer: &OwnedServerName| Input::Claimed(peer.clone(), super::Claim::default());
    assert_eq!(peers.iter().filter_map(|peer| bench.give(claim(peer))).count(), MAX_FOLLOWING);

    bench.give(Input::Ended(peers[0].clone(), Outcome::Fruitless));
    assert_eq!(bench.give(claim(&peers[0])), None);
    bench.pass(DISBELIEF, Some(Outcome::Level));
    assert!(bench.give(claim(&peers[0])).is_some());
}

#[test]
fn no_number_of_names_keeps_us_from_comparing_with_a_witness() {
    let mut bench = Bench::new(5000, 0, 0.0);
    let witness = bench.peers.wade[4999].clone();
    bench.peers.witnesses = vec![witness.clone()];
    let rounds = bench.busy_for(30);
    assert_eq!(rounds.iter().filter(|(peer, _)| *peer == witness).count(), rounds.len() / 2);
}

/// Over 512 names that joined first take all the direct pushes, and may be all our neighbours.
#[test]
#[should_panic(expected = "known issue: many names delay a message in a silent room by minutes")]
fn in_a_silent_room_of_many_names_a_witness_is_soon_asked_for_news() {
    let mut bench = Bench::new(600, 0, 0.0);
    let witness = bench.peers.wade[599].clone();
    bench.peers.witnesses = vec![witness.clone()];
    bench.pass(Duration::from_hours(1), Some(Outcome::Level));

    let rounds = bench.pass(5 * SECOND, Some(Outcome::Level));

    let is_asked = rounds.iter().any(|(peer, _)| *peer == witness);
    assert!(is_asked, "known issue: many names delay a message in a silent room by minutes");
}
