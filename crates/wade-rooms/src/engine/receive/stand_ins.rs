//! Going on without an auth event whose key nobody serves (ruling 4).
//!
//! It may be a forgery, so it is not stored, and nothing can rest on it. An event that cites it is
//! stored as if it cited our own entry in that slot, which its sender was free to cite anyway.

use std::collections::HashMap;

use ruma::{OwnedEventId, events::StateEventType};
use wade_graph::{Listed, Pdu, Slot};

use super::outliers::Authorizers;
use crate::{Result, engine::Engine};

/// The searches that found them go on, and report them again after a restart or an overflow.
const MAX_KEYLESS: usize = 4096;

/// The state events that peers serve and that no key verifies, each with its slot.
pub(crate) type Keyless = HashMap<OwnedEventId, Slot>;

impl Engine {
    /// See [`crate::Room::go_on_without`].
    pub(crate) fn go_on_without(&mut self, events: Vec<Listed>) {
        if self.keyless.len() + events.len() > MAX_KEYLESS {
            self.keyless.clear();
        }
        for Listed { hash, slot, .. } in events {
            let id = hash.event_id();
            if self.keyless.insert(id.clone(), slot).is_none() {
                tracing::warn!(
                    room = %self.cache().id, event = %id,
                    "no key verifies this change of state, so it does not count until its server or one in `federation.notaries` gives one"
                );
            }
            self.pending.wake_waiters_of(&id);
        }
    }

    /// [`Self::authorizers`], with stand-ins if those allow the event. Otherwise it goes on waiting,
    /// since the events that it cites may allow it. Partial state has no entries to be sure of.
    pub(crate) fn authorizers_or_stand_ins(&mut self, pdu: &Pdu) -> Result<Authorizers> {
        let found = self.authorizers(pdu)?;
        let Err(lacking) = &found else { return Ok(found) };
        if self.join.is_partial() || !lacking.iter().all(|id| self.keyless.contains_key(id)) {
            return Ok(found);
        }
        let mut auth = Vec::new();
        for id in pdu.authorizers(self.version) {
            match (self.buffer.find(&id)?, self.keyless.get(&id)) {
                (Some(index), _) => auth.push(index),
                (None, Some(&slot)) if slot != Slot::of(StateEventType::RoomCreate) => {
                    auth.extend(self.current.state().get(&self.buffer, slot)?.map(|it| it.event));
                }
                (None, _) => return Ok(found),
            }
        }
        Ok(if self.check_cited(pdu, &auth)?.is_ok() { Ok(auth) } else { found })
    }
}
