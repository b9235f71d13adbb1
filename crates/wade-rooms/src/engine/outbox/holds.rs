//! Asking the [gate](crate::gate) about our users and a small room's servers, and keeping its answers.

use std::{collections::BTreeSet, sync::Arc};

use ruma::UserId;
use wade_graph::{Change, Draft, Edits, Graph, Membership, PartialState, RoomState, Slot, State};
use wade_store::rooms::Mark;

use super::Dispatch;
use crate::{
    Error, JoinBoundary, MOST_SERVERS_FOR_EDUS, Result,
    engine::base::WriteBuffer,
    full_state::full,
    gate::{Gate, may_restrict},
};

impl Dispatch<'_> {
    pub(super) fn gate<'a>(&'a self, join_boundary: &'a JoinBoundary) -> Gate<'a, WriteBuffer> {
        let (base, state) = (&*self.base, self.present.current.state());
        Gate {
            graph: &base.buffer,
            version: base.version,
            us: &base.identity.server_name,
            state,
            confirmed: base.join.confirmed_state().unwrap_or(state),
            attested: base.evidence.attested.list(),
            restrictions: base.evidence.restrictions.held(),
            join_boundary,
        }
    }

    fn may_restrict(&self) -> bool {
        may_restrict(self.base.evidence.restrictions.held(), self.base.evidence.attested.list())
    }

    /// Refuses an event that the room may not allow our user. Anybody may leave.
    pub(crate) fn ensure_unrestricted(&self, draft: &Draft) -> Result<()> {
        if !self.may_restrict() || draft.sender.server_name() != self.base.identity.server_name {
            return Ok(());
        }
        let boundary = self.base.log.join_boundary();
        let is_own = draft.state_key.as_deref() == Some(draft.sender.as_str());
        let is_restricted = match draft.stated_membership().filter(|_| is_own) {
            Some(Membership::Leave) => false,
            Some(_) => self.gate(&boundary).may_refuse(&draft.sender)?,
            None => self.gate(&boundary).restricts(Slot::member(&draft.sender))?,
        };
        if is_restricted { Err(Error::Restricted) } else { Ok(()) }
    }

    /// Begins and ends the holds. Call it in each commit, once the lists of restrictions are final.
    pub(crate) fn review_holds(&mut self) -> Result<()> {
        let gated = &mut self.base.evidence.gated;
        if !gated.has_resumed {
            (gated.reviewed, gated.is_idle) = (None, false);
            gated.has_resumed = self.base.pending.ready() == 0;
        }
        let (evidence, state) = (&self.base.evidence, self.present.current.state());
        let (lists, is_idle) = (evidence.restrictions.held(), !self.may_restrict());
        let reviewed = evidence.gated.reviewed.as_ref().filter(|_| !evidence.attested.has_changed);
        if is_idle && evidence.gated.is_idle
            || reviewed.is_some_and(|(then, listed)| *then == state && listed.is_same_as(lists))
        {
            return Ok(());
        }
        let mut members = BTreeSet::from_iter(evidence.gated.holds.held());
        let us = &self.base.identity.server_name;
        members.extend(lists.undecided().iter().flat_map(|it| it.removals_on(us)).map(|it| it.0));
        // An attested change can end the stay of a user whom it does not name.
        if evidence.attested.list().closes_anything() {
            let known = reviewed.map_or(State::EMPTY, |it| it.0);
            let changes = known.diff(&self.base.buffer, state, self.base.local_prefix())?;
            members.extend(changes.iter().map(|it| it.slot));
        }
        let (boundary, mut changed) = (self.base.log.join_boundary(), Vec::new());
        let (gate, mut servers) = (self.gate(&boundary), BTreeSet::new());
        for member in members {
            let is_held = gate.restricts(member)?;
            if is_held != evidence.gated.holds.on(member).is_some()
                && (is_held || evidence.gated.has_resumed)
            {
                changed.push((member, is_held));
            }
        }
        let destinations = self.audience.outbox.destinations();
        if destinations.servers().nth(MOST_SERVERS_FOR_EDUS).is_none() {
            for server in destinations.servers() {
                servers.extend(gate.restricts_server(server)?.then(|| server.clone()));
            }
        }
        let suspects = self.servers_to_review(&gate, reviewed)?;
        let reviewed = (!is_idle).then(|| (state, lists.clone()));
        self.review_server_holds(suspects)?;
        if changed.iter().any(|(_, is_held)| !is_held) {
            self.base.log.count_correction();
        }
        let (gated, (after, mark)) = (&mut self.base.evidence.gated, self.base.log.marked());
        (gated.servers, gated.reviewed, gated.is_idle) = (Arc::new(servers), reviewed, is_idle);
        for (member, is_held) in changed {
            match is_held {
                true => gated.holds.begin(member, after, mark.log_end),
                false => gated.holds.end(member, self.base.log.notices()),
            }
        }
        Ok(())
    }

    /// How far `user` may read, who goes out by `exit` at the mark `now`.
    ///
    /// The room goes on past an attested removal, and a user who leaves during a hold may have been out already.
    /// So they keep the state that they were held at. Any other removal has counted before its descendants.
    pub(super) fn departure_of(&mut self, user: &UserId, exit: Change, now: Mark) -> Result<Mark> {
        let Some(hold) = self.base.evidence.gated.holds.on(exit.slot) else { return Ok(now) };
        let attested = self.base.evidence.attested.list();
        let event = exit.new.map(|it| self.base.buffer.event(it.event)).transpose()?;
        let is_own = event.as_ref().is_some_and(|it| it.sender() == user);
        let cache = self.base.cache();
        let held_at = cache.store.mark(cache.number, hold.after)?;
        let Some((_, held_at)) = held_at.filter(|_| is_own || attested.closes_anything()) else {
            return Ok(now);
        };
        // Each event's own state then says whether it precedes the removal.
        let is_awaited = event.is_some_and(|it| attested.contains(&it));
        let log_end = if is_awaited { now.log_end } else { held_at.log_end.min(now.log_end) };
        let edits = Edits::from([(exit.slot, exit.new)]);
        let state = self.base.edit_state(held_at.state.known(), edits)?;
        let state = match held_at.state.is_partial() {
            true => RoomState::Partial(PartialState::new(state)),
            false => RoomState::Full(full(state)),
        };
        Ok(Mark { log_end, state, ..now })
    }
}
