//! Events that we push to a list of peers once, with no cursor and no second try.

use std::{
    collections::{HashSet, VecDeque},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};
use serde_json::value::RawValue;
use tokio::{sync::oneshot, time};
use wade_graph::EventHash;

use crate::transaction::MAX_PDUS;

/// Time for a busy peer to fetch a few newcomers' keys. After it the origin pushes for itself.
pub(super) const TIMEOUT: Duration = Duration::from_secs(8);

/// Time for a few keys. A queue that is further behind is short of CPU, and needs fewer transactions.
pub(super) const PUT_OFF_AT_MOST: Duration = Duration::from_secs(1);

/// Events as canonical JSON, parents first.
pub(super) type Payload = Arc<[(EventHash, Box<RawValue>)]>;

/// The server whose events a payload has.
#[derive(Clone, Debug)]
pub(super) struct Author {
    pub(super) server: OwnedServerName,
    /// A resident is broadcasting for it, so peers are likely to fetch its key before they answer.
    pub(super) is_stranger: bool,
}

impl Author {
    pub(super) fn new(server: &ServerName, origin: &ServerName) -> Self {
        Self { server: server.to_owned(), is_stranger: server != origin }
    }
}

#[derive(Debug)]
struct Load {
    payload: Payload,
    author: Author,
    began: Instant,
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
    author: Author,
    peers: Vec<OwnedServerName>,
    now: Instant,
) -> (Vec<(OwnedServerName, Share)>, impl Future<Output = Vec<bool>> + use<>) {
    let taken: Arc<[_]> = peers.iter().map(|_| AtomicBool::new(false)).collect();
    let ((_ends, ended), expires) = (oneshot::channel(), now + TIMEOUT);
    let load = Arc::new(Load { payload, author, began: now, taken: taken.clone(), _ends });
    let share = |(place, peer)| (peer, Share { load: load.clone(), place });
    let outcome = async move {
        time::timeout_at(expires.into(), ended).await.ok();
        taken.iter().map(|taken| taken.load(Relaxed)).collect()
    };
    (peers.into_iter().enumerate().map(share).collect(), outcome)
}

/// Takes the shares for one transaction out of a peer's `queue`, keeping each author's in order.
///
/// A peer fetches the keys that it lacks one after another, and answers only after the last. So a
/// transaction has one stranger at most, and the messages in it wait for no more than one key.
/// Strangers that have [waited long](PUT_OFF_AT_MOST) all go together.
pub(super) fn take_for_a_transaction(now: Instant, queue: &mut VecDeque<Share>) -> Vec<Share> {
    let (mut taken, mut pdus) = (Vec::new(), 0);
    let (mut stranger, mut put_off) = (None, HashSet::new());
    for share in mem::take(queue) {
        let Author { server, is_stranger } = &share.load.author;
        if *is_stranger
            && stranger.get_or_insert_with(|| server.clone()) != server
            && now < share.load.began + PUT_OFF_AT_MOST
        {
            put_off.insert(server.clone());
        }
        if !put_off.contains(server) {
            pdus += share.payload().len();
            if pdus <= MAX_PDUS as usize {
                taken.push(share);
                continue;
            }
        }
        queue.push_back(share);
    }
    taken
}

impl Share {
    pub(super) fn payload(&self) -> &Payload {
        &self.load.payload
    }

    pub(super) fn has_expired(&self, now: Instant) -> bool {
        self.load.began + TIMEOUT <= now
    }

    pub(super) fn was_taken(self) {
        self.load.taken[self.place].store(true, Relaxed);
    }
}
