//! The data folder goes back or is lost, and the ledger beside it stays.

use std::{fs, path::PathBuf};

use serde_json::{Value, json};

use super::{
    backups::{back_up, restore},
    copy_disk, put_data_back,
};
use crate::harness::{Answer, PASSWORD, Server, User, World, eventually};

fn proof(name: &str, password: &str) -> Value {
    let identifier = json!({ "type": "m.id.user", "user": name });
    json!({ "type": "m.login.password", "identifier": identifier, "password": password })
}

async fn log_in(server: &Server, name: &str, password: &str) -> Answer {
    server.client().post("/login", proof(name, password)).await
}

async fn change_password(user: &User, old: &str, new: &str) {
    let change = json!({ "new_password": new, "auth": proof(&user.id, old) });
    user.post("/account/password", change).await.ok();
}

#[tokio::test]
async fn an_old_data_folder_revives_no_session_password_or_account() {
    let world = World::new();
    let mut server = world.wade().await;
    let (ada, bob, cy) = tokio::join!(server.user("ada"), server.user("bob"), server.user("cy"));
    let thief = ada.on_another_device().await;
    let copy = copy_disk(&world, &mut server).await;
    change_password(&ada, PASSWORD, "a second password").await;
    bob.post("/account/deactivate", json!({ "auth": proof("bob", PASSWORD) })).await.ok();
    let mut again = proof("cy", PASSWORD);
    again["device_id"] = json!(cy.device_id);
    server.client().post("/login", again).await.ok();

    put_data_back(&copy, &mut server).await;
    for (user, is_soft) in [(&thief, false), (&bob, false), (&cy, true)] {
        let refusal = user.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
        assert_eq!(refusal["soft_logout"], is_soft);
    }
    ada.get("/account/whoami").await.ok();
    assert_eq!(log_in(&server, "ada", PASSWORD).await.status, 403);
    assert_eq!(log_in(&server, "bob", PASSWORD).await.status, 403);
    log_in(&server, "ada", "a second password").await.ok();
}

#[tokio::test]
async fn the_latest_password_holds_whichever_backup_is_restored() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, first) = (server.user("ada").await, back_up(&world, &server));
    change_password(&ada, PASSWORD, "a second password").await;
    restore(&mut server, &first);
    server.start().await;
    change_password(&ada, "a second password", "a third password").await;

    for backup in [back_up(&world, &server), first] {
        restore(&mut server, &backup);
        server.start().await;
        log_in(&server, "ada", "a third password").await.ok();
    }
}

#[tokio::test]
async fn an_old_data_folder_revives_no_token_that_a_refresh_has_replaced() {
    let world = World::new();
    let mut server = world.wade().await;
    server.user("ada").await;
    let mut login = proof("ada", PASSWORD);
    login["refresh_token"] = json!(true);
    let old = server.client().post("/login", login).await.ok();
    let copy = copy_disk(&world, &mut server).await;
    let refresh = json!({ "refresh_token": old["refresh_token"] });
    server.client().post("/refresh", refresh.clone()).await.ok();

    put_data_back(&copy, &mut server).await;
    let thief = server.client().with_token(old["access_token"].as_str().unwrap());
    thief.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    server.client().post("/refresh", refresh).await.refused(401, "M_UNKNOWN_TOKEN");
}

pub(super) async fn empty_the_data_folder(server: &mut Server) {
    server.kill();
    let key = fs::read(server.data_dir().join("signing.key")).unwrap();
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(server.data_dir().join("signing.key"), key).unwrap();
    server.start().await;
}

#[tokio::test]
async fn nobody_takes_the_name_of_an_account_that_was_lost_with_the_data_folder() {
    let mut server = World::on_sqlite().wade().await;
    // Her account is older than the ledger, as after an upgrade.
    server.user("ada").await;
    server.kill();
    server.lose_ledger();
    server.start().await;
    server.user("bob").await;

    empty_the_data_folder(&mut server).await;
    for name in ["ada", "bob"] {
        User::try_to_register(&server.client(), name).await.refused(400, "M_USER_IN_USE");
    }
    server.user("cy").await;
    server.returning_user("bob").await;
}

#[tokio::test]
async fn a_new_server_in_the_place_of_another_inherits_nothing_from_its_ledger() {
    let mut server = World::on_sqlite().wade().await;
    server.user("ada").await;
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    server.start().await;
    server.user("ada").await;
    assert!(!server.log().contains("lost commits"));
}

#[tokio::test]
async fn the_ledger_is_in_the_data_folder_if_it_cannot_be_beside_it() {
    let world = World::on_sqlite();
    let mut server = Server::new(&world);
    fs::write(server.data_dir().with_extension("ledger"), "").unwrap();
    server.start().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    ada.post("/logout", json!({})).await.ok();
    server.kill();
    for file in ["wade.sqlite", "wade.sqlite-wal"] {
        fs::remove_file(server.data_dir().join(file)).unwrap();
    }
    assert!(server.command("restore").arg(backup).output().unwrap().status.success());
    server.start().await;
    ada.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
async fn a_to_device_message_that_was_acknowledged_after_the_backup_does_not_come_again() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let messages = json!({ "messages": { &ada.id: { "*": {} } } });
    ada.put("/sendToDevice/org.example.key/1", messages).await.ok();
    let backup = back_up(&world, &server);
    let has_it = |sync: &Value| sync["to_device"]["events"].get(0).is_some();
    let first = ada.sync(None).await;
    ada.get(&format!("/sync?since={}", first["next_batch"].as_str().unwrap())).await.ok();
    assert!(has_it(&first) && !has_it(&ada.sync(None).await));

    restore(&mut server, &backup);
    server.start().await;

    assert!(!has_it(&ada.sync(None).await));
}

