//! Learning the state at our join by sending that join again, with the members asked for.
//!
//! Once its last user has left, Synapse refuses every request about a room but this one. Nobody else may
//! have that state.

use std::time::Duration;

use ruma::{EventId, api::federation::membership::create_join_event::v2 as send_join};
use wade_graph::FullState;
use wade_keys::{Route, verify::Awaited};
use wade_rooms::StateIds;

use super::PeerClient;
use crate::{
    failure::{Failure, Result},
    large_answer::Spooled,
};

impl PeerClient {
    /// Whether `event` is the join of our resync, this server has taken it, and its users have left since.
    pub(crate) async fn has_left_since_taking(&self, event: &EventId) -> Result<bool> {
        let (status, server) = (self.room.status(), self.server.clone());
        if status.local_members == 0
            || status.resync.is_none_or(|it| it.join != event || it.resident != server)
        {
            return Ok(false);
        }
        let members = self.room.read(move |view| status.state.known_on(view, &server)).await?;
        Ok(members.entries > 0 && members.joined == 0)
    }

    pub(crate) async fn state_by_repeating(
        &self,
        join: &EventId,
        timeout: Duration,
    ) -> Result<FullState> {
        let (server, id) = (self.server.clone(), join.to_owned());
        let copy = self.room.read(move |view| view.find_copy_for(&server, &id)).await?;
        let json = copy.ok_or(Failure::NoServers)?.json().to_owned();
        let request = send_join::Request::new(self.room.id().to_owned(), join.to_owned(), json);
        let (bulk, way) = (&self.clients.bulk, self.by(Route::StateAtJoin).way_in());
        let answer = bulk.spool(&self.server, request, timeout, Spooled::read).await?;
        if answer.index.members_omitted {
            return Err(Failure::bad_answer(&self.server, "it omits the members unasked"));
        }
        let listed = bulk.load(&self.room, &answer, &way, Awaited::ByAResync).await?;
        let ids = StateIds::Whole(listed.iter().map(|it| it.hash).collect());
        self.room.assemble(ids.into()).await?.map_err(|why| Failure::bad_answer(&self.server, why))
    }
}
