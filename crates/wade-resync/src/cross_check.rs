//! Checking a state that one peer has supplied against other peers. No peer is trusted alone.
//!
//! There is one check: ask a witness for the same state, and take whatever signed events it proves
//! ours to lack. It is made on three occasions.
//!
//! - [`at_join`]: the state at our join waits for every Wade witness.
//! - Each supplied state that the room lists as unchecked is compared afterwards, with plain
//!   witnesses and live senders too. The [`machine`] decides whom to ask and when, and each room's
//!   [`driver`] carries out the [`comparison`]s side by side. Only that list is saved, so a restart
//!   begins those again.
//! - Transactions between Wade servers carry [`digests`] from then on. One that differs has the
//!   states compared again, with that peer.
//!
//! Where a witness differs and cannot prove us wrong, the state is flagged for as long as that [dispute](disputes)
//! lasts. A small room settles it [`by_history`] at once, and a large one [`by_replay`] in the background. If nobody can confirm
//! the state at our join, or their digests differ, servers that joined later are heard [on the present one](by_present).

pub(crate) mod at_join;
pub(crate) mod by_history;
mod by_members;
mod by_present;
mod by_replay;
mod case;
mod claimed_levels;
mod comparison;
pub mod digests;
mod disputes;
mod driver;
mod first_hand_keys;
mod keyless;
mod machine;
mod roll_call;
#[cfg(test)]
mod tests;

use std::{collections::HashMap, time::Duration};

use ruma::{OwnedRoomId, OwnedServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use wade_rooms::{Room, Rooms};
use wade_tasks::spawn_service;

use self::driver::{Driver, Handle};
pub use self::{case::TO_CONFIRM, comparison::has_small_state, roll_call::TIME_TO_ANSWER};
use crate::peer_client::PeerClients;

const MAX_DISPUTES: usize = 64;
/// With the rest of a handshake, that is within the 3 s that a join or its refusal may take.
const HEAR_WITNESSES: Duration = Duration::from_secs(2);

enum Request {
    Dispute(OwnedServerName),
    Hurry,
    /// It is answered once the members have been heard, if they must be.
    Admit(oneshot::Sender<()>),
}

/// A handle on the checks that run in the background.
#[derive(Clone)]
pub struct CrossChecks(mpsc::Sender<(Room, Request)>);

impl CrossChecks {
    pub fn start(us: OwnedServerName, rooms: Rooms, peer_clients: PeerClients) -> Self {
        let (requests, inbox) = mpsc::channel(MAX_DISPUTES);
        spawn_service("cross-checks", supervise(us, rooms, peer_clients, inbox));
        Self(requests)
    }

    /// Has every supplied state of `room` compared with a peer that has shown a different state.
    pub(crate) fn dispute(&self, room: Room, peer: OwnedServerName) {
        // A difference that is dropped here lasts, and so comes up again.
        self.0.try_send((room, Request::Dispute(peer))).ok();
    }

    /// If `room` [awaits witnesses](wade_rooms::Status::awaits_witnesses), has them asked at once and
    /// waits a moment. Says whether they have been heard.
    pub async fn hear_witnesses(&self, room: &Room) -> bool {
        if room.watch().borrow().awaits_witnesses {
            self.0.try_send((room.clone(), Request::Hurry)).ok();
        }
        time::timeout(HEAR_WITNESSES, room.until(|status| !status.awaits_witnesses)).await.is_ok()
    }

    /// The same before a server is let in. If the witnesses have stayed silent, [members](by_members) are heard too.
    pub async fn hear_before_admitting(&self, room: &Room) -> bool {
        let hear_all = async {
            if !self.hear_witnesses(room).await {
                return false;
            } else if room.status().state.is_partial() || room.status().unchecked.is_empty() {
                return true;
            }
            let (heard, answer) = oneshot::channel();
            self.0.send((room.clone(), Request::Admit(heard))).await.is_ok() && answer.await.is_ok()
        };
        time::timeout(HEAR_WITNESSES, hear_all).await == Ok(true)
    }
}

async fn supervise(
    us: OwnedServerName,
    rooms: Rooms,
    peer_clients: PeerClients,
    mut requests: mpsc::Receiver<(Room, Request)>,
) {
    // A driver with nothing to do costs nothing, and it remembers who has wasted our time.
    let mut drivers = HashMap::<OwnedRoomId, Handle>::new();
    let mut driver_of = |room: Room| {
        let entry = drivers.entry(room.id().to_owned());
        entry.or_insert_with(|| Driver::spawn(us.clone(), room, peer_clients.clone())).clone()
    };
    loop {
        tokio::select! {
            rooms = rooms.awaiting_checks() => rooms.into_iter().for_each(|r| driver_of(r).wake()),
            Some((room, request)) = requests.recv() => match request {
                Request::Dispute(peer) => driver_of(room).dispute(peer),
                Request::Hurry => driver_of(room).hurry(),
                Request::Admit(heard) => driver_of(room).hear_members(heard),
            },
        }
    }
}
