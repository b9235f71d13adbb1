//! Turning events or EDUs into a transaction, and the peer's answer into an outcome.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use http::Response;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use serde_json::value::RawValue;
use tokio::sync::mpsc;
use wade_edus::{Bundle, EduQueue, MAX_EDUS};
use wade_net::{Error, Transport};
use wade_resync::cross_check::digests::Digests;
use wade_rooms::{Disclosed, OutboxIndex, Result, Rooms};
use wade_store::Store;

use super::{
    link::{Batch, Outcome},
    links::Contents,
    load::Share,
    machine::Input,
    slow_peers::SlowPeers,
    stretches::Stretches,
    suspects::Caution,
};
use crate::{
    roster::Rosters,
    transaction::{Transaction, says_busy},
};

/// For a peer that is busy and does not say for how long.
const DEFERRAL: Duration = Duration::from_secs(1);

/// A peer may hang on an EDU that was put aside, and all else that it is owed waits meanwhile.
const EARLIER_EDU_TIMEOUT: Duration = Duration::from_secs(5);

/// So many events may overfill Synapse's queue for a room, which other servers share. See [`super::backlogs`].
const SHORTEST_BACKLOG: u32 = 75;

/// How many refused events, and how many EDUs, are tried in one go.
const RETRIED_AT_ONCE: u32 = 32;

pub(super) struct Sender {
    pub(super) origin: OwnedServerName,
    pub(super) store: Store,
    pub(super) rooms: Rooms,
    pub(super) transport: Transport,
    digests: Digests,
    rosters: Rosters,
    pub(super) edus: EduQueue,
    inputs: mpsc::Sender<Input>,
    pub(super) stretches: Stretches,
    slow_peers: SlowPeers,
    /// For each peer whose last transaction of our events failed, the nonce to repeat it with.
    nonces: Mutex<HashMap<OwnedServerName, u64>>,
}

pub(super) enum Retried {
    NoneLeft,
    SomeTaken,
    NoneTaken,
}

impl Sender {
    pub(super) fn new(
        origin: OwnedServerName,
        store: Store,
        rooms: Rooms,
        transport: Transport,
        (digests, rosters): (Digests, Rosters),
        edus: EduQueue,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let (stretches, slow_peers) = (Stretches::new(), SlowPeers::new());
        let nonces = Mutex::default();
        Self {
            origin,
            store,
            rooms,
            transport,
            digests,
            rosters,
            edus,
            inputs,
            stretches,
            slow_peers,
            nonces,
        }
    }

    pub(super) async fn send(
        &self,
        peer: &ServerName,
        contents: Contents,
        caution: Option<Caution>,
    ) -> Outcome {
        if caution.is_some()
            && let Err(error) = self.probe(peer).await
        {
            return failure(peer, &error);
        }
        let outcome = match contents {
            Contents::Own(batch) => self.send_own(peer, batch, caution).await,
            Contents::Carried(shares) => Ok(self.send_carried(peer, shares).await),
            Contents::Edus => self.send_edus(peer, caution).await,
        };
        outcome.unwrap_or_else(|error| {
            tracing::error!(%peer, %error, "cannot use what waits for a peer");
            match caution {
                Some(_) => Outcome::Deferred { retry_after: DEFERRAL },
                None => Outcome::Failed { retry_after: None },
            }
        })
    }

    /// Sends some of what was put aside for `peer`, each by itself.
    pub(super) async fn retry_refused(&self, peer: &ServerName) -> Result<Retried> {
        let name = peer.to_owned();
        let events = self.store.read(move |it| it.refused_events(&name, RETRIED_AT_ONCE)).await?;
        let edus = self.edus.refused(peer, RETRIED_AT_ONCE).await?;
        if events.is_empty() && edus.is_empty() {
            return Ok(Retried::NoneLeft);
        } else if self.probe(peer).await.is_err() {
            return Ok(Retried::NoneTaken);
        }
        let mut retried = Retried::NoneTaken;
        for (room, index) in events {
            let alone = vec![(room.clone(), index..OutboxIndex(index.0 + 1))];
            let events = self.load(peer, alone).await?;
            let transaction = Transaction::new(&self.origin, events.iter().map(Disclosed::json));
            let mut change = wade_store::Batch::default();
            if transaction.send(&self.transport, peer).await.is_ok() {
                change.remove_refused_event(peer, &room, index);
                retried = Retried::SomeTaken;
            } else {
                change.note_refused_event(peer, &room, index);
            }
            self.store.commit(change).await?;
        }
        let mut tried = HashMap::new();
        for edu in edus {
            // The peer may come back at any moment.
            tried.retain(|_, is_taken| *is_taken);
            self.send_earlier_edus(peer, &edu, &mut tried).await?;
            if tried.get(&edu.identity()) == Some(&true)
                || Transaction::of_edus(&self.origin, &edu)
                    .send(&self.transport, peer)
                    .await
                    .is_ok()
            {
                self.edus.remove(peer, &edu).await?;
                retried = Retried::SomeTaken;
            } else {
                self.edus.put_aside(peer, &edu).await?;
            }
        }
        Ok(retried)
    }

