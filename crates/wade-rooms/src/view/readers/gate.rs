//! What the [gate](crate::gate) says of our users, and of other servers and theirs.

use ruma::{OwnedServerName, ServerName, UserId};
use wade_graph::{Event, EventIndex, Membership, PartialState, RoomState, Slot, State};
use wade_store::{
    StreamPosition,
    rooms::{LogIndex, Mark},
};

use crate::{
    Error, MOST_SERVERS_FOR_EDUS, Result, Status, View,
    gate::{Gate, may_restrict},
    room_fields::held_field,
};

impl Status {
    /// Whether the state has one of our users in the room, and they may be out all the same.
    pub fn is_held(&self, user: &UserId) -> bool {
        self.holds.on_user(user).is_some()
    }

    /// Whether the gate may keep anybody out whom the state lets in.
    pub fn may_restrict(&self) -> bool {
        may_restrict(&self.restrictions, &self.attested)
    }

    /// Whether the removal or the denial of `server` is pending, so that it gets no new event.
    pub fn holds_server(&self, server: &ServerName) -> bool {
        self.server_holds.since(server).is_some()
    }

    /// Whether some restriction that does not count yet keeps events from a server.
    pub fn withholds_from_a_server(&self) -> bool {
        self.attested.closes_anything() || !self.server_holds.is_empty()
    }

    /// It grows whenever what such a restriction has withheld may be given after all.
    pub fn restrictions_lifted(&self) -> u64 {
        self.attested.lifted() + self.server_holds.ended()
    }

    /// Whether the room's EDUs are sent at all.
    pub fn is_small(&self) -> bool {
        self.destinations.servers().nth(MOST_SERVERS_FOR_EDUS).is_none()
    }

    /// The servers that are owed the room's EDUs, unless they [prove to be out](Self::withholds_edus_from).
    pub fn edu_members(&self) -> impl Iterator<Item = &OwnedServerName> {
        let servers = self.is_small().then(|| self.destinations.servers()).into_iter().flatten();
        servers.filter(|it| self.acl.allows(it))
    }

    pub fn withholds_edus_from(&self, server: &ServerName) -> bool {
        self.restricted_servers.contains(server)
    }

    /// The servers that may be sent the room's EDUs.
    pub fn edu_readers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.edu_members().filter(|it| !self.withholds_edus_from(it))
    }
}

impl View {
    pub(in crate::view) fn gate(&self) -> Gate<'_, Self> {
        let status = &self.status;
        Gate {
            graph: self,
            version: self.version(),
            us: &status.us,
            state: status.state.known(),
            confirmed: status.confirmed_state,
            attested: &status.attested,
            restrictions: &status.restrictions,
            join_boundary: &status.join_boundary,
        }
    }

    /// Whether one of our users is joined, and nothing that we know of may have put them out.
    pub fn is_joined(&self, user: &UserId) -> Result<bool> {
        Ok(!self.status.is_held(user) && self.is_listed_as_joined(user)?)
    }

    /// The same for a request that would be refused if not. It fails with "ask again" while we cannot tell.
    pub fn admits(&self, user: &UserId) -> Result<bool> {
        match self.is_listed_as_joined(user)? {
            true if self.status.is_held(user) => Err(Error::Restricted),
            is_joined => Ok(is_joined),
        }
    }

    /// Whether their own clients are told that one of our users is joined. It gives them no right.
    pub fn is_listed_as_joined(&self, user: &UserId) -> Result<bool> {
        Ok(self.joined_until(user)? == LogIndex::MAX)
    }

    /// Whether a user of any server is joined, by the state and by all else that we know. `None` if we cannot tell.
    pub fn has_as_member(&self, user: &UserId) -> Result<Option<bool>> {
        Ok(match self.status.state.known_membership(self, user)? {
            Some(Membership::Join) => (!self.restricts(user)?).then_some(true),
            _ => Some(false),
        })
    }

    /// Whether a user of any server may be out, though the state has them joined or invited.
    pub fn restricts(&self, user: &UserId) -> Result<bool> {
        Ok(self.status.may_restrict() && self.gate().restricts(Slot::member(user))?)
    }

    /// The same for a server.
    pub fn restricts_server(&self, server: &ServerName) -> Result<bool> {
        self.gate().restricts_server(server)
    }

    /// The other servers in the room, for a newcomer that will send to them on our word. It could not know of a
    /// removal that we cannot count, and a server that is wrongly left out is added at its full state.
    pub fn listed_servers(&self) -> Result<Vec<&OwnedServerName>> {
        let (status, mut listed) = (&self.status, Vec::new());
        for server in status.destinations.servers().filter(|it| !status.holds_server(it)) {
            if !status.attested.has_a_removal_on(server) || !self.restricts_server(server)? {
                listed.push(server);
            }
        }
        Ok(listed)
    }

    /// Whether we stored `event` while the removal or the denial of `server` was pending.
    ///
    /// If that has come to count, the other servers' events follow their own states again: they may be its ancestors,
    /// and their authors have sent them there anyway.
    pub(in crate::view) fn is_held_from(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let status = &self.status;
        if let Some(since) = status.server_holds.since(server) {
            return Ok(since <= event.index);
        } else if status.server_holds.ended() == 0
            || event.author() != Some(&status.us)
            || status.destinations.contains(server) && status.acl.allows(server)
        {
            return Ok(false);
        }
        let held: Option<(EventIndex, EventIndex)> =
            self.store().room_field(self.number(), &held_field(server))?;
        Ok(held.is_some_and(|(since, end)| (since..end).contains(&event.index)))
    }

    /// Whether the room may refuse a join of `user` that its state allows.
    pub fn may_refuse(&self, user: &UserId) -> Result<bool> {
        self.gate().may_refuse(user)
    }

    /// Whether a restriction may have closed the room to strangers, who could look in by its state.
    pub fn may_be_closed(&self) -> Result<bool> {
        Ok(self.status.may_restrict() && self.gate().may_hide_history()?)
    }

    /// How far the room had come for `user` at `position`. It stands still for them during a hold, so whoever goes
    /// by this at both ends of a sync gives them nothing meanwhile, and all of it once a restriction has proved false.
    pub fn position_for(&self, user: &UserId, position: StreamPosition) -> Result<StreamPosition> {
        let mut holds = self.status.holds.of(user).iter();
        let Some(hold) = holds.rfind(|it| it.after < position) else { return Ok(position) };
        let has_ended = match hold.ended {
            Some(end) => self.mark(position)?.is_some_and(|it| it.withdrawals >= end),
            None => false,
        };
        Ok(if has_ended { position } else { hold.after })
    }

    /// The mark at [`Self::position_for`].
    pub fn mark_for(&self, user: &UserId, position: StreamPosition) -> Result<Option<Mark>> {
        self.mark(self.position_for(user, position)?)
    }

    /// The current state, or the one at which `user` is held.
    pub fn state_for(&self, user: &UserId) -> Result<RoomState> {
        let Some(hold) = self.status.holds.on_user(user) else { return Ok(self.status.state) };
        let nothing = RoomState::Partial(PartialState::new(State::EMPTY));
        Ok(self.mark(hold.after)?.map_or(nothing, |mark| mark.state))
    }

    /// Whether a hold keeps `row` from `user`.
    pub fn is_held_before(&self, user: &UserId, row: LogIndex) -> bool {
        self.status.holds.on_user(user).is_some_and(|hold| hold.log_end <= row)
    }
}
