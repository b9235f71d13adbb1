//! Four numbers modulo `p = 2^255 - 19`, one in each lane of ten vectors. Limbs have 26 and 25 bits by turns.

use std::{arch::x86_64::*, array};

use crate::ed25519::lanes::numbers::{self, Limbs, Packed, packed};

/// The limbs of a *carried* number, which every product is, are hardly over their width. A factor's may be
/// 3.3 times that on the right of [`Field::times`], so that 19 times one has 32 bits, and 9 times on its
/// left, so that a column has 64.
#[derive(Clone, Copy)]
pub(super) struct Field([__m256i; 10]);

const fn width(limb: usize) -> u32 {
    26 - (limb as u32 & 1)
}

const fn of_2p(limb: usize) -> u64 {
    2 * ((1 << width(limb)) - if limb == 0 { 19 } else { 1 })
}

/// The compiler must see each index as a constant.
macro_rules! each_limb {
    ($i:ident => $body:expr) => { each_limb!($i => $body; 0 1 2 3 4 5 6 7 8 9) };
    ($i:ident => $body:expr; $($n:literal)*) => { [$({ const $i: usize = $n; $body }),*] };
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn in_every_lane(limbs: Limbs) -> Self {
        Self::unpack([&packed(limbs); 4])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn unpack([a, b, c, d]: [&Packed; 4]) -> Self {
        let pair = |i: usize| _mm256_set_epi64x(d[i] as i64, c[i] as i64, b[i] as i64, a[i] as i64);
        let pairs = [pair(0), pair(1), pair(2), pair(3), pair(4)];
        Self(each_limb!(I => match I % 2 {
            0 => _mm256_and_si256(pairs[I / 2], splat(u32::MAX.into())),
            _ => _mm256_srli_epi64::<32>(pairs[I / 2]),
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn pack(&self) -> [Packed; 4] {
        let pairs: [_; 5] = array::from_fn(|i| {
            _mm256_or_si256(self.0[2 * i], _mm256_slli_epi64::<32>(self.0[2 * i + 1]))
        });
        [
            pairs.map(|it| _mm256_extract_epi64::<0>(it) as u64),
            pairs.map(|it| _mm256_extract_epi64::<1>(it) as u64),
            pairs.map(|it| _mm256_extract_epi64::<2>(it) as u64),
            pairs.map(|it| _mm256_extract_epi64::<3>(it) as u64),
        ]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn plus(&self, other: &Self) -> Self {
        Self(each_limb!(I => _mm256_add_epi64(self.0[I], other.0[I])))
    }

    /// `other` must be carried. Adds `2p` too, so that no limb is negative.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn minus(&self, other: &Self) -> Self {
        let raised = each_limb!(I => _mm256_add_epi64(self.0[I], splat(of_2p(I))));
        Self(each_limb!(I => _mm256_sub_epi64(raised[I], other.0[I])))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn replaced_in(&self, lanes: [bool; 4], other: &Self) -> Self {
        let [a, b, c, d] = lanes.map(|is_replaced| -i64::from(is_replaced));
        let lanes = _mm256_set_epi64x(d, c, b, a);
        Self(each_limb!(I => _mm256_blendv_epi8(self.0[I], other.0[I], lanes)))
    }

    /// What passes `2^255` is worth 19, and two limbs of 25 bits meet one bit above their column.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub(super) fn times(&self, other: &Self) -> Self {
        let (x, y) = (&self.0, &other.0);
        // Hidden, or the compiler would widen the products below to 64 bits.
        let y19 = std::hint::black_box(each_limb!(I => _mm256_mul_epu32(y[I], splat(19))));
        let x2 = each_limb!(I => _mm256_add_epi64(x[I], x[I]));
        Self(each_limb!(K => {
            let mut sum = splat(0);
            each_limb!(I => {
                const J: usize = (10 + K - I) % 10;
                let left = if I % 2 == 1 && J % 2 == 1 { x2[I] } else { x[I] };
                let right = if I + J == K { y[J] } else { y19[J] };
                sum = _mm256_add_epi64(sum, _mm256_mul_epu32(left, right));
            });
            sum
        }))
        .carried()
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn squared(&self) -> Self {
        self.times(self)
    }

    /// Moves each limb's excess into the next, in two chains that the processor works on at once.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn carried(self) -> Self {
        let mut z = self.0;
        macro_rules! carry {
            ($($i:literal)*) => { $({
                let over = _mm256_srli_epi64::<{ width($i) as i32 }>(z[$i]);
                z[$i] = _mm256_and_si256(z[$i], splat((1 << width($i)) - 1));
                let over = if $i == 9 { times_19(over) } else { over };
                z[($i + 1) % 10] = _mm256_add_epi64(z[($i + 1) % 10], over);
            })* };
        }
        carry!(0 4 1 5 2 6 3 7 4 8 9 0);
        Self(z)
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn to_the_p_minus_5_over_8(self) -> Self {
        numbers::to_the_p_minus_5_over_8(self, |it, n, factor| it.squared_and_times(n, factor))
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn squared_and_times(mut self, squarings: usize, factor: &Self) -> Self {
        for _ in 0..squarings {
            self = self.squared();
        }
        self.times(factor)
    }

    /// The one encoding of each number, which must be carried.
    #[target_feature(enable = "avx2")]
    pub(super) fn to_bytes(self) -> [[u8; 32]; 4] {
        self.pack()
            .map(|pairs| numbers::encode(pairs.map(|it| (it & 0xffff_ffff) + (it >> 32 << 26))))
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn splat(value: u64) -> __m256i {
    _mm256_set1_epi64x(value as i64)
}

/// The multiplier would read only 32 bits of it.
#[inline]
#[target_feature(enable = "avx2")]
fn times_19(vector: __m256i) -> __m256i {
    let times_3 = _mm256_add_epi64(vector, _mm256_slli_epi64::<1>(vector));
    _mm256_add_epi64(times_3, _mm256_slli_epi64::<4>(vector))
}
