//! Turning events or EDUs into a transaction, and the peer's answer into an outcome.

use http::StatusCode;
use ruma::{OwnedServerName, ServerName};
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use wade_edus::{Bundle, EduQueue};
use wade_net::{Refusal, Transport};
use wade_resync::cross_check::digests::Digests;
use wade_rooms::{Disclosed, Rooms};

use super::{
    link::{Batch, Outcome},
    links::Contents,
    load::Share,
    stretches::Stretches,
};
use crate::transaction::Transaction;

const MAX_BYTES_IN_FLIGHT: usize = 128 << 20;

pub(super) struct Sender {
    origin: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
    digests: Digests,
    edus: EduQueue,
    pub(super) stretches: Stretches,
    bytes: Semaphore,
}

impl Sender {
    pub(super) fn new(
        origin: OwnedServerName,
        rooms: Rooms,
        transport: Transport,
        digests: Digests,
        edus: EduQueue,
    ) -> Self {
        let (stretches, bytes) = (Stretches::new(), Semaphore::new(MAX_BYTES_IN_FLIGHT));
        Self { origin, rooms, transport, digests, edus, stretches, bytes }
    }

    pub(super) async fn send(&self, peer: &ServerName, contents: Contents) -> Outcome {
        match contents {
            Contents::Own(batch) => self.send_own(peer, batch).await,
            Contents::Carried(shares) => self.send_carried(peer, shares).await,
            Contents::Edus => self.send_edus(peer).await.unwrap_or_else(|error| {
                tracing::error!(%error, "cannot use the queue of EDUs");
                Outcome::Failed { retry_after: None }
            }),
        }
    }

    /// EDUs that the peer refuses together are tried singly. One that it refuses alone is dropped,
    /// or it would block all the others for ever.
    async fn send_edus(&self, peer: &ServerName) -> wade_store::Result<Outcome> {
        let bundle = self.edus.next(peer).await?;
        match self.send_bundle(peer, &bundle).await {
            failed @ Outcome::Failed { .. } => return Ok(failed),
            Outcome::Indigestible if bundle.edus().len() > 1 => {
                for single in bundle.split() {
                    if let failed @ Outcome::Failed { .. } = self.send_bundle(peer, &single).await {
                        return Ok(failed);
                    }
                    self.edus.remove(peer, &single).await?;
                }
            }
            Outcome::Taken | Outcome::Indigestible => self.edus.remove(peer, &bundle).await?,
        }
        Ok(Outcome::Taken)
    }

    async fn send_bundle(&self, peer: &ServerName, bundle: &Bundle) -> Outcome {
        if bundle.edus().len() == 0 {
            return Outcome::Taken;
        }
        let _memory =
            self.bytes.acquire_many(bundle.edus().map(|edu| edu.json().len() as u32).sum()).await;
        let answer = Transaction::of_edus(&self.origin, bundle).send(&self.transport, peer).await;
        answer.map_or_else(|error| failure(peer, &error), |_| Outcome::Taken)
    }

    async fn send_carried(&self, peer: &ServerName, shares: Vec<Share>) -> Outcome {
        let pdus =
            || shares.iter().flat_map(|share| share.payload().iter()).map(|(_, json)| &**json);
        let _memory = self.bytes.acquire_many(bytes_of(pdus())).await;
        match Transaction::new(&self.origin, pdus()).send(&self.transport, peer).await {
            Ok(_) => shares.into_iter().for_each(Share::was_taken),
            Err(error) => return failure(peer, &error),
        }
        Outcome::Taken
    }

    async fn send_own(&self, peer: &ServerName, batch: Batch) -> Outcome {
        let mut events = match self.load(peer, batch).await {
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
        let _memory =
            self.bytes.acquire_many(bytes_of(events.iter().map(|event| event.json()))).await;

        let pdus = events.iter().map(|event| event.json());
        let mut transaction = Transaction::new(&self.origin, pdus);
        drop(events);
        if let Some(landmark) = &landmark {
            transaction = transaction.with(&landmark.parameter());
        }
        // What the peer says of single events is not read: sending them again would not change it.
        match (transaction.send(&self.transport, peer).await, landmark) {
            (Ok(answer), Some(landmark)) => self.digests.hear(peer, landmark, answer.body()).await,
            (Ok(_), None) => {}
            (Err(error), _) => return failure(peer, &error),
        }
        Outcome::Taken
    }

    async fn load(&self, peer: &ServerName, batch: Batch) -> wade_rooms::Result<Vec<Disclosed>> {
        let mut events = Vec::new();
        for (room, range) in batch {
            let Some(room) = self.rooms.get(&room) else { continue };
            events.extend(self.stretches.for_peer(&room, range, peer).await?);
        }
        Ok(events)
    }
}

fn bytes_of<'a>(pdus: impl Iterator<Item = &'a RawValue>) -> u32 {
    pdus.map(|json| json.get().len() as u32).sum()
}

fn failure(peer: &ServerName, error: &wade_net::Error) -> Outcome {
    if error.refusal().is_some_and(is_about_the_body) {
        tracing::warn!(%peer, %error, "a peer refuses the body of a transaction");
        return Outcome::Indigestible;
    }
    tracing::debug!(%peer, %error, "a transaction failed");
    Outcome::Failed { retry_after: error.refusal().and_then(|refusal| refusal.retry_after) }
}

fn is_about_the_body(refusal: &Refusal) -> bool {
    refusal.status == StatusCode::PAYLOAD_TOO_LARGE
        || refusal.is("M_BAD_JSON")
        || refusal.is("M_NOT_JSON")
}
