//! History visibility: which of our users may see an event.

use std::sync::Arc;

use ruma::{
    OwnedEventId, OwnedUserId, ServerName, UserId,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{
    Entry, Event, EventIndex, Graph, HistoryVisibility, Membership, Prefix, RoomState, Slot,
};
use wade_store::rooms::{LogIndex, Mark, MembershipRecord};

use crate::{
    LogEntry, Result, View,
    engine::{
        Readers, is_dummy, is_only_assumed, may_be_secret_below, may_predate_its_setting,
        readers_field,
    },
    seal::Seal,
};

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

/// What decides who may see an event.
enum WhenSent {
    State(RoomState),
    Unknown(Readers),
}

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
    fn joined_until_under(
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

    /// `joined_until` is what [`Self::joined_until`] gives for `user`.
    pub fn user_may_see(
        &self,
        user: &UserId,
        joined_until: LogIndex,
        entry: &LogEntry,
    ) -> Result<bool> {
        let event = &entry.event;
        if !self.is_for_clients(event)? {
            return Ok(false);
        }
        let seal = self.status.seals.on(event);
        let Some(joined_until) = self.joined_until_under(seal, user, joined_until)? else {
            return Ok(false);
        };
        let state = match self.state_when_sent(entry)? {
            WhenSent::State(state) => state,
            WhenSent::Unknown(readers) if self.is_removed(&readers, user)? => return Ok(false),
            WhenSent::Unknown(Readers { is_shared: true, .. }) => entry.state,
            WhenSent::Unknown(readers) => return self.is_among(&readers, user, entry),
        };
        let visibility = self.visibility_of(entry, state)?;
        if visibility >= HistoryVisibility::Shared
            && entry.log_index < joined_until
            && (joined_until == LogIndex::MAX || !self.follows_departure(user, entry, state)?)
        {
            return Ok(true);
        }
        let before = state.known_membership(self, user)?;
        let is_about_user = event.target() == Some(user);
        // Users see how they came and went, whichever side of the event they were in the room on.
        let ends_invite = before == Some(Membership::Invite) || before == Some(Membership::Knock);
        let shows_after = visibility.min(HistoryVisibility::Invited).shows_to(event.membership());
        Ok(visibility.shows_to(None)
            || visibility.shows_to(before)
                && !self.is_membership_hearsay(entry, state, user, visibility)?
                && !(state.is_partial()
                    && is_only_assumed(self, &self.meta(event.index)?, Slot::member(user))?)
            || is_about_user && (ends_invite || shows_after))
    }

    /// Whether the history visibility shows `entry` to every member, whenever they joined.
    pub fn is_shared(&self, entry: &LogEntry) -> Result<bool> {
        let WhenSent::State(state) = self.state_when_sent(entry)? else { return Ok(false) };
        let is_sealed =
            self.status.seals.on(&entry.event).is_some_and(|it| it.confirmed_in.is_none());
        Ok(!is_sealed && self.visibility_of(entry, state)? >= HistoryVisibility::Shared)
    }

    /// Whether `user` had gone for good in the state `before` an event. The log does not say: we may
    /// have taken in later events before our current state had the departure.
    fn follows_departure(
        &self,
        user: &UserId,
        entry: &LogEntry,
        before: RoomState,
    ) -> Result<bool> {
        let (slot, is_estimate) =
            (Slot::member(user), entry.is_backfilled() && before.is_partial());
        let (then, now) =
            (before.known().get(self, slot)?, self.status.state.known().get(self, slot)?);
        Ok(!is_estimate
            && then.is_some_and(|it| it.membership != Some(Membership::Join))
            && !self.may_have_joined_between(then, now)?)
    }

    /// Whether a user has joined after the member event `then`, going by the one that they have `now`.
    pub(super) fn may_have_joined_between(
        &self,
        then: Option<Entry>,
        now: Option<Entry>,
    ) -> Result<bool> {
        let Some(now) = now else { return Ok(true) };
        let line = self.member_line(self.event(now.event)?, MAX_PROFILE_CHANGES)?;
        // An event is numbered after its auth events.
        let mut since = line.iter().take_while(|it| then.is_none_or(|then| it.index > then.event));
        Ok(since.any(|member| member.membership() == Some(Membership::Join)))
    }

    fn is_removed(&self, readers: &Readers, user: &UserId) -> Result<bool> {
        for &removal in &readers.removals {
            if self.event(removal)?.target() == Some(user) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `user` is known to have been joined when a message was sent that is shown early.
    fn is_among(&self, readers: &Readers, user: &UserId, entry: &LogEntry) -> Result<bool> {
        let slot = Slot::member(user);
        let Some(member) = entry.state.known().event(self, slot)? else { return Ok(false) };
        let line = self.member_line(member, MAX_PROFILE_CHANGES)?;
        let stay = line.iter().take_while(|it| it.membership() == Some(Membership::Join));
        let stay = Vec::from_iter(stay.map(|join| join.index));
        for &ancestor in &readers.follows {
            let meta = self.meta(ancestor)?;
            if let Some(state) = meta.state_after()
                && state.get(self, slot)?.is_some_and(|then| stay.contains(&then.event))
                && !is_only_assumed(self, &meta, slot)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `Some` for a message that was shown early, and not to everybody.
    pub(super) fn early_readers(&self, message: EventIndex) -> Result<Option<Readers>> {
        Ok(self.cache.store.room_field(self.cache.number, &readers_field(message))?)
    }

    /// A participation that ended under partial state only guessed at the states before its events.
    /// If the next one shows that the setting has varied, a guess opens no event to anybody who was
    /// not joined. The true states are asked for, and may never come.
    fn visibility_of(&self, entry: &LogEntry, before: RoomState) -> Result<HistoryVisibility> {
        let next = entry.log_index.participation() + 1;
        if before.is_partial()
            && !entry.is_backfilled()
            && next <= self.status.log_end.participation()
            && let Some(join) =
                self.cache.store.log_row(self.cache.number, LogIndex::start_of(next))?
            && let Some(state) = self.meta(join.event)?.state_before()
            && let Some(setting) = state.event(self, StateEventType::RoomHistoryVisibility)?
            && entry.event.depth() < may_be_secret_below(&setting)
        {
            return Ok(HistoryVisibility::Joined);
        }
        if before.is_partial()
            && !entry.is_backfilled()
            && may_predate_its_setting(self, &entry.event, &self.meta(entry.event.index)?)?
        {
            return Ok(HistoryVisibility::Joined);
        }
        if self.is_setting_hearsay(entry, before)? {
            return Ok(HistoryVisibility::Joined);
        }
        self.visibility_at(&entry.event, before)
    }

    fn state_when_sent(&self, entry: &LogEntry) -> Result<WhenSent> {
        let meta = self.meta(entry.event.index)?;
        Ok(match meta.state_before() {
            Some(state @ RoomState::Full(_)) => WhenSent::State(state),
            Some(provisional) if !entry.is_backfilled() => WhenSent::State(provisional),
            None if meta.shown_early == Some(entry.log_index) => self
                .early_readers(entry.event.index)?
                .map_or(WhenSent::State(entry.state), WhenSent::Unknown),
            _ => WhenSent::State(entry.state),
        })
    }

    /// Whether the history visibility lets this server read `event`.
    pub fn is_visible_to_us(&self, event: &Event) -> Result<bool> {
        self.is_visible_to(&self.status.us, event)
    }

    /// Those of `events` that our users may read and that we hold without their content, though
    /// nobody has redacted them.
    pub fn lacking_content(&self, events: &[OwnedEventId]) -> Result<Vec<Arc<Event>>> {
        let mut lacking = Vec::new();
        for id in events {
            if !self.has_intact(id)?
                && let Some(event) = self.find(id)?
                && self.meta(event.index)?.log_index.is_some()
                && self.shown(event.clone())?.redacted_because.is_none()
                && self.is_visible_to_us(&event)?
            {
                lacking.push(event);
            }
        }
        Ok(lacking)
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

    /// A change of visibility is itself visible under the more open of its two sides.
    fn visibility_at(&self, event: &Event, before: RoomState) -> Result<HistoryVisibility> {
        let old = HistoryVisibility::in_state(self, before)?;
        let is_change = *event.kind() == TimelineEventType::RoomHistoryVisibility
            && event.state_key() == Some("");
        Ok(if is_change { old.max(HistoryVisibility::set_by(event)) } else { old })
    }
}
