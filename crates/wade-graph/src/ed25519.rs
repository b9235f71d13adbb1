//! The one rule by which every signature is checked, and the two ways that make it cheap.
//!
//! The rule is libsodium's, as Synapse uses it (ruling 2): `[s]B - [k]A` must encode to the very
//! bytes of `R`, with `s` reduced and neither `A` nor `R` of small order. Vector lanes and tables change how
//! that point is added up and never which point it is, so no verdict depends on the processor or on what is cached.

mod busy;
#[cfg(target_arch = "x86_64")]
mod lanes;
mod multiples;
#[cfg(test)]
mod tests;

use std::{
    io::{self, BufRead},
    sync::LazyLock,
};

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
};
use sha2::{Digest, Sha512};

use self::{busy::BusyKeys, multiples::Multiples};

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT, 9));
static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
static BUSY_KEYS: BusyKeys<Multiples> = BusyKeys::new();

/// A server's public key, already decompressed.
#[derive(Clone, Copy)]
pub struct VerifyKey {
    bytes: [u8; 32],
    negated: EdwardsPoint,
    is_weak: bool,
}

impl VerifyKey {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.try_into().ok()?;
        let point = CompressedEdwardsY(bytes).decompress()?;
        Some(Self { bytes, negated: -point, is_weak: point.is_small_order() })
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.bytes
    }

    /// ruma's own check also accepts points of small order, which would let a key's owner show
    /// one event to Wade and not to Synapse.
    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        Self::each_verifies([Some((*self, message, signature))])[0]
    }

    /// [`Self::verifies`] for a message that is too large to hold.
    pub fn verifies_stream(&self, mut message: impl BufRead, signature: &[u8]) -> io::Result<bool> {
        let Some(r) = signature.first_chunk::<32>() else { return Ok(false) };
        let mut hash = self.begin_hash(r);
        while let chunk @ [_, ..] = message.fill_buf()? {
            hash.update(chunk);
            let length = chunk.len();
            message.consume(length);
        }
        let equation = Equation::hashed_by(*self, signature, |_| hash);
        Ok(equation.is_some_and(|equation| solve(&[equation]) == [*r]))
    }

    fn begin_hash(&self, r: &[u8; 32]) -> Sha512 {
        Sha512::new().chain_update(r).chain_update(self.bytes)
    }

    /// [`Self::verifies`] for each key, message and signature, at a fraction of the cost. `None` fails.
    pub fn each_verifies<'a>(
        claims: impl IntoIterator<Item = Option<(Self, &'a [u8], &'a [u8])>>,
    ) -> Vec<bool> {
        let (mut verdicts, mut equations) = (Vec::new(), Vec::new());
        for claim in claims {
            let equation =
                claim.and_then(|(key, message, signature)| Equation::of(key, message, signature));
            verdicts.push(equation.is_some());
            equations.extend(equation);
        }
        let open = verdicts.iter_mut().filter(|may_hold| **may_hold);
        for ((verdict, equation), solution) in open.zip(&equations).zip(solve(&equations)) {
            *verdict = solution == equation.r;
        }
        verdicts
    }
}

/// It holds if `[s]B - [k]A` encodes to `r`, where `A` is the key.
#[derive(Clone)]
struct Equation {
    key: VerifyKey,
    r: [u8; 32],
    s: Scalar,
    k: Scalar,
}

impl Equation {
    /// `None` if the signature is refused on sight.
    fn of(key: VerifyKey, message: &[u8], signature: &[u8]) -> Option<Self> {
        Self::hashed_by(key, signature, |r| key.begin_hash(r).chain_update(message))
    }

    fn hashed_by(
        key: VerifyKey,
        signature: &[u8],
        hash: impl FnOnce(&[u8; 32]) -> Sha512,
    ) -> Option<Self> {
        let (&[r, s], []) = signature.as_chunks::<32>() else { return None };
        let s = Scalar::from_canonical_bytes(s).into_option()?;
        let k = Scalar::from_bytes_mod_order_wide(&hash(&r).finalize().into());
        // Another spelling of such a point is no encoding that we could come to.
        (!key.is_weak && !SMALL_ORDER.contains(&r)).then_some(Self { key, r, s, k })
    }

    /// `table` is that of the negated key.
    fn point(&self, table: Option<&Multiples>) -> EdwardsPoint {
        let Self { key, s, k, .. } = self;
        match table {
            Some(table) => BASE.times(s) + table.times(k),
            None => EdwardsPoint::vartime_double_scalar_mul_basepoint(k, &key.negated, s),
        }
    }
}

/// The encoding of each equation's `[s]B - [k]A`.
fn solve(equations: &[Equation]) -> Vec<[u8; 32]> {
    // The lanes take as long for one equation as for all that they hold.
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = lanes::Lanes::detect().next().filter(|_| equations.len() > 1) {
        return lanes.solve(equations);
    }
    solve_by_tables(equations)
}

/// Without lanes, they share only the inversion that encoding a point takes.
fn solve_by_tables(equations: &[Equation]) -> Vec<[u8; 32]> {
    let point = |it: &Equation| {
        let build = |width| Multiples::of(it.key.negated, width);
        it.point(BUSY_KEYS.count_uses(&it.key, 1, build).as_deref())
    };
    let points = Vec::from_iter(equations.iter().map(point));
    EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|encoded| encoded.0).collect()
}

impl PartialEq for VerifyKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for VerifyKey {}

impl std::fmt::Debug for VerifyKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("VerifyKey").field(&self.bytes).finish()
    }
}
