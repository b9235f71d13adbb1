//! Comparing heads with peers, and making up the difference.
//!
//! Pushing cannot cover a dead origin, a broken link or a server that nobody knew was in the room.
//! So each room keeps comparing with a few peers: often while it is busy, and ever more rarely once
//! it is silent. A Wade server pulls what it lacks from another. A plain peer never asks, so it is
//! pushed what it lacks, by a few of the room's Wade servers.
//!
//! The [`machine`] decides whom to visit and when, and a [`driver`] for each room carries out each
//! [`round`]. Only the search for [`holes`] is saved: a restart counts as news, and each room must then [`catch_up`].

mod catch_up;
mod driver;
mod forgeries;
mod greetings;
mod head_digests;
mod holes;
mod machine;
mod merge;
mod old_branches;
mod overlooked_heads;
mod present;
mod pull;
mod round;
mod schedule;
#[cfg(test)]
mod tests;
mod turns;
mod who_is_out;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use serde_json::value::RawValue;
use tokio::sync::{Semaphore, mpsc};
use wade_protocol::Extension;
use wade_resync::{
    failure::Result,
    fetch::PullBacklog,
    peer_client::{MAX_HEADS, PeerClients},
};
use wade_rooms::{LogIndex, Room, Rooms};
use wade_store::Store;
use wade_tasks::{spawn, spawn_service};

pub use self::head_digests::digest_for;
use self::{
    catch_up::CatchUp, driver::Driver, head_digests::Gatherings, present::Readings, round::Round,
    turns::PullTurns,
};
use crate::{blank_copies::BlankCopies, inbound::Inbox};

const MAX_CLAIMS: usize = 64;

/// A restart makes every room due at once.
const MAX_ASKING: usize = 64;

/// What a peer has named, if we lack some of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    pub heads: Vec<OwnedEventId>,
    pub tips: Vec<OwnedEventId>,
}

type PeersClaim = (OwnedServerName, Claim);

pub struct Settings {
    /// How long, after a start, the first request for a room waits for peers to name their heads.
    pub catch_up_wait: Duration,
    /// How long, after a restore, a room that had no other server waits for one that has joined since.
    pub restored_wait: Duration,
    /// Behind a gap of more events than this, the [`present`] is read first.
    pub long_gap: u64,
}

/// A handle on the repair that runs in the background.
#[derive(Clone)]
pub struct Repair {
    claims: mpsc::Sender<(Room, PeersClaim)>,
    shared: Arc<Shared>,
    rooms: Rooms,
}

/// What the visits of all rooms use.
struct Shared {
    us: OwnedServerName,
    peer_clients: PeerClients,
    inbox: Inbox,
    blank_copies: BlankCopies,
    asking: Semaphore,
    gatherings: Gatherings,
    /// What the rooms' schedules count from, so that their rounds fall together.
    epoch: Instant,
    pulling: PullTurns,
    readings: Readings,
}

impl Repair {
    /// With the work to run in the background, without which the handle does nothing.
    pub fn new(
        us: OwnedServerName,
        store: Store,
        rooms: Rooms,
        peer_clients: PeerClients,
        inbox: Inbox,
        Settings { catch_up_wait, restored_wait, long_gap }: Settings,
    ) -> (Self, impl Future<Output = ()>) {
        let (handle, claims) = mpsc::channel(MAX_CLAIMS);
        let shared = Arc::new(Shared {
            us,
            blank_copies: BlankCopies::new(
                peer_clients.keys.clone(),
                peer_clients.transport.clone(),
            ),
            peer_clients,
            inbox,
            asking: Semaphore::new(MAX_ASKING),
            gatherings: Gatherings::default(),
            epoch: Instant::now(),
            pulling: PullTurns::new(),
            readings: Readings::new(long_gap),
        });
        let catch_up = CatchUp::new(shared.clone(), store, restored_wait);
        if !catch_up_wait.is_zero() {
            rooms.all().into_iter().for_each(|room| catch_up.after_start(room, catch_up_wait));
        }
        spawn_service("catching up", catch_up.supervise(rooms.clone()));
        let repair = Self { claims: handle, shared: shared.clone(), rooms: rooms.clone() };
        (repair, supervise(rooms, shared, claims))
    }

    /// What is not pushed to a peer must not be served to it either.
    pub fn blank_copies(&self) -> BlankCopies {
        self.shared.blank_copies.clone()
    }

    /// Notes that `peer` has events which we lack.
    pub fn hint(&self, room: Room, peer: OwnedServerName, claim: Claim) {
        if !claim.heads.is_empty() {
            room.note_heads(&peer, &claim.heads);
        }
        // A difference that is dropped here lasts, and so comes up again.
        self.claims.try_send((room, (peer, claim))).ok();
    }

    /// Looks for signs of a long gap in a transaction that is about to be taken.
    pub async fn note_transaction(&self, pdus: &[Box<RawValue>], origin: &OwnedServerName) {
        present::note_transaction(&self.shared, &self.rooms, pdus, origin).await;
    }

    fn round(&self, room: &Room, peer: &OwnedServerName) -> Round {
        Round { room: room.clone(), peer: peer.clone(), shared: self.shared.clone() }
    }

    /// Pulls from a Wade server what we lack of its `heads`, unless that comes soon by itself.
    /// If its stream has told us of its log up to `from`, we go on from there.
    pub(crate) async fn catch_up_with(
        &self,
        room: &Room,
        peer: &OwnedServerName,
        mut heads: Vec<OwnedEventId>,
        from: Option<LogIndex>,
    ) -> Result<()> {
        heads.truncate(MAX_HEADS);
        let round = self.round(room, peer);
        match from {
            Some(from) => round.follow_log_unless_they_come(&heads, from).await,
            None => round.pull_unless_they_come(&heads).await,
        }
    }
}

impl PullBacklog for Repair {
    /// The gap before `event` has turned out to be long. If `peer` is a Wade server, it is pulled
    /// from its other end at once, and meanwhile it is not walked back.
    fn pull_backlog(&self, room: &Room, peer: &OwnedServerName, event: OwnedEventId) {
        let PeerClients { keys, backlogs, .. } = &self.shared.peer_clients;
        if keys.shares(peer, Extension::Heads) && backlogs.begin(room) {
            let round = self.round(room, peer);
            spawn(async move {
                if let Err(failure) = round.pull(&[event]).await {
                    tracing::debug!(room = %round.room.id(), "a backlog was not pulled: {failure}");
                }
            });
        }
    }
}

async fn supervise(
    rooms: Rooms,
    shared: Arc<Shared>,
    mut claims: mpsc::Receiver<(Room, PeersClaim)>,
) {
    spawn(greetings::greet_peers(rooms.all(), shared.clone()));
    let mut drivers = HashMap::<OwnedRoomId, mpsc::Sender<PeersClaim>>::new();
    let mut driver_of = |room: Room| {
        let entry = drivers.entry(room.id().to_owned());
        entry.or_insert_with(|| Driver::spawn(room, shared.clone())).clone()
    };
    loop {
        tokio::select! {
            rooms = rooms.awaiting_repair() => rooms.into_iter().for_each(|r| drop(driver_of(r))),
            Some((room, claim)) = claims.recv() => drop(driver_of(room).try_send(claim)),
        }
    }
}
