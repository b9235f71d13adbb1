//! Our signing key, and the signatures on a JSON object.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, OwnedServerName, ServerName,
    serde::{Base64, base64::Standard},
    signatures::{Ed25519KeyPair, KeyPair},
};

use crate::{
    VerifyKey,
    canonical::{self, Object},
    escaping::unescape,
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

    /// Reads the first line of a key file, which is `ed25519 VERSION SEED` as in Synapse.
    pub fn parse(server_name: &ServerName, file: &str) -> Option<Self> {
        let words: Vec<_> = file.lines().next()?.split_whitespace().collect();
        let ["ed25519", version, seed] = words[..] else { return None };
        let seed = Base64::<Standard>::parse(seed).ok()?.into_inner().try_into().ok()?;
        Some(Self::from_seed(server_name.to_owned(), version.to_owned(), &seed))
    }

    pub fn key_id(&self) -> String {
        format!("ed25519:{}", self.key_pair.version())
    }

    pub fn verify_key(&self) -> VerifyKey {
        VerifyKey::from_bytes(&self.key_pair.public_key()).expect("our own key is valid")
    }

    /// Signs `object` (Appendices, "Signing JSON").
    pub fn sign_json(&self, object: &mut CanonicalJsonObject) {
        let mut covered = object.clone();
        covered.retain(|key, _| key != "signatures" && key != "unsigned");
        let message = CanonicalJsonValue::from(covered).to_string();
        self.put_signature(object, unescape(&message).as_bytes());
    }

    /// Whatever a peer wrote under our name is dropped, so that it cannot spoil the real signature.
    pub(crate) fn put_signature(&self, object: &mut CanonicalJsonObject, message: &[u8]) {
        let ours = [(self.key_id(), self.key_pair.sign(message).base64().into())];
        let mut all = match object.remove("signatures") {
            Some(CanonicalJsonValue::Object(all)) => all,
            _ => CanonicalJsonObject::new(),
        };
        all.insert(self.server_name.to_string(), CanonicalJsonObject::from(ours).into());
        object.insert("signatures".to_owned(), all.into());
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
    let text = serde_json::to_string(object).unwrap_or_default();
    let object = Object::parse(&text).ok_or_else(|| SignatureError::Bad(server.to_owned()))?;
    let message = object.without(&["signatures", "unsigned"]);
    Signatures::of(server, &object).verify(unescape(&message).as_bytes(), key)
}

/// The Ed25519 signatures that one server put on an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signatures {
    server: OwnedServerName,
    by_key_id: Vec<(String, Vec<u8>)>,
}

impl Signatures {
    pub(crate) fn of(server: &ServerName, object: &Object) -> Self {
        let decode = |signature| {
            Some(Base64::<Standard>::parse(&*canonical::string(signature)?).ok()?.into_inner())
        };
        let signatures = object.object("signatures").and_then(|all| all.object(server.as_str()));
        let by_key_id = (signatures.iter().flat_map(Object::members))
            .filter(|member| member.key.starts_with("ed25519:"))
            .map(|member| (member.key.to_string(), decode(member.value).unwrap_or_default()))
            .collect();
        Self { server: server.to_owned(), by_key_id }
    }

    pub fn server(&self) -> &ServerName {
        &self.server
    }

    pub fn key_ids(&self) -> impl Iterator<Item = &str> {
        self.by_key_id.iter().map(|(key_id, _)| key_id.as_str())
    }

    /// The key ID and the signature, if there is just one.
    pub(crate) fn only(&self) -> Option<&(String, Vec<u8>)> {
        self.by_key_id.first().filter(|_| self.by_key_id.len() == 1)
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
