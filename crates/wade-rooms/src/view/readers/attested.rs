//! What the [attested changes](crate::attested) close, and which keyless ones may become such.

use std::sync::Arc;

use ruma::{ServerName, events::StateEventType};
use wade_graph::{
    AuthEvents, Entry, Event, Graph, HistoryVisibility, Membership, Pdu, Prefix, RoomState,
};
use wade_store::rooms::LogIndex;

use super::Basis;
use crate::{
    AttestedChange, Descent, Result, View,
    attested::{is_replaced_in, not_undone_by},
    gate::is_unvouched,
    more_readers::{Access, access},
    our_join,
    restrictions::Restriction,
};

impl View {
    /// Whether a change of state that no key verifies would be attested if a witness had it. Only power makes it
    /// so, since any member can sign under a second name and hold that key back. A leave harms nobody else.
    pub fn needs_attesting(&self, event: &Pdu) -> Result<bool> {
        let (state, version) = (self.status.state, self.version());
        let (Some(slot), Ok(slots)) = (event.slot(), event.auth_slots(version)) else {
            return Ok(false);
        };
        if state.is_partial()
            || self.status.attested.contains(event)
            || self.has(event.hash())?
            || self.is_settled_by_our_join(event)?
        {
            return Ok(false);
        }
        let (sender, is_restriction) = (event.sender(), Restriction::of(event).is_some());
        if event.target() == Some(sender) {
            return Ok(is_restriction && access(state.known().get(self, slot)?) > Access::Out);
        }
        let actual = AuthEvents::select(self, state, &slots, &AuthEvents::default())?;
        if !actual.privileged(version).iter().any(|it| it == sender) {
            return Ok(false);
        }
        // Its sender's join may be without a key too.
        let has_the_rank = match event.target().filter(|_| is_restriction) {
            Some(target) => actual.may_remove(version, sender, target),
            None => actual.moderators(version).iter().any(|it| it == sender),
        };
        Ok(actual.check(version, event).is_ok()
            || has_the_rank && state.known_membership(self, sender)? != Some(Membership::Ban))
    }

    /// Whether the state at our join has taken `change` into account. To seem older than the join is not enough,
    /// since the other side of a partition does so too.
    fn is_settled_by_our_join(&self, change: &Pdu) -> Result<bool> {
        let participation = self.status.log_end.participation();
        let at_join = self.state_at_start_of(participation)?;
        let Some(at_join) = at_join.filter(|_| self.status.join_boundary.is_after(change)) else {
            return Ok(false);
        };
        Ok(self.has_gone_past(at_join, change)?
            || our_join::join_descends_from(self, participation, change)? == Descent::Yes)
    }

    /// Whether our present state has gone past `change`, so that it would be the same if that counted.
    pub fn has_replaced(&self, change: &AttestedChange) -> Result<bool> {
        self.has_gone_past(self.status.state, &change.event)
    }

    fn has_gone_past(&self, state: RoomState, change: &Pdu) -> Result<bool> {
        match change.slot().map(|slot| state.known().event(self, slot)).transpose()?.flatten() {
            Some(member) if member.target().is_some() && Restriction::of(change).is_some() => {
                let line = self.member_line(member, usize::MAX)?;
                let attested =
                    change.slot().into_iter().flat_map(|it| self.status.attested.in_slot(it));
                let removals = attested.map(|it| &it.event).chain([change]).collect();
                Ok(!not_undone_by(&line, removals).contains(&change.hash()))
            }
            _ => is_replaced_in(self, state.known(), change),
        }
    }

    /// Whether the room's moderators have put `server` out. That is how they end a witness's lie.
    pub fn has_banned(&self, server: &ServerName) -> Result<bool> {
        let mut has_a_ban = false;
        for member in self.status.state.known().entries(self, Prefix::server(server)) {
            has_a_ban |= member?.membership == Some(Membership::Ban);
        }
        Ok(!self.status.acl.allows(server) || has_a_ban && !self.is_in_room(server)?)
    }

