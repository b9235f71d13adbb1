//! Looking both points up in tables, which takes a sixth of the multiplications that doubling them does.
//! That pays where one key's signatures come together, as a resync's do.

use std::sync::{Arc, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::table::{IDENTITY, Shape, Table, Term};
use crate::ed25519::{Equation, busy::BusyKeys};

const OF_BASE: Shape = Shape { width: 9, stride: 1 };
/// No key's digits are narrower than four bits.
const MAX_DIGITS: usize = 64;

static BASE: OnceLock<Table> = OnceLock::new();
static BUSY_KEYS: BusyKeys<Table> = BusyKeys::new();

/// An equation, its place among the others, and the table of its key.
type Tabled<'a> = (&'a Equation, usize, Arc<Table>);

/// What `N` lanes are to add up. Spare lanes add up nothing.
pub(super) struct Terms<'a, const N: usize> {
    shape: Shape,
    of_key: [[Term<'a>; N]; MAX_DIGITS],
    of_base: [[Term<'a>; N]; OF_BASE.digits()],
}

impl<'a, const N: usize> Terms<'a, N> {
    /// Their tables must have one shape.
    #[target_feature(enable = "avx2")]
    fn of(equations: &'a [Tabled]) -> Self {
        let base = BASE.get_or_init(|| Table::of(&ED25519_BASEPOINT_COMPRESSED.0, OF_BASE));
        let (shape, nothing) = (equations[0].2.shape, [(&IDENTITY, false); N]);
        let mut terms = Self { shape, of_key: [nothing; _], of_base: [nothing; _] };
        for (lane, (equation, _, table)) in equations.iter().enumerate() {
            for (place, (addend, less)) in terms.of_key.iter_mut().zip(table.terms(&equation.k)) {
                place[lane] = (addend, !less);
            }
            for (place, term) in terms.of_base.iter_mut().zip(base.terms(&equation.s)) {
                place[lane] = term;
            }
        }
        terms
    }

    #[inline]
    pub(super) fn add_up<P>(
        &self,
        mut sum: P,
        plus: impl Fn(&P, &[Term; N]) -> P,
        doubled: impl Fn(P, usize) -> P,
    ) -> P {
        let Shape { width, stride } = self.shape;
        for pass in (0..stride).rev() {
            for terms in self.of_key[pass..self.shape.digits()].iter().step_by(stride) {
                sum = plus(&sum, terms);
            }
            if pass > 0 {
                sum = doubled(sum, width);
            }
        }
        self.of_base.iter().fold(sum, |sum, terms| plus(&sum, terms))
    }
}

/// The encoding of each equation's `[s]B - [k]A`. Those whose keys have earned no table go to `solve_rest`.
#[target_feature(enable = "avx2")]
pub(super) fn solve<const N: usize, P>(
    equations: &[Equation],
    add_up: impl Fn(&Terms<N>) -> P,
    encode: impl Fn(&[P]) -> Vec<[[u8; 32]; N]>,
    solve_rest: impl Fn(&[Equation]) -> Vec<[u8; 32]>,
) -> Vec<[u8; 32]> {
    let (mut tabled, mut rest, mut places_of_rest) = (Vec::new(), Vec::new(), Vec::new());
    for run in equations.chunk_by(|a, b| a.key == b.key) {
        // Live events come in any order, and their keys would only push each other's tables out.
        let (key, places) =
            (Some(&run[0].key).filter(|_| run.len() > 2), tabled.len() + rest.len()..);
        match key
            .and_then(|key| BUSY_KEYS.count_uses(key, run.len(), |it| Table::of(&key.bytes, it)))
        {
            Some(table) => {
                tabled.extend(run.iter().zip(places).map(|(it, at)| (it, at, table.clone())))
            }
            None => {
                places_of_rest.extend(places.take(run.len()));
                rest.extend_from_slice(run);
            }
        }
    }
    let mut solutions = vec![[0; 32]; equations.len()];
    if !rest.is_empty() {
        places_of_rest.into_iter().zip(solve_rest(&rest)).for_each(|(at, it)| solutions[at] = it);
    }
    if !tabled.is_empty() {
        tabled.sort_by_key(|(.., table)| table.shape);
        let alike = tabled.chunk_by(|(.., a), (.., b)| a.shape == b.shape);
        let groups = Vec::from_iter(alike.flat_map(|alike| alike.chunks(N)));
        let sums = Vec::from_iter(groups.iter().map(|group| add_up(&Terms::of(group))));
        for (group, encodings) in groups.iter().zip(encode(&sums)) {
            group.iter().zip(encodings).for_each(|(&(_, at, _), it)| solutions[at] = it);
        }
    }
    solutions
}
