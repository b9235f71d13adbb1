//! Finds out what `wade --version` says.

use std::{env, path::Path, process::Command};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // A debug build names no commit, or each commit would have it and its tests compiled again.
    let origin = match env::var("PROFILE").as_deref() {
        Ok("debug") => "debug build".to_owned(),
        _ => commit().unwrap_or_else(|| "unknown commit".to_owned()),
    };
    println!("cargo::rustc-env=BUILT_FROM={origin}");
}

fn commit() -> Option<String> {
    // An unpacked copy of the sources may lie inside some other repository.
    git("ls-files --error-unmatch build.rs")?;
    let moves = git("rev-parse --git-path HEAD --git-path logs/HEAD")?;
    for file in moves.lines().filter(|file| Path::new(file).exists()) {
        println!("cargo::rerun-if-changed={file}");
    }
    git("log -1 --abbrev=8 --format=%h%x20%cs")
}

fn git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
