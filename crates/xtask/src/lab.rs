//! Building and starting the lab.

use std::{fs, os::unix::process::CommandExt, process::Command};

use anyhow::{Result, bail};

use crate::shell::{cargo, command, run, target_dir};

/// Builds the lab and the server. They are optimized, since one of the promises is about time, but
/// not at link time, which takes minutes on one core.
pub(crate) fn build() -> Result<()> {
    run(&mut cargo("build --locked --profile profiling --package wade --package wade-lab"))
}

fn lab() -> Command {
    command(target_dir().join("profiling/wade-lab"), "")
}

pub(crate) fn scenario(name: &str) -> Result<Command> {
    let (mut lab, out) = (lab(), target_dir().join("lab").join(name));
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    lab.arg("run").arg(format!("scenarios/{name}.toml")).arg("--out").arg(out);
    Ok(lab)
}

pub(crate) fn demo(options: &[String]) -> Result<()> {
    build()?;
    // In our place, so that Ctrl-C reaches the lab alone and it can stop its servers.
    let error = lab().arg("demo").args(options).exec();
    bail!("cannot run wade-lab: {error}")
}