    async fn send_earlier_edus(
        &self,
        peer: &ServerName,
        bundle: &Bundle,
        tried: &mut HashMap<String, bool>,
    ) -> Result<()> {
        let is_taken = |edu: &Bundle| {
            let transaction = Transaction::of_edus(&self.origin, edu);
            async move {
                let answer = tokio::time::timeout(
                    EARLIER_EDU_TIMEOUT,
                    transaction.send(&self.transport, peer),
                );
                matches!(answer.await, Ok(Ok(_)))
            }
        };
        Ok(self.edus.offer_earlier(peer, bundle, tried, is_taken).await?)
    }

    async fn send_edus(&self, peer: &ServerName, caution: Option<Caution>) -> Result<Outcome> {
        let most = caution.map_or(MAX_EDUS, |caution| caution.most as usize);
        let bundle = self.edus.next_few(peer, most).await?;
        let count @ 1.. = bundle.edus().len() as u32 else { return Ok(Outcome::Taken) };
        self.send_earlier_edus(peer, &bundle, &mut HashMap::new()).await?;
        let _memory =
            self.slow_peers.memory(peer, bundle.edus().map(|edu| edu.json().len()).sum()).await;
        let transaction = Transaction::of_edus(&self.origin, &bundle);
        let outcome = self.attempt(peer, transaction, count, caution).await.err();
        match outcome {
            None => self.edus.remove(peer, &bundle).await?,
            Some(Outcome::PutAside) => self.edus.put_aside(peer, &bundle).await?,
            Some(_) => {}
        }
        Ok(outcome.unwrap_or(Outcome::Taken))
    }

    /// What a peer fails on is left to its origin, which pushes it again.
    async fn send_carried(&self, peer: &ServerName, shares: Vec<Share>) -> Outcome {
        let pdus =
            || shares.iter().flat_map(|share| share.payload().iter()).map(|(_, json)| &**json);
        let _memory = self.slow_peers.memory(peer, bytes_of(pdus())).await;
        let began = Instant::now();
        let answer = self.push(peer, Transaction::new(&self.origin, pdus()), None).await;
        for share in shares.iter().filter(|share| share.is_urgent()) {
            let (event, waited) = (|| share.payload()[0].0.event_id(), share.age(began));
            let (took, among) = (began.elapsed(), shares.len());
            tracing::trace!(%peer, event = %event(), ?waited, ?took, among, "a newcomer's events went");
        }
        match answer {
            Ok(_) => shares.into_iter().for_each(Share::was_taken),
            // Another server's event must not earn the peer a rest that our own would share.
            Err(Error::Refused(it) | Error::Bare(it))
                if !says_busy(&it) && self.probe(peer).await.is_ok() => {}
            Err(error) => return failure(peer, &error),
        }
        Outcome::Taken
    }

    async fn send_own(
        &self,
        peer: &ServerName,
        batch: Batch,
        caution: Option<Caution>,
    ) -> Result<Outcome> {
        let events = self.load(peer, batch.clone()).await?;
        if events.is_empty() {
            return Ok(Outcome::Taken);
        }
        let landmark = self.digests.landmark_for(peer, &events).await;
        let _memory =
            self.slow_peers.memory(peer, bytes_of(events.iter().map(Disclosed::json))).await;

        let nonce = self.nonces.lock().remove(peer).unwrap_or_else(rand::random);
        let pdus = events.iter().map(Disclosed::json);
        let mut transaction = Transaction::with_nonce(&self.origin, nonce, pdus);
        drop(events);
        if let Some(landmark) = &landmark {
            transaction = transaction.with(&landmark.parameter());
        }
        let count = batch.iter().map(|(_, range)| range.end.0 - range.start.0).sum();
        // What the peer says of single events is not read: sending them again would not change it.
        match (self.attempt(peer, transaction, count, caution).await, landmark) {
            (Ok(answer), Some(landmark)) => self.digests.hear(peer, landmark, answer.body()).await,
            (Ok(_), None) => {}
            (Err(Outcome::PutAside), _) => {
                let mut change = wade_store::Batch::default();
                batch.iter().for_each(|(room, it)| change.note_refused_event(peer, room, it.start));
                self.store.commit(change).await?;
                return Ok(Outcome::PutAside);
            }
            (Err(outcome), _) => {
                self.nonces.lock().insert(peer.to_owned(), nonce);
                return Ok(outcome);
            }
        }
        self.note_backlogs(peer, &batch).await.map(|()| Outcome::Taken)
    }

