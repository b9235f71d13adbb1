//! The machine alone, on a clock that the test moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use tokio::{sync::watch, time};
use wade_graph::EventIndex;

use super::{
    case::{
        BACKOFF, Candidate, PLAIN_PEERS_WAIT,
        Role::{self, Listed, Sender, Vouched},
    },
    driver::until_overdue,
    machine::{Effect, Machine},
};

mod large_rooms;

const DAY: Duration = Duration::from_hours(24);

fn plain(name: &str, role: Role) -> Candidate {
    Candidate {
        server: name.try_into().unwrap(),
        role,
        has_digests: false,
        is_costly: false,
        is_via: false,
        is_later: false,
    }
}

fn wade(name: &str, role: Role) -> Candidate {
    Candidate { has_digests: true, ..plain(name, role) }
}

struct Room {
    machine: Machine,
    unchecked: BTreeMap<EventIndex, OwnedServerName>,
    candidates: Vec<Candidate>,
    histories_sought: Vec<Duration>,
    start: Instant,
    now: Instant,
}

impl Room {
    /// One supplied state for each of `sources`.
    fn new(sources: &[&str], candidates: Vec<Candidate>) -> Self {
        let unchecked = (0..).map(EventIndex).zip(sources.iter().map(|&t| t.try_into().unwrap()));
        let (machine, now) = (Machine::default(), Instant::now());
        let (unchecked, histories_sought) = (unchecked.collect(), Vec::new());
        Self { machine, unchecked, candidates, histories_sought, start: now, now }
    }

    /// Has `witness` asked about the first state out of its turn.
    fn hear(&mut self, witness: &Candidate, answered: &[EventIndex]) {
        let summons = self.machine.ask(self.now, witness, vec![EventIndex(0)], &self.candidates);
        self.machine.heard(self.now, &summons, (answered, &[]), &self.candidates);
    }

    /// Whether the first state is worth a list of its own from a plain witness.
    fn is_worth_a_list(&mut self) -> bool {
        let witness = Candidate { is_costly: true, ..plain("another", Vouched) };
        let summons = self.machine.ask(self.now, &witness, vec![EventIndex(0)], &self.candidates);
        summons.worth_a_list == Some([EventIndex(0)].into())
    }

    /// Runs for `time`, and gives who was asked about how many supplied states, and when.
    fn run(
        &mut self,
        time: Duration,
        answers: impl Fn(&str) -> bool,
    ) -> Vec<(String, usize, Duration)> {
        let (end, mut asked) = (self.now + time, Vec::new());
        loop {
            self.machine.observe(self.now, &self.unchecked);
            match self.machine.poll(self.now, &self.candidates) {
                Effect::Hear(summons) => {
                    let (name, events) = (summons.who.server.as_str(), &summons.events);
                    let answered = if answers(name) { &events[..] } else { &[] };
                    self.machine.heard(self.now, &summons, (answered, &[]), &self.candidates);
                    asked.push((name.to_owned(), events.len(), self.now - self.start));
                    assert!(asked.len() < 10_000, "the questions never pause");
                }
                Effect::Settle(peer) => {
                    self.machine.settled(self.now, &peer, 0);
                    asked.push((peer.server.into(), 0, self.now - self.start));
                }
                Effect::SettleByHistory => self.histories_sought.push(self.now - self.start),
                Effect::MarkChecked(events) => self.unchecked.retain(|a, _| !events.contains(a)),
                Effect::WakeAt(at) if at <= end => self.now = at,
                Effect::WakeAt(_) | Effect::Backoff => {
                    self.now = end;
                    return asked;
                }
            }
        }
    }
}

fn names(asked: &[(String, usize, Duration)]) -> Vec<&str> {
    asked.iter().map(|(name, ..)| name.as_str()).collect()
}

