//! `wade media`.

use anyhow::{Result, bail};
use clap::Subcommand;
use http::Method;
use ruma::OwnedMxcUri;
use serde_json::Value;

use super::table::{self, flags, text, time};
use crate::admin_api::{Api, EVERYTHING, escape, items};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List a user's uploads, the newest first.
    List { user: String },
    /// Keep files, but serve them to nobody.
    Quarantine {
        /// One file's mxc:// URI, a room's ID for all files in it, or a user for all their uploads.
        what: String,
    },
    /// Serve a file again.
    Unquarantine { uri: OwnedMxcUri },
    /// Delete a file and its thumbnails. Another server's is fetched again, unless it is in quarantine.
    Delete { uri: OwnedMxcUri },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        let post = async |path: String| api.call(Method::POST, &path, Value::Null).await;
        match self {
            Self::List { user } => list(api, &user).await?,
            Self::Quarantine { what } => {
                let path = match what.as_str() {
                    uri if uri.starts_with("mxc://") => {
                        format!("v1/media/quarantine/{}", file(&uri.into())?)
                    }
                    room if room.starts_with('!') => {
                        format!("v1/room/{}/media/quarantine", escape(room))
                    }
                    user => format!("v1/user/{}/media/quarantine", api.user(user)),
                };
                let count = post(path).await?["num_quarantined"].as_u64().unwrap_or(1);
                println!("Files put in quarantine: {count}");
            }
            Self::Unquarantine { uri } => {
                post(format!("v1/media/unquarantine/{}", file(&uri)?)).await?;
                println!("{uri} is not in quarantine");
            }
            Self::Delete { uri } => {
                api.call(Method::DELETE, &format!("v1/media/{}", file(&uri)?), Value::Null).await?;
                println!("{uri} is deleted");
            }
        }
        Ok(())
    }
}

/// How a path names it.
fn file(uri: &OwnedMxcUri) -> Result<String> {
    let Ok((server, id)) = uri.parts() else { bail!("{uri} is not an mxc:// URI") };
    Ok(format!("{}/{}", escape(server.as_str()), escape(id)))
}

async fn list(api: &Api, user: &str) -> Result<()> {
    let answer = api.get(&format!("v1/users/{}/media?{EVERYTHING}", api.user(user))).await?;
    let row = |file: &Value| {
        [
            format!("mxc://{}/{}", api.server_name, text(&file["media_id"])),
            time(&file["created_ts"]),
            text(&file["media_length"]),
            flags(file, &["quarantined"]),
            text(&file["upload_name"]),
        ]
    };
    table::print(["URI", "UPLOADED", "BYTES", "IS", "NAME"], items(&answer["media"]).map(row))
}
