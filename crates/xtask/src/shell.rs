//! Running programs from the repository's root.

use std::{
    env,
    ffi::OsStr,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Mutex,
};

use anyhow::{Context, Result, ensure};

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in crates/")
}

/// Where cargo put this program, wherever it has been told to build.
pub(crate) fn target_dir() -> PathBuf {
    let program = env::current_exe().expect("a running program has a path");
    program.ancestors().nth(2).expect("it is in <target>/<profile>/").to_owned()
}

/// `program` with `arguments` split at spaces.
pub(crate) fn command(program: impl AsRef<OsStr>, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(root());
    // `cargo run` describes this crate in variables that some build scripts watch. Passed on,
    // they would make the next plain `cargo build` start those crates over.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

pub(crate) fn cargo(arguments: &str) -> Command {
    command(env!("CARGO"), arguments)
}

/// The command as somebody would type it.
pub(crate) fn line_of(command: &Command) -> String {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words = [program].into_iter().chain(command.get_args()).map(OsStr::to_string_lossy);
    words.collect::<Vec<_>>().join(" ")
}

pub(crate) fn run(command: &mut Command) -> Result<()> {
    let line = line_of(command);
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}

pub(crate) fn output_of(command: &mut Command) -> Result<String> {
    let line = line_of(command);
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run `{line}`"))?;
    ensure!(output.status.success(), "`{line}` failed");
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

pub(crate) fn succeeds(command: &mut Command) -> bool {
    command.stdout(Stdio::null()).stderr(Stdio::null()).status().is_ok_and(|exit| exit.success())
}

pub(crate) fn is_root() -> bool {
    command("id", "-u").output().is_ok_and(|output| output.stdout == b"0\n")
}

/// Installs a Debian package, if we are root on a system that has them. The caller checks whether
/// that worked, and otherwise says what to install.
pub(crate) fn try_to_install(package: &str) {
    // A second apt-get would fail on the lock of the first.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    if is_root() && succeeds(&mut command("apt-get", "--version")) {
        let mut install = command("apt-get", "install --yes --no-install-recommends");
        install.arg(package).env("DEBIAN_FRONTEND", "noninteractive");
        _ = run(&mut command("apt-get", "update")).and_then(|()| run(&mut install));
    }
}
