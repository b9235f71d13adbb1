//! Reading a stretch of an outbox once for all the peers that are owed it.

use std::{ops::Range, sync::Arc};

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedRoomId, ServerName};
use tokio::{sync::Semaphore, time::Instant};
use wade_graph::{Event, ServerAcl};
use wade_rooms::{OutboxIndex, Result, Room, View};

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

pub(super) struct Stretch {
    pub(super) events: Vec<Arc<Event>>,
    pub(super) acl: Arc<ServerAcl>,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Arc<Stretch>> for BySize {
    fn weight(&self, _: &Key, stretch: &Arc<Stretch>) -> u64 {
        stretch.events.iter().map(|event| 2 * event.json().get().len() as u64).sum()
    }
}

impl Stretches {
    pub(super) fn new() -> Self {
        let kept = Cache::with_weighter(64, MAX_KEPT_BYTES, BySize);
        Self { kept, readers: Semaphore::new(MAX_READERS), began: Instant::now() }
    }

    pub(super) async fn get(&self, room: &Room, range: Range<OutboxIndex>) -> Result<Arc<Stretch>> {
        let key = (room.id().to_owned(), range.clone(), self.began.elapsed().as_secs());
        let read = move |view: &View| {
            let shown = view.outbox(range)?.into_iter().map(|event| Ok(view.shown(event)?.event));
            let acl = view.status().acl.clone();
            Ok(Arc::new(Stretch { events: shown.collect::<Result<_>>()?, acl }))
        };
        self.kept.get_or_insert_async(&key, self.read(room, read)).await
    }

    /// A server that the ACL shuts out hears of that, as of a kick, and the rest is passed over.
    pub(super) async fn allowed(
        &self,
        room: &Room,
        range: Range<OutboxIndex>,
        peer: &ServerName,
    ) -> Result<Vec<Arc<Event>>> {
        let stretch = self.get(room, range).await?;
        if stretch.acl.allows(peer) {
            return Ok(stretch.events.clone());
        }
        let peer = peer.to_owned();
        let sift = move |view: &View| {
            let mut events = Vec::new();
            for event in &stretch.events {
                let Some(then) = view.meta(event.index)?.state_before() else { continue };
                events
                    .extend(ServerAcl::in_state(view, then)?.allows(&peer).then(|| event.clone()));
            }
            Ok(events)
        };
        self.read(room, sift).await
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
