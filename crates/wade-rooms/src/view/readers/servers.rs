//! How much of an event another server may have.
//!
//! A disclosure cannot be withdrawn, and Synapse keeps the first copy that it gets. So while we may yet
//! know better, a message is neither given whole nor redacted.

use ruma::{OwnedServerName, ServerName, events::StateEventType};
use wade_graph::{Body, Entry, Event, HistoryVisibility, Membership, Pdu, Prefix, RoomState, Slot};
use wade_store::rooms::{OutboxIndex, Verdict};

use super::{
    basis::{Basis, Before},
    stays::is_join,
};
use crate::{
    Access, Result, View, is_dummy,
    restrictions::{MOST_EXAMINED, Unsettled},
    room_fields::{entry_index_field, unlisted_field},
};

const MOST_READERS: usize = 4;
/// By default, each server of a room with no more than these pushes its own events to all the others.
const MOST_WITHOUT_GOSSIP: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::view) enum Share {
    Nothing,
    /// Nothing until we know more.
    Undecided,
    Redacted,
    All,
}

impl View {
    pub(in crate::view) fn share(
        &self,
        server: &ServerName,
        event: &Event,
        basis: &Basis,
    ) -> Result<Share> {
        let is_its_own = is_about(server, event);
        if self.is_sealed_against(server, event) && !is_its_own
            || self.is_discredited(event.index)?
            || !self.acl_allowed(server, basis)?
        {
            return Ok(Share::Nothing);
        }
        match (self.standing(server)?, basis.before) {
            (Access::Removed(removal), _) if !removal.covers(event.index) => Ok(Share::Nothing),
            (Access::Member | Access::Restricted | Access::Removed(_), _) if is_its_own => {
                Ok(Share::All)
            }
            (Access::Removed(_) | Access::Outsider, Before::Known(then))
                if self.is_in_on_an_unchecked_word(server, event, basis, then)? =>
            {
                Ok(Share::Undecided)
            }
            (Access::Removed(removal), _)
                if !self.is_from_before(&removal, server, event, basis)? =>
            {
                // It needs what leads to its removal, and what that cites.
                let is_needed = basis.meta.log_index.is_some() || event.state_key().is_some();
                Ok(if is_needed || basis.meta.is_rejected() {
                    Share::Redacted
                } else {
                    Share::Nothing
                })
            }
            (Access::Member | Access::Restricted | Access::Removed(_), _) => {
                self.share_with_member(server, event, basis)
            }
            // We may have lost sight of it since, by leaving and coming back.
            (_, Before::Known(then @ RoomState::Full(_)))
                if then.known_on(self, server)?.joined > 0 =>
            {
                self.share_with_member(server, event, basis)
            }
            (Access::Denied | Access::Outsider, _) => Ok(Share::Nothing),
        }
    }

    /// Whether [`Self::share`] gives all of `event` to every member, or it is a change of state.
    pub(in crate::view) fn is_for_every_member(
        &self,
        event: &Event,
        basis: &Basis,
    ) -> Result<bool> {
        let Before::Known(state @ RoomState::Full(_)) = basis.before else { return Ok(false) };
        Ok(!self.status.may_give_more()
            && (event.state_key().is_some()
                || self.visibility_at(event, state)? >= HistoryVisibility::Shared
                    && !self.is_erased(event)
                    && self.has_counted(event, basis)?))
    }

    /// Whether a peer would let this server read `event`, going by the best state that we have for it.
    pub fn is_visible_to_us(&self, event: &Event) -> Result<bool> {
        let basis = self.basis(event)?;
        let row = self.log_entry(event.index)?.map(|entry| entry.state);
        match basis.before.state().or(basis.meta.state_before()).or(row) {
            Some(state) => self.allows(&self.status.us, state, self.visibility_at(event, state)?),
            None => Ok(event.state_key().is_some()),
        }
    }

