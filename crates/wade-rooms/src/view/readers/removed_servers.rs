//! Whether an event is from after a server had gone. Even shared history is then closed to it.

use ruma::{ServerName, events::StateEventType};
use wade_graph::{Event, HistoryVisibility, Prefix, RoomState};
use wade_store::rooms::LogIndex;

use super::{basis::Basis, stays::is_join};
use crate::{
    Removal, Result, View,
    ancestry::{self, Descent},
    our_join::own_state_after,
    state_settings::is_public_in,
    view::visibility::MAX_PROFILE_CHANGES,
};

impl View {
    /// Whether a removed server may read `event`, history visibility aside. It may read whatever counts
    /// it in, and what came before we saw it go unless that follows its removal.
    pub(in crate::view) fn is_from_before(
        &self,
        removal: &Removal,
        server: &ServerName,
        event: &Event,
        basis: &Basis,
    ) -> Result<bool> {
        if self.is_held_from(server, event)? {
            return Ok(false);
        }
        let Some(state) = basis.before.state() else {
            return Ok(event.state_key().is_some() && self.was_open_to(removal, server, event)?);
        };
        Ok(state.known_on(self, server)?.joined > 0
            || basis.meta.log_index.is_some_and(|row| row < removal.readable_until)
                && self.has_joined_after(server, event, state)?)
    }

    /// Whether `server`, which is out, is joined `before` a message only by a state that a peer may have told falsely.
    /// We do not record on which told state that rests, so all must have been checked.
    pub(super) fn is_in_on_an_unchecked_word(
        &self,
        server: &ServerName,
        message: &Event,
        basis: &Basis,
        before: RoomState,
    ) -> Result<bool> {
        let status = &self.status;
        if message.state_key().is_some()
            || !basis.meta.below_join && basis.meta.supplied_state.is_none()
            || status.unchecked.is_empty() && status.disputes.is_empty()
        {
            return Ok(false);
        }
        let mut is_in = false;
        for member in before.known().entries(self, Prefix::server(server)) {
            let Some(join) = Some(member?).filter(is_join) else { continue };
            // An exit that is no shallower than the message cannot be its ancestor.
            let exit = status.state.known().event(self, join.slot)?;
            if exit.is_some_and(|it| it.depth() >= message.depth()) {
                return Ok(false);
            }
            is_in = true;
        }
        Ok(is_in)
    }

    /// Whether a user of `server` has had a join that is no ancestor of `event`, before which none of them
    /// was joined. Resolution can undo a stay, and later bring back the exit that ended it.
    fn has_joined_after(
        &self,
        server: &ServerName,
        event: &Event,
        before: RoomState,
    ) -> Result<bool> {
        for change in
            before.known().diff(self, self.status.state.known(), Prefix::server(server))?
        {
            let Some(now) = change.new else { continue };
            for join in self.joins_between(change.old, now)? {
                let is_later = match ancestry::descends(self, event, &join)? {
                    // The log has parents first.
                    Descent::Missing | Descent::TooLong => {
                        self.meta(event.index)?.log_index < self.meta(join.index)?.log_index
                    }
                    descent => descent == Descent::No,
                };
                if is_later || event.state_key().is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// For a `change` of state before which we know no state: whether it is part of one that `server`
    /// could have asked for, as a member or by joining.
    fn was_open_to(&self, removal: &Removal, server: &ServerName, change: &Event) -> Result<bool> {
        let (now, Some(slot)) = (self.status.state, change.slot()) else { return Ok(false) };
        if is_public_in(self, now.known())? {
            return Ok(true);
        }
        let last_row = LogIndex(removal.readable_until.0.saturating_sub(1));
        let at_exit = self.store().log_row(self.number(), last_row)?.map(|row| row.state);
        let closing = now.event(self, StateEventType::RoomJoinRules)?;
        let at_closing =
            closing.map(|it| self.basis(&it)).transpose()?.and_then(|it| it.before.state());
        for state in at_exit.into_iter().chain(at_closing) {
            if (state.known_on(self, server)?.joined > 0 || is_public_in(self, state.known())?)
                && let Some(entry) = state.known().event(self, slot)?
                && (entry.index == change.index
                    || self
                        .member_line(entry, MAX_PROFILE_CHANGES)?
                        .iter()
                        .any(|it| it.index == change.index))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Then any server could have had that change of state by joining. One whose join has lost would
    /// keep a redacted copy, also once it is let in.
    pub(in crate::view) fn was_public_before(&self, basis: &Basis) -> Result<bool> {
        let before = basis.before.state().and_then(RoomState::full);
        before.map_or(Ok(false), |state| is_public_in(self, state.state()))
    }

    /// Whether the state `before` a message has put `server` out, by a removal that our current state has
    /// yet to count. That may be on a branch from beside our join, or in a fork that is being resolved.
    pub(super) fn follows_its_removal(
        &self,
        server: &ServerName,
        message: &Event,
        basis: &Basis,
        before: RoomState,
    ) -> Result<bool> {
        let (now, members) = (self.status.state, before.known_on(self, server)?);
        if members.entries == 0
            || members.joined + members.invited > 0
            || HistoryVisibility::in_state(self, before)? != HistoryVisibility::Shared
        {
            return Ok(false);
        } else if now.is_partial() {
            // A join that only partial state has may lose to the removal.
            return Ok(self.rests_on_one_peer(basis));
        }
        for change in before.known().diff(self, now.known(), Prefix::server(server))? {
            if let Some(member) = change.new
                && !self.joins_between(change.old, member)?.is_empty()
            {
                return Ok(false);
            }
        }
        // If the message has counted, so has the removal, which must then have lost.
        let heads = self.status.heads.iter().copied().filter(|_| self.status.is_steady);
        Ok(!self.has_counted(message, basis)?
            && ancestry::any_descends(self, heads, message)? != Descent::Yes)
    }

    /// Whether `event` has been a head, and the current state takes account of it.
    pub(super) fn has_counted(&self, event: &Event, basis: &Basis) -> Result<bool> {
        Ok(self.status.is_steady
            && own_state_after(&basis.meta, self.row_of_join()).is_some()
            && !basis.meta.is_rejected()
            && !self.is_from_outside(event.index)?)
    }

    /// Whether all the members that partial state has on `server` were out by the time of `event`: in the
    /// state before it, or on another branch that we had by then. Only full state can show others.
    pub(super) fn seems_out_by(
        &self,
        server: &ServerName,
        event: &Event,
        basis: &Basis,
    ) -> Result<bool> {
        let is_out_in = |state: RoomState| -> Result<_> {
            let members = state.is_partial().then(|| state.known_on(self, server)).transpose()?;
            Ok(members.is_some_and(|it| it.entries > 0 && it.joined + it.invited == 0))
        };
        let (now, before) = (self.status.state, basis.before.state());
        let was_out = before.map_or(Ok(false), is_out_in)?;
        // If it is back, it needs the changes of state from while it was away.
        Ok(match is_out_in(now)? {
            true if !was_out && before.is_none_or(|it| it.is_partial()) => {
                let mut exits = now.known().entries(self, Prefix::server(server));
                exits
                    .try_fold(true, |all, exit| exit.map(|exit| all && exit.event < event.index))?
            }
            is_still_out => was_out && (is_still_out || event.state_key().is_none()),
        })
    }
}
