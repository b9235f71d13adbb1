//! The one way out: what of a room another server may have.
//!
//! Every event that leaves for a peer is a [`Disclosed`], and only this module makes one, after
//! checking the server's membership, the room's ACL and its history visibility. The crates that
//! talk to peers are forbidden, by a lint, to take the JSON of a stored event in any other way.
//!
//! During partial state a provisional event may be a banned user's forgery, and a disclosure cannot
//! be withdrawn. So the ACL and the history visibility must then allow it both as they seem to be
//! and as they were last confirmed. Where we are about to know better, a message is withheld until then.

use std::{ops::Deref, sync::Arc};

use ruma::{
    EventId, OwnedServerName, ServerName, UserId,
    api::Direction::Forward,
    events::{StateEventType, TimelineEventType},
};
use serde_json::value::RawValue;
use wade_graph::{
    Event, EventHash, EventIndex, Graph, HistoryVisibility, Membership, Pdu, RoomState, ServerAcl,
    Slot,
};
use wade_store::rooms::{Display, Verdict};

use crate::{
    Error, LogEntry, Removal, Result, Status, View,
    engine::{entry_index_field, entry_time_field, may_predate_its_setting},
};

/// An event in the form in which one server may have it.
#[derive(Clone, Debug)]
pub struct Disclosed(Pdu);

impl Disclosed {
    pub fn json(&self) -> &RawValue {
        self.0.json()
    }
}

impl Deref for Disclosed {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.0
    }
}

/// Where a server stands with a room.
#[derive(Clone, Debug)]
pub enum Access {
    Member,
    /// It was in the room, and may still have what leads up to its removal.
    Removed(Removal),
    /// It is or was in the room, and the ACL shuts it out.
    Denied,
    /// As far as we know it was never in the room. During partial state it may well be.
    Outsider,
}

/// A new event that is to go to many servers, with the part of the check that they all share done once.
pub struct Outgoing {
    event: Arc<Event>,
    /// With any redaction applied.
    copy: Disclosed,
    /// The state before it, if by that state it is for every member.
    shared_in: Option<RoomState>,
}

impl Outgoing {
    pub fn event(&self) -> &Pdu {
        &self.copy
    }

    /// Decides the usual case without reading the disk. For any other, ask [`View::news_for`].
    pub fn for_member(&self, status: &Status, server: &ServerName) -> Option<Disclosed> {
        // Until the state is known, each server is looked at by itself.
        let is_known = !status.state.is_partial() && !status.awaits_witnesses;
        (is_known && self.is_shared_with(status, server)).then(|| self.copy.clone())
    }

    fn is_shared_with(&self, status: &Status, server: &ServerName) -> bool {
        self.shared_in.is_some()
            && status.destinations.contains(server)
            && status.acl.allows(server)
    }
}

/// Proof that a server may have the events of a state and of its auth chain. History visibility
/// does not apply to those, since no server can take part in a room without them.
pub struct StateAccess {
    view: View,
    /// For a server that is out. It gets no more of a state than it could have event by event.
    removed: Option<(OwnedServerName, Removal)>,
}

impl StateAccess {
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Visits `events` in no particular order. A message is in no state, and is passed over.
    pub fn visit<E: From<Error>>(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
        mut visit: impl FnMut(Disclosed) -> Result<(), E>,
    ) -> Result<(), E> {
        self.view.visit_shown(events, |shown| match shown.event.state_key() {
            Some(_) => visit(self.copy(&shown.event)?),
            None => Ok(()),
        })
    }

    fn copy(&self, event: &Event) -> Result<Disclosed> {
        match &self.removed {
            // The state before an old event is not always old: our present one may have stood in.
            Some((_, removal)) if !removal.covers(event.index) => {
                Err(Error::invalid("that state has events from after the server's removal"))
            }
            Some((server, removal))
                if !is_about(server, event)
                    && !self.view.is_from_before(removal, server, event)?
                    && !self.view.was_public_before(event)? =>
            {
                Ok(Disclosed(event.redacted(self.view.version())))
            }
            _ => Ok(Disclosed(event.pdu.clone())),
        }
    }

    /// In the order of `events`.
    pub fn copies(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<Vec<Box<RawValue>>> {
        let mut copies = Vec::new();
        for event in events {
            self.visit([event], |copy| -> Result<()> {
                copies.push(copy.json().to_owned());
                Ok(())
            })?;
        }
        Ok(copies)
    }
}

/// How much of one event a server may have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Share {
    Nothing,
    /// Nothing until we know the state before it.
    Undecided,
    Redacted,
    All,
}

