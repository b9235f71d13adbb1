//! The operator's say in whether a stopped server will sign events before it has caught up.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use ruma::OwnedRoomId;

use crate::{
    data_dir::{DataDir, RESTORED_FILE},
    home::Home,
    missing_ledger::Credentials,
    removals::Removals,
    rotate_key::reconcile_keys,
    settings::Settings,
    storage::Storage,
};

/// What an operator decides at a restore.
#[derive(clap::Args)]
pub(crate) struct Choices {
    #[command(flatten)]
    removals: Removals,
    #[command(flatten)]
    credentials: Credentials,
}

/// `wade restored`, which is also the last step of `wade restore` from a `backup`.
pub(crate) async fn restored(
    settings: &Settings,
    backup: Option<&Path>,
    Choices { removals, credentials }: Choices,
) -> Result<()> {
    let storage = existing_storage(settings)?;
    if backup.is_none() {
        storage.folder.create(RESTORED_FILE, |_| Ok(()))?;
    }
    let home = Home::open(storage, &settings.server_name).await?;
    reconcile_keys(&home, backup).await?;
    credentials.prepare_first_start(&home).await?;
    home.open_rooms(&settings.media, removals.with_backup_if(backup.is_some())).await?;
    println!("No event will be signed in a shared room until it has caught up with other servers");
    println!(
        "Other rooms wait for `federation.restored_wait_s`, in case a server has joined since"
    );
    Ok(())
}

/// `wade sign-anyway`, for one room or for all.
pub(crate) async fn sign_anyway(settings: &Settings, room: Option<OwnedRoomId>) -> Result<()> {
    let home = Home::open_stopped(existing_storage(settings)?, &settings.server_name).await?;
    let rooms = home.open_rooms(&settings.media, Removals::default()).await?;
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
