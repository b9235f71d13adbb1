//! Where the database is, and how to connect to it safely.

use std::{
    fmt,
    fs::File,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use encoding_rs_io::DecodeReaderBytes;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::{
    Config,
    config::{Host, SslMode, TargetSessionAttrs},
};
use tokio_postgres_rustls::MakeRustlsConnect;

/// How long one host may take to accept a connection, before the URL's next host is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the kernel waits for a silent host before it ends a connection.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// It is displayed without its password.
#[derive(Clone)]
pub struct Address {
    pub(super) config: Arc<Config>,
    pub(super) tls: MakeRustlsConnect,
}

fn certificates_in(
    path: &Path,
) -> Result<Vec<CertificateDer<'static>>, Box<dyn std::error::Error>> {
    let text = DecodeReaderBytes::new(File::open(path)?);
    let certificates: Vec<_> = CertificateDer::pem_reader_iter(text).collect::<Result<_, _>>()?;
    if certificates.is_empty() {
        return Err("the file holds no certificate".into());
    }
    Ok(certificates)
}

impl Address {
    /// Parses a `postgres://` URL. `extra_ca` names PEM files to trust beside the system's.
    ///
    /// TLS is required unless the database is on this machine or the URL says `sslmode=disable`.
    /// Unlike libpq, we always check the certificate: the signing key travels this way.
    pub fn new(url: &str, extra_ca: &[PathBuf]) -> Result<Self, String> {
        if !url.starts_with("postgres://") && !url.starts_with("postgresql://") {
            return Err("it does not begin with `postgres://`".to_owned());
        }
        let url = url.replace("sslmode=verify-full", "sslmode=require");
        let mut config: Config = url.parse().map_err(|error| super::dialect::describe(&error))?;
        if config.get_ssl_mode() == SslMode::Prefer {
            let is_local = is_on_this_machine(&config);
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_TIMEOUT);
        }
        if config.get_application_name().is_none() {
            config.application_name("wade");
        }
        config
            .target_session_attrs(TargetSessionAttrs::ReadWrite)
            .keepalives_idle(SILENCE_TIMEOUT)
            .keepalives_interval(SILENCE_TIMEOUT)
            .tcp_user_timeout(SILENCE_TIMEOUT);

        let mut roots = RootCertStore::empty();
        if config.get_ssl_mode() != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        for path in extra_ca {
            let unreadable = |error| format!("cannot read {}: {error}", path.display());
            roots.add_parsable_certificates(certificates_in(path).map_err(unreadable)?);
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(|error| error.to_string())?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { config: Arc::new(config), tls: MakeRustlsConnect::new(tls) })
    }

    pub fn is_on_this_machine(&self) -> bool {
        is_on_this_machine(&self.config)
    }

    /// What it takes to connect to a database that is not Wade's own.
    pub fn parts(&self) -> (&Config, MakeRustlsConnect) {
        (&self.config, self.tls.clone())
    }
}

fn is_on_this_machine(config: &Config) -> bool {
    config.get_hosts().iter().all(is_local)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

fn is_local(host: &Host) -> bool {
    match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        }
        Host::Unix(_) => true,
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hosts = self.config.get_hosts().iter().map(|host| match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        });
        let name = self.config.get_dbname().or(self.config.get_user()).unwrap_or_default();
        write!(f, "the PostgreSQL database `{name}` at {}", Vec::from_iter(hosts).join(", "))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_is_required_beyond_this_machine_unless_switched_off() {
        for (url, mode) in [
            ("postgres://wade@db.example/wade", SslMode::Require),
            ("postgres://wade@localhost,db.example/wade", SslMode::Require),
            ("postgres://wade@db.example/wade?sslmode=disable", SslMode::Disable),
            ("postgres://wade@127.0.0.1/wade", SslMode::Disable),
            ("postgres:///wade?host=/run/postgresql", SslMode::Disable),
            ("postgres://wade@localhost/wade?sslmode=verify-full", SslMode::Require),
        ] {
            assert_eq!(Address::new(url, &[]).unwrap().config.get_ssl_mode(), mode, "{url}");
        }
    }

    #[test]
    fn the_password_is_never_shown() {
        let address = Address::new("postgres://wade:hunter2@db.example/wade", &[]).unwrap();
        assert!(!format!("{address} {address:?}").contains("hunter2"));
    }
}
