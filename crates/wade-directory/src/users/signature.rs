//! A few bytes that say which words a text cannot have.

/// A bit for each three bytes that follow each other in the text.
#[derive(Clone, Copy, Default)]
pub(super) struct Signature([u64; 8]);

impl Signature {
    /// It rules nothing out.
    pub(super) const FULL: Self = Self([u64::MAX; _]);

    pub(super) fn of<'t>(texts: impl IntoIterator<Item = &'t str>) -> Self {
        /// A longer text would set nearly all the bits anyway.
        const MOST_BYTES: usize = 16 << 10;
        let mut signature = Self::default();
        for text in texts {
            if text.len() > MOST_BYTES {
                return Self::FULL;
            }
            for three in text.as_bytes().windows(3) {
                let number = u32::from_le_bytes([three[0], three[1], three[2], 0]);
                let bit = number.wrapping_mul(0x9e37_79b9) >> (u32::BITS - 9);
                signature.0[bit as usize / 64] |= 1 << (bit % 64);
            }
        }
        signature
    }

    /// False only if this text lacks one of the texts of `other`.
    pub(super) fn may_have(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).fold(0, |lacking, (own, other)| lacking | other & !own) == 0
    }
}
