//! Messages that a plain peer may read, and that we hold stripped: because we may not, or because we have
//! yet to find their content.
//!
//! Synapse keeps the first copy that it gets, so it is left to get them from a server that has them whole.
//! But it drops what follows an event that it lacks. So if no such server is left, it gets our copy.
//! So it does after some minutes, since a server that answers us may never reach the peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use quick_cache::sync::Cache;
use ruma::{EventId, OwnedEventId, OwnedServerName, ServerName, api::federation::event::get_event};
use tokio::time::Instant;
use wade_graph::Body;
use wade_keys::{KeyRing, verify::parse};
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_protocol::Extension;
use wade_rooms::{Result, Room, View};

/// The peer is waiting.
const TIMEOUT: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 16;
/// For so long the peer may have to do without all that follows a message.
const PATIENCE: Duration = Duration::from_mins(5);
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Clone)]
pub struct BlankCopies {
    keys: KeyRing,
    transport: Transport,
    waits: Waits,
}

/// A server that may read a message, and whether we may too.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Reader {
    server: OwnedServerName,
    is_visible: bool,
}

/// When each peer was first seen to need each message.
#[derive(Clone)]
struct Waits(Arc<Cache<(OwnedServerName, OwnedEventId), Instant>>);

impl Waits {
    fn new() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }

    /// The first call begins the wait.
    fn may_go_on(&self, peer: &ServerName, message: &EventId) -> bool {
        let key = (peer.to_owned(), message.to_owned());
        let began = self.0.get(&key);
        if began.is_none() {
            self.0.insert(key, Instant::now());
        }
        began.is_none_or(|began| began.elapsed() < PATIENCE)
    }
}

impl BlankCopies {
    pub(crate) fn new(keys: KeyRing, transport: Transport) -> Self {
        Self { keys, transport, waits: Waits::new() }
    }

    /// Those of `events` that `peer` is to get elsewhere. A Wade server seeks the content by itself.
    pub async fn withheld_from(
        &self,
        peer: &ServerName,
        room: &Room,
        events: Vec<OwnedEventId>,
    ) -> Result<BTreeSet<OwnedEventId>> {
        if events.is_empty() || self.keys.shares(peer, Extension::Heads) {
            return Ok(BTreeSet::new());
        }
        let (peer, waits) = (peer.to_owned(), self.waits.clone());
        let list = move |view: &View| -> Result<_> {
            let mut blank = BTreeMap::new();
            for id in events {
                if let Some(event) = view.find(&id)?
                    && view.is_blank_for(&peer, &event)?
                    && waits.may_go_on(&peer, &id)
                {
                    let is_visible = view.is_visible_to_us(&event)?;
                    let readers = view.other_readers(&peer, &event)?.into_iter();
                    blank.insert(
                        id,
                        Vec::from_iter(readers.map(|server| Reader { server, is_visible })),
                    );
                }
            }
            Ok(blank)
        };
        let blank = room.read(list).await?;
        // Each server is asked for one message of each kind, which stands for the others.
        let mut samples = BTreeMap::new();
        for (id, readers) in &blank {
            samples.extend(readers.iter().map(|reader| (reader.clone(), id.clone())));
        }
        let asked = samples.into_iter().take(MOST_ASKED);
        let asked = asked
            .map(async |(reader, id)| self.may_hold(&reader, room, &id).await.then_some(reader));
        let holders = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
        let held =
            blank.into_iter().filter(|(_, readers)| readers.iter().any(|it| holders.contains(it)));
        Ok(held.map(|(id, _)| id).collect())
    }

    /// Whether the `reader` may have `event` whole. Its copy shows that only if we may read the event too.
    /// A server that has only just gone silent may be restarting.
    async fn may_hold(&self, reader: &Reader, room: &Room, event: &EventId) -> bool {
        let Reader { server, is_visible } = reader;
        let request = get_event::v1::Request::new(event.to_owned());
        let limits = Limits { timeout: TIMEOUT, ..Limits::up_to(sizes::EVENT_ANSWER) };
        match self.transport.send_within(server, request, limits).await {
            Ok(answer) => {
                let Ok(mut copy) = parse(room.version(), room.id(), &answer.pdu) else {
                    return false;
                };
                // We have stripped it ourselves if Synapse cannot store it, and ours is then the one to give.
                copy.id() == event
                    && copy.make_storable().is_ok()
                    && (copy.body() == Body::Intact || !is_visible)
            }
            Err(error) => error.denial().is_none() && self.transport.is_alive(server),
        }
    }
}

#[cfg(test)]
mod tests {
    use ruma::{event_id, server_name};
    use tokio::time::advance;

    use super::{PATIENCE, Waits};

    #[tokio::test(start_paused = true)]
    async fn each_peers_wait_for_each_whole_copy_ends_however_often_it_asks() {
        let (waits, peer, message) = (Waits::new(), server_name!("a.test"), event_id!("$one"));
        for _ in 0..2 {
            assert!(waits.may_go_on(peer, message));
            advance(PATIENCE / 2).await;
        }
        assert!(!waits.may_go_on(peer, message));
        assert!(waits.may_go_on(server_name!("b.test"), message));
        assert!(waits.may_go_on(peer, event_id!("$two")));
        assert!(!waits.may_go_on(peer, message));
    }
}
