use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

use ruma::api::federation::membership::{
    create_knock_event::v1 as send_knock, prepare_knock_event::v1 as make_knock,
    prepare_leave_event::v1 as make_leave,
};
use serde_json::json;
use wade_graph::RoomVersion;

use super::complaint;
use crate::harness::{Puppet, Server, World, eventually};

#[tokio::test]
async fn a_backup_taken_while_users_speak_is_the_server_at_one_moment() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let mut said = vec!["Before".to_owned()];
    ada.say(&room, &said[0]).await;
    let (token, key) = (ada.token_now().await, fs::read(server.data_dir().join("signing.key")));

    let (folder, is_done) = (world.folder("backup"), AtomicBool::new(false));
    let mut backup = server.command("backup");
    backup.arg(&folder);
    let backing_up = async {
        let output = tokio::task::spawn_blocking(move || backup.output().unwrap()).await.unwrap();
        assert!(output.status.success(), "{output:?}");
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(backing_up, async {
        while !is_done.load(Ordering::Relaxed) {
            said.push(said.len().to_string());
            ada.say(&room, said.last().unwrap()).await;
        }
    });
    ada.say(&room, "After").await;
    for file in fs::read_dir(&folder).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    assert!(complaint(server.command("backup").arg(&folder)).contains("not overwritten"));
    assert!(complaint(server.command("restore").arg(&folder)).contains("already in use"));
    server.kill();
    assert!(complaint(server.command("restore").arg(&folder)).contains("not overwritten"));
    fs::remove_dir_all(server.data_dir()).unwrap();
    let mut stranger = server.command("restore");
    assert!(complaint(stranger.env("WADE_SERVER_NAME", "a.test").arg(&folder)).contains("belongs"));
    assert!(server.command("restore").arg(&folder).output().unwrap().status.success());

    server.set("federation.restored_wait_s", 0).start().await;
    let kept = ada.history(&room).await;
    assert!(!kept.is_empty() && said.starts_with(&kept), "{kept:?}");
    assert_eq!(fs::read(server.data_dir().join("signing.key")).unwrap(), key.unwrap());
    ada.say(&room, "Back again").await;
    ada.sync(Some(&token)).await;
}

pub(crate) fn back_up(world: &World, server: &Server) -> PathBuf {
    let folder = world.folder(&format!("backup-{}", ruma::TransactionId::new()));
    assert!(server.command("backup").arg(&folder).output().unwrap().status.success());
    folder
}

pub(crate) fn restore(server: &mut Server, backup: &Path) {
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    assert!(server.command("restore").arg(backup).output().unwrap().status.success());
}

#[tokio::test]
async fn no_server_starts_on_a_restore_that_failed_until_that_is_made_again() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    let obstacle = server.data_dir().join("wade.sqlite.draft");
    fs::create_dir_all(&obstacle).unwrap();
    assert!(complaint(server.command("restore").arg(&backup)).contains("cannot create"));

    assert!(complaint(&mut server.command("serve")).contains("is not complete"));
    fs::remove_dir(obstacle).unwrap();
    assert!(server.command("restore").arg(&backup).output().unwrap().status.success());
    server.start().await;
    ada.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn a_restore_that_failed_after_copying_the_database_can_be_made_again() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let other = back_up(&world, &server);
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    let key = server.data_dir().join("signing.key");
    fs::create_dir_all(&key).unwrap();
    complaint(server.command("restore").arg(&backup));
    assert!(server.data_dir().join("wade.sqlite").exists());
    fs::remove_dir(&key).unwrap();
    fs::copy(backup.join("signing.key"), key).unwrap();

    assert!(complaint(server.command("restore").arg(&other)).contains("not overwritten"));
    assert!(server.command("restore").arg(&backup).output().unwrap().status.success());
    server.start().await;
    ada.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn a_command_after_a_restore_does_not_begin_the_wait_for_peers() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let backup = back_up(&world, &server);
    restore(&mut server, &backup);
    for command in ["rotate-key", "rotate-key", "sign-anyway"] {
        assert!(server.command(command).output().unwrap().status.success());
    }
    let started = Instant::now();
    let store = wade_store::Store::open_in(&server.data_dir()).unwrap();
    let waited = store.time_since_restore().unwrap().unwrap();
    // It is counted in whole milliseconds.
    assert!(waited.as_millis() <= started.elapsed().as_millis() + 1);
}

#[tokio::test]
#[should_panic(expected = "known issue: a restored room without a peer signs nothing")]
async fn a_restored_room_that_has_lost_nothing_goes_on_though_its_peer_is_gone() {
    let world = World::on_sqlite();
    let (mut home, mut peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let room = ada.create_public_room().await;
    let join = format!("/join/{}?via={}", crate::harness::escape(&room), home.name());
    bob.post(&join, json!({})).await.ok();
    peer.kill();
    let backup = back_up(&world, &home);
    restore(&mut home, &backup);
    home.set("rooms.partial_state_wait_s", 0).start().await;

    let send = format!("/rooms/{room}/send/m.room.message/next");
    let answer = ada.put(&send, json!({ "body": "Anyone there?" })).await;
    assert!(answer.status != 503, "known issue: a restored room without a peer signs nothing");
}

#[tokio::test]
async fn a_restored_server_denies_no_knock_until_it_has_caught_up() {
    let world = World::on_sqlite();
    let ((mut home, home_gate), (peer, peer_gate), guest) =
        tokio::join!(world.gated_wade(), world.gated_wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    let backup = back_up(&world, &home);
    let rule = ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    bob.sees(&room, &rule).await;
    let id = || room.parse().unwrap();
    let mut make_knock = make_knock::Request::new(id(), guest.user());
    make_knock.ver = RoomVersion::ALL.map(RoomVersion::id).into();
    let (knock, pdu) = guest.sign(&guest.ask(home.name(), make_knock).await.ok());
    guest.ask(home.name(), send_knock::Request::new(id(), knock.clone(), pdu)).await.ok();
    bob.sees(&room, knock.as_str()).await;
    peer_gate.answer_in_its_place(502, "");
    home_gate.shut_out(peer.name());

    restore(&mut home, &backup);
    home.start().await;

    let ask = async || guest.ask(home.name(), make_leave::Request::new(id(), guest.user())).await;
    ask().await.refused(404, "M_NOT_FOUND");
    peer_gate.release();
    home_gate.shut_out_nobody();
    let is_cited = async || ask().await.body.to_string().contains(knock.as_str()).then_some(());
    eventually("it cites the knock", is_cited).await;
}
