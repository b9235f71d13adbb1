//! Events that we push to a list of peers once, with no cursor and no second try.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use serde_json::value::RawValue;
use tokio::{sync::oneshot, time};
use wade_graph::EventHash;

/// Time for a busy peer to fetch a few newcomers' keys. After it the origin pushes for itself.
pub(super) const TIMEOUT: Duration = Duration::from_secs(8);

/// Events as canonical JSON, parents first.
pub(super) type Payload = Arc<[(EventHash, Box<RawValue>)]>;

#[derive(Debug)]
struct Load {
    payload: Payload,
    expires: Instant,
    taken: Arc<[AtomicBool]>,
    _ends: oneshot::Sender<()>,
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
    peers: Vec<OwnedServerName>,
    now: Instant,
) -> (Vec<(OwnedServerName, Share)>, impl Future<Output = Vec<bool>> + use<>) {
    let taken: Arc<[_]> = peers.iter().map(|_| AtomicBool::new(false)).collect();
    let ((_ends, ended), expires) = (oneshot::channel(), now + TIMEOUT);
    let load = Arc::new(Load { payload, expires, taken: taken.clone(), _ends });
    let share = |(place, peer)| (peer, Share { load: load.clone(), place });
    let outcome = async move {
        time::timeout_at(expires.into(), ended).await.ok();
        taken.iter().map(|taken| taken.load(Relaxed)).collect()
    };
    (peers.into_iter().enumerate().map(share).collect(), outcome)
}

impl Share {
    pub(super) fn payload(&self) -> &Payload {
        &self.load.payload
    }

    pub(super) fn has_expired(&self, now: Instant) -> bool {
        self.load.expires <= now
    }

    pub(super) fn was_taken(self) {
        self.load.taken[self.place].store(true, Relaxed);
    }
}
