//! Every dependency may be used under a licence that lets Wade be shipped as MIT or Apache-2.0.

use std::{collections::BTreeSet, process::Command};

use spdx::{Expression, ParseMode};

use crate::{assert_none, root};

/// These ask for no more than a notice, except MPL-2.0. That also asks for any change to the
/// library's own files to be published, and we make none.
const ALLOWED: &[&str] = &[
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "ISC",
    "MIT",
    "MPL-2.0",
    "Unicode-3.0",
    "Zlib",
];

fn is_allowed(licence: &str) -> bool {
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|expression| {
        expression.evaluate(|term| term.license.id().is_some_and(|id| ALLOWED.contains(&id.name)))
    })
}

#[test]
fn every_dependency_has_an_allowed_licence() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--workspace", "--prefix", "none", "--format", "{l}|{p}"])
        .current_dir(root())
        .output()
        .expect("cargo can be run");
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));

    let tree = String::from_utf8_lossy(&tree.stdout);
    let packages = BTreeSet::from_iter(tree.lines().filter_map(|line| line.split_once('|')));
    assert!(packages.iter().any(|(_, package)| package.starts_with("ruma ")), "{tree}");
    let refused = packages.iter().filter(|(licence, _)| !is_allowed(licence));
    let refused = Vec::from_iter(refused.map(|(licence, package)| format!("{package}: {licence}")));
    assert_none("these packages have no licence that is allowed", &refused);
}

#[test]
fn a_choice_of_licences_needs_one_that_is_allowed_and_a_combination_needs_all() {
    assert!(is_allowed("GPL-3.0-only OR MIT") && is_allowed("MIT/Apache-2.0"));
    assert!(!is_allowed("AGPL-3.0-only") && !is_allowed("MIT AND GPL-3.0-only") && !is_allowed(""));
}
