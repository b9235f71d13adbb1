use std::{
    fs,
    path::{Path, PathBuf},
};

use ruma::serde::Base64;
use serde_json::{Value, json};

use super::complaint;
use crate::harness::{Server, User, World};

/// What a command prints that succeeds.
fn run(server: &Server, subcommand: &str, arguments: &[&Path]) -> String {
    let output = server.command(subcommand).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn key_document(server: &mut Server) -> Value {
    server.set("client.serve_federation", true).start().await;
    server.client().get("/_matrix/key/v2/server").await.ok()
}

#[tokio::test]
async fn a_lost_signing_key_is_replaced_and_what_it_signed_still_verifies() {
    let world = World::new();
    let (mut home, peer, newcomer) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;

    home.kill();
    home.lose_signing_key();
    home.start().await;
    assert!(home.log().contains("a new key takes over"));

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    let cleo = newcomer.user("cleo").await;
    cleo.join(&room, home.name()).await;
    assert_eq!(cleo.history(&room).await, ["Old key", "New key"]);
}

#[tokio::test]
async fn a_server_that_lost_its_key_with_its_disk_takes_its_operators_word_for_it() {
    let world = World::new();
    let (mut home, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    ada.say(&room, "Old key").await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    assert_eq!(bob.history(&room).await, ["Old key"]);

    let old = home.identity();
    let old_keys = json!({ old.key_id(): <Base64>::new(old.verify_key().as_bytes().to_vec()) });
    home.kill();
    home.lose_everything();
    home.set("federation.old_keys", old_keys).start().await;
    let ada = home.user("ada").await;
    // The peer has only just fetched the old key, and must not refuse the join for that.
    ada.join(&room, peer.name()).await;

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    assert_eq!(ada.state(&room).await, bob.state(&room).await);
    assert_eq!(ada.history(&room).await, ["Old key", "New key"]);
}

#[tokio::test]
async fn a_restore_beside_another_key_says_so_and_retires_that_of_the_backup() {
    let world = World::on_sqlite();
    let (mut home, backup) = (world.wade().await, world.folder("backup"));
    home.stop().await;
    // The database learns of the new key only at the next start, so the backup's does not have it.
    run(&home, "rotate-key", &[]);
    run(&home, "backup", &[&backup]);
    let backed_up = home.identity();

    home.lose_everything();
    fs::create_dir(home.data_dir()).unwrap();
    fs::write(home.data_dir().join("signing.key"), format!("ed25519 new {}", "A".repeat(43)))
        .unwrap();
    let said = run(&home, "restore", &[&backup]);
    let document = key_document(&mut home).await;
    assert!(document["verify_keys"]["ed25519:new"].is_object(), "{document}");
    assert!(document["old_verify_keys"][backed_up.key_id()].is_object(), "{document}");
    assert!(said.contains(&backed_up.key_id()), "{said}");

    // Nor is a backup made beside another key, which a restore would take for the server's.
    fs::remove_file(backup.join("wade.sqlite")).unwrap();
    assert!(complaint(home.command("backup").arg(&backup)).contains("signing.key"));
}

#[tokio::test]
async fn a_dump_from_before_a_rotation_does_not_bring_the_old_key_back() {
    let mut home = World::on_postgres().wade().await;
    home.stop().await;
    let (cluster, url) = home.postgres().unwrap();
    let (url, stolen) = (url.to_owned(), home.identity());
    let (file, dump) = (home.data_dir().join("signing.key"), cluster.dump(&url).unwrap());
    let stale_copy = fs::read(&file).unwrap();
    run(&home, "rotate-key", &[]);
    let new = home.identity();

    cluster.sql(&url, &dump).unwrap();
    run(&home, "restored", &[]);
    // A standby may still have a copy of the old key.
    fs::write(&file, stale_copy).unwrap();
    run(&home, "restored", &[]);
    let document = key_document(&mut home).await;
    assert!(document["verify_keys"][new.key_id()].is_object(), "{document}");
    assert!(document["old_verify_keys"][stolen.key_id()].is_object(), "{document}");
}

#[tokio::test]
async fn a_server_that_is_restored_to_before_a_rotation_says_what_it_needs_to_catch_up() {
    let world = World::on_sqlite();
    let ((mut home, peer), backup) = (tokio::join!(world.wade(), world.wade()), world.folder("b"));
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;
    home.stop().await;
    run(&home, "backup", &[&backup]);
    let (said, new) = (run(&home, "rotate-key", &[]), home.identity());
    home.start().await;
    let later = ada.say(&room, "New key").await;
    bob.sees(&room, &later).await;

    home.kill();
    home.lose_everything();
    run(&home, "restore", &[&backup, "--keep-passwords".as_ref()]);
    home.start().await;
    home.logs("federation.old_keys").await;
    let public = <Base64>::new(new.verify_key().as_bytes().to_vec());
    assert!(said.contains(&format!(r#""{}" = "{public}""#, new.key_id())), "{said}");

    home.stop().await;
    run(&home, "rotate-key", &[]);
    home.set("federation.old_keys", json!({ new.key_id(): public })).start().await;
    // Her session has ended, since the ledger was lost.
    let ada = User::log_in(&home.client(), "ada").await;
    ada.sees(&room, &later).await;
    bob.sees(&room, &ada.say(&room, "Third key").await).await;
}

#[tokio::test]
async fn a_key_that_is_rotated_before_the_first_start_after_a_restore_is_retired() {
    let world = World::on_sqlite();
    let (mut home, backup) = (world.wade().await, world.folder("backup"));
    home.stop().await;
    run(&home, "backup", &[&backup]);
    run(&home, "rotate-key", &[]);
    let (file, second) = (home.data_dir().join("signing.key"), home.identity());
    let kept = fs::read(&file).unwrap();

    home.lose_everything();
    fs::create_dir(home.data_dir()).unwrap();
    fs::write(file, kept).unwrap();
    run(&home, "restore", &[&backup]);
    run(&home, "rotate-key", &[]);

    let document = key_document(&mut home).await;
    assert!(document["old_verify_keys"][second.key_id()].is_object(), "{document}");
}

#[tokio::test]
async fn a_rotation_on_an_old_dump_retires_its_key_and_that_of_the_data_folder() {
    let mut home = World::on_postgres().wade().await;
    home.stop().await;
    let (cluster, url) = home.postgres().unwrap();
    let (dump, first) = (cluster.dump(url).unwrap(), home.identity());
    run(&home, "rotate-key", &[]);
    let second = home.identity();

    cluster.sql(url, &dump).unwrap();
    run(&home, "rotate-key", &[]);
    run(&home, "restored", &[]);

    let document = key_document(&mut home).await;
    for old in [first, second] {
        assert!(document["old_verify_keys"][old.key_id()].is_object(), "{document}");
    }
}

/// A stopped server, with a backup from before its key was rotated and one from just after.
async fn after_a_rotation(world: &World) -> (Server, [PathBuf; 2]) {
    let (mut home, backups) = (world.wade().await, ["old", "new"].map(|it| world.folder(it)));
    home.stop().await;
    run(&home, "backup", &[&backups[0]]);
    run(&home, "rotate-key", &[]);
    run(&home, "backup", &[&backups[1]]);
    (home, backups)
}

#[tokio::test]
async fn no_server_starts_with_a_key_that_it_has_retired() {
    let (mut home, [old, _]) = after_a_rotation(&World::on_sqlite()).await;
    fs::copy(old.join("signing.key"), home.data_dir().join("signing.key")).unwrap();
    assert!(home.refuses_to_start().await.contains("has been retired"));
    run(&home, "rotate-key", &[]);
    assert_eq!(key_document(&mut home).await["old_verify_keys"].as_object().unwrap().len(), 2);
}

#[tokio::test]
async fn an_interrupted_restore_of_an_older_backup_brings_no_old_key_back() {
    let (mut home, [old, new]) = after_a_rotation(&World::on_sqlite()).await;
    let (good, obstacle) = (home.identity(), home.data_dir().join("wade.sqlite.draft"));
    home.lose_everything();
    fs::create_dir_all(&obstacle).unwrap();
    complaint(home.command("restore").arg(old));
    assert_ne!(home.identity().key_id(), good.key_id());
    fs::remove_dir(obstacle).unwrap();

    run(&home, "restore", &[&new]);
    let document = key_document(&mut home).await;
    assert!(document["verify_keys"][good.key_id()].is_object(), "{document}");
}

#[tokio::test]
async fn with_its_ledger_a_server_that_is_restored_to_before_a_rotation_needs_no_help() {
    let world = World::on_sqlite();
    let ((mut home, peer), backup) = (tokio::join!(world.wade(), world.wade()), world.folder("b"));
    let (ada, bob, stolen) = (home.user("ada").await, peer.user("bob").await, home.identity());
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;
    home.stop().await;
    run(&home, "backup", &[&backup]);
    run(&home, "rotate-key", &[]);
    home.start().await;
    let later = ada.say(&room, "New key").await;
    bob.sees(&room, &later).await;

    super::backups::restore(&mut home, &backup);
    let document = key_document(&mut home).await;
    assert!(document["old_verify_keys"][stolen.key_id()].is_object(), "{document}");
    ada.sees(&room, &later).await;
    bob.sees(&room, &ada.say(&room, "Third key").await).await;

    let third = home.identity().key_id();
    home.crash_and_restart().await;
    assert_eq!(home.identity().key_id(), third);
}
