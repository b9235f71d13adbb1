//! The outbox: the events that we must push, and the servers to which each stretch of it is owed.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{ID_MAX_BYTES, OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{
    AuthEvents, Change, Event, EventHash, EventIndex, Graph, HistoryVisibility, Membership, Prefix,
    RoomState, State,
};
use wade_store::{
    Batch,
    rooms::{AuthResult, OutboxIndex, Span, Verdict},
};

use crate::{
    Destinations, Removal, Result,
    cache::ReadCache,
    engine::{
        Engine,
        heads::room_heads::Author,
        saved::{Part, Saved},
    },
};

/// A server is noted in the ledger if the room has fewer others than this.
const PEERS_IN_LEDGER: usize = 4;

/// The field with the number that the next event had when `server` last entered the room. Partial state
/// may omit its members, so this says which of our own events were signed with it on the list.
pub(crate) fn entry_index_field(server: &ServerName) -> String {
    format!("events before the entry of {server}")
}

/// The field with the last participation in which a witness's list of the room's servers lacked `server`.
pub(crate) fn unlisted_field(server: &ServerName) -> String {
    format!("participation whose witness lacked {server}")
}

pub(crate) struct Outbox {
    extent: Saved<Extent>,
    /// Each server's entry is written when it changes.
    destinations: Destinations,
    /// The last join that we made through another server while in the room, and that server.
    taken: Option<(EventHash, OwnedServerName)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Extent {
    end: OutboxIndex,
    floor: OutboxIndex,
}

impl Outbox {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let destinations = cache.store.destinations(cache.number)?.into_iter().collect();
        Ok(Self { extent: Saved::load(cache, "outbox")?, destinations, taken: None })
    }

    pub(crate) fn end(&self) -> OutboxIndex {
        self.extent.end
    }

    /// Where it ended when the present participation began.
    pub(crate) fn floor(&self) -> OutboxIndex {
        self.extent.floor
    }

    pub(crate) fn destinations(&self) -> &Destinations {
        &self.destinations
    }

    /// Notes that `resident` has taken our `join`, and so need not be pushed it.
    pub(crate) fn note_taken(&mut self, join: EventHash, resident: OwnedServerName) {
        self.taken = Some((join, resident));
    }

    pub(crate) fn begin_participation(&mut self) {
        self.extent.floor = self.extent.end;
    }
}

impl Part for Outbox {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.extent.save(cache, batch);
    }
}

