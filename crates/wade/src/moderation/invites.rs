//! `wade invites`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use http::Method;
use serde_json::{Value, json};

use super::table::{self, text};
use crate::admin_api::{Api, items};

const PATH: &str = "/_wade/admin/v1/invites";

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List the invites that this server's users have not answered, the oldest first.
    List,
    /// Reject all invites from a user, a server, or a pattern such as '*.example.org'.
    Reject { from: String },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        match self {
            Self::List => {
                let row =
                    |it: &Value| ["sender", "user_id", "room_id"].map(|field| text(&it[field]));
                table::print(
                    ["FROM", "TO", "ROOM"],
                    items(&api.get(PATH).await?["invites"]).map(row),
                )
            }
            Self::Reject { from } => {
                let answer = api
                    .call(Method::POST, &format!("{PATH}/reject"), json!({ "from": from }))
                    .await?;
                println!("Invites rejected: {}", answer["rejected"]);
                ensure!(
                    answer["failed"] == 0,
                    "{} stay, and the server's log says why",
                    answer["failed"]
                );
                Ok(())
            }
        }
    }
}
