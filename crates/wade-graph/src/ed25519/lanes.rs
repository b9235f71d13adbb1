//! Eight checks side by side, in the vector lanes of a processor that has AVX-512 IFMA.
//!
//! Each lane works out its own `[s]B - [k]A` and encodes it. Nothing is summed across lanes, so this is
//! no batch verification, and every verdict is that of a single check (journal/signatures.md).

mod field;
mod point;

use std::{array, sync::OnceLock};

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use self::point::{Point, Table};
use super::{Equation, multiples::signed_digits};

const DIGITS: usize = 64;

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Lanes(());

impl Lanes {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    /// The encoding of each equation's `[s]B - [k]A`.
    #[expect(unsafe_code, reason = "there is no safe way to call what needs a processor's feature")]
    pub(super) fn solve(self, equations: &[Equation]) -> Vec<[u8; 32]> {
        // SAFETY: only `detect` makes a `Lanes`, and it has found both features.
        let solve = |some: &[Equation]| unsafe { solve_eight(some) };
        equations.chunks(8).flat_map(solve).take(equations.len()).collect()
    }
}

/// Spare lanes repeat the first `equations`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn solve_eight(equations: &[Equation]) -> [[u8; 32]; 8] {
    static BASE: OnceLock<Table> = OnceLock::new();
    let base = BASE.get_or_init(|| Table::of(&Point::decode(&[ED25519_BASEPOINT_COMPRESSED.0; 8])));
    let equations: [_; 8] = array::from_fn(|lane| &equations[lane % equations.len()]);
    let keys = Table::of(&Point::decode(&equations.map(|it| it.key.bytes)));
    let (s, k) = (digits(equations.map(|it| &it.s)), digits(equations.map(|it| &it.k)));

    let mut sum = Point::identity();
    for (s, k) in s.into_iter().zip(k).rev() {
        sum = sum.times_16().plus(&base.times(s)).plus(&keys.times(k.map(|digit| -digit)));
    }
    sum.encode()
}

/// For each place in base 16, lowest first, the digits of all lanes.
fn digits(scalars: [&Scalar; 8]) -> [[i8; 8]; DIGITS] {
    let mut places = [[0; 8]; DIGITS];
    for (lane, scalar) in scalars.into_iter().enumerate() {
        for (place, digit) in places.iter_mut().zip(signed_digits(scalar, 4)) {
            place[lane] = digit as i8;
        }
    }
    places
}
