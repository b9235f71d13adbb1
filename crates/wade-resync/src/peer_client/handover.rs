//! Giving a server events that our state has and its own lacks.

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use wade_graph::EventIndex;
use wade_rooms::View;

use super::PeerClient;
use crate::failure::Result;

impl PeerClient {
    /// The server authorizes them like any events that are pushed to it, so this gives whoever made
    /// them nothing that it could not have had by pushing them itself.
    pub async fn hand_over(&self, events: Vec<EventIndex>) -> Result<()> {
        if events.is_empty() {
            return Ok(());
        }
        let (us, now) = (self.room.status().us, MilliSecondsSinceUnixEpoch::now());
        let mut request = send::Request::new(TransactionId::new(), us, now);
        let server = self.server.clone();
        let copies = move |view: &View| {
            view.state_access(&server, None)?.map_or(Ok(Vec::new()), |it| it.copies(events))
        };
        request.pdus = self.room.read(copies).await?;
        self.send(request).await.map(drop)
    }
}
