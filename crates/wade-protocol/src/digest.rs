//! The digest extension on the wire.

use std::fmt;

use ruma::{
    OwnedEventId,
    serde::{Base64, base64::UrlSafe},
};
use serde::{Deserialize, Serialize};
use wade_graph::{Digest, EventHash};

const PARAMETER: &str = "org.riverbendcommons.state=";

/// About 1 MB. States that are further apart are listed whole.
pub const MAX_CHANGES: usize = 10_000;

/// A state's digest, in URL-safe Base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Base64<UrlSafe>", try_from = "Base64<UrlSafe>")]
pub struct EncodedDigest([u8; 32]);

impl EncodedDigest {
    pub fn parse(text: &str) -> Option<Self> {
        Base64::parse(text).ok()?.try_into().ok()
    }
}

impl fmt::Display for EncodedDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Base64::from(*self).fmt(f)
    }
}

impl From<Digest> for EncodedDigest {
    fn from(digest: Digest) -> Self {
        Self(digest.0)
    }
}

impl From<EncodedDigest> for Digest {
    fn from(digest: EncodedDigest) -> Self {
        Self(digest.0)
    }
}

impl From<EncodedDigest> for Base64<UrlSafe> {
    fn from(digest: EncodedDigest) -> Self {
        Self::new(digest.0.to_vec())
    }
}

impl TryFrom<Base64<UrlSafe>> for EncodedDigest {
    type Error = std::array::TryFromSliceError;

    fn try_from(digest: Base64<UrlSafe>) -> Result<Self, Self::Error> {
        digest.as_bytes().try_into().map(Self)
    }
}

/// "The full state before this event has this digest here."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    pub event: OwnedEventId,
    pub digest: EncodedDigest,
}

impl Landmark {
    /// `org.riverbendcommons.state=EVENT.DIGEST`, the event ID without its `$` so that nothing
    /// needs escaping.
    pub fn parameter(&self) -> String {
        let event = self.event.as_str().trim_start_matches('$');
        format!("{PARAMETER}{event}.{}", self.digest)
    }

    pub fn in_query(query: &str) -> Option<Self> {
        let value = query.split('&').find_map(|pair| pair.strip_prefix(PARAMETER))?;
        let (event, digest) = value.split_once('.')?;
        let event = EventHash::parse(&format!("${event}"))?.event_id();
        Some(Self { event, digest: EncodedDigest::parse(digest)? })
    }
}

/// What `/state_ids` answers in place of its lists, under `org.riverbendcommons.difference`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference<Id = OwnedEventId> {
    pub removed: Vec<Id>,
    pub added: Vec<Id>,
}

impl Difference {
    pub fn changes(&self) -> usize {
        self.removed.len().max(self.added.len())
    }
}
