//! Eight numbers modulo `p = 2^255 - 19`, one in each lane of five vectors.

use std::arch::x86_64::*;

use crate::ed25519::lanes::numbers::{self, BITS, Limbs, MASK, Packed};

/// One bit for each lane.
pub(super) type LaneMask = __mmask8;

/// Every limb is under `2^52`, which is all that the multiplier reads.
#[derive(Clone, Copy)]
pub(super) struct Field([__m512i; 5]);

/// The result of a few additions, whose limbs may be too large to multiply.
#[derive(Clone, Copy)]
pub(super) struct Sum([__m512i; 5]);

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn plus(mut self, other: &Field) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]);
        }
        self
    }

    /// Adds `4p` too, so that no limb is negative.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn minus(mut self, other: &Field) -> Self {
        for i in 0..5 {
            let of_4p = splat(4 * if i == 0 { MASK - 18 } else { MASK });
            self.0[i] = _mm512_sub_epi64(_mm512_add_epi64(self.0[i], of_4p), other.0[i]);
        }
        self
    }

    /// Moves each limb's excess into the next. That of the last is worth 19 times the first.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn carried(self) -> Field {
        let mut limbs = self.0;
        for (i, limb) in limbs.iter_mut().enumerate() {
            let kept = _mm512_and_si512(*limb, splat(MASK));
            let carry = _mm512_srli_epi64::<BITS>(self.0[(i + 4) % 5]);
            *limb = match i {
                0 => _mm512_madd52lo_epu64(kept, carry, splat(19)),
                _ => _mm512_add_epi64(kept, carry),
            };
        }
        Field(limbs)
    }
}

/// The columns of a long multiplication. The multiplier gives the low and the high 52 bits apart.
struct Columns {
    low: [__m512i; 10],
    high: [__m512i; 10],
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn new() -> Self {
        Self { low: [splat(0); 10], high: [splat(0); 10] }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_product(&mut self, column: usize, one: __m512i, other: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], one, other);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], one, other);
    }

    /// A high half begins at bit 52 and the next column at bit 51, so it counts twice. The total is under `2^56`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn total(&self, column: usize) -> __m512i {
        _mm512_add_epi64(self.low[column], twice(self.high[column]))
    }

    /// The upper five columns are worth 19 times the lower five.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduced(&self) -> Field {
        let mut limbs = [splat(0); 5];
        for (i, limb) in limbs.iter_mut().enumerate() {
            let upper = self.total(i + 5);
            let times_18 = _mm512_add_epi64(_mm512_slli_epi64::<4>(upper), twice(upper));
            *limb = _mm512_add_epi64(_mm512_add_epi64(self.total(i), upper), times_18);
        }
        Sum(limbs).carried()
    }
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn in_every_lane([a, b, c, d, e]: Limbs) -> Self {
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn unpack([a, b, c, d, e, f, g, h]: [&Packed; 8]) -> Self {
        let mut limbs = [splat(0); 5];
        for (i, limb) in limbs.iter_mut().enumerate() {
            let at = |number: &Packed| number[i] as i64;
            let words = _mm512_set_epi64(at(h), at(g), at(f), at(e), at(d), at(c), at(b), at(a));
            let lower = _mm512_and_si512(words, splat(u32::MAX.into()));
            *limb =
                _mm512_add_epi64(lower, _mm512_slli_epi64::<26>(_mm512_srli_epi64::<32>(words)));
        }
        Self(limbs)
    }

    /// Each number is little-endian, and its last bit is ignored.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn from_bytes(numbers: &[[u8; 32]; 8]) -> Self {
        let mut limbs = [splat(0); 5];
        for (lane, bytes) in numbers.iter().enumerate() {
            for (limb, value) in limbs.iter_mut().zip(numbers::decode(bytes)) {
                *limb = _mm512_mask_set1_epi64(*limb, 1 << lane, value as i64);
            }
        }
        Self(limbs)
    }

    /// The one encoding of each number that is under `p`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn to_bytes(self) -> [[u8; 32]; 8] {
        let mut numbers = [[0; 5]; 8];
        for (lane, limbs) in numbers.iter_mut().enumerate() {
            for (limb, vector) in limbs.iter_mut().zip(self.0) {
                *limb = _mm512_mask_reduce_or_epi64(1 << lane, vector) as u64;
            }
        }
        numbers.map(numbers::encode)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn plus(&self, other: &Self) -> Sum {
        Sum(self.0).plus(other)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn minus(&self, other: &Self) -> Sum {
        Sum(self.0).minus(other)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn negated_in(&self, lanes: LaneMask) -> Self {
        self.replaced_in(lanes, &Sum([splat(0); 5]).minus(self).carried())
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn replaced_in(mut self, lanes: LaneMask, by: &Self) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_mask_mov_epi64(self.0[i], lanes, by.0[i]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        let mut columns = Columns::new();
        for i in 0..5 {
            for j in 0..5 {
                columns.add_product(i + j, self.0[i], other.0[j]);
            }
        }
        columns.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn squared(&self) -> Self {
        let mut columns = Columns::new();
        for i in 0..5 {
            for j in i + 1..5 {
                columns.add_product(i + j, self.0[i], self.0[j]);
            }
        }
        for i in 0..10 {
            (columns.low[i], columns.high[i]) = (twice(columns.low[i]), twice(columns.high[i]));
        }
        for i in 0..5 {
            columns.add_product(2 * i, self.0[i], self.0[i]);
        }
        columns.reduced()
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn to_the_p_minus_5_over_8(self) -> Self {
        numbers::to_the_p_minus_5_over_8(self, |it, n, factor| it.squared_and_times(n, factor))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn squared_and_times(mut self, squarings: usize, factor: &Self) -> Self {
        for _ in 0..squarings {
            self = self.squared();
        }
        self.times(factor)
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn twice(vector: __m512i) -> __m512i {
    _mm512_add_epi64(vector, vector)
}
