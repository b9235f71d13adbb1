//! The one way out: what of a room another server may have.
//!
//! Every event that leaves for a peer is a [`Disclosed`], and only this module makes one, as far as
//! [`View::share`] allows. The crates that talk to peers are forbidden, by a lint, to take the JSON of a
//! stored event in any other way.
//!
//! During partial state a provisional ACL may be a banned user's forgery. So the ACL must then allow a
//! server both as it seems to be and as it was last confirmed.

use std::{collections::HashSet, mem, ops::Deref, sync::Arc};

use ruma::{EventId, OwnedServerName, ServerName, UserId, events::StateEventType};
use serde_json::value::RawValue;
use wade_graph::{
    Event, EventHash, EventIndex, Graph, Membership, Pdu, RoomState, ServerAcl, Slot,
};

use super::readers::{Basis, Share, is_about};
use crate::{Destinations, Error, Removal, Result, View, gate::ServerHolds};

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
    /// The state has it in, and an attested change may have put it out. It gets nothing of the present.
    Restricted,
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
    /// `None` if the witnesses may correct it before it is used.
    basis: Option<Basis>,
    is_for_every_member: bool,
    /// These servers do not count as members for that.
    holds: ServerHolds,
}

impl Outgoing {
    pub fn event(&self) -> &Pdu {
        &self.copy
    }

