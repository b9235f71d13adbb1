//! Where a server that is no longer in the room went out of it.

use ruma::{OwnedEventId, ServerName};
use wade_graph::{Entry, Graph, Prefix};
use wade_store::rooms::LogIndex;

use crate::{Result, View};

/// How many of a server's former members are looked at, and how many changes to each since.
const MAX_MEMBERS: usize = 64;
const MAX_CHANGES: usize = 8;

/// The event that took out a server's last member.
#[derive(Clone, Debug)]
pub struct Farewell {
    pub event: OwnedEventId,
    /// Just past it. All that it descends from is before this, and nothing that came here later.
    pub log_end: LogIndex,
}

impl View {
    /// `None` unless we saw `server` in the room, and then saw it go.
    pub fn farewell(&self, server: &ServerName) -> Result<Option<Farewell>> {
        let Some(state) = self.status.state.full() else { return Ok(None) };
        let mut farewells = Vec::new();
        for entry in state.entries(self, Prefix::server(server)).take(MAX_MEMBERS) {
            farewells.extend(self.last_change_while_inside(server, entry?)?);
        }
        Ok(farewells.into_iter().max_by_key(|farewell| farewell.log_end))
    }

    fn last_change_while_inside(
        &self,
        server: &ServerName,
        mut member: Entry,
    ) -> Result<Option<Farewell>> {
        let (store, room) = (&self.cache.store, self.cache.number);
        for _ in 0..MAX_CHANGES {
            let log_index = self.meta(member.event)?.log_index;
            let log_index = log_index
                .filter(|&log_index| log_index >= LogIndex::start_of(log_index.participation()));
            let Some(row) =
                log_index.map(|log_index| store.log_row(room, log_index)).transpose()?.flatten()
            else {
                break;
            };
            if row.state.known_on(self, server)?.joined > 0 {
                let event = self.event(member.event)?.id().to_owned();
                return Ok(Some(Farewell { event, log_end: row.log_index.next() }));
            }
            let Some(earlier) = row.state.known().get(self, member.slot)? else { break };
            member = earlier;
        }
        Ok(None)
    }
}
