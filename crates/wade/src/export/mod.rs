//! `wade export`: a room or a user of a stopped server, in the files that docs/exporting.md describes.

mod account;
mod files;
mod room;
mod user;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use ruma::{OwnedRoomId, UserId};
use tokio::task::block_in_place;

use crate::{
    home::Home,
    restoring::{Redone, existing_storage},
    settings::Settings,
};

#[derive(Subcommand)]
pub(crate) enum Export {
    /// A room's signed events, one a line, as `wade import` reads them.
    Room {
        #[arg(value_parser = crate::admin_api::room_id)]
        room: OwnedRoomId,
        #[arg(value_name = "ROOM.jsonl")]
        file: PathBuf,
    },
    /// What is kept about one user, with their messages and uploads, in a new folder to give them.
    User { user: String, folder: PathBuf },
}

impl Export {
    pub(crate) async fn run(self, settings: &Settings) -> Result<()> {
        let (Self::Room { file: path, .. } | Self::User { folder: path, .. }) = &self;
        ensure!(!path.try_exists()?, "{} exists, and is not overwritten", path.display());
        let storage =
            existing_storage(settings).context("cannot export; is the server stopped?")?;
        let home = Home::open_stopped(storage, &settings.server_name).await?;
        let rooms = Redone::on(&home, &settings.media).await?.open_rooms(&home).await?;
        block_in_place(|| match &self {
            Self::Room { room, file } => {
                let found = rooms.get(room).with_context(|| format!("there is no room {room}"))?;
                files::all_or_nothing(file, |draft| room::export(&found, draft))
            }
            Self::User { user, folder } => {
                let name = if user.contains(':') { user } else { user.trim_start_matches('@') };
                let user = UserId::parse_with_server_name(name, &settings.server_name);
                let user = user.with_context(|| format!("`{name}` is no user's name"))?;
                let export =
                    |draft: &_| user::export(&user, &home.store, &rooms, &settings.media, draft);
                files::all_or_nothing(folder, export)
            }
        })?;
        println!("The export is in {}", path.display());
        Ok(())
    }
}
