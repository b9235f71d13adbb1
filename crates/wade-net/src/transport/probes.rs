//! Timing the [uplink](crate::Uplink)'s queue, while much is being sent.
//!
//! Our other requests will not do. A peer answers a transaction once it has its keys, so a newcomer on
//! a slow line makes all of them late at once. A probe asks for `/version`, and any answer counts.

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use http::Request;
use ruma::OwnedServerName;
use tokio::time::{self, Instant};
use tokio_util::sync::CancellationToken;
use wade_tasks::spawn_worker;

use super::{Afterwards, MAX_REFUSAL_BYTES, Shared, Transport};
use crate::{
    Uplink, body,
    connect::Connection,
    pool::{Length, Urgency},
};

/// A round asks so many peers, and ends with the second answer. So one peer that is on our side of the
/// link has no say, and nor have two that are slow.
const PEERS: usize = 4;
const ANSWERS: usize = 2;

const SHORTEST_ROUND: Duration = Duration::from_millis(100);
/// For a probe, or a connection. Another peer is then asked.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A queue of ours delays all answers alike. A peer that is so far behind the others is slow, and is replaced.
const STRAGGLING: Duration = Duration::from_millis(500);
const CONNECTIONS_KEPT_FOR: Duration = Duration::from_mins(1);

/// How often we look whether our own tasks run on time, and how many of them a probe goes through.
const TICK: Duration = Duration::from_millis(10);
const TASKS: u32 = 2;

/// A connection that is on its way or has a probe under way, with the round of that.
type Busy = BoxFuture<'static, (OwnedServerName, Option<Connection>, Option<Instant>)>;

#[derive(Default)]
struct Prober {
    peers: Vec<OwnedServerName>,
    idle: Vec<(OwnedServerName, Connection)>,
    busy: FuturesUnordered<Busy>,
}

pub(super) fn start(shared: &Arc<Shared>) {
    spawn_worker("probing the uplink", run(Arc::downgrade(shared), shared.uplink.clone()));
}

async fn run(shared: Weak<Shared>, uplink: Uplink) {
    let mut prober = Prober::default();
    loop {
        if !uplink.is_busy() {
            let waiting = prober.settle_during(uplink.until_busy());
            if time::timeout(CONNECTIONS_KEPT_FOR, waiting).await.is_err() {
                prober = Prober::default();
                uplink.until_busy().await;
            }
        }
        let Some(shared) = shared.upgrade() else { return };
        prober.recruit(Transport(shared, Afterwards::Close));
        let next = Instant::now() + SHORTEST_ROUND;
        prober.round(&uplink).await;
        prober.settle_during(time::sleep_until(next)).await;
    }
}

impl Prober {
    /// Fills the places with peers that have answered lately.
    fn recruit(&mut self, transport: Transport) {
        let wanted = PEERS - self.peers.len();
        for peer in transport.0.last_answers.some_others(wanted, &self.peers) {
            self.peers.push(peer.clone());
            let transport = transport.clone();
            let connect = async move {
                let connect = async {
                    let turn = transport.0.pool.turn(&peer, Length::Short).await.ok()?;
                    match turn.idle_connection(Urgency::Usual) {
                        Some(parked) => parked.resume().await,
                        None => transport.connect(&peer).await.ok(),
                    }
                };
                let connection = time::timeout(TIMEOUT, connect).await.ok().flatten();
                (peer, connection, None)
            };
            self.busy.push(connect.boxed());
        }
        while let Some(Some(ended)) = self.busy.next().now_or_never() {
            self.settle(ended);
        }
    }

    /// `None` if too few peers could be asked, or have answered.
    async fn round(&mut self, uplink: &Uplink) -> Option<()> {
        // With fewer, one slow peer would pass for a slow link.
        if self.idle.len() <= ANSWERS {
            return None;
        }
        let mut round = uplink.begin_round();
        let began = round.began;
        let has_ended = CancellationToken::new();
        let _ending = has_ended.clone().drop_guard();
        let probes = self.idle.drain(..).map(|(peer, connection)| {
            let straggles = has_ended.clone().cancelled_owned().then(|()| time::sleep(STRAGGLING));
            let answer = async move {
                tokio::select! {
                    biased;
                    answer = time::timeout(TIMEOUT, probe(connection)) => answer.ok().flatten(),
                    () = straggles => None,
                }
            };
            answer.map(move |it| (peer, it, Some(began))).boxed()
        });
        self.busy.extend(probes);
        let mut answers = 0;
        while answers < ANSWERS {
            let due = Instant::now() + TICK;
            if let Ok(ended) = time::timeout_at(due, self.busy.next()).await {
                answers += usize::from(self.settle(ended?) == Some(began));
            }
            round.stalled = round.stalled.max(TASKS * due.elapsed());
        }
        round.took = began.elapsed();
        uplink.end_round(round);
        Some(())
    }

    async fn settle_during(&mut self, wait: impl Future<Output = ()>) {
        let mut wait = pin!(wait);
        loop {
            tokio::select! {
                biased;
                Some(ended) = self.busy.next() => drop(self.settle(ended)),
                () = &mut wait => return,
            }
        }
    }

    /// Gives the round whose probe has been answered, if any has.
    fn settle(&mut self, (peer, connection, round): <Busy as Future>::Output) -> Option<Instant> {
        let Some(connection) = connection else {
            self.peers.retain(|it| *it != peer);
            return None;
        };
        self.idle.push((peer, connection));
        round
    }
}

async fn probe(mut connection: Connection) -> Option<Connection> {
    let request = Request::get("/_matrix/federation/v1/version").body(Bytes::new()).ok()?;
    body::read(connection.send(request).await.ok()?, MAX_REFUSAL_BYTES, |_| {}).await.ok()?;
    Some(connection)
}
