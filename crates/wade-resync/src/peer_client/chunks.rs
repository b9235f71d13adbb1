//! Getting the chunks of a state source's snapshot into our stock, from its seeders where they can help.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures_util::TryFutureExt;
use http::StatusCode;
use parking_lot::Mutex;
use ruma::ServerName;
use tokio::time::{self, Instant};
use wade_graph::{Digest, VerifyKey};
use wade_keys::KeyNeed;
use wade_net::Limits;
use wade_protocol::{chunk::Request, digest::EncodedDigest, manifest::Manifest};
use wade_tasks::{blocking, joined};

use super::PeerClient;
use crate::{
    failure::{Failure, Result},
    snapshot::{
        ChunkFile, Recourse, Seeders, Service,
        chunk::{self, MAX_JSON_BYTES, Name},
    },
};

const SEEDERS_PER_CHUNK: usize = 2;
/// A signature in Base64. The state source must not have us send more to the servers that it names.
const LONGEST_PASS: usize = 88;

const PAUSE_WHEN_BUSY: Duration = Duration::from_millis(500);
/// A crowded state source closes a connection now and then. To give it up for that would have a plain
/// server asked for the whole state (journal/starved-servers.md).
const RETRIES: u32 = 2;
/// How soon a chunk that nobody can be asked for looks for a seeder again.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A state source that is busy for this long, while no seeder gives anything, is no better than a silent one.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Download<'a> {
    source: &'a PeerClient,
    snapshot: u32,
    key: VerifyKey,
    pass: Option<String>,
    pub(super) timeout: Duration,
    /// When the state source last gave us a byte.
    heard: Mutex<Instant>,
    /// When anybody last gave us a chunk.
    advanced: Mutex<Instant>,
    /// From the first byte of the latest chunk to its last.
    last_flow: Mutex<Duration>,
    seeders: Mutex<Seeders>,
    pub(super) chunk_file: Arc<ChunkFile>,
}

impl<'a> Download<'a> {
    /// The state source may be silent for `timeout`.
    pub(super) async fn new(
        source: &'a PeerClient,
        manifest: &Manifest,
        timeout: Duration,
    ) -> Result<Self> {
        let PeerClient { clients, room, server, .. } = source;
        let key = match clients.keys.request_key(server, &manifest.key_id) {
            None => clients.keys.refresh_request_key(server, &manifest.key_id, None).await,
            held => held,
        };
        let key = key.ok_or_else(|| Failure::bad_answer(server, "its key is unavailable"))?;
        let (snapshots, id, snapshot) =
            (clients.snapshots.clone(), room.id().to_owned(), manifest.id);
        let chunk_file = room.read(move |_| snapshots.stock_for(&id, snapshot, key)).await?;
        let seeders = Seeders::new(Instant::now(), manifest.seeders.clone()).into();
        Ok(Self {
            source,
            snapshot,
            key,
            pass: manifest.pass.clone().filter(|pass| pass.len() <= LONGEST_PASS),
            timeout,
            heard: Instant::now().into(),
            advanced: Instant::now().into(),
            last_flow: Mutex::default(),
            seeders,
            chunk_file,
        })
    }

    pub(super) fn last_flow(&self) -> Duration {
        *self.last_flow.lock()
    }

    /// Puts the chunk in stock, and gives the keys that its events need.
    pub(super) async fn fetch(&self, digest: Digest) -> Result<Vec<KeyNeed>> {
        let (began, mut retries) = (Instant::now(), 0..RETRIES);
        loop {
            if let Some(needs) = self.ask_seeders(digest).await? {
                return Ok(needs);
            }
            let progress = began.max(*self.heard.lock()).max(*self.advanced.lock());
            if progress.elapsed() > BUSY_TIMEOUT {
                return Err(Failure::at(&self.source.server)(wade_net::Error::TimedOut));
            }
            let (asked, request) = (Instant::now(), self.request_for(digest));
            let recourse = self.seeders.lock().recourse(asked);
            let outcome = match recourse {
                Recourse::InTurn => self.ask_source(request, digest).await,
                Recourse::IfIdle => {
                    let outcome =
                        self.ask_source(Request { if_idle: true, ..request }, digest).await;
                    self.seeders.lock().source_ended(Instant::now(), asked, service(&outcome));
                    outcome
                }
                Recourse::NotNow => {
                    time::sleep(LOOK_EVERY).await;
                    continue;
                }
            };
            match outcome {
                Err(busy) if busy.anybodys_refusal().is_some_and(|it| it.status == 429) => {
                    time::sleep(PAUSE_WHEN_BUSY).await;
                }
                Err(Failure::Peer(_, wade_net::Error::Unreachable(_)))
                    if retries.next().is_some() =>
                {
                    time::sleep(PAUSE_WHEN_BUSY).await;
                }
                // As for a chunk that would be too large. The state may still be had whole, unless
                // the refusal is because we are no longer in the room.
                Err(Failure::Peer(source, wade_net::Error::Refused(refusal)))
                    if refusal.status != StatusCode::FORBIDDEN =>
                {
                    return Err(Failure::bad_answer(&source, format!("a chunk was {refusal}")));
                }
                // A proxy may let through only the standard requests.
                Err(Failure::Peer(source, error @ wade_net::Error::Bare(_))) => {
                    return Err(Failure::bad_answer(&source, error));
                }
                outcome => return outcome,
            }
        }
    }

