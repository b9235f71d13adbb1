//! Messages that a plain peer may read, and that we hold stripped because we may not.
//!
//! Synapse keeps the first copy that it gets, so it is left to get them from a server that has them whole.
//! But it drops what follows an event that it lacks. So if no such server is left, it gets our copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId, ServerName, api::federation::event::get_event};
use wade_keys::KeyRing;
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_protocol::Extension;
use wade_rooms::{Result, Room, View};

/// The peer is waiting.
const TIMEOUT: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 16;

#[derive(Clone)]
pub struct BlankCopies {
    pub keys: KeyRing,
    pub transport: Transport,
}

impl BlankCopies {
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
                    blank.insert(id, view.other_readers(&peer, &event)?);
                }
            }
            Ok(blank)
        };
        let blank = room.read(list).await?;
        // Each server is asked for one message, which stands for the others.
        let mut samples = BTreeMap::new();
        for (id, readers) in &blank {
            samples.extend(readers.iter().map(|server| (server.clone(), id.clone())));
        }
        let asked = samples.into_iter().take(MOST_ASKED);
        let asked =
            asked.map(async |(server, id)| self.may_hold(&server, &id).await.then_some(server));
        let holders = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
        let held =
            blank.into_iter().filter(|(_, readers)| readers.iter().any(|it| holders.contains(it)));
        Ok(held.map(|(id, _)| id).collect())
    }

    /// A server that has only just gone silent may be restarting.
    async fn may_hold(&self, server: &ServerName, event: &EventId) -> bool {
        let request = get_event::v1::Request::new(event.to_owned());
        let limits = Limits { timeout: TIMEOUT, ..Limits::up_to(sizes::EVENT_ANSWER) };
        match self.transport.send_within(server, request, limits).await {
            Ok(_) => true,
            Err(error) => error.denial().is_none() && self.transport.is_alive(server),
        }
    }
}
