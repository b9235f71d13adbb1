//! What an operator tells a stopped server about its database.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use ruma::OwnedRoomId;
use wade_store::{Batch, Credentials, PendingRestore};

use super::{Redone, plan::Plan};
use crate::{
    data_dir::{BY_RESTORED, DataDir, RESTORED_FILE},
    home::Home,
    rotate_key::reconcile_keys,
    settings::Settings,
    storage::Storage,
};

/// What an operator decides at a restore.
#[derive(clap::Args)]
pub(crate) struct Choices {
    /// Bring back the rooms that were purged after the copy was made, and the redacted messages.
    /// It also opens the rooms that an earlier start has closed.
    #[arg(long)]
    undo_removals: bool,
    /// Keep all sessions and passwords though the ledger is missing, since nothing has happened since the copy was made.
    #[arg(long, conflicts_with = "reset_passwords")]
    keep_sessions: bool,
    /// Keep the copy's passwords though the ledger is missing, even those that have been changed since.
    #[arg(long, conflicts_with = "reset_passwords")]
    keep_passwords: bool,
    /// Log everybody out and remove all passwords, even with the ledger.
    #[arg(long)]
    reset_passwords: bool,
}

impl Choices {
    /// What an `earlier` command has asked stands until the first start, except that sessions or passwords are kept.
    fn added_to(self, earlier: PendingRestore) -> PendingRestore {
        let credentials = if self.keep_sessions {
            Credentials::Keep
        } else if self.keep_passwords {
            Credentials::EndSessionsWithoutLedger
        } else if self.reset_passwords || earlier.credentials == Credentials::Reset {
            Credentials::Reset
        } else {
            Credentials::EndAllWithoutLedger
        };
        let undoes_removals = self.undo_removals || earlier.undoes_removals;
        PendingRestore { credentials, undoes_removals, has_ledger: false, ..earlier }
    }
}

/// `wade restored`, which is also the last step of `wade restore` from a `backup`.
pub(crate) async fn restored(
    settings: &Settings,
    backup: Option<&Path>,
    choices: Choices,
) -> Result<()> {
    let storage = existing_storage(settings)?;
    if backup.is_none() {
        storage.folder.create(RESTORED_FILE, |draft| Ok(fs::write(draft, BY_RESTORED)?))?;
    }
    let home = Home::open_to_restore(storage, &settings.server_name).await?;
    let Home { store, storage, .. } = &home;
    reconcile_keys(&home, backup).await?;

    let mut earlier = store.pending_restore()?.unwrap_or_default();
    if backup.is_some() {
        // The backup itself may be of a restore that was pending.
        earlier = PendingRestore { has_backup: true, undoes_removals: false, ..earlier };
    }
    let (plan, mut batch) = (Plan::of(&home, choices.added_to(earlier))?, Batch::default());
    let asked = PendingRestore { has_ledger: plan.has_ledger(), ..plan.asked };
    store.set_pending_restore(Some(asked), &mut batch);
    store.record_lost_entries(&plan.ledgers, &mut batch)?;
    store.commit(batch).await.with_context(|| storage.cannot_use())?;
    home.open_rooms().await?;

    plan.print(&home)?;
    println!("No event will be signed in a shared room until it has caught up with other servers");
    println!(
        "Other rooms wait for `federation.restored_wait_s`, in case a server has joined since"
    );
    Ok(())
}

/// `wade sign-anyway`, for one room or for all.
pub(crate) async fn sign_anyway(settings: &Settings, room: Option<OwnedRoomId>) -> Result<()> {
    let home = Home::open_stopped(existing_storage(settings)?, &settings.server_name).await?;
    let rooms = match home.store.pending_restore()? {
        Some(_) => home.open_rooms().await?,
        None => Redone::on(&home, &settings.media).await?.open_rooms(&home).await?,
    };
    let chosen = match room {
        Some(id) => vec![rooms.get(&id).with_context(|| format!("there is no room {id}"))?],
        None => rooms.all(),
    };
    for room in chosen {
        if let Some(as_of) = room.status().catching_up {
            room.end_catching_up(as_of).await?;
            println!("{} no longer waits for other servers", room.id());
        }
    }
    Ok(())
}

pub(crate) fn existing_storage(settings: &Settings) -> Result<Storage> {
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    ensure!(
        storage.has_run()?,
        "no server has run on {storage}; is `storage.url` as the server has it?"
    );
    Ok(storage)
}
