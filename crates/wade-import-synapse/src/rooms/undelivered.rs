//! The events that Synapse still owed to other servers.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedServerName, RoomId, ServerName};
use wade_graph::{Event, EventIndex};

use super::events::EventRow;
use crate::{Result, steps::Steps};

/// Each server that has not had the room's last event, and the last event that it has had in any room.
const BEHIND: &str = "SELECT destination, COALESCE(d.last_successful_stream_ordering, 0)
    FROM destination_rooms r JOIN destinations d USING (destination)
    WHERE r.room_id = $1 AND r.stream_ordering > COALESCE(d.last_successful_stream_ordering, 0)";
/// Later events have not been queued for any server.
const QUEUED_UNTIL: &str =
    "SELECT MIN(stream_id) FROM federation_stream_position WHERE type = 'events'";

/// Positions are Synapse's stream orderings.
pub(super) struct Undelivered<'a> {
    us: &'a ServerName,
    delivered_until: BTreeMap<OwnedServerName, i64>,
    queued_until: i64,
    events: Vec<(i64, EventIndex)>,
}

impl<'a> Undelivered<'a> {
    pub(super) fn read(steps: Steps<'a>, room: &RoomId) -> Result<Self> {
        let behind: Vec<(String, i64)> = steps.source.all(BEHIND, &[room.into()])?;
        let valid = |(server, until): (String, _)| Some((server.try_into().ok()?, until));
        Ok(Self {
            us: &steps.config.server_name,
            delivered_until: behind.into_iter().filter_map(valid).collect(),
            queued_until: steps.source.number(QUEUED_UNTIL)?,
            events: Vec::new(),
        })
    }

    /// Takes the room's live events in order.
    pub(super) fn consider(&mut self, row: &EventRow, event: &Event) {
        if event.sender().server_name() == self.us || row.metadata.send_on_behalf_of.is_some() {
            self.events.push((row.stream_ordering, event.index));
        }
    }

    /// The events that any server is owed, and where among them each server's begin.
    pub(super) fn finish(
        mut self,
        servers_in_room: BTreeSet<OwnedServerName>,
    ) -> (Vec<EventIndex>, BTreeMap<OwnedServerName, usize>) {
        for server in servers_in_room.into_iter().filter(|server| server != self.us) {
            let until = self.delivered_until.entry(server).or_insert(i64::MAX);
            *until = self.queued_until.min(*until);
        }
        let earliest = self.delivered_until.values().copied().min().unwrap_or(i64::MAX);
        self.events.retain(|&(ordering, _)| ordering > earliest);
        let first_after = |until| self.events.partition_point(|&(ordering, _)| ordering <= until);
        let owed = self.delivered_until.into_iter().map(|(it, until)| (it, first_after(until)));
        let owed = owed.filter(|&(_, first)| first < self.events.len()).collect();
        (self.events.iter().map(|&(_, event)| event).collect(), owed)
    }
}
