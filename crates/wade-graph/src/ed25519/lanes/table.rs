//! The multiples of a fixed point that the digits of a scalar can stand for.

use std::{
    arch::x86_64::{_MM_HINT_T1, _mm_prefetch},
    array, ptr,
};

use curve25519_dalek::Scalar;

use super::{
    avx2::point::Point,
    numbers::{ONE, Packed, ZERO, packed},
};
use crate::ed25519::{
    busy,
    multiples::{SCALAR_BITS, signed_digits},
};

/// One point with `z = 1`, as an addition needs it.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Addend {
    pub(super) y_plus_x: Packed,
    pub(super) y_minus_x: Packed,
    pub(super) two_d_t: Packed,
}

pub(super) static IDENTITY: Addend =
    Addend { y_plus_x: packed(ONE), y_minus_x: packed(ONE), two_d_t: packed(ZERO) };

/// An addend, and whether it is to be subtracted.
pub(super) type Term<'a> = (&'a Addend, bool);

/// The `y + x` and the `y - x` of each. Negating a point swaps the two.
#[inline]
pub(super) fn sums_and_differences<'a, const N: usize>(
    terms: &[Term<'a>; N],
) -> [[&'a Packed; N]; 2] {
    let sums = terms.map(|(it, less)| if less { &it.y_minus_x } else { &it.y_plus_x });
    [sums, terms.map(|(it, less)| if less { &it.y_plus_x } else { &it.y_minus_x })]
}

/// Digits have `width` bits. A table has a row for every `stride`th, and doublings make up the rest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shape {
    pub(super) width: usize,
    pub(super) stride: usize,
}

impl Shape {
    pub(super) const fn digits(self) -> usize {
        SCALAR_BITS.div_ceil(self.width)
    }

    fn row_length(self) -> usize {
        1 << (self.width - 1)
    }
}

pub(super) struct Table {
    pub(super) shape: Shape,
    /// Row `i` holds `d * 2^(i * stride * width)` times the point, for `d` from 1 to `2^(width - 1)`.
    rows: Box<[Addend]>,
}

impl Table {
    /// Each of four lanes makes one row in four. A processor with wider lanes has these too.
    #[target_feature(enable = "avx2")]
    pub(super) fn of(encoding: &[u8; 32], shape: Shape) -> Self {
        let (count, length) = (shape.digits().div_ceil(shape.stride), shape.row_length());
        let (mut unit, mut points) = (Point::decode(encoding), Vec::new());
        let mut units = unit;
        for row in 0..count.next_multiple_of(4) {
            unit = unit.doubled(if row > 0 { shape.width * shape.stride } else { 0 });
            units = units.replaced_in(array::from_fn(|lane| lane == row % 4), &unit);
            if row % 4 == 3 {
                points.extend(units.multiples().take(length));
            }
        }
        let mut rows = vec![IDENTITY; 4 * points.len()];
        for (nth, addends) in Point::addends(&points).enumerate() {
            for (lane, addend) in addends.into_iter().enumerate() {
                rows[(nth / length * 4 + lane) * length + nth % length] = addend;
            }
        }
        Self { shape, rows: rows.into() }
    }

    /// What each digit of `scalar` stands for, lowest first. Each is asked for from memory, so that
    /// the misses of a cold table overlap.
    #[target_feature(enable = "avx2")]
    pub(super) fn terms(&self, scalar: &Scalar) -> impl Iterator<Item = Term<'_>> {
        let shape = self.shape;
        let rows = self.rows.chunks_exact(shape.row_length());
        let rows = rows.flat_map(move |row| std::iter::repeat_n(row, shape.stride));
        rows.zip(signed_digits(scalar, shape.width)).take(shape.digits()).map(|(row, digit)| {
            let addend = digit.unsigned_abs().checked_sub(1).map_or(&IDENTITY, |it| &row[it]);
            _mm_prefetch::<_MM_HINT_T1>(ptr::from_ref(&addend.y_plus_x).cast());
            _mm_prefetch::<_MM_HINT_T1>(ptr::from_ref(&addend.two_d_t).cast());
            (addend, digit < 0)
        })
    }
}

impl busy::Table for Table {
    type Shape = Shape;

    /// These take 16, 176 and 512 KiB.
    const STEPS: [(u32, Shape); 3] = [
        (4, Shape { width: 4, stride: 4 }),
        (128, Shape { width: 6, stride: 1 }),
        (2048, Shape { width: 8, stride: 1 }),
    ];

    fn size_in_bytes(&self) -> usize {
        size_of_val(&*self.rows)
    }
}
