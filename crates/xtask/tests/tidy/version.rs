//! An operator looks up in the changelog the number that `wade --version` gives.

use crate::{read, root};

#[test]
fn the_changelogs_newest_version_is_the_programs() {
    let changelog = read(&root().join("CHANGELOG.md"));
    let mut headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    assert_eq!(headings.find(|&it| it != "Unreleased"), Some(env!("CARGO_PKG_VERSION")));
}
