//! A bound on the events that wait for something, in which no server can take all the room.

use std::collections::{HashMap, HashSet};

use ruma::OwnedServerName;
use wade_graph::EventHash;
use wade_store::parked::Ticket;

const MAX_PER_ORIGIN: usize = 500;
const MAX_IN_ALL: usize = 10_000;

#[derive(Default)]
pub struct WaitingQuota {
    by_origin: HashMap<OwnedServerName, HashSet<EventHash>>,
    taken: usize,
}

impl WaitingQuota {
    pub fn has_room_for(&self, origin: &OwnedServerName) -> bool {
        self.taken < MAX_IN_ALL
            && self.by_origin.get(origin).map_or(0, HashSet::len) < MAX_PER_ORIGIN
    }

    /// False if the ticket has a place already.
    pub fn take(&mut self, ticket: &Ticket) -> bool {
        let is_new = self.by_origin.entry(ticket.origin.clone()).or_default().insert(ticket.event);
        self.taken += usize::from(is_new);
        is_new
    }

    pub fn give_up(&mut self, ticket: &Ticket) {
        self.taken -= 1;
        if let Some(events) = self.by_origin.get_mut(&ticket.origin)
            && events.remove(&ticket.event)
            && events.is_empty()
        {
            self.by_origin.remove(&ticket.origin);
        }
    }
}
