//! An upgrade makes its new room over many commits, and the tombstone comes last. If it is cut
//! short, its user leaves that room, which nobody can then enter. A repeat begins afresh, since the
//! old room may have changed.

use std::sync::Arc;

use ruma::{OwnedRoomId, RoomId};
use tokio::sync::OwnedSemaphorePermit;
use wade_http::Result;
use wade_rooms::Rooms;
use wade_store::{Batch, Store};
use wade_tasks::Turns;

use super::{Memberships, successors::successor_of};

#[derive(Clone)]
pub(crate) struct UnfinishedUpgrades {
    store: Store,
    rooms: Rooms,
    memberships: Memberships,
    turns: Arc<Turns<OwnedRoomId>>,
}

impl UnfinishedUpgrades {
    pub(crate) fn new(store: Store, rooms: Rooms, memberships: Memberships) -> Self {
        Self { store, rooms, memberships, turns: Turns::new(1).into() }
    }

    /// No other upgrade of `old` begins until the permit is dropped.
    pub(super) async fn claim(&self, old: &RoomId) -> Result<OwnedSemaphorePermit> {
        let turn = self.turns.take(old.to_owned()).await;
        self.end(old, &turn).await?;
        Ok(turn)
    }

    /// Gives up each room that was made to replace `old`, unless its tombstone names that.
    pub(super) async fn end(&self, old: &RoomId, _turn: &OwnedSemaphorePermit) -> Result<()> {
        let id = old.to_owned();
        for (new, user) in self.store.read(move |store| store.unfinished_upgrades(&id)).await? {
            let successor = match self.rooms.caught_up(old).await {
                Some(old) => successor_of(&self.rooms, &old).await?,
                None => None,
            };
            if successor.is_none_or(|it| it.id() != new) {
                self.memberships.leave(&new, &user, None).await?;
                self.memberships.forget(&new, &user).await?;
            }
            let mut batch = Batch::default();
            batch.remove_unfinished_upgrade(&new);
            self.store.commit(batch).await?;
        }
        Ok(())
    }

    /// Ends those that a crash has left. One that fails is ended by a repeat, or at the next start.
    pub(crate) async fn end_all(self) {
        let rooms = self.store.read(Store::rooms_being_upgraded).await;
        let warn = |error: &_| tracing::warn!("cannot look for unfinished upgrades: {error}");
        for old in rooms.inspect_err(warn).unwrap_or_default() {
            if let Err(error) = self.claim(&old).await {
                tracing::warn!(room = %old, "cannot end an unfinished upgrade: {error}");
            }
        }
    }
}
