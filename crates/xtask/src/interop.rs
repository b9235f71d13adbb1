//! Installs Synapse, `synadm`, a bridge, three client libraries and a client under `target/`, an ACME authority,
//! an SMTP server and an OpenID provider. Then it runs the tests that use them.

use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use anyhow::{Context, Result, ensure};

use crate::{
    shell::{cargo, command, root, run, succeeds, target_dir, try_to_install},
    suites::{END_TO_END, Test},
};

/// What pins the versions, in the tests' own folder.
const MANIFESTS: &str = "crates/wade/tests/interop";
const SYNAPSE: &str = "requirements.txt";
const BRIDGE: &str = "bridge-requirements.txt";
const SYNADM: &str = "synadm-requirements.txt";
const STORIES: &str = "stories-requirements.txt";
const SMTP: &str = "smtp-requirements.txt";
const PSYCOPG: &str = "psycopg-requirements.txt";

/// The ignored tests of the libraries and of these programs are the ones that need installing.
const SUITES: [&str; 2] = [END_TO_END, "demo"];
/// It is ignored for its length, and has nothing to do with Synapse.
const LONG_ABSENCE: &str = "repairing::absence";

pub(crate) fn tests() -> Result<Command> {
    install()?;
    // With `--workspace` the features are those of the main test run, so nothing is built again.
    let mut tests = cargo("test --locked --workspace --lib");
    tests.args(SUITES.iter().flat_map(|suite| ["--test", suite]));
    tests.args(["--", "--ignored", "--skip", LONG_ABSENCE]);
    Ok(tests)
}

/// Whether an ignored test is one of [`tests`].
pub(crate) fn includes(test: &Test) -> bool {
    let has_such = test.suite.is_library || SUITES.contains(&test.suite.name.as_str());
    has_such && !test.matches(&[LONG_ABSENCE])
}

/// All at once, since the installers mostly wait for downloads.
pub(crate) fn install() -> Result<()> {
    let installers: [fn() -> Result<()>; _] = [
        || {
            let sources = ["rust-sdk/Cargo.toml", "rust-sdk/Cargo.lock", "rust-sdk/src/main.rs"];
            install_once("rust", &sources, rust_sdk_client)
        },
        || {
            install_python("python", SYNAPSE)?;
            install_once("psycopg", &[PSYCOPG], postgres_driver)
        },
        || install_python("synadm", SYNADM),
        || install_python("bridge", BRIDGE),
        || install_python("stories", STORIES),
        || install_python("smtp", SMTP),
        || install_once("node", &["package.json", "package-lock.json"], node_packages),
        || {
            let provider = ["provider/package.json", "provider/package-lock.json"];
            install_once("openid", &provider, |it| node_packages(&it.join("provider")))
        },
        install_pebble,
        install_faketime,
        link_chromium,
    ];
    fs::create_dir_all(target_dir().join("tmp/interop"))?;
    let outcomes = installers.map(thread::spawn).map(|it| it.join().expect("it does not panic"));
    outcomes.into_iter().collect()
}

fn install_python(name: &str, manifest: &str) -> Result<()> {
    install_once(name, &[manifest], |folder| python_packages(folder, manifest))
}

/// An ACME authority, and the DNS server that comes with it.
fn install_pebble() -> Result<()> {
    let is_there =
        || ["pebble", "pebble-challtestsrv"].iter().all(|it| succeeds(&mut command(it, "-h")));
    if !is_there() {
        try_to_install("pebble");
    }
    ensure!(is_there(), "the tests of ACME need Pebble (on Debian: apt-get install pebble)");
    Ok(())
}

/// With its library, a story sets a server's clock.
fn install_faketime() -> Result<()> {
    let is_there = || succeeds(&mut command("faketime", "now true"));
    if !is_there() {
        try_to_install("faketime");
    }
    ensure!(
        is_there(),
        "the tests of wrong clocks need faketime (on Debian: apt-get install faketime)"
    );
    Ok(())
}

/// Leaves a link to the browser where the tests look for it. `CHROMIUM` names one of your choice.
fn link_chromium() -> Result<()> {
    let find = || {
        let folders = Vec::from_iter(env::split_paths(&env::var_os("PATH").unwrap_or_default()));
        let names = ["chromium", "chromium-browser", "google-chrome"].into_iter();
        let mut places = names.flat_map(|name| folders.iter().map(move |folder| folder.join(name)));
        env::var_os("CHROMIUM").map(PathBuf::from).or_else(|| places.find(|place| place.is_file()))
    };
    if find().is_none() {
        try_to_install("chromium");
    }
    let browser = find().context(
        "the tests with Hydrogen need Chromium (on Debian: apt-get install chromium), \
         or the path of another build of it in CHROMIUM",
    )?;
    let link = target_dir().join("tmp/interop/chromium");
    fs::remove_file(&link).ok();
    Ok(symlink(browser, link)?)
}

/// Installs into a fresh folder, unless that has been done from the same manifests.
fn install_once(
    name: &str,
    manifests: &[&str],
    install: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    let folder = target_dir().join("tmp/interop").join(name);
    let sources: Vec<_> = manifests.iter().map(|file| root().join(MANIFESTS).join(file)).collect();
    let wanted = sources.iter().map(fs::read_to_string).collect::<Result<String, _>>()?;
    let receipt = folder.join("installed");
    if fs::read_to_string(&receipt).is_ok_and(|installed| installed == wanted) {
        return Ok(());
    }
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(&folder)?;
    for (source, file) in sources.iter().zip(manifests) {
        let copy = folder.join(file);
        copy.parent().map(fs::create_dir_all).transpose()?;
        fs::copy(source, copy)?;
    }
    install(&folder)?;
    Ok(fs::write(receipt, wanted)?)
}

/// Keeps only the program, since what it is built from takes a gigabyte.
fn rust_sdk_client(folder: &Path) -> Result<()> {
    let (sources, program) = (folder.join("rust-sdk"), "rust-sdk-client");
    run(cargo("build --locked --target-dir target").current_dir(&sources))?;
    fs::rename(sources.join("target/debug").join(program), folder.join(program))?;
    Ok(fs::remove_dir_all(sources)?)
}

fn python_packages(folder: &Path, manifest: &str) -> Result<()> {
    let check = "import ensurepip, sys, venv; sys.exit(sys.version_info < (3, 10))";
    ensure!(
        succeeds(command("python3", "-c").arg(check)),
        "the tests against Synapse need Python 3.10 or later with venv \
         (on Debian: apt-get install python3 python3-venv)"
    );
    run(command("python3", "-m venv .").current_dir(folder))?;
    let pip = "-m pip install --quiet --disable-pip-version-check --requirement";
    run(command(folder.join("bin/python"), pip).arg(manifest).current_dir(folder))
}

/// What Synapse needs in order to run on PostgreSQL.
fn postgres_driver(folder: &Path) -> Result<()> {
    let pip = "-m pip install --quiet --disable-pip-version-check --target . --requirement";
    run(command(folder.with_file_name("python/bin/python"), pip).arg(PSYCOPG).current_dir(folder))
}

fn node_packages(folder: &Path) -> Result<()> {
    let check = "process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)";
    ensure!(
        succeeds(command("node", "-e").arg(check)) && succeeds(&mut command("npm", "--version")),
        "the tests with matrix-js-sdk and Hydrogen need Node.js 20 or later with npm \
         (on Debian 13: apt-get install nodejs npm)"
    );
    run(command("npm", "ci --ignore-scripts --no-audit --no-fund").current_dir(folder))
}
