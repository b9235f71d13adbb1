//! Several checks side by side, in the vector lanes of the processor.
//!
//! Each lane works out its own `[s]B - [k]A` and encodes it. Nothing is summed across lanes, so this is
//! no batch verification, and every verdict is that of a single check (journal/signatures.md).

mod avx2;
mod ifma;
mod numbers;
mod table;
mod tabled;

use super::Equation;

/// Proof that this processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lanes(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Ifma,
    Avx2,
}

impl Lanes {
    /// All that this processor has, the fastest first.
    pub(super) fn detect() -> impl Iterator<Item = Self> {
        let ifma = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        let all =
            [(ifma, Instructions::Ifma), (is_x86_feature_detected!("avx2"), Instructions::Avx2)];
        all.into_iter().filter_map(|(is_there, it)| is_there.then_some(Self(it)))
    }

    /// The encoding of each equation's `[s]B - [k]A`.
    #[expect(unsafe_code, reason = "there is no safe way to call what needs a processor's feature")]
    pub(super) fn solve(self, equations: &[Equation]) -> Vec<[u8; 32]> {
        // SAFETY: only `detect` makes a `Lanes`, and it has found the features.
        match self.0 {
            Instructions::Ifma => unsafe { ifma::solve(equations) },
            Instructions::Avx2 => unsafe { avx2::solve(equations) },
        }
    }
}
