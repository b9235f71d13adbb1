//! Every way of checking must agree with `verify_strict`, above all on what a key's owner crafts.

mod crafted;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

/// The owner of a key, which has a component of small order unless `torsion` is 0.
pub(super) struct Signer {
    secret: Scalar,
    public: [u8; 32],
}

impl Signer {
    pub(super) fn new(seed: u64, torsion: usize) -> Self {
        Self::with_secret(scalar(&mut StdRng::seed_from_u64(seed)), torsion)
    }

    fn with_secret(secret: Scalar, torsion: usize) -> Self {
        Self { secret, public: encode(secret, torsion) }
    }

    pub(super) fn key(&self) -> VerifyKey {
        VerifyKey::from_bytes(&self.public).unwrap()
    }

    fn sign(&self, message: &[u8], nonce: Scalar, r: [u8; 32]) -> Vec<u8> {
        let hash = Sha512::digest([&r, &self.public, message].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * self.secret;
        [r, s.to_bytes()].concat()
    }
}

fn scalar(random: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order(random.random())
}

fn encode(scalar: Scalar, torsion: usize) -> [u8; 32] {
    (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0
}

/// The same signature with an `s` that is not reduced.
fn plus_the_order(mut signature: Vec<u8>) -> Vec<u8> {
    let mut carry = 1;
    for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    signature
}

type Way = Box<dyn Fn(&[Equation]) -> Vec<[u8; 32]>>;

/// The tables, and all the lanes that this processor has.
fn every_way() -> Vec<(String, Way)> {
    let ways = [("tables".to_owned(), Box::new(solve_by_tables) as Way)].into_iter();
    #[cfg(target_arch = "x86_64")]
    let ways = ways.chain(lanes::Lanes::detect().map(|lanes| {
        (format!("{lanes:?}"), Box::new(move |it: &[Equation]| lanes.solve(it)) as Way)
    }));
    ways.collect()
}

struct Verifiers {
    key: VerifyKey,
    tables: [Multiples; 3],
}

impl Verifiers {
    fn of(signer: &Signer) -> Self {
        let key = signer.key();
        Self { key, tables: [4, 6, 8].map(|width| Multiples::of(key.negated, width)) }
    }

    /// The verdict, which must be unanimous.
    fn accept(&self, message: &[u8], signature: &[u8]) -> bool {
        let strict = ed25519_dalek::VerifyingKey::from_bytes(self.key.as_bytes()).unwrap();
        let verdict = ed25519_dalek::Signature::from_slice(signature)
            .is_ok_and(|signature| strict.verify_strict(message, &signature).is_ok());
        for table in self.tables.iter().map(Some).chain([None]) {
            let equation = Equation::of(self.key, message, signature);
            assert_eq!(equation.is_some_and(|it| it.point(table).compress().0 == it.r), verdict);
        }
        assert_eq!(
            VerifyKey::each_verifies([Some((self.key, message, signature)); 3]),
            [verdict; 3]
        );
        assert_eq!(self.key.verifies(message, signature), verdict);
        verdict
    }
}

#[test]
fn a_table_multiplies_as_dalek_does() {
    let mut random = StdRng::seed_from_u64(1);
    let point = EdwardsPoint::mul_base(&scalar(&mut random)) + EIGHT_TORSION[1];
    let runs = [0x00, 0x01, 0x7f, 0x80, 0x81, 0x88, 0xff].map(|byte| {
        let mut bytes = [byte; 32];
        bytes[31] &= 0x0f;
        Scalar::from_bytes_mod_order(bytes)
    });
    let scalars = (0..50).map(|_| scalar(&mut random)).chain(runs).chain([-Scalar::ONE]);
    let tables = Vec::from_iter((2..=11).map(|width| Multiples::of(point, width)));
    for scalar in scalars {
        assert!(tables.iter().all(|table| table.times(&scalar) == point * scalar));
    }
}

#[test]
fn every_way_comes_to_the_point_that_dalek_does_while_a_key_earns_its_tables() {
    let mut random = StdRng::seed_from_u64(5);
    let runs = [0x00, 0x01, 0x7f, 0x80, 0x81, 0x88, 0xff].map(|byte| [byte; 32]);
    let edges = [&runs.map(Scalar::from_bytes_mod_order)[..], &[-Scalar::ONE]].concat();
    for torsion in 0..8 {
        let keys = [100, 200].map(|seed| Signer::new(seed + torsion as u64, torsion).key());
        for length in 1..90 {
            let mut scalar = || match edges.get(random.random_range(0..40)) {
                Some(&edge) => edge,
                None => scalar(&mut random),
            };
            // The two earn their tables at different times, so some calls have several shapes.
            let key = |nth| keys[usize::from(nth % 16 > 12)];
            let equation = |nth| Equation { key: key(nth), r: [0; 32], s: scalar(), k: scalar() };
            let equations = Vec::from_iter((0..length).map(equation));
            let expected = Vec::from_iter(equations.iter().map(|it| it.point(None).compress().0));
            for (way, solve) in every_way() {
                assert_eq!(solve(&equations), expected, "{way}");
            }
        }
    }
}

#[test]
fn components_of_small_order_pass_only_where_they_cancel() {
    let mut random = StdRng::seed_from_u64(2);
    for in_key in 0..8 {
        let signer = Signer::new(7, in_key);
        let verifiers = Verifiers::of(&signer);
        let accepted = (0..256).filter(|round| {
            let nonce = scalar(&mut random);
            verifiers.accept(b"{}", &signer.sign(b"{}", nonce, encode(nonce, round % 8)))
        });
        assert!((12..64).contains(&accepted.count()), "about one in eight");
    }
}

#[test]
fn a_key_or_a_nonce_of_small_order_never_passes() {
    let mut random = StdRng::seed_from_u64(3);
    for in_key in 0..8 {
        let (weak, strong) = (Signer::with_secret(Scalar::ZERO, in_key), Signer::new(7, in_key));
        for (signer, nonce) in [(weak, scalar(&mut random)), (strong, Scalar::ZERO)] {
            let verifiers = Verifiers::of(&signer);
            for round in 0..64 {
                let signature = signer.sign(&[round], nonce, encode(nonce, (round % 8).into()));
                assert!(!verifiers.accept(&[round], &signature));
            }
        }
    }
}

#[test]
fn a_signature_has_one_spelling() {
    let (signer, nonce) = (Signer::new(7, 0), Scalar::from(5_u8));
    let (verifiers, good) = (Verifiers::of(&signer), signer.sign(b"{}", nonce, encode(nonce, 0)));
    assert!(verifiers.accept(b"{}", &good));
    assert!(!verifiers.accept(b"{}", &good[..63]));
    assert!(!verifiers.accept(b"{}", &[&good[..], &[0]].concat()));
    for bit in 0..512 {
        let mut flipped = good.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(!verifiers.accept(b"{}", &flipped));
    }

    assert!(!verifiers.accept(b"{}", &plus_the_order(good)));

    // The identity, as 2^255 - 18 in place of 1.
    let mut unreduced = [0xff; 32];
    (unreduced[0], unreduced[31]) = (0xee, 0x7f);
    assert!(!verifiers.accept(b"{}", &signer.sign(b"{}", Scalar::ZERO, unreduced)));
}
