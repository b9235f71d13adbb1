//! Showing a server that it has been put out of the room.
//!
//! Pushing it the ban is not enough. The ban's own server may not have known that it was in, and a
//! join can lose to an event that does not name it. So whoever counted the server in owes it the heads
//! at which it dropped out. It may have their ancestors, and nothing later: even a redacted event says who spoke.
//! It is for that server to resolve those heads with its own (journal/who-is-in-the-room.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName, events::StateEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Prefix, Slot, State};
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
    restrictions::lets_anybody_join,
};

/// A newcomer whom no member answers turns to the servers that went within so many events.
const LATELY: u64 = 256;
/// A dead server never takes its heads. Beyond this many, a server gets them only by asking.
const MAX_DUE: usize = 4096;
/// With more former members than this, a server is not presumed to know that all have left.
const MAX_MEMBERS: usize = 64;
/// Among how many members former ones are sought. A larger room does not lose all its servers.
const MAX_SEARCHED: usize = 1000;

/// What a server that is no longer in the room may still have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    /// The heads that it is shown in place of the present ones.
    pub heads: Vec<EventIndex>,
    /// Where the log ended then.
    pub log_end: LogIndex,
    /// It is served no event that we stored later.
    pub(crate) events_end: EventIndex,
    /// Where the log ended when it dropped out. Later rows it gets redacted.
    pub(crate) readable_until: LogIndex,
}

impl Removal {
    pub(crate) fn read(cache: &ReadCache, server: &ServerName) -> Result<Option<Self>> {
        let saved = cache.store.room_field::<Self>(cache.number, &Self::field(server))?;
        saved.map(|it| Ok(Self { heads: cache.still_stored(it.heads)?, ..it })).transpose()
    }

    fn field(server: &ServerName) -> String {
        format!("removal of {server}")
    }
}

/// Why a server that is not in the room seems to believe that it is.
enum Sign {
    /// It has pushed us something, or asked about the room.
    Contact,
    /// It has sent this event, after which, by its own state, the sender is joined.
    JoinedOnABranch(EventIndex),
}

pub(crate) struct Removals {
    /// The servers that are yet to be pushed their [`Removal::heads`].
    due: Saved<Arc<BTreeSet<OwnedServerName>>>,
    /// What this commit has brought.
    unsaved: BTreeMap<OwnedServerName, Removal>,
    dropped_out: BTreeSet<OwnedServerName>,
    signs: BTreeMap<OwnedServerName, Sign>,
}

impl Removals {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            due: Saved::load(cache, "removals due")?,
            unsaved: BTreeMap::new(),
            dropped_out: BTreeSet::new(),
            signs: BTreeMap::new(),
        })
    }

    pub(crate) fn due(&self) -> Arc<BTreeSet<OwnedServerName>> {
        self.due.clone()
    }

    /// `server` is back in the room, or has been shown why it is not.
    pub(crate) fn end(&mut self, server: &ServerName) {
        if self.due.contains(server) {
            Arc::make_mut(&mut self.due).remove(server);
        }
    }

    /// `server` is to be shown why it is out, even if the state says that it left by itself.
    pub(crate) fn make_due(&mut self, server: OwnedServerName) {
        if self.due.len() < MAX_DUE && !self.due.contains(&server) {
            Arc::make_mut(&mut self.due).insert(server);
        }
    }
}

impl Part for Removals {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        for (server, removal) in std::mem::take(&mut self.unsaved) {
            batch.set_room_field(cache.number, &Removal::field(&server), &removal);
        }
        self.due.save(cache, batch);
    }
}

impl Engine {
    pub(crate) fn mark_removal_shown(&mut self, server: &ServerName) {
        self.removals.end(server);
    }

    /// `origin` has acted as a member does. If it is out, it may have lost the reason with a disk.
    pub(crate) fn record_contact_from(&mut self, origin: &ServerName) {
        if self.announced.local_members() > 0 && !self.outbox.destinations().contains(origin) {
            self.removals.signs.entry(origin.to_owned()).or_insert(Sign::Contact);
        }
    }

    /// `event` has come as news. Its server may have joined through one that had not heard
    /// of its ban, and then nobody but that one has ever counted it in.
    pub(crate) fn record_news(&mut self, event: &Event) {
        let server = event.sender().server_name();
        let is_joined =
            event.target() != Some(event.sender()) || event.membership() == Some(Membership::Join);
        if is_joined
            && server != self.identity.server_name
            && !self.outbox.destinations().contains(server)
        {
            self.removals.signs.insert(server.to_owned(), Sign::JoinedOnABranch(event.index));
        }
    }

