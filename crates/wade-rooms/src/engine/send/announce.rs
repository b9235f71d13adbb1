//! What follows from a change of the current state: our users' memberships, and the audience.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{OwnedServerName, ServerName, events::StateEventType};
use wade_graph::{
    AuthEvents, Change, Entry, Event, Graph, HistoryVisibility, Membership, Prefix, RoomState,
    ServerAcl, State,
};
use wade_store::rooms::{AuthResult, OutboxIndex, Span, Verdict};

use crate::Result;
use crate::engine::{Engine, receive::heads::Author};

/// The current ACL, which is asked about every transaction in or out and so is parsed once.
#[derive(Default)]
pub(crate) struct Acl {
    event: Option<Arc<Event>>,
    pub(crate) parsed: Arc<ServerAcl>,
}

impl Engine {
    pub(crate) fn refresh_acl(&mut self) -> Result<()> {
        let event = self.state().event(&self.buffer, StateEventType::RoomServerAcl)?;
        // Not by number: an intact copy may have replaced a stripped one.
        if event.as_ref().map(Arc::as_ptr) != self.acl.event.as_ref().map(Arc::as_ptr) {
            let parsed = event.as_deref().map(|event| ServerAcl::set_by(event));
            self.acl = Acl { event, parsed: parsed.unwrap_or_default().into() };
        }
        Ok(())
    }

    pub(crate) fn announce(&mut self) -> Result<()> {
        let (old, new) = (self.announced, self.state());
        if old == new {
            return Ok(());
        }
        self.announced = new;
        self.local_members = new.known_on(&self.buffer, &self.identity.server_name)?.joined;
        for change in old.known().diff(&self.buffer, new.known(), self.local_prefix())? {
            self.record_membership(change, new)?;
        }
        // A join and the end of a resync replace the audience whole, which costs far less.
        if old.is_partial() == new.is_partial() && old.known() != State::EMPTY {
            let changes = old.known().diff(&self.buffer, new.known(), Prefix::MEMBERS)?;
            let is_joined = |entry: &Entry| entry.membership == Some(Membership::Join);
            let entered =
                changes.iter().filter(|change| !change.old.as_ref().is_some_and(is_joined));
            let joins = entered.filter_map(|change| Some(change.new.filter(is_joined)?.event));
            self.reconsider_soft_failures(&Vec::from_iter(joins))?;
            self.adjust_destinations(changes, new)?;
        }
        Ok(())
    }

    fn record_membership(&mut self, change: Change, state: RoomState) -> Result<()> {
        let was_joined = change.old.is_some_and(|old| old.membership == Some(Membership::Join));
        let is_merely_omitted = change.new.is_none() && state.is_partial() && !was_joined;
        let Some(entry) = change.new.or(change.old).filter(|_| !is_merely_omitted) else {
            return Ok(());
        };
        let event = self.buffer.event(entry.event)?;
        let Some(user) = event.target() else { return Ok(()) };
        let membership = change.new.and_then(|new| new.membership).unwrap_or(Membership::Leave);
        if membership == Membership::Join {
            self.departures.check(user);
        }
        let departure = (was_joined && membership != Membership::Join).then(|| self.mark());
        let (room, id) = (&self.buffer.cache.id, change.new.map(|_| event.id()));
        self.buffer.batch.set_membership(user, room, membership, id, departure);
        Ok(())
    }

    fn adjust_destinations(&mut self, mut changes: Vec<Change>, new: RoomState) -> Result<()> {
        changes.dedup_by_key(|change| change.slot.server());
        for change in changes {
            let Some(entry) = change.new.or(change.old) else { continue };
            let event = self.buffer.event(entry.event)?;
            // Not `target`: a ban may name no valid user, and still stand here for its whole server.
            let server = event.state_key().and_then(|user| user.split_once(':'));
            let Some(Ok(server)) = server.map(|(_, name)| <&ServerName>::try_from(name)) else {
                continue;
            };
            let is_in = new.known_on(&self.buffer, server)?.joined > 0;
            if is_in && !self.destinations.contains(server) {
                // During partial state it may have been here all along, unlisted.
                let start = match &*self.partial {
                    Some(partial) if self.history_is_shared()? => partial.outbox_start,
                    _ => self.progress.outbox_end,
                };
                self.entitle(server, Span { start, end: None });
            } else if !is_in && !new.is_partial() && self.destinations.contains(server) {
                self.strike_off(server);
                self.removals.begin(server, self.progress.log_end);
            }
        }
        Ok(())
    }

