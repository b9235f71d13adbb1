//! How much another server may have of a message before which nobody can tell the state.
//!
//! It goes whole to a server that has been in the room since a known ancestor. Another that seems to have
//! been there gets nothing, since it would keep a redacted copy.
//! A later server gets that copy, because its way through the history may lead through the message.

use ruma::ServerName;
use wade_graph::{Entry, Event, Graph, Membership, Pdu, Prefix, RoomState};

use super::{Basis, Share, is_about, stays::is_join};
use crate::{JoinBoundary, Result, View, restrictions::MOST_EXAMINED};

impl View {
    /// `ancestor` is the state after the latest ancestor of `message` that has one.
    pub(super) fn share_untold(
        &self,
        server: &ServerName,
        message: &Event,
        basis: &Basis,
        ancestor: Option<RoomState>,
    ) -> Result<Share> {
        let is_not_closed = |join| Ok(!self.is_closed_by_a_removal(message, basis, join)?);
        let is_followed = |join| self.is_seen_to_follow(message, join);
        let present =
            Some(self.status.state).filter(|it| !it.is_partial() && !self.status.awaits_witnesses);
        if self.has_been_in_since(server, ancestor, is_not_closed)?
            || self.has_been_in_since(server, basis.guess(), is_followed)?
            || self.has_been_in_since(server, present, |join| {
                Ok(self.is_seen_to_follow_stay(message, join)? && is_not_closed(join)?)
            })?
        {
            return Ok(Share::All);
        }
        self.share_unless_proven(server, message)
    }

    /// [`Self::share`] for an event that lacks an auth event, and so can have no state.
    pub(in crate::view) fn share_unstored(
        &self,
        server: &ServerName,
        event: &Pdu,
    ) -> Result<Share> {
        let status = &self.status;
        if !self.is_open_to(server)? {
            return Ok(Share::Nothing);
        } else if !is_about(server, event) && status.holds_server(server) {
            return Ok(Share::Undecided);
        } else if is_about(server, event)
            || event.state_key().is_some() && !status.state.is_partial()
        {
            return Ok(Share::All);
        } else if status.state.is_partial()
            || status.awaits_witnesses
            || !status.overdue.contains(&event.hash())
        {
            return Ok(Share::Undecided);
        }
        let ancestor = self.latest_state_cited_by(event)?;
        let is_followed = |join| self.is_seen_to_follow_stay(event, join);
        match self.has_been_in_since(server, ancestor, |_| Ok(true))?
            || self.has_been_in_since(server, Some(status.state), is_followed)?
        {
            true => Ok(Share::All),
            false => self.share_unless_proven(server, event),
        }
    }

    /// For a member that is not known to have been there.
    fn share_unless_proven(&self, server: &ServerName, message: &Pdu) -> Result<Share> {
        let may_be_owed = self.seems_to_have_stayed_since(server, message)?
            || self.seems_to_have_had_a_member_at(server, message)?;
        Ok(if may_be_owed { Share::Undecided } else { Share::Redacted })
    }

    /// Whether a stay that has ended seems to have begun no later than `message`, and to have ended no earlier.
    fn seems_to_have_had_a_member_at(&self, server: &ServerName, message: &Pdu) -> Result<bool> {
        for member in self.status.state.known().entries(self, Prefix::server(server)) {
            let line = self.member_line(self.event(member?.event)?, usize::MAX)?;
            if line.array_windows().any(|[next, join]| {
                join.membership() == Some(Membership::Join)
                    && !JoinBoundary::at(join).is_after(message)
                    && !JoinBoundary::at(message).is_after(next)
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn latest_state_cited_by(&self, event: &Pdu) -> Result<Option<RoomState>> {
        let mut known = Vec::new();
        for id in event.prev_events().iter().chain(event.auth_events()) {
            let Some(cited) = self.find(id)? else { continue };
            let meta = self.meta(cited.index)?;
            known.extend(meta.state_after_for_reading().map(|state| (meta.log_index, state)));
        }
        Ok(known.into_iter().max_by_key(|&(row, _)| row).map(|(_, state)| state))
    }

    /// Whether `server` has had a user joined ever since the state `then`, by all that we hold, and the last
    /// of them by a join that `counts`.
    fn has_been_in_since(
        &self,
        server: &ServerName,
        mut then: Option<RoomState>,
        counts: impl Fn(Entry) -> Result<bool>,
    ) -> Result<bool> {
        let lists = self.status.restrictions.unsettled();
        let has_stayed = |join| {
            Ok(self.has_stayed(join, self.status.state)?
                && !self.may_be_ended(join, &lists)?
                && counts(join)?)
        };
        let mut passed = Vec::new();
        while let Some(state) = then.filter(|it| !passed.contains(it)) {
            if self.any_member(server, state, has_stayed)? {
                return Ok(!self.may_be_denied(server, &lists));
            }
            passed.push(state);
            then = self.state_after_last_exit(server, state)?;
        }
        Ok(false)
    }

    /// The state once the users of `server` who are joined in `then` had all gone.
    fn state_after_last_exit(
        &self,
        server: &ServerName,
        then: RoomState,
    ) -> Result<Option<RoomState>> {
        let (members, mut exits) = (then.known().entries(self, Prefix::server(server)), Vec::new());
        for join in members.filter(|it| it.as_ref().map_or(true, is_join)).take(MOST_EXAMINED) {
            let join = join?;
            let Some(now) = self.status.state.known().get(self, join.slot)? else { continue };
            let line = self.member_line(self.event(now.event)?, usize::MAX)?;
            let since = line.iter().rev().skip_while(|it| it.index != join.event);
            for exit in since.filter(|it| it.membership() != Some(Membership::Join)).take(1) {
                exits.push(self.meta(exit.index)?);
            }
        }
        Ok(exits.iter().max_by_key(|it| it.log_index).and_then(|it| it.state_after_for_reading()))
    }
}
