//! Events that we push to a list of peers once, with no cursor and no second try.

use std::{
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::{sync::oneshot, time};
use wade_graph::EventHash;

/// Time for a busy peer to fetch a few newcomers' keys. After it the origin pushes for itself.
pub(super) const TIMEOUT: Duration = Duration::from_secs(8);
/// The time for which a load waits for our own uplink is added to that, up to this in all. Otherwise a
/// server that is short would be given everything a second time (ruling 35).
pub(super) const LONGEST: Duration = Duration::from_secs(45);

/// Events as canonical JSON, parents first.
pub(super) type Payload = Arc<[(EventHash, Box<RawValue>)]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// A newcomer's join or first messages (ruling 35).
    First,
    Usual,
}

#[derive(Debug)]
struct Load {
    payload: Payload,
    priority: Priority,
    parents: Vec<EventHash>,
    progress: Arc<Progress>,
    _ends: oneshot::Sender<()>,
}

#[derive(Debug)]
struct Progress {
    began: Instant,
    expires: Mutex<Instant>,
    taken: Box<[AtomicBool]>,
}

/// One peer's part of a load. To drop it is to give up on that peer.
#[derive(Debug)]
pub(super) struct Share {
    load: Arc<Load>,
    place: usize,
}

/// A share for each of `peers`, and then whether each took it.
pub(super) fn divide(
    payload: Payload,
    priority: Priority,
    peers: Vec<OwnedServerName>,
    now: Instant,
) -> (Vec<(OwnedServerName, Share)>, impl Future<Output = Vec<bool>> + use<>) {
    let taken = peers.iter().map(|_| AtomicBool::new(false)).collect();
    let progress = Arc::new(Progress { began: now, expires: Mutex::new(now + TIMEOUT), taken });
    let (_ends, mut ended) = oneshot::channel();
    let parents = parents(&payload);
    let load = Arc::new(Load { payload, priority, parents, progress: progress.clone(), _ends });
    let share = |(place, peer)| (peer, Share { load: load.clone(), place });
    let outcome = async move {
        let expires = || time::Instant::from(*progress.expires.lock());
        while time::timeout_at(expires(), &mut ended).await.is_err()
            && time::Instant::now() < expires()
        {}
        progress.taken.iter().map(|taken| taken.load(Relaxed)).collect()
    };
    (peers.into_iter().enumerate().map(share).collect(), outcome)
}

impl Share {
    pub(super) fn payload(&self) -> &Payload {
        &self.load.payload
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.load.priority == Priority::First
    }

    pub(super) fn age(&self, now: Instant) -> Duration {
        now - self.load.progress.began
    }

    pub(super) fn has_expired(&self, now: Instant) -> bool {
        *self.load.progress.expires.lock() <= now
    }

    /// Whether one of its events has one of `other`'s for a parent.
    pub(super) fn builds_on(&self, other: &Self) -> bool {
        other.payload().iter().any(|(hash, _)| self.load.parents.contains(hash))
    }

    pub(super) fn clock(&self) -> Clock {
        Clock(Arc::downgrade(&self.load.progress))
    }

    pub(super) fn was_taken(self) {
        self.load.progress.taken[self.place].store(true, Relaxed);
    }
}

/// The way to give a load more time.
pub(super) struct Clock(Weak<Progress>);

impl Clock {
    /// Leaves out a `time` in which our uplink had no room. Says whether the load is still under way.
    pub(super) fn stop_for(&self, time: Range<Instant>) -> bool {
        let Some(progress) = self.0.upgrade() else { return false };
        let mut expires = progress.expires.lock();
        if time.end < *expires {
            let later = *expires + (time.end - time.start.max(progress.began));
            *expires = later.min(progress.began + LONGEST);
        }
        time.end < *expires
    }
}

fn parents(payload: &Payload) -> Vec<EventHash> {
    #[derive(Deserialize)]
    struct Pdu {
        prev_events: Vec<OwnedEventId>,
    }
    let pdus = payload.iter().filter_map(|(_, json)| serde_json::from_str::<Pdu>(json.get()).ok());
    pdus.flat_map(|pdu| pdu.prev_events).filter_map(|id| EventHash::of(&id)).collect()
}
