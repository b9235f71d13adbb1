//! What is the same for lanes of any width: the numbers modulo `p = 2^255 - 19`, one at a time.

use std::array;

pub(super) const BITS: u32 = 51;
pub(super) const MASK: u64 = (1 << BITS) - 1;

/// One number in base `2^51`, lowest limb first.
pub(super) type Limbs = [u64; 5];

/// One number as tables have it: each word holds a limb's lower 26 bits, and from bit 32 on its rest.
pub(super) type Packed = [u64; 5];

pub(super) const ZERO: Limbs = [0; 5];
pub(super) const ONE: Limbs = [1, 0, 0, 0, 0];
/// The curve's constant, `-121665 / 121666`.
pub(super) const D: Limbs =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
pub(super) const ROOT_OF_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

pub(super) const fn packed(mut limbs: Limbs) -> Packed {
    let mut i = 0;
    while i < 5 {
        limbs[i] = limbs[i] & ((1 << 26) - 1) | limbs[i] >> 26 << 32;
        i += 1;
    }
    limbs
}

/// The number is little-endian, and its last bit is ignored.
pub(super) fn decode(bytes: &[u8; 32]) -> Limbs {
    array::from_fn(|i| {
        let bit = BITS as usize * i;
        let start = (bit / 8).min(24);
        u64::from_le_bytes(array::from_fn(|nth| bytes[start + nth])) >> (bit - 8 * start) & MASK
    })
}

/// The one encoding that is under `p`. `limbs` must stand for less than `2p`.
pub(super) fn encode(limbs: Limbs) -> [u8; 32] {
    // It is at least `p` if adding 19 carries into bit 255. Then we add 19 and drop that bit.
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> BITS);
    let [a, b, c, d, e] = limbs.map(|limb| {
        let sum = limb + carry;
        carry = sum >> BITS;
        u128::from(sum & MASK)
    });
    let mut bytes = [0; 32];
    bytes[..16].copy_from_slice(&(a | b << 51 | c << 102).to_le_bytes());
    bytes[16..].copy_from_slice(&(c >> 26 | d << 25 | e << 76).to_le_bytes());
    bytes
}

/// A point's encoding is its `y`, and the lowest bit of its `x`.
pub(super) fn encode_points<const N: usize>(
    x: [[u8; 32]; N],
    mut y: [[u8; 32]; N],
) -> [[u8; 32]; N] {
    y.iter_mut().zip(x).for_each(|(y, x)| y[31] |= x[0] << 7);
    y
}

/// The inverse of each, by one inversion. None may be zero. `step` is as for the next function.
pub(super) fn inverses<F: Copy>(all: &[F], step: impl Fn(F, usize, &F) -> F) -> Vec<F> {
    let Some((&first, rest)) = all.split_first() else { return Vec::new() };
    let mut products = Vec::with_capacity(all.len());
    products.push(first);
    rest.iter().for_each(|it| products.push(step(products[products.len() - 1], 0, it)));
    // The power `p - 2`.
    let whole = products[rest.len()];
    let mut inverse = step(to_the_p_minus_5_over_8(whole, &step), 3, &step(whole, 1, &whole));
    for nth in (1..all.len()).rev() {
        products[nth] = step(inverse, 0, &products[nth - 1]);
        inverse = step(inverse, 0, &all[nth]);
    }
    products[0] = inverse;
    products
}

/// The power `(p - 5) / 8 = 2^252 - 3`, from which both inverses and square roots follow.
/// `step` squares its first number so many times, and multiplies it by its second.
pub(super) fn to_the_p_minus_5_over_8<F: Copy>(base: F, step: impl Fn(F, usize, &F) -> F) -> F {
    // Each `ones_n` is the power `2^n - 1`.
    let ones_2 = step(base, 1, &base);
    let ones_5 = step(step(ones_2, 2, &ones_2), 1, &base);
    let ones_10 = step(ones_5, 5, &ones_5);
    let ones_25 = step(step(ones_10, 10, &ones_10), 5, &ones_5);
    let ones_50 = step(ones_25, 25, &ones_25);
    let ones_125 = step(step(ones_50, 50, &ones_50), 25, &ones_25);
    step(step(ones_125, 125, &ones_125), 2, &base)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_around_p_are_encoded_as_their_remainders() {
        let small = |number| encode([number, 0, 0, 0, 0]);
        let mut p_minus_1 = [0xff; 32];
        (p_minus_1[0], p_minus_1[31]) = (0xec, 0x7f);

        assert_eq!(encode([MASK - 19, MASK, MASK, MASK, MASK]), p_minus_1);
        for over in 0..40 {
            assert_eq!(encode([MASK - 18 + over, MASK, MASK, MASK, MASK]), small(over));
        }
        assert_eq!(encode([1, 0, 0, 0, MASK + 1]), small(20));
    }
}
