//! `wade rooms`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use http::Method;
use ruma::{OwnedRoomId, RoomId};
use serde_json::{Value, json};

use super::table::{self, flags, text};
use crate::admin_api::{Api, EVERYTHING, escape, items, room_id};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List every room, the largest first.
    List,
    /// Ask a room's servers, and list those that lag, differ or do not answer.
    Servers {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
    },
    /// Give a user the power of this server's strongest member of a room, and invite them.
    MakeAdmin {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
        user: String,
    },
    /// Let nobody here join a room or be invited to it. Those who are in it stay.
    Block {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
    },
    /// End a block.
    Unblock {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
    },
    /// Make all of this server's users leave a room, and remove its aliases here.
    Leave {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
    },
    /// Leave a room, and erase it after the next start. This cannot be undone.
    Purge {
        #[arg(value_parser = room_id)]
        room: OwnedRoomId,
        /// Erase it even with messages of this server's users that no other server has got.
        #[arg(long)]
        force: bool,
    },
}

impl Command {
    pub(super) async fn run(self, api: &Api) -> Result<()> {
        let path = |room: &RoomId| format!("v1/rooms/{}", escape(room.as_str()));
        let set_blocked = async |room: &RoomId, block: bool| {
            api.call(Method::PUT, &format!("{}/block", path(room)), json!({ "block": block })).await
        };
        let leave = async |room: &RoomId, body: Value| {
            let answer = api.call(Method::DELETE, &path(room), body).await?;
            items(&answer["kicked_users"]).for_each(|user| println!("{} has left", text(user)));
            let failed = items(&answer["failed_to_kick_users"]).count();
            ensure!(failed == 0, "{failed} could not leave, and the server's log says why");
            Ok(answer)
        };
        match self {
            Self::List => list(api).await?,
            Self::Servers { room } => servers(api, &room).await?,
            Self::MakeAdmin { room, user } => {
                let body = json!({ "user_id": api.user_id(&user) });
                api.call(Method::POST, &format!("{}/make_room_admin", path(&room)), body).await?;
                println!("{user} is an admin of {room}");
            }
            Self::Block { room } => {
                set_blocked(&room, true).await?;
                println!("{room} is blocked");
            }
            Self::Unblock { room } => {
                set_blocked(&room, false).await?;
                println!("{room} is not blocked");
            }
            Self::Leave { room } => drop(leave(&room, json!({ "purge": false })).await?),
            Self::Purge { room, force } => {
                let answer = leave(&room, json!({ "purge": true, "force_purge": force })).await?;
                if answer["org.riverbendcommons.awaits_delivery"] == true {
                    println!("{room} is purged, but no other server has our last message yet.");
                    println!(
                        "A restart erases it once one has, or after `wade rooms purge --force`."
                    );
                } else {
                    println!("{room} is purged. Restart the server to erase it from the disk.");
                }
            }
        }
        Ok(())
    }
}

async fn list(api: &Api) -> Result<()> {
    let answer = api.get(&format!("v1/rooms?order_by=joined_members&{EVERYTHING}")).await?;
    let row = |room: &Value| {
        [
            text(&room["room_id"]),
            text(&room["joined_members"]),
            text(&room["joined_local_members"]),
            flags(room, &["blocked", "org.riverbendcommons.partial_state"]),
            text(&room["canonical_alias"]),
            text(&room["name"]),
        ]
    };
    table::print(
        ["ROOM", "MEMBERS", "OURS", "IS", "ALIAS", "NAME"],
        items(&answer["rooms"]).map(row),
    )
}

async fn servers(api: &Api, room: &RoomId) -> Result<()> {
    let path = format!("/_wade/admin/v1/rooms/{}/servers?{EVERYTHING}", escape(room.as_str()));
    let answer = api.get(&path).await?;
    let (level, odd): (Vec<_>, Vec<_>) =
        items(&answer["servers"]).partition(|it| it["verdict"] == "level");
    let fields = ["server_name", "verdict", "behind_s", "lacks_events", "lacks_bans", "error"];
    let rows = odd.iter().map(|line| fields.map(|field| text(&line[field])));
    table::print(["SERVER", "IS", "SECONDS", "EVENTS", "BANS", "ERROR"], rows)?;
    println!("{} of {} are level with this server", level.len(), answer["total"]);
    Ok(())
}
