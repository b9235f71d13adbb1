//! What each stand-in has yet to be given of real servers' events.
//!
//! A shard shares one copy of the room, but each stand-in is owed every event itself. Asked for its
//! heads, one must not claim what only its neighbours were given, or nobody would ever send it.

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use crate::{pdu::Id, server::Rank};

/// Until then an event is taken to be on its way.
pub(super) const OVERDUE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Arrears {
    /// With when each first reached the shard, in that order.
    owed: Vec<(Id, Instant)>,
    places: HashMap<Id, usize>,
    accounts: HashMap<Rank, Account>,
}

#[derive(Default)]
struct Account {
    first_lacking: usize,
    settled_later: BTreeSet<usize>,
}

impl Arrears {
    pub(super) fn owe_to_all(&mut self, event: Id, now: Instant) {
        self.places.entry(event).or_insert_with(|| {
            self.owed.push((event, now));
            self.owed.len() - 1
        });
    }

    pub(super) fn is_owed(&self, event: Id) -> bool {
        self.places.contains_key(&event)
    }

    pub(super) fn lacks(&self, who: Rank, event: Id) -> bool {
        let is_settled = |account: &Account, place| {
            place < account.first_lacking || account.settled_later.contains(&place)
        };
        let account = self.accounts.get(&who);
        self.places
            .get(&event)
            .is_some_and(|&place| !account.is_some_and(|it| is_settled(it, place)))
    }

    /// It has these events, or has gone past them and no longer knows that it lacks them.
    pub(super) fn settle(&mut self, to: Rank, events: &[Id]) {
        let Account { first_lacking, settled_later } = self.accounts.entry(to).or_default();
        let places = events.iter().filter_map(|event| self.places.get(event));
        settled_later.extend(places.filter(|&place| place >= first_lacking));
        while settled_later.remove(first_lacking) {
            *first_lacking += 1;
        }
    }

    pub(super) fn overdue(&mut self, to: Rank, now: Instant) -> Vec<Id> {
        let account = self.accounts.entry(to).or_default();
        let rest = self.owed.iter().enumerate().skip(account.first_lacking);
        rest.take_while(|(_, (_, since))| *since + OVERDUE <= now)
            .filter(|(place, _)| !account.settled_later.contains(place))
            .map(|(_, &(event, _))| event)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stand_in_lacks_what_only_its_neighbour_was_given_once_that_is_overdue() {
        let [one, two] = ["A", "E"].map(|c| Id::parse(&format!("${}", c.repeat(43))).unwrap());
        let (mut arrears, now) = (Arrears::default(), Instant::now());
        [one, two].into_iter().for_each(|event| arrears.owe_to_all(event, now));
        arrears.settle(Rank(0), &[one, two]);
        arrears.settle(Rank(1), &[two]);

        assert_eq!(arrears.overdue(Rank(1), now), []);
        assert_eq!(arrears.overdue(Rank(1), now + OVERDUE), [one]);
        assert_eq!(arrears.overdue(Rank(0), now + OVERDUE), []);
    }
}
