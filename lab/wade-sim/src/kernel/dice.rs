//! Generators that are made from one seed, and do not disturb one another.
//!
//! With a single generator, one more lock in one server would change every later key and delay of all.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

pub(crate) type Generator = Xoshiro256PlusPlus;

/// A generator for each key.
pub(crate) struct Dice<K> {
    seed: u64,
    generators: BTreeMap<K, Generator>,
}

impl<K: Copy + Hash + Ord> Dice<K> {
    pub(crate) fn new(seed: u64) -> Self {
        Self { seed, generators: BTreeMap::new() }
    }

    pub(crate) fn of(&mut self, key: K) -> &mut Generator {
        let new = || Generator::seed_from_u64(hash_of((self.seed, key)));
        self.generators.entry(key).or_insert_with(new)
    }
}

pub(crate) fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::Dice;

    #[test]
    fn a_draw_depends_on_its_seed_and_key_and_not_on_draws_for_other_keys() {
        let (mut quiet, mut busy) = (Dice::new(7), Dice::new(7));
        let others = busy.of("other").next_u64();
        let ours = quiet.of("ours").next_u64();
        assert_eq!(busy.of("ours").next_u64(), ours);
        assert_ne!(others, ours);
        assert_ne!(Dice::new(8).of("ours").next_u64(), ours);
    }
}
