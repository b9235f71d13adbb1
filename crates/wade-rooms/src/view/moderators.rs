//! The servers that a room's own rules already trust with it (ruling 9).

use ruma::{OwnedServerName, OwnedUserId};
use wade_graph::{Membership, Slot};

use crate::{Result, View, engine::moderators_in};

impl View {
    /// Whether one of our own users may ban.
    pub fn has_local_moderator(&self) -> Result<bool> {
        Ok(self.moderators()?.iter().any(|user| user.server_name() == self.status.us))
    }

    fn moderators(&self) -> Result<Vec<OwnedUserId>> {
        moderators_in(self, self.version(), self.status.confirmed_state)
    }

    /// Up to `limit` other servers with a member who may ban, the most powerful first, and those
    /// that are known to be in the room before any other.
    ///
    /// Provisional events have no say in this, or a forged promotion would make its forger a
    /// witness. Partial state cannot tell who has left, so then the power levels decide alone.
    pub fn moderators_servers(&self, limit: usize) -> Result<Vec<OwnedServerName>> {
        let status = self.status();
        let state = status.confirmed_state;
        let mut moderators = self.moderators()?;
        moderators.sort_by_key(|user| !status.destinations.contains(user.server_name()));
        let mut servers = Vec::<OwnedServerName>::new();
        for user in moderators {
            let server = user.server_name();
            if servers.len() == limit {
                break;
            }
            // The resident's list of servers would be the first thing for it to lie about.
            let may_be_in = status.destinations.contains(server) || status.state.is_partial();
            if !may_be_in || *server == status.us || servers.iter().any(|other| other == server) {
                continue;
            }
            let is_in = match state.get(self, Slot::member(&user))? {
                Some(entry) => entry.membership == Some(Membership::Join),
                None => status.state.is_partial(),
            };
            servers.extend(is_in.then(|| server.to_owned()));
        }
        Ok(servers)
    }
}
