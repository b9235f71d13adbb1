//! A command only records what was asked. The first start redoes the ledger, and then the precautions.

use std::{fs, path::Path};

use serde_json::json;

use super::{
    backups::{back_up, restore},
    complaint, copy_files, start_with_only_the_key,
};
use crate::harness::{PASSWORD, Server, Speaks, User, World, eventually};

/// Gives what it prints.
pub(super) fn run(server: &Server, command: &str, arguments: &[&str]) -> String {
    let output = server.command(command).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub(super) fn restore_with(server: &mut Server, backup: &Path, options: &[&str]) -> String {
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    run(server, "restore", &[&[backup.to_str().unwrap()], options].concat())
}

pub(super) async fn status_of_login(server: &Server, name: &str, password: &str) -> u16 {
    let login = json!({ "type": "m.login.password", "user": name, "password": password });
    server.client().post("/login", login).await.status
}

async fn status_of_session(user: &User) -> u16 {
    user.get("/account/whoami").await.status
}

/// The ledger is put in its place only after the command.
fn restore_before_the_ledger(world: &World, server: &mut Server, backup: &Path, options: &[&str]) {
    server.kill();
    let (ledger, away) = (server.data_dir().with_extension("ledger"), world.folder("away"));
    fs::rename(&ledger, &away).unwrap();
    restore_with(server, backup, options);
    fs::rename(away, ledger).unwrap();
}

#[tokio::test]
async fn a_reset_removes_a_password_that_only_the_ledger_has() {
    for is_ledger_late in [false, true] {
        let world = World::on_sqlite();
        let mut server = world.wade().await;
        let (thief, backup) = (server.user("ada").await, back_up(&world, &server));
        let proof = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD });
        let change = json!({ "new_password": "the thief's own", "auth": proof });
        thief.post("/account/password", change).await.ok();

        match is_ledger_late {
            true => restore_before_the_ledger(&world, &mut server, &backup, &["--reset-passwords"]),
            false => drop(restore_with(&mut server, &backup, &["--reset-passwords"])),
        }
        server.start().await;

        assert_eq!(status_of_login(&server, "ada", "the thief's own").await, 403);
    }
}

#[tokio::test]
async fn a_second_restore_undoes_no_reset_and_keeps_the_passwords_from_after_it() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (thief, _) = tokio::join!(server.user("ada"), server.user("bob"));
    let backup = back_up(&world, &server);
    server.kill();
    server.lose_ledger();
    restore_with(&mut server, &backup, &["--reset-passwords"]);
    server.start().await;
    server.returning_user("bob").await;

    let said = restore_with(&mut server, &backup, &[]);
    server.start().await;

    assert_eq!(status_of_session(&thief).await, 401);
    assert_eq!(status_of_login(&server, "ada", PASSWORD).await, 403);
    assert_eq!(status_of_login(&server, "bob", PASSWORD).await, 200);
    assert!(said.contains("stay removed"), "{said}");
}

#[tokio::test]
async fn a_ledger_that_began_on_an_empty_disk_does_not_answer_for_a_backup() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    ada.post("/logout", json!({})).await.ok();
    server.kill();
    start_with_only_the_key(&mut server).await;

    assert!(restore_with(&mut server, &backup, &[]).contains("logs out all users"));
    server.start().await;

    assert_eq!(status_of_session(&ada).await, 401);
}

#[tokio::test]
async fn a_ledger_that_began_on_one_backup_does_not_answer_for_a_newer_one() {
    for options in [&[][..], &["--keep-sessions"]] {
        let world = World::on_sqlite();
        let mut server = world.wade().await;
        let (ada, older) = (server.user("ada").await, back_up(&world, &server));
        let (thief, newer) = (ada.on_another_device().await, back_up(&world, &server));
        thief.post("/logout", json!({})).await.ok();
        server.kill();
        server.lose_ledger();
        restore_with(&mut server, &older, options);
        server.start().await;

        restore(&mut server, &newer);
        server.start().await;

        assert_eq!(status_of_session(&thief).await, 401);
    }
}

#[tokio::test]
async fn no_server_starts_on_a_restore_that_failed_before_it_had_recorded_its_options() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    let key = server.data_dir().join("signing.key");
    fs::create_dir_all(&key).unwrap();
    complaint(server.command("restore").arg(&backup).arg("--reset-passwords"));
    fs::remove_dir(&key).unwrap();
    fs::copy(backup.join("signing.key"), key).unwrap();

    assert!(server.refuses_to_start().await.contains("run `wade restore` again"));

    run(&server, "restore", &[backup.to_str().unwrap(), "--reset-passwords"]);
    server.start().await;
    assert_eq!(status_of_session(&ada).await, 401);
}

#[tokio::test]
async fn a_command_names_the_ledger_that_it_has_found() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let backup = back_up(&world, &server);
    server.user("ada").await;
    server.kill();
    let (beside, inside) =
        (server.data_dir().with_extension("ledger"), server.data_dir().join("ledger"));
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    fs::rename(beside, &inside).unwrap();

    let said = run(&server, "restore", &[backup.to_str().unwrap()]);

    assert!(said.contains(&format!("{} is trusted", inside.display())), "{said}");
}

