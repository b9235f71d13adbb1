//! Runs the stories of the bugs that are still open. Each is expected to break.

use std::process::Command;

use anyhow::Result;

use crate::{
    interop,
    shell::{cargo, is_root},
};

pub(crate) fn tests() -> Result<Command> {
    interop::install()?;
    // With `--workspace` the features are those of the main test run, so nothing is built again.
    let mut stories = cargo("test --locked --workspace --test known_issues -- --ignored");
    stories.args(left_out().iter().flat_map(|name| ["--skip", name]));
    Ok(stories)
}

/// Only root can play the stories that listen on port 443, or mount a file system.
pub(crate) fn left_out() -> &'static [&'static str] {
    if is_root() { &[] } else { &["as_root::"] }
}
