//! Events that today's checks refuse, and that old rooms have in their state all the same.
//!
//! Synapse takes them as part of a state or an auth chain, and not as news. So do we (ruling 20).

use serde_json::{
    Map, Value,
    value::{RawValue, to_raw_value},
};

use super::receipt::Cited;
use crate::{RoomVersion, Unverified};

/// Each parent may cost a state in a resolution, so even an old event's are limited.
pub(super) const MAX_CITED: Cited = Cited { prev_events: 100, auth_events: 100 };

/// A redacted copy of an event whose content is no canonical JSON, such as one that has a fraction.
/// `None` if its ID covers the flaw.
pub(super) fn without_odd_content(version: RoomVersion, json: &RawValue) -> Option<Unverified> {
    let mut event: Map<String, Value> = serde_json::from_str(json.get()).ok()?;
    let mut odd = Vec::new();
    for (name, value) in event.get_mut("content")?.as_object_mut()? {
        if ruma::CanonicalJsonValue::try_from(value.clone()).is_err() {
            odd.push(name.clone());
            *value = Value::Object(Map::new());
        }
    }
    let copy = Unverified::parse_within(version, &to_raw_value(&event).ok()?, MAX_CITED).ok()?;
    let is_stripped = |name: &String| copy.claimed().content_object().get(name).is_none();
    (!odd.is_empty() && odd.iter().all(is_stripped)).then_some(copy)
}
