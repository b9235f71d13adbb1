//! How an event says that it is sticky (Server-Server API, "Sticky Events").

use ruma::{CanonicalJsonObject, CanonicalJsonValue, UInt};

use crate::{Pdu, canonical::Object};

/// The property's name in the specification, and the one that servers know from MSC4354. We write both.
pub(crate) const PROPERTIES: [&str; 2] = ["sticky", "msc4354_sticky"];

pub(crate) fn property(duration_ms: UInt) -> CanonicalJsonValue {
    CanonicalJsonObject::from([("duration_ms".to_owned(), duration_ms.into())]).into()
}

impl Pdu {
    /// For how long its sender wants a message to be sticky.
    pub fn sticky_duration_ms(&self) -> Option<u64> {
        let json = self.json().get();
        (self.state_key().is_none() && json.contains(r#"sticky":{"#)).then_some(())?;
        let event = Object::parse(json)?;
        let property = PROPERTIES.iter().find_map(|name| event.get(name))?;
        Object::parse(property)?.get("duration_ms")?.parse().ok().filter(|&ms| ms > 0)
    }
}
