//! The conversation with one carrier in one room.
//!
//! One request at a time keeps the commissions in order and on one warm connection. A carrier
//! answers at once, so its silence shows long before a slow peer's would.

use std::{collections::HashMap, time::Duration};

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time::{self, Instant},
};
use wade_net::{Limits, Transport};
use wade_protocol::delegation::{Commission, MAX_COMMISSIONS, Report, Request, Task};

use crate::outbound::load::{Cargo, PATIENCE};

/// Time for a cold connection, and for the carrier to fetch our key.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(3), max_bytes: 4 << 20 };

const MAX_WAITING: usize = 256;
const ASK_EVERY: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_mins(1);

/// It closes at the first failure, and when it has been idle.
pub(super) struct Line(mpsc::Sender<(Commission, Open)>);

struct Open {
    taken_by: oneshot::Sender<Vec<OwnedServerName>>,
    deadline: Instant,
}

impl Line {
    pub(super) fn open(transport: Transport, room: &RoomId, carrier: &ServerName) -> Self {
        let (line, waiting) = mpsc::channel(MAX_WAITING);
        tokio::spawn(converse(transport, room.to_owned(), carrier.to_owned(), waiting));
        Self(line)
    }

    pub(super) fn is_open(&self) -> bool {
        !self.0.is_closed()
    }

    /// Queues a commission. Gives the peers that are said to have taken it, unless the carrier fails.
    pub(super) fn send(
        &self,
        cargo: &Cargo,
        task: Task,
    ) -> oneshot::Receiver<Vec<OwnedServerName>> {
        let patience = match task {
            Task::PushTo(_) => PATIENCE + LIMITS.timeout,
            // An agent needs time for carriers of its own to fail.
            Task::ShareOutAllBut(_) => PATIENCE + 3 * LIMITS.timeout,
        };
        let pdus = cargo.iter().map(|(_, json)| json.clone()).collect();
        let commission = Commission { ticket: rand::random(), pdus, task };
        let (taken_by, report) = oneshot::channel();
        self.0.try_send((commission, Open { taken_by, deadline: Instant::now() + patience })).ok();
        report
    }
}

async fn converse(
    transport: Transport,
    room: OwnedRoomId,
    carrier: OwnedServerName,
    mut waiting: mpsc::Receiver<(Commission, Open)>,
) {
    let mut open = HashMap::<u32, Open>::new();
    loop {
        let (mut new, pause) = (Vec::new(), if open.is_empty() { IDLE } else { ASK_EVERY });
        time::timeout(pause, waiting.recv_many(&mut new, MAX_COMMISSIONS)).await.ok();
        if new.is_empty() && (open.is_empty() || waiting.is_closed()) {
            return;
        }
        let mut commissions = Vec::new();
        for (commission, awaited) in new {
            open.insert(commission.ticket, awaited);
            commissions.push(commission);
        }
        let request = Request::new(room.clone(), commissions);
        let reports = match transport.send_within(&carrier, request, LIMITS).await {
            Ok(answer) => answer.reports,
            Err(error) => return tracing::debug!(%room, %carrier, %error, "a carrier failed"),
        };
        for Report { ticket, taken_by } in reports {
            open.remove(&ticket).map(|open| open.taken_by.send(taken_by));
        }
        if open.values().any(|open| open.deadline < Instant::now()) {
            return tracing::debug!(%room, %carrier, "a carrier did not report");
        }
    }
}
