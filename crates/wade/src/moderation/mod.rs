//! The commands for moderating a running server. Each is a few requests to its admin API.

mod invites;
mod media;
mod reports;
mod rooms;
mod table;
mod tokens;
mod users;

use anyhow::Result;
use clap::Subcommand;

use crate::{admin_api::Api, settings::Settings};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List, create, suspend and deactivate users, reset passwords, and redact a user's messages.
    #[command(subcommand)]
    Users(users::Command),
    /// List, create and delete registration tokens.
    #[command(subcommand)]
    Tokens(tokens::Command),
    /// List, block, leave and purge rooms.
    #[command(subcommand)]
    Rooms(rooms::Command),
    /// List open invites, and reject a wave of them.
    #[command(subcommand)]
    Invites(invites::Command),
    /// Read and dismiss what users have reported.
    #[command(subcommand)]
    Reports(reports::Command),
    /// List files, put them in quarantine, and delete them.
    #[command(subcommand)]
    Media(media::Command),
}

impl Command {
    pub(crate) async fn run(self, settings: &Settings) -> Result<()> {
        let api = Api::new(settings)?;
        match self {
            Self::Users(command) => command.run(&api).await,
            Self::Tokens(command) => command.run(&api).await,
            Self::Rooms(command) => command.run(&api).await,
            Self::Invites(command) => command.run(&api).await,
            Self::Reports(command) => command.run(&api).await,
            Self::Media(command) => command.run(&api).await,
        }
    }
}
