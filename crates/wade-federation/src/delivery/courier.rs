//! Turning a parcel into a transaction, and the peer's answer into an outcome.

use std::{ops::Range, sync::Arc, time::Duration};

use http::StatusCode;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerName, OwnedTransactionId, ServerName,
    api::federation::transactions::send_transaction_message::v1::Request,
    serde::{Base64, base64::UrlSafe},
};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use wade_graph::{Event, ServerAcl};
use wade_net::{Limits, Refusal, Transport};
use wade_rooms::{OutboxIndex, Rooms, View};

use super::link::{Outcome, Parcel, Queue};
use crate::{
    digests::{Digests, Landmark},
    extension::Extended,
};

/// Generous, because a busy peer that is given up on does the same work again.
pub(crate) const LIMITS: Limits = Limits { timeout: Duration::from_mins(1), max_bytes: 256 * 1024 };

const MAX_BYTES_IN_FLIGHT: usize = 128 << 20;

/// Each read takes a thread, and thousands of peers are due at once.
const MAX_READERS: usize = 4;

pub(super) struct Courier {
    origin: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
    digests: Digests,
    readers: Semaphore,
    close_readers: Semaphore,
    bytes: Semaphore,
}

impl Courier {
    pub(super) fn new(
        origin: OwnedServerName,
        rooms: Rooms,
        transport: Transport,
        digests: Digests,
    ) -> Self {
        let (readers, bytes) = (Semaphore::new(MAX_READERS), Semaphore::new(MAX_BYTES_IN_FLIGHT));
        let close_readers = Semaphore::new(MAX_READERS);
        Self { origin, rooms, transport, digests, readers, close_readers, bytes }
    }

    pub(super) async fn carry(&self, peer: &ServerName, parcel: Parcel, queue: Queue) -> Outcome {
        let readers = if queue == Queue::Close { &self.close_readers } else { &self.readers };
        let reader = readers.acquire().await;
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
        drop(reader);

        let request = transaction(&self.origin, &events);
        drop(events);
        // What the peer says of single events is not read: sending them again would not change it.
        let request = Extended { request, parameter: landmark.as_ref().map(Landmark::parameter) };
        let error = match self.transport.send_raw(peer, request, LIMITS).await {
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
            let peer = peer.to_owned();
            events.extend(room.read(move |view| allowed(view, &peer, range)).await?);
        }
        Ok(events)
    }
}

/// A server that the ACL shuts out hears of that, as of a kick, and the rest is passed over.
fn allowed(
    view: &View,
    peer: &ServerName,
    range: Range<OutboxIndex>,
) -> wade_rooms::Result<Vec<Arc<Event>>> {
    let allows = |state| ServerAcl::in_state(view, state).map(|acl| acl.allows(peer));
    let (is_allowed_now, mut events) = (allows(view.status().state)?, Vec::new());
    for event in view.outbox(range)? {
        if is_allowed_now || view.standing(event.index)?.state_before().map_or(Ok(false), allows)? {
            events.push(view.shown(event)?.event);
        }
    }
    Ok(events)
}

pub(crate) fn transaction(origin: &ServerName, events: &[Arc<Event>]) -> Request {
    let now = MilliSecondsSinceUnixEpoch::now();
    let mut request = Request::new(transaction_id(events), origin.to_owned(), now);
    request.pdus = events.iter().map(|event| event.json().to_owned()).collect();
    request
}

/// The same events get the same ID and other events never do, even across restarts.
fn transaction_id(events: &[Arc<Event>]) -> OwnedTransactionId {
    let hash = events.iter().fold(Sha256::new(), |hash, event| hash.chain_update(event.hash().0));
    Base64::<UrlSafe, _>::new(&hash.finalize()[..18]).encode().into()
}

fn is_about_the_body(refusal: &Refusal) -> bool {
    refusal.status == StatusCode::PAYLOAD_TOO_LARGE
        || refusal.is("M_BAD_JSON")
        || refusal.is("M_NOT_JSON")
}
