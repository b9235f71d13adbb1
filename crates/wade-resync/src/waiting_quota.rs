//! Keeps the events that wait on disk for something within a quota.

use std::collections::HashSet;

use ruma::OwnedServerName;
use wade_graph::EventHash;
use wade_limits::{Quota, Usage};
use wade_rooms::Room;
use wade_store::parked::Ticket;

/// Counts events by the server that gave them to us.
pub struct WaitingQuota {
    usage: Usage<OwnedServerName>,
    waiting: HashSet<(OwnedServerName, EventHash)>,
}

impl WaitingQuota {
    pub fn new(quota: Quota) -> Self {
        Self { usage: Usage::new(quota), waiting: HashSet::new() }
    }

    /// Only a server that is in `room` has a share, since names are free.
    pub fn has_room_for(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        events: impl IntoIterator<Item = EventHash>,
    ) -> bool {
        let new =
            events.into_iter().filter(|&it| !self.waiting.contains(&(origin.clone(), it))).count();
        let is_member = room.watch().borrow().destinations.contains(origin);
        new == 0 || is_member && self.usage.check(origin, new).is_ok()
    }

    /// False if the ticket is counted already.
    pub fn take(&mut self, ticket: &Ticket) -> bool {
        let is_new = self.waiting.insert((ticket.origin.clone(), ticket.event));
        self.usage.add(ticket.origin.clone(), is_new.into());
        is_new
    }

    pub fn give_up(&mut self, ticket: &Ticket) {
        let was_counted = self.waiting.remove(&(ticket.origin.clone(), ticket.event));
        self.usage.remove(&ticket.origin, was_counted.into());
    }
}
