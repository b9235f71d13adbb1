//! A server's signing key.

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use ed25519_dalek::{Signer, SigningKey};
use ruma::{OwnedServerSigningKeyId, ServerName, SigningKeyAlgorithm, serde::Base64, signatures};
use sha2::{Digest, Sha256};

/// An Ed25519 key that follows from a seed and a server's name. Anyone can work it out, so it is
/// for experiments only.
#[derive(Clone, Debug)]
pub struct Key {
    id: OwnedServerSigningKeyId,
    secret: SigningKey,
}

impl Key {
    /// The key that `server` signs with today in every room generated from `seed`. It also serves
    /// for a newcomer that no room mentions.
    pub fn current(seed: u64, server: &ServerName) -> Self {
        Self::derive(seed, server, "lab")
    }

    pub(crate) fn retired(seed: u64, server: &ServerName) -> Self {
        Self::derive(seed, server, "retired")
    }

    fn derive(seed: u64, server: &ServerName, version: &str) -> Self {
        let secret = Sha256::digest(format!("{seed} {server} {version}"));
        Self {
            id: format!("ed25519:{version}").try_into().expect("our key versions are valid"),
            secret: SigningKey::from_bytes(&secret.into()),
        }
    }

    /// `ed25519:<version>`.
    pub fn id(&self) -> &OwnedServerSigningKeyId {
        &self.id
    }

    pub fn public(&self) -> Base64 {
        Base64::new(self.secret.verifying_key().to_bytes().to_vec())
    }

    /// The contents of a `signing.key` file, as Wade and Synapse read it.
    pub fn to_file_contents(&self) -> String {
        let seed = BASE64_STANDARD_NO_PAD.encode(self.secret.as_bytes());
        format!("ed25519 {} {seed}\n", self.id.key_name())
    }

    /// The signature of `message`, in unpadded base64.
    pub(crate) fn signature(&self, message: &[u8]) -> String {
        BASE64_STANDARD_NO_PAD.encode(self.secret.sign(message).to_bytes())
    }
}

impl signatures::KeyPair for Key {
    fn sign(&self, message: &[u8]) -> signatures::Signature {
        let id = ruma::SigningKeyId::from_parts(
            SigningKeyAlgorithm::Ed25519,
            self.id.key_name().as_str().into(),
        );
        signatures::Signature::new(id, self.secret.sign(message).to_vec())
    }
}