    /// `server` has lost its last member by the present heads.
    pub(super) fn begin_removal(&mut self, server: &ServerName) {
        self.save_removal(server, &self.removal_at_heads(self.log.end()));
        self.removals.dropped_out.insert(server.to_owned());
    }

    /// Decides who is to be shown why it is out, before a commit.
    pub(crate) fn follow_removals(&mut self) -> Result<()> {
        for server in std::mem::take(&mut self.removals.dropped_out) {
            if !self.outbox.destinations().contains(&server)
                && (!has_left_by_itself(&self.buffer, self.current.state(), &server)?
                    || self.has_spoken_beside_its_leave(&server)?)
            {
                self.removals.make_due(server);
            }
        }
        for (server, sign) in std::mem::take(&mut self.removals.signs) {
            if !self.outbox.destinations().contains(&server) {
                self.heed_sign(server, sign)?;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::turn_to_former_members`]. They are shown our heads, and read nothing.
    pub(crate) fn turn_to_former_members(&mut self) -> Result<()> {
        let rows = self.log.end().0 - self.log.start().0;
        let present = self.log.join_boundary().depth + rows;
        let mut servers = BTreeSet::new();
        for entry in self.current.state().entries(&self.buffer, Prefix::MEMBERS).take(MAX_SEARCHED)
        {
            let entry = entry?;
            if matches!(entry.membership, Some(Membership::Leave | Membership::Ban)) {
                let exit = self.buffer.event(entry.event)?;
                let cited = AuthEvents::load(&self.buffer, &exit.auth)?;
                let join = cited.in_slot(entry.slot).filter(|_| exit.depth_after(LATELY) > present);
                let join = join.filter(|it| it.membership() == Some(Membership::Join));
                servers.extend(join.map(|join| join.sender().server_name().to_owned()));
            }
        }
        for server in servers {
            if self.state().full().is_some()
                && server != self.identity.server_name
                && !self.outbox.destinations().contains(&server)
                && self.removal_of(&server)?.is_none()
            {
                self.save_removal(&server, &self.removal_at_heads(LogIndex::MIN));
                self.removals.make_due(server);
            }
        }
        Ok(())
    }

    fn heed_sign(&mut self, server: OwnedServerName, sign: Sign) -> Result<()> {
        let earlier = self.removal_of(&server)?;
        let later = match sign {
            Sign::JoinedOnABranch(event) => self.removal_for_lost_join(event, earlier.as_ref())?,
            Sign::Contact => None,
        };
        if let Some(removal) = &later {
            self.save_removal(&server, removal);
        }
        if earlier.or(later).is_some() {
            self.removals.make_due(server);
        }
        Ok(())
    }

    fn removal_of(&self, server: &ServerName) -> Result<Option<Removal>> {
        match self.removals.unsaved.get(server) {
            Some(removal) => Ok(Some(removal.clone())),
            None => Removal::read(self.cache(), server),
        }
    }

    pub(super) fn removal_at_heads(&self, readable_until: LogIndex) -> Removal {
        let (heads, events_end) = (self.heads.indexes().collect(), self.buffer.events_end());
        Removal { heads, log_end: self.log.end(), events_end, readable_until }
    }

    fn save_removal(&mut self, server: &ServerName, removal: &Removal) {
        self.removals.unsaved.insert(server.to_owned(), removal.clone());
    }

    /// A server that has lost its leave with a disk goes on from before it.
    fn has_spoken_beside_its_leave(&mut self, server: &ServerName) -> Result<bool> {
        let outside = self.outside_tips_of(server)?.into_iter().map(|(tip, it)| (tip, it.after));
        for (head, state) in self.heads.indexes().zip(self.heads.states()).chain(outside) {
            if self.buffer.event(head)?.sender().server_name() == server
                && state.tally(&self.buffer, Prefix::server(server))?.joined > 0
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn is_public_in(&self, state: State) -> Result<bool> {
        is_public_in(&self.buffer, state)
    }
}

pub(crate) fn is_public_in<G: Graph>(graph: &G, state: State) -> Result<bool, G::Error> {
    let rules = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
    Ok(rules.is_some_and(|rules| lets_anybody_join(&rules)))
}

/// Whether `state` has members on `server`, and each of them left of their own accord.
pub(crate) fn has_left_by_itself<G: Graph>(
    graph: &G,
    state: State,
    server: &ServerName,
) -> Result<bool, G::Error> {
    let mut members = 0;
    for entry in state.entries(graph, Prefix::server(server)) {
        let event = graph.event(entry?.event)?;
        members += 1;
        if members > MAX_MEMBERS || event.target() != Some(event.sender()) {
            return Ok(false);
        }
    }
    Ok(members > 0)
}
