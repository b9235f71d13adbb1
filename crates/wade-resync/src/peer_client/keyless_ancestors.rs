//! Finding the way past a run of events whose key nobody has (ruling 31).
//!
//! Their IDs fix their parents, so no signature is needed for that. By way of the room, each step would wait
//! for the same key again.

use std::collections::BTreeSet;

use ruma::{EventId, api::federation::event::get_event};
use wade_graph::{EventHash, Pdu, Unverified};
use wade_keys::verify;
use wade_rooms::Unstorable;

use super::PeerClient;
use crate::failure::Result;

/// The room asks for whatever lies further back, and that takes another turn.
const MOST_IN_A_TURN: usize = 1024;

impl PeerClient {
    /// The keyless `event` and those of its server that lead straight to it, as if they were one. With that
    /// come the changes of state among them.
    pub(super) async fn with_keyless_ancestors(
        &self,
        event: &Unverified,
    ) -> Result<(Unstorable, Vec<Pdu>)> {
        let mut changes = vec![event.claimed().clone()];
        let mut run = Unstorable { parents: Vec::new(), is_change: event.listed().is_some() };
        let (mut unvisited, mut seen) = (event.claimed().prev_events().to_vec(), BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            let Some(hash) = EventHash::of(&id).filter(|&hash| seen.insert(hash)) else { continue };
            // One that the room seeks has a search of its own.
            let may_be_passed = seen.len() <= MOST_IN_A_TURN
                && !self.room.watch().borrow().missing.contains_key(&id)
                && !self.room.read(move |view| view.has(hash)).await?;
            let ancestor = if may_be_passed { self.keyless_like(event, &id).await } else { None };
            // The room gives a change of state its own time, which a message has not had.
            match ancestor.filter(|it| run.is_change || it.listed().is_none()) {
                Some(ancestor) => {
                    unvisited.extend_from_slice(ancestor.prev_events());
                    changes.extend(ancestor.listed().map(|_| ancestor.claimed().clone()));
                }
                None => run.parents.push(id),
            }
        }
        Ok((run, changes))
    }

    /// The event `id`, if it claims the same server as `other` and is refused too.
    async fn keyless_like(&self, other: &Unverified, id: &EventId) -> Option<Unverified> {
        let pdu = self.send(get_event::v1::Request::new(id.to_owned())).await.ok()?.pdu;
        let event = verify::parse(self.room.version(), self.room.id(), &pdu).ok()?;
        let is_alike = event.id() == id
            && event.claimed_sender().server_name() == other.claimed_sender().server_name()
            && self.clients.verifier.check(&self.way_in(), vec![event.clone()])[0].is_err();
        is_alike.then_some(event)
    }
}
