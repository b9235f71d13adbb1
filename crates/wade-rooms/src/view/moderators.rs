//! The servers that a room's own rules already trust with it (ruling 9).

use std::collections::BTreeSet;

use ruma::{OwnedServerName, OwnedUserId, events::StateEventType};
use wade_graph::{AuthEvents, Membership, Slot};

use crate::{
    Result, View,
    engine::{is_public_in, moderators_in},
};

impl View {
    /// Whether one of our own users may ban.
    pub fn has_local_moderator(&self) -> Result<bool> {
        Ok(self.moderators()?.iter().any(|user| user.server_name() == self.status.us))
    }

    fn moderators(&self) -> Result<Vec<OwnedUserId>> {
        moderators_in(self, self.version(), self.status.confirmed_state)
    }

    /// The servers of the users who have more power than most, whether or not they are in the room.
    pub fn privileged_servers(&self) -> Result<BTreeSet<OwnedServerName>> {
        let users = self.confirmed_levels()?.privileged(self.version());
        Ok(users.iter().map(|user| user.server_name().to_owned()).collect())
    }

    /// Whether anybody may join, by a rule that is not provisional.
    pub fn is_public(&self) -> Result<bool> {
        is_public_in(self, self.status.confirmed_state)
    }

    /// The events that say who has how much power, without any that is provisional.
    pub fn confirmed_levels(&self) -> Result<AuthEvents> {
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        let state = self.status.confirmed_state;
        slots.into_iter().filter_map(|slot| state.event(self, slot).transpose()).collect()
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
