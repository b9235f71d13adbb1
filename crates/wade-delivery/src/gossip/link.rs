//! Reading one neighbour's stream.
//!
//! Whatever has to wait, waits here, so that a neighbour can hold up nothing but its own stream.

use std::{borrow::Cow, mem, pin::pin, sync::Arc, time::Duration};

use futures_util::stream;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::{sync::mpsc, time::Instant};
use wade_graph::{Body, Unverified};
use wade_keys::{KeyNeed, Route, WayIn, verify::parse};
use wade_protocol::gossip::{Format, Request, Role};
use wade_resync::failure::{Failure, Result};
use wade_rooms::Room;
use wade_tasks::spawn;

use super::{
    Parts,
    driver::{HEARTBEAT_EVERY, Input},
    intake::Intake,
    packing::Cited,
    read_ahead::{self, ReadAhead},
    seen::Print,
    strangers::Strangers,
    wire::{Garbled, Message, Reader},
};

/// A cold request that has the other side fetch our key is six round trips.
const BEGINNING: Duration = Duration::from_secs(10);
const SILENCE: Duration = HEARTBEAT_EVERY.saturating_mul(2);

/// A neighbour can make us ask for keys this often, and for a burst's worth at once.
const STRANGER_INTERVAL: Duration = Duration::from_millis(100);
const STRANGER_BURST: Duration = Duration::from_secs(5);

pub(super) struct Link {
    pub(super) room: Room,
    pub(super) neighbour: OwnedServerName,
    pub(super) parts: Arc<Parts>,
    pub(super) intake: Intake,
    pub(super) strangers: Arc<Mutex<Strangers>>,
    pub(super) driver: mpsc::Sender<Input>,
}

impl Link {
    /// Reads until the stream fails or ends.
    pub(super) async fn follow(&self, role: Role) -> Result<()> {
        let (neighbour, transport) = (&self.neighbour, &self.parts.peer_clients.transport);
        let request = Request::new(self.room.id().to_owned(), role).asking_for(Format::Packed);
        let answer = transport.listen(neighbour, request, BEGINNING, SILENCE).await;
        let answer = answer.map_err(Failure::at(neighbour))?;
        let chunks = pin!(stream::unfold(answer, async |mut answer| {
            Some((answer.chunk().await.transpose()?, answer))
        }));
        let mut stream = ReadAhead::new(chunks);

        let (mut reader, mut has_begun, mut paid_until) =
            (Reader::default(), false, Instant::now());
        let (mut skipped, mut cited) = (None, Cited::default());
        let garbled = |error: Garbled| Failure::bad_answer(neighbour, error);
        while let Some(chunk) = stream.chunk().await.map_err(Failure::at(neighbour))? {
            if !mem::replace(&mut has_begun, true) {
                self.driver.send(Input::Began(neighbour.clone())).await.ok();
            }
            let (mut pdus, mut unpacked) = (Vec::new(), 0);
            for message in reader.feed(&chunk).map_err(garbled)? {
                match message {
                    Message::Pdu(json) => pdus.push(json.into()),
                    Message::Packed(bytes) => {
                        let json =
                            cited.read(&bytes, self.room.id()).ok_or(Garbled).map_err(garbled)?;
                        unpacked += json.len();
                        pdus.push(json.into());
                        // A neighbour can make its bytes unpack to forty times as many.
                        if unpacked > read_ahead::MAX_BYTES {
                            stream.during(self.take(mem::take(&mut pdus))).await?;
                            unpacked = 0;
                        }
                    }
                    Message::Skipped(from) => skipped = Some(from),
                    Message::Heads(heads) => {
                        stream.during(self.take(mem::take(&mut pdus))).await?;
                        let (repair, from) = (&self.parts.repair, skipped.take());
                        repair.catch_up_with(&self.room, neighbour, heads, from).await?;
                    }
                    Message::Stranger(server) => {
                        let now = Instant::now();
                        if paid_until < now + STRANGER_BURST
                            && self.may_ask(&server)
                            && self.meet(server)
                        {
                            paid_until = paid_until.max(now) + STRANGER_INTERVAL;
                        }
                    }
                }
            }
            stream.during(self.take(pdus)).await?;
        }
        Ok(())
    }

    async fn take(&self, pdus: Vec<Cow<'_, str>>) -> Result<()> {
        let mut copies = Vec::new();
        for json in pdus {
            let print = Print::of(&json);
            let is_new = !self.intake.has_seen(print);
            copies.push((print, is_new.then(|| self.parse(&json)).transpose()?));
        }
        let events = copies.iter().filter_map(|(_, event)| event.as_ref());
        self.find_keys(events.flat_map(KeyNeed::of).collect()).await;
        let is_redacted = |(_, event): &mut (_, Option<Unverified>)| {
            event.as_ref().is_some_and(|event| event.body() == Body::Redacted)
        };
        let redacted = copies.extract_if(.., is_redacted).filter_map(|(_, event)| event);
        let redacted = Vec::from_iter(redacted.map(|event| event.json().to_owned()));
        // The inbox looks for better copies first. What it has no room for is left to repair.
        if !redacted.is_empty() {
            let (inbox, room) = (self.parts.inbox.clone(), self.room.id().to_owned());
            let neighbour = self.neighbour.clone();
            spawn(async move { inbox.take(Route::Gossip, room, redacted, &neighbour).await });
        }
        self.intake.offer(&self.neighbour, copies).await;
        Ok(())
    }

    fn parse(&self, json: &str) -> Result<Unverified> {
        let json =
            serde_json::from_str(json).map_err(|e| Failure::bad_answer(&self.neighbour, e))?;
        parse(self.room.version(), self.room.id(), json)
            .map_err(|flaw| Failure::bad_answer(&self.neighbour, flaw))
    }

    async fn find_keys(&self, mut needs: Vec<KeyNeed>) {
        let peer_clients = &self.parts.peer_clients;
        let way = WayIn::new(Route::Gossip, &self.room, &self.neighbour);
        needs.retain(|need| !peer_clients.verifier.has_key(&way, need));
        if !needs.is_empty() {
            for need in &needs {
                self.meet(need.server().to_owned());
            }
            // To park an event would only make all that follows it pending.
            let lateness = peer_clients.keys.lateness();
            if lateness.is_some() {
                peer_clients.overload.note(&self.room);
            }
            let way = way.waiting_longer(2 * lateness.unwrap_or_default());
            peer_clients.verifier.find_keys(&way, needs).await;
        }
    }

    fn may_ask(&self, stranger: &ServerName) -> bool {
        let destinations = self.room.status().destinations;
        self.strangers
            .lock()
            .may_ask(Instant::now().into(), stranger, |it| destinations.contains(it))
    }

    /// Asks an unknown server for its keys, and has our neighbours do so too. Otherwise each hop
    /// would begin to ask only when the last had its answer. Says whether it was unknown.
    fn meet(&self, server: OwnedServerName) -> bool {
        let is_asked = self.parts.peer_clients.keys.ask_ahead(&server);
        if is_asked {
            self.driver.try_send(Input::Stranger(server)).ok();
        }
        is_asked
    }
}