    /// Decides the usual case without reading the disk. For any other, ask [`View::news_for`].
    pub fn for_member(
        &self,
        members: &Destinations,
        acl: &ServerAcl,
        server: &ServerName,
    ) -> Option<Disclosed> {
        let is_member =
            members.contains(server) && acl.allows(server) && self.holds.since(server).is_none();
        (self.is_for_every_member && is_member).then(|| self.copy.clone())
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
            Some(_) => visit(self.copy(&*self.view.for_servers(shown)?)?),
            None => Ok(()),
        })
    }

    fn copy(&self, event: &Event) -> Result<Disclosed> {
        let (Some((server, removal)), view) = (&self.removed, &self.view) else {
            return Ok(Disclosed(event.pdu.clone()));
        };
        // The state before an old event is not always old: our present one may have stood in.
        if !removal.covers(event.index) {
            return Err(Error::invalid("that state has events from after the server's removal"));
        }
        let basis = view.basis(event)?;
        let may_read = is_about(server, event)
            || view.is_from_before(removal, server, event, &basis)?
            || view.was_public_before(&basis)?;
        Ok(Disclosed(if may_read { event.pdu.clone() } else { event.redacted(view.version()) }))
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

impl View {
    pub fn access(&self, server: &ServerName) -> Result<Access> {
        let standing = self.standing(server)?;
        let is_denied = !matches!(standing, Access::Outsider) && !self.acl_allows(server)?;
        Ok(match standing {
            _ if is_denied => Access::Denied,
            // One whose removal is only pending needs our earlier states and history to settle that.
            Access::Member
                if self.status.attested.closes_anything() && self.restricts_server(server)? =>
            {
                Access::Restricted
            }
            standing => standing,
        })
    }

    /// Whether `server` is in the room and allowed by its ACL.
    pub fn is_open_to(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.destinations.contains(server) && self.acl_allows(server)?)
    }

    /// The event as `server` may have it. What it may not read it gets redacted, so that its graph
    /// has no hole.
    pub fn copy_for(&self, server: &ServerName, event: Arc<Event>) -> Result<Option<Disclosed>> {
        Ok(match self.share(server, &event, &self.basis(&event)?)? {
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
        (self.share(server, &event, &self.basis(&event)?)? == Share::All)
            .then(|| self.whole(event))
            .transpose()
    }

    /// [`Self::copy_for`] by ID, which also finds an event that waits for its auth events.
    pub fn find_copy_for(&self, server: &ServerName, id: &EventId) -> Result<Option<Disclosed>> {
        if let Some(event) = self.find(id)? {
            return self.copy_for(server, event);
        }
        let store = &self.cache.store;
        let pending = EventHash::of(id).map(|hash| store.pending_event(self.cache.number, hash));
        let Some(record) = pending.transpose()?.flatten() else {
            // It may have been stored since the first look.
            return self.find(id)?.map_or(Ok(None), |event| self.copy_for(server, event));
        };
        Ok(match self.share_unstored(server, &record.event)? {
            Share::Nothing | Share::Undecided => None,
            Share::Redacted => Some(Disclosed(record.event.redacted(self.version()))),
            Share::All => Some(Disclosed(record.event.into_pdu())),
        })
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
        let (basis, copy) = (self.basis(&event)?, self.whole(event.clone())?);
        let is_for_every_member = self.is_for_every_member(&event, &basis)?;
        let basis = (!self.status.may_give_more()).then_some(basis);
        let holds = self.status.server_holds.clone();
        Ok(Outgoing { event, copy, basis, is_for_every_member, holds })
    }

    fn basis_of_news(&self, news: &Outgoing) -> Result<Basis> {
        news.basis.map_or_else(|| self.basis(&news.event), Ok)
    }

    /// A new event, if `server` may read it. A member may read every change of state, as it could
    /// through `/state`, and a server may read whatever is done to its own users.
    pub fn news_for(&self, server: &ServerName, news: &Outgoing) -> Result<Option<Disclosed>> {
        if let Some(copy) = news.for_member(&self.status.destinations, &self.status.acl, server) {
            return Ok(Some(copy));
        }
        let may_read = self.may_read_news(server, &news.event, &self.basis_of_news(news)?)?;
        Ok(may_read.then(|| news.copy.clone()))
    }

    /// [`Self::news_for`] for thousands of `servers`. It keeps those that may read it, if there are any.
    pub fn news_for_all(
        &self,
        servers: &mut HashSet<OwnedServerName>,
        news: &Outgoing,
    ) -> Result<Option<Disclosed>> {
        let (status, basis) = (&self.status, self.basis_of_news(news)?);
        for server in mem::take(servers) {
            if news.for_member(&status.destinations, &status.acl, &server).is_some()
                || self.may_read_news(&server, &news.event, &basis)?
            {
                servers.insert(server);
            }
        }
        Ok((!servers.is_empty()).then(|| news.copy.clone()))
    }

    fn may_read_news(&self, server: &ServerName, event: &Event, basis: &Basis) -> Result<bool> {
        Ok(match self.share(server, event, basis)? {
            Share::All => true,
            Share::Redacted if event.state_key().is_some() => self.is_open_to(server)?,
            _ => is_about(server, event) && self.acl_allowed(server, basis)?,
        })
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
            Some(removal)
                if !self.is_from_before(
                    &removal,
                    server,
                    &news.event,
                    &self.basis_of_news(news)?,
                )? =>
            {
                Ok(None)
            }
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
            Access::Member => match (self.status.server_holds.since(server), at) {
                (Some(_), None) => return Ok(None),
                (Some(since), Some(at)) if since <= at => return Err(Error::Restricted),
                _ => None,
            },
            Access::Restricted => match at.map(|event| self.event(event)).transpose()? {
                Some(at)
                    if self.share(server, &at, &self.basis(&at)?)? == Share::All
                        && !self.is_closed_by_attested(server, &at, &self.basis(&at)?)? =>
                {
                    None
                }
                _ => return Err(Error::Restricted),
            },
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

    /// For a copy that leaves only under a key, which is given to no server without the right of
    /// [`Self::state_access_by_join`].
    pub fn state_access_under_seal(&self) -> StateAccess {
        StateAccess { view: self.clone(), removed: None }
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

    /// Whether `server` must ask for `event` again since we [may yet give more](crate::Status::may_give_more),
    /// hold its removal, or are yet to fetch an absence.
    pub fn is_withheld_for_now(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let may_give_more = self.status.may_give_more() || self.status.holds_server(server);
        if !may_give_more && self.status.log_end.participation() == 1 {
            return Ok(false);
        }
        let basis = self.basis(event)?;
        Ok((may_give_more || self.is_behind_an_absence(server, event, &basis)?)
            && self.share(server, event, &basis)? == Share::Undecided)
    }

    pub(super) fn is_sealed_against(&self, server: &ServerName, event: &Event) -> bool {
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

    /// [`Self::access`], whatever the ACL and the gate say.
    pub(super) fn standing(&self, server: &ServerName) -> Result<Access> {
        if self.status.destinations.contains(server) {
            return Ok(Access::Member);
        }
        Ok(Removal::read(&self.cache, server)?.map_or(Access::Outsider, Access::Removed))
    }

    pub fn acl_allows(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.acl.allows(server)
            && self.displaced_acl()?.is_none_or(|it| ServerAcl::set_by(&it).allows(server)))
    }

    pub(super) fn acl_allows_in(&self, state: RoomState, server: &ServerName) -> Result<bool> {
        Ok(ServerAcl::in_state(self, state)?.allows(server)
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
        Ok(confirmed
            .filter(|confirmed| Some(confirmed.index) != current && !confirmed.lacks_content()))
    }

    fn whole(&self, event: Arc<Event>) -> Result<Disclosed> {
        Ok(Disclosed(self.for_servers(self.shown(event)?)?.pdu.clone()))
    }
}