#[test]
fn wade_peers_are_asked_at_once_and_plain_ones_later_each_about_all_the_supplied_states() {
    let vouched = [
        plain("hub", Vouched),
        plain("via", Vouched),
        wade("mod", Vouched),
        wade("spare", Vouched),
    ];
    let others = [plain("talker", Sender), wade("chatter", Sender), wade("lurker", Listed)];
    let mut room = Room::new(&["hub"; 40], [&vouched[..], &others].concat());

    let asked = room.run(DAY, |_| true);

    let (at_once, later) = (Duration::ZERO, PLAIN_PEERS_WAIT);
    let expected = [
        ("mod", 40, at_once),
        ("spare", 40, at_once),
        ("via", 40, later),
        ("talker", 40, later),
        ("chatter", 40, later),
    ];
    assert_eq!(asked, expected.map(|(name, count, at)| (name.to_owned(), count, at)));
    assert!(room.unchecked.is_empty());
}

#[test]
fn in_a_large_room_each_plain_witness_is_asked_once_within_ten_minutes_and_one_sender() {
    let costly =
        |role| move |n| Candidate { is_costly: true, ..plain(&format!("{role:?}{n}"), role) };
    let candidates = (0..16).map(costly(Vouched)).chain((0..100).map(costly(Sender)));
    let mut room = Room::new(&["hub"], candidates.collect());

    let asked = room.run(Duration::from_mins(10), |_| true);

    let mut once_each = Vec::from_iter((0..16).map(|n| format!("Vouched{n}")));
    once_each.push("Sender0".into());
    assert_eq!(BTreeSet::from_iter(names(&asked)), once_each.iter().map(String::as_str).collect());
    assert_eq!(names(&asked)[..2], ["Vouched0", "Vouched1"]);
    assert_eq!(asked.len(), 17);
    assert!(room.unchecked.is_empty());
}

#[test]
fn a_state_is_confirmed_by_a_moderators_server_and_not_by_the_rest_of_via() {
    let via = |name| Candidate { is_via: true, ..wade(name, Vouched) };
    let others = [wade("mod", Vouched), plain("far", Vouched), wade("talker", Sender)];
    for (silent, unconfirmed) in [("mod", true), ("ally", false)] {
        let mut room = Room::new(&["hub"], [&[via("hub"), via("ally")], &others[..]].concat());
        room.run(Duration::ZERO, |server| server != silent);
        assert_eq!(room.is_worth_a_list(), unconfirmed, "{silent}");
    }
}

#[test]
fn no_two_witnesses_confirm_a_state_that_one_has_corrected() {
    let candidates = [wade("hub", Vouched), wade("mod", Vouched), plain("far", Vouched)];
    let mut room = Room::new(&["hub"], candidates.to_vec());
    room.run(Duration::ZERO, |_| true);
    room.machine.corrected(&candidates[1], &[EventIndex(0)]);
    room.hear(&candidates[0], &[EventIndex(0)]);
    assert!(room.is_worth_a_list());
}

#[test]
fn a_boundary_event_that_comes_a_little_later_is_covered_by_the_same_question() {
    let mut room = Room::new(&["hub"], vec![plain("via", Vouched)]);
    room.run(PLAIN_PEERS_WAIT / 2, |_| true);
    room.unchecked.insert(EventIndex(1), "hub".try_into().unwrap());
    assert_eq!(room.run(DAY, |_| true), [("via".to_owned(), 2, PLAIN_PEERS_WAIT)]);
    assert!(room.unchecked.is_empty());
}

#[test]
fn no_server_is_a_witness_to_what_it_told_us_itself() {
    let mut room = Room::new(&["hub", "far"], vec![wade("hub", Vouched), wade("far", Sender)]);
    let asked = room.run(DAY, |server| server == "hub");
    assert!(asked.iter().all(|&(_, events, _)| events == 1));
    assert_eq!(Vec::from_iter(room.unchecked.values()), ["hub"]);
}

#[test]
fn a_witness_that_fails_gives_its_seat_to_the_next() {
    let candidates = ["dead", "gone", "alive"].map(|name| wade(name, Vouched));
    let mut room = Room::new(&["hub"], candidates.into());
    let answers = |server: &str| server == "alive";
    assert_eq!(names(&room.run(Duration::ZERO, answers)), ["dead", "gone", "alive"]);
    assert_eq!(names(&room.run(DAY, answers)), ["dead", "gone"].repeat(12));
    assert!(room.unchecked.is_empty());
}

