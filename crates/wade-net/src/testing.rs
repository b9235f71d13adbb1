//! HTTPS servers on loopback, for the tests of this crate and of those above it.

#![allow(clippy::unwrap_used, reason = "only tests run this")]

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::Settings;

/// A certificate authority, and the servers that it vouches for.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    file: NamedTempFile,
}

pub struct Site {
    pub address: SocketAddr,
    connections: Arc<AtomicUsize>,
}

impl Site {
    /// Serves `router` on a free port until the runtime ends.
    pub async fn open(
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        router: Router,
    ) -> Self {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = rustls::ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key)
            .unwrap();
        let acceptor = TlsAcceptor::from(Arc::new(config));

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = Self { address: listener.local_addr().unwrap(), connections: Arc::default() };
        let connections = site.connections.clone();
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                connections.fetch_add(1, Ordering::SeqCst);
                let (tls, service) =
                    (acceptor.accept(tcp), TowerToHyperService::new(router.clone()));
                tokio::spawn(async move {
                    let io = TokioIo::new(tls.await.ok()?);
                    http1::Builder::new().serve_connection(io, service).await.ok()
                });
            }
        });
        site
    }

    pub fn port(&self) -> u16 {
        self.address.port()
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Ordering::SeqCst)
    }
}

impl Authority {
    pub fn generate() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, issuer.pem()).unwrap();
        Self { issuer, file }
    }

    /// Settings that trust this authority and may reach its servers.
    pub fn settings(&self) -> Settings {
        Settings {
            extra_ca: vec![self.file.path().to_owned()],
            allow_ips: vec!["127.0.0.1/32".parse().unwrap()],
            ..Settings::default()
        }
    }

    /// Serves `router` on a free port, with a certificate for `name`.
    pub async fn serve(&self, name: &str, router: Router) -> Site {
        let key = KeyPair::generate().unwrap();
        let params = CertificateParams::new([name.to_owned()]).unwrap();
        let certificate = params.signed_by(&key, &self.issuer).unwrap();
        Site::open(certificate.into(), key.into(), router).await
    }
}
