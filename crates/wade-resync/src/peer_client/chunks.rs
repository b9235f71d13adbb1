//! Getting the chunks of a teller's checkpoint into our stock, from its relays where they can help.

use std::{mem, pin::pin, sync::Arc, time::Duration};

use http::StatusCode;
use parking_lot::Mutex;
use ruma::ServerName;
use tokio::time::{self, Instant};
use wade_graph::{Digest, VerifyKey};
use wade_keys::Need;
use wade_net::Limits;
use wade_protocol::{chunk::Request, digest::Encoded, manifest::Manifest};

use super::Source;
use crate::{
    failure::{Failure, Result},
    snapshot::{
        Relays, Service, Stock,
        chunk::{self, MAX_JSON_BYTES, Name},
    },
};

/// Enough for a cold connection, the relay's look at our key, and its wait for the chunk.
const RELAY_PATIENCE: Duration = Duration::from_millis(2500);
const RELAYS_PER_CHUNK: usize = 2;

const PAUSE_WHEN_BUSY: Duration = Duration::from_millis(500);
/// A teller that is busy for this long is no better than a silent one.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);

pub(super) struct Download<'a> {
    teller: &'a Source,
    checkpoint: u32,
    key: VerifyKey,
    patience: Duration,
    /// When the teller last gave us a chunk.
    heard: Mutex<Instant>,
    relays: Mutex<Relays>,
    pub(super) stock: Arc<Stock>,
}

impl<'a> Download<'a> {
    /// The teller may be silent for `patience`.
    pub(super) async fn new(
        teller: &'a Source,
        manifest: &Manifest,
        patience: Duration,
    ) -> Result<Self> {
        let Source { means, room, server } = teller;
        let key = match means.keys.request_key(server, &manifest.key_id) {
            None => means.keys.refresh_request_key(server, &manifest.key_id).await,
            held => held,
        };
        let key = key.ok_or_else(|| Failure::bad_answer(server, "its key is unavailable"))?;
        let (checkpoints, id, checkpoint) =
            (means.checkpoints.clone(), room.id().to_owned(), manifest.id);
        let stock = room.read(move |_| checkpoints.stock_for(&id, checkpoint)).await?;
        let relays = Relays::new(Instant::now(), manifest.relays.clone()).into();
        Ok(Self { teller, checkpoint, key, patience, heard: Instant::now().into(), relays, stock })
    }

    /// Puts the chunk in stock, and gives the keys that its events need.
    pub(super) async fn fetch(&self, digest: Digest) -> Result<Vec<Need>> {
        let deadline = Instant::now() + BUSY_PATIENCE;
        loop {
            if let Some(needs) = self.ask_relays(digest).await? {
                return Ok(needs);
            }
            match self.ask_teller(digest).await {
                Err(busy) if busy.status() == Some(StatusCode::TOO_MANY_REQUESTS) => {
                    if Instant::now() > deadline {
                        return Err(Failure::at(&self.teller.server)(wade_net::Error::TimedOut));
                    }
                    time::sleep(PAUSE_WHEN_BUSY).await;
                }
                // As for a chunk that would be too large. The state may still be had whole.
                Err(Failure::Peer(teller, wade_net::Error::Refused(refusal))) => {
                    return Err(Failure::bad_answer(&teller, format!("a chunk was {refusal}")));
                }
                outcome => return outcome,
            }
        }
    }

    /// It packs one chunk at a time, so it is not late with this one while others keep coming.
    async fn ask_teller(&self, digest: Digest) -> Result<Vec<Need>> {
        let (teller, mut since) = (&self.teller.server, Instant::now());
        let mut answer = pin!(self.ask(teller, digest, BUSY_PATIENCE.max(self.patience)));
        loop {
            if let Ok(answer) = time::timeout_at(since + self.patience, &mut answer).await {
                return answer.inspect(|_| *self.heard.lock() = Instant::now());
            }
            let heard = *self.heard.lock();
            if heard <= mem::replace(&mut since, heard) {
                return Err(Failure::at(teller)(wade_net::Error::TimedOut));
            }
        }
    }

    async fn ask_relays(&self, digest: Digest) -> Result<Option<Vec<Need>>> {
        let mut tried = Vec::new();
        while tried.len() < RELAYS_PER_CHUNK {
            let asked = Instant::now();
            let Some(relay) = self.relays.lock().choose(asked, &tried) else { break };
            let outcome = self.ask(&relay, digest, RELAY_PATIENCE).await;
            let service = match &outcome {
                Ok(_) => Service::Gave,
                Err(Failure::Peer(_, wade_net::Error::BadAnswer(_))) => Service::Lied,
                Err(_) => Service::Failed,
            };
            self.relays.lock().ended(Instant::now(), &relay, asked, service);
            match outcome {
                Err(failure @ Failure::Peer(..)) => tracing::debug!("no chunk from {failure}"),
                outcome => return outcome.map(Some),
            }
            tried.push(relay);
        }
        Ok(None)
    }

    async fn ask(
        &self,
        server: &ServerName,
        digest: Digest,
        timeout: Duration,
    ) -> Result<Vec<Need>> {
        let Source { means, room, .. } = self.teller;
        let (id, checkpoint) = (room.id().to_owned(), self.checkpoint);
        let request = Request::new(id.clone(), checkpoint, Encoded::from(digest).to_string());
        let limits = Limits { timeout, max_bytes: MAX_JSON_BYTES as u64 };
        let answer = means.transport.send_raw(server, request, limits).await;
        let sealed = answer.map_err(Failure::at(server))?.into_body();

        let (stock, key, server) = (self.stock.clone(), self.key, server.to_owned());
        room.read(move |_| {
            let needs = chunk::inspect(Name { room: &id, checkpoint, digest }, &sealed, &key);
            let needs = needs.ok_or_else(|| Failure::bad_answer(&server, "a chunk is forged"))?;
            stock.put(digest, &sealed)?;
            Ok(needs)
        })
        .await
    }
}
