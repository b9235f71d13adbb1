//! What a search or a filter asks of an event, read from its packing without unpacking it.

use super::{Rest, phrases};
use crate::{Pdu, event::restated};

/// Each field is what [`Pdu`] would give.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Glance {
    pub type_name: String,
    pub sender: String,
    /// JSON.
    pub content: String,
    /// In milliseconds since 1970.
    pub time: u64,
}

impl Glance {
    pub fn of(event: &Pdu) -> Self {
        Self {
            type_name: event.type_name().to_owned(),
            sender: event.sender().to_string(),
            content: event.content().get().to_owned(),
            time: event.origin_server_ts().get().into(),
        }
    }

    /// From [`super::PackedPdu::rest`]. `None` for an unusual event, which must be unpacked.
    pub fn of_packed(rest: &[u8]) -> Option<Self> {
        let Ok(Rest::Parts(parts)) = postcard::from_bytes(rest) else { return None };
        if restated::user(parts.sender).is_some() {
            return None;
        }
        let mut content = String::with_capacity(parts.content.len() + 64);
        phrases::expand(parts.content, &mut content);
        Some(Self {
            type_name: parts.kind(),
            sender: parts.sender.to_owned(),
            content,
            time: parts.time,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EventHash, PackedPdu};

    #[test]
    fn a_glance_at_a_packing_gives_what_the_event_would_or_nothing() {
        let is_glanced_at = |kind: &str, sender: &str, time: i64| {
            let json = format!(
                concat!(
                    r#"{{"auth_events":[],"content":{{"body":"\"Über\"","msgtype":"m.text"}},"depth":1,"#,
                    r#""hashes":{{"sha256":"x"}},"origin_server_ts":{},"prev_events":[],"#,
                    r#""room_id":"!room:hub","sender":"{}","signatures":{{"hub":{{}}}},"type":"{}"}}"#,
                ),
                time, sender, kind
            );
            let event = Pdu::from_storage(EventHash([0; 32]), json).unwrap();
            let glance = Glance::of_packed(&PackedPdu::of(&event).rest);
            glance.inspect(|glance| assert_eq!(*glance, Glance::of(&event))).is_some()
        };

        assert!(is_glanced_at("m.room.message", "@ada:hub", 7));
        assert!(!is_glanced_at("m.room.message", "ada:hub", 7));
        assert!(!is_glanced_at("m.room.message", "@ada:hub", -7));
        assert!(!is_glanced_at(r"two\nlines", "@ada:hub", 7));
    }
}
