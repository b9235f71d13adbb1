//! What the operator may know of the work in the background.

use ruma::RoomId;
use wade_delivery::outbound::{Delivery, PeerReports};
use wade_resync::report::{ResyncReport, ResyncReports};

#[derive(Clone)]
pub struct Reports {
    pub(crate) delivery: Delivery,
    pub(crate) resyncs: ResyncReports,
}

impl Reports {
    pub async fn peers(&self) -> PeerReports {
        self.delivery.report().await
    }

    pub fn resync(&self, room: &RoomId) -> Option<ResyncReport> {
        self.resyncs.of(room)
    }
}
