//! What the admin API says of rooms, peers and the disk.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Server, User, World, eventually};

async fn with_an_admin(world: &World) -> (Server, User) {
    let mut server = Server::new(world);
    server.set("registration.mode", "token").start().await;
    let admin = server.admin("ada").await;
    (server, admin)
}

/// Waits until what is at `pointer` in the status is `expected`, and gives that status.
async fn status_with(admin: &User, pointer: &str, expected: Value) -> Value {
    eventually(&format!("{pointer} is {expected}"), async || {
        let status = admin.get("/_wade/admin/v1/status").await.ok();
        (status.pointer(pointer) == Some(&expected)).then_some(status)
    })
    .await
}

#[tokio::test]
async fn a_resync_says_how_far_it_has_come_and_what_it_waits_for() {
    let world = World::on_sqlite();
    let ((hub, gate, room), (home, ada)) =
        tokio::join!(world.hub_of_a_large_room(), with_an_admin(&world));
    for path in ["/_wade/admin/v1/status", "/_wade/admin/v1/disk"] {
        home.client().get(path).await.refused(401, "M_MISSING_TOKEN");
    }

    gate.hold(".chunk/");
    ada.join(&room, hub.name()).await;
    let status = status_with(&ada, "/rooms/0/resync/download/stored", json!(0)).await;
    let (line, resync) = (&status["rooms"][0], &status["rooms"][0]["resync"]);
    assert_eq!((&line["name"], &line["is_partial"]), (&json!("Open Hardware"), &json!(true)));
    assert_eq!(resync["waiting_for"], "more of the state to arrive");
    assert_eq!(resync["sources"], json!([{ "server_name": hub.name(), "chunks": 0 }]));
    assert!(resync["download"]["total"].as_u64().unwrap() > 0);

    gate.release();
    let status = status_with(&ada, "/rooms/0/is_partial", json!(false)).await;
    let members = ada.get(&format!("/rooms/{room}/joined_members")).await.ok();
    assert_eq!(status["rooms"][0]["members"], members["joined"].as_object().unwrap().len());
    assert_eq!(status["rooms"][0]["resync"], Value::Null);
}

#[tokio::test]
async fn a_peer_that_is_down_has_a_backlog_until_it_is_back() {
    let world = World::new();
    let (mut peer, (_home, ada)) = tokio::join!(world.wade(), with_an_admin(&world));
    let (bob, room) = (peer.user("bob").await, ada.create_public_room().await);
    bob.join(&room, ada.id.split_once(':').unwrap().1).await;
    bob.sees(&room, &ada.say(&room, "Hello").await).await;
    status_with(&ada, "/peers/backlog", json!(0)).await;

    peer.kill();
    for text in ["One", "Two", "Three"] {
        ada.say(&room, text).await;
    }
    status_with(&ada, "/peers/failing", json!(1)).await;
    let status = status_with(&ada, "/peers/backlog", json!(3)).await;
    assert_eq!(status["peers"]["listed"][0]["server_name"], peer.name());

    peer.start().await;
    assert_eq!(status_with(&ada, "/peers/backlog", json!(0)).await["peers"]["failing"], 0);
}

#[tokio::test]
async fn the_estimate_of_a_rooms_size_is_near_what_the_database_takes() {
    let world = World::on_sqlite();
    let (mut hub, _gate, room) = world.hub_of_a_large_room().await;
    hub.stop().await;
    hub.set("registration.mode", "token").start().await;
    let disk = hub.admin("operator").await.get("/_wade/admin/v1/disk").await.ok();

    let (largest, file) = (&disk["largest_rooms"][0], hub.data_dir().join("wade.sqlite"));
    let share = largest["bytes"].as_f64().unwrap() / fs::metadata(file).unwrap().len() as f64;
    assert_eq!(largest["room_id"], room);
    assert!((0.5..1.0).contains(&share), "{disk} is {share} of the file");
}