impl View {
    pub fn access(&self, server: &ServerName) -> Result<Access> {
        let standing = self.standing(server)?;
        let is_denied = !matches!(standing, Access::Outsider) && !self.acl_allows(server)?;
        Ok(if is_denied { Access::Denied } else { standing })
    }

    /// Whether `server` is in the room and allowed by its ACL.
    pub fn is_open_to(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.destinations.contains(server) && self.acl_allows(server)?)
    }

    /// The event as `server` may have it. What it may not read it gets redacted, so that its graph
    /// has no hole.
    pub fn copy_for(&self, server: &ServerName, event: Arc<Event>) -> Result<Option<Disclosed>> {
        Ok(match self.share(server, &event)? {
            Share::Nothing | Share::Undecided => None,
            Share::Redacted => Some(Disclosed(event.redacted(self.version()))),
            Share::All => Some(self.whole(event)?),
        })
    }

    /// The event, if `server` may read it. For ways on which a redacted copy would be of no use.
    pub fn readable_copy_for(
        &self,
        server: &ServerName,
        event: Arc<Event>,
    ) -> Result<Option<Disclosed>> {
        (self.share(server, &event)? == Share::All).then(|| self.whole(event)).transpose()
    }

    /// [`Self::copy_for`] by ID, which also finds an event that waits for its auth events.
    pub fn find_copy_for(&self, server: &ServerName, id: &EventId) -> Result<Option<Disclosed>> {
        if let Some(event) = self.find(id)? {
            return self.copy_for(server, event);
        }
        let store = &self.cache.store;
        let pending = EventHash::of(id).map(|hash| store.pending_event(self.cache.number, hash));
        let Some(record) = pending.transpose()?.flatten() else { return Ok(None) };
        let may_see =
            self.is_open_to(server)? && self.may_see_without_state(server, &record.event)?;
        Ok(may_see.then(|| Disclosed(record.event.into_pdu())))
    }

    /// In a room that we never got into we cannot tell who is a member. But a server may have back
    /// what it has provably signed itself.
    pub fn leftover_for(&self, server: &ServerName, id: &EventId) -> Result<Option<Disclosed>> {
        match self.find(id)?.filter(|event| event.author() == Some(server)) {
            Some(event) if !self.is_discredited(event.index)? => self.whole(event).map(Some),
            _ => Ok(None),
        }
    }

    /// Prepares `event` for [`Self::news_for`].
    pub fn news(&self, event: Arc<Event>) -> Result<Outgoing> {
        let before = self.meta(event.index)?.state_before();
        let visibility = before.map(|state| self.visibility_in(state)).transpose()?;
        self.outgoing(event, before.zip(visibility))
    }

    /// A new event, if `server` may read it. A member may read every change of state, as it could
    /// through `/state`, and a server may read whatever is done to its own users.
    pub fn news_for(&self, server: &ServerName, news: &Outgoing) -> Result<Option<Disclosed>> {
        let seems_out = |before| self.seems_out_by(server, &news.event, before);
        let may_read = news.is_shared_with(&self.status, server)
            && news.shared_in.map(seems_out).transpose()? == Some(false)
            && !self.awaits_witnesses_for(server, &news.event, news.shared_in)?
            && !self.awaits_full_state_for(server, &news.event)?
            && !self.is_rejected_for_now(&news.event)?
            || news.event.state_key().is_some() && self.is_open_to(server)?
            || is_about(server, &news.event) && self.acl_allowed(server, &news.event)?
            || self.share(server, &news.event)? == Share::All;
        Ok(may_read.then(|| news.copy.clone()))
    }

    /// [`Self::news_for`], or else the redacted copy that `server` may have. What follows its removal
    /// it is not sent in any form.
    pub fn news_or_redacted_for(
        &self,
        server: &ServerName,
        news: &Outgoing,
    ) -> Result<Option<Disclosed>> {
        if let Some(readable) = self.news_for(server, news)? {
            return Ok(Some(readable));
        }
        match self.removal(server)? {
            Some(removal) if !self.is_from_before(&removal, server, &news.event)? => Ok(None),
            _ => self.copy_for(server, news.event.clone()),
        }
    }

    /// The right of `server` to the state at the event `at`, or to any state if that is `None`.
    pub fn state_access(
        &self,
        server: &ServerName,
        at: Option<EventIndex>,
    ) -> Result<Option<StateAccess>> {
        let removed = match self.access(server)? {
            Access::Member => None,
            Access::Removed(removal) if at.is_some_and(|event| removal.covers(event)) => {
                Some((server.to_owned(), removal))
            }
            Access::Removed(_) | Access::Denied | Access::Outsider => return Ok(None),
        };
        let at = at.map(|event| self.event(event)).transpose()?;
        let is_sealed = at.is_some_and(|event| self.is_sealed_against(server, &event));
        Ok((!is_sealed).then(|| StateAccess { view: self.clone(), removed }))
    }

    /// The right of a server whose `join` we have just accepted. It does not wait for the current
    /// state to count that join, which in the middle of a costly merge takes a while.
    pub fn state_access_by_join(&self, join: &Event) -> Result<Option<StateAccess>> {
        let may_have = join.membership() == Some(Membership::Join)
            && !self.meta(join.index)?.is_rejected()
            && self.acl_allows(join.sender().server_name())?;
        Ok(may_have.then(|| StateAccess { view: self.clone(), removed: None }))
    }

    /// The few events that tell a server what room its user is invited to, or has knocked at.
    /// Clients name a room that has no name after the inviter, so their member event is among them.
    pub fn preview_for_outsiders(&self, inviter: Option<&UserId>) -> Result<Vec<Disclosed>> {
        let state = self.status.state;
        let inviter =
            inviter.map(|user| state.known().event(self, Slot::member(user))).transpose()?;
        self.preview(state)?
            .into_iter()
            .chain(inviter.flatten())
            .map(|event| self.whole(event))
            .collect()
    }

    /// `before` is the state before `event`, with its history visibility.
    pub(super) fn outgoing(
        &self,
        event: Arc<Event>,
        before: Option<(RoomState, HistoryVisibility)>,
    ) -> Result<Outgoing> {
        let is_acl_confirmed = self.displaced_acl()?.is_none();
        let shared_in = before.filter(|&(_, visibility)| {
            is_acl_confirmed
                && (visibility >= HistoryVisibility::Shared || event.state_key().is_some())
        });
        let shared_in = shared_in.map(|(state, _)| state);
        Ok(Outgoing { copy: self.whole(event.clone())?, event, shared_in })
    }

    /// The history visibility in `state`, no more open than it is confirmed to be.
    pub(super) fn visibility_in(&self, state: RoomState) -> Result<HistoryVisibility> {
        let visibility = HistoryVisibility::in_state(self, state)?;
        if !state.is_partial() {
            return Ok(visibility);
        }
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        let confirmed = self.status.confirmed_state.event(self, slot)?;
        Ok(confirmed.map_or(visibility, |it| visibility.min(HistoryVisibility::set_by(&it))))
    }

    /// The check itself.
    fn share(&self, server: &ServerName, event: &Event) -> Result<Share> {
        if self.is_sealed_against(server, event) && !is_about(server, event) {
            return Ok(Share::Nothing);
        }
        let meta = self.meta(event.index)?;
        let (may_have, was_there) = match self.standing(server)? {
            Access::Member => (!self.follows_an_uncounted_removal(server, event)?, true),
            Access::Removed(removal) => {
                (removal.covers(event.index), self.is_from_before(&removal, server, event)?)
            }
            // We may have lost sight of it since, by leaving and coming back.
            Access::Denied | Access::Outsider => {
                let then = meta.state_before().filter(|state| !state.is_partial());
                let then = then.map(|state| state.known_on(self, server)).transpose()?;
                (then.is_some_and(|members| members.joined > 0), true)
            }
        };
        // While the full state before a message is yet to come, it is withheld and not redacted. The
        // server may turn out to be entitled to it, and would keep the redacted copy.
        let is_unjudged = self.status.state.is_partial() || self.is_rejected_for_now(event)?;
        let is_decided = meta.state_before().is_some_and(|state| !state.is_partial())
            || meta.log_index.is_some() && !(was_there && is_unjudged)
            || meta.is_rejected()
            // It may be needed as an auth event.
            || !was_there && event.state_key().is_some();
        let must_wait = was_there && self.must_wait(server, event)?;
        let may_have = may_have && !must_wait;
        Ok(if !may_have || self.is_discredited(event.index)? || !self.acl_allowed(server, event)? {
            Share::Nothing
        } else if is_about(server, event) || was_there && self.is_visible_to(server, event)? {
            Share::All
        } else if is_decided {
            Share::Redacted
        } else if event.state_key().is_some() && self.is_open_to(server)? {
            // Others cite it, and `/state` would give it to any member.
            Share::All
        } else {
            Share::Undecided
        })
    }

    /// Whether `server` must ask for `event` again once the room has full state and no longer
    /// [awaits witnesses](Status::awaits_witnesses).
    pub fn is_withheld_for_now(&self, server: &ServerName, event: &Event) -> Result<bool> {
        Ok(self.must_wait(server, event)?
            || self.status.state.is_partial()
                && self.meta(event.index)?.log_index.is_some()
                && self.share(server, event)? == Share::Undecided)
    }

    fn must_wait(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let meta = self.meta(event.index)?;
        Ok(meta.log_index.is_some()
            && !is_about(server, event)
            && self.awaits_witnesses_for(server, event, meta.state_before())?
            || self.awaits_full_state_for(server, event)?)
    }

    /// Whether `event` is a message that only its history visibility could open to `server`, while
    /// that is [one peer's word](Status::awaits_witnesses). `before` is the state before it.
    fn awaits_witnesses_for(
        &self,
        server: &ServerName,
        event: &Event,
        before: Option<RoomState>,
    ) -> Result<bool> {
        if !self.status.awaits_witnesses || event.state_key().is_some() {
            return Ok(false);
        }
        // Without a state nobody qualifies: the age of a join is its own server's word.
        let members = before.map(|state| state.known_on(self, server)).transpose()?;
        Ok(members.is_none_or(|members| members.joined == 0))
    }

    /// Whether `event` is a message of shared history whose full state has `server` out, while only our
    /// partial state has it in. That may lack the ban, or have a join that loses to it.
    fn awaits_full_state_for(&self, server: &ServerName, event: &Event) -> Result<bool> {
        if !self.status.state.is_partial() || event.state_key().is_some() || is_about(server, event)
        {
            return Ok(false);
        }
        let (meta, present) = (self.meta(event.index)?, self.status.log_end.participation());
        let Some(before @ RoomState::Full(_)) = meta.state_before() else { return Ok(false) };
        let members = before.known_on(self, server)?;
        Ok(meta.log_index.is_none_or(|row| row.participation() == present)
            && members.entries > 0
            && members.joined + members.invited == 0
            && self.visibility_in(before)? == HistoryVisibility::Shared)
    }

    /// Whether `event` is a message that only partial state has rejected. If a forgery has brought that
    /// about, it has had true changes of state rejected too, which may be the ones that close the message.
    fn is_rejected_for_now(&self, event: &Event) -> Result<bool> {
        let meta = self.meta(event.index)?;
        Ok(event.state_key().is_none()
            && meta.under_full_state.is_none()
            && meta.provisional.is_some_and(|it| it.auth_result.verdict == Verdict::Rejected))
    }

    fn is_sealed_against(&self, server: &ServerName, event: &Event) -> bool {
        self.status.seals.on(event).is_some_and(|seal| {
            let is_open = seal.confirmed_in.is_some() && self.status.destinations.contains(server);
            !is_open && !seal.servers.contains(server)
        })
    }

    /// Whether we take `event` for a forgery, or hold it on nobody's word. A server that has us for a
    /// witness may take a dead server's event on our word alone, so we give out neither.
    pub fn is_discredited(&self, event: EventIndex) -> Result<bool> {
        Ok(self.status.forgeries.contains(&event)
            || self.status.unproven.unlisted().contains(&event)
                && self.meta(event)?.log_index.is_none())
    }

    /// [`Self::access`], whatever the ACL says.
    fn standing(&self, server: &ServerName) -> Result<Access> {
        if self.status.destinations.contains(server) {
            return Ok(Access::Member);
        }
        Ok(Removal::read(&self.cache, server)?.map_or(Access::Outsider, Access::Removed))
    }

    fn acl_allows(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.acl.allows(server)
            && self.displaced_acl()?.is_none_or(|it| ServerAcl::set_by(&it).allows(server)))
    }

    /// A server that the ACL shuts out is still sent what came before, and so hears of that.
    fn acl_allowed(&self, server: &ServerName, event: &Event) -> Result<bool> {
        if self.acl_allows(server)? {
            return Ok(true);
        }
        let Some(then) = self.meta(event.index)?.state_before() else { return Ok(false) };
        Ok(ServerAcl::in_state(self, then)?.allows(server)
            && self.displaced_acl()?.is_none_or(|it| ServerAcl::set_by(&it).allows(server)))
    }

    /// The confirmed ACL, if a provisional one has replaced it.
    fn displaced_acl(&self) -> Result<Option<Arc<Event>>> {
        if !self.status.state.is_partial() {
            return Ok(None);
        }
        let slot = Slot::of(StateEventType::RoomServerAcl);
        let current = self.status.state.known().get(self, slot)?.map(|entry| entry.event);
        let confirmed = self.status.confirmed_state.event(self, slot)?;
        Ok(confirmed.filter(|confirmed| Some(confirmed.index) != current))
    }

    /// The rules of history visibility, for a server (Client-Server API, "Room History Visibility").
    pub(super) fn is_visible_to(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let meta = self.meta(event.index)?;
        let row = meta.log_index.map(|at| self.log(at..at.next(), Forward, Display::Hidden, 1));
        let backfilled = row.transpose()?.into_iter().flatten().find(LogEntry::is_backfilled);
        // A change of visibility is itself visible under the more open of its two sides.
        let visibility_in = |state| -> Result<_> {
            let is_change = *event.kind() == TimelineEventType::RoomHistoryVisibility
                && event.state_key() == Some("");
            let new = is_change.then(|| HistoryVisibility::set_by(event));
            Ok(self.visibility_in(state)?.max(new.unwrap_or(HistoryVisibility::Joined)))
        };
        let state = match (meta.state_before(), backfilled) {
            (Some(state @ RoomState::Full(_)), _) | (Some(state), None) => state,
            (_, Some(entry)) if !entry.state.is_partial() => entry.state,
            // We do not know who else was in the room then.
            (_, Some(entry)) => return Ok(visibility_in(entry.state)? >= HistoryVisibility::Shared),
            // An outlier is in some state or auth chain, which `/state` gives to every member.
            (None, None) if event.state_key().is_some() => return Ok(true),
            (None, None) => return self.may_see_without_state(server, event),
        };
        if state.is_partial() && server != self.status.us && self.is_rejected_for_now(event)? {
            return Ok(false);
        }
        // The state at our join stands in for that of an older message, and may be far newer.
        let is_assumed = state.is_partial()
            && meta.below_join
            && event.state_key().is_none()
            && server != self.status.us;
        let is_doubtful = is_assumed && may_predate_its_setting(self, event, &meta)?;
        let visibility =
            if is_doubtful { HistoryVisibility::Joined } else { visibility_in(state)? };
        let members = state.known_on(self, server)?;
        // It may have other members, but only full state can show that.
        if self.seems_out_by(server, event, state)? {
            return Ok(visibility == HistoryVisibility::WorldReadable
                || visibility == HistoryVisibility::Shared && !self.status.state.is_partial());
        }
        // A partial state may omit the server's members, so our own users' events go to all who were on
        // the list when we signed them.
        let is_presumed_in = state.is_partial()
            && self.status.destinations.contains(server)
            && self.cache.store.transaction_of_event(self.cache.number, event.index)?.is_some()
            && self.follows_entry_of(server, event)?;
        Ok(visibility >= HistoryVisibility::Shared
            || members.joined > 0 && (!is_assumed || self.has_joined_before(server, event)?)
            || members.invited > 0 && !is_assumed && visibility.shows_to(Some(Membership::Invite))
            || is_presumed_in)
    }

    /// Whether we signed our `own` event after `server` last entered the room.
    fn follows_entry_of(&self, server: &ServerName, own: &Event) -> Result<bool> {
        let (store, room) = (self.store(), self.number());
        Ok(match store.room_field::<EventIndex>(room, &entry_index_field(server))? {
            Some(first) => own.index >= first,
            // An older version noted only the time.
            None => {
                store.room_field(room, &entry_time_field(server))? <= Some(own.origin_server_ts())
            }
        })
    }

    fn whole(&self, event: Arc<Event>) -> Result<Disclosed> {
        Ok(Disclosed(self.shown(event)?.event.pdu.clone()))
    }
}

/// Whether one of the server's own users sent the event, or is its target.
fn is_about(server: &ServerName, event: &Pdu) -> bool {
    event.author() == Some(server)
        || event.target().is_some_and(|user| user.server_name() == server)
}
