//! Invites and knocks that the database still has, though their users have since joined and left.

use std::collections::BTreeMap;

use ruma::serde::Raw;
use serde_json::{json, value::to_raw_value};
use sha2::{Digest, Sha256};
use wade_graph::{EventHash, Membership};

use crate::{Batch, Result, Store, ledger::Line, ledger_entry::Entry};

impl Store {
    /// The event that ended the stay is lost, so clients are shown one that is not signed and never leaves us.
    pub(super) fn end_invites_spent_in(&self, lost: &[Line], batch: &mut Batch) -> Result<()> {
        let mut has_left = BTreeMap::new();
        for (_, entry) in lost {
            if let Entry::Membership(user, room, join) = entry
                && (join.is_some() || has_left.contains_key(&(user, room)))
            {
                has_left.insert((user, room), join.is_none());
            }
        }
        has_left.retain(|_, has_left| *has_left);
        for (user, room) in has_left.into_keys() {
            let open = (self.membership(user, room)?)
                .filter(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
            let Some(mut outside) = open.and_then(|it| it.outside) else { continue };
            // With a later date it would pass for the user's wish to end the join, though a ban may have done that.
            let date = Raw::<()>::from_json(outside.pdu).get_field::<u64>("origin_server_ts");
            let leave = json!({
                "type": "m.room.member",
                "room_id": room,
                "sender": user,
                "state_key": user,
                "origin_server_ts": date.ok().flatten().unwrap_or_default(),
                "content": { "membership": "leave" },
            });
            outside.pdu = to_raw_value(&leave).expect("it is made of JSON");
            let id = EventHash(Sha256::digest(outside.pdu.get()).into()).event_id();
            batch.set_outside_membership(user, room, Membership::Leave, &id, outside);
        }
        Ok(())
    }
}
