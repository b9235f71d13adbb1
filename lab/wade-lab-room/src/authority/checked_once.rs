//! Checking each server's chain of certificates once, and not once for each of its thousands of callers.

use std::{collections::HashSet, sync::Arc};

use parking_lot::RwLock;
use rustls::{
    DigitallySignedStruct, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
};

/// Every handshake still has to prove that it holds the certificate's key.
#[derive(Debug)]
pub(crate) struct CheckedOnce {
    verifier: Arc<dyn ServerCertVerifier>,
    passed: RwLock<HashSet<(ServerName<'static>, Vec<u8>)>>,
}

impl CheckedOnce {
    pub(crate) fn new(verifier: Arc<dyn ServerCertVerifier>) -> Self {
        Self { verifier, passed: RwLock::default() }
    }
}

impl ServerCertVerifier for CheckedOnce {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let claim = (name.to_owned(), leaf.to_vec());
        if !self.passed.read().contains(&claim) {
            self.verifier.verify_server_cert(leaf, intermediates, name, ocsp_response, now)?;
            self.passed.write().insert(claim);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