    /// Whether `server` may read `message`, and our copy is stripped though we know of no redaction (ruling 26).
    /// Either we may not read it, or we have yet to find its content.
    pub fn is_blank_for(&self, server: &ServerName, message: &Event) -> Result<bool> {
        Ok(message.state_key().is_none()
            && !is_dummy(message)
            && self.cache.body(message.index)? != Body::Intact
            && self.cache.redaction_of(message)?.is_none()
            && !self.meta(message.index)?.is_rejected()
            && self.share(server, message, &self.basis(message)?)? == Share::All)
    }

    /// A few of the room's servers that may read `message`, other than `asker`. Its own comes first.
    pub fn other_readers(
        &self,
        asker: &ServerName,
        message: &Event,
    ) -> Result<Vec<OwnedServerName>> {
        let Some(state) = self.basis(message)?.before.state() else { return Ok(Vec::new()) };
        let (visibility, author) =
            (self.visibility_at(message, state)?, message.sender().server_name());
        let others = self
            .status
            .destinations
            .servers()
            .map(|it| -> &ServerName { it })
            .filter(|&it| it != author);
        let mut readers = Vec::new();
        for server in [author].into_iter().chain(others) {
            if readers.len() == MOST_READERS {
                break;
            } else if server != asker
                && self.is_open_to(server)?
                && self.allows(server, state, visibility)?
            {
                readers.push(server.to_owned());
            }
        }
        Ok(readers)
    }

    /// Whether history visibility may have a peer strip `event` for us. We may not know the state before it,
    /// so only a setting that is older and still in force says that it does not.
    pub fn may_be_hidden_from_us(&self, event: &Event) -> Result<bool> {
        let setting = self.status.state.event(self, StateEventType::RoomHistoryVisibility)?;
        let may_be_closed = setting.is_some_and(|it| {
            HistoryVisibility::set_by(&it) < HistoryVisibility::Shared || it.depth() > event.depth()
        });
        Ok(may_be_closed || !self.is_visible_to_us(event)?)
    }

    /// A server that the ACL shuts out is still sent what came before, and so hears of that.
    pub(in crate::view) fn acl_allowed(&self, server: &ServerName, basis: &Basis) -> Result<bool> {
        match basis.before.state() {
            _ if self.acl_allows(server)? => Ok(true),
            Some(then) => self.acl_allows_in(then, server),
            None => Ok(false),
        }
    }

    fn share_with_member(
        &self,
        server: &ServerName,
        event: &Event,
        basis: &Basis,
    ) -> Result<Share> {
        if self.seems_out_by(server, event, basis)?
            || self.is_held_from(server, event)?
            || self.is_unlisted_by_a_witness(server)?
            || self.awaits_a_second_word_on(server, event)?
            || self.is_closed_by_attested(server, event, basis)?
            || self.is_behind_an_absence(server, event, basis)?
        {
            return Ok(Share::Undecided);
        }
        let all_or = |is_allowed, otherwise| if is_allowed { Share::All } else { otherwise };
        let is_message = event.state_key().is_none() && !is_dummy(event);
        if is_message
            && self.is_erased(event)
            && let Before::Known(then @ RoomState::Full(_)) = basis.before
            && then.known_on(self, server)?.joined == 0
        {
            return Ok(Share::Redacted);
        }
        // History visibility does not apply to a sticky event. Others' wait until we are sure of the members.
        if self.is_sticky(event)?
            && self.is_open_to(server)?
            && !self.restricts_server(server)?
            && (event.sender().server_name() == self.status.us
                || !self.status.state.is_partial() && !self.status.awaits_witnesses)
        {
            return Ok(Share::All);
        }
        Ok(match basis.before {
            Before::Known(state @ RoomState::Full(_)) if !is_message => all_or(
                // `/state` would give it whole, and the server would judge by a stripped copy (ruling 26).
                event.state_key().is_some() && self.is_open_to(server)?
                    || self.allows(server, state, self.visibility_at(event, state)?)?,
                Share::Redacted,
            ),
            // Others cite it, and `/state` would give it to any member.
            _ if !is_message => Share::All,
            Before::Known(state @ RoomState::Full(_))
                if self.follows_its_removal(server, event, basis, state)? =>
            {
                Share::Undecided
            }
            Before::Known(state @ RoomState::Full(_)) if !self.rests_on_one_peer(basis) => all_or(
                self.allows(server, state, self.visibility_at(event, state)?)?
                    || self.is_redaction_owed_to(server, event)?,
                Share::Redacted,
            ),
            Before::Known(state) | Before::SignedOn(state) => {
                all_or(self.allows_provisionally(server, event, basis, state)?, Share::Undecided)
            }
            Before::NeverTold(ancestor) => self.share_untold(server, event, basis, ancestor)?,
            Before::Slow(_) => Share::Undecided,
            Before::Unknown if self.was_given_as_shared(event)? => Share::All,
            Before::Unknown if !basis.meta.fails_auth_events => Share::Undecided,
            Before::Unknown => Share::Redacted,
        })
    }

