//! Requests to every route of a whole server, from one of its users and from a member of its room.
//!
//! An input has two bytes that choose the route, and then four lines: the path's arguments with
//! spaces between them, the query, the body, and what the other server answers if it is asked
//! anything. `{room}` and `{event}` stand for the room's ID and for a message in it.

#![no_main]

use std::{
    cell::RefCell,
    io,
    sync::{Arc, LazyLock, Mutex},
    time::Duration,
};

use futures_util::future::BoxFuture;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, ServerName, owned_server_name,
    serde::Base64,
    signatures::{KeyPair, hash_and_sign_event},
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    runtime::{self, Runtime},
    time::timeout,
};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};
use wade::Embedded;
use wade_graph::{Identity, RoomVersion, Unverified};
use wade_net::{Network, Stream};
use wade_store::{Sqlite, Store};

const SETTINGS: &str = r#"
server_name = "hub"
data_dir = "data"
registration.mode = "open"
limits.rate_limits = false
federation.catch_up_wait_ms = 0
federation.notaries = []
"#;

/// Requests change the server, so it is replaced before it drifts too far.
const REQUESTS_PER_SERVER: usize = 1000;
/// A request that takes longer is waiting for something, as a sync does.
const TIMEOUT: Duration = Duration::from_millis(100);

static PEER: LazyLock<Identity> =
    LazyLock::new(|| Identity::from_seed(owned_server_name!("peer"), "1".into(), &[1; 32]));
static PEERS_ANSWER: Mutex<String> = Mutex::new(String::new());
/// Each method and path that the server logs as it starts.
static ROUTES: Mutex<Vec<(String, String)>> = Mutex::new(Vec::new());

thread_local!(static WORLD: RefCell<Option<World>> = const { RefCell::new(None) });

libfuzzer_sys::fuzz_target!(
    init: {
        let only_routes = Targets::new().with_target("wade_http::routes", LevelFilter::TRACE);
        let log = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(|| RouteLog);
        tracing_subscriber::registry().with(log).with(only_routes).init();
    },
    |input: &[u8]| {
        let Some((route, lines)) = input.split_first_chunk() else { return };
        WORLD.with_borrow_mut(|slot| {
            let world = slot.get_or_insert_with(World::new);
            world.play(u16::from_le_bytes(*route), &String::from_utf8_lossy(lines));
            slot.take_if(|world| world.requests >= REQUESTS_PER_SERVER);
        });
    }
);

struct World {
    runtime: Runtime,
    server: Arc<Embedded>,
    token: String,
    room: String,
    event: String,
    requests: usize,
    _folder: TempDir,
}

impl World {
    fn new() -> Self {
        let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let folder = TempDir::new().unwrap();
        let settings = folder.path().join("wade.toml");
        std::fs::write(&settings, SETTINGS).unwrap();
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        ROUTES.lock().unwrap().clear();
        let server = runtime.block_on(Embedded::start(&settings, store, Arc::new(Peer))).unwrap();
        let [token, room, event] = Default::default();
        let server = Arc::new(server);
        let mut world = Self { runtime, server, token, room, event, requests: 0, _folder: folder };

        let account = json!({ "username": "ada", "auth": { "type": "m.login.dummy" } });
        world.token = world.set_up("POST /_matrix/client/v3/register", account, "access_token");
        let options =
            json!({ "preset": "public_chat", "room_alias_name": "a", "room_version": "11" });
        world.room = world.set_up("POST /_matrix/client/v3/createRoom", options, "room_id");
        let room = world.room.clone();
        let make = format!("GET /_matrix/federation/v1/make_join/{room}/@bo:peer?ver=11");
        let join = world.signed(&world.set_up(&make, Value::Null, "event")).unwrap();
        let id = Unverified::from_object(RoomVersion::V11, join.clone()).unwrap().id().to_owned();
        world.set_up(
            &format!("PUT /_matrix/federation/v2/send_join/{room}/{id}"),
            json!(join),
            "state",
        );
        let send = format!("PUT /_matrix/client/v3/rooms/{room}/send/m.room.message/0");
        world.event = world.set_up(&send, json!({ "body": "Hi", "msgtype": "m.text" }), "event_id");
        world
    }

    /// Makes a request that must succeed, and gives one field of the answer.
    fn set_up(&self, request: &str, body: Value, field: &str) -> String {
        let (method, target) = request.split_once(' ').unwrap();
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let answer = self.ask(method, target, &body, Duration::from_secs(60)).unwrap();
        let json = &answer[answer.find('{').unwrap()..=answer.rfind('}').unwrap()];
        match serde_json::from_str::<Value>(json).unwrap()[field].take() {
            Value::String(text) => text,
            Value::Null => panic!("{request}: {answer}"),
            other => other.to_string(),
        }
    }

