//! Making a release: a tarball, and a Debian package with the systemd unit.

use std::{env::consts::ARCH, fs, path::Path};

use anyhow::{Context, Result, ensure};
use rustix::{fs::Mode, process::umask};

use crate::shell::{cargo, command, output_of, root, run, succeeds, target_dir};

/// The operator's pages link to the journal for their reasons.
const DOCUMENTS: &str = "CHANGELOG.md LICENSE-APACHE LICENSE-MIT README.md SECURITY.md \
                         wade.example.toml deploy docs journal";

pub(crate) fn package(profile: &str) -> Result<()> {
    ensure!(
        succeeds(&mut command("dpkg-shlibdeps", "--version")),
        "a Debian package needs dpkg-deb and dpkg-shlibdeps (on Debian: apt-get install dpkg-dev)"
    );
    ensure!(
        output_of(&mut command("git", "status --porcelain"))?.is_empty(),
        "a release names its commit, so commit your changes first"
    );
    run(cargo("build --locked --package wade --profile").arg(profile))?;
    let built = target_dir().join(if profile == "dev" { "debug" } else { profile }).join("wade");

    let (out, version) = (target_dir().join("package"), version()?);
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    umask(Mode::from_raw_mode(0o022));
    tarball(&built, &version, &out)?;
    debian_package(&built, &version, &out)?;
    println!("Wade {version} is in {}", out.display());
    Ok(())
}

/// The commit's time is in it, so that dpkg takes a later commit for an upgrade.
fn version() -> Result<String> {
    let mut log =
        command("git", "log -1 --abbrev=8 --date=format-local:%Y%m%d%H%M%S --format=%cd.%h");
    Ok(format!("{}+{}", env!("CARGO_PKG_VERSION"), output_of(log.env("TZ", "UTC"))?))
}

fn lay_out(built: &Path, programs: &Path, documents: &Path) -> Result<()> {
    run(command("install", "--strip -D").arg(built).arg(programs.join("wade")))?;
    fs::create_dir_all(documents)?;
    run(command("cp", "--recursive").args(DOCUMENTS.split(' ')).arg(documents))
}

fn tarball(built: &Path, version: &str, out: &Path) -> Result<()> {
    let name = format!("wade-{version}-{ARCH}-linux");
    let tree = out.join(&name);
    lay_out(built, &tree, &tree)?;
    run(command("tar", &format!("--owner=0 --group=0 -czf {name}.tar.gz {name}")).current_dir(out))?;
    Ok(fs::remove_dir_all(tree)?)
}

fn debian_package(built: &Path, version: &str, out: &Path) -> Result<()> {
    // dpkg-shlibdeps works only in what looks like a source package.
    let (debian, deploy) = (out.join("debian"), root().join("deploy"));
    let tree = debian.join("wade");
    lay_out(built, &tree.join("usr/bin"), &tree.join("usr/share/doc/wade"))?;
    fs::write(debian.join("control"), "")?;

    let (units, scripts) = (tree.join("usr/lib/systemd/system"), tree.join("DEBIAN"));
    [&units, &scripts].into_iter().try_for_each(fs::create_dir_all)?;
    let unit = fs::read_to_string(deploy.join("wade.service"))?;
    fs::write(units.join("wade.service"), unit.replace("/usr/local/bin/", "/usr/bin/"))?;
    run(command("install", "deploy/debian/postinst deploy/debian/prerm").arg(&scripts))?;

    let needs =
        output_of(command("dpkg-shlibdeps", "-O debian/wade/usr/bin/wade").current_dir(out))?;
    let (_, libraries) = needs.split_once('=').context("dpkg-shlibdeps names no library")?;
    let control = fs::read_to_string(deploy.join("debian/control"))?
        .replace("{version}", version)
        .replace("{architecture}", &output_of(&mut command("dpkg", "--print-architecture"))?)
        .replace("{libraries}", libraries);
    fs::write(scripts.join("control"), control)?;
    run(command("dpkg-deb", "--root-owner-group -Zgzip --build").args([&tree, out]))?;
    Ok(fs::remove_dir_all(debian)?)
}
