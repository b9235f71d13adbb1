#![cfg(target_os = "linux")]

use std::{fs, path::Path};

use serde_json::{Value, json};
use wade_lab_faults::{DiskModel, Machine, ServerSpec, Unsynced};

use crate::harness::{Puppet, Server, World, eventually, texts};

pub(super) async fn start_under_the_lab(lab: &Path, home: &Server) -> wade_lab_faults::Server {
    let command = home.command("serve");
    let spec = ServerSpec {
        program: command.get_program().into(),
        args: command.get_args().map(Into::into).collect(),
        data_dir: home.data_dir(),
        log: lab.join("wade.log"),
        disk: DiskModel { unsynced: Unsynced::Losable, ..DiskModel::default() },
        ..ServerSpec::default()
    };
    let mut process = wade_lab_faults::Server::new(&Machine::new(lab).unwrap(), spec).unwrap();
    process.start().unwrap();
    eventually("it is ready", async || home.client().is_ready().await.then_some(())).await;
    process
}

#[tokio::test]
async fn a_full_disk_acknowledges_nothing_and_is_forgotten_once_there_is_room() {
    let world = World::on_sqlite();
    let (hub, home) = (world.wade().await, Server::new(&world));
    let process = start_under_the_lab(&world.folder("lab"), &home).await;
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;

    process.fill_disk();
    let path = format!("/rooms/{room}/send/m.room.message/once");
    let send = async || bob.put(&path, json!({ "msgtype": "m.text", "body": "Mine" })).await;
    assert_eq!(send().await.refused(507, "M_UNKNOWN")["error"], "The server's disk is full");
    let theirs = ada.say(&room, "Theirs").await;
    let was_refused = async || hub.log().contains("a transaction failed").then_some(());
    eventually("the hub's push is refused", was_refused).await;
    let timeline = &bob.sync(None).await["rooms"]["join"][&room]["timeline"]["events"];
    assert!(texts(timeline, "/content/body").is_empty());

    process.free_disk();
    ada.sees(&room, &send().await.text("event_id")).await;
    bob.sees(&room, &theirs).await;
    assert_eq!(bob.history(&room).await.len(), 2);
}

#[tokio::test]
async fn a_disk_that_is_old_and_full_catches_up_before_it_signs() {
    let world = World::on_sqlite();
    let (hub, mut home) = (world.wade().await, Server::new(&world));
    home.set("federation.catch_up_wait_ms", 600_000);
    let lab = world.folder("lab");
    let mut process = start_under_the_lab(&lab, &home).await;
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    let copy = process.copy_disk().await.unwrap();
    ada.sees(&room, &bob.say(&room, "One").await).await;
    process.kill().await.unwrap();
    process.restore_disk(&copy).await.unwrap();
    process.start().unwrap();
    eventually("it is ready", async || home.client().is_ready().await.then_some(())).await;

    process.fill_disk();
    let log = || fs::read_to_string(lab.join("wade.log")).unwrap();
    let make_room = async {
        eventually("a write fails", async || log().contains("disk is full").then_some(())).await;
        process.free_disk();
    };
    tokio::join!(bob.state(&room), make_room);
    bob.say(&room, "Two").await;

    assert_eq!(bob.history(&room).await, ["One", "Two"]);
}

#[tokio::test]
async fn a_device_with_many_messages_waiting_can_sync_on_a_full_disk() {
    let world = World::on_sqlite();
    let home = Server::new(&world);
    let process = start_under_the_lab(&world.folder("lab"), &home).await;
    let ada = home.user("ada").await;
    let sent = Vec::from_iter((0..150).map(|number| number.to_string()));
    for number in &sent {
        let body = json!({ "messages": { &ada.id: { "*": { "n": number } } } });
        ada.put(&format!("/sendToDevice/org.example.note/{number}"), body).await.ok();
    }

    process.fill_disk();
    let sync = ada.sync(None).await;
    assert_eq!(texts(&sync["to_device"]["events"], "/content/n"), sent);
    process.free_disk();
    let next = ada.get(&format!("/sync?since={}", sync["next_batch"].as_str().unwrap())).await.ok();
    assert!(texts(&next["to_device"]["events"], "/content/n").is_empty());
}

#[tokio::test]
async fn a_device_with_any_amount_of_messages_waiting_can_sync_on_a_full_disk() {
    let world = World::on_sqlite();
    let (home, peer) = (Server::new(&world), Puppet::new(&world).await);
    let process = start_under_the_lab(&world.folder("lab"), &home).await;
    let ada = home.user("ada").await;
    peer.join(&ada.create_public_room().await, home.name()).await;
    for (number, bytes) in [9 << 20, 9 << 20, 9 << 20, 6 << 20, 1].into_iter().enumerate() {
        let content = json!({
            "sender": format!("@user{number}:{}", peer.name()),
            "type": "org.example.note",
            "message_id": number.to_string(),
            "messages": { &ada.id: { "*": { "n": number.to_string(), "padding": "x".repeat(bytes) } } },
        });
        let edus = [json!({ "edu_type": "m.direct_to_device", "content": content })];
        let body =
            json!({ "origin": peer.name(), "origin_server_ts": 0, "pdus": [], "edus": edus });
        let target = format!("/_matrix/federation/v1/send/{number}");
        peer.put(home.name(), &target, body.to_string()).await.ok();
    }

    process.fill_disk();
    let numbers = |section: &Value| texts(&section["events"], "/content/n");
    let mut query = String::new();
    for expected in [&["0", "1", "2", "3"][..], &["4"], &[]] {
        let sync = ada.get(&format!("/sync{query}")).await.ok();
        assert_eq!(numbers(&sync["to_device"]), expected);
        query = format!("?since={}", sync["next_batch"].as_str().unwrap());
    }

    // Nothing could be removed, so they come again. This time there is room for the second sync.
    let mut since = Value::Null;
    for expected in [&["0", "1", "2", "3"][..], &["4"], &[]] {
        let body = json!({ "extensions": { "to_device": { "enabled": true, "since": since } } });
        let path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
        let mut section = ada.post(path, body).await.ok()["extensions"]["to_device"].take();
        assert_eq!(numbers(&section), expected);
        since = section["next_batch"].take();
        process.free_disk();
    }
}

#[tokio::test]
async fn a_token_that_is_given_out_on_a_full_disk_works_until_the_next_refresh_or_the_logout() {
    let world = World::on_sqlite();
    let home = Server::new(&world);
    let process = start_under_the_lab(&world.folder("lab"), &home).await;
    let wish =
        json!({ "username": "ada", "refresh_token": true, "auth": { "type": "m.login.dummy" } });
    let first = home.client().post("/register", wish).await.ok();
    let refresh = async |tokens: &Value| {
        let wish = json!({ "refresh_token": tokens["refresh_token"] });
        home.client().post("/refresh", wish).await.ok()
    };
    let with = |tokens: &Value| home.client().with_token(tokens["access_token"].as_str().unwrap());

    process.fill_disk();
    let second = refresh(&first).await;
    with(&second).get("/sync").await.ok();
    let third = refresh(&second).await;
    with(&second).get("/sync").await.refused(401, "M_UNKNOWN_TOKEN");

    process.free_disk();
    with(&third).post("/logout", json!({})).await.ok();
    with(&third).get("/sync").await.refused(401, "M_UNKNOWN_TOKEN");
}
