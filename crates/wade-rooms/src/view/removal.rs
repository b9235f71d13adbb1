//! What a server that is no longer in the room may still have of it.

use std::{cmp::Reverse, collections::HashMap};

use ruma::{OwnedServerName, ServerName, events::StateEventType};
use wade_graph::{Event, EventIndex, Graph, Membership, Prefix, RoomState};
use wade_store::rooms::LogIndex;

use crate::{
    Removal, Result, Status, View,
    engine::{has_left_by_itself, is_public_in},
    join_boundary::{own_state_after, seems_newer},
};

/// For how many users of a server the end of their last stay is sought, and how far back.
const MAX_EXITS: usize = 64;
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

    /// Whether `state` is partial, and all the members that it has on `server` are out. Only full
    /// state can show whether there are others, and until then none is presumed.
    pub(super) fn seems_out_in(&self, state: RoomState, server: &ServerName) -> Result<bool> {
        let members = state.is_partial().then(|| state.known_on(self, server)).transpose()?;
        Ok(members.is_some_and(|it| it.entries > 0 && it.joined + it.invited == 0))
    }

    /// The servers that may have seemed out until `partial`, our last partial state, gave way to a
    /// full one. Messages were withheld from them. One that is truly out is still owed those that do
    /// not follow its removal.
    pub fn wrongly_taken_for_out(&self, partial: RoomState) -> Result<Vec<OwnedServerName>> {
        let mut servers = Vec::new();
        for server in self.status.destinations.ever_entitled() {
            let members = partial.known_on(self, server)?;
            servers.extend((members.entries > members.joined).then(|| server.clone()));
        }
        Ok(servers)
    }

    /// Whether `server` seemed out by the time of `event`: in the state `before` it, or on another
    /// branch that we had by then.
    pub(super) fn seems_out_by(
        &self,
        server: &ServerName,
        event: &Event,
        before: RoomState,
    ) -> Result<bool> {
        let now = self.status.state;
        if self.seems_out_in(before, server)? {
            return Ok(true);
        } else if !before.is_partial() || !self.seems_out_in(now, server)? {
            return Ok(false);
        }
        for exit in now.known().entries(self, Prefix::server(server)) {
            if exit?.event >= event.index {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a removed server may read `event`, history visibility aside. It may read what came
    /// before we saw it go unless that follows its removal, and whatever counts it in.
    pub(super) fn is_from_before(
        &self,
        removal: &Removal,
        server: &ServerName,
        event: &Event,
    ) -> Result<bool> {
        let meta = self.meta(event.index)?;
        Ok(match (meta.log_index, meta.state_before()) {
            (row, Some(state)) => {
                state.known_on(self, server)?.joined > 0
                    || row.is_some_and(|row| row < removal.readable_until)
                        && !self.has_gone_for_good(server, event, state)?
            }
            (Some(row), None) => {
                row < removal.readable_until
                    && (event.state_key().is_some()
                        || self.precedes_an_exit(server, event, LogIndex::MAX)?)
            }
            (None, None) => {
                event.state_key().is_some()
                    && self.is_outlier_from_before(removal, server, event)?
            }
        })
    }

    /// For a change of state that has no row. It may have come with the state across a gap, and be from
    /// after `server` had gone, or the room had closed.
    fn is_outlier_from_before(
        &self,
        removal: &Removal,
        server: &ServerName,
        change: &Event,
    ) -> Result<bool> {
        let now = self.status.state;
        if self.status.join_boundary.is_after(change) || is_public_in(self, now.known())? {
            return Ok(true);
        }
        let closing = now.event(self, StateEventType::RoomJoinRules)?;
        let later_closing = closing.filter(|it| seems_newer(it, change));
        Ok(later_closing.map_or(Ok(false), |it| self.was_public_before(&it))?
            || self.precedes_an_exit(server, change, removal.readable_until)?)
    }

    /// Then any server could have had that change of state by joining. One whose join has lost would
    /// keep a redacted copy, also once it is let in.
    pub(super) fn was_public_before(&self, event: &Event) -> Result<bool> {
        let before = self.meta(event.index)?.under_full_state.map(|it| it.before);
        before.map_or(Ok(false), |state| is_public_in(self, state))
    }

    /// Whether we are out of the room, and `event` is a message whose own state has put `server` out.
    /// A removal from beside our join counts only once it is merged, and we will not hear of that.
    pub(super) fn follows_an_uncounted_removal(
        &self,
        server: &ServerName,
        event: &Event,
    ) -> Result<bool> {
        if self.status.local_members > 0 || event.state_key().is_some() {
            return Ok(false);
        }
        let meta = self.meta(event.index)?;
        let Some(state) = meta.state_before() else { return Ok(false) };
        // If the message has counted, so has the removal, which must then have lost.
        if own_state_after(&meta, self.row_of_join()).is_some()
            && !meta.is_rejected()
            && !self.is_from_outside(event.index)?
        {
            return Ok(false);
        }
        let members = state.known_on(self, server)?;
        Ok(members.entries > 0
            && members.joined == 0
            && self.has_gone_for_good(server, event, state)?)
    }

    /// Whether no user of `server` has a join that counts since the `state` before `event`, which has none
    /// of them joined. We see a server go only once we have taken in all that came with its removal.
    fn has_gone_for_good(
        &self,
        server: &ServerName,
        event: &Event,
        state: RoomState,
    ) -> Result<bool> {
        for change in state.known().diff(self, self.status.state.known(), Prefix::server(server))? {
            // Resolution can undo a stay, and later bring back the exit that ended it.
            if let (Some(now), None) = (change.new, event.state_key()) {
                let line = self.member_line(self.event(now.event)?, MAX_STEPS_OUTSIDE)?;
                let mut outside =
                    line.iter().take_while(|it| it.membership() != Some(Membership::Join));
                if outside.any(|exit| seems_newer(event, exit)) {
                    continue;
                }
            }
            if self.may_have_joined_between(change.old, change.new)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For an `event` without a state, which may be from long after `server` had gone. Only exits that
    /// we had before the row `until` count, since a server that is out can make up a stay of any age.
    fn precedes_an_exit(
        &self,
        server: &ServerName,
        event: &Event,
        until: LogIndex,
    ) -> Result<bool> {
        let exits = self.status.state.known().entries(self, Prefix::server(server));
        for exit in exits.take(MAX_EXITS) {
            let line = self.member_line(self.event(exit?.event)?, MAX_STEPS_OUTSIDE)?;
            let exit = line.windows(2).find(|pair| pair[1].membership() == Some(Membership::Join));
            if let Some([exit, _]) = exit
                && seems_newer(exit, event)
                && self.meta(exit.index)?.log_index.unwrap_or(LogIndex::MIN) < until
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Removal {
    /// Whether the server may have the event at all, if only redacted.
    pub fn covers(&self, event: EventIndex) -> bool {
        event < self.events_end
    }
}
