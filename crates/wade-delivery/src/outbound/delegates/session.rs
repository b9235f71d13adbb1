//! The conversation with one delegate in one room.
//!
//! One request at a time keeps the delegations in order and on one warm connection. A delegate
//! answers at once, so its silence shows long before a slow peer's would.

use std::{collections::HashMap, time::Duration};

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time::{self, Instant},
};
use wade_net::{Limits, Transport};
use wade_protocol::delegation::{Delegation, MAX_DELEGATIONS, Report, Request, Task};
use wade_tasks::spawn_worker;

use crate::outbound::load::{Payload, TIMEOUT};

/// Time for a cold connection, and for the delegate to fetch our key.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(3), max_bytes: 4 << 20 };

const MAX_WAITING: usize = 256;
const ASK_EVERY: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_mins(1);

/// It closes at the first failure, and when it has been idle.
pub(super) struct Line(mpsc::Sender<(Delegation, Open)>);

struct Open {
    taken_by: oneshot::Sender<Vec<OwnedServerName>>,
    deadline: Instant,
}

impl Line {
    pub(super) fn open(transport: Transport, room: &RoomId, delegate: &ServerName) -> Self {
        let (line, waiting) = mpsc::channel(MAX_WAITING);
        spawn_worker(
            "delegation",
            converse(transport, room.to_owned(), delegate.to_owned(), waiting),
        );
        Self(line)
    }

    pub(super) fn is_open(&self) -> bool {
        !self.0.is_closed()
    }

    /// Queues a delegation. Gives the peers that are said to have taken it, unless the delegate fails.
    pub(super) fn send(
        &self,
        payload: &Payload,
        task: Task,
    ) -> oneshot::Receiver<Vec<OwnedServerName>> {
        let timeout = match task {
            Task::PushTo(_) => TIMEOUT + LIMITS.timeout,
            // A coordinator needs time for delegates of its own to fail.
            Task::ShareOutAllBut(_) => TIMEOUT + 3 * LIMITS.timeout,
        };
        let pdus = payload.iter().map(|(_, json)| json.clone()).collect();
        let delegation = Delegation { ticket: rand::random(), pdus, task };
        let (taken_by, report) = oneshot::channel();
        self.0.try_send((delegation, Open { taken_by, deadline: Instant::now() + timeout })).ok();
        report
    }
}

async fn converse(
    transport: Transport,
    room: OwnedRoomId,
    delegate: OwnedServerName,
    mut waiting: mpsc::Receiver<(Delegation, Open)>,
) {
    let mut open = HashMap::<u32, Open>::new();
    loop {
        let (mut new, pause) = (Vec::new(), if open.is_empty() { IDLE } else { ASK_EVERY });
        time::timeout(pause, waiting.recv_many(&mut new, MAX_DELEGATIONS)).await.ok();
        if new.is_empty() && (open.is_empty() || waiting.is_closed()) {
            return;
        }
        let mut delegations = Vec::new();
        for (delegation, awaited) in new {
            open.insert(delegation.ticket, awaited);
            delegations.push(delegation);
        }
        let request = Request::new(room.clone(), delegations);
        let reports = match transport.send_within(&delegate, request, LIMITS).await {
            Ok(answer) => answer.reports,
            Err(error) => return tracing::debug!(%room, %delegate, %error, "a delegate failed"),
        };
        for Report { ticket, taken_by } in reports {
            open.remove(&ticket).map(|open| open.taken_by.send(taken_by));
        }
        if open.values().any(|open| open.deadline < Instant::now()) {
            return tracing::debug!(%room, %delegate, "a delegate did not report");
        }
    }
}
