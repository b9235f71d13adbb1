//! What each handshake is given.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::{Ticketer, default_provider},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio::{sync::watch, time::timeout};
use tokio_rustls::TlsAcceptor;

use super::certificate::Certificate;

/// The protocol by which an authority asks for the answer to its challenge (RFC 8737).
const ACME_PROTOCOL: &[u8] = b"acme-tls/1";

#[derive(Debug)]
pub(crate) struct Presented {
    /// The name that peers expect in the certificate.
    host: String,
    current: watch::Sender<Option<Certificate>>,
    /// By the name that the authority is checking.
    pub(super) challenge_answers: Mutex<HashMap<String, Arc<CertifiedKey>>>,
}

impl Presented {
    pub(crate) fn new(host: &str, first: Option<Certificate>) -> Arc<Self> {
        let (host, current) = (host.to_owned(), watch::Sender::new(first));
        Arc::new(Self { host, current, challenge_answers: Mutex::default() })
    }

    pub(crate) fn acceptor(self: &Arc<Self>) -> Result<TlsAcceptor> {
        let mut provider = default_provider();
        // Processors have instructions for SHA-256. SHA-384 is a tenth of a handshake.
        provider
            .cipher_suites
            .sort_by_key(|it| it.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self.clone());
        // Thousands of peers would push each other out of a cache, so each holds its own session.
        config.ticketer = Ticketer::new()?;
        config.ignore_client_order = true;
        config.send_tls13_tickets = 1;
        config.alpn_protocols = vec![b"http/1.1".to_vec(), ACME_PROTOCOL.to_vec()];
        Ok(Arc::new(config).into())
    }

    pub(crate) fn current(&self) -> Option<Certificate> {
        self.current.borrow().clone()
    }

    /// Fails with the reason why peers cannot connect.
    pub(crate) fn check(&self) -> Result<()> {
        self.current().context("there is no certificate yet")?.check(&self.host)
    }

    pub(crate) async fn until_acceptable(&self) {
        let mut current = self.current.subscribe();
        while self.check().is_err() {
            // A certificate that is not valid yet becomes so with no change.
            timeout(Duration::from_secs(1), current.changed()).await.ok();
        }
    }

    /// Open connections stay as they are. A certificate that peers would refuse is not taken.
    pub(super) fn replace(&self, certificate: Certificate) -> Result<()> {
        certificate.check(&self.host)?;
        self.current.send_replace(Some(certificate));
        Ok(())
    }
}

impl ResolvesServerCert for Presented {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if hello.alpn().is_some_and(|offered| offered.eq([ACME_PROTOCOL])) {
            return self.challenge_answers.lock().get(hello.server_name()?).cloned();
        }
        self.current.borrow().as_ref().map(|certificate| certificate.keyed.clone())
    }
}
