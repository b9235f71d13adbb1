//! Messages that a plain peer may read, and that we hold stripped: because we may not, or because we have
//! yet to find their content.
//!
//! Synapse keeps the first copy that it gets, so it is left to get them from a server that has them whole.
//! But it drops what follows an event that it lacks. So if no such server is left, it gets our copy.
//! No time ends that wait: what follows is only late while the peer cannot reach that server, and a blank is for good.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId, OwnedServerName, ServerName, api::federation::event::get_event};
use wade_graph::Body;
use wade_keys::{KeyRing, verify::parse};
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_protocol::Extension;
use wade_rooms::{Result, Room, View};

/// The peer is waiting.
const TIMEOUT: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 16;

#[derive(Clone)]
pub struct BlankCopies {
    keys: KeyRing,
    transport: Transport,
}

/// A server that may read a message, and whether we may too.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Reader {
    server: OwnedServerName,
    is_visible: bool,
}

impl BlankCopies {
    pub(crate) fn new(keys: KeyRing, transport: Transport) -> Self {
        Self { keys, transport }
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
        let peer = peer.to_owned();
        let list = move |view: &View| -> Result<_> {
            let mut blank = BTreeMap::new();
            for id in events {
                if let Some(event) = view.find(&id)?
                    && view.is_blank_for(&peer, &event)?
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
