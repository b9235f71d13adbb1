//! The servers that are no longer in the room.

use std::{cmp::Reverse, collections::HashMap};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{EventIndex, Graph, Membership, Prefix};

use crate::{Removal, Result, Status, View, removal::has_left_by_itself};

/// How far back the end of a user's last stay is sought.
const MAX_STEPS_OUTSIDE: usize = 8;

impl View {
    /// `None` unless `server` was in the room and no longer is.
    pub fn removal(&self, server: &ServerName) -> Result<Option<Removal>> {
        let is_in = self.status.destinations.contains(server);
        if is_in { Ok(None) } else { Removal::read(&self.cache, server) }
    }

    /// The servers that were in the room and are not now, those that went last first. It takes time in
    /// proportion to the members.
    pub fn former_servers(&self) -> Result<Vec<OwnedServerName>> {
        // One whose join has lost may have no entry in the state.
        let mut exits = HashMap::new();
        exits.extend(self.status.removed.iter().map(|server| (server.clone(), u64::MAX)));
        for entry in self.status.state.known().entries(self, Prefix::MEMBERS) {
            let entry = entry?;
            if entry.membership == Some(Membership::Join) {
                continue;
            }
            let line = self.member_line(self.event(entry.event)?, MAX_STEPS_OUTSIDE)?;
            if let Some(join) = line.iter().find(|it| it.membership() == Some(Membership::Join)) {
                let depth = exits.entry(join.sender().server_name().to_owned()).or_default();
                *depth = line[0].depth().max(*depth);
            }
        }
        let Status { us, destinations, acl, .. } = &self.status;
        exits.retain(|server, _| {
            server != us && !destinations.contains(server) && acl.allows(server)
        });
        let mut exits = Vec::from_iter(exits.into_iter().map(|(it, depth)| (Reverse(depth), it)));
        exits.sort();
        Ok(exits.into_iter().map(|(_, server)| server).collect())
    }

    /// Whether `server` is out of the room because each of its users chose to go.
    pub fn has_left_by_itself(&self, server: &ServerName) -> Result<bool> {
        Ok(!self.status.destinations.contains(server)
            && has_left_by_itself(self, self.status.state.known(), server)?)
    }
}

impl Removal {
    /// Whether the server may have the event at all, if only redacted.
    pub fn covers(&self, event: EventIndex) -> bool {
        event < self.events_end
    }
}
