//! Reading a stretch of an outbox once for all the peers that are owed it.

use std::{collections::HashSet, ops::Range, sync::Arc};

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use tokio::{sync::Semaphore, time::Instant};
use wade_graph::ServerAcl;
use wade_keys::Witnesses;
use wade_rooms::{Destinations, Disclosed, OutboxIndex, Outgoing, Result, Room, View};

use super::{
    outbox::DelegatedRange,
    withheld::{Certainty, Omission},
};
use crate::roster::Servers;

const MAX_KEPT_BYTES: u64 = 4 << 20;

/// Each read takes a thread, and after an outage every peer may be at a place of its own.
const MAX_READERS: usize = 4;

pub(super) struct Stretches {
    kept: Cache<Key, Arc<Stretch>, BySize>,
    readers: Semaphore,
    began: Instant,
}

/// The number is the second in which it was read, so that a redaction or a new ACL soon counts.
type Key = (OwnedRoomId, Range<OutboxIndex>, u64);

struct Stretch {
    events: Vec<Outgoing>,
    /// Not the whole status, which would keep that moment's version of every list of pending events.
    members: Destinations,
    acl: Arc<ServerAcl>,
}

impl Stretch {
    /// `None` unless `peer` is a member and all of it is for every member, as it nearly always is.
    fn for_member(&self, peer: &ServerName) -> Option<Vec<Disclosed>> {
        self.events.iter().map(|event| event.for_member(&self.members, &self.acl, peer)).collect()
    }
}

/// A stretch that delegates are to pass on, and which of its peers and of the possible delegates may read all of it.
pub(super) struct Delegable {
    pub(super) events: Vec<Disclosed>,
    pub(super) readers: HashSet<OwnedServerName>,
    pub(super) witnesses: Servers,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Arc<Stretch>> for BySize {
    fn weight(&self, _: &Key, stretch: &Arc<Stretch>) -> u64 {
        stretch.events.iter().map(|news| 2 * news.event().size() as u64).sum()
    }
}

impl Stretches {
    pub(super) fn new() -> Self {
        let kept = Cache::with_weighter(64, MAX_KEPT_BYTES, BySize);
        Self { kept, readers: Semaphore::new(MAX_READERS), began: Instant::now() }
    }

    /// As much of `range` as `peer` may have, and where it may yet be given more.
    pub(super) async fn for_peer(
        &self,
        room: &Room,
        range: Range<OutboxIndex>,
        peer: &ServerName,
    ) -> Result<(Vec<Disclosed>, Option<Omission>)> {
        let stretch = self.get(room, range.clone()).await?;
        if let Some(events) = stretch.for_member(peer) {
            return Ok((events, None));
        }
        let peer = peer.to_owned();
        let sift = move |view: &View| {
            let copies = stretch.events.iter().map(|news| view.news_or_redacted_for(&peer, news));
            let copies = copies.collect::<Result<Vec<_>>>()?;
            let certainty = Certainty::of(view.status());
            let first = copies.iter().position(Option::is_none);
            let omission = first
                .filter(|_| certainty < Certainty::Witnessed)
                .map(|nth| Omission { from: OutboxIndex(range.start.0 + nth as u32), certainty });
            Ok((copies.into_iter().flatten().collect(), omission))
        };
        self.read(room, sift).await
    }

    pub(super) async fn for_delegates(
        &self,
        room: &Room,
        DelegatedRange { range, peers }: &DelegatedRange,
        reserves: impl FnOnce() -> Servers,
    ) -> Result<Delegable> {
        // Peers that are behind are each at a place of their own, so there may be dozens of stretches at once.
        let (stretch, witnesses) =
            tokio::try_join!(self.get(room, range.clone()), Witnesses::of(room))?;
        let is_anothers = |it: &Outgoing| it.event().sender().server_name() != room.status().us;
        let reserves = stretch.events.iter().any(is_anothers).then(reserves).into_iter().flatten();
        let servers = Vec::from_iter(peers.iter().chain(witnesses.all()).cloned().chain(reserves));
        let sift = move |view: &View| {
            let is_member = |server: &OwnedServerName| view.status().destinations.contains(server);
            let mut readers = servers.into_iter().filter(is_member).collect();
            let copies = stretch.events.iter().map(|news| view.news_for_all(&mut readers, news));
            let events = copies.collect::<Result<Option<_>>>()?.unwrap_or_default();
            Ok(Delegable { events, readers, witnesses: witnesses.all().cloned().collect() })
        };
        room.read(sift).await
    }

    async fn get(&self, room: &Room, range: Range<OutboxIndex>) -> Result<Arc<Stretch>> {
        let key = (room.id().to_owned(), range.clone(), self.began.elapsed().as_secs());
        let read = move |view: &View| {
            let events = view.outbox(range)?.into_iter().map(|event| view.news(event));
            Ok(Arc::new(Stretch {
                events: events.collect::<Result<_>>()?,
                members: view.status().destinations.clone(),
                acl: view.status().acl.clone(),
            }))
        };
        self.kept.get_or_insert_async(&key, self.read(room, read)).await
    }

    async fn read<T: Send + 'static>(
        &self,
        room: &Room,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _turn = self.readers.acquire().await;
        room.read(read).await
    }
}
