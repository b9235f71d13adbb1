//! Servers that turn out to have been in the room before one of our events, which is queued already.

use wade_graph::{Event, Graph, Membership, Prefix, State};
use wade_store::rooms::{OutboxIndex, Span};

use super::Dispatch;
use crate::{Result, engine::base::Author};

impl Dispatch<'_> {
    /// The state before `event` has been corrected from `old` to `new`, as when a join's key comes late.
    /// If the event is ours, it is owed to each server that only `new` has in the room.
    pub(crate) fn add_late_members(&mut self, event: &Event, old: State, new: State) -> Result<()> {
        if old == new || self.base.author(event) == Author::Theirs {
            return Ok(());
        }
        let (graph, mut servers) = (&self.base.buffer, Vec::new());
        let changes = old.diff(graph, new, Prefix::MEMBERS)?;
        for of_server in changes.chunk_by(|one, next| one.slot.server() == next.slot.server()) {
            let mut entries = of_server.iter().filter_map(|change| change.new);
            if let Some(join) = entries.find(|it| it.membership == Some(Membership::Join)) {
                let server = graph.event(join.event)?.sender().server_name().to_owned();
                if old.tally(graph, Prefix::server(&server))?.joined == 0 {
                    servers.push(server);
                }
            }
        }
        let cache = self.base.cache();
        if !servers.is_empty()
            && let Some(start) = cache.store.place_in_outbox(cache.number, event.index)?
        {
            let span = Span { start, end: Some(OutboxIndex(start.0 + 1)) };
            servers.iter().for_each(|server| self.entitle(server, span));
        }
        Ok(())
    }
}
