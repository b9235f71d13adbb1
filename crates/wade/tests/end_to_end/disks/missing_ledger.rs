//! A restore of which no ledger tells.

use std::{fs, path::Path};

use serde_json::json;

use super::{
    backups::{back_up, restore},
    copy_disk, copy_files,
    first_start::{run, status_of_login},
    go_back_to, keep_only_the_key,
};
use crate::harness::{PASSWORD, Server, User, World};

/// Gives what the command says.
fn restore_without_ledger(server: &mut Server, backup: &Path, options: &[&str]) -> String {
    server.kill();
    server.lose_ledger();
    fs::remove_dir_all(server.data_dir()).unwrap();
    let output = server.command("restore").arg(backup).args(options).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn is_softly_logged_out(user: &User) {
    let refusal = user.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    assert_eq!(refusal["soft_logout"], true);
}

async fn is_closed(server: &Server) {
    User::try_to_register(&server.client(), "eve").await.refused(403, "M_FORBIDDEN");
}

fn open_registration(server: &Server) {
    assert!(server.command("users").arg("open-registration").output().unwrap().status.success());
}

#[tokio::test]
async fn a_session_that_was_logged_out_stays_so_though_the_ledger_is_lost_too() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let login = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD, "refresh_token": true });
    let refresh = json!({ "refresh_token": server.client().post("/login", login).await.text("refresh_token") });
    let pusher = json!({
        "kind": "http", "app_id": "org.example", "pushkey": "stolen", "lang": "en", "app_display_name": "",
        "device_display_name": "", "data": { "url": "https://push.test/_matrix/push/v1/notify" },
    });
    ada.post("/pushers/set", pusher).await.ok();
    let backup = back_up(&world, &server);
    ada.post("/logout/all", json!({})).await.ok();

    let said = restore_without_ledger(&mut server, &backup, &[]);
    assert!(said.contains("logs out all users") && said.contains("--keep-sessions"), "{said}");
    run(&server, "restored", &["--keep-passwords"]);
    server.start().await;

    is_softly_logged_out(&ada).await;
    server.client().post("/refresh", refresh).await.refused(401, "M_UNKNOWN_TOKEN");
    let again = User::log_in(&server.client(), "ada").await;
    assert_eq!(again.get("/pushers").await.ok()["pushers"], json!([]));
    server.crash_and_restart().await;
    again.get("/account/whoami").await.ok();

    // The new ledger knows of no logout from before it.
    restore(&mut server, &backup);
    server.start().await;
    is_softly_logged_out(&ada).await;
    is_closed(&server).await;
}

#[tokio::test]
async fn a_snapshot_that_is_announced_and_has_no_ledger_revives_no_session() {
    let world = World::new();
    let mut server = world.wade().await;
    let (ada, copy) = (server.user("ada").await, copy_disk(&world, &mut server).await);
    ada.post("/logout", json!({})).await.ok();
    go_back_to(&copy, &mut server).await;
    server.kill();
    server.lose_ledger();

    assert!(server.command("restored").output().unwrap().status.success());
    server.start().await;

    is_softly_logged_out(&ada).await;
}

#[tokio::test]
async fn a_ledger_that_is_older_than_the_backup_counts_as_none() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ledger, old) = (server.data_dir().with_extension("ledger"), world.folder("old"));
    server.stop().await;
    copy_files(&ledger, &old);
    server.start().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    ada.post("/logout", json!({})).await.ok();
    server.kill();
    server.lose_ledger();
    fs::rename(old, ledger).unwrap();

    restore(&mut server, &backup);
    server.start().await;

    is_softly_logged_out(&ada).await;
}

#[tokio::test]
async fn a_planned_move_logs_nobody_out_if_it_says_so_or_the_ledger_follows() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    server.stop().await;
    let (ledger, away) = (server.data_dir().with_extension("ledger"), world.folder("away"));
    copy_files(&ledger, &away);
    let backup = back_up(&world, &server);

    restore_without_ledger(&mut server, &backup, &["--keep-sessions"]);
    server.start().await;
    ada.get("/account/whoami").await.ok();

    restore_without_ledger(&mut server, &backup, &[]);
    fs::rename(away, ledger).unwrap();
    server.start().await;
    ada.get("/account/whoami").await.ok();
    User::register(server.client(), "bob").await;
}