    fn play(&mut self, route: u16, lines: &str) {
        self.requests += 1;
        let lines = lines.replace("{room}", &self.room).replace("{event}", &self.event);
        let mut lines = lines.splitn(4, '\n');
        let [arguments, query, body, answer] = [(); 4].map(|()| lines.next().unwrap_or_default());
        *PEERS_ANSWER.lock().unwrap() = answer.to_owned();

        let routes = ROUTES.lock().unwrap().clone();
        let (method, path) = &routes[usize::from(route) % routes.len()];
        let mut arguments = arguments.split(' ');
        let segments = path.split('/').map(|segment| match segment {
            _ if !segment.starts_with('{') => segment.to_owned(),
            // So that most requests get as far as the room.
            "{room_id}" => self.room.clone(),
            "{user_id}" if path.contains("/user/") => "@ada:hub".to_owned(),
            _ => encoded(arguments.next().unwrap_or_default(), b""),
        });
        let target = format!("{}?{}", Vec::from_iter(segments).join("/"), encoded(query, b"=&"));
        let body = match method.as_str() {
            "GET" => String::new(),
            _ => self.with_signed_events(body).unwrap_or_else(|| body.to_owned()),
        };

        let answer = self.ask(method, &target, &body, TIMEOUT).unwrap_or_default();
        assert!(!answer.starts_with("HTTP/1.1 500"), "{method} {target}\n{body}\n{answer}");
        let is_out =
            ["/logout", "/logout/all", "/leave", "/deactivate"].iter().any(|it| path.ends_with(it));
        if is_out && answer.starts_with("HTTP/1.1 200") {
            self.requests = REQUESTS_PER_SERVER;
        }
    }

    fn with_signed_events(&self, body: &str) -> Option<String> {
        let mut body: Value = serde_json::from_str(body).ok()?;
        for pdu in body.get_mut("pdus")?.as_array_mut()? {
            *pdu = self.signed(&pdu.to_string()).map_or(pdu.take(), |event| json!(event));
        }
        Some(body.to_string())
    }

    fn signed(&self, event: &str) -> Option<CanonicalJsonObject> {
        let (mut event, rules) = (serde_json::from_str(event).ok()?, RoomVersion::V11.rules());
        hash_and_sign_event("peer", &PEER.key_pair, &mut event, &rules.redaction).ok()?;
        Some(event)
    }

    /// The whole answer, with its head.
    fn ask(&self, method: &str, target: &str, body: &str, limit: Duration) -> Option<String> {
        let is_from_peer =
            ["/_matrix/federation", "/_matrix/key"].iter().any(|it| target.starts_with(it));
        let credentials = match is_from_peer {
            true => x_matrix(method, target, body),
            false => format!("Bearer {}", self.token),
        };
        let request = format!(
            "{method} {target} HTTP/1.1\r\nHost: hub\r\nConnection: close\r\n\
             Authorization: {credentials}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let (server, (mut near, far)) = (self.server.clone(), duplex(1 << 20));
        self.runtime.block_on(async {
            let address = ([192, 0, 2, 1], 1).into();
            tokio::spawn(async move {
                match is_from_peer {
                    true => server.serve_peer(far, address).await,
                    false => server.serve_client(far, address).await,
                }
            });
            let mut answer = Vec::new();
            near.write_all(request.as_bytes()).await.ok()?;
            timeout(limit, near.read_to_end(&mut answer)).await.ok()?.ok()?;
            Some(String::from_utf8_lossy(&answer).into_owned())
        })
    }
}

fn encoded(text: &str, kept: &[u8]) -> String {
    let encode = |byte: u8| match byte.is_ascii_alphanumeric() || kept.contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    text.bytes().map(encode).collect()
}

fn x_matrix(method: &str, target: &str, body: &str) -> String {
    let content = if body.is_empty() { String::new() } else { format!(r#""content":{body},"#) };
    let signed = format!(
        r#"{{{content}"destination":"hub","method":"{method}","origin":"peer","uri":"{target}"}}"#
    );
    let signature = PEER.key_pair.sign(signed.as_bytes()).base64();
    format!(r#"X-Matrix origin="peer",destination="hub",key="ed25519:1",sig="{signature}""#)
}

/// Every other server. It has the peer's keys, and answers all else as the input says.
#[derive(Debug)]
struct Peer;

impl Network for Peer {
    fn connect(&self, _: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (near, mut far) = duplex(1 << 20);
        tokio::spawn(async move {
            let mut request = vec![0; 1 << 16];
            let _length = far.read(&mut request).await?;
            let body = match request.starts_with(b"GET /_matrix/key/v2/server") {
                true => key_document(),
                false => PEERS_ANSWER.lock().unwrap().clone(),
            };
            let head =
                format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}", body.len());
            far.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?;
            far.read_to_end(&mut request).await
        });
        Box::pin(async { Ok(Box::new(near) as _) })
    }
}

fn key_document() -> String {
    let key = <Base64>::new(PEER.verify_key().as_bytes().to_vec());
    let until = u64::from(MilliSecondsSinceUnixEpoch::now().0) + 86_400_000;
    let keys = json!({ "ed25519:1": { "key": key } });
    let document = json!({ "server_name": "peer", "valid_until_ts": until, "verify_keys": keys });
    let mut document = serde_json::from_value(document).unwrap();
    PEER.sign_json(&mut document);
    json!(document).to_string()
}

/// Notes the routes that are logged.
struct RouteLog;

impl io::Write for RouteLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(line);
        let route = text.split_once("serving ").and_then(|(_, it)| it.trim().split_once(' '));
        // The same handlers serve the paths of version 3.
        let route = route.filter(|(_, path)| !path.contains("/r0/"));
        ROUTES.lock().unwrap().extend(route.map(|(method, path)| (method.into(), path.into())));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
