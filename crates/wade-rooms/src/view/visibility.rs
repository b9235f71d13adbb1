//! What our users have to do with a room, and what they may see of it as a whole. Which of its events
//! they may see is decided in [`super::readers`].

use std::sync::Arc;

use ruma::{OwnedEventId, ServerName, UserId, events::StateEventType};
use wade_graph::{Entry, Event, Graph, HistoryVisibility, Membership, Prefix, RoomState, Slot};
use wade_store::rooms::{LogIndex, Mark, MembershipRecord};

use crate::{Result, View, is_dummy, seal::Seal};

/// How many changes of a user's profile are followed back to find their join.
pub(super) const MAX_PROFILE_CHANGES: usize = 16;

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

    /// Where the log ended when one of our users was last joined: [`LogIndex::MAX`] if they still
    /// are, and [`LogIndex::MIN`] if they never were or have forgotten the room.
    pub fn joined_until(&self, user: &UserId) -> Result<LogIndex> {
        Ok(match self.membership(user)?.filter(|record| !record.is_forgotten) {
            Some(record) if record.membership == Membership::Join => LogIndex::MAX,
            record => record.and_then(|r| r.departure).map_or(LogIndex::MIN, |mark| mark.log_end),
        })
    }

    /// Where the participations ended in which `user` may have followed the room. Corrections against
    /// one name its members, so it is only for the users whom the room had then.
    pub fn recent_ends_for(&self, user: &UserId) -> Result<Vec<Mark>> {
        let mut ends = Vec::new();
        for &end in &self.status.recent_ends {
            let seal = self.status.seals.at(end.log_end);
            if end.state.known().get(self, Slot::member(user))?.is_some() {
                ends.extend(self.joined_until_under(seal, user, LogIndex::MAX)?.map(|_| end));
            }
        }
        Ok(ends)
    }

    /// Whether a lazy client at `mark` may have members from a participation whose end is no longer kept.
    pub fn has_forgotten_ends_before(&self, mark: Mark) -> bool {
        let ends = &self.status.recent_ends;
        mark.state.is_partial()
            && mark.log_end.participation() > 1
            && ends.len() >= crate::status::RECENT_ENDS
            && ends.iter().any(|end| !end.state.is_partial())
            && ends.iter().all(|end| end.state.is_partial() || end.log_end >= mark.log_end)
    }

    /// Whether history visibility would show `user` an event that was sent at `mark`.
    pub fn user_may_see_state_at(
        &self,
        user: &UserId,
        joined_until: LogIndex,
        mark: Mark,
    ) -> Result<bool> {
        let seal = self.status.seals.at(mark.log_end);
        let Some(joined_until) = self.joined_until_under(seal, user, joined_until)? else {
            return Ok(false);
        };
        let visibility = HistoryVisibility::in_state(self, mark.state)?;
        Ok(visibility.shows_to(mark.state.known_membership(self, user)?)
            || visibility >= HistoryVisibility::Shared && mark.log_end <= joined_until)
    }

    /// What `joined_until` counts for under a `seal`: an unconfirmed stay since it was set opens
    /// nothing. `None` for a user who had nothing to do with the room before.
    pub(super) fn joined_until_under(
        &self,
        seal: Option<&Seal>,
        user: &UserId,
        joined_until: LogIndex,
    ) -> Result<Option<LogIndex>> {
        let is_open = |seal: &&Seal| {
            seal.confirmed_in.is_some_and(|it| joined_until > LogIndex::start_of(it))
        };
        let Some(seal) = seal.filter(|seal| !is_open(seal)) else { return Ok(Some(joined_until)) };
        let counted = if joined_until > seal.log_end { LogIndex::MIN } else { joined_until };
        Ok(seal.state.get(self, Slot::member(user))?.map(|_| counted))
    }

    /// False for what no client is shown, whoever its user is.
    pub fn is_for_clients(&self, event: &Event) -> Result<bool> {
        Ok(!is_dummy(event) && !self.is_void_redaction(event)?)
    }

    /// Those of `events` that our users may read and that we hold without their content, though
    /// nobody has redacted them.
    pub fn lacking_content(&self, events: &[OwnedEventId]) -> Result<Vec<Arc<Event>>> {
        let mut lacking = Vec::new();
        for id in events {
            if !self.has_intact(id)?
                && let Some(event) = self.find(id)?
                && self.meta(event.index)?.log_index.is_some()
                && !self.may_stay_stripped(&event)?
                && (self.is_visible_to_us(&event)? || self.may_redact_what_we_hold(&event)?)
            {
                lacking.push(event);
            }
        }
        Ok(lacking)
    }

    /// The joins of up to `limit` members on `server`.
    pub fn members_on(&self, server: &ServerName, limit: usize) -> Result<Vec<Arc<Event>>> {
        let entries = self.status.state.known().entries(self, Prefix::server(server));
        let is_joined = |entry: &Entry| entry.membership == Some(Membership::Join);
        let joined = entries.filter(|entry| entry.as_ref().map_or(true, is_joined)).take(limit);
        joined.map(|entry| self.event(entry?.event)).collect()
    }
}