impl Engine {
    /// Follows a change of the members.
    pub(super) fn adjust_destinations(
        &mut self,
        changes: Vec<Change>,
        new: RoomState,
    ) -> Result<()> {
        for of_server in changes.chunk_by(|one, next| one.slot.server() == next.slot.server()) {
            let Some(entry) = of_server[0].new.or(of_server[0].old) else { continue };
            let event = self.buffer.event(entry.event)?;
            // Not `target`: a ban may name no valid user, and still stand here for its whole server.
            let server = event.state_key().and_then(|user| user.split_once(':'));
            let Some(Ok(server)) = server.map(|(_, name)| <&ServerName>::try_from(name)) else {
                continue;
            };
            let is_in = new.known_on(&self.buffer, server)?.joined > 0;
            if is_in && !self.outbox.destinations.contains(server) {
                // A provisional join may be a banned user's, so it earns nothing that a stranger
                // could not have by joining (ruling 11). The end of the resync adds the honest ones.
                if self.join.confirmed_state().is_some() && !self.is_surely_public()? {
                    continue;
                }
                for join in of_server.iter().filter_map(|change| change.new) {
                    self.keep_removals_that_end(join)?;
                }
                // During partial state it may have been here all along, unlisted.
                let is_owed_all = self.join.is_partial() && self.history_is_shared()?;
                let start = if is_owed_all { self.outbox.floor() } else { self.outbox.end() };
                self.entitle(server, Span { start, end: None });
                self.record_entry(server);
            } else if !is_in && !new.is_partial() && self.outbox.destinations.contains(server) {
                self.strike_off(server);
                self.begin_removal(server);
                if self.drop_a_member_unasked(of_server)? {
                    self.removals.make_due(server.to_owned());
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
        let (invite, end) = (self.buffer.event(invite)?, self.buffer.event(end)?);
        if invite.auth.contains(&end.index) {
            return self.repeat_invite(change);
        }
        let (us, enders) = (&*self.identity.server_name, end.sender().server_name());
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
            && !self.outbox.destinations.contains(server)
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
        let Some(invite) = invite.map(|it| self.buffer.event(it.event)).transpose()? else {
            return Ok(());
        };
        let us = &*self.identity.server_name;
        if let Some(server) = invite.target().map(|user| user.server_name())
            && !(is_back && self.buffer.is_uncommitted(&invite))
            && invite.sender().server_name() == us
            && server != us
            && !self.outbox.destinations.contains(server)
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
                let exit = change.new.map(|new| self.buffer.event(new.event)).transpose()?;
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
        if self.takes_list_of(witness)? {
            for server in servers {
                // The witness may be behind us. A server that has truly come back is added at full state.
                if !self.outbox.destinations.contains(server)
                    && Removal::read(self.cache(), server)?.is_none()
                {
                    self.entitle(server, Span { start: self.outbox.floor(), end: None });
                    // It may have joined since our users began to speak.
                    self.record_entry(server);
                }
            }
        }
        Ok(())
    }

    /// See [`crate::Room::doubt_listed_servers`].
    pub(crate) fn doubt_listed_servers(
        &mut self,
        witness: &ServerName,
        servers: &[OwnedServerName],
    ) -> Result<()> {
        if self.takes_list_of(witness)? {
            let (room, participation) = (self.buffer.cache.number, self.log.participation());
            // The resident has our join, and must tell us the state.
            let resident = self.join.resync().map(|it| it.resident.clone());
            for server in servers.iter().filter(|&it| Some(it) != resident.as_ref()) {
                self.buffer.batch.set_room_field(room, &unlisted_field(server), &participation);
            }
        }
        Ok(())
    }

    /// Anybody can be named in a join's `via`, and a listed server may read the room. A member
    /// could as well pass the events on itself.
    fn takes_list_of(&mut self, witness: &ServerName) -> Result<bool> {
        let known = self.state().known_on(&self.buffer, witness)?;
        Ok(self.join.is_partial()
            && self.outbox.destinations.contains(witness)
            && self.announced.acl().allows(witness)
            && (known.entries == 0 || known.joined > 0))
    }

    /// Whether anybody may join, both by the current state and by the last that was confirmed.
    pub(super) fn is_surely_public(&self) -> Result<bool> {
        let confirmed = self.join.confirmed_state().map(|state| self.is_public_in(state));
        Ok(confirmed.transpose()? != Some(false) && self.is_public_in(self.state().known())?)
    }

    /// At the end of a resync: the servers that the resident did not list are owed everything
    /// that our users have sent since the join, or since their own if history is not shared.
    pub(crate) fn complete_destinations(&mut self, at_join: State) -> Result<()> {
        let (now, then) = (self.servers_in(self.current.state())?, self.servers_in(at_join)?);
        let is_shared = self.history_is_shared()?;
        for gone in
            self.outbox.destinations.clone().servers().filter(|server| !now.contains(*server))
        {
            // The resident may have listed a server that was never here.
            if self.state().known_on(&self.buffer, gone)?.entries > 0 {
                self.begin_removal(gone);
            }
        }
        let was_here = |server: &ServerName| is_shared || then.contains(server);
        let others = now.iter().filter(|&server| *server != self.identity.server_name);
        let latecomers =
            others.filter(|it| !was_here(it) && !self.outbox.destinations.contains(it));
        self.add_latecomers(&Vec::from_iter(latecomers))?;
        let mut gone = self.servers_that_entered_since(at_join)?;
        gone.extend(then.iter().cloned());
        gone.retain(|it| {
            !now.contains(it)
                && !self.outbox.destinations.contains(it)
                && *it != self.identity.server_name
        });
        self.grant_stays(&Vec::from_iter(&gone))?;
        for server in &gone {
            let spans = self.outbox.destinations.close(server, self.outbox.extent.end);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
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
        for at in self.outbox.floor().0..self.outbox.end().0 {
            let Some(before) = self.state_before_queued(OutboxIndex(at))?.full() else { continue };
            let before = before.state();
            let changes = state.diff(&self.buffer, before, Prefix::MEMBERS)?;
            for new in changes.iter().filter_map(|change| change.new) {
                if new.membership == Some(Membership::Join) {
                    servers.insert(self.buffer.event(new.event)?.sender().server_name().to_owned());
                }
            }
            state = before;
        }
        Ok(servers)
    }

    fn state_before_queued(&mut self, at: OutboxIndex) -> Result<RoomState> {
        // One that is not in the store has expired, or was queued in this very turn.
        let event = self.cache().outbox(at..OutboxIndex(at.0 + 1))?.pop();
        let meta = event.map(|event| self.buffer.meta(event)).transpose()?;
        Ok(meta.and_then(|meta| meta.state_before()).unwrap_or(self.state()))
    }

    /// Adds `servers` whose joins did not count when they came.
    fn add_latecomers(&mut self, servers: &[&OwnedServerName]) -> Result<()> {
        self.grant_stays(servers)?;
        for server in servers {
            self.entitle(server, Span { start: self.outbox.end(), end: None });
            self.record_entry(server);
        }
        Ok(())
    }

    /// Each of `servers` is owed what we have queued since our join, as far as it was in the room just before each event.
    fn grant_stays(&mut self, servers: &[&OwnedServerName]) -> Result<()> {
        if servers.is_empty() {
            return Ok(());
        }
        for at in self.outbox.floor().0..self.outbox.end().0 {
            let (start, end) = (OutboxIndex(at), OutboxIndex(at + 1));
            let before = self.state_before_queued(start)?;
            for server in servers {
                // Spans are granted in order, as a peer takes them.
                let later = self.outbox.destinations.owed(server, start..self.outbox.end());
                if later.is_none() && before.known_on(&self.buffer, server)?.joined > 0 {
                    self.outbox.destinations.grant(server, Span { start, end: Some(end) });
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
        let before = self.outbox.destinations.clone();
        before.servers().filter(|s| !servers.contains(*s)).for_each(|gone| self.strike_off(gone));
        for new in servers.iter().filter(|server| !before.contains(server)) {
            let start = if was_here(new) { self.outbox.floor() } else { self.outbox.end() };
            self.entitle(new, Span { start, end: None });
            // Those that were here before our first join were here before all that we are sent.
            if self.log.participation() > 1 || !was_here(new) {
                self.record_entry(new);
            }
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
        self.push_out_also_to(self.server_turned_away_by(event)?, event);
        Ok(())
    }

    fn push_out_also_to(&mut self, outsider: Option<&ServerName>, event: &Event) {
        let start = self.outbox.end();
        let end = OutboxIndex(start.0 + 1);
        self.outbox.extent.end = end;
        self.buffer.batch.add_to_outbox(self.buffer.cache.number, start, event.index);
        if let Some(server) = outsider.filter(|it| !self.outbox.destinations.contains(it)) {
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
        for (at, &event) in (self.outbox.end().0..).zip(events) {
            self.buffer.batch.add_to_outbox(self.buffer.cache.number, OutboxIndex(at), event);
            self.outbox.extent.end = OutboxIndex(at + 1);
            let turned_away =
                self.server_turned_away_by(&*self.buffer.event(event)?)?.map(ServerName::to_owned);
            let before = self.buffer.meta(event)?.state_before();
            queued.extend(before.map(|state| (at, (state, turned_away))));
        }
        for (server, &first) in owed {
            for run in queued.get(first..).unwrap_or_default().chunk_by(|a, b| a.1 == b.1) {
                let (start, (state, ref turned_away)) = run[0];
                if turned_away.as_ref() == Some(server)
                    || state.known_on(&self.buffer, server)?.joined > 0
                {
                    let end = Some(OutboxIndex(start + run.len() as u32));
                    self.outbox.destinations.grant(server, Span { start: OutboxIndex(start), end });
                }
            }
            let spans = self.outbox.destinations.close(server, self.outbox.extent.end);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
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
        if self.author(event) == Author::Theirs || auth_result.verdict != Verdict::Accepted {
            return Ok(());
        }
        // The destinations are the present ones, and may have joined after the event.
        let then = self.buffer.meta(event.index)?.state_before().unwrap_or(self.state());
        let then = HistoryVisibility::in_state(&self.buffer, then)?;
        let is_unchanged = [auth_result.before, auth_result.after].contains(&self.state().known());
        if then < HistoryVisibility::Shared && !is_unchanged {
            return Ok(());
        }
        match self.outbox.taken.take_if(|(join, _)| *join == event.hash()) {
            Some((_, resident)) if self.outbox.destinations.contains(&resident) => {
                self.strike_off(&resident);
                self.push_out(event)?;
                self.entitle(&resident, Span { start: self.outbox.end(), end: None });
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
        let cited = AuthEvents::load(&self.buffer, &event.auth)?;
        let previous = event.slot().and_then(|slot| cited.in_slot(slot)?.membership());
        let was_expected = matches!(previous, Some(Membership::Invite | Membership::Knock));
        Ok(was_expected.then(|| target.server_name()))
    }

    /// A peer's list may name a server too long to have a member. PostgreSQL could not index it,
    /// and would refuse the whole room's commit.
    fn entitle(&mut self, server: &ServerName, span: Span) {
        if server != self.identity.server_name && server.as_str().len() <= ID_MAX_BYTES {
            if span.end.is_none() {
                self.removals.end(server);
                if self.outbox.destinations.servers().nth(PEERS_IN_LEDGER - 1).is_none() {
                    self.buffer.batch.note_peer(&self.buffer.cache.id, server);
                }
            }
            let spans = self.outbox.destinations.grant(server, span);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
        }
    }

    fn record_entry(&mut self, server: &ServerName) {
        if self.outbox.destinations.contains(server) {
            let (room, first) = (self.buffer.cache.number, self.buffer.events_end());
            self.buffer.batch.set_room_field(room, &entry_index_field(server), &first);
        }
    }

    fn strike_off(&mut self, server: &ServerName) {
        if self.outbox.destinations.contains(server) {
            let spans = self.outbox.destinations.close(server, self.outbox.extent.end);
            self.buffer.batch.set_destinations(self.buffer.cache.number, server, spans);
        }
    }

    pub(super) fn history_is_shared(&self) -> Result<bool> {
        Ok(HistoryVisibility::in_state(&self.buffer, self.state())? >= HistoryVisibility::Shared)
    }
}
