//! Light origins: the stand-ins' events enter the real servers' gossip, in place of being pushed to each.
//!
//! A few real servers then meet the keys, speakers and graph of thousands, by the way that these
//! would take among Wade servers. One stand-in of each shard is a guest of some of them, and streams
//! them all that its shard makes, in the format of `docs/extensions.md`.

use std::{collections::HashMap, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{Stream, stream};
use parking_lot::Mutex;
use ruma::{OwnedServerName, RoomId, ServerName};
use tokio::time::sleep;

use super::{StandIn, tally::Counter};
use crate::{Call, FederationClient};

pub(super) const EXTENSION: &str = "org.riverbendcommons.relay";

const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT: &[u8] = b":\n\n";
/// Minutes of the peak. A host that has not read for so long is left to fetch what follows.
const MAX_UNREAD_BYTES: usize = 64 << 20;
const BETWEEN_VISITS: Duration = Duration::from_secs(1);

/// For each host, what it has yet to read.
pub(super) struct LightOrigins {
    unread: HashMap<OwnedServerName, Arc<Mutex<Vec<u8>>>>,
    counter: Counter,
}

impl LightOrigins {
    pub(super) fn new(hosts: &[OwnedServerName], counter: Counter) -> Self {
        Self { unread: hosts.iter().map(|host| (host.clone(), Arc::default())).collect(), counter }
    }

    pub(super) fn write(&self, pdu: &[u8]) {
        for mut unread in self.unread.values().map(|it| it.lock()) {
            if unread.len() < MAX_UNREAD_BYTES {
                unread.extend([b"data: pdu ", pdu, b"\n\n"].concat());
            } else {
                self.counter.count(|tally| &mut tally.dropped);
            }
        }
    }

    /// The stream for a server that follows its guest back, if that is one of the hosts.
    pub(super) fn stream(
        &self,
        host: &ServerName,
    ) -> Option<impl Stream<Item = io::Result<Bytes>> + use<>> {
        Some(stream::unfold(self.unread.get(host)?.clone(), async |unread| {
            sleep(TICK).await;
            let news = mem::take(&mut *unread.lock());
            Some((Ok(if news.is_empty() { HEARTBEAT.into() } else { news.into() }), unread))
        }))
    }

    /// Has `guest` stay with each host, and come back whenever it is sent away.
    pub(super) fn visit(&self, guest: &StandIn, room: &RoomId, client: &Arc<FederationClient>) {
        for host in self.unread.keys().cloned() {
            let uri = format!("/_matrix/federation/unstable/{EXTENSION}/{room}?role=guest");
            let (caller, client) = (guest.caller.clone(), client.clone());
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
