//! Eight points of the curve, one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1. They hold for every point of the curve, also those of
//! small order, so no lane needs a case of its own.

use super::field::{Field, LaneMask};
use crate::ed25519::lanes::{
    numbers::{self, D, ONE, ROOT_OF_MINUS_ONE, ZERO},
    table::{Term, sums_and_differences},
};

/// The point `(x / z, y / z)`, with `t = xy / z`.
#[derive(Clone, Copy)]
pub(super) struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// The point `(e / g, h / f)`, as an addition or a doubling leaves it.
struct Fractions {
    e: Field,
    f: Field,
    g: Field,
    h: Field,
}

/// What an addition needs of its second point.
#[derive(Clone, Copy)]
pub(super) struct Addend {
    y_plus_x: Field,
    y_minus_x: Field,
    two_z: Field,
    two_d_t: Field,
}

/// From zero to eight times a point.
pub(super) struct Table([Addend; 9]);

fn lanes_where(holds: impl Fn(usize) -> bool) -> LaneMask {
    (0..8).fold(0, |mask, lane| mask | u8::from(holds(lane)) << lane)
}

impl Point {
    /// Each encoding must be that of a point of the curve.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn decode(encodings: &[[u8; 32]; 8]) -> Self {
        let (y, z) = (Field::from_bytes(encodings), Field::in_every_lane(ONE));
        let u = y.squared().minus(&z).carried();
        let v = y.squared().times(&Field::in_every_lane(D)).plus(&z).carried();
        // This is a square root of `u / v`, or else of its negative.
        let x = u.times(&v).to_the_p_minus_5_over_8().times(&u);
        let error = x.squared().times(&v).minus(&u).carried().to_bytes();
        let other = x.times(&Field::in_every_lane(ROOT_OF_MINUS_ONE));
        let x = x.replaced_in(lanes_where(|lane| error[lane] != [0; 32]), &other);
        let roots = x.to_bytes();
        let x = x.negated_in(lanes_where(|lane| roots[lane][0] & 1 != encodings[lane][31] >> 7));
        Self { x, y, z, t: x.times(&y) }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn encodings(points: &[Self]) -> Vec<[[u8; 32]; 8]> {
        let all = Vec::from_iter(points.iter().map(|it| it.z));
        let inverses = numbers::inverses(&all, |it, n, factor| it.squared_and_times(n, factor));
        let encode = |(it, inverse): (&Self, _)| {
            numbers::encode_points(it.x.times(&inverse).to_bytes(), it.y.times(&inverse).to_bytes())
        };
        points.iter().zip(inverses).map(encode).collect()
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn identity() -> Self {
        let (zero, one) = (Field::in_every_lane(ZERO), Field::in_every_lane(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn plus(&self, other: &Addend) -> Self {
        let (c, d) = (self.t.times(&other.two_d_t), self.z.times(&other.two_z));
        self.added(&other.y_plus_x, &other.y_minus_x, &c, &d)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn plus_terms(&self, terms: &[Term; 8]) -> Self {
        let [sums, differences] = sums_and_differences(terms);
        let t = self.t.negated_in(lanes_where(|lane| terms[lane].1));
        let c = t.times(&Field::unpack(terms.map(|(it, _)| &it.two_d_t)));
        let d = self.z.plus(&self.z).carried();
        self.added(&Field::unpack(sums), &Field::unpack(differences), &c, &d)
    }

    /// `c` is `2d` times both points' `t`, and `d` is twice both points' `z`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn added(&self, y_plus_x: &Field, y_minus_x: &Field, c: &Field, d: &Field) -> Self {
        let a = self.y.minus(&self.x).carried().times(y_minus_x);
        let b = self.y.plus(&self.x).carried().times(y_plus_x);
        let (e, f) = (b.minus(&a).carried(), d.minus(c).carried());
        Fractions { e, f, g: d.plus(c).carried(), h: b.plus(&a).carried() }.point()
    }

    /// A doubling does not read `t`, so only the last one works it out. There must be one at least.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn doubled(&self, times: usize) -> Self {
        let mut doubled = Fractions::twice(&self.x, &self.y, &self.z);
        for _ in 1..times {
            let Fractions { e, f, g, h } = &doubled;
            doubled = Fractions::twice(&e.times(f), &g.times(h), &f.times(g));
        }
        doubled.point()
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn addend(&self) -> Addend {
        let Self { x, y, z, t } = self;
        Addend {
            y_plus_x: y.plus(x).carried(),
            y_minus_x: y.minus(x).carried(),
            two_z: z.plus(z).carried(),
            two_d_t: t.plus(t).carried().times(&Field::in_every_lane(D)),
        }
    }
}

impl Fractions {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn twice(x: &Field, y: &Field, z: &Field) -> Self {
        let (a, b, half_c) = (x.squared(), y.squared(), z.squared());
        let (g, h) = (a.minus(&b), a.plus(&b));
        let e = h.minus(&x.plus(y).carried().squared()).carried();
        Self { e, f: g.plus(&half_c).plus(&half_c).carried(), g: g.carried(), h: h.carried() }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn point(&self) -> Point {
        let Self { e, f, g, h } = self;
        Point { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }
}

impl Table {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn of(point: &Point) -> Self {
        let (mut multiple, step) = (Point::identity(), point.addend());
        let mut entries = [multiple.addend(); 9];
        for entry in &mut entries[1..] {
            multiple = multiple.plus(&step);
            *entry = multiple.addend();
        }
        Self(entries)
    }

    /// Each lane's point times that lane's digit, which is from -8 to 8.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn times(&self, digits: [i8; 8]) -> Addend {
        let Addend { mut y_plus_x, mut y_minus_x, mut two_z, mut two_d_t } = self.0[0];
        for (factor, entry) in (1..).zip(&self.0[1..]) {
            let lanes = lanes_where(|lane| digits[lane].unsigned_abs() == factor);
            y_plus_x = y_plus_x.replaced_in(lanes, &entry.y_plus_x);
            y_minus_x = y_minus_x.replaced_in(lanes, &entry.y_minus_x);
            two_z = two_z.replaced_in(lanes, &entry.two_z);
            two_d_t = two_d_t.replaced_in(lanes, &entry.two_d_t);
        }
        let negative = lanes_where(|lane| digits[lane] < 0);
        Addend {
            y_plus_x: y_plus_x.replaced_in(negative, &y_minus_x),
            y_minus_x: y_minus_x.replaced_in(negative, &y_plus_x),
            two_z,
            two_d_t: two_d_t.negated_in(negative),
        }
    }
}
