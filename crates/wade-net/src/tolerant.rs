//! Parsing what a peer says so that one odd item hides no other (ruling 14, "no one item stops the rest").
//!
//! A peer's lists often repeat what third parties wrote, unchecked.

use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;

/// A field or an item that is `None` if it is absent or malformed.
#[derive(Debug, Serialize)]
pub struct Tolerant<T>(pub Option<T>);

impl<'de, T: DeserializeOwned> Deserialize<'de> for Tolerant<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Option::<Box<RawValue>>::deserialize(deserializer)?;
        Ok(Self(json.and_then(|json| serde_json::from_str(json.get()).ok())))
    }
}

/// The items of a list that are well formed. It is empty if the list is absent or is no list.
#[derive(Debug)]
pub struct WellFormed<T>(pub Vec<T>);

impl<'de, T: DeserializeOwned> Deserialize<'de> for WellFormed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Boxed, so that a malformed item takes little memory.
        let Tolerant(items) = Tolerant::<Vec<Tolerant<Box<T>>>>::deserialize(deserializer)?;
        Ok(Self(items.into_iter().flatten().filter_map(|item| Some(*item.0?)).collect()))
    }
}
