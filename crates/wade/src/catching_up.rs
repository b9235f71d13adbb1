//! The operator's say in whether a stopped server will sign events before it has caught up.

use anyhow::{Context, Result};
use ruma::OwnedRoomId;
use wade_rooms::Rooms;

use crate::{
    data_dir::{DataDir, RESTORED_FILE},
    home::Home,
    settings::Settings,
    storage::Storage,
};

/// `wade restored`, which is also the last step of `wade restore`.
pub(crate) async fn restored(settings: &Settings) -> Result<()> {
    // Opening the server then discards the one-time keys that may have been handed out since.
    DataDir::open(&settings.data_dir)?.create(RESTORED_FILE, |_| Ok(()))?;
    let (_home, rooms) = open(settings).await?;
    for room in rooms.all() {
        room.begin_catching_up().await?;
    }
    println!("No event will be signed in a shared room until it has caught up with other servers");
    println!(
        "Other rooms wait for `federation.restored_wait_s`, in case a server has joined since"
    );
    Ok(())
}

/// `wade sign-anyway`, for one room or for all.
pub(crate) async fn sign_anyway(settings: &Settings, room: Option<OwnedRoomId>) -> Result<()> {
    let (_home, rooms) = open(settings).await?;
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

async fn open(settings: &Settings) -> Result<(Home, Rooms)> {
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    let home = Home::open(storage, &settings.server_name).await?;
    let rooms = Rooms::open(home.store.clone(), home.identity.clone()).await?;
    Ok((home, rooms))
}
