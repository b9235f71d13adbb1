//! Whether a room has a policy server.

use ruma::events::StateEventType;
use wade_graph::{PolicyServer, Slot};

use crate::{Result, View};

impl View {
    /// A provisional change of policy may be forged, in order to hide honest events. So until it
    /// is confirmed the room has none. As in Synapse, we are never our own policy server.
    pub(crate) fn policy_server(&self) -> Result<Option<PolicyServer>> {
        let (status, slot) = (self.status(), Slot::of(StateEventType::RoomPolicy));
        let confirmed = status.confirmed_state.get(self, slot)?.map(|entry| entry.event);
        let event =
            status.state.known().event(self, slot)?.filter(|it| Some(it.index) == confirmed);
        let shown = event.map(|event| self.shown(event)).transpose()?;
        let server = shown.and_then(|shown| PolicyServer::named_by(&shown.event));
        let Some(server) = server.filter(|it| it.name != status.us) else { return Ok(None) };
        // It is shown every event, which a server that the ACL shuts out must not be.
        Ok(self.is_open_to(&server.name)?.then_some(server))
    }
}
