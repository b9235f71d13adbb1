//! A server's signing key.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use ruma::{OwnedServerSigningKeyId, ServerName, SigningKeyAlgorithm, serde::Base64, signatures};
use sha2::{Digest, Sha256};

/// An Ed25519 key that follows from a seed and a server's name. Anyone can work it out, so it is
/// for experiments only.
#[derive(Clone, Debug)]
pub struct Key {
    id: OwnedServerSigningKeyId,
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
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
        let seed: [u8; 32] = Sha256::digest(format!("{seed} {server} {version}")).into();
        Self {
            id: format!("ed25519:{version}").try_into().expect("our key versions are valid"),
            pair: Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes will do").into(),
            seed,
        }
    }

    /// `ed25519:<version>`.
    pub fn id(&self) -> &OwnedServerSigningKeyId {
        &self.id
    }

    pub fn public(&self) -> Base64 {
        Base64::new(self.pair.public_key().as_ref().to_vec())
    }

    /// The contents of a `signing.key` file, as Wade and Synapse read it.
    pub fn to_file_contents(&self) -> String {
        let seed = BASE64_STANDARD_NO_PAD.encode(self.seed);
        format!("ed25519 {} {seed}\n", self.id.key_name())
    }

    /// The signature of `message`, in unpadded base64.
    pub(crate) fn signature(&self, message: &[u8]) -> String {
        BASE64_STANDARD_NO_PAD.encode(self.pair.sign(message))
    }
}

impl signatures::KeyPair for Key {
    fn sign(&self, message: &[u8]) -> signatures::Signature {
        let id = ruma::SigningKeyId::from_parts(
            SigningKeyAlgorithm::Ed25519,
            self.id.key_name().as_str().into(),
        );
        signatures::Signature::new(id, self.pair.sign(message).as_ref().to_vec())
    }
}
