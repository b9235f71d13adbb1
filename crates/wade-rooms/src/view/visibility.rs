//! History visibility: which users and servers may see an event.

use std::sync::Arc;

use ruma::{
    OwnedUserId, ServerName, UserId,
    api::Direction::Forward,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{Entry, Event, Graph, HistoryVisibility, Membership, Prefix, RoomState};
use wade_store::rooms::{Display, LogIndex, MembershipRecord};

use crate::{LogEntry, Result, View, engine::is_dummy};

/// The state that tells someone outside a room what it is.
const PREVIEW: [StateEventType; 7] = [
    StateEventType::RoomCreate,
    StateEventType::RoomJoinRules,
    StateEventType::RoomName,
    StateEventType::RoomAvatar,
    StateEventType::RoomTopic,
    StateEventType::RoomCanonicalAlias,
    StateEventType::RoomEncryption,
];

impl View {
    /// What someone who is invited, or has knocked, may see of `state`.
    pub fn preview(&self, state: RoomState) -> Result<Vec<Arc<Event>>> {
        PREVIEW.into_iter().filter_map(|kind| state.event(self, kind).transpose()).collect()
    }

    /// What one of our users has to do with the room.
    pub fn membership(&self, user: &UserId) -> Result<Option<MembershipRecord>> {
        Ok(self.cache.store.membership(user, &self.cache.id)?)
    }

    /// Whether one of our users is known to be joined.
    pub fn is_joined(&self, user: &UserId) -> Result<bool> {
        Ok(self.joined_until(user)? == LogIndex::MAX)
    }

    /// Where the log ended when one of our users was last joined: [`LogIndex::MAX`] if they still
    /// are, and [`LogIndex::MIN`] if they never were or have forgotten the room.
    pub fn joined_until(&self, user: &UserId) -> Result<LogIndex> {
        Ok(match self.membership(user)?.filter(|record| !record.is_forgotten) {
            Some(record) if record.membership == Membership::Join => LogIndex::MAX,
            record => record.and_then(|r| r.departure).map_or(LogIndex::MIN, |mark| mark.log_end),
        })
    }

    /// `joined_until` is what [`Self::joined_until`] gives for `user`.
    pub fn user_may_see(
        &self,
        user: &UserId,
        joined_until: LogIndex,
        entry: &LogEntry,
    ) -> Result<bool> {
        let event = &entry.event;
        if is_dummy(event) || self.is_void_redaction(event)? {
            return Ok(false);
        }
        let state = match self.meta(event.index)?.state_before() {
            Some(state @ RoomState::Full(_)) => state,
            Some(provisional) if !entry.is_backfilled() => provisional,
            _ => entry.state,
        };
        let visibility = self.visibility_at(event, state)?;
        if visibility >= HistoryVisibility::Shared && entry.log_index < joined_until {
            return Ok(true);
        }
        let before = state.known_membership(self, user)?;
        let is_about_user = event.target() == Some(user);
        // Users see how they came and went, whichever side of the event they were in the room on.
        let ends_invite = before == Some(Membership::Invite) || before == Some(Membership::Knock);
        Ok(visibility.shows_to(before)
            || is_about_user && (ends_invite || visibility.shows_to(event.membership())))
    }

    /// Whether `server` is in the room and allowed by its ACL.
    pub fn is_open_to(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.destinations.contains(server) && self.status.acl.allows(server))
    }

    /// One of the users of `server` who are known to be joined.
    pub fn a_member_on(&self, server: &ServerName) -> Result<Option<OwnedUserId>> {
        Ok(self.members_on(server, 1)?.pop().map(|join| join.sender().to_owned()))
    }

    /// The joins of up to `limit` members on `server`.
    pub fn members_on(&self, server: &ServerName, limit: usize) -> Result<Vec<Arc<Event>>> {
        let entries = self.status.state.known().entries(self, Prefix::server(server));
        let is_joined = |entry: &Entry| entry.membership == Some(Membership::Join);
        let joined = entries.filter(|entry| entry.as_ref().map_or(true, is_joined)).take(limit);
        joined.map(|entry| self.event(entry?.event)).collect()
    }

    /// The event as `server` may have it. What it may not read it gets redacted, so that its graph
    /// has no hole. A message that we have no state for yet is withheld instead, since the server
    /// may turn out to be entitled to it, and would keep the redacted copy.
    pub fn copy_for(&self, server: &ServerName, event: Arc<Event>) -> Result<Option<Arc<Event>>> {
        if self.removal(server)?.is_some_and(|removal| !removal.covers(event.index)) {
            return Ok(None);
        } else if self.server_may_see(server, &event)? {
            return Ok(Some(self.shown(event)?.event));
        }
        let meta = self.meta(event.index)?;
        let is_decided =
            meta.log_index.is_some() || meta.supplied_state.is_some() || meta.is_rejected();
        Ok(is_decided.then(|| self.redacted_copy(&event)))
    }

    /// Whether a server that is or was in the room may have the event's content, or only its redacted form.
    pub fn server_may_see(&self, server: &ServerName, event: &Event) -> Result<bool> {
        if event.sender().server_name() == server
            || event.target().is_some_and(|user| user.server_name() == server)
        {
            return Ok(true);
        }
        if let Some(removal) = self.removal(server)?
            && !self.is_from_before(&removal, server, event)?
        {
            return Ok(false);
        }
        let meta = self.meta(event.index)?;
        let row = meta.log_index.map(|at| self.log(at..at.next(), Forward, Display::Hidden, 1));
        let backfilled = row.transpose()?.into_iter().flatten().find(LogEntry::is_backfilled);
        let state = match (meta.state_before(), backfilled) {
            (Some(state @ RoomState::Full(_)), _) | (Some(state), None) => state,
            // We do not know who else was in the room then.
            (_, Some(entry)) => {
                return Ok(self.visibility_at(event, entry.state)? >= HistoryVisibility::Shared);
            }
            // An outlier is in some state or auth chain, which `/state` gives to every member.
            (None, None) => {
                return Ok(
                    event.state_key().is_some() || self.may_see_without_state(server, event)?
                );
            }
        };
        let (visibility, members) =
            (self.visibility_at(event, state)?, state.known_on(self, server)?);
        // A partial state may omit the server's members. If we pushed the event to it, it may see it.
        let is_presumed_in = state.is_partial()
            && self.status.destinations.contains(server)
            && self.cache.store.transaction_of_event(self.cache.number, event.index)?.is_some();
        Ok(visibility >= HistoryVisibility::Shared
            || members.joined > 0
            || members.invited > 0 && visibility.shows_to(Some(Membership::Invite))
            || is_presumed_in)
    }

    /// A change of visibility is itself visible under the more open of its two sides.
    fn visibility_at(&self, event: &Event, before: RoomState) -> Result<HistoryVisibility> {
        let old = HistoryVisibility::in_state(self, before)?;
        let is_change = *event.kind() == TimelineEventType::RoomHistoryVisibility
            && event.state_key() == Some("");
        Ok(if is_change { old.max(HistoryVisibility::set_by(event)) } else { old })
    }
}
