//! Four points of the curve, one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1, which hold for every point. They differ from those of the
//! eight lanes in carrying next to nothing: see [`Field`] for how large a factor may be.

use super::field::Field;
use crate::ed25519::lanes::{
    numbers::{self, D, ONE, ROOT_OF_MINUS_ONE, ZERO},
    table::{Addend, Term, sums_and_differences},
};

/// The point `(x / z, y / z)`, with `t = xy / z`. All four are carried.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

impl Point {
    #[target_feature(enable = "avx2")]
    pub(crate) fn identity() -> Self {
        let (zero, one) = (Field::in_every_lane(ZERO), Field::in_every_lane(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// In every lane. The encoding must be that of a point of the curve.
    #[target_feature(enable = "avx2")]
    pub(crate) fn decode(encoding: &[u8; 32]) -> Self {
        let Self { x: zero, z, .. } = Self::identity();
        let y = Field::in_every_lane(numbers::decode(encoding));
        let u = y.squared().minus(&z).carried();
        let v = y.squared().times(&Field::in_every_lane(D)).plus(&z);
        // This is a square root of `u / v`, or else of its negative.
        let mut x = u.times(&v).to_the_p_minus_5_over_8().times(&u);
        if x.squared().times(&v).minus(&u).carried().to_bytes()[0] != [0; 32] {
            x = x.times(&Field::in_every_lane(ROOT_OF_MINUS_ONE));
        }
        if x.to_bytes()[0][0] & 1 != encoding[31] >> 7 {
            x = zero.minus(&x).carried();
        }
        Self { x, y, z, t: x.times(&y) }
    }

    /// Each one's `x` and `y` proper, by one inversion for all.
    #[target_feature(enable = "avx2")]
    fn coordinates(points: &[Self]) -> impl Iterator<Item = (Field, Field)> {
        let all = Vec::from_iter(points.iter().map(|it| it.z));
        let inverses = numbers::inverses(&all, |it, n, factor| it.squared_and_times(n, factor));
        points
            .iter()
            .zip(inverses)
            .map(|(it, inverse)| (it.x.times(&inverse), it.y.times(&inverse)))
    }

    #[target_feature(enable = "avx2")]
    pub(crate) fn encodings(points: &[Self]) -> Vec<[[u8; 32]; 4]> {
        Self::coordinates(points)
            .map(|(x, y)| numbers::encode_points(x.to_bytes(), y.to_bytes()))
            .collect()
    }

    #[target_feature(enable = "avx2")]
    pub(crate) fn addends(points: &[Self]) -> impl Iterator<Item = [Addend; 4]> {
        Self::coordinates(points).map(|(x, y)| {
            let (sums, differences) = (y.plus(&x).carried().pack(), y.minus(&x).carried().pack());
            let products = times_two_d(&x.times(&y)).pack();
            std::array::from_fn(|lane| Addend {
                y_plus_x: sums[lane],
                y_minus_x: differences[lane],
                two_d_t: products[lane],
            })
        })
    }

    #[target_feature(enable = "avx2")]
    pub(crate) fn replaced_in(&self, lanes: [bool; 4], by: &Self) -> Self {
        let (x, y) = (self.x.replaced_in(lanes, &by.x), self.y.replaced_in(lanes, &by.y));
        Self { x, y, z: self.z.replaced_in(lanes, &by.z), t: self.t.replaced_in(lanes, &by.t) }
    }

    /// A doubling does not read `t`, so only the last one works it out.
    #[target_feature(enable = "avx2")]
    pub(crate) fn doubled(mut self, times: usize) -> Self {
        for left in (0..times).rev() {
            let (a, b, half_c) = (self.x.squared(), self.y.squared(), self.z.squared());
            let (g, h) = (a.minus(&b), a.plus(&b));
            let e = h.minus(&self.x.plus(&self.y).squared()).carried();
            let f = g.plus(&half_c).plus(&half_c);
            (self.x, self.y, self.z) = (f.times(&e), g.times(&h), f.times(&g));
            if left == 0 {
                self.t = e.times(&h);
            }
        }
        self
    }

    /// Once this point, twice, and so on.
    #[target_feature(enable = "avx2")]
    pub(crate) fn multiples(self) -> impl Iterator<Item = Self> {
        let (two_d_t, two_z) = (times_two_d(&self.t), self.z.plus(&self.z));
        let (sum, difference) = (self.y.plus(&self.x), self.y.minus(&self.x));
        std::iter::successors(Some(self), move |it| {
            Some(it.plus(&sum, &difference, &it.t.times(&two_d_t), &it.z.times(&two_z)))
        })
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub(crate) fn plus_terms(&self, terms: &[Term; 4]) -> Self {
        let [sums, differences] = sums_and_differences(terms);
        let negative = Field::in_every_lane(ZERO).minus(&self.t);
        let t = self.t.replaced_in(terms.map(|(_, less)| less), &negative);
        let c = t.times(&Field::unpack(terms.map(|(it, _)| &it.two_d_t)));
        self.plus(&Field::unpack(sums), &Field::unpack(differences), &c, &self.z.plus(&self.z))
    }

    /// `c` is `2d` times both points' `t`, and `d` is twice both points' `z`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(&self, y_plus_x: &Field, y_minus_x: &Field, c: &Field, d: &Field) -> Self {
        let (a, b) = (self.y.minus(&self.x).times(y_minus_x), self.y.plus(&self.x).times(y_plus_x));
        // Only `f` can be over three times a carried number, so it is always on the left.
        let (e, f, g, h) = (b.minus(&a), d.minus(c), d.plus(c), b.plus(&a));
        Self { x: f.times(&e), y: g.times(&h), z: f.times(&g), t: e.times(&h) }
    }
}

#[target_feature(enable = "avx2")]
fn times_two_d(number: &Field) -> Field {
    number.plus(number).times(&Field::in_every_lane(D))
}