#[tokio::test]
async fn a_restore_can_end_the_passwords_that_it_would_revive() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));

    restore_without_ledger(&mut server, &backup, &["--reset-passwords"]);
    server.start().await;

    is_softly_logged_out(&ada).await;
    let login = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD });
    server.client().post("/login", login).await.refused(403, "M_FORBIDDEN");
    server.returning_user("ada").await;
}

#[tokio::test]
async fn a_password_that_was_changed_stays_ended_though_the_ledger_is_lost_too() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    let proof = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD });
    ada.post("/account/password", json!({ "new_password": "not stolen yet", "auth": proof }))
        .await
        .ok();

    let said = restore_without_ledger(&mut server, &backup, &[]);
    server.start().await;

    assert_eq!(status_of_login(&server, "ada", PASSWORD).await, 403);
    assert!(said.contains("--keep-passwords"), "{said}");
}

#[tokio::test]
#[should_panic(expected = "known issue: the session works again")]
async fn a_ledger_from_the_same_snapshot_counts_as_none() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, copy) = (server.user("ada").await, copy_disk(&world, &mut server).await);
    let (ledger, old) = (server.data_dir().with_extension("ledger"), world.folder("old"));
    copy_files(&ledger, &old);
    ada.post("/logout", json!({})).await.ok();
    server.kill();
    server.lose_ledger();
    fs::rename(old, ledger).unwrap();
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::rename(copy, server.data_dir()).unwrap();

    run(&server, "restored", &[]);
    server.start().await;

    assert!(ada.get("/account/whoami").await.status == 401, "known issue: the session works again");
}

#[tokio::test]
#[should_panic(expected = "known issue: the session outlives the proof of the loss")]
async fn a_session_that_was_logged_out_ends_again_once_a_peer_shows_that_the_disk_went_back() {
    let world = World::on_sqlite();
    let (mut home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let (room, thief) = (bob.create_public_room().await, ada.on_another_device().await);
    ada.join(&room, hub.name()).await;
    ada.state(&room).await;
    let copy = copy_disk(&world, &mut home).await;
    thief.post("/logout", json!({})).await.ok();
    bob.sees(&room, &ada.say(&room, "Lost").await).await;

    go_back_to(&copy, &mut home).await;
    home.logs("we have lost events").await;

    let status = thief.get("/account/whoami").await.status;
    assert!(status == 401, "known issue: the session outlives the proof of the loss");
}

#[tokio::test]
#[should_panic(expected = "known issue: the invite works again")]
async fn an_invite_that_was_withdrawn_stays_so_though_the_ledger_is_lost_too() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, eve) = (server.user("ada").await, server.user("eve").await);
    let options = json!({ "preset": "private_chat", "invite": [&eve.id] });
    let (room, backup) = (ada.create_room(options).await, back_up(&world, &server));
    ada.act(&room, "kick", &eve).await.ok();

    restore_without_ledger(&mut server, &backup, &["--keep-sessions"]);
    server.set("federation.restored_wait_s", 0).start().await;

    let status = eve.try_join(&room, server.name()).await.status;
    assert!(status != 200, "known issue: the invite works again");
}

#[tokio::test]
async fn nobody_takes_a_name_from_after_the_backup_until_the_operator_opens_registration() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let backup = back_up(&world, &server);
    server.user("eve").await;
    restore_without_ledger(&mut server, &backup, &[]);
    server.start().await;
    server.crash_and_restart().await;
    is_closed(&server).await;

    open_registration(&server);

    User::register(server.client(), "bob").await;
    restore(&mut server, &backup);
    server.start().await;
    User::register(server.client(), "cy").await;
}

#[tokio::test]
async fn a_ledger_that_began_after_an_empty_disk_keeps_registration_closed_after_the_next() {
    let mut server = World::on_sqlite().wade().await;
    keep_only_the_key(&mut server).await;
    assert!(server.log().contains("wade users open-registration"));
    is_closed(&server).await;

    server.stop().await;
    let key = server.data_dir().join("signing.key");
    let contents = fs::read(&key).unwrap();
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(key, contents).unwrap();
    server.start().await;

    is_closed(&server).await;
    open_registration(&server);
    User::register(server.client(), "eve").await;
}
