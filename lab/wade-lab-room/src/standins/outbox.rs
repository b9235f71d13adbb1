//! Pushing events as plain servers do: one transaction in flight from each origin to each
//! destination, repeated until it is acknowledged.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::time::sleep;
use wade_lab_check::history::{Push, Recorder};

use super::{
    StandIn, audience::Destination, light_origins::LightOrigins, now, short, tally::Counter,
};
use crate::{Call, FederationClient, pdu::Id, server::Rank};

const MAX_PDUS: usize = 50;
/// Three quarters of an hour of the busiest server's peak. Beyond it the oldest events are dropped.
const MAX_QUEUED: usize = 100_000;
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_secs(5);

pub(super) struct Outgoing {
    pub(super) id: Id,
    pub(super) pdu: Bytes,
}

type Lanes = HashMap<(Rank, Destination), VecDeque<Arc<Outgoing>>>;

pub(super) struct Outbox {
    /// A lane is here for exactly as long as a task is emptying it.
    lanes: Mutex<Lanes>,
    pub(super) light_origins: LightOrigins,
    backlog: AtomicU64,
    next_transaction: AtomicU64,
    client: Arc<FederationClient>,
    recorder: Recorder,
    counter: Counter,
}

/// The answer to a transaction.
#[derive(Deserialize)]
struct Verdicts {
    #[serde(default)]
    pdus: HashMap<String, Verdict>,
}

#[derive(Deserialize)]
struct Verdict {
    error: Option<String>,
}

impl Outbox {
    pub(super) fn new(
        client: Arc<FederationClient>,
        light_origins: LightOrigins,
        recorder: Recorder,
        counter: Counter,
    ) -> Self {
        let (lanes, backlog) = Default::default();
        let next_transaction = AtomicU64::new(now().as_micros() as u64);
        Self { lanes, light_origins, backlog, next_transaction, client, recorder, counter }
    }

    pub(super) fn backlog(&self) -> u64 {
        self.backlog.load(Ordering::Relaxed)
    }

    pub(super) fn push(
        self: &Arc<Self>,
        event: Outgoing,
        from: &Arc<StandIn>,
        to: Vec<Destination>,
    ) {
        self.light_origins.write(&event);
        let event = Arc::new(event);
        let (mut lanes, mut opened) = (self.lanes.lock(), Vec::new());
        for destination in to {
            let lane = match lanes.entry((from.rank, destination.clone())) {
                Entry::Occupied(lane) => lane.into_mut(),
                Entry::Vacant(lane) => {
                    opened.push(destination);
                    lane.insert(VecDeque::new())
                }
            };
            lane.push_back(event.clone());
            if lane.len() > MAX_QUEUED {
                lane.pop_front();
                self.counter.count(|tally| &mut tally.dropped);
            } else {
                self.backlog.fetch_add(1, Ordering::Relaxed);
            }
        }
        drop(lanes);
        opened.into_iter().for_each(|to| from.tasks.spawn(self.clone().drain(from.clone(), to)));
    }

    async fn drain(self: Arc<Self>, from: Arc<StandIn>, to: Destination) {
        while let Some(batch) = self.take((from.rank, to.clone())) {
            self.deliver(&batch, &from, &to).await;
            self.backlog.fetch_sub(batch.len() as u64, Ordering::Relaxed);
        }
    }

    fn take(&self, lane: (Rank, Destination)) -> Option<Vec<Arc<Outgoing>>> {
        let mut lanes = self.lanes.lock();
        let queue = lanes.get_mut(&lane)?;
        if queue.is_empty() {
            lanes.remove(&lane);
            return None;
        }
        Some(queue.drain(..queue.len().min(MAX_PDUS)).collect())
    }

    async fn deliver(&self, batch: &[Arc<Outgoing>], from: &StandIn, to: &Destination) {
        let is_real = matches!(to, Destination::Real(_));
        let mut pdus: Vec<_> = batch.iter().map(|event| event.pdu.clone()).collect();
        let forged = usize::from(is_real && from.conduct.distort_pdus(&mut pdus));
        let body = transaction(from, &pdus);
        let number = self.next_transaction.fetch_add(1, Ordering::Relaxed);
        let uri = format!("/_matrix/federation/v1/send/{number}");

        let mut wait = FIRST_RETRY;
        let (sent, verdicts) = loop {
            let sent = self.recorder.now();
            match self.attempt(from, to, Call::put(&uri, &body)).await {
                Ok(verdicts) => break (sent, verdicts),
                Err(_) => self.counter.count(|tally| &mut tally.retries),
            }
            sleep(wait).await;
            wait = LONGEST_RETRY.min(wait * 2);
        };

        let mut acknowledged = Vec::new();
        for Outgoing { id, .. } in batch[forged..].iter().map(Arc::as_ref) {
            match verdicts.pdus.get(id.as_str()).and_then(|verdict| verdict.error.as_ref()) {
                None => acknowledged.push(short(*id)),
                Some(why) => {
                    let why = format!("{} refused {id:?}: {why}", to.name());
                    self.counter.complain(|tally| &mut tally.bounced, why);
                }
            }
        }
        if is_real {
            let (from, to) = (from.caller.name.to_string(), to.name().to_string());
            self.recorder.record(Push { from, to, sent, done: self.recorder.now(), acknowledged });
        }
    }

    async fn attempt(
        &self,
        from: &StandIn,
        to: &Destination,
        call: Call<'_>,
    ) -> Result<Verdicts, String> {
        let answer = self.client.call(&from.caller, to.name(), call).await;
        let (head, body) = answer.map_err(|why| why.to_string())?.into_parts();
        if head.status != http::StatusCode::OK {
            return Err(format!("{} {:.200}", head.status, String::from_utf8_lossy(&body)));
        }
        serde_json::from_slice(&body).map_err(|why| why.to_string())
    }
}

fn transaction(from: &StandIn, pdus: &[Bytes]) -> Box<RawValue> {
    #[derive(serde::Serialize)]
    struct Transaction<'a> {
        origin: &'a str,
        origin_server_ts: u128,
        pdus: Vec<&'a RawValue>,
    }

    let pdus = pdus.iter().map(|pdu| serde_json::from_slice(pdu).expect("held events parse"));
    let (origin, origin_server_ts) = (from.caller.name.as_str(), now().as_millis());
    to_raw_value(&Transaction { origin, origin_server_ts, pdus: pdus.collect() })
        .expect("every key is a string")
}
