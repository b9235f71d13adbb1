//! A room's policy server, and its signature on an event (Server-Server API, "Policy Servers").
//!
//! No authorization rule asks for that signature, so it never changes a room's state.

use ruma::{
    CanonicalJsonValue, OwnedServerName,
    events::StateEventType,
    serde::{Base64, base64::Standard},
};
use serde::Deserialize;

use crate::{Malformed, Pdu, RoomVersion, Slot, Unverified, Verified, VerifyKey};

const KEY_ID: &str = "ed25519:policy_server";

#[derive(Clone, Debug)]
pub struct PolicyServer {
    pub name: OwnedServerName,
    /// `None` if the room states something that is not a key. Then no signature is valid.
    key: Option<VerifyKey>,
}

impl PolicyServer {
    /// The one that an `m.room.policy` event names. It counts only while it has a user in the room.
    pub fn named_by(event: &Pdu) -> Option<Self> {
        #[derive(Deserialize)]
        struct Content {
            via: OwnedServerName,
            public_keys: Keys,
        }
        #[derive(Deserialize)]
        struct Keys {
            ed25519: String,
        }
        let Content { via, public_keys } = event.content_as()?;
        // Synapse takes either alphabet.
        let key =
            Base64::<Standard>::parse(public_keys.ed25519.replace('-', "+").replace('_', "/"));
        Some(Self {
            name: via,
            key: key.ok().and_then(|key| VerifyKey::from_bytes(key.as_bytes())),
        })
    }

    /// Whether `event` has its signature or needs none. The policy itself needs none, so that a
    /// room can always be rid of its policy server.
    pub fn recommends(&self, version: RoomVersion, event: &Pdu) -> bool {
        event.slot() == Some(Slot::of(StateEventType::RoomPolicy))
            || event.is_signed_by(version, &self.name, |id| self.key.filter(|_| id == KEY_ID))
    }

    /// `event` with the `signature` that the policy server has answered with, which may be wrong.
    pub fn add_signature(
        &self,
        version: RoomVersion,
        event: &Verified,
        signature: String,
    ) -> Result<Verified, Malformed> {
        let mut object = event.to_object();
        if let Some(CanonicalJsonValue::Object(all)) = object.get_mut("signatures") {
            // If the sender is on that server, its own signature is there too.
            let mut its = all
                .remove(self.name.as_str())
                .and_then(|it| it.as_object().cloned())
                .unwrap_or_default();
            its.insert(KEY_ID.to_owned(), signature.into());
            all.insert(self.name.to_string(), its.into());
        }
        Ok(event.with_json_of(Unverified::from_object(version, object)?))
    }
}
