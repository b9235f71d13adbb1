//! Before room version 11, a redaction that is stripped loses its target. Its content hash still covers that.

use ruma::CanonicalJsonObject;
use serde_json::value::{RawValue, to_raw_value};
use sha2::{Digest, Sha256};

use super::receipt::{claimed_hash, hashed_text, members_of};
use crate::{EventHash, Pdu};

impl Pdu {
    /// This stripped redaction as it was sent, if its hash proves that it named one of `candidates`.
    /// One that gave a reason cannot be rebuilt.
    pub fn with_target_among(&self, candidates: &[EventHash]) -> Option<Box<RawValue>> {
        // No event contains its own ID, so that marks the target's place.
        let mark = self.id().as_str();
        let candidates = Vec::from_iter(candidates.iter().map(|it| it.event_id()));
        [None, Some(("redacts", mark)), Some(("reason", ""))].into_iter().find_map(|field| {
            let content = field.map(|(name, value)| (name.to_owned(), value.into()));
            let mut event = self.to_object();
            event.insert("content".to_owned(), CanonicalJsonObject::from_iter(content).into());
            event.insert("redacts".to_owned(), mark.into());
            let json = to_raw_value(&event).ok()?;
            let event = members_of(&json).ok()?;
            let (text, claimed) = (hashed_text(&event), claimed_hash(&event)?);
            let parts = Vec::from_iter(text.split(mark));
            let fits = |id: &str| Sha256::digest(parts.join(id))[..] == *claimed.as_bytes();
            let target = candidates.iter().find(|id| fits(id.as_str()))?;
            RawValue::from_string(json.get().replace(mark, target.as_str())).ok()
        })
    }
}
