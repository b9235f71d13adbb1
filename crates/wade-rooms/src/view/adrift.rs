//! Which of the events that nobody can place a peer is owed (journal/repair.md).

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, EventIndex, Graph, HistoryVisibility, Membership};

use crate::{JoinBoundary, Result, View};

/// How many of a server's members, and how many changes to each, show how long it has been here.
const MEMBERS: usize = 4;
const CHANGES: usize = 16;

impl View {
    /// Those of `events` that were sent while `server` was in the room. To a later comer each would
    /// be an edge, which holds up its resync.
    pub fn adrift_for(
        &self,
        server: &ServerName,
        events: &[EventIndex],
    ) -> Result<Vec<Arc<Event>>> {
        let mut joins = Vec::new();
        for member in self.members_on(server, MEMBERS)? {
            let line = self.member_line(member, CHANGES)?.into_iter();
            joins.extend(line.take_while(|it| it.membership() == Some(Membership::Join)));
        }
        let visibility = HistoryVisibility::in_state(self, self.status.state)?;
        let mut owed = Vec::new();
        for &event in events {
            let event = self.event(event)?;
            // No state says who may read it, so where that matters a doubt goes against the server.
            let was_there = |join: &Arc<Event>| match visibility >= HistoryVisibility::Shared {
                true => !JoinBoundary::at(join).is_after(&event),
                false => JoinBoundary::at(&event).is_after(join),
            };
            if joins.iter().any(was_there) {
                owed.push(self.shown(event)?.event);
            }
        }
        Ok(owed)
    }
}
