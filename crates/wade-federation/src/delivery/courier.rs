//! Turning a parcel into a transaction, and the peer's answer into an outcome.

use std::sync::Arc;

use http::StatusCode;
use ruma::{OwnedServerName, ServerName};
use tokio::sync::Semaphore;
use wade_graph::Event;
use wade_net::{Refusal, Transport};
use wade_rooms::Rooms;

use super::{
    Transaction,
    link::{Outcome, Parcel},
    stretches::Stretches,
};
use crate::digests::Digests;

const MAX_BYTES_IN_FLIGHT: usize = 128 << 20;

pub(super) struct Courier {
    origin: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
    digests: Digests,
    stretches: Stretches,
    bytes: Semaphore,
}

impl Courier {
    pub(super) fn new(
        origin: OwnedServerName,
        rooms: Rooms,
        transport: Transport,
        digests: Digests,
    ) -> Self {
        let (stretches, bytes) = (Stretches::new(), Semaphore::new(MAX_BYTES_IN_FLIGHT));
        Self { origin, rooms, transport, digests, stretches, bytes }
    }

    pub(super) async fn carry(&self, peer: &ServerName, parcel: Parcel) -> Outcome {
        let mut events = match self.load(peer, parcel).await {
            Ok(events) => events,
            Err(error) => {
                tracing::error!(%error, "cannot read an outbox");
                return Outcome::Failed { retry_after: None };
            }
        };
        // We broadcast a peer's joins and leaves for it, and it has those already.
        events.retain(|event| event.sender().server_name() != peer);
        if events.is_empty() {
            return Outcome::Taken;
        }
        let landmark = self.digests.landmark_for(peer, &events).await;
        let size: usize = events.iter().map(|event| event.json().get().len()).sum();
        let _memory = self.bytes.acquire_many(size as u32).await;

        let pdus = events.iter().map(|event| (event.hash(), event.json()));
        let mut transaction = Transaction::new(&self.origin, pdus);
        drop(events);
        if let Some(landmark) = &landmark {
            transaction = transaction.with(&landmark.parameter());
        }
        // What the peer says of single events is not read: sending them again would not change it.
        let error = match transaction.send(&self.transport, peer).await {
            Ok(answer) => {
                if let Some(landmark) = landmark {
                    self.digests.hear(peer, landmark, answer.body()).await;
                }
                return Outcome::Taken;
            }
            Err(error) => error,
        };
        if error.refusal().is_some_and(is_about_the_body) {
            tracing::warn!(%peer, %error, "a peer cannot take some of our events");
            return Outcome::Indigestible;
        }
        tracing::debug!(%peer, %error, "a transaction failed");
        Outcome::Failed { retry_after: error.refusal().and_then(|refusal| refusal.retry_after) }
    }

    async fn load(&self, peer: &ServerName, parcel: Parcel) -> wade_rooms::Result<Vec<Arc<Event>>> {
        let mut events = Vec::new();
        for (room, range) in parcel {
            let Some(room) = self.rooms.get(&room) else { continue };
            events.extend(self.stretches.allowed(&room, range, peer).await?);
        }
        Ok(events)
    }
}

fn is_about_the_body(refusal: &Refusal) -> bool {
    refusal.status == StatusCode::PAYLOAD_TOO_LARGE
        || refusal.is("M_BAD_JSON")
        || refusal.is("M_NOT_JSON")
}
