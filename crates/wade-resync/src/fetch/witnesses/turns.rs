//! Which guesses the witnesses are asked about in a round, when there are more than one request holds.

use std::collections::{HashMap, HashSet};

use ruma::OwnedEventId;
use wade_protocol::states::MAX_EVENTS;

#[derive(Default)]
pub(super) struct Turns {
    /// The number of the last batch that had each guess.
    last: HashMap<OwnedEventId, u64>,
    batches: u64,
}

impl Turns {
    /// All the guesses that are new, and then those that have waited longest, to fill the last batch.
    /// Each batch keeps the order of `guessed`.
    pub(super) fn batches(&mut self, guessed: &[OwnedEventId]) -> Vec<Vec<OwnedEventId>> {
        let open = HashSet::<_>::from_iter(guessed);
        self.last.retain(|guess, _| open.contains(guess));
        let needed = (open.len() - self.last.len()) / MAX_EVENTS + 1;
        let mut places = Vec::from_iter(0..guessed.len());
        places.sort_by_cached_key(|&place| self.last.get(&guessed[place]));
        let in_order = |batch: &mut [usize]| {
            batch.sort_unstable();
            batch.iter().map(|&place| guessed[place].clone()).collect()
        };
        places.chunks_mut(MAX_EVENTS).take(needed).map(in_order).collect()
    }

    pub(super) fn record(&mut self, batch: Vec<OwnedEventId>) {
        self.batches += 1;
        self.last.extend(batch.into_iter().map(|guess| (guess, self.batches)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_many_guesses_is_asked_about_at_once_and_then_in_turn() {
        let id = |number| OwnedEventId::try_from(format!("${number:042}A")).unwrap();
        let (guessed, mut turns) = (Vec::from_iter((0..3 * MAX_EVENTS).map(id)), Turns::default());
        let mut round = || {
            let batches = turns.batches(&guessed);
            batches.iter().for_each(|batch| turns.record(batch.clone()));
            batches.concat()
        };

        assert_eq!(round(), guessed);
        assert_eq!([round(), round(), round()].concat(), guessed);
    }
}
