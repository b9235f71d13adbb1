//! Event IDs in their compact form.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use ruma::{EventId, OwnedEventId};
use serde::{Deserialize, Serialize};

/// An event's reference hash: the 32 bytes that its ID spells out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventHash(pub [u8; 32]);

impl EventHash {
    /// `None` for an ID that no event of a supported room version can have.
    pub fn of(id: &EventId) -> Option<Self> {
        Self::parse(id.as_str())
    }

    pub fn parse(id: &str) -> Option<Self> {
        Self::from_base64(id.strip_prefix('$')?)
    }

    pub(crate) fn from_base64(text: &str) -> Option<Self> {
        let mut hash = [0; 32];
        let length = URL_SAFE_NO_PAD.decode_slice(text, &mut hash).ok()?;
        (length == hash.len()).then_some(Self(hash))
    }

    pub fn event_id(&self) -> OwnedEventId {
        let id = self.spelt();
        let id = str::from_utf8(&id).expect("base64 is text");
        id.try_into().expect("a sigil and a hash are an event ID")
    }

    /// The bytes of its ID.
    pub(crate) fn spelt(&self) -> [u8; 44] {
        let mut id = [b'$'; 44];
        URL_SAFE_NO_PAD.encode_slice(self.0, &mut id[1..]).expect("32 bytes take 43 characters");
        id
    }
}

impl std::fmt::Debug for EventHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.event_id().fmt(f)
    }
}
