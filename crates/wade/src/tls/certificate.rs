//! A certificate chain with its key, and whether peers will take it.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use rustls::{
    client::verify_server_name,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::ParsedCertificate,
    sign::CertifiedKey,
};
use x509_cert::{
    der::Decode,
    ext::pkix::{SubjectAltName, name::GeneralName},
};

/// A certificate that has just been issued is taken even if the authority's clock is ahead of ours.
const CLOCK_SKEW: Duration = Duration::from_mins(1);

#[derive(Clone, Debug)]
pub(crate) struct Certificate {
    pub keyed: Arc<CertifiedKey>,
    pub not_after: SystemTime,
    not_before: SystemTime,
    /// For messages only. Whether it covers a host is rustls's to say.
    names: Vec<String>,
}

impl Certificate {
    pub(crate) fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain).collect();
        let chain = chain.context("the certificate is not in PEM format")?;
        let key = PrivateKeyDer::from_pem_slice(key).context("there is no private key")?;
        let leaf = chain.first().context("there is no certificate")?;
        let leaf = x509_cert::Certificate::from_der(leaf)?.tbs_certificate;
        let names = leaf.get::<SubjectAltName>()?.into_iter().flat_map(|(_, names)| names.0);
        let names = names.filter_map(|name| match name {
            GeneralName::DnsName(name) => Some(name.to_string()),
            _ => None,
        });
        Ok(Self {
            names: names.collect(),
            not_before: leaf.validity.not_before.to_system_time(),
            not_after: leaf.validity.not_after.to_system_time(),
            keyed: CertifiedKey::from_der(chain, key, &default_provider())
                .context("the key does not belong to the certificate")?
                .into(),
        })
    }

    /// Fails with the reason why a peer that expects `host` would refuse it now. Whether the peer
    /// trusts its issuer cannot be known here.
    pub(crate) fn check(&self, host: &str) -> Result<()> {
        let leaf = ParsedCertificate::try_from(self.keyed.end_entity_cert()?)?;
        let expected = ServerName::try_from(host.trim_matches(['[', ']']))?;
        ensure!(
            verify_server_name(&leaf, &expected).is_ok(),
            "the certificate is not for {host}, but for [{}]",
            self.names.join(", ")
        );
        ensure!(SystemTime::now() <= self.not_after, "the certificate has expired");
        ensure!(
            self.not_before <= SystemTime::now() + CLOCK_SKEW,
            "the certificate is not valid yet, or this machine's clock is behind"
        );
        Ok(())
    }

    /// How long until two thirds of its life are over, when authorities expect it to be renewed.
    pub(crate) fn time_until_renewal(&self) -> Duration {
        let life = self.not_after.duration_since(self.not_before).unwrap_or_default();
        (self.not_after - life / 3).duration_since(SystemTime::now()).unwrap_or_default()
    }
}
