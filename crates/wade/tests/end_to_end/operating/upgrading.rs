//! A newer build opens the databases of older ones, and answers as they did.
//!
//! Each folder in `tests/databases` is one server's life on SQLite and on PostgreSQL, with what it
//! then answered. A change that fails here needs a migration. To add a folder for this build:
//!
//! ```sh
//! SAVE_DATABASES_AS=0.2.0 cargo test --test end_to_end upgrading
//! ```

mod features;
mod ledgers;
mod pair;
mod rejoined;
mod stripped_state;
mod unfinished;

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    harness::{Answer, PASSWORD, Server, Speaks, User, World, escape, texts},
    joining::is_partial,
};

const NAME: &str = "old.test";
/// A SQLite database does not hold its key, so every saved server has this one.
const KEY: &str = "ed25519 test AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

/// What a server's user knew when it stopped.
#[derive(Serialize, Deserialize)]
struct Memory {
    login: Value,
    since: String,
    own_room: String,
    joined_room: String,
    partial_room: String,
    /// By path. A newer build may add fields.
    answers: BTreeMap<String, Value>,
    histories: BTreeMap<String, Vec<String>>,
}

fn saved_folders() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/databases")
}

fn named_server(world: &World, name: &str) -> Server {
    let (mut server, pem) = (Server::new(world), world.folder(name).join("both.pem"));
    fs::write(&pem, world.issue(&format!("{name} 127.0.0.1"), -1..90)).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(server.data_dir().join("signing.key"), KEY).unwrap();
    fs::write(server.data_dir().join("key-is-unused"), "").unwrap();
    server.set("server_name", name).set("federation.tls_cert", &pem).set("federation.tls_key", pem);
    server
}

fn login_of(user: &User) -> Value {
    json!({ "user_id": user.id, "device_id": user.device_id, "access_token": user.token })
}

fn user_of(server: &Server, login: Value) -> User {
    let answer = Answer { status: 200, headers: Default::default(), body: login };
    User::from_login(&server.client(), answer)
}

/// Uses most kinds of record, and enough of them that some are filed and some are not yet.
async fn live(world: &World, home: &mut Server) -> Memory {
    let (mut hub, gate) = world.behind_a_gate(Speaks::Wade);
    hub.set("federation.hosts", BTreeMap::from([(NAME, home.federation_address())]));
    tokio::join!(home.start(), hub.start());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));

    let own_room = ada.create_room(json!({ "name": "Bench", "room_alias_name": "bench" })).await;
    let regretted = ada.say(&own_room, "A secret").await;
    ada.put(&format!("/rooms/{own_room}/redact/{}/1", escape(&regretted)), json!({})).await.ok();
    for number in 0..12 {
        ada.say(&own_room, &format!("{number}{}", ".".repeat(60_000))).await;
    }
    ada.set_topic(&own_room, "Soldering").await;

    let [joined_room, partial_room] =
        [bob.create_public_room().await, bob.create_public_room().await];
    ada.join(&joined_room, hub.name()).await;
    ada.state(&joined_room).await;
    ada.sees(&joined_room, &bob.say(&joined_room, "Welcome").await).await;
    hub.user("cy").await.join(&partial_room, hub.name()).await;
    gate.hold("/state");
    ada.join(&partial_room, hub.name()).await;
    hub.kill();
    ada.say(&partial_room, "This has not been delivered").await;
    assert!(is_partial(&ada, &partial_room).await);

    let notes = format!("/user/{}/account_data/org.example.notes", ada.id);
    ada.put(&notes, json!({ "colour": "blue" })).await.ok();
    let paths = [
        notes,
        format!("/profile/{}", ada.id),
        format!("/directory/room/{}", escape(&format!("#bench:{NAME}"))),
        format!("/rooms/{own_room}/state/m.room.topic"),
        format!("/rooms/{own_room}/event/{}", escape(&regretted)),
        format!("/rooms/{joined_room}/joined_members"),
    ];
    let (mut answers, mut histories) = (BTreeMap::new(), BTreeMap::new());
    for path in paths {
        let mut answer = ada.get(&path).await.ok();
        // It has the event's age.
        answer.as_object_mut().unwrap().retain(|name, _| name != "unsigned");
        answers.insert(path, answer);
    }
    for room in [&own_room, &joined_room] {
        histories.insert(room.clone(), ada.history(room).await);
    }
    let login = login_of(&ada);
    // A lazy sync, since no other shows her the partial room.
    let since = ada.sync(None).await["next_batch"].as_str().unwrap().to_owned();
    assert!(home.stop().await.success());
    Memory { login, since, own_room, joined_room, partial_room, answers, histories }
}

