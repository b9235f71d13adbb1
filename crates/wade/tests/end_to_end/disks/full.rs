#![cfg(target_os = "linux")]

use serde_json::json;
use wade_lab_faults::{Machine, ServerSpec};

use crate::harness::{Server, World, eventually, texts};

#[tokio::test]
async fn a_full_disk_acknowledges_nothing_and_is_forgotten_once_there_is_room() {
    let world = World::new();
    let (hub, home) = (world.wade().await, Server::new(&world));
    let (command, lab) = (home.command("serve"), world.folder("lab"));
    let spec = ServerSpec {
        program: command.get_program().into(),
        args: command.get_args().map(Into::into).collect(),
        data_dir: home.data_dir(),
        log: lab.join("wade.log"),
        ..ServerSpec::default()
    };
    let mut process = wade_lab_faults::Server::new(&Machine::new(&lab).unwrap(), spec).unwrap();
    process.start().unwrap();
    eventually("it is ready", async || home.client().is_ready().await.then_some(())).await;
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
