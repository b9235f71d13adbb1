//! The set of an event's ancestors, in a few words.

/// An event's place among all of a room's events. Parents come before their children.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u32);

impl Position {
    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }

    fn word_and_bit(self) -> (usize, u64) {
        (self.0 as usize / 64, 1 << (self.0 % 64))
    }
}

/// A set of positions. An event descends from everything but the last moments before it, so only
/// that ragged end is stored.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ancestry {
    /// How many words of ones come before `words`.
    full_words: usize,
    words: Vec<u64>,
}

impl Ancestry {
    pub(crate) fn contains(&self, position: Position) -> bool {
        let (word, bit) = position.word_and_bit();
        word.checked_sub(self.full_words)
            .is_none_or(|at| self.words.get(at).is_some_and(|word| word & bit != 0))
    }

    /// The set has every position before this one.
    pub(crate) fn whole_until(&self) -> Position {
        Position(64 * self.full_words as u32)
    }

    pub(crate) fn insert(&mut self, position: Position) {
        let (word, bit) = position.word_and_bit();
        self.set(word, bit);
        self.trim();
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        if let Some(ahead) = other.full_words.checked_sub(self.full_words) {
            self.words.drain(..ahead.min(self.words.len()));
            self.full_words = other.full_words;
        }
        for (word, &bits) in (other.full_words..).zip(&other.words) {
            self.set(word, bits);
        }
        self.trim();
    }

    fn set(&mut self, word: usize, bits: u64) {
        if let Some(at) = word.checked_sub(self.full_words) {
            self.words.resize(self.words.len().max(at + 1), 0);
            self.words[at] |= bits;
        }
    }

    fn trim(&mut self) {
        let full = self.words.iter().take_while(|&&word| word == u64::MAX).count();
        self.words.drain(..full);
        self.full_words += full;
    }
}
