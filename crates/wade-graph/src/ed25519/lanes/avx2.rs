//! Four checks at a time, for a processor that has AVX2.
//!
//! Its multiplier is too narrow to gain much on doublings, so both points are looked up in tables. That
//! pays where one key's signatures come together, as a resync's do.

mod field;
mod point;
mod table;

use std::{
    slice,
    sync::{Arc, OnceLock},
};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use self::{
    point::{IDENTITY, Point},
    table::{Shape, Table},
};
use crate::ed25519::{Equation, busy::BusyKeys, solve_by_tables};

const OF_BASE: Shape = Shape { width: 9, stride: 1 };
/// No key's digits are narrower than four bits.
const MAX_DIGITS: usize = 64;

static BUSY_KEYS: BusyKeys<Table> = BusyKeys::new();

/// An equation, its place among the others, and the table of its key.
type Tabled<'a> = (&'a Equation, usize, Arc<Table>);

#[target_feature(enable = "avx2")]
pub(super) fn solve(equations: &[Equation]) -> Vec<[u8; 32]> {
    let (mut solutions, mut tabled) = (Vec::with_capacity(equations.len()), Vec::new());
    for run in equations.chunk_by(|a, b| a.key == b.key) {
        // Live events come in any order, and their keys would only push each other's tables out.
        let key = Some(&run[0].key).filter(|_| run.len() > 1);
        let table = key
            .and_then(|key| BUSY_KEYS.count_uses(key, run.len(), |it| Table::of(&key.bytes, it)));
        for equation in run {
            tabled.extend(table.clone().map(|table| (equation, solutions.len(), table)));
            solutions.push(match table {
                Some(_) => [0; 32],
                None => solve_by_tables(slice::from_ref(equation))[0],
            });
        }
    }
    if tabled.is_empty() {
        return solutions;
    }
    tabled.sort_by_key(|(.., table)| table.shape);
    let alike = tabled.chunk_by(|(.., a), (.., b)| a.shape == b.shape);
    let fours = Vec::from_iter(alike.flat_map(|alike| alike.chunks(4)));
    let sums = Vec::from_iter(fours.iter().map(|four| add_up(four)));
    for (four, encodings) in fours.iter().zip(Point::encodings(&sums)) {
        four.iter().zip(encodings).for_each(|(&(_, at, _), encoding)| solutions[at] = encoding);
    }
    solutions
}

/// Their tables have one shape. Spare lanes add up nothing.
#[target_feature(enable = "avx2")]
fn add_up(four: &[Tabled]) -> Point {
    static BASE: OnceLock<Table> = OnceLock::new();
    let base = BASE.get_or_init(|| Table::of(&ED25519_BASEPOINT_COMPRESSED.0, OF_BASE));
    let mut of_key = [[(&IDENTITY, false); 4]; MAX_DIGITS];
    let mut of_base = [[(&IDENTITY, false); 4]; OF_BASE.digits()];
    for (lane, (equation, _, table)) in four.iter().enumerate() {
        for (place, (addend, less)) in of_key.iter_mut().zip(table.terms(&equation.k)) {
            place[lane] = (addend, !less);
        }
        of_base.iter_mut().zip(base.terms(&equation.s)).for_each(|(place, it)| place[lane] = it);
    }

    let (shape, mut sum) = (four[0].2.shape, Point::identity());
    for pass in (0..shape.stride).rev() {
        for terms in of_key[pass..shape.digits()].iter().step_by(shape.stride) {
            sum = sum.plus_terms(terms);
        }
        sum = sum.doubled(if pass > 0 { shape.width } else { 0 });
    }
    for terms in &of_base {
        sum = sum.plus_terms(terms);
    }
    sum
}