#[test]
fn a_state_that_comes_during_a_round_does_not_end_the_pauses_of_an_earlier_one() {
    let candidates = ["mod", "via", "far"].map(|name| wade(name, Vouched));
    let mut room = Room::new(&["hub"], candidates.to_vec());
    room.machine.observe(room.now, &room.unchecked);
    room.hear(&candidates[0], &[]);
    room.unchecked.insert(EventIndex(1), "hub".try_into().unwrap());

    let asked = room.run(Duration::from_mins(10), |_| false);
    assert!(asked.len() < 60, "{} questions", asked.len());

    room.run(Duration::from_mins(10), |_| true);
    assert!(room.unchecked.is_empty());
}

#[test]
fn a_witness_is_heard_again_on_a_state_that_has_become_suspect_but_only_once() {
    let (witness, event) = ([wade("mod", Vouched)], [EventIndex(0)]);
    let mut room = Room::new(&["hub"], witness.to_vec());
    room.machine.observe(room.now, &room.unchecked);

    for is_news in [true, false] {
        room.hear(&witness[0], &event);
        room.machine.observe_suspects(&std::sync::Arc::new(event.into()));
        room.machine.observe(room.now, &room.unchecked);
        assert_eq!(room.machine.awaits_a_witness(&witness), is_news);
    }
}

#[test]
fn accomplices_who_fill_the_panel_keep_no_witness_or_sender_from_being_heard() {
    let panel = [wade("ally", Vouched), wade("crony", Vouched), wade("shill", Sender)];
    let honest = [plain("mod", Vouched), plain("talker", Sender)];
    let mut room = Room::new(&["hub"], [&panel[..], &honest].concat());
    let asked = room.run(DAY, |_| true);
    let expected = [("mod", PLAIN_PEERS_WAIT), ("talker", PLAIN_PEERS_WAIT)];
    assert_eq!(asked[3..], expected.map(|(name, at)| (name.to_owned(), 1, at)));
}

#[test]
fn a_slow_witness_is_asked_again_though_an_accomplice_has_answered_and_many_are_dead() {
    let dead = (0..14).map(|number| wade(&format!("dead{number}"), Vouched));
    let live = [wade("ally", Vouched), wade("slow", Vouched)];
    let mut room = Room::new(&["hub"], dead.chain(live).collect());
    room.run(Duration::from_mins(10), |server| server == "ally");
    assert!(names(&room.run(DAY, |server| server == "slow")).contains(&"slow"));
    assert!(room.unchecked.is_empty());
}

#[test]
fn a_server_that_only_the_resident_named_does_not_end_the_wait_for_a_witness() {
    let mut room = Room::new(
        &["hub"],
        vec![wade("via", Vouched), wade("sock", Listed), wade("puppet", Listed)],
    );
    let asked = room.run(30 * DAY, |server| server != "via");
    assert_eq!(names(&asked).iter().filter(|&&name| name != "via").count(), 1);
    assert!(asked.len() < 31 * 24, "{} questions", asked.len());
    assert_eq!(room.unchecked.len(), 1);

    assert_eq!(names(&room.run(BACKOFF.longest, |_| true)), ["via"]);
    assert!(room.unchecked.is_empty());
}

#[test]
fn with_nobody_else_in_the_room_the_check_waits_for_somebody() {
    let mut room = Room::new(&["hub"], vec![plain("hub", Vouched)]);
    assert_eq!(room.run(DAY, |_| true), []);
    room.candidates.push(plain("lurker", Listed));
    assert_eq!(names(&room.run(BACKOFF.longest, |_| true)), ["lurker"]);
    assert!(room.unchecked.is_empty());
}