    /// At the end of a resync: the servers that the resident did not list are owed everything
    /// that our users have sent since the join.
    pub(crate) fn complete_destinations(
        &mut self,
        at_join: State,
        start: OutboxIndex,
    ) -> Result<()> {
        let (now, then) = (self.servers_in(self.progress.state)?, self.servers_in(at_join)?);
        let (is_shared, end) = (self.history_is_shared()?, self.progress.outbox_end);
        for gone in self.destinations.servers().filter(|server| !now.contains(*server)) {
            // The resident may have listed a server that was never here.
            if self.state().known_on(&self.buffer, gone)?.entries > 0 {
                self.removals.begin(gone, self.progress.log_end);
            }
        }
        self.replace_destinations(now, |server| {
            if is_shared || then.contains(server) { start } else { end }
        });
        Ok(())
    }

    pub(crate) fn replace_destinations(
        &mut self,
        servers: BTreeSet<OwnedServerName>,
        start: impl Fn(&ServerName) -> OutboxIndex,
    ) {
        let before = self.destinations.clone();
        before.servers().filter(|s| !servers.contains(*s)).for_each(|gone| self.strike_off(gone));
        for new in servers.iter().filter(|server| !before.contains(server)) {
            self.entitle(new, Span { start: start(new), end: None });
        }
    }

    pub(crate) fn servers_in(&self, state: State) -> Result<BTreeSet<OwnedServerName>> {
        let mut servers = BTreeSet::new();
        for member in state.a_member_per_server(&self.buffer)? {
            let event = self.buffer.event(member.event)?;
            servers.extend(event.target().map(|user| user.server_name().to_owned()));
        }
        Ok(servers)
    }

    /// Queues an event for everyone who is in the room just before it.
    pub(crate) fn push_out(&mut self, event: &Event) -> Result<()> {
        let start = self.progress.outbox_end;
        let end = OutboxIndex(start.0 + 1);
        self.progress.outbox_end = end;
        self.buffer.batch.add_to_outbox(self.buffer.cache.number, start, event.index);

        // A server whose user's invite or knock we end must hear of it, though it is outside.
        let is_removal = matches!(event.membership(), Some(Membership::Leave | Membership::Ban));
        let target = event.target().filter(|&target| is_removal && target != event.sender());
        if let Some(server) = target.map(|target| target.server_name())
            && !self.destinations.contains(server)
            && self.was_expected(event)?
        {
            self.entitle(server, Span { start, end: Some(end) });
        }
        Ok(())
    }

    /// One of our own events that a peer had to give us was lost with a disk, and so was the record
    /// of who has had it. Everyone gets it again (journal/lost-disks.md). A join that went by way of a
    /// resident looks the same, and does no harm twice.
    pub(crate) fn push_out_if_lost(
        &mut self,
        event: &Event,
        auth_result: AuthResult,
    ) -> Result<()> {
        if self.author(event) == Author::Theirs || auth_result.verdict != Verdict::Accepted {
            return Ok(());
        }
        // The audience is that of now, and may have servers that were not there for the event.
        let then = self.buffer.meta(event.index)?.state_before().unwrap_or(self.state());
        let then = HistoryVisibility::in_state(&self.buffer, then)?;
        let is_unchanged = [auth_result.before, auth_result.after].contains(&self.state().known());
        if then >= HistoryVisibility::Shared || is_unchanged {
            self.push_out(event)?;
        }
        Ok(())
    }

    fn was_expected(&self, removal: &Event) -> Result<bool> {
        let cited = AuthEvents::load(&self.buffer, &removal.auth)?;
        let previous = removal.slot().and_then(|slot| cited.in_slot(slot)?.membership());
        Ok(matches!(previous, Some(Membership::Invite | Membership::Knock)))
    }

    fn entitle(&mut self, server: &ServerName, span: Span) {
        if server != self.identity.server_name {
            if span.end.is_none() {
                self.removals.end(server);
            }
            let spans = self.destinations.grant(server, span);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
        }
    }

    fn strike_off(&mut self, server: &ServerName) {
        if self.destinations.contains(server) {
            let spans = self.destinations.close(server, self.progress.outbox_end);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
        }
    }

    fn history_is_shared(&self) -> Result<bool> {
        Ok(HistoryVisibility::in_state(&self.buffer, self.state())? >= HistoryVisibility::Shared)
    }
}
