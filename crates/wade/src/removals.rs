//! Purging and redacting again what an old copy of the database has brought back.

use std::{mem, path::PathBuf};

use anyhow::Result;
use wade_rooms::Rooms;
use wade_store::{LostRemovals, Store};

/// What becomes of the purges and redactions that the database has lost.
#[derive(Clone, Copy, Default, clap::Args)]
pub(crate) struct Removals {
    /// Bring back the rooms that were purged after the copy was made, and the redacted messages.
    #[arg(long)]
    undo_removals: bool,
    /// Whether the database was made from a backup that stays as it is.
    #[arg(skip)]
    has_backup: bool,
}

impl Removals {
    pub(crate) fn with_backup_if(self, has_backup: bool) -> Self {
        Self { has_backup: self.has_backup || has_backup, ..self }
    }

    /// Call it before the rooms are opened, and then [`Self::redact_again`] with its result.
    pub(crate) async fn purge_again(
        self,
        store: &Store,
        ledgers: &[PathBuf],
    ) -> Result<LostRemovals> {
        let mut lost = store.lost_removals(ledgers)?;
        if self.undo_removals || lost.purged.is_empty() {
            return Ok(lost);
        }
        let rooms = Vec::from_iter(lost.purged.iter().map(|it| it.as_str())).join(", ");
        if self.has_backup {
            store.commit(mem::take(&mut lost.purge)).await?;
            tracing::warn!(
                "purged again: {rooms}; to undo that, restore once more with `--undo-removals`"
            );
        } else {
            tracing::warn!("not purged again, since this copy may be the only one: {rooms}");
        }
        Ok(lost)
    }

    pub(crate) async fn redact_again(
        self,
        lost: LostRemovals,
        store: &Store,
        rooms: &Rooms,
    ) -> Result<()> {
        for (room, events) in lost.redacted {
            if let Some(room) = rooms.get(&room).filter(|_| !self.undo_removals) {
                room.erase_again(events).await?;
            }
        }
        Ok(store.commit(lost.done).await.map(drop)?)
    }
}
