//! Whose turn it is to be pulled from, so that two peers are not asked for the same events.

use ruma::{OwnedRoomId, OwnedServerName};
use tokio::sync::OwnedSemaphorePermit;
use wade_rooms::Room;
use wade_tasks::Turns;

pub(super) struct PullTurns {
    by_peer: Turns<(OwnedRoomId, OwnedServerName)>,
    /// Only the first of those that are no witnesses waits for the room's turn.
    mere_members: Turns<OwnedRoomId>,
    by_room: Turns<OwnedRoomId>,
}

/// It ends when this is dropped.
pub(super) struct Turn {
    _of_room: OwnedSemaphorePermit,
    _among_mere_members: Option<OwnedSemaphorePermit>,
}

impl PullTurns {
    pub(super) fn new() -> Self {
        Self { by_peer: Turns::new(1), mere_members: Turns::new(1), by_room: Turns::new(1) }
    }

    /// Waits for the end of any earlier pull from `peer`.
    pub(super) async fn begin(&self, room: &Room, peer: &OwnedServerName) -> OwnedSemaphorePermit {
        self.by_peer.take((room.id().to_owned(), peer.clone())).await
    }

    /// No crowd of names keeps one that `goes_first`, such as a witness, waiting for more than one turn.
    pub(super) async fn take(&self, room: &Room, goes_first: bool) -> Turn {
        let _among_mere_members = match goes_first {
            true => None,
            false => Some(self.mere_members.take(room.id().to_owned()).await),
        };
        Turn { _of_room: self.by_room.take(room.id().to_owned()).await, _among_mere_members }
    }
}
