//! Installs PostgreSQL, and runs the end-to-end tests on it.
//!
//! The store's own tests are quick, so every run of them uses both databases.

use std::process::Command;

use anyhow::{Result, ensure};
use wade_lab_postgres::{HOW_TO_INSTALL, STORE_VARIABLE, find_programs};

use crate::shell::{cargo, try_to_install};

/// These tests choose their own store, so a second run would show nothing new.
pub(crate) const ON_ONE_STORE: &[&str] =
    &["operating::upgrading", "postgres::", "disks::backups", "disks::damaged", "disks::full"];

/// The tests start their own servers, so only the programs are needed.
pub(crate) fn install() -> Result<()> {
    if find_programs().is_none() {
        try_to_install("postgresql");
    }
    ensure!(find_programs().is_some(), HOW_TO_INSTALL);
    Ok(())
}

pub(crate) fn tests() -> Result<Command> {
    install()?;
    // With `--workspace` the features are those of the main test run, so nothing is built again.
    let mut servers = cargo("test --locked --workspace --test end_to_end --");
    servers.args(ON_ONE_STORE.iter().flat_map(|name| ["--skip", name]));
    servers.env(STORE_VARIABLE, "postgres");
    Ok(servers)
}
