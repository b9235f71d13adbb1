//! The state whose changes have been [announced](crate::engine::flows::announce), and what was read from it.

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, RoomState, ServerAcl};
use wade_store::rooms::Mark;

use crate::{Result, cache::ReadCache};

/// The state as the rest of the server knows it, and what is read from it all the time.
pub(crate) struct Announced {
    pub(crate) state: RoomState,
    pub(crate) local_members: u32,
    pub(crate) acl_event: Option<Arc<Event>>,
    pub(crate) acl: Arc<ServerAcl>,
    /// Set while a join replaces a state that may have been made up: where that one ended. The users
    /// whom the join drops were never in the new state, and may read nothing of it.
    pub(crate) doubted_end: Option<Mark>,
}

impl Announced {
    pub(crate) fn load(cache: &ReadCache, state: RoomState, us: &ServerName) -> Result<Self> {
        let local_members = state.known_on(cache, us)?.joined;
        Ok(Self { state, local_members, acl_event: None, acl: Arc::default(), doubted_end: None })
    }

    /// How many of our own users are joined.
    pub(crate) fn local_members(&self) -> u32 {
        self.local_members
    }

    pub(crate) fn acl(&self) -> &Arc<ServerAcl> {
        &self.acl
    }
}
