//! The one rule by which every signature is checked, and the tables that make it cheap.
//!
//! The rule is libsodium's, as Synapse uses it (ruling 2): `[s]B - [k]A` must encode to the very
//! bytes of `R`, with `s` reduced and neither `A` nor `R` of small order. A table changes how
//! that point is added up and never which point it is, so no verdict depends on what is cached.

mod busy;
mod multiples;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
};
use sha2::{Digest, Sha512};

use self::{busy::BusyKeys, multiples::Multiples};

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT, 9));
static BUSY_KEYS: BusyKeys = BusyKeys::new();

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
        self.equation(message, signature).is_some_and(|equation| equation.holds())
    }

    /// `None` if the signature is refused on sight.
    pub(crate) fn equation(&self, message: &[u8], signature: &[u8]) -> Option<Equation> {
        self.equation_with(BUSY_KEYS.count_use(self).as_deref(), message, signature)
    }

    fn equation_with(
        &self,
        table: Option<&Multiples>,
        message: &[u8],
        signature: &[u8],
    ) -> Option<Equation> {
        let (&[r, s], []) = signature.as_chunks::<32>() else { return None };
        let s = Scalar::from_canonical_bytes(s).into_option()?;
        let hash = Sha512::new().chain_update(r).chain_update(self.bytes).chain_update(message);
        let k = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let expected = match table {
            Some(table) => BASE.times(&s) + table.times(&k),
            None => EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &self.negated, &s),
        };
        // If the bytes agree then `expected` is `R`, which therefore need not be decompressed.
        (!self.is_weak && !expected.is_small_order()).then_some(Equation { expected, r })
    }
}

/// The last step of a check: whether a point encodes to the signature's `R`.
pub(crate) struct Equation {
    expected: EdwardsPoint,
    r: [u8; 32],
}

impl Equation {
    fn holds(&self) -> bool {
        self.expected.compress().0 == self.r
    }

    /// Each is still compared alone. They share only the inversion that encoding a point takes.
    pub(crate) fn each_holds(equations: &[Option<Self>]) -> impl Iterator<Item = bool> {
        let point = |it: &Option<Self>| it.as_ref().map(|it| it.expected).unwrap_or_default();
        let points = Vec::from_iter(equations.iter().map(point));
        let encoded = EdwardsPoint::compress_batch_alloc(&points);
        equations.iter().zip(encoded).map(|(it, is)| it.as_ref().is_some_and(|it| it.r == is.0))
    }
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