    /// The strictest attested history visibility that may be in force at `event`, if any.
    pub(super) fn attested_setting(
        &self,
        event: &Event,
        before: RoomState,
    ) -> Result<Option<HistoryVisibility>> {
        let mut settings = self.standing_in(before, StateEventType::RoomHistoryVisibility)?;
        if !settings.is_empty() {
            let row = self.meta(event.index)?.log_index;
            settings.retain(|it| it.may_precede(event, row));
        }
        Ok(settings.iter().map(|it| HistoryVisibility::set_by(&it.event)).min())
    }

    /// Whether `server` might not be given `event` if the attested changes counted.
    pub(in crate::view) fn is_closed_by_attested(
        &self,
        server: &ServerName,
        event: &Event,
        basis: &Basis,
    ) -> Result<bool> {
        let (attested, now) = (&self.status.attested, self.status.state);
        if !attested.closes_anything() {
            return Ok(false);
        }
        let before = basis.before.state().or(basis.meta.state_before()).unwrap_or(now);
        let is_message = event.state_key().is_none();
        if self.is_denied_by_attested(server)? {
            return Ok(true);
        } else if let Some(setting) = self.attested_setting(event, before)?.filter(|_| is_message)
            && !self.allows(server, before, setting)?
        {
            return Ok(true);
        } else if !attested.has_a_removal_on(server) && !attested.has_a_closing() {
            return Ok(false);
        }
        let is_out_in = |state: RoomState| -> Result<_> {
            let mut is_out = false;
            for member in state.known().entries(self, Prefix::server(server)) {
                let member = member?;
                match self.is_ended_by_attested(member, state, event, basis.meta.log_index)? {
                    true => is_out = true,
                    false if access(Some(member)) == Access::Joined => return Ok(false),
                    false => {}
                }
            }
            Ok(is_out)
        };
        // A server that is back reads what was shared while it was away.
        let is_open_on_return =
            !is_message || self.visibility_at(event, before)? >= HistoryVisibility::Shared;
        Ok(is_out_in(now)?
            || !(is_open_on_return && self.status.destinations.contains(server))
                && is_out_in(before)?)
    }

    /// Whether an attested change may have ended the join or invite `member` of `state` by the time of `event`.
    pub(super) fn is_ended_by_attested(
        &self,
        member: Entry,
        state: RoomState,
        event: &Pdu,
        row: Option<LogIndex>,
    ) -> Result<bool> {
        let rules = self.standing_in(state, StateEventType::RoomJoinRules)?;
        if access(Some(member)) == Access::Out
            || rules.is_empty() && self.status.attested.in_slot(member.slot).next().is_none()
        {
            return Ok(false);
        }
        let line = self.member_line(self.event(member.event)?, usize::MAX)?;
        if self
            .status
            .attested
            .removals_after(member.slot, &line)
            .iter()
            .any(|it| it.may_precede(event, row))
        {
            return Ok(true);
        }
        let Some(join) = walk_in(&line) else { return Ok(false) };
        let row = self.meta(join.index)?.log_index;
        Ok(join.sender().server_name() != self.status.us
            && rules.iter().any(|it| it.may_precede(join, row)))
    }

    /// Whether a stricter setting of this `kind` is attested, which the current state may well follow.
    pub fn has_attested_setting(&self, kind: StateEventType) -> Result<bool> {
        Ok(!self.standing_in(self.status.state, kind)?.is_empty())
    }

    fn is_denied_by_attested(&self, server: &ServerName) -> Result<bool> {
        let acls = self.standing_in(self.status.state, StateEventType::RoomServerAcl)?;
        Ok(acls.iter().any(|it| !self.cache.caches.acl_allows(&it.event, server)))
    }

    /// The attested restrictions of a `kind` that `state` has not replaced.
    fn standing_in(&self, state: RoomState, kind: StateEventType) -> Result<Vec<&AttestedChange>> {
        self.status.attested.standing_in(self, state.known(), kind)
    }
}

/// The join that began the stay at the head of `line`, if only a public room would have allowed it.
fn walk_in(line: &[Arc<Event>]) -> Option<&Arc<Event>> {
    let stay = line.iter().take_while(|it| it.membership() == Some(Membership::Join)).count();
    let (join, before) = (&line[stay.checked_sub(1)?], line.get(stay));
    let was_invited = before.is_some_and(|it| it.membership() == Some(Membership::Invite));
    (is_unvouched(join) && !was_invited).then_some(join)
}
