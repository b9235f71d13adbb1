//! Putting events into the outbox, and deciding to which servers they are owed.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{ID_MAX_BYTES, OwnedServerName, ServerName};
use wade_graph::{
    AuthEvents, Change, Event, EventIndex, Graph, HistoryVisibility, Membership, Prefix, RoomState,
    State,
};
use wade_store::rooms::{AuthResult, OutboxIndex, Span, Verdict};

use super::Dispatch;
use crate::{
    Removal, Result,
    engine::base::Author,
    room_fields::{entry_index_field, unlisted_field},
};

/// A server is noted in the ledger if the room has fewer others than this.
const PEERS_IN_LEDGER: usize = 4;

impl Dispatch<'_> {
    /// Follows a change of the members.
    pub(crate) fn adjust_destinations(
        &mut self,
        changes: Vec<Change>,
        new: RoomState,
    ) -> Result<()> {
        for of_server in changes.chunk_by(|one, next| one.slot.server() == next.slot.server()) {
            let Some(entry) = of_server[0].new.or(of_server[0].old) else { continue };
            let event = self.base.buffer.event(entry.event)?;
            // Not `target`: a ban may name no valid user, and still stand here for its whole server.
            let server = event.state_key().and_then(|user| user.split_once(':'));
            let Some(Ok(server)) = server.map(|(_, name)| <&ServerName>::try_from(name)) else {
                continue;
            };
            let is_in = new.known_on(&self.base.buffer, server)?.joined > 0;
            if is_in && !self.audience.outbox.destinations.contains(server) {
                // A provisional join may be a banned user's, so it earns nothing that a stranger
                // could not have by joining (ruling 11). The end of the resync adds the honest ones.
                if self.base.join.confirmed_state().is_some() && !self.is_surely_public()? {
                    continue;
                }
                for join in of_server.iter().filter_map(|change| change.new) {
                    self.base.keep_removals_that_end(join)?;
                }
                // During partial state it may have been here all along, unlisted.
                let is_owed_all = self.base.join.is_partial() && self.history_is_shared()?;
                let start = if is_owed_all {
                    self.audience.outbox.floor()
                } else {
                    self.audience.outbox.end()
                };
                self.entitle(server, Span { start, end: None });
                self.record_entry(server);
            } else if !is_in
                && !new.is_partial()
                && self.audience.outbox.destinations.contains(server)
            {
                self.strike_off(server);
                self.begin_removal(server);
                if self.drop_a_member_unasked(of_server)? {
                    self.own.removals.make_due(server.to_owned());
                }
            }
        }
        changes.iter().try_for_each(|change| self.tell_invitee(change))
    }

    /// An invitee's server that is outside the room believes only the inviter's that the invite has ended, or is back.
    fn tell_invitee(&mut self, change: &Change) -> Result<()> {
        use Membership::{Ban, Invite, Leave};
        let Some((old, new)) = change.old.zip(change.new) else {
            return self.repeat_invite(change);
        };
        let (invite, end) = match old.membership.zip(new.membership) {
            Some((Invite, Leave | Ban)) => (old.event, new.event),
            Some((Leave | Ban, Invite)) => (new.event, old.event),
            _ => return self.repeat_invite(change),
        };
        let (invite, end) = (self.base.buffer.event(invite)?, self.base.buffer.event(end)?);
        if invite.auth.contains(&end.index) {
            return self.repeat_invite(change);
        }
        let (us, enders) = (&*self.base.identity.server_name, end.sender().server_name());
        let news = if new.event == invite.index {
            // Its end has lost in a resolution.
            Some(&invite)
        } else {
            // One of ours that follows the invite is on its way there already.
            (enders != us || !end.auth.contains(&invite.index)).then_some(&end)
        };
        if let Some((news, server)) = news.zip(invite.target().map(|user| user.server_name()))
            && invite.sender().server_name() == us
            && ![us, enders].contains(&server)
            && !self.audience.outbox.destinations.contains(server)
        {
            self.push_out_also_to(Some(server), news);
        }
        Ok(())
    }

    /// No event ends an invite that loses to its sender's ban or demotion, or brings it back. So we push the
    /// invite itself, which has the invitee's server ask whether it stands.
    fn repeat_invite(&mut self, change: &Change) -> Result<()> {
        use Membership::{Invite, Join};
        let (invite, is_back) = match [change.old, change.new].map(|it| it?.membership) {
            [Some(Invite | Join), Some(Invite | Join)] => return Ok(()),
            [Some(Invite), _] => (change.old, false),
            [_, Some(Invite)] => (change.new, true),
            _ => return Ok(()),
        };
        let Some(invite) = invite.map(|it| self.base.buffer.event(it.event)).transpose()? else {
            return Ok(());
        };
        let us = &*self.base.identity.server_name;
        if let Some(server) = invite.target().map(|user| user.server_name())
            && !(is_back && self.base.buffer.is_uncommitted(&invite))
            && invite.sender().server_name() == us
            && server != us
            && !self.audience.outbox.destinations.contains(server)
        {
            self.push_out_also_to(Some(server), &invite);
        }
        Ok(())
    }

    /// Whether `changes` end a join by anything but a leave that follows it. Resolution can drop the
    /// join, or bring back an older leave, and the user's server knows of neither.
    fn drop_a_member_unasked(&self, changes: &[Change]) -> Result<bool> {
        for change in changes {
            if let Some(join) = change.old.filter(|old| old.membership == Some(Membership::Join)) {
                let exit = change.new.map(|new| self.base.buffer.event(new.event)).transpose()?;
                if exit.is_none_or(|exit| !exit.auth.contains(&join.event)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// See [`crate::Room::add_listed_servers`]. They are owed what those on the resident's list are.
    pub(crate) fn add_listed_servers(
        &mut self,
        witness: &ServerName,
        servers: &[OwnedServerName],
    ) -> Result<()> {
        if self.base.join.is_partial() && self.takes_list_of(witness)? {
            let is_public = self.base.is_public_in(self.present.current.state())?;
            for server in servers {
                // The witness may be behind us. A server that has truly come back is added at full state.
                if !self.audience.outbox.destinations.contains(server)
                    && Removal::read(self.base.cache(), server)?.is_none()
                    && (is_public || self.base.join.is_seconded(server, witness))
                {
                    self.entitle(server, Span { start: self.audience.outbox.floor(), end: None });
                    // It may have joined since our users began to speak.
                    self.record_entry(server);
                }
            }
        }
        Ok(())
    }

    /// See [`crate::Room::set_awaits_second_list`].
    pub(crate) fn set_awaits_second_list(&mut self, awaits: bool) {
        self.base.join.awaits_second_list = awaits;
    }

    /// See [`crate::Room::doubt_listed_servers`].
    pub(crate) fn doubt_listed_servers(
        &mut self,
        witness: &ServerName,
        servers: &[OwnedServerName],
    ) -> Result<()> {
        let is_unwitnessed = self.base.join.is_partial() || self.base.supplied.awaits_witnesses();
        if is_unwitnessed && self.takes_list_of(witness)? {
            let (room, participation) =
                (self.base.buffer.cache.number, self.base.log.participation());
            // The resident has our join, and must tell us the state.
            let via = self.base.join.via();
            for server in servers.iter().filter(|&it| Some(it) != via.first()) {
                self.base.buffer.batch.set_room_field(
                    room,
                    &unlisted_field(server),
                    &participation,
                );
            }
        }
        Ok(())
    }

    /// Anybody can be named in a join's `via`, and a listed server may read the room. A member
    /// could as well pass the events on itself.
    fn takes_list_of(&mut self, witness: &ServerName) -> Result<bool> {
        let known = self.base.state(self.present).known_on(&self.base.buffer, witness)?;
        Ok(self.audience.outbox.destinations.contains(witness)
            && self.audience.announced.acl().allows(witness)
            && (known.entries == 0 || known.joined > 0))
    }

    /// Whether anybody may join, both by the current state and by the last that was confirmed.
    pub(crate) fn is_surely_public(&self) -> Result<bool> {
        let confirmed = self.base.join.confirmed_state().map(|state| self.base.is_public_in(state));
        Ok(confirmed.transpose()? != Some(false)
            && self.base.is_public_in(self.base.state(self.present).known())?)
    }

    /// At the end of a resync: the servers that the resident did not list are owed everything
    /// that our users have sent since the join, or since their own if history is not shared.
    pub(crate) fn complete_destinations(&mut self, at_join: State) -> Result<()> {
        let (now, then) =
            (self.servers_in(self.present.current.state())?, self.servers_in(at_join)?);
        let is_shared = self.history_is_shared()?;
        for gone in self
            .audience
            .outbox
            .destinations
            .clone()
            .servers()
            .filter(|server| !now.contains(*server))
        {
            // The resident may have listed a server that was never here.
            if self.base.state(self.present).known_on(&self.base.buffer, gone)?.entries > 0 {
                self.begin_removal(gone);
            }
        }
        let was_here = |server: &ServerName| is_shared || then.contains(server);
        let others = now.iter().filter(|&server| *server != self.base.identity.server_name);
        let latecomers =
            others.filter(|it| !was_here(it) && !self.audience.outbox.destinations.contains(it));
        self.add_latecomers(&Vec::from_iter(latecomers))?;
        let mut gone = self.servers_that_entered_since(at_join)?;
        gone.extend(then.iter().cloned());
        gone.retain(|it| {
            !now.contains(it)
                && !self.audience.outbox.destinations.contains(it)
                && *it != self.base.identity.server_name
        });
        self.grant_stays(&Vec::from_iter(&gone))?;
        for server in &gone {
            let spans =
                self.audience.outbox.destinations.close(server, self.audience.outbox.extent.end);
            self.base.buffer.batch.set_destinations(self.base.buffer.cache.number, server, spans);
        }
        self.replace_destinations(now, was_here);
        Ok(())
    }

    /// The servers that had a join which is not in `state`, before any event that we have queued since our own.
    fn servers_that_entered_since(
        &mut self,
        mut state: State,
    ) -> Result<BTreeSet<OwnedServerName>> {
        let mut servers = BTreeSet::new();
        for at in self.audience.outbox.floor().0..self.audience.outbox.end().0 {
            let Some(before) = self.state_before_queued(OutboxIndex(at))?.full() else { continue };
            let before = before.state();
            let changes = state.diff(&self.base.buffer, before, Prefix::MEMBERS)?;
            for new in changes.iter().filter_map(|change| change.new) {
                if new.membership == Some(Membership::Join) {
                    servers.insert(
                        self.base.buffer.event(new.event)?.sender().server_name().to_owned(),
                    );
                }
            }
            state = before;
        }
        Ok(servers)
    }

    fn state_before_queued(&mut self, at: OutboxIndex) -> Result<RoomState> {
        // One that is not in the store has expired, or was queued in this very turn.
        let event = self.base.cache().outbox(at..OutboxIndex(at.0 + 1))?.pop();
        let meta = event.map(|event| self.base.buffer.meta(event)).transpose()?;
        Ok(meta.and_then(|meta| meta.state_before()).unwrap_or(self.base.state(self.present)))
    }

    /// Adds `servers` whose joins did not count when they came.
    fn add_latecomers(&mut self, servers: &[&OwnedServerName]) -> Result<()> {
        self.grant_stays(servers)?;
        for server in servers {
            self.entitle(server, Span { start: self.audience.outbox.end(), end: None });
            self.record_entry(server);
        }
        Ok(())
    }

    /// Each of `servers` is owed what we have queued since our join, as far as it was in the room just before each event.
    fn grant_stays(&mut self, servers: &[&OwnedServerName]) -> Result<()> {
        if servers.is_empty() {
            return Ok(());
        }
        for at in self.audience.outbox.floor().0..self.audience.outbox.end().0 {
            let (start, end) = (OutboxIndex(at), OutboxIndex(at + 1));
            let before = self.state_before_queued(start)?;
            for server in servers {
                // Spans are granted in order, as a peer takes them.
                let later = self
                    .audience
                    .outbox
                    .destinations
                    .owed(server, start..self.audience.outbox.end());
                if later.is_none() && before.known_on(&self.base.buffer, server)?.joined > 0 {
                    self.audience.outbox.destinations.grant(server, Span { start, end: Some(end) });
                }
            }
        }
        Ok(())
    }

    /// A new server is owed what we send from now on, or all since our join if it `was_here` then.
    pub(crate) fn replace_destinations(
        &mut self,
        servers: BTreeSet<OwnedServerName>,
        was_here: impl Fn(&ServerName) -> bool,
    ) {
        let before = self.audience.outbox.destinations.clone();
        before.servers().filter(|s| !servers.contains(*s)).for_each(|gone| self.strike_off(gone));
        for new in servers.iter().filter(|server| !before.contains(server)) {
            let start = if was_here(new) {
                self.audience.outbox.floor()
            } else {
                self.audience.outbox.end()
            };
            self.entitle(new, Span { start, end: None });
            // Those that were here before our first join were here before all that we are sent.
            if self.base.log.participation() > 1 || !was_here(new) {
                self.record_entry(new);
            }
        }
    }

    pub(crate) fn servers_in(&self, state: State) -> Result<BTreeSet<OwnedServerName>> {
        let mut servers = BTreeSet::new();
        for member in state.a_member_per_server(&self.base.buffer)? {
            let event = self.base.buffer.event(member.event)?;
            servers.extend(event.target().map(|user| user.server_name().to_owned()));
        }
        Ok(servers)
    }

    /// Queues an event for everyone who is in the room just before it.
    pub(crate) fn push_out(&mut self, event: &Event) -> Result<()> {
        self.push_out_also_to(self.server_turned_away_by(event)?, event);
        Ok(())
    }

    fn push_out_also_to(&mut self, outsider: Option<&ServerName>, event: &Event) {
        let start = self.audience.outbox.end();
        let end = OutboxIndex(start.0 + 1);
        self.audience.outbox.extent.end = end;
        self.base.buffer.batch.add_to_outbox(self.base.buffer.cache.number, start, event.index);
        if let Some(server) = outsider.filter(|it| !self.audience.outbox.destinations.contains(it))
        {
            self.entitle(server, Span { start, end: Some(end) });
        }
    }

    /// Queues the `events` that an imported room had not delivered. Each server in `owed` is entitled
    /// to them from its index on, as far as it was in the room just before each, or is turned away by it.
    pub(crate) fn push_out_backlog(
        &mut self,
        events: &[EventIndex],
        owed: &BTreeMap<OwnedServerName, usize>,
    ) -> Result<()> {
        let mut queued = Vec::new();
        for (at, &event) in (self.audience.outbox.end().0..).zip(events) {
            self.base.buffer.batch.add_to_outbox(
                self.base.buffer.cache.number,
                OutboxIndex(at),
                event,
            );
            self.audience.outbox.extent.end = OutboxIndex(at + 1);
            let turned_away = self
                .server_turned_away_by(&*self.base.buffer.event(event)?)?
                .map(ServerName::to_owned);
            let before = self.base.buffer.meta(event)?.state_before();
            queued.extend(before.map(|state| (at, (state, turned_away))));
        }
        for (server, &first) in owed {
            for run in queued.get(first..).unwrap_or_default().chunk_by(|a, b| a.1 == b.1) {
                let (start, (state, ref turned_away)) = run[0];
                if turned_away.as_ref() == Some(server)
                    || state.known_on(&self.base.buffer, server)?.joined > 0
                {
                    let end = Some(OutboxIndex(start + run.len() as u32));
                    self.audience
                        .outbox
                        .destinations
                        .grant(server, Span { start: OutboxIndex(start), end });
                }
            }
            let spans =
                self.audience.outbox.destinations.close(server, self.audience.outbox.extent.end);
            self.base.buffer.batch.set_destinations(self.base.buffer.cache.number, server, spans);
        }
        Ok(())
    }

    /// One of our own events that a peer had to give us was lost with a disk, and so was the record
    /// of who has had it. Everyone gets it again (journal/lost-disks.md). A join that went by way of a
    /// resident looks the same, and goes to everyone else, in case the resident fails to pass it on.
    pub(crate) fn push_out_if_lost(
        &mut self,
        event: &Event,
        auth_result: AuthResult,
    ) -> Result<()> {
        if self.base.author(event) == Author::Theirs || auth_result.verdict != Verdict::Accepted {
            return Ok(());
        }
        // The destinations are the present ones, and may have joined after the event.
        let then = self
            .base
            .buffer
            .meta(event.index)?
            .state_before()
            .unwrap_or(self.base.state(self.present));
        let then = HistoryVisibility::in_state(&self.base.buffer, then)?;
        let is_unchanged = [auth_result.before, auth_result.after]
            .contains(&self.base.state(self.present).known());
        if then < HistoryVisibility::Shared && !is_unchanged {
            return Ok(());
        }
        match self.audience.outbox.taken.take_if(|(join, _)| *join == event.hash()) {
            Some((_, resident)) if self.audience.outbox.destinations.contains(&resident) => {
                self.strike_off(&resident);
                self.push_out(event)?;
                self.entitle(&resident, Span { start: self.audience.outbox.end(), end: None });
                Ok(())
            }
            _ => self.push_out(event),
        }
    }

    /// The server whose user's invite or knock `event` ends. It must hear of that, though it is outside.
    fn server_turned_away_by<'a>(&self, event: &'a Event) -> Result<Option<&'a ServerName>> {
        let is_removal = matches!(event.membership(), Some(Membership::Leave | Membership::Ban));
        let Some(target) = event.target().filter(|&it| is_removal && it != event.sender()) else {
            return Ok(None);
        };
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let previous = event.slot().and_then(|slot| cited.in_slot(slot)?.membership());
        let was_expected = matches!(previous, Some(Membership::Invite | Membership::Knock));
        Ok(was_expected.then(|| target.server_name()))
    }

    /// A peer's list may name a server too long to have a member. PostgreSQL could not index it,
    /// and would refuse the whole room's commit.
    pub(super) fn entitle(&mut self, server: &ServerName, span: Span) {
        if server != self.base.identity.server_name && server.as_str().len() <= ID_MAX_BYTES {
            if span.end.is_none() {
                self.own.removals.end(server);
                if self.audience.outbox.destinations.servers().nth(PEERS_IN_LEDGER - 1).is_none() {
                    self.base.buffer.batch.note_peer(&self.base.buffer.cache.id, server);
                }
            }
            let spans = self.audience.outbox.destinations.grant(server, span);
            self.base.buffer.batch.set_destinations(self.base.buffer.cache.number, server, spans);
        }
    }

    fn record_entry(&mut self, server: &ServerName) {
        if self.audience.outbox.destinations.contains(server) {
            let (room, first) = (self.base.buffer.cache.number, self.base.buffer.events_end());
            self.base.buffer.batch.set_room_field(room, &entry_index_field(server), &first);
        }
    }

    fn strike_off(&mut self, server: &ServerName) {
        if self.audience.outbox.destinations.contains(server) {
            let spans =
                self.audience.outbox.destinations.close(server, self.audience.outbox.extent.end);
            self.base.buffer.batch.set_destinations(self.base.buffer.cache.number, server, spans);
        }
    }

    pub(crate) fn history_is_shared(&self) -> Result<bool> {
        Ok(HistoryVisibility::in_state(&self.base.buffer, self.base.state(self.present))?
            >= HistoryVisibility::Shared)
    }
}