    /// It packs one chunk at a time, and they share our link. So it is not late with this one while
    /// the bytes of any keep coming.
    async fn ask_source(&self, request: Request, digest: Digest) -> Result<Vec<KeyNeed>> {
        let (source, asked) = (&self.source.server, Instant::now());
        let on_bytes = || *self.heard.lock() = Instant::now();
        let mut answer = pin!(self.ask(source, request, Duration::MAX, &on_bytes));
        let deadline = || asked.max(*self.heard.lock()) + self.timeout;
        while Instant::now() < deadline() {
            if let Ok(answer) = time::timeout_at(deadline(), &mut answer).await {
                let needs = self.stock(source, digest, answer?).await?;
                self.seeders.lock().source_took(asked.elapsed());
                return Ok(needs);
            }
        }
        Err(Failure::at(source)(wade_net::Error::TimedOut))
    }

    async fn ask_seeders(&self, digest: Digest) -> Result<Option<Vec<KeyNeed>>> {
        let mut tried = Vec::new();
        while tried.len() < SEEDERS_PER_CHUNK {
            let asked = Instant::now();
            let Some(seeder) = self.seeders.lock().choose(asked, &tried) else { break };
            let timeout = self.seeders.lock().timeout();
            let request = Request { pass: self.pass.clone(), ..self.request_for(digest) };
            let answer = self.ask(&seeder, request, timeout, &|| {});
            let outcome = answer.and_then(|sealed| self.stock(&seeder, digest, sealed)).await;
            self.seeders.lock().ended(Instant::now(), &seeder, asked, service(&outcome));
            match outcome {
                Err(failure @ Failure::Peer(..)) => tracing::debug!("no chunk from {failure}"),
                outcome => return outcome.map(Some),
            }
            tried.push(seeder);
        }
        Ok(None)
    }

    fn request_for(&self, digest: Digest) -> Request {
        let room = self.source.room.id().to_owned();
        Request::new(room, self.snapshot, EncodedDigest::from(digest).to_string())
    }

    async fn ask(
        &self,
        server: &ServerName,
        request: Request,
        timeout: Duration,
        on_bytes: &(dyn Fn() + Sync),
    ) -> Result<Bytes> {
        let limits = Limits { timeout, max_bytes: MAX_JSON_BYTES as u64 };
        let transport = &self.source.clients.transport;
        let began = OnceLock::new();
        let on_bytes = || {
            began.get_or_init(Instant::now);
            on_bytes();
        };
        let answer = transport.send_for_bytes_reporting(server, request, limits, &on_bytes).await;
        let sealed = answer.map_err(Failure::at(server))?.into_body();
        *self.last_flow.lock() = began.get().map_or(Duration::ZERO, Instant::elapsed);
        Ok(sealed)
    }

    /// Checks the chunk that `server` has given, and puts it in stock. The time for that is ours.
    async fn stock(
        &self,
        server: &ServerName,
        digest: Digest,
        sealed: Bytes,
    ) -> Result<Vec<KeyNeed>> {
        let PeerClient { clients, room, .. } = self.source;
        let (id, snapshot) = (room.id().to_owned(), self.snapshot);
        let (chunk_file, key, server) = (self.chunk_file.clone(), self.key, server.to_owned());
        let reports = clients.reports.clone();
        // In no queue. Behind a starved server's live events, its source would seem slow.
        let inspect = move || {
            let needs = chunk::inspect(Name { room: &id, snapshot, digest }, &sealed, &key);
            let needs = needs.ok_or_else(|| Failure::bad_answer(&server, "a chunk is forged"))?;
            chunk_file.put(digest, &sealed)?;
            reports.chunk_came(&id, &server);
            Ok(needs)
        };
        joined(blocking(inspect)).await.inspect(|_| *self.advanced.lock() = Instant::now())
    }
}

fn service<T>(outcome: &Result<T>) -> Service {
    match outcome {
        Ok(_) => Service::Gave,
        Err(Failure::Peer(_, wade_net::Error::BadAnswer(_))) => Service::Lied,
        Err(_) => Service::Failed,
    }
}
