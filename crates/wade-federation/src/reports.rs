//! What the operator may know of the work in the background.

use ruma::{OwnedServerName, RoomId, ServerName};
use wade_delivery::outbound::{Delivery, PeerReports};
use wade_net::LastErrors;
use wade_resync::{
    failure::Failure,
    peer_client::{Comparison, PeerClients},
    report::ResyncReport,
};
use wade_rooms::Room;

#[derive(Clone)]
pub struct Reports {
    us: OwnedServerName,
    delivery: Delivery,
    peer_clients: PeerClients,
}

impl Reports {
    pub(crate) fn new(
        us: OwnedServerName,
        delivery: Delivery,
        mut peer_clients: PeerClients,
    ) -> Self {
        // A comparison goes to thousands of servers, once.
        peer_clients.transport = peer_clients.transport.in_passing();
        Self { us, delivery, peer_clients }
    }

    pub async fn peers(&self) -> PeerReports {
        self.delivery.report().await
    }

    pub fn last_errors(&self) -> &LastErrors {
        self.peer_clients.transport.last_errors()
    }

    pub fn federates_with(&self, server: &ServerName) -> bool {
        self.peer_clients.transport.servers().allows(server)
    }

    pub fn resync(&self, room: &RoomId) -> Option<ResyncReport> {
        self.peer_clients.reports.of(room)
    }

    /// Asks `server` about its copy of `room`. The error is in words for an admin.
    pub async fn compare(&self, room: &Room, server: &ServerName) -> Result<Comparison, String> {
        let peer = self.peer_clients.source(room, server.to_owned());
        peer.compare_copies(&self.us).await.map_err(|failure| match failure {
            Failure::Peer(_, error) => error.to_string(),
            other => other.to_string(),
        })
    }
}
