//! A newcomer to a large room, whose hearings take time and whose plain witnesses give whole lists.

use super::*;
use crate::cross_check::{
    case::CONFIRMED_STATES_WAIT,
    driver::with_lists_by_lot,
    machine::{LISTS_AT_ONCE, Summons},
};

const FIRST: EventIndex = EventIndex(0);
const SECOND: EventIndex = EventIndex(1);

fn costly(name: &str) -> Candidate {
    Candidate { is_costly: true, ..plain(name, Vouched) }
}

impl Room {
    /// It awaits its witnesses on two states that `hub` has told.
    fn awaiting(others: impl IntoIterator<Item = Candidate>) -> Self {
        let candidates = [wade("hub", Vouched)].into_iter().chain(others);
        let mut room = Self::new(&["hub"; 2], candidates.collect());
        room.machine.observe_wait(true, BTreeSet::new());
        room
    }

    /// The hearings that begin now. They last until the test ends them.
    fn begin(&mut self) -> Vec<Summons> {
        self.machine.observe(self.now, &self.unchecked);
        let next = || match self.machine.poll(self.now, &self.candidates) {
            Effect::Hear(summons) => Some(summons),
            _ => None,
        };
        std::iter::from_fn(next).collect()
    }

    /// A server's first list covers only the first state.
    fn agree(&mut self, summons: &Summons) {
        let is_listed = |it: &EventIndex| {
            *it == summons.events[0]
                || summons.worth_a_list.as_ref().is_none_or(|all| all.contains(it))
        };
        let (answered, spared): (Vec<_>, Vec<_>) =
            summons.events.iter().copied().partition(is_listed);
        self.machine.heard(self.now, summons, (&answered, &spared), &self.candidates);
    }

    fn fail(&mut self, summons: &Summons) {
        self.machine.heard(self.now, summons, (&[], &[]), &self.candidates);
    }

    fn awaits(&self) -> bool {
        self.machine.awaits_a_witness(&self.candidates)
    }
}

fn who(hearings: &[Summons]) -> Vec<&str> {
    hearings.iter().map(|it| it.who.server.as_str()).collect()
}

#[test]
fn every_plain_witness_is_heard_once_and_at_once_while_one_stays_silent() {
    let plain = (0..8).map(|n| costly(&format!("plain{n}")));
    let mut room =
        Room::awaiting([costly("silent"), wade("mod", Vouched)].into_iter().chain(plain));

    let (mut heard, mut silent) = (Vec::new(), None);
    while let hearings @ [_, ..] = &room.begin()[..] {
        assert!(hearings.iter().filter(|it| it.who.is_costly).count() <= LISTS_AT_ONCE);
        for summons in hearings {
            if summons.who.server == "silent" {
                silent = Some(summons.clone());
                continue;
            }
            assert!(summons.worth_a_list.as_ref().is_none_or(BTreeSet::is_empty));
            room.agree(summons);
            heard.push(summons.who.server.clone());
        }
    }

    assert_eq!((heard.len(), BTreeSet::from_iter(&heard).len()), (9, 9));
    assert!(room.awaits());
    room.agree(&silent.unwrap());
    assert!(!room.awaits());
}

#[test]
fn absent_witnesses_are_still_asked_and_leave_their_seats_to_the_others() {
    let dead = ["dead0", "dead1", "dead2", "dead3"];
    let mut room = Room::awaiting(dead.into_iter().chain(["alive"]).map(costly));
    assert_eq!(who(&room.begin()), dead[..LISTS_AT_ONCE]);

    room.machine.observe_wait(true, dead.map(|it| it.try_into().unwrap()).into());

    assert_eq!(who(&room.begin()), ["dead3", "alive"]);
}

#[test]
fn a_state_that_a_first_list_does_not_cover_is_listed_by_one_plain_witness_that_answers() {
    let mut room = Room::awaiting(["dying", "one", "other"].map(costly));
    let first = room.begin();
    first[1..].iter().for_each(|it| room.agree(it));
    assert!(room.begin().is_empty() && room.awaits());

    room.fail(&first[0]);
    let further = room.begin();
    assert_eq!((who(&further), &further[0].events[..]), (vec!["one"], &[SECOND][..]));
    room.agree(&further[0]);

    assert!(!room.machine.awaits_a_witness(&room.candidates[2..]));
}

#[test]
fn an_answer_from_before_a_correction_does_not_count() {
    let mut room = Room::awaiting([costly("deceived"), costly("honest")]);
    let first = room.begin();

    room.machine.corrected(&first[1].who, &[FIRST, SECOND]);
    room.machine.heard(room.now, &first[1], (&[FIRST, SECOND], &[]), &room.candidates);
    room.agree(&first[0]);

    assert_eq!(who(&room.begin()), ["hub", "deceived"]);
}

#[test]
fn a_witness_that_has_failed_is_asked_again_while_another_keeps_the_round_open() {
    let mut room = Room::awaiting([wade("busy", Vouched), costly("slow")]);
    let first = room.begin();
    room.fail(&first[0]);
    assert!(room.begin().is_empty());

    room.now += BACKOFF.first;

    assert_eq!(who(&room.begin()), ["busy"]);
}

#[test]
fn later_states_that_a_wade_witness_confirms_share_one_late_list_from_each_plain_one() {
    let mut room = Room::awaiting([wade("mod", Vouched), costly("plain")]);
    room.run(Duration::ZERO, |_| true);
    room.machine.observe_wait(false, BTreeSet::new());

    let mut asked = Vec::new();
    for later in 2..10 {
        room.unchecked.insert(EventIndex(later), "hub".try_into().unwrap());
        asked.extend(room.run(PLAIN_PEERS_WAIT, |_| true));
    }
    asked.extend(room.run(DAY, |_| true));

    asked.retain(|(name, ..)| name == "plain");
    assert_eq!(asked, [("plain".to_owned(), 8, CONFIRMED_STATES_WAIT)]);
}

#[test]
fn senders_that_joined_after_us_are_not_asked_about_a_confirmed_state() {
    let later = (0..20).map(|n| Candidate { is_later: true, ..wade(&format!("later{n}"), Sender) });
    let mut room = Room::awaiting(later.chain([wade("mod", Vouched), wade("old", Sender)]));

    assert_eq!(names(&room.run(DAY, |name| !name.starts_with("later"))), ["mod", "old"]);
}

#[test]
fn newcomers_begin_with_different_plain_witnesses_and_all_with_the_wade_ones() {
    let mut seated = BTreeSet::new();
    for _ in 0..200 {
        let plain = (0..6).map(|n| costly(&format!("plain{n}")));
        let mut room = Room::awaiting(plain.chain([wade("mod", Vouched)]));
        room.candidates = with_lists_by_lot(&room.candidates);

        let first = room.begin();

        assert_eq!(who(&first)[0], "mod");
        seated.extend(first[1..].iter().map(|it| it.who.server.clone()));
    }
    assert_eq!(seated.len(), 6);
}