#[tokio::test]
async fn removals_can_be_undone_until_the_first_start_and_then_stay_undone() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let (said, backup) = (ada.say(&room, "Precious").await, back_up(&world, &server));
    ada.put(&format!("/rooms/{room}/redact/{said}/1"), json!({})).await.ok();
    run(&server, "rooms", &["purge", &room]);
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    copy_files(&backup, &server.data_dir());

    run(&server, "restored", &[]);
    run(&server, "restored", &["--undo-removals"]);
    server.start().await;
    assert_eq!(ada.history(&room).await, ["Precious"]);

    restore(&mut server, &backup);
    server.start().await;
    assert_eq!(ada.history(&room).await, ["Precious"]);
}

#[tokio::test]
async fn a_ledger_that_comes_after_the_command_still_shows_a_leave() {
    let world = World::on_sqlite();
    let (plain, _gate) = world.behind_a_gate(Speaks::PlainMatrix);
    let (mut home, plain) = tokio::join!(world.wade(), plain.started());
    let (ada, bob) = tokio::join!(home.user("ada"), plain.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, plain.name()).await;
    ada.state(&room).await;
    let backup = back_up(&world, &home);
    ada.leave(&room).await;
    drop(plain);

    restore_before_the_ledger(&world, &mut home, &backup, &[]);
    home.start().await;

    assert_eq!(ada.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

const DELAYED: &str = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events";

async fn schedule(user: &User, room: &str, delay_ms: u32) -> String {
    let path =
        format!("/rooms/{room}/send/m.room.message/later?org.matrix.msc4140.delay={delay_ms}");
    user.put(&path, json!({ "msgtype": "m.text", "body": "Secret" })).await.text("delay_id")
}

#[tokio::test]
async fn a_scheduled_message_that_was_sent_and_redacted_is_not_sent_again() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let (delay, backup) = (schedule(&ada, &room, 3_600_000).await, back_up(&world, &server));
    ada.post(&format!("{DELAYED}/{delay}"), json!({ "action": "send" })).await.ok();
    let newest = async || {
        let page = ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.ok();
        let event = &page["chunk"][0];
        (event["type"] == "m.room.message").then(|| event["event_id"].as_str().unwrap().to_owned())
    };
    let sent = eventually("it is sent", newest).await;
    ada.put(&format!("/rooms/{room}/redact/{sent}/1"), json!({})).await.ok();

    restore(&mut server, &backup);
    server.start().await;

    assert_eq!(ada.get(DELAYED).await.ok()["delayed_events"], json!([]));
}

#[tokio::test]
async fn a_move_without_the_ledger_brings_back_no_room_that_was_forgotten() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let room = bob.create_public_room().await;
    ada.join(&room, server.name()).await;
    ada.leave(&room).await;
    ada.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();
    let (token, backup) = (ada.token_now().await, back_up(&world, &server));
    server.kill();
    server.lose_ledger();

    restore_with(&mut server, &backup, &["--keep-sessions"]);
    server.start().await;

    assert!(ada.sync(Some(&token)).await["rooms"]["leave"][&room].is_null());
    ada.get(&format!("/rooms/{room}/messages?dir=b")).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn whichever_process_starts_first_redoes_the_ledger_that_the_command_has_found() {
    let mut server = World::on_postgres().wade().await;
    let ada = server.user("ada").await;
    let thief = ada.on_another_device().await;
    let (cluster, url) = server.postgres().map(|(it, url)| (it, url.to_owned())).unwrap();
    let message = json!({ "messages": { &ada.id: { "*": {} } } });
    ada.put("/sendToDevice/org.example/1", message).await.ok();
    let dump = cluster.dump(&url).unwrap();
    thief.post("/logout", json!({})).await.ok();
    server.crash_and_restart().await;
    ada.get(&format!("/sync?since={}", ada.token_now().await)).await.ok();
    server.stop().await;
    cluster.sql(&url, &dump).unwrap();

    assert!(run(&server, "restored", &[]).contains("is trusted"));
    let other = server.second_process().started().await;

    let sync = other.client().with_token(&ada.token).get("/sync").await.ok();
    assert!(sync["to_device"]["events"][0].is_null(), "{sync}");
    for (user, status) in [(ada, 200), (thief, 401)] {
        assert_eq!(
            other.client().with_token(&user.token).get("/account/whoami").await.status,
            status
        );
    }
}

#[tokio::test]
async fn an_entry_is_redone_though_the_server_was_killed_before_it_had_noted_that_commit() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let files = fs::read_dir(server.data_dir().with_extension("ledger")).unwrap();
    let is_note = |it: &std::path::PathBuf| it.extension().unwrap() == "last-commit";
    let note = files.map(|it| it.unwrap().path()).find(is_note).unwrap();
    let (earlier, backup) = (fs::read(&note).unwrap(), back_up(&world, &server));
    ada.post("/logout", json!({})).await.ok();
    server.kill();
    fs::write(note, earlier).unwrap();

    super::put_data_back(&backup, &mut server).await;

    assert_eq!(status_of_session(&ada).await, 401);
}

#[tokio::test]
async fn a_closed_room_that_is_opened_again_catches_up_before_it_signs() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let backup = back_up(&world, &server);
    run(&server, "rooms", &["purge", &room]);
    super::put_data_back(&backup, server.set("rooms.partial_state_wait_s", 0)).await;
    server.kill();

    run(&server, "restored", &["--undo-removals"]);
    server.start().await;

    ada.try_say(&room, "Too soon").await.refused(503, "ORG.RIVERBENDCOMMONS.CATCHING_UP");
}
