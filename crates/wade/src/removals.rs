//! Purging and redacting again what an old copy of the database has brought back.

use std::path::PathBuf;

use anyhow::Result;
use wade_rooms::Rooms;
use wade_store::{Batch, LostRemovals, Store};

/// What becomes of the purges and redactions that the database has lost.
#[derive(Clone, Copy, Default, clap::Args)]
pub(crate) struct Removals {
    /// Bring back the rooms that were purged after the copy was made, and the redacted messages.
    /// It also opens the rooms that an earlier start has closed.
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

    /// Call it before the rooms are opened, and then [`Self::redact_again`] with its result. Without a
    /// backup this copy may be the only one, so its purged rooms are only closed.
    pub(crate) async fn purge_again(
        self,
        store: &Store,
        ledgers: &[PathBuf],
    ) -> Result<LostRemovals> {
        let (lost, mut batch) = (store.lost_removals(ledgers)?, Batch::default());
        if self.undo_removals {
            store.closed_rooms()?.iter().for_each(|(_, id)| batch.reopen_room(id));
        } else if self.has_backup {
            for (number, id) in &lost.purged {
                batch.purge_room_again(*number, id);
                tracing::warn!(
                    "purged again: {id}; to undo that, restore once more with `--undo-removals`"
                );
            }
        } else {
            lost.purged.iter().for_each(|(number, id)| batch.close_room(*number, id));
        }
        store.commit(batch).await?;
        Ok(lost)
    }

    /// The content goes at once, and the redactions are [signed again](crate::owed_redactions) later.
    pub(crate) async fn redact_again(
        self,
        lost: LostRemovals,
        store: &Store,
        rooms: &Rooms,
    ) -> Result<()> {
        let LostRemovals { redacted, mut done, .. } = lost;
        for (id, redactions) in redacted.into_iter().filter(|_| !self.undo_removals) {
            redactions.iter().for_each(|it| done.add_owed_redaction(&id, it));
            if let Some(room) = rooms.get(&id) {
                room.erase_again(redactions.into_iter().map(|it| it.target).collect()).await?;
            }
        }
        Ok(store.commit(done).await.map(drop)?)
    }
}

pub(crate) fn name_closed_rooms(store: &Store) -> Result<()> {
    for (_, id) in store.closed_rooms()? {
        tracing::warn!(
            "{id} was purged after this copy was made, and is closed; erase it with `wade rooms purge`, \
             or stop the server and bring it back with `wade restored --undo-removals`"
        );
    }
    Ok(())
}
