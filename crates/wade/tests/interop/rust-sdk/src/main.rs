//! A user of matrix-sdk who syncs as Element X does: with `SyncService`, over sliding sync alone.
//!
//! Like the other libraries' users, it reads `[command, arguments]` from each line of its input and
//! answers with `{"Ok": value}` or `{"Err": text}`.

#![recursion_limit = "256"]

use std::collections::{HashMap, hash_map::Entry};

use anyhow::{Context, Result, bail};
use matrix_sdk::{
    Client, Room, RoomState,
    ruma::{
        OwnedRoomId, RoomId, RoomOrAliasId, UserId, events::room::message::RoomMessageEventContent,
    },
};
use matrix_sdk_ui::{Timeline, sync_service::SyncService, timeline::RoomExt};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

struct User {
    client: Client,
    sync: SyncService,
    /// The rooms that the user has opened.
    timelines: HashMap<OwnedRoomId, Timeline>,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let (mut lines, mut user) = (BufReader::new(stdin()).lines(), None::<User>);
    while let Some(line) = lines.next_line().await? {
        let (command, arguments): (String, Value) = serde_json::from_str(&line)?;
        let answer = match &mut user {
            Some(user) => user.run(&command, &arguments).await,
            None => User::log_in(&arguments).await.map(|new| user = Some(new)).map(Value::from),
        };
        println!("{}", json!(answer.map_err(|error| format!("{error:#}"))));
    }
    Ok(())
}

fn text<'a>(arguments: &'a Value, name: &str) -> Result<&'a str> {
    arguments[name].as_str().with_context(|| format!("`{name}` is missing"))
}

impl User {
    async fn log_in(arguments: &Value) -> Result<Self> {
        let client = Client::builder().homeserver_url(text(arguments, "url")?).build().await?;
        let (name, password) = (text(arguments, "user")?, text(arguments, "password")?);
        client.matrix_auth().login_username(name, password).await?;
        // Element X asks this before it offers to log in.
        if client.available_sliding_sync_versions().await.is_empty() {
            bail!("the server does not announce sliding sync");
        }
        let sync = SyncService::builder(client.clone()).build().await?;
        sync.start().await;
        Ok(Self { client, sync, timelines: HashMap::new() })
    }

    async fn run(&mut self, command: &str, arguments: &Value) -> Result<Value> {
        Ok(match command {
            "join" => {
                let room = <&RoomOrAliasId>::try_from(text(arguments, "room")?)?;
                json!(self.client.join_room_by_id_or_alias(room, &[]).await?.room_id())
            }
            "start_direct_chat" => {
                let user = <&UserId>::try_from(text(arguments, "user")?)?;
                json!(self.client.create_dm(user).await?.room_id())
            }
            "say" => {
                let content = RoomMessageEventContent::text_plain(text(arguments, "text")?);
                json!(self.room(arguments)?.send(content).await?.response.event_id)
            }
            "scroll_back" => {
                let timeline = self.open(&self.room(arguments)?).await?;
                while !timeline.paginate_backwards(20).await? {}
                Value::Null
            }
            "view" => match self.room(arguments) {
                Ok(room) => self.view(&room).await?,
                Err(_) => json!({}),
            },
            _ => bail!("there is no command `{command}`"),
        })
    }

    fn room(&self, arguments: &Value) -> Result<Room> {
        let id = <&RoomId>::try_from(text(arguments, "room")?)?;
        self.client.get_room(id).context("the room is not known")
    }

    /// What happens when a user taps on a room.
    async fn open(&mut self, room: &Room) -> Result<&Timeline> {
        Ok(match self.timelines.entry(room.room_id().to_owned()) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(closed) => {
                self.sync.room_list_service().subscribe_to_rooms(&[room.room_id()]).await;
                closed.insert(room.timeline().await?)
            }
        })
    }

    async fn view(&mut self, room: &Room) -> Result<Value> {
        let items = self.open(room).await?.items().await;
        let messages = items.iter().filter_map(|item| item.as_event()?.content().as_message());
        let membership = match room.state() {
            RoomState::Joined => "join",
            RoomState::Invited => "invite",
            RoomState::Knocked => "knock",
            RoomState::Left => "leave",
            RoomState::Banned => "ban",
        };
        Ok(json!({
            "membership": membership,
            "name": room.name(),
            "topic": room.topic(),
            "joined_count": room.joined_members_count(),
            "messages": Vec::from_iter(messages.map(|message| message.body())),
        }))
    }
}
