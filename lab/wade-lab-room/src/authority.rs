//! A throw-away certificate authority, so that every server in a run has real TLS.

mod checked_once;

use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use ruma::ServerName;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{VerifierBuilderError, WebPkiServerVerifier},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem, pem::PemObject},
};
use serde::{Deserialize, Serialize};

use self::checked_once::CheckedOnce;

/// The authority of one run. Serialize it to let other machines issue certificates too.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    certificate_pem: String,
    key_pem: String,
}

/// A server's certificate and its private key.
#[derive(Clone)]
pub struct Identity {
    pub certificate_pem: String,
    pub key_pem: String,
}

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("cannot read a certificate or key: {0}")]
    Pem(#[from] pem::Error),
    #[error("cannot use a certificate: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot trust the authority: {0}")]
    Trust(#[from] VerifierBuilderError),
}

impl Authority {
    pub fn generate() -> Result<Self, CertificateError> {
        let key = KeyPair::generate()?;
        let certificate_pem = Self::params().self_signed(&key)?.pem();
        Ok(Self { certificate_pem, key_pem: key.serialize_pem() })
    }

    /// What a server must trust to reach the others: the file for `federation.extra_ca`.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// A certificate for the host in `server`, be it a domain or an address.
    pub fn issue(&self, server: &ServerName) -> Result<Identity, CertificateError> {
        let mut params = CertificateParams::new([bare_host(server).to_owned()])?;
        params.distinguished_name.push(DnType::CommonName, server.as_str());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;

        let issuer = Issuer::new(Self::params(), KeyPair::from_pem(&self.key_pem)?);
        // As on the Internet. The authority's own curve, P-384, costs several times more to check.
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate_pem = params.signed_by(&key, &issuer)?.pem();
        Ok(Identity { certificate_pem, key_pem: key.serialize_pem() })
    }

    /// TLS settings for a client that trusts this authority and no other.
    pub fn client_config(&self) -> Result<ClientConfig, CertificateError> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())?)?;
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build()?;
        Ok(ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(CheckedOnce::new(verifier)))
            .with_no_client_auth())
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Wade lab authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

impl Identity {
    /// TLS settings for a server that presents this certificate.
    pub fn server_config(&self) -> Result<ServerConfig, CertificateError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())?;
        Ok(ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key)?)
    }
}

/// The host as a certificate names it: an IPv6 address loses its brackets.
pub(crate) fn bare_host(server: &ServerName) -> &str {
    server.host().trim_matches(['[', ']'])
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}
