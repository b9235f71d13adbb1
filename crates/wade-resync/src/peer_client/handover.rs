//! Giving a server events that we have and it lacks.

use ruma::{
    MilliSecondsSinceUnixEpoch, ServerName, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use serde_json::value::RawValue;
use wade_graph::{EventIndex, Graph};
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
        self.push(move |view, server| {
            view.state_access(server, None)?.map_or(Ok(Vec::new()), |it| it.copies(events))
        })
        .await
        .map(drop)
    }

    /// For a server that does not have our `join` in its graph. Whatever it came with may have been
    /// lost everywhere else, and the server may not know that we are there to be asked.
    pub async fn hand_over_join(&self, join: EventIndex) -> Result<()> {
        let latest = self.room.read(move |view| view.latest_around(join)).await?;
        self.hand_over_events(latest.iter().map(|event| event.index).collect()).await.map(drop)
    }

    /// Pushes as much of `events` as the server may have, whether or not it has acknowledged them before.
    /// Says whether it has taken them all.
    pub async fn hand_over_events(&self, events: Vec<EventIndex>) -> Result<bool> {
        self.push(move |view, server| {
            let mut copies = Vec::new();
            for event in events {
                let copy = view.copy_for(server, view.event(event)?)?;
                copies.extend(copy.map(|copy| copy.json().to_owned()));
            }
            Ok(copies)
        })
        .await
    }

    async fn push(
        &self,
        copies: impl FnOnce(&View, &ServerName) -> wade_rooms::Result<Vec<Box<RawValue>>>
        + Send
        + 'static,
    ) -> Result<bool> {
        let (us, now) = (self.room.status().us, MilliSecondsSinceUnixEpoch::now());
        let mut request = send::Request::new(TransactionId::new(), us, now);
        let server = self.server.clone();
        request.pdus = self.room.read(move |view| copies(view, &server)).await?;
        if request.pdus.is_empty() {
            return Ok(true);
        }
        // Synapse leaves out of its answer the events of a room that it does not know yet.
        let sent = request.pdus.len();
        Ok(self.send(request).await?.pdus.values().filter(|it| it.is_ok()).count() >= sent)
    }
}
