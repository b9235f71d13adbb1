//! Clippy reads only the nearest `clippy.toml`, so a crate's own must repeat the workspace's.

use crate::{assert_none, files, read, root, short};

#[test]
fn a_crate_with_lint_settings_of_its_own_keeps_those_of_the_workspace() {
    let (common, mut lost) = (read(&root().join("clippy.toml")), Vec::new());
    for file in files(root(), "toml").iter().filter(|file| file.ends_with("clippy.toml")) {
        let own = read(file);
        let missing = common.lines().filter(|line| !own.contains(line));
        lost.extend(missing.map(|line| format!("{}: {line}", short(file))));
    }
    assert_none("these lines are missing", &lost);
}
