//! The servers that a room's own rules already trust with it (ruling 9).

use std::collections::BTreeSet;

use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId, events::StateEventType};
use wade_graph::{AuthEvents, Membership, Slot};

use crate::{
    MAX_MODERATORS, Result, View,
    cache::Moderators,
    state_settings::{is_public_in, moderators_in},
};

impl View {
    /// Whether one of our own users may ban.
    pub fn has_local_moderator(&self) -> Result<bool> {
        Ok(self.moderators()?.iter().any(|user| user.server_name() == self.status.us))
    }

    /// The moderators on `server` who are in the room, or whom partial state has omitted.
    pub(super) fn moderators_on(&self, server: &ServerName) -> Result<Vec<OwnedUserId>> {
        let mut joined = Vec::new();
        for user in self.moderators()?.iter().filter(|user| user.server_name() == server) {
            joined.extend(self.may_be_in(user)?.then(|| user.clone()));
        }
        Ok(joined)
    }

    /// The servers of moderators of whom our state has no member event. Their joins may lie behind
    /// events that only their own word on a key can verify. In a public room they could become
    /// witnesses by joining. In any other they are outsiders.
    pub fn unseen_moderators_servers(&self) -> Result<Vec<OwnedServerName>> {
        let mut servers = Vec::new();
        if !self.is_public()? {
            return Ok(servers);
        }
        for user in self.moderators()?.iter() {
            let server = user.server_name();
            if servers.len() < MAX_MODERATORS
                && server != self.status.us
                && self.status.acl.allows(server)
                && self.status.state.known_on(self, server)?.entries == 0
            {
                servers.push(server.to_owned());
            }
        }
        Ok(servers)
    }

    /// Whether a member on `server` may ban.
    pub fn has_moderator_on(&self, server: &ServerName) -> Result<bool> {
        Ok(!self.moderators_on(server)?.is_empty())
    }

    /// Whether no member of the room has more power than one on `server`.
    pub(super) fn is_outranked_by_none(&self, server: &ServerName) -> Result<bool> {
        let (levels, version) = (self.confirmed_levels()?, self.version());
        let Some(theirs) = self.moderators_on(server)?.into_iter().next() else { return Ok(false) };
        let power = levels.power_of(version, &theirs);
        for user in self.moderators()?.iter() {
            if levels.power_of(version, user) <= power {
                break;
            } else if self.may_be_in(user)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn may_be_in(&self, user: &UserId) -> Result<bool> {
        let membership = self.status.state.known_membership(self, user)?;
        Ok(membership.map_or(self.status.state.is_partial(), |it| it == Membership::Join))
    }

    /// Whether a member on `server` could put `user` out of the room.
    pub fn could_remove(&self, server: &ServerName, user: &UserId) -> Result<bool> {
        let levels = self.confirmed_levels()?;
        Ok(self.moderators_on(server)?.iter().any(|it| levels.may_remove(self.version(), it, user)))
    }

    pub(super) fn moderators(&self) -> Result<Moderators> {
        moderators_in(&self.cache, self, self.status.confirmed_state)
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
        let all = self.moderators()?;
        let mut moderators = Vec::from_iter(all.iter());
        moderators.sort_by_cached_key(|user| !status.destinations.contains(user.server_name()));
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
            let is_in = match state.get(self, Slot::member(user))? {
                Some(entry) => entry.membership == Some(Membership::Join),
                None => status.state.is_partial(),
            };
            servers.extend(is_in.then(|| server.to_owned()));
        }
        Ok(servers)
    }
}
