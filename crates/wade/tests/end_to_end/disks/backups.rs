use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::atomic::{AtomicBool, Ordering},
};

use super::complaint;
use crate::harness::World;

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
