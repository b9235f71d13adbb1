//! The conversation with one delegate in one room.
//!
//! One request at a time keeps the delegations in order and on one warm connection. A delegate
//! answers at once, so its silence shows long before a slow peer's would.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time::{self, Instant},
};
use wade_graph::Trust;
use wade_net::{Limits, Transport};
use wade_protocol::delegation::{Delegation, MAX_DELEGATIONS, Report, Request, Response, Task};
use wade_tasks::spawn_prompt_worker;

use crate::outbound::load::{LONGEST, Payload, TIMEOUT};

/// Time for a cold connection, and for the delegate to fetch our key.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(3), max_bytes: 4 << 20 };
/// Where one of the two is short, an answer may take so many times as long as those before it have.
const ALLOWANCE: u32 = 4;
const LONGEST_TIMEOUT: Duration = Duration::from_secs(12);

const MAX_WAITING: usize = 256;
const ASK_EVERY: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_mins(1);

/// It closes at the first failure, and when it has been idle.
pub(super) struct Line(mpsc::Sender<(Delegation, Open)>);

struct Open {
    taken_by: oneshot::Sender<Vec<OwnedServerName>>,
    deadline: Instant,
    /// The same, while the delegate says that it is still at work.
    last_deadline: Instant,
}

impl Line {
    pub(super) fn open(transport: Transport, room: &RoomId, delegate: &ServerName) -> Self {
        let (line, waiting) = mpsc::channel(MAX_WAITING);
        spawn_prompt_worker(
            "delegation",
            converse(transport, room.to_owned(), delegate.to_owned(), waiting),
        );
        Self(line)
    }

    pub(super) fn is_open(&self) -> bool {
        !self.0.is_closed()
    }

    /// Queues a delegation. Gives the peers that are said to have taken it, unless the delegate fails.
    /// Only one that is vouched for gets more time by saying that it is at work.
    pub(super) fn send(
        &self,
        payload: &Payload,
        task: Task,
        trust: Trust,
    ) -> oneshot::Receiver<Vec<OwnedServerName>> {
        let timeout = match task {
            Task::PushTo(_) => TIMEOUT + LIMITS.timeout,
            // A coordinator needs time for delegates of its own to fail.
            Task::ShareOutAllBut(_) => TIMEOUT + 3 * LIMITS.timeout,
        };
        let pdus = payload.iter().map(|(_, json)| json.clone()).collect();
        let delegation = Delegation { ticket: rand::random(), pdus, task };
        let (taken_by, report) = oneshot::channel();
        let deadline = Instant::now() + timeout;
        let more = if trust == Trust::Vouched { LONGEST - TIMEOUT } else { Duration::ZERO };
        let open = Open { taken_by, deadline, last_deadline: deadline + more };
        self.0.try_send((delegation, open)).ok();
        report
    }
}

async fn converse(
    transport: Transport,
    room: OwnedRoomId,
    delegate: OwnedServerName,
    mut waiting: mpsc::Receiver<(Delegation, Open)>,
) {
    let (mut open, mut limits) = (HashMap::<u32, Open>::new(), LIMITS);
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
        let (request, asked) = (Request::new(room.clone(), delegations), Instant::now());
        let Response { reports, under_way } =
            match transport.send_within(&delegate, request, limits).await {
                Ok(answer) => answer,
                Err(error) => return tracing::debug!(%room, %delegate, %error, "a delegate failed"),
            };
        let allowed = (ALLOWANCE * asked.elapsed()).max(limits.timeout * 7 / 8);
        limits.timeout = allowed.clamp(LIMITS.timeout, LONGEST_TIMEOUT);
        for Report { ticket, taken_by } in reports {
            open.remove(&ticket).map(|open| open.taken_by.send(taken_by));
        }
        let (now, under_way) = (Instant::now(), HashSet::<_>::from_iter(under_way));
        let is_overdue = |(ticket, open): (_, &Open)| match under_way.contains(ticket) {
            true => open.last_deadline < now,
            false => open.deadline < now,
        };
        if open.iter().any(is_overdue) {
            return tracing::debug!(%room, %delegate, "a delegate did not report");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io, sync::Arc};

    use futures_util::{FutureExt, future::BoxFuture};
    use ruma::{room_id, server_name};
    use serde_json::{Value, json};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use wade_graph::Identity;
    use wade_net::{Network, Settings, Stream};

    use super::*;

    /// It answers by the first ticket that it was given, and by the time since.
    #[derive(Debug)]
    struct Delegate(fn(&Value, Duration) -> Value);

    impl Network for Delegate {
        fn connect(&self, _: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
            let ((ours, mut theirs), answer, began) = (duplex(4096), self.0, Instant::now());
            tokio::spawn(async move {
                let (mut request, mut first) = (Vec::new(), None::<Value>);
                while theirs.read_buf(&mut request).await.ok()? > 0 {
                    let Some((_, body)) = str::from_utf8(&request).ok()?.split_once("\r\n\r\n")
                    else {
                        continue;
                    };
                    let Ok(body) = serde_json::from_str(body) else { continue };
                    let ticket = &first.get_or_insert(body)["commissions"][0]["ticket"];
                    let body = answer(ticket, began.elapsed()).to_string();
                    let whole =
                        format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
                    theirs.write_all(whole.as_bytes()).await.ok()?;
                    request.clear();
                }
                Some(())
            });
            async { Ok(Box::new(ours) as _) }.boxed()
        }
    }

    /// Whether the delegate's report is heard, and after how many seconds the origin stops waiting.
    async fn outcome(delegate: Delegate, trust: Trust) -> (bool, u64) {
        let us = Identity::from_seed("us".try_into().unwrap(), "1".into(), &[1; 32]);
        let settings = Settings { network: Some(Arc::new(delegate)), ..Settings::default() };
        let (transport, began) = (Transport::new(us.into(), settings).unwrap(), Instant::now());
        let line = Line::open(transport, room_id!("!room:us"), server_name!("delegate"));
        let report = line.send(&Payload::default(), Task::PushTo(Vec::new()), trust).await;
        (report.is_ok(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_delegate_is_waited_for_while_it_is_at_work_but_not_for_ever() {
        let slow = Delegate(|ticket, elapsed| match elapsed.as_secs() {
            ..20 => json!({ "reports": [], "under_way": [ticket] }),
            _ => json!({ "reports": [{ "ticket": ticket, "taken_by": [] }] }),
        });
        assert_eq!(outcome(slow, Trust::Vouched).await, (true, 20));
        let silent = Delegate(|_, _| json!({ "reports": [] }));
        assert_eq!(outcome(silent, Trust::Vouched).await, (false, 12));
        let endless = || Delegate(|ticket, _| json!({ "reports": [], "under_way": [ticket] }));
        assert_eq!(outcome(endless(), Trust::Vouched).await, (false, 49));
        assert_eq!(outcome(endless(), Trust::Stranger).await, (false, 12));
    }
}
