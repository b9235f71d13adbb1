//! Keeps the events that wait on disk for something within their quotas.

use std::{collections::HashMap, time::Duration};

use ruma::{OwnedServerName, ServerName};
use wade_graph::EventHash;
use wade_limits::{Claim, Claims, Quota};
use wade_rooms::Room;
use wade_store::parked::Ticket;

/// An older event gives up its place, or its sender would be refused for good. It stays on disk, and
/// is tried again rarely.
pub const HAS_A_PLACE_FOR: Duration = Duration::from_hours(7 * 24);

/// Counts events by the server that gave them to us. Those that are not in the room count as one.
pub struct WaitingQuota {
    members: Claims<Holder>,
    strangers: Claims<Holder>,
    waiting: HashMap<(OwnedServerName, EventHash), Claim<Holder>>,
}

/// A member's name, or `None` for all strangers.
type Holder = Option<OwnedServerName>;

impl WaitingQuota {
    pub fn new(members: Quota, strangers: Quota) -> Self {
        let (members, strangers) = (Claims::new(members), Claims::new(strangers));
        Self { members, strangers, waiting: HashMap::new() }
    }

    pub fn has_room_for(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        events: impl IntoIterator<Item = EventHash>,
    ) -> bool {
        let is_new = |&event: &_| !self.waiting.contains_key(&(origin.clone(), event));
        let new = events.into_iter().filter(is_new).count();
        let (quota, holder) = self.account(Some(room), origin);
        new == 0 || quota.take(holder, new).is_ok()
    }

    /// Counts a ticket for `room` that is on disk. False if it is counted already.
    pub fn take(&mut self, room: Option<&Room>, ticket: &Ticket) -> bool {
        let (quota, holder) = self.account(room, &ticket.origin);
        let claim = quota.restore(holder, 1);
        self.waiting.insert((ticket.origin.clone(), ticket.event), claim).is_none()
    }

    pub fn has(&self, ticket: &Ticket) -> bool {
        self.waiting.contains_key(&(ticket.origin.clone(), ticket.event))
    }

    pub fn give_up(&mut self, ticket: &Ticket) {
        self.waiting.remove(&(ticket.origin.clone(), ticket.event));
    }

    fn account(&self, room: Option<&Room>, origin: &ServerName) -> (&Claims<Holder>, Holder) {
        if room.is_some_and(|room| room.watch().borrow().destinations.contains(origin)) {
            (&self.members, Some(origin.to_owned()))
        } else {
            (&self.strangers, None)
        }
    }
}
