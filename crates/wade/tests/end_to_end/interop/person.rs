//! A user of a real client library, which runs in a process of its own.

use std::{fs::File, path::Path, process::Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdin, ChildStdout, Command},
};

use super::installed;
use crate::harness::{Client, PASSWORD, User, World, eventually, in_time};

#[derive(Clone, Copy, Debug)]
pub(super) enum Library {
    JsSdk,
    JsSdkWithEncryption,
    /// A whole client, in Chromium.
    Hydrogen,
    Nio,
    RustSdk,
    /// The server's own page for admins, in Chromium.
    StatusPage,
}

impl Library {
    fn command(self) -> Command {
        let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/interop");
        let (program, script) = match self {
            Self::JsSdk | Self::JsSdkWithEncryption => ("node".into(), "js_sdk_user.cjs"),
            Self::Hydrogen => ("node".into(), "hydrogen_user.cjs"),
            Self::StatusPage => ("node".into(), "status_page.cjs"),
            Self::RustSdk => return Command::new(installed("rust/rust-sdk-client")),
            Self::Nio => (installed("python/bin/python"), "nio_user.py"),
        };
        let mut command = Command::new(program);
        command.arg(scripts.join(script)).env("NODE_PATH", installed("node/node_modules"));
        command.env("CHROMIUM", installed("chromium"));
        command
    }
}

/// A room as the library has pieced it together from its syncs.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(super) struct View {
    pub membership: Option<String>,
    pub name: Option<String>,
    pub topic: Option<String>,
    /// Only matrix-sdk for Rust reports it.
    pub joined_count: u32,
    /// In the order shown, with `None` for a redacted one.
    pub messages: Vec<Option<String>>,
}

pub(super) struct Person {
    /// The same account on another device, for questions that are put to the server itself.
    pub account: User,
    commands: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
    process: Child,
}

impl Person {
    pub(super) async fn new(world: &World, server: Client, name: &str, library: Library) -> Self {
        Self::log_in(world, User::register(server, name).await, name, library).await
    }

    /// Logs in to `account` on a new device, whose files go in a folder called `device`.
    pub(super) async fn log_in(
        world: &World,
        account: User,
        device: &str,
        library: Library,
    ) -> Self {
        let mut person = Self::open_app(world, account, device, library);
        let url = format!("http://{}", person.account.address());
        let mut login = json!({ "url": url, "user": person.id(), "password": PASSWORD });
        if matches!(library, Library::JsSdkWithEncryption) {
            login["encrypts"] = true.into();
        }
        person.does("log_in", login).await;
        person
    }

    /// Starts the library, and does not log in yet.
    pub(super) fn open_app(world: &World, account: User, device: &str, library: Library) -> Self {
        let folder = world.folder(device);
        let log = File::create(folder.join("client.log")).unwrap();
        let mut command = library.command();
        command.current_dir(folder);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).kill_on_drop(true);
        let mut process = command.spawn().unwrap();
        Self {
            account,
            commands: process.stdin.take().unwrap(),
            answers: BufReader::new(process.stdout.take().unwrap()).lines(),
            process,
        }
    }

    pub(super) fn id(&self) -> &str {
        &self.account.id
    }

    /// Stops its process until [`Self::resume`], as a closed laptop does.
    pub(super) fn pause(&self) {
        self.signal(Signal::STOP);
    }

    pub(super) fn resume(&self) {
        self.signal(Signal::CONT);
    }

    fn signal(&self, signal: Signal) {
        let id = self.process.id().and_then(|id| Pid::from_raw(id.try_into().ok()?));
        kill_process(id.unwrap(), signal).unwrap();
    }

    /// Of a client in a browser. It goes to `target/tmp`.
    pub(super) async fn screenshot(&mut self, name: &str) {
        let file = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
        self.does("screenshot", json!({ "file": file })).await;
    }

    /// Runs one of the commands in `tests/interop`. A refusal starts with its `errcode`.
    pub(super) async fn tries(&mut self, command: &str, arguments: Value) -> Result<Value, String> {
        let line = format!("{}\n", json!([command, arguments]));
        self.commands.write_all(line.as_bytes()).await.unwrap();
        let what = format!("{} has done {line}", self.id());
        let answer = in_time(&what, self.answers.next_line()).await.unwrap();
        serde_json::from_str(&answer.unwrap_or_else(|| panic!("the client crashed before {what}")))
            .unwrap()
    }

    pub(super) async fn does(&mut self, command: &str, arguments: Value) -> Value {
        let answer = self.tries(command, arguments).await;
        answer.unwrap_or_else(|refusal| panic!("{} could not {command}: {refusal}", self.id()))
    }

    /// Returns the room's ID. Its alias is its name.
    pub(super) async fn creates(&mut self, name: &str, version: &str, join_rules: Value) -> String {
        let state =
            json!([{ "type": "m.room.join_rules", "state_key": "", "content": join_rules }]);
        let options =
            json!({ "name": name, "alias": name, "version": version, "initial_state": state });
        let room = self.does("create_room", options).await.as_str().unwrap().to_owned();
        self.becomes(&room, "join").await;
        room
    }

    pub(super) async fn joins(&mut self, id_or_alias: &str) {
        let room = self.does("join", json!({ "room": id_or_alias })).await;
        self.becomes(room.as_str().unwrap(), "join").await;
    }

    /// Returns the message's event ID.
    pub(super) async fn says(&mut self, room: &str, text: &str) -> Value {
        self.does("say", json!({ "room": room, "text": text })).await
    }

    /// Invites, kicks, bans or unbans.
    pub(super) async fn does_to(&mut self, action: &str, target: &Self, room: &str) {
        self.does(action, json!({ "room": room, "user": target.id() })).await;
    }

    pub(super) async fn view(&mut self, room: &str) -> View {
        serde_json::from_value(self.does("view", json!({ "room": room })).await).unwrap()
    }

    pub(super) async fn sees(
        &mut self,
        room: &str,
        what: &str,
        is_it: impl Fn(&View) -> bool,
    ) -> View {
        let what = format!("{} sees {what}", self.id());
        eventually(&what, async || Some(self.view(room).await).filter(&is_it)).await
    }

    pub(super) async fn reads(&mut self, room: &str, text: &str) {
        self.sees(room, text, |view| view.messages.iter().flatten().any(|read| read == text)).await;
    }

    /// Waits until the library knows `count` devices of `user`, and says which are cross-signed.
    pub(super) async fn knows_devices(&mut self, user: &str, count: usize) -> Vec<bool> {
        let what = format!("{} knows {count} devices of {user}", self.id());
        eventually(&what, async || {
            let devices = self.does("devices_of", json!({ "user": user })).await;
            serde_json::from_value(devices).ok().filter(|it: &Vec<bool>| it.len() == count)
        })
        .await
    }

    pub(super) async fn becomes(&mut self, room: &str, membership: &str) -> View {
        self.sees(room, membership, |view| view.membership.as_deref() == Some(membership)).await
    }
}
