//! Multiplying a fixed point by looking its multiples up.

use std::iter::successors;

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::busy::Table;

/// A reduced scalar has 253 bits, and writing it with signed digits may carry into one more.
pub(super) const SCALAR_BITS: usize = 254;

/// For each digit of a scalar in base `2^width`, the multiples of a point that it can stand for.
///
/// Time depends on the scalar, so this is only for public ones.
pub(super) struct Multiples {
    width: usize,
    /// Row `i` holds `d * 2^(i * width)` times the point, for `d` from 1 to `2^(width - 1)`.
    rows: Box<[EdwardsPoint]>,
}

impl Multiples {
    /// `width` is at most 16.
    pub(super) fn of(point: EdwardsPoint, width: usize) -> Self {
        let (count, length) = (SCALAR_BITS.div_ceil(width), 1 << (width - 1));
        let mut rows = Vec::with_capacity(count * length);
        for _ in 0..count {
            let unit = rows.last().map_or(point, |half| half + half);
            rows.push(unit);
            rows.extend(successors(Some(unit + unit), |last| Some(last + unit)).take(length - 1));
        }
        Self { width, rows: rows.into() }
    }

    pub(super) fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let length = 1 << (self.width - 1);
        // Copied out before any is added, so that the misses of a cold table overlap.
        let mut terms = Vec::with_capacity(self.rows.len() / length);
        for (row, digit) in self.rows.chunks_exact(length).zip(signed_digits(scalar, self.width)) {
            if let Some(column) = digit.unsigned_abs().checked_sub(1) {
                terms.push((row[column], digit < 0));
            }
        }
        terms.iter().fold(EdwardsPoint::default(), |sum, (term, is_negative)| {
            if *is_negative { sum - term } else { sum + term }
        })
    }
}

impl Table for Multiples {
    /// The width.
    type Shape = usize;

    const STEPS: [(u32, usize); 3] = [(6, 4), (128, 6), (1024, 8)];

    fn size_in_bytes(&self) -> usize {
        size_of_val(&*self.rows)
    }
}

/// The digits in base `2^width`, lowest first, each at most half the base from zero.
pub(super) fn signed_digits(scalar: &Scalar, width: usize) -> impl Iterator<Item = isize> {
    let byte = |index| isize::from(scalar.as_bytes().get(index).copied().unwrap_or(0));
    let base = 1 << width;
    (0..).step_by(width).scan(0, move |carry, bit: usize| {
        let window = byte(bit / 8) | byte(bit / 8 + 1) << 8 | byte(bit / 8 + 2) << 16;
        let digit = (window >> (bit % 8) & (base - 1)) + *carry;
        *carry = isize::from(digit > base / 2);
        Some(digit - *carry * base)
    })
}
