//! Four checks at a time, for a processor that has AVX2.

mod field;
pub(super) mod point;

use self::point::Point;
use super::tabled::{self, Terms};
use crate::ed25519::{Equation, solve_by_tables};

/// Its multiplier is too narrow to gain on a key that has no table.
#[target_feature(enable = "avx2")]
pub(super) fn solve(equations: &[Equation]) -> Vec<[u8; 32]> {
    let add_up = |terms: &Terms<4>| {
        terms.add_up(Point::identity(), |sum, it| sum.plus_terms(it), |sum, n| sum.doubled(n))
    };
    tabled::solve(equations, add_up, |sums| Point::encodings(sums), solve_by_tables)
}