    /// Notes the backlogs of which a plain `peer` has just taken a part, before its cursors pass that.
    async fn note_backlogs(&self, peer: &ServerName, batch: &Batch) -> Result<()> {
        let mut change = wade_store::Batch::default();
        for (id, range) in batch {
            let Some(room) = self.rooms.get(id) else { continue };
            let end = room.watch().borrow().outbox_end;
            if end.0.saturating_sub(range.start.0) >= SHORTEST_BACKLOG
                && !self.rosters.of(&room).wade.contains(peer)
            {
                change.note_pushed_backlog(id, peer, range.start..end);
            }
        }
        if !change.is_empty() {
            self.store.commit(change).await?;
        }
        Ok(())
    }

    /// Sends `count` events or EDUs. With `caution`, the peer has just taken an empty transaction.
    async fn attempt(
        &self,
        peer: &ServerName,
        transaction: Transaction,
        count: u32,
        caution: Option<Caution>,
    ) -> Result<Response<Bytes>, Outcome> {
        let send = async || {
            let error = match self.push(peer, transaction.clone(), caution).await {
                Ok(answer) => return Ok(Ok(answer)),
                Err(error) => error,
            };
            match (caution, error.anybodys_refusal().filter(|refusal| says_busy(refusal))) {
                (None, _) => Err(failure(peer, &error)),
                (Some(caution), Some(busy)) if caution.waits_for(busy.status) => {
                    Err(Outcome::Deferred { retry_after: busy.retry_after.unwrap_or(DEFERRAL) })
                }
                (Some(_), _) if count > 1 => Err(Outcome::Indigestible { count }),
                (Some(_), _) => Ok(Err(error)),
            }
        };
        if let Ok(answer) = send().await? {
            return Ok(answer);
        }
        // One failure may be chance, and what is put aside loses its place in the order.
        self.probe(peer).await.map_err(|error| failure(peer, &error))?;
        send().await?.map_err(|error| {
            tracing::warn!(%peer, %error, "a peer fails on one event or EDU, which is put aside");
            Outcome::PutAside
        })
    }

    async fn probe(&self, peer: &ServerName) -> Result<(), Error> {
        Transaction::empty(&self.origin).send(&self.transport, peer).await.map(drop)
    }

    async fn push(
        &self,
        peer: &ServerName,
        transaction: Transaction,
        caution: Option<Caution>,
    ) -> Result<Response<Bytes>, Error> {
        let send = |timeout| transaction.send_within(&self.transport, peer, timeout);
        self.slow_peers.time(peer, caution, send).await
    }

    pub(super) async fn load(&self, peer: &ServerName, batch: Batch) -> Result<Vec<Disclosed>> {
        let mut events = Vec::new();
        for (room, range) in batch {
            let Some(room) = self.rooms.get(&room) else { continue };
            let (some, omission) = self.stretches.for_peer(&room, range, peer).await?;
            if let Some(omission) = omission {
                let withheld = Input::Withheld(room.id().to_owned(), peer.to_owned(), omission);
                self.inputs.send(withheld).await.ok();
            }
            events.extend(some);
        }
        // We broadcast a peer's joins and leaves for it, and it has those already.
        events.retain(|event| event.sender().server_name() != peer);
        Ok(events)
    }
}

fn bytes_of<'a>(pdus: impl Iterator<Item = &'a RawValue>) -> usize {
    pdus.map(|json| json.get().len()).sum()
}

fn failure(peer: &ServerName, error: &Error) -> Outcome {
    tracing::debug!(%peer, %error, "a transaction failed");
    Outcome::Failed {
        retry_after: error.anybodys_refusal().and_then(|refusal| refusal.retry_after),
    }
}