#[test]
fn strangers_who_cry_wolf_get_ever_less_of_our_time_and_delay_no_witness() {
    let (mut room, mut settled) = (Room::new(&[], Vec::new()), 0);
    for liar in 0..24 * 60 {
        room.machine.dispute(wade(&format!("liar{liar}"), Sender));
        settled += room.run(Duration::from_mins(1), |_| true).len();
    }
    assert!(settled < 40, "{settled} disputes in a day");

    room.machine.dispute(wade("mod", Vouched));
    assert_eq!(names(&room.run(Duration::ZERO, |_| true)), ["mod"]);
}

#[test]
fn once_a_witness_has_changed_the_state_its_source_and_those_who_agreed_are_heard_again() {
    let candidates = ["hub", "honest", "deceived"].map(|name| wade(name, Vouched));
    let mut room = Room::new(&["hub"], candidates.to_vec());
    room.run(Duration::ZERO, |server| server == "honest");

    let events = [EventIndex(0)];
    room.hear(&candidates[2], &events);
    room.machine.corrected(&candidates[2], &events);

    assert_eq!(names(&room.run(DAY, |_| true)), ["hub", "honest"]);
    assert!(room.unchecked.is_empty() && room.histories_sought.is_empty());
}

/// The one that our user named may have died, and those that agree may have been told the same lie.
#[test]
fn the_history_is_sought_if_a_witness_cannot_answer_but_no_sooner_than_plain_peers_expect() {
    let mut room = Room::new(&["hub"], vec![wade("dead", Vouched), wade("deceived", Sender)]);
    room.run(Duration::from_mins(2), |server| server == "deceived");
    assert!(room.histories_sought[0] >= PLAIN_PEERS_WAIT);
}

#[tokio::test(start_paused = true)]
async fn each_wait_for_witnesses_ends_after_two_minutes_however_busy_the_room() {
    let ((room, mut status), start) = (watch::channel(true), time::Instant::now());
    tokio::spawn(async move {
        // The first wait ends by itself at 100 s, and the second begins at 200 s.
        for second in 1..1000 {
            time::sleep_until(start + Duration::from_secs(second)).await;
            room.send_replace(!(100..200).contains(&second));
        }
    });

    assert_eq!(until_overdue(&mut status, |&awaits| awaits).await, Some(()));

    assert_eq!(start.elapsed().as_secs(), 320);
}

#[test]
fn the_witnesses_are_heard_again_on_a_word_that_replaces_a_state_which_they_had_corrected() {
    let (honest, liar) = (wade("honest", Vouched), wade("liar", Vouched));
    let mut room = Room::new(&["member"], vec![honest.clone(), liar.clone()]);
    room.run(Duration::from_secs(1), |name| name == "honest");
    room.machine.corrected(&honest, &[EventIndex(0)]);

    room.unchecked.insert(EventIndex(0), liar.server);

    assert_eq!(names(&room.run(DAY, |name| name == "honest")), ["honest"]);
}

#[test]
fn every_witness_that_disputes_our_state_is_heard() {
    let heard_of = |witnesses: usize| {
        let mut room = Room::new(&[], Vec::new());
        (0..witnesses).for_each(|it| room.machine.dispute(wade(&format!("mod{it}"), Vouched)));
        room.run(DAY, |_| true).len()
    };
    assert_eq!(heard_of(8), 8);
    assert_eq!(heard_of(9), 9, "a ninth dispute is dropped");
}

#[test]
fn a_server_that_joined_after_us_confirms_nothing() {
    for is_later in [false, true] {
        let echo = Candidate { is_later, ..wade("echo", Vouched) };
        let mut room = Room::new(&["hub"], vec![wade("hub", Vouched), echo, wade("mod", Vouched)]);

        room.run(Duration::from_mins(1), |name| name == "echo");
        assert_eq!(room.machine.has_two_witnesses(&room.candidates), !is_later);
        room.run(DAY, |name| name == "echo");
        assert_eq!(room.unchecked.is_empty(), !is_later);

        room.run(DAY, |_| true);
        assert!(room.unchecked.is_empty());
    }
}
