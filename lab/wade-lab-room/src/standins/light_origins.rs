//! Light origins: the stand-ins' events enter the real servers' gossip, in place of being pushed to each.
//!
//! A few real servers then meet the keys, speakers and graph of thousands, by the way that these
//! would take among Wade servers. One stand-in of each shard is a guest of some of them, and streams
//! them all that its shard makes, in the format of `docs/extensions.md`.

use std::{collections::HashMap, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use ruma::{OwnedServerName, RoomId, ServerName};
use tokio::time::sleep;
use wade_lab_check::history::{Id, Push, Recorder};

use super::{StandIn, outbox::Outgoing, short, tally::Counter};
use crate::{Call, FederationClient};

pub(super) const EXTENSION: &str = "org.riverbendcommons.relay";

const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT: &[u8] = b":\n\n";
/// Minutes of the peak. A host that has not read for so long is left to fetch what follows.
const MAX_UNREAD_BYTES: usize = 64 << 20;
const BETWEEN_VISITS: Duration = Duration::from_secs(1);

pub(super) struct LightOrigins {
    unread: HashMap<OwnedServerName, Arc<Mutex<Unread>>>,
    recorder: Recorder,
    counter: Counter,
}

/// What one host has yet to read.
#[derive(Default)]
struct Unread {
    lines: Vec<u8>,
    events: Vec<Id>,
}

impl LightOrigins {
    pub(super) fn new(hosts: &[OwnedServerName], recorder: Recorder, counter: Counter) -> Self {
        Self {
            unread: hosts.iter().map(|host| (host.clone(), Arc::default())).collect(),
            recorder,
            counter,
        }
    }

    pub(super) fn write(&self, event: &Outgoing) {
        for mut unread in self.unread.values().map(|it| it.lock()) {
            if unread.lines.len() < MAX_UNREAD_BYTES {
                unread.lines.extend([b"data: pdu ", &event.pdu[..], b"\n\n"].concat());
                unread.events.push(short(event.id));
            } else {
                self.counter.count(|tally| &mut tally.dropped);
            }
        }
    }

    /// The stream for a server that follows its guest back, if that is one of the hosts.
    ///
    /// A stream has no answers, so what is written to it counts as acknowledged.
    pub(super) fn stream(
        &self,
        guest: &ServerName,
        host: &ServerName,
    ) -> Option<impl Stream<Item = io::Result<Bytes>> + use<>> {
        let (unread, recorder) = (self.unread.get(host)?.clone(), self.recorder.clone());
        let (from, to) = (guest.to_string(), host.to_string());
        Some(stream::repeat(TICK).then(sleep).map(move |()| {
            let Unread { lines, events } = mem::take(&mut *unread.lock());
            if events.is_empty() {
                return Ok(HEARTBEAT.into());
            }
            let (from, to, now) = (from.clone(), to.clone(), recorder.now());
            recorder.record(Push { from, to, sent: now, done: now, acknowledged: events });
            Ok(lines.into())
        }))
    }

    /// Has `guest` stay with each host, and come back whenever it is sent away.
    pub(super) fn visit(&self, guest: &StandIn, room: &RoomId, client: &Arc<FederationClient>) {
        for host in self.unread.keys() {
            let uri = format!("/_matrix/federation/unstable/{EXTENSION}/{room}?role=guest");
            let (caller, host, client) = (guest.caller.clone(), host.clone(), client.clone());
            guest.tasks.spawn(async move {
                loop {
                    // It fails until the host has started.
                    _ = client.listen(&caller, &host, Call::get(&uri)).await;
                    sleep(BETWEEN_VISITS).await;
                }
            });
        }
    }
}
