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

use crate::{
    delivery::load::{Cargo, PATIENCE},
    extension::carry::{Commission, MAX_COMMISSIONS, Report, Request, Role},
};

/// Time for a cold connection, and for the carrier to fetch our key.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(3), max_bytes: 4 << 20 };

const MAX_WAITING: usize = 256;
const ASK_EVERY: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_mins(1);

/// It closes at the first failure, and when it has been idle.
pub(super) struct Line(mpsc::Sender<(Commission, Open)>);

struct Open {
    missed: oneshot::Sender<Vec<u32>>,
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

    /// Queues a commission. Gives whether each peer is reported to have taken it, unless the
    /// carrier fails.
    pub(super) fn send(
        &self,
        cargo: &Cargo,
        peers: &[OwnedServerName],
        role: Role,
    ) -> impl Future<Output = Option<Vec<bool>>> + use<> {
        let pdus = cargo.iter().map(|(_, json)| json.clone()).collect();
        let commission =
            Commission { ticket: rand::random(), pdus, destinations: peers.to_vec(), role };
        // An agent needs time for a carrier of its own to fail.
        let patience = PATIENCE + LIMITS.timeout * if role == Role::Agent { 3 } else { 1 };
        let ((missed, report), mut taken) = (oneshot::channel(), vec![true; peers.len()]);
        self.0.try_send((commission, Open { missed, deadline: Instant::now() + patience })).ok();
        async move {
            for place in report.await.ok()? {
                *taken.get_mut(place as usize)? = false;
            }
            Some(taken)
        }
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
        for Report { ticket, missed } in reports {
            open.remove(&ticket).map(|open| open.missed.send(missed));
        }
        if open.values().any(|open| open.deadline < Instant::now()) {
            return tracing::debug!(%room, %carrier, "a carrier did not report");
        }
    }
}