    /// Whether the witnesses are being asked for their lists, and `server` is none of them.
    fn awaits_a_second_word_on(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let is_our_setting =
            event.membership().is_none() && event.author() == Some(&self.status.us);
        Ok(self.status.awaits_second_list
            && (event.state_key().is_none() || is_our_setting)
            && self.status.is_unwitnessed()
            && !self.is_resident(server)
            && !self.is_named(server)?)
    }

    /// Whether only the resident's list has `server`, and no witness has been heard on a full state.
    fn is_unlisted_by_a_witness(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.is_unwitnessed()
            && self.store().room_field(self.number(), &unlisted_field(server))?
                == Some(self.status.log_end.participation()))
    }

    /// Whether `event` has redacted what `server` may hold whole, and a stripped copy would not say what.
    fn is_redaction_owed_to(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let keeps_target = self.version().rules().redaction.content_field_redacts;
        let target = event.redacts(self.version()).filter(|_| !keeps_target);
        let Some(target) = target.map(|id| self.find(&id)).transpose()?.flatten() else {
            return Ok(false);
        };
        if !self.is_open_to(server)?
            || self.cache.redaction_of(&target)?.is_none_or(|it| it.index != event.index)
        {
            return Ok(false);
        }
        match self.basis(&target)?.before.state() {
            _ if target.state_key().is_some() => Ok(true),
            Some(then) => self.allows(server, then, self.visibility_at(&target, then)?),
            None => Ok(is_about(server, &target)),
        }
    }

    /// The rules of history visibility, for a server that is or was in the room.
    pub(super) fn allows(
        &self,
        server: &ServerName,
        before: RoomState,
        visibility: HistoryVisibility,
    ) -> Result<bool> {
        if visibility >= HistoryVisibility::Shared {
            return Ok(true);
        }
        let members = before.known_on(self, server)?;
        Ok(members.joined > 0
            || members.invited > 0 && visibility.shows_to(Some(Membership::Invite)))
    }

    /// Whether even a full state is only as good as a provisional one, since no witness has been heard on it.
    pub(super) fn rests_on_one_peer(&self, basis: &Basis) -> bool {
        let present = self.status.log_end.participation();
        self.status.awaits_witnesses
            || self.status.state.is_partial()
                && basis.meta.log_index.is_none_or(|row| row.participation() == present)
    }

    /// Whether a `state` that may be wrong gives `message` to `server`.
    fn allows_provisionally(
        &self,
        server: &ServerName,
        message: &Event,
        basis: &Basis,
        state: RoomState,
    ) -> Result<bool> {
        let (meta, held, is_ours) = (&basis.meta, &self.status.restrictions, basis.was_signed_here);
        // If a forgery has had it rejected, the same may have befallen what closes it.
        let provisional = meta.provisional.filter(|_| meta.under_full_state.is_none());
        if provisional.is_some_and(|it| it.auth_result.verdict == Verdict::Rejected) {
            return Ok(false);
        }
        // So it is if one peer's state has. Nobody else could deliver our own messages.
        let is_rejected = meta.under_full_state.is_some_and(|it| it.verdict == Verdict::Rejected);
        if is_rejected && !is_ours && self.rests_on_one_peer(basis) {
            return Ok(false);
        }
        // We cite nothing that is still waiting, unless across a gap.
        let lists = match basis.before {
            Before::Known(_) if is_ours => &[&held.rejected][..],
            _ => &held.unsettled(),
        };
        let confirmed = self
            .status
            .confirmed_state
            .event(self, Slot::of(StateEventType::RoomHistoryVisibility))?;
        let mut visibility = self.visibility_at(message, state)?;
        if self.status.awaits_witnesses || lists.iter().any(|it| it.has_a_closing()) {
            visibility = HistoryVisibility::Joined;
        } else if let Some(confirmed) = confirmed.filter(|_| state.is_partial()) {
            visibility = visibility.min(HistoryVisibility::set_by(&confirmed));
        }
        // A partial state may omit the server's members, so our users' events go to all who were listed.
        let is_allowed = self.allows(server, state, visibility)?
            || is_ours && state.is_partial() && self.follows_entry_of(server, message)?;
        Ok(is_allowed
            && !self.may_be_shut_out(server, state, lists)?
            && (is_ours
                || self.relays_provisionally()?
                || self.precedes_our_last_event(message, basis)?))
    }

    /// Whether other servers' messages are passed on by a state that may be wrong. Once that is full the witnesses
    /// are soon heard, so we wait for them unless gossip would miss us.
    fn relays_provisionally(&self) -> Result<bool> {
        let is_needed = !self.status.awaits_witnesses
            || self.status.destinations.servers().nth(MOST_WITHOUT_GOSSIP).is_some();
        Ok(is_needed && self.is_open()?)
    }

    /// Whether we signed our `own` event after `server` last entered the room.
    fn follows_entry_of(&self, server: &ServerName, own: &Event) -> Result<bool> {
        let first = self.store().room_field(self.number(), &entry_index_field(server))?;
        Ok(self.status.destinations.contains(server) && first <= Some(own.index))
    }

    /// Synapse asks whoever pushes it an event for the ancestors that it lacks, and drops the event without them.
    fn precedes_our_last_event(&self, event: &Event, basis: &Basis) -> Result<bool> {
        let end = self.status.outbox_end;
        let last = OutboxIndex(end.0.saturating_sub(1)).max(self.status.outbox_floor)..end;
        let Some(last) = self.outbox(last)?.pop() else { return Ok(false) };
        // Parents come first in the log, so news costs no walk.
        let rows = Some(self.row_of_join())..=self.meta(last.index)?.log_index;
        let Some(row) = basis.meta.log_index.filter(|&row| rows.contains(&Some(row))) else {
            return Ok(false);
        };
        let ancestors = self.cache.caches.own_ancestors(self.number());
        let mut ancestors = ancestors.lock();
        ancestors.add(self, &last)?;
        ancestors.include(self, event.index, row)
    }

    /// Whether `lists` have an ACL that denies `server`, or removals that may leave it no member of `state`.
    fn may_be_shut_out(
        &self,
        server: &ServerName,
        state: RoomState,
        lists: &[&Unsettled],
    ) -> Result<bool> {
        let has_a_removal = lists.iter().any(|list| list.has_a_removal_on(server));
        Ok(self.may_be_denied(server, lists)
            || has_a_removal
                && !self.any_member(server, state, |it| Ok(!self.may_be_ended(it, lists)?))?)
    }

    pub(super) fn may_be_denied(&self, server: &ServerName, lists: &[&Unsettled]) -> bool {
        let mut acls = lists.iter().flat_map(|list| list.acls()).enumerate();
        acls.any(|(nth, acl)| nth == MOST_EXAMINED || !self.cache.caches.acl_allows(acl, server))
    }

    /// Whether one of the first few users of `server` who are joined in `state` passes `test`.
    pub(super) fn any_member(
        &self,
        server: &ServerName,
        state: RoomState,
        test: impl Fn(Entry) -> Result<bool>,
    ) -> Result<bool> {
        let members = state.known().entries(self, Prefix::server(server));
        for join in members.filter(|it| it.as_ref().map_or(true, is_join)).take(MOST_EXAMINED) {
            if test(join?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether one of the server's own users sent the event, or is its target.
pub(in crate::view) fn is_about(server: &ServerName, event: &Pdu) -> bool {
    event.author() == Some(server)
        || event.target().is_some_and(|user| user.server_name() == server)
}
