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

use ruma::{OwnedServerName, ServerName};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Prefix};
use wade_store::{Batch, rooms::LogIndex};

use super::Dispatch;
use crate::{
    Removal, Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
    removal::has_left_by_itself,
};

/// A newcomer whom no member answers turns to the servers that went within so many events.
const LATELY: u64 = 256;
/// A dead server never takes its heads. Beyond this many, a server gets them only by asking.
const MAX_DUE: usize = 4096;
/// Among how many members former ones are sought. A larger room does not lose all its servers.
const MAX_SEARCHED: usize = 1000;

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

impl_part!(Removals { parts: [due], rest: [unsaved, dropped_out, signs], then: save_each });

impl Removals {
    fn save_each(&mut self, cache: &ReadCache, batch: &mut Batch) {
        for (server, removal) in std::mem::take(&mut self.unsaved) {
            batch.set_room_field(cache.number, &Removal::field(&server), &removal);
        }
    }
}

impl Dispatch<'_> {
    pub(crate) fn mark_removal_shown(&mut self, server: &ServerName) {
        self.own.removals.end(server);
    }

    /// `origin` has acted as a member does. If it is out, it may have lost the reason with a disk.
    pub(crate) fn record_contact_from(&mut self, origin: &ServerName) {
        if self.audience.announced.local_members() > 0
            && !self.audience.outbox.destinations().contains(origin)
        {
            self.own.removals.signs.entry(origin.to_owned()).or_insert(Sign::Contact);
        }
    }

    /// `event` has come as news. Its server may have joined through one that had not heard
    /// of its ban, and then nobody but that one has ever counted it in.
    pub(crate) fn record_news(&mut self, event: &Event) {
        let server = event.sender().server_name();
        let is_joined =
            event.target() != Some(event.sender()) || event.membership() == Some(Membership::Join);
        if is_joined
            && server != self.base.identity.server_name
            && !self.audience.outbox.destinations().contains(server)
        {
            self.own.removals.signs.insert(server.to_owned(), Sign::JoinedOnABranch(event.index));
        }
    }

    /// `server` has lost its last member by the present heads.
    pub(super) fn begin_removal(&mut self, server: &ServerName) {
        self.save_removal(server, &self.removal_at_heads(self.base.log.end()));
        self.own.removals.dropped_out.insert(server.to_owned());
    }

    /// Decides who is to be shown why it is out, before a commit.
    pub(crate) fn follow_removals(&mut self) -> Result<()> {
        for server in std::mem::take(&mut self.own.removals.dropped_out) {
            if !self.audience.outbox.destinations().contains(&server)
                && (!has_left_by_itself(&self.base.buffer, self.present.current.state(), &server)?
                    || self.has_spoken_beside_its_leave(&server)?)
            {
                self.own.removals.make_due(server);
            }
        }
        for (server, sign) in std::mem::take(&mut self.own.removals.signs) {
            if !self.audience.outbox.destinations().contains(&server) {
                self.heed_sign(server, sign)?;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::turn_to_former_members`]. They are shown our heads, and read nothing.
    pub(crate) fn turn_to_former_members(&mut self) -> Result<()> {
        let rows = self.base.log.end().0 - self.base.log.start().0;
        let present = self.base.log.join_boundary().depth + rows;
        let mut servers = BTreeSet::new();
        for entry in self
            .present
            .current
            .state()
            .entries(&self.base.buffer, Prefix::MEMBERS)
            .take(MAX_SEARCHED)
        {
            let entry = entry?;
            if matches!(entry.membership, Some(Membership::Leave | Membership::Ban)) {
                let exit = self.base.buffer.event(entry.event)?;
                let cited = AuthEvents::load(&self.base.buffer, &exit.auth)?;
                let join = cited.in_slot(entry.slot).filter(|_| exit.depth_after(LATELY) > present);
                let join = join.filter(|it| it.membership() == Some(Membership::Join));
                servers.extend(join.map(|join| join.sender().server_name().to_owned()));
            }
        }
        for server in servers {
            if self.base.state(self.present).full().is_some()
                && server != self.base.identity.server_name
                && !self.audience.outbox.destinations().contains(&server)
                && self.removal_of(&server)?.is_none()
            {
                self.save_removal(&server, &self.removal_at_heads(LogIndex::MIN));
                self.own.removals.make_due(server);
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
            self.own.removals.make_due(server);
        }
        Ok(())
    }

    fn removal_of(&self, server: &ServerName) -> Result<Option<Removal>> {
        match self.own.removals.unsaved.get(server) {
            Some(removal) => Ok(Some(removal.clone())),
            None => Removal::read(self.base.cache(), server),
        }
    }

    pub(super) fn removal_at_heads(&self, readable_until: LogIndex) -> Removal {
        let (heads, events_end) =
            (self.present.heads.indexes().collect(), self.base.buffer.events_end());
        Removal { heads, log_end: self.base.log.end(), events_end, readable_until }
    }

    fn save_removal(&mut self, server: &ServerName, removal: &Removal) {
        self.own.removals.unsaved.insert(server.to_owned(), removal.clone());
    }

    /// A server that has lost its leave with a disk goes on from before it.
    fn has_spoken_beside_its_leave(&mut self, server: &ServerName) -> Result<bool> {
        let outside =
            self.judge().outside_tips_of(server)?.into_iter().map(|(tip, it)| (tip, it.after));
        for (head, state) in
            self.present.heads.indexes().zip(self.present.heads.states()).chain(outside)
        {
            if self.base.buffer.event(head)?.sender().server_name() == server
                && state.tally(&self.base.buffer, Prefix::server(server))?.joined > 0
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