async fn check(server: &Server, memory: Memory) {
    let Memory { login, since, own_room, joined_room, partial_room, answers, histories } = memory;
    let ada = user_of(server, login);
    for (path, then) in answers {
        let now = ada.get(&path).await.ok();
        then.as_object()
            .unwrap()
            .iter()
            .for_each(|(name, value)| assert_eq!(&now[name], value, "{path}"));
    }
    for (room, history) in histories {
        assert_eq!(ada.history(&room).await, history);
    }
    assert!(is_partial(&ada, &partial_room).await);

    let rooms = [own_room, joined_room, partial_room];
    let phone = ada.on_another_device().await;
    for room in &rooms {
        let sent = phone.say(room, "After the upgrade").await;
        let timeline = &ada.sync(Some(&since)).await["rooms"]["join"][room]["timeline"]["events"];
        assert_eq!(texts(timeline, "/event_id"), [sent]);
    }

    let again = json!({ "type": "m.login.password", "user": ada.id, "password": PASSWORD, "device_id": ada.device_id });
    server.client().post("/login", again).await.ok();
    let refusal = ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    assert_eq!(refusal["soft_logout"], true, "its device lives on");
}

/// Where the name of its schema was, in a saved script.
const SCHEMA: &str = "saved_schema";

fn save_database(server: &Server) -> Vec<u8> {
    let Some((cluster, url)) = server.postgres() else {
        // A backup is one file, with whatever was in the write-ahead log.
        let folder = server.data_dir().with_file_name("backup");
        assert!(server.command("backup").arg(&folder).output().unwrap().status.success());
        return fs::read(folder.join("wade.sqlite")).unwrap();
    };
    let schema = cluster.sql(url, "SELECT current_schema()").unwrap();
    let dump = cluster.dump(url).unwrap().replace(schema.trim(), SCHEMA);
    // Before this line it drops what is there. Only some versions of `psql` know `\restrict`.
    let lines = dump.lines().skip_while(|line| !line.starts_with("CREATE SCHEMA")).skip(1);
    Vec::from_iter(lines.filter(|line| !line.starts_with("\\unrestrict"))).join("\n").into()
}

fn restore_database(server: &Server, saved: Vec<u8>) {
    let Some((cluster, url)) = server.postgres() else {
        return fs::write(server.data_dir().join("wade.sqlite"), saved).unwrap();
    };
    let schema = cluster.sql(url, "SELECT current_schema()").unwrap();
    cluster.sql(url, &String::from_utf8(saved).unwrap().replace(SCHEMA, schema.trim())).unwrap();
}

async fn upgrade_on(store: &str, new_world: fn() -> World) {
    let world = new_world();
    let ours = match env::var_os("SAVE_DATABASES_AS") {
        Some(name) => saved_folders().join(name),
        None => world.folder("saved"),
    };
    let (database, memory) = (format!("{store}.zst"), format!("{store}.json.zst"));
    let mut server = named_server(&world, NAME);
    let known = live(&world, &mut server).await;
    fs::create_dir_all(&ours).unwrap();
    let save = |name, bytes: Vec<u8>| fs::write(ours.join(name), zstd::encode_all(&*bytes, 19)?);
    save(&memory, serde_json::to_vec(&known).unwrap()).unwrap();
    save(&database, save_database(&server)).unwrap();

    let older = Vec::from_iter(fs::read_dir(saved_folders()).unwrap().map(|it| it.unwrap().path()));
    assert!(!older.is_empty());
    for folder in older.into_iter().chain([ours]) {
        println!("opening {}", folder.display());
        let read = |name| zstd::decode_all(&*fs::read(folder.join(name)).unwrap()).unwrap();
        let world = new_world();
        let server = named_server(&world, NAME);
        restore_database(&server, read(&database));
        check(&server.started().await, serde_json::from_slice(&read(&memory)).unwrap()).await;
    }
}

#[tokio::test]
async fn every_older_sqlite_database_opens_and_answers_as_before() {
    upgrade_on("sqlite", World::on_sqlite).await;
}

#[tokio::test]
async fn every_older_postgresql_database_opens_and_answers_as_before() {
    upgrade_on("postgresql", World::on_postgres).await;
}

/// It waits to tell a server of a removal, in a record that has since gained a field.
#[tokio::test]
async fn a_database_with_a_record_in_an_earlier_layout_opens() {
    let saved = include_bytes!("../../samples/a99f779-with-a-crossed-ban.sqlite.zst");
    let mut server = named_server(&World::on_sqlite(), "wade.away.test");
    restore_database(&server, zstd::decode_all(&saved[..]).unwrap());
    server.set("server_name", "wade.away.test:29448").start().await;
    server.crash_and_restart().await;
    assert_eq!(server.log().matches("converting the database").count(), 1);
}

/// Scripts were once changed in place. This is what a build from before `83b55de` left.
#[tokio::test]
async fn a_database_whose_scripts_have_since_been_changed_is_refused() {
    let mut server = World::on_postgres().wade().await;
    assert!(server.stop().await.success());
    let (cluster, url) = server.postgres().unwrap();
    cluster.sql(url, "ALTER TABLE devices DROP COLUMN last_address").unwrap();

    let output = server.command("sign-anyway").output().unwrap();

    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("an early build") && said.contains("last_address"), "{said}");
}
