//! Eight checks at a time, for a processor that has AVX-512 IFMA.

mod field;
mod point;

use std::{array, sync::OnceLock};

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use self::point::{Point, Table};
use super::tabled::{self, Terms};
use crate::ed25519::{Equation, multiples::signed_digits};

const DIGITS: usize = 64;

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn solve(equations: &[Equation]) -> Vec<[u8; 32]> {
    let add_up = |terms: &Terms<8>| {
        terms.add_up(Point::identity(), |sum, it| sum.plus_terms(it), |sum, n| sum.doubled(n))
    };
    let solve_rest = |rest: &[Equation]| {
        let sums = Vec::from_iter(rest.chunks(8).map(|eight| by_doubling(eight)));
        Point::encodings(&sums).into_flattened()
    };
    tabled::solve(equations, add_up, |sums| Point::encodings(sums), solve_rest)
}

/// Nothing is kept for a key, so order does not matter. Spare lanes repeat the first `equations`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn by_doubling(equations: &[Equation]) -> Point {
    static BASE: OnceLock<Table> = OnceLock::new();
    let base = BASE.get_or_init(|| Table::of(&Point::decode(&[ED25519_BASEPOINT_COMPRESSED.0; 8])));
    let equations: [_; 8] = array::from_fn(|lane| &equations[lane % equations.len()]);
    let keys = Table::of(&Point::decode(&equations.map(|it| it.key.bytes)));
    let (s, k) = (digits(equations.map(|it| &it.s)), digits(equations.map(|it| &it.k)));

    let mut sum = Point::identity();
    for (s, k) in s.into_iter().zip(k).rev() {
        sum = sum.doubled(4).plus(&base.times(s)).plus(&keys.times(k.map(|digit| -digit)));
    }
    sum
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
