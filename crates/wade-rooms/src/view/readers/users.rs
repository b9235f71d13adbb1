//! Which of our users may see an event (Client-Server API, "Room History Visibility").

use ruma::{UserId, events::StateEventType};
use wade_graph::{EventIndex, HistoryVisibility, Membership, RoomState, Slot};
use wade_store::rooms::{Display, EventMeta, LogIndex};

use super::{
    basis::{Basis, Before},
    stays::is_join,
};
use crate::{LogEntry, Result, View, room_fields::was_withheld, who_reads::may_predate};

impl View {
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
        let came_after_stay = entry.log_index >= joined_until;
        let seal = self.status.seals.on(event);
        let Some(joined_until) = self.joined_until_under(seal, user, joined_until)? else {
            return Ok(false);
        };
        if self.is_held_before(user, entry.log_index) && event.target() != Some(user)
            || self.may_follow_an_attested_removal(user, entry)?
        {
            return Ok(false);
        }
        // History visibility does not apply to it (Client-Server API, "Sticky Events").
        if joined_until == LogIndex::MAX && self.is_sticky(event)? && !self.may_be_out(user)? {
            return Ok(true);
        }
        let (basis, is_about_user) = (self.basis_of_entry(entry)?, event.target() == Some(user));
        let Some(state) = basis.before.state() else {
            return Ok((is_about_user || event.sender() == user) && !entry.is_backfilled()
                || self.reads_without_state(user, joined_until, entry, &basis)?);
        };
        if state.is_partial() && self.may_follow_a_rejected_removal(user, entry, state)? {
            return Ok(false);
        }
        let visibility = self.visibility_at(event, state)?;
        if visibility >= HistoryVisibility::Shared
            && entry.log_index < joined_until
            && (joined_until == LogIndex::MAX || !self.follows_departure(user, state)?)
        {
            return Ok(true);
        }
        let mut before = state.known_membership(self, user)?;
        // Its sender had not heard that the user was gone, but we had.
        if came_after_stay && !is_about_user && event.sender() != user {
            before.take_if(|membership| *membership == Membership::Join);
        }
        // Users see how they came and went, whichever side of the event they were in the room on.
        let ends_invite = before == Some(Membership::Invite) || before == Some(Membership::Knock);
        let shows_after = visibility.min(HistoryVisibility::Invited).shows_to(event.membership());
        Ok(visibility.shows_to(before) || is_about_user && (ends_invite || shows_after))
    }

    /// Whether the history visibility shows `entry` to every member, whenever they joined.
    pub fn is_shared(&self, entry: &LogEntry) -> Result<bool> {
        let Some(state) = self.basis_of_entry(entry)?.before.state() else { return Ok(false) };
        let is_sealed =
            self.status.seals.on(&entry.event).is_some_and(|it| it.confirmed_in.is_none());
        Ok(!is_sealed && self.visibility_at(&entry.event, state)? >= HistoryVisibility::Shared)
    }

    /// Whether a sync may have passed over `message`, though its user can read it now.
    pub fn was_withheld(&self, message: EventIndex) -> Result<bool> {
        was_withheld(&self.cache, message)
    }

    fn reads_without_state(
        &self,
        user: &UserId,
        joined_until: LogIndex,
        entry: &LogEntry,
        basis: &Basis,
    ) -> Result<bool> {
        if entry.is_backfilled() {
            let estimate = self.visibility_at(&entry.event, entry.state)?;
            let is_shared = estimate >= HistoryVisibility::Shared && entry.log_index < joined_until;
            return Ok(is_shared || estimate.shows_to(None));
        }
        let slot = Slot::member(user);
        let Some(member) = self.status.state.known().event(self, slot)? else { return Ok(false) };
        let is_in = match member.entry().filter(is_join) {
            Some(join) => !self.may_be_ended(join, &self.status.restrictions.unsettled())?,
            // What had its verdict before we signed their leave cannot follow that.
            None => member.sender() == user && basis.meta.log_index.is_some(),
        };
        // One that was shown early in a stay that has ended may never get a verdict.
        let is_abandoned = basis.meta.log_index.is_none()
            && entry.log_index.participation() < self.status.log_end.participation();
        // The disk may be ahead of the status, which then lacks the reason for the mark.
        let is_ahead = entry.log_index >= self.status.log_end;
        if !is_in
            || is_abandoned
            || entry.log_index >= joined_until
            || is_ahead && self.was_withheld(entry.event.index)?
        {
            return Ok(false);
        } else if self.is_open()? && !self.may_predate_the_setting(&basis.meta)? {
            return Ok(true);
        }
        let (Before::Slow(ancestor) | Before::NeverTold(ancestor)) = basis.before else {
            return Ok(false);
        };
        let lasting_join_in = |state: Option<RoomState>| -> Result<_> {
            Ok(match state.map(|it| it.known().get(self, slot)).transpose()?.flatten() {
                Some(join) if self.has_stayed(join, entry.state)? => Some(join),
                _ => None,
            })
        };
        if let Some(join) = lasting_join_in(ancestor)? {
            return Ok(!self.is_closed_by_a_removal(&entry.event, basis, join)?);
        }
        let later_join = lasting_join_in(basis.guess())?;
        later_join.map_or(Ok(false), |join| self.is_seen_to_follow(&entry.event, join))
    }

    /// Whether any removal without a final verdict may have ended the stay of `user`, whoever has sent it.
    fn may_be_out(&self, user: &UserId) -> Result<bool> {
        let join = self.status.state.known().get(self, Slot::member(user))?.filter(is_join);
        join.map_or(Ok(false), |it| self.may_be_ended(it, &self.status.restrictions.unsettled()))
    }

    /// Whether `entry` came after a removal of `user` which provisional state has not counted, perhaps for a forgery.
    fn may_follow_a_rejected_removal(
        &self,
        user: &UserId,
        entry: &LogEntry,
        state: RoomState,
    ) -> Result<bool> {
        let slot = Slot::member(user);
        let join = match state.known().get(self, slot)? {
            // Then it is our current state that may wrongly lack the removal.
            Some(member) if !is_join(&member) => self.status.state.known().get(self, slot)?,
            member => member,
        };
        let Some(join) = join.filter(is_join) else { return Ok(false) };
        // The disk may be ahead of the status, which then lacks the reason for the mark.
        let is_in_doubt = entry.log_index >= self.status.log_end
            || self.may_be_ended(join, &[&self.status.restrictions.rejected])?;
        Ok(is_in_doubt && entry.event.sender() != user && self.was_withheld(entry.event.index)?)
    }

    /// Whether `entry` may follow a removal of `user` which a witness has, and not all our states.
    fn may_follow_an_attested_removal(&self, user: &UserId, entry: &LogEntry) -> Result<bool> {
        let (event, now) = (&entry.event, self.status.state);
        if !self.status.attested.has_a_removal_on(user.server_name())
            || event.sender() == user
            || event.target() == Some(user)
            || self.was_open_to_syncs(entry)?
        {
            return Ok(false);
        }
        let is_open_on_return = self.is_listed_as_joined(user)?
            && self.visibility_at(event, entry.state)? >= HistoryVisibility::Shared;
        let is_ended_in = |state: RoomState| match state.known().get(self, Slot::member(user))? {
            Some(member) => self.is_ended_by_attested(member, state, event, Some(entry.log_index)),
            None => Ok(false),
        };
        if is_open_on_return {
            return is_ended_in(now);
        }
        // Once its key has come, our current state has the removal before the states of its descendants do.
        let before = self.basis_of_entry(entry)?.before.state();
        Ok(is_ended_in(entry.state)? || before.map_or(Ok(false), is_ended_in)?)
    }

    /// Whether syncs were free to give `entry`. Only a live row is marked if they were not, since they give no other.
    fn was_open_to_syncs(&self, entry: &LogEntry) -> Result<bool> {
        let row = self.store().log_row(self.number(), entry.log_index)?;
        Ok(entry.log_index < self.status.log_end
            && row.is_some_and(|it| it.display == Display::Live)
            && !self.was_withheld(entry.event.index)?)
    }

    /// See [`may_predate`]. The engine has looked at the parents of a message that it showed early.
    fn may_predate_the_setting(&self, meta: &EventMeta) -> Result<bool> {
        let follows_a_known_state = match meta.grounds.known_ancestor {
            Some(ancestor) => self.meta(ancestor)?.state_after_for_reading().is_some(),
            None => meta.shown_early.is_some() && !meta.was_set_aside,
        };
        let setting = self.status.state.event(self, StateEventType::RoomHistoryVisibility)?;
        let Some(setting) = setting.filter(|_| !follows_a_known_state) else { return Ok(false) };
        Ok(may_predate(&setting, &self.meta(setting.index)?))
    }

    /// Whether `user` had gone for good in the state `before` an event. The log does not say: we may
    /// have taken in later events before our current state had the departure.
    fn follows_departure(&self, user: &UserId, before: RoomState) -> Result<bool> {
        let slot = Slot::member(user);
        match (before.known().get(self, slot)?, self.status.state.known().get(self, slot)?) {
            (Some(then), _) if is_join(&then) => Ok(false),
            (Some(then), Some(now)) => Ok(self.joins_between(Some(then), now)?.is_empty()),
            _ => self.has_lost_their_join(user),
        }
    }

    /// Whether `user` went out by having no member event any more. The room then looks the same after
    /// their stay as before it, so they read only what a state shows them to have been there for.
    fn has_lost_their_join(&self, user: &UserId) -> Result<bool> {
        let Some(departure) = self.membership(user)?.and_then(|it| it.departure) else {
            return Ok(false);
        };
        Ok(departure.state.known().get(self, Slot::member(user))?.is_none())
    }
}
