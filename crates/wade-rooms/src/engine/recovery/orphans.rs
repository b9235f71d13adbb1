//! The last events of a server that has lost its disk, and so has stopped delivering them
//! (journal/lost-disks.md).

use std::collections::HashMap;

use ruma::{OwnedServerName, api::Direction};
use wade_graph::{AuthEvents, Event, Graph, Membership};
use wade_store::rooms::{Display, LogIndex};

use crate::Result;
use crate::engine::{Engine, receive::heads::Author};

/// How far back they are sought. Older ones have had time to be delivered.
const ROWS: usize = 4096;

/// How far each server's events have been adopted, so that joining again and again gains nothing.
pub(crate) type Adopted = HashMap<OwnedServerName, LogIndex>;

impl Engine {
    /// Nobody asks another server to let in a user who is in already, unless they have forgotten
    /// the room. Then we deliver that server's recent events in its place.
    pub(crate) fn adopt_orphans(&mut self, join: &Event) -> Result<()> {
        let joined = Some(Membership::Join);
        if join.membership() != joined || self.author(join) == Author::Ours {
            return Ok(());
        }
        // Not our state: a newcomer may have sent two joins at once, through two residents.
        let cited = AuthEvents::load(&self.buffer, &join.auth)?;
        if join.slot().and_then(|slot| cited.in_slot(slot)?.membership()) != joined {
            return Ok(());
        }
        let (server, end) = (join.sender().server_name(), self.progress.log_end);
        let since = self.adopted.insert(server.to_owned(), end.next());
        let rows = since.unwrap_or(LogIndex::start_of(end.participation()))..end;
        let (cache, newest_first) = (self.cache(), Direction::Backward);
        let rows = cache.store.log(cache.number, rows, newest_first, Display::Quiet, ROWS)?;
        for row in rows.into_iter().rev() {
            let event = self.buffer.event(row.event)?;
            if event.sender().server_name() != server {
                continue;
            }
            self.push_out_if_shared(&event, row.state)?;
        }
        Ok(())
    }
}
