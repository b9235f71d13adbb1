//! Signing keys, and the one rule by which every signature is checked.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, OwnedServerName, ServerName,
    serde::{Base64, base64::Standard},
    signatures::{Ed25519KeyPair, to_canonical_json_string_for_signing},
};

/// This server's name and the key that it signs with.
#[derive(Debug)]
pub struct Identity {
    pub server_name: OwnedServerName,
    pub key_pair: Ed25519KeyPair,
}

impl Identity {
    /// The identity whose key `ed25519:<key_version>` grows from `seed`.
    pub fn from_seed(server_name: OwnedServerName, key_version: String, seed: &[u8; 32]) -> Self {
        // ruma takes keys only as PKCS #8, which for Ed25519 is this header and the seed.
        const HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let key_pair = Ed25519KeyPair::from_der(&[HEADER, seed].concat(), key_version)
            .expect("any 32 bytes are a seed");
        Self { server_name, key_pair }
    }

    pub fn key_id(&self) -> String {
        format!("ed25519:{}", self.key_pair.version())
    }

    pub fn verify_key(&self) -> VerifyKey {
        VerifyKey::from_bytes(&self.key_pair.public_key()).expect("our own key is valid")
    }
}

/// A server's public key, already decompressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifyKey(ed25519_dalek::VerifyingKey);

impl VerifyKey {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        ed25519_dalek::VerifyingKey::try_from(bytes).ok().map(Self)
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Checks as libsodium does. ruma's own check also accepts points of small order, which
    /// would let a key's owner show one event to Wade and not to Synapse (ruling 2).
    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        ed25519_dalek::Signature::from_slice(signature)
            .is_ok_and(|signature| self.0.verify_strict(message, &signature).is_ok())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// Not a verdict: the same bytes may pass once one of these keys is known.
    #[error("none of the keys {key_ids:?} of {server} is known")]
    UnknownKey { server: OwnedServerName, key_ids: Vec<String> },
    /// A verdict on this copy only, since signatures are outside the event ID.
    #[error("the signature of {0} is missing or wrong")]
    Bad(OwnedServerName),
}

/// Checks `server`'s signatures on a signed JSON object, with the keys that `key` knows by ID.
pub fn verify_json(
    object: &CanonicalJsonObject,
    server: &ServerName,
    key: impl Fn(&str) -> Option<VerifyKey>,
) -> Result<(), SignatureError> {
    let message = to_canonical_json_string_for_signing(object)
        .map_err(|_| SignatureError::Bad(server.to_owned()))?;
    Signatures::of(server, object).verify(message.as_bytes(), key)
}

/// The Ed25519 signatures that one server put on an object.
#[derive(Clone, Debug)]
pub struct Signatures {
    server: OwnedServerName,
    by_key_id: Vec<(String, Vec<u8>)>,
}

impl Signatures {
    pub(crate) fn of(server: &ServerName, object: &CanonicalJsonObject) -> Self {
        let decode = |signature: &CanonicalJsonValue| {
            Some(Base64::<Standard>::parse(signature.as_str()?).ok()?.into_inner())
        };
        let by_key_id = object
            .get("signatures")
            .and_then(|signatures| signatures.as_object()?.get(server.as_str())?.as_object())
            .into_iter()
            .flatten()
            .filter(|(key_id, _)| key_id.starts_with("ed25519:"))
            .map(|(key_id, signature)| (key_id.clone(), decode(signature).unwrap_or_default()))
            .collect();
        Self { server: server.to_owned(), by_key_id }
    }

    pub fn server(&self) -> &ServerName {
        &self.server
    }

    pub fn key_ids(&self) -> impl Iterator<Item = &str> {
        self.by_key_id.iter().map(|(key_id, _)| key_id.as_str())
    }

    /// At least one key must be known, and every signature under a known key must be right.
    pub(crate) fn verify(
        &self,
        message: &[u8],
        key: impl Fn(&str) -> Option<VerifyKey>,
    ) -> Result<(), SignatureError> {
        let mut checks = (self.by_key_id.iter())
            .filter_map(|(key_id, signature)| Some(key(key_id)?.verifies(message, signature)))
            .peekable();
        if checks.peek().is_none() && !self.by_key_id.is_empty() {
            let key_ids = self.key_ids().map(str::to_owned).collect();
            return Err(SignatureError::UnknownKey { server: self.server.clone(), key_ids });
        }
        if checks.peek().is_some() && checks.all(|right| right) {
            Ok(())
        } else {
            Err(SignatureError::Bad(self.server.clone()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_small_order_verifies_nothing() {
        let mut identity_point = [0; 32];
        identity_point[0] = 1;
        let signature = [identity_point, [0; 32]].concat();
        let algorithm = ruma::SigningKeyAlgorithm::Ed25519;

        let ruma = ruma::signatures::verify_canonical_json_bytes;
        assert!(ruma(&algorithm, &identity_point, &signature, b"{}").is_ok());
        assert!(!VerifyKey::from_bytes(&identity_point).unwrap().verifies(b"{}", &signature));
    }
}
