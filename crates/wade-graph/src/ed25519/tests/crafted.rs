//! Many keys and signatures side by side, of all the kinds on which Ed25519's implementations differ.

use std::{
    env,
    io::Write,
    process::{Command, Stdio},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use rand::seq::SliceRandom;

use super::*;

/// Synapse checks signatures with PyNaCl, which is libsodium.
const LIBSODIUM: &str = "
import base64, sys, nacl.exceptions, nacl.signing
for line in sys.stdin.readlines():
    case = base64.b64decode(line)
    try:
        nacl.signing.VerifyKey(case[:32]).verify(case[32:])
        print(1, end='')
    except nacl.exceptions.BadSignatureError:
        print(0, end='')
";

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    signature: Vec<u8>,
    message: Vec<u8>,
}

/// `scalar`'s point with each component of small order, and then the points of small order and the
/// unreduced encodings, each with either sign.
fn spellings(scalar: Scalar) -> Vec<(Scalar, [u8; 32])> {
    let unreduced = (0xed..=0xff).map(|lowest| {
        let mut bytes = [0xff; 32];
        bytes[0] = lowest;
        bytes
    });
    let mut all = Vec::from_iter((0..8).map(|torsion| (scalar, encode(scalar, torsion))));
    for mut bytes in SMALL_ORDER.iter().copied().chain(unreduced) {
        all.push((Scalar::ZERO, bytes));
        bytes[31] ^= 0x80;
        all.push((Scalar::ZERO, bytes));
    }
    all
}

/// 4,677 for each round, in random order.
fn cases(rounds: usize) -> Vec<Case> {
    let (mut random, mut all) = (StdRng::seed_from_u64(4), Vec::new());
    let signed = |(secret, key), (nonce, r): (Scalar, [u8; 32]), round: usize| {
        let message = vec![r[1]; 23 * round + usize::from(r[0])];
        Case { key, signature: Signer { secret, public: key }.sign(&message, nonce, r), message }
    };
    for round in 0..rounds {
        let [keys, nonces] = [(); 2].map(|()| spellings(scalar(&mut random)));
        for &key in &keys {
            all.extend(nonces.iter().map(|&nonce| signed(key, nonce, round)));
        }
        for _ in 0..64 {
            let [key, nonce] = [(); 2].map(|()| scalar(&mut random)).map(|it| (it, encode(it, 0)));
            all.push(signed(key, nonce, round));
        }
        let good = signed(keys[0], nonces[0], round);
        for bit in 0..768 {
            let mut case = good.clone();
            *case.key.iter_mut().chain(&mut case.signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            all.push(case);
        }
        all.push(Case { signature: plus_the_order(good.signature), ..good });
    }
    all.shuffle(&mut random);
    all
}

/// In the order given, and then key by key, in which the keys earn their tables.
fn assert_every_way_gives(cases: &[Case], expected: &[bool]) {
    assert!(expected.len() == cases.len() && expected.iter().filter(|&&it| it).count() > 64);
    let mut cases = Vec::from_iter(cases.iter().zip(expected.iter().copied()));
    for _ in 0..2 {
        let claims = cases.iter().map(|(it, _)| {
            Some((VerifyKey::from_bytes(&it.key)?, &it.message[..], &it.signature[..]))
        });
        let (mut equations, mut open) = (Vec::new(), Vec::new());
        let together = VerifyKey::each_verifies(claims.clone());
        for ((claim, verdict), &(case, expected)) in claims.zip(together).zip(&cases) {
            let equation =
                claim.and_then(|(key, message, signature)| Equation::of(key, message, signature));
            assert!(verdict == expected && (equation.is_some() || !expected), "{case:?}");
            open.extend(equation.is_some().then_some((case, expected)));
            equations.extend(equation);
        }
        for (way, solve) in every_way() {
            let solutions = Vec::from_iter(equations.chunks(37).flat_map(solve));
            assert_eq!(solutions.len(), open.len());
            for ((solution, equation), (case, expected)) in
                solutions.iter().zip(&equations).zip(&open)
            {
                assert_eq!(*solution == equation.r, *expected, "{way}: {case:?}");
            }
        }
        cases.sort_by_key(|(case, _)| case.key);
    }
}

#[test]
fn crafted_signatures_get_the_verdicts_of_verify_strict_whatever_is_checked_beside_them() {
    let strict = |case: &Case| {
        let signature = ed25519_dalek::Signature::from_slice(&case.signature)?;
        ed25519_dalek::VerifyingKey::from_bytes(&case.key)?.verify_strict(&case.message, &signature)
    };
    let cases = cases(4);

    assert_every_way_gives(&cases, &Vec::from_iter(cases.iter().map(|it| strict(it).is_ok())));
}

#[test]
#[ignore = "run by `cargo xtask interop`"]
fn crafted_signatures_get_the_verdicts_of_libsodium() {
    // This program is in `<target>/<profile>/deps/`.
    let target = env::current_exe().unwrap().ancestors().nth(3).unwrap().to_owned();
    let mut python = Command::new(target.join("tmp/interop/python/bin/python"))
        .args(["-c", LIBSODIUM])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .expect("`cargo xtask interop` installs Synapse");
    let cases = cases(48);
    for Case { key, signature, message } in &cases {
        let line = BASE64_STANDARD.encode([&key[..], signature, message].concat()) + "\n";
        python.stdin.as_mut().unwrap().write_all(line.as_bytes()).unwrap();
    }

    let verdicts = python.wait_with_output().unwrap().stdout;

    assert_every_way_gives(&cases, &Vec::from_iter(verdicts.iter().map(|&digit| digit == b'1')));
}
