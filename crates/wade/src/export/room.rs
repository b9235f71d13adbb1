//! One room's file.

use std::path::Path;

use anyhow::{Context, Result};
use wade_rooms::{Error, Room};

use super::files;

pub(super) fn export(room: &Room, path: &Path) -> Result<()> {
    let (id, view) = (room.id(), room.view());
    let events = files::create(path, |out| {
        view.export(out).map_err(|error| match error {
            Error::PartialState | Error::CatchingUp => anyhow::anyhow!(
                "it is still being joined, or is catching up; run the server until that is over, or purge the room"
            ),
            other => other.into(),
        })
    })
    .with_context(|| format!("cannot export {id}"))?;
    println!("{id}: {events} events");
    Ok(())
}
