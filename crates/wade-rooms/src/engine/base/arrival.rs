//! Whether an event came as news, or because we asked for it.

use ruma::{EventId, OwnedEventId};
use wade_graph::Pdu;

use super::{Base, pending::waiting::Waiting};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// In a transaction. It is on disk when that is acknowledged.
    Pushed,
    /// In answer to a request. Only missing events are kept, with those that they turn out to need.
    Fetched,
}

impl Base {
    /// How a pending event is taken to have arrived. Anyone can replay an old event, so only its
    /// own server can have it shown as news.
    pub(crate) fn arrival_of(&self, id: &EventId) -> Option<Arrival> {
        let Waiting { event, origin, arrival, .. } = self.pending.get(id)?;
        if self.is_misdated_news(event) {
            return Some(Arrival::Pushed);
        }
        let is_replay = self.is_boundary_event(event) && event.author() != Some(origin);
        Some(if is_replay { Arrival::Fetched } else { *arrival })
    }

    /// Whether `message` only seems old. Its own server cites it beside what follows our join, so it is no
    /// ancestor of that, and dates that child before our join too, so its clock is slow.
    fn is_misdated_news(&self, message: &Pdu) -> bool {
        let boundary = self.log.join_boundary();
        let shows_it = |(child, origin): &(OwnedEventId, ruma::OwnedServerName)| {
            self.pending.get(child).is_some_and(|Waiting { event: child, .. }| {
                [message.author(), child.author()] == [Some(&**origin); 2]
                    && boundary.shows_a_slow_clock(child)
            })
        };
        boundary.is_after(message)
            && message.state_key().is_none()
            && self.pending.children_of(message.id()).iter().any(shows_it)
    }
}