fn entries_file(server: &Server) -> PathBuf {
    let files = fs::read_dir(server.data_dir().with_extension("ledger")).unwrap();
    files.map(|it| it.unwrap().path()).find(|it| it.extension().unwrap() == "entries").unwrap()
}

#[tokio::test]
async fn a_password_that_the_ledger_could_not_take_is_noted_later() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, backup) = (server.user("ada").await, back_up(&world, &server));
    let (file, away) = (entries_file(&server), world.folder("away").join("entries"));
    fs::rename(&file, &away).unwrap();
    fs::create_dir(&file).unwrap();
    change_password(&ada, PASSWORD, "a second password").await;
    server.user("bob").await;
    server.stop().await;
    fs::remove_dir(&file).unwrap();
    fs::rename(away, file).unwrap();
    server.start().await;

    restore(&mut server, &backup);
    server.start().await;
    log_in(&server, "ada", "a second password").await.ok();
}

#[tokio::test]
async fn the_ledger_keeps_no_text_of_a_purged_room() {
    let world = World::new();
    let (mut home, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let room = bob.create_room(json!({ "name": "Unlawful" })).await;
    bob.act(&room, "invite", &ada).await.ok();
    ada.join(&room, peer.name()).await;
    let file = entries_file(&home);
    let has_text = || fs::read_to_string(&file).unwrap().contains("Unlawful");
    assert!(has_text());

    assert!(home.command("rooms").args(["purge", &room]).output().unwrap().status.success());
    home.crash_and_restart().await;
    eventually("the text is gone", async || (!has_text()).then_some(())).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: the ledger keeps a purged room's state keys")]
async fn the_ledger_keeps_no_state_key_of_a_purged_room() {
    let world = World::new();
    let (mut home, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(home.user("ada"), peer.user("bob"));
    let levels = json!({ "state_default": 0 });
    let room = bob
        .create_room(json!({ "name": "Unlawful", "power_level_content_override": levels }))
        .await;
    bob.act(&room, "invite", &ada).await.ok();
    ada.join(&room, peer.name()).await;
    ada.put(&format!("/rooms/{room}/state/org.example.note/zqsecret"), json!({})).await.ok();
    let file = entries_file(&home);
    let has = |text| fs::read_to_string(&file).unwrap().contains(text);

    assert!(
        home.command("rooms").args(["purge", "--force", &room]).output().unwrap().status.success()
    );
    home.crash_and_restart().await;
    eventually("the text is gone", async || (!has("Unlawful")).then_some(())).await;

    assert!(!has("zqsecret"), "known issue: the ledger keeps a purged room's state keys");
}

#[tokio::test]
async fn a_restore_undoes_nothing_that_was_done_on_an_empty_disk() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (old_session, backup) = (server.user("ada").await, back_up(&world, &server));
    empty_the_data_folder(&mut server).await;
    let ada = server.returning_user("ada").await;
    let reset = format!("/_synapse/admin/v1/reset_password/{}", ada.id);
    let operator = server.client().with_token(&server.operator_token());
    operator.post(&reset, json!({ "new_password": "a second password" })).await.ok();
    server.stop().await;
    assert!(server.command("rotate-key").output().unwrap().status.success());
    server.start().await;

    restore(&mut server, &backup);
    server.start().await;
    log_in(&server, "ada", "a second password").await.ok();
    old_session.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    let keys = [server.data_dir(), backup].map(|it| fs::read(it.join("signing.key")).unwrap());
    assert_ne!(keys[0], keys[1]);
}

#[tokio::test]
async fn an_account_that_was_lost_while_locked_and_suspended_is_so_when_it_is_made_again() {
    let world = World::new();
    let mut server = world.wade().await;
    let copy = copy_disk(&world, &mut server).await;
    let eve = server.user("eve").await;
    for verb in ["suspend", "lock"] {
        assert!(server.command("users").args([verb, "eve"]).output().unwrap().status.success());
    }

    put_data_back(&copy, &mut server).await;
    assert!(server.command("users").args(["create", "eve"]).output().unwrap().status.success());

    let operator = server.client().with_token(&server.operator_token());
    let account = operator.get(&format!("/_synapse/admin/v2/users/{}", eve.id)).await.ok();
    assert_eq!([&account["locked"], &account["suspended"]], [true, true]);
}

#[tokio::test]
async fn a_second_empty_disk_undoes_nothing_that_was_done_on_the_first() {
    let mut server = World::on_sqlite().wade().await;
    empty_the_data_folder(&mut server).await;
    let block = "/_synapse/admin/v1/rooms/!bad:a.test/block";
    let operator = |server: &Server| server.client().with_token(&server.operator_token());
    operator(&server).put(block, json!({ "block": true })).await.ok();

    empty_the_data_folder(&mut server).await;

    assert_eq!(operator(&server).get(block).await.ok()["block"], true);
}
