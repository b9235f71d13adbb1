//! A message's text, prepared so that thousands of users can each look for their names in it.

/// The text in lowercase.
pub(crate) struct Body {
    pub(super) text: String,
    pub(super) pairs: Pairs,
}

impl Body {
    pub(super) fn new(text: &str) -> Self {
        let text = text.to_lowercase();
        Self { pairs: Pairs::of(&text), text }
    }
}

/// A Bloom filter of the pairs of adjacent bytes in a text. A message that lacks one of a name's
/// pairs cannot contain that name, and its text need not be read.
#[derive(Clone, Copy, Default)]
pub(super) struct Pairs([u64; 4]);

impl Pairs {
    pub(super) fn of(text: &str) -> Self {
        let mut bits = [0; 4];
        for pair in text.as_bytes().windows(2) {
            let bit = pair[0].wrapping_mul(37).wrapping_add(pair[1]);
            bits[usize::from(bit / 64)] |= 1 << (bit % 64);
        }
        Self(bits)
    }

    pub(super) fn include(self, other: Self) -> bool {
        self.0.into_iter().zip(other.0).all(|(ours, theirs)| theirs & !ours == 0)
    }
}
