//! `wade init`: writes the settings and the secrets of a new server, and says what to do next.
//!
//! It makes no database, so the name can still be changed until the first start.

use std::{
    fs::{self, File},
    io::Write,
    net::{IpAddr, Ipv6Addr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use ruma::OwnedServerName;
use wade_store::Sqlite;

use crate::{
    data_dir::{ADMIN_TOKEN_FILE, DataDir, REGISTRATION_TOKEN_FILE, SIGNING_KEY_FILE},
    secrets::{new_signing_key, new_token},
    settings::{LOCAL_FILE, SYSTEM_FILE},
};

const UNIT: &str = include_str!("../../../deploy/wade.service");
const UNIT_FILE: &str = "/etc/systemd/system/wade.service";
/// The Debian package has the same unit, for its own program.
const PACKAGED_UNIT_FILE: &str = "/usr/lib/systemd/system/wade.service";
/// The unit's `StateDirectory` and `ExecStart`.
const SYSTEM_DATA_DIR: &str = "/var/lib/wade";
const SYSTEM_PROGRAM: &str = "/usr/local/bin/wade";

#[derive(Args)]
pub(crate) struct Init {
    /// The part of every user ID after the colon, such as example.org. It can never be changed.
    server_name: OwnedServerName,
    /// This machine's name in DNS, if the server name points at another, such as a website.
    #[arg(long, value_name = "NAME")]
    host: Option<OwnedServerName>,
    /// Leave port 443 and the certificate to a reverse proxy on this machine.
    #[arg(long)]
    behind_proxy: bool,
    /// Use /etc/wade and /var/lib/wade, and install a systemd unit.
    #[arg(long, conflicts_with = "config")]
    systemd: bool,
}

impl Init {
    pub(crate) fn run(&self, config: Option<PathBuf>) -> Result<()> {
        let host = self.server_name.host();
        let usual = host.trim_end_matches('.').to_ascii_lowercase();
        anyhow::ensure!(
            host == usual,
            "a server's name can never be changed, so write `{host}` as `{usual}`"
        );
        let (file, data_dir) = match self.systemd {
            true => (SYSTEM_FILE.into(), SYSTEM_DATA_DIR),
            false => (config.unwrap_or_else(|| LOCAL_FILE.into()), "data"),
        };
        let folder = file.with_file_name(data_dir);
        self.check(&file, &folder)?;

        let secrets = DataDir::open(&folder)?;
        let key = new_signing_key();
        secrets.note_if_keyless(&key)?;
        secrets.secret(SIGNING_KEY_FILE, || key)?;
        secrets.secret(REGISTRATION_TOKEN_FILE, new_token)?;
        let admin_token = secrets.secret(ADMIN_TOKEN_FILE, new_token)?;
        if self.needs_a_unit() {
            write_new(Path::new(UNIT_FILE), UNIT)?;
        }
        // Last, so that a run that failed can be repeated.
        write_new(&file, &self.settings(data_dir))?;
        println!("Wrote {}, and a signing key in {}.\n", file.display(), folder.display());
        for (number, step) in (1..).zip(self.next_steps(&file, &folder, &admin_token)) {
            println!("{number}. {step}\n");
        }
        println!("If anything does not work, `wade doctor` says why.");
        Ok(())
    }

    fn needs_a_unit(&self) -> bool {
        self.systemd && ![UNIT_FILE, PACKAGED_UNIT_FILE].iter().any(|it| Path::new(it).exists())
    }

    fn host(&self) -> &OwnedServerName {
        self.host.as_ref().unwrap_or(&self.server_name)
    }

    /// Where peers are sent.
    fn delegate(&self) -> String {
        format!("{}:{}", self.host().host(), self.host().port().unwrap_or(443))
    }

    fn check(&self, file: &Path, folder: &Path) -> Result<()> {
        for existing in [file, &folder.join(Sqlite::FILE)] {
            ensure!(!existing.exists(), "{} exists, and is not overwritten", existing.display());
        }
        let host = self.host();
        let is_public = !host.is_ip_literal() && host.host().contains('.') && host.port().is_none();
        ensure!(
            is_public || self.behind_proxy,
            "a certificate can be obtained only for a public name without a port, which {host} is \
             not; add --behind-proxy to go without one"
        );
        ensure!(
            !self.needs_a_unit() || Path::new(SYSTEM_PROGRAM).exists(),
            "the systemd unit runs {SYSTEM_PROGRAM}, so copy this program there first"
        );
        Ok(())
    }

    fn settings(&self, data_dir: &str) -> String {
        let listening = match self.behind_proxy {
            true => include_str!("init/behind_proxy.toml"),
            false => include_str!("init/acme.toml"),
        };
        include_str!("init/common.toml")
            .replace("{listening}\n", listening)
            .replace("{server_name}", self.server_name.as_str())
            .replace("{data_dir}", data_dir)
            .replace("{host}", self.host().as_str())
            .replace("{delegate}", &self.delegate())
            .replace("{any_address}", any_address())
    }

    fn next_steps(&self, file: &Path, folder: &Path, admin_token: &str) -> Vec<String> {
        let (name, host) = (&self.server_name, self.host());
        let mut steps = vec![match self.behind_proxy {
            true => format!(
                "Have your reverse proxy serve https://{host}, and pass on\n\n     \
                 /_matrix/federation, /_matrix/key and /.well-known/matrix/server   to 127.0.0.1:8448\n     \
                 everything else                                                    to 127.0.0.1:8008"
            ),
            false => format!(
                "Point the DNS record of {host} at this machine, and let port 443 through.\n   \
                 Wade will get its certificate from Let's Encrypt, which means that you accept\n   \
                 the agreement at https://letsencrypt.org/repository/."
            ),
        }];
        if host != name {
            steps.push(format!(
                "Have https://{name} redirect /.well-known/matrix/ to https://{host}."
            ));
        }
        let start = match file {
            _ if self.systemd => "systemctl enable --now wade".to_owned(),
            file if file == Path::new(LOCAL_FILE) => "wade serve".to_owned(),
            file => format!("wade serve --config {}", file.display()),
        };
        steps.push(format!("Start the server:\n\n     {start}"));
        steps.push(format!(
            "In a Matrix client, create an account on {name} with this registration token.\n   \
             It works once, and makes you an admin:\n\n     {admin_token}\n\n   \
             The token for everybody else is in {}.",
            folder.join(REGISTRATION_TOKEN_FILE).display()
        ));
        steps
    }
}

/// On a machine that has IPv6, its unspecified address takes IPv4 connections as well.
fn any_address() -> &'static str {
    let has_ipv6 = TcpListener::bind((IpAddr::from(Ipv6Addr::UNSPECIFIED), 0)).is_ok();
    if has_ipv6 { "[::]" } else { "0.0.0.0" }
}

fn write_new(path: &Path, text: &str) -> Result<()> {
    let write = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        File::create_new(path)?.write_all(text.as_bytes())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
