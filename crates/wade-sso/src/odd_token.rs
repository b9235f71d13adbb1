//! An ID token that the library cannot parse, since a standard claim has another type than it should.
//!
//! The library is given a copy with only the claims that it checks. It still chooses the key, but the
//! signature must be checked against the original text.

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use openidconnect::{
    JsonWebKey, JwsSigningAlgorithm,
    core::{CoreIdToken, CoreIdTokenVerifier, CoreJsonWebKey, CoreJwsSigningAlgorithm},
};
use serde_json::{Map, Value, json};

const CHECKED: [&str; 8] = ["iss", "sub", "aud", "azp", "exp", "iat", "auth_time", "nonce"];

pub(crate) struct OddToken {
    /// Its signature does not fit it.
    pub copy: CoreIdToken,
    pub claims: Map<String, Value>,
    signed_text: String,
    signature: Vec<u8>,
}

impl OddToken {
    /// `None` if the library can parse `token`, or could not parse the copy either.
    pub(crate) fn parse(token: &str) -> Option<Self> {
        token.parse::<CoreIdToken>().err()?;
        let (signed_text, signature) = token.rsplit_once('.')?;
        let (header, payload) = signed_text.split_once('.')?;
        let claims: Map<_, _> =
            serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(payload).ok()?).ok()?;
        let mut checked = claims.clone();
        checked.retain(|name, _| CHECKED.contains(&name.as_str()));
        let payload = BASE64_URL_SAFE_NO_PAD.encode(json!(checked).to_string());
        Some(Self {
            copy: format!("{header}.{payload}.{signature}").parse().ok()?,
            claims,
            signed_text: signed_text.to_owned(),
            signature: BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?,
        })
    }

    /// Checks the signature, and gives the verifier for all else in the copy.
    pub(crate) fn check_signature<'v>(
        &self,
        verifier: CoreIdTokenVerifier<'v>,
        algorithms: &[CoreJwsSigningAlgorithm],
        client_secret: Option<&str>,
    ) -> Result<CoreIdTokenVerifier<'v>> {
        let algorithm = self.copy.signing_alg()?;
        ensure!(
            algorithms.contains(algorithm),
            "the provider does not list the ID token's algorithm"
        );
        let key = match algorithm.uses_shared_secret() {
            true => CoreJsonWebKey::new_symmetric(
                client_secret.context("there is no client secret")?.into(),
            ),
            false => self.copy.signing_key(&verifier)?.clone(),
        };
        key.verify_signature(algorithm, self.signed_text.as_bytes(), &self.signature)?;
        Ok(verifier.insecure_disable_signature_check())
    }
}
