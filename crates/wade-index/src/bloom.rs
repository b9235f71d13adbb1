//! A set of strings that may seem to have one that it lacks. Its layout and its hash are part of the schema.

use wade_limits::reading::WORD_FILTER_BYTES;

/// With these, one block in a hundred is read for a key that it lacks.
const BITS_PER_KEY: usize = 10;
const PROBES: u64 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    /// FNV-1a, by character.
    pub(crate) fn of(text: impl Iterator<Item = char>) -> Self {
        let mix = |hash: u64, c| (hash ^ u64::from(c)).wrapping_mul(0x100_0000_01b3);
        Self(text.fold(0xcbf2_9ce4_8422_2325, mix))
    }

    /// The bytes and bits that stand for it in a filter of `length` bytes.
    fn probes(self, length: usize) -> impl Iterator<Item = (usize, u8)> {
        (0..PROBES).map(move |probe| {
            // SplitMix64's first steps, since FNV leaves similar words with similar hashes.
            let mixed = self.0.wrapping_add(probe.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let bit = (mixed >> 32) as usize % (8 * length);
            (bit / 8, 1 << (bit % 8))
        })
    }

    /// False only if the `filter` was made without it.
    pub(crate) fn may_be_in(self, filter: &[u8]) -> bool {
        !filter.is_empty() && self.probes(filter.len()).all(|(byte, bit)| filter[byte] & bit != 0)
    }
}

/// A Bloom filter of at least `fewest_bytes`.
pub(crate) fn filter_of(mut keys: Vec<Key>, fewest_bytes: usize) -> Vec<u8> {
    keys.sort_unstable();
    keys.dedup();
    let length = (keys.len() * BITS_PER_KEY).div_ceil(8).clamp(fewest_bytes, WORD_FILTER_BYTES);
    let mut filter = vec![0; length];
    for (byte, bit) in keys.into_iter().flat_map(|key| key.probes(length)) {
        filter[byte] |= bit;
    }
    filter
}
