use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

use serde_json::json;

use super::complaint;
use crate::harness::{Server, World, eventually};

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

fn back_up(world: &World, server: &Server) -> PathBuf {
    let folder = world.folder("backup");
    assert!(server.command("backup").arg(&folder).output().unwrap().status.success());
    folder
}

fn restore(server: &mut Server, backup: &Path) {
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
async fn a_restore_keeps_the_delayed_events_that_are_not_due_and_repeats_none_that_was() {
    const DELAYED: &str = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events";
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let schedule = async |delay: u32| {
        let path =
            format!("/rooms/{room}/send/m.room.message/{delay}?org.matrix.msc4140.delay={delay}");
        let id = ada.put(&path, json!({ "body": delay.to_string() })).await.text("delay_id");
        format!("{DELAYED}/{id}")
    };
    let (late, soon) = (schedule(3_600_000).await, schedule(3000).await);
    server.kill();
    let backup = back_up(&world, &server);
    server.set("federation.restored_wait_s", 0).start().await;
    eventually("the first is sent", async || ada.history(&room).await.pop()).await;

    restore(&mut server, &backup);
    server.start().await;
    let given_up = ada.get(&soon).await.ok();
    assert_eq!(given_up["finalised"]["error"]["errcode"], "M_UNKNOWN");
    assert_eq!(given_up["content"]["body"], "3000");
    ada.post(&late, json!({ "action": "send" })).await.ok();
    assert_eq!(ada.history(&room).await, ["3600000"]);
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
#[should_panic(expected = "known issue: a restore revives a session")]
async fn a_session_that_was_logged_out_stays_so_after_a_restore() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    ada.post("/logout", json!({})).await.ok();
    restore(&mut server, &backup);
    server.start().await;
    let answer = ada.get("/account/whoami").await;
    assert!(answer.status == 401, "known issue: a restore revives a session");
}
