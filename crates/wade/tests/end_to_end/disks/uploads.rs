//! Uploads are not in the database, and must go wherever it goes.

use std::{fs, path::PathBuf};

use super::complaint;
use crate::{
    harness::{Server, World},
    media::{download, download_path, upload},
};

fn files(server: &Server) -> Vec<PathBuf> {
    let folders = fs::read_dir(server.data_dir().join("media")).unwrap();
    let files = folders.flat_map(|folder| fs::read_dir(folder.unwrap().path()).unwrap());
    files.map(|file| file.unwrap().path()).collect()
}

#[tokio::test]
async fn a_backup_has_the_uploads_and_a_restore_brings_them_back() {
    let world = World::on_sqlite();
    let (mut server, backup) = (world.wade().await, world.folder("backup"));
    let ada = server.user("ada").await;
    let uri = upload(&ada, "notes.txt", "text/plain", b"The only copy").await;
    assert!(server.command("backup").arg(&backup).output().unwrap().status.success());

    server.kill();
    server.lose_everything();
    server.set("media.dir", world.folder("elsewhere").join("media"));
    let output = server.command("restore").arg(&backup).arg("--keep-sessions").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    server.start().await;
    assert_eq!(download(&ada, &uri).await.body(), "The only copy");

    // A backup that would lack them is not made, unless that is asked for.
    server.unset("media.dir");
    let second = world.folder("second");
    assert!(complaint(server.command("backup").arg(&second)).contains("lacks uploads"));
    let output = server.command("backup").arg(&second).arg("--without-uploads").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_server_whose_uploads_are_gone_starts_only_once_the_operator_has_given_them_up() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let old = upload(&ada, "old", "x/y", b"Old").await;
    let deleted = files(&server).remove(0);
    upload(&ada, "kept", "x/y", b"Kept").await;
    let new = upload(&ada, "new", "x/y", b"New").await;
    // One file that has gone does not keep the others from being served.
    server.stop().await;
    fs::remove_file(deleted).unwrap();
    server.start().await;
    ada.get(&download_path(&old)).await.refused(404, "M_NOT_FOUND");
    assert_eq!(download(&ada, &new).await.body(), "New");

    // An old copy of the folder lacks the newest.
    server.stop().await;
    let newest = files(&server).into_iter().find(|it| fs::read(it).unwrap() == b"New");
    fs::remove_file(newest.unwrap()).unwrap();
    let words = server.refuses_to_start().await;
    let time: u64 = words.rsplit_once("= ").unwrap().1.trim_end_matches('`').parse().unwrap();
    server.set("media.lost_until", time).start().await;

    upload(&ada, "later", "x/y", b"Later").await;
    server.stop().await;
    fs::remove_dir_all(server.data_dir().join("media")).unwrap();
    assert!(server.refuses_to_start().await.contains("lacks uploads"));
}

#[tokio::test]
async fn a_process_that_does_not_share_the_media_folder_neither_stands_by_nor_takes_over() {
    let mut active = Server::new(&World::on_postgres());
    let (mut early, late) = (active.second_process(), active.second_process());
    active.start().await;
    early.start_as_standby().await;
    let ada = active.user("ada").await;
    upload(&ada, "notes.txt", "text/plain", b"The only copy").await;

    assert!(!early.exit().await.success());
    assert!(early.log().contains("lacks uploads"));
    assert!(late.refuses_to_start().await.contains("lacks uploads"));
    active.stop().await;
    assert!(late.refuses_to_start().await.contains("lacks uploads"));
}

#[tokio::test]
async fn a_database_that_has_lost_the_deletion_of_an_upload_starts() {
    let mut server = World::on_postgres().wade().await;
    let ada = server.user("ada").await;
    let uri = upload(&ada, "spam", "x/y", b"Spam").await;
    let dump = server.postgres().map(|(cluster, url)| cluster.dump(url).unwrap()).unwrap();
    let mxc = format!("mxc://{uri}");
    assert!(server.command("media").args(["delete", &mxc]).output().unwrap().status.success());
    server.stop().await;

    let (cluster, url) = server.postgres().unwrap();
    cluster.sql(url, &dump).unwrap();
    server.start().await;

    ada.get(&download_path(&uri)).await.refused(404, "M_NOT_FOUND");
}
