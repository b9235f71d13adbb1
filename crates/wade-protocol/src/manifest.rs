//! What `/state_ids` answers in place of its lists, under `org.riverbendcommons.checkpoint`.

use std::collections::BTreeSet;

use ruma::{OwnedEventId, OwnedServerName};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::{Digest, Prefix, Subtree};

use crate::digest::EncodedDigest;

/// Asks for a manifest.
pub const PARAMETER: &str = "org.riverbendcommons.checkpoint=1";

/// The state is the events in `chunks`, without those `removed` and with the events `added`.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub id: u32,
    /// Of the state source's key that seals the chunks.
    pub key_id: String,
    /// The state source's word to the seeders that the asker may have the chunks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass: Option<String>,
    pub chunks: Vec<Listed>,
    /// Servers that began to fetch this snapshot earlier.
    #[serde(rename = "relays")]
    pub seeders: Vec<OwnedServerName>,
    pub removed: Vec<OwnedEventId>,
    pub added: Vec<OwnedEventId>,
    /// Events that may have been redacted only after their chunk was packed.
    pub redacted: BTreeSet<OwnedEventId>,
    /// The members among the `added`, with their auth chains.
    pub pdus: Vec<Box<RawValue>>,
}

#[derive(Serialize, Deserialize)]
pub struct Listed(String, EncodedDigest);

impl From<&Subtree> for Listed {
    fn from(subtree: &Subtree) -> Self {
        Self(subtree.prefix.to_hex(), subtree.digest.into())
    }
}

impl Manifest {
    /// Enough for several million members.
    const MAX_CHUNKS: usize = 16_384;

    /// `None` unless there are some, in order, and none is empty or overlaps another. Nothing would be
    /// fetched for an empty one, so no seal would show that it is false.
    pub fn subtrees(&self) -> Option<Vec<Subtree>> {
        let subtree = |Listed(prefix, digest): &Listed| {
            Some(Subtree { prefix: Prefix::from_hex(prefix)?, digest: (*digest).into() })
        };
        let subtrees: Vec<_> = self.chunks.iter().map(subtree).collect::<Option<_>>()?;
        let is_apart =
            |a: &Subtree, b: &Subtree| a.prefix < b.prefix && !a.prefix.covers(&b.prefix);
        let are_sound = (1..=Self::MAX_CHUNKS).contains(&subtrees.len())
            && subtrees.iter().all(|subtree| subtree.digest != Digest::default())
            && subtrees.is_sorted_by(is_apart);
        are_sound.then_some(subtrees)
    }
}
