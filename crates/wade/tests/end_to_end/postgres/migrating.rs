//! `wade migrate`, and the commands that behave differently afterwards.

use serde_json::json;
use wade_lab_postgres::Cluster;

use crate::{
    disks::complaint,
    harness::{Server, World, texts},
};

/// Everything that the text format of `COPY`, or PostgreSQL's text, treats specially.
const AWKWARD: &str = "a\0b\u{1}c\td\ne\rf\\N\\.\"é";

#[tokio::test]
async fn a_migrated_server_keeps_its_key_logins_history_and_sync_tokens() {
    let world = World::on_sqlite();
    let (mut server, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (server.user("ada").await, peer.user("bob").await);
    let name = format!("/profile/{}/displayname", ada.id);
    ada.put(&name, json!({ "displayname": AWKWARD })).await.ok();
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    // Enough to fill the tables that are only written in bulk.
    for number in 0..20 {
        ada.say(&room, &format!("{number} {}", "x".repeat(40_000))).await;
    }
    let token = ada.token_now().await;
    ada.say(&room, AWKWARD).await;
    let history = ada.history(&room).await;

    server.set("storage.url", Cluster::shared().new_schema().unwrap());
    assert!(complaint(&mut server.command("migrate")).contains("already in use"));
    server.kill();
    assert!(complaint(&mut server.command("serve")).contains("wade migrate"));
    let output = server.command("migrate").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    // The machine is lost too, and with it the old database and the file with the key.
    std::fs::remove_dir_all(server.data_dir()).unwrap();
    server.start().await;
    assert_eq!(ada.history(&room).await, history);
    assert_eq!(ada.get(&name).await.text("displayname"), AWKWARD);
    let sync = ada.sync(Some(&token)).await;
    assert_eq!(
        texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body"),
        [AWKWARD]
    );
    bob.sees(&room, &ada.say(&room, "From PostgreSQL").await).await;
    assert!(!server.log().contains("a new key takes over"));
}

#[tokio::test]
async fn a_copy_that_differs_is_not_kept_and_another_server_is_not_overwritten() {
    let (world, cluster) = (World::on_sqlite(), Cluster::shared());
    let (mut server, url) = (world.wade().await, cluster.new_schema().unwrap());
    server.user("ada").await;
    server.kill();
    Server::new(&world).set("storage.url", &url).start().await;
    server.set("storage.url", &url);
    assert!(complaint(&mut server.command("migrate")).contains("not overwritten"));

    let sabotage = "
        DELETE FROM owner;
        CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.displayname = ''eve''; RETURN NEW; END';
        CREATE TRIGGER spoil BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION spoil()";
    cluster.sql(&url, sabotage).unwrap();
    assert!(complaint(&mut server.command("migrate")).contains("`accounts` differs"));
    assert_eq!(cluster.sql(&url, "SELECT * FROM owner").unwrap(), "");

    cluster.sql(&url, "DROP TRIGGER spoil ON accounts").unwrap();
    assert!(server.command("migrate").output().unwrap().status.success());
}

#[tokio::test]
async fn backup_and_restore_name_the_tools_to_use_instead() {
    let server = Server::new(&World::on_postgres());
    assert!(complaint(server.command("backup").arg("unused")).contains("pg_dump"));
    assert!(complaint(server.command("restore").arg("unused")).contains("pg_restore"));
}

#[tokio::test]
async fn without_the_url_no_command_turns_to_an_empty_sqlite_database() {
    let world = World::on_postgres();
    let mut server = Server::new(&world);
    let mut standby = server.second_process();
    server.start().await;
    standby.start_as_standby().await;
    standby.stop().await;
    let mut migrated = World::on_sqlite().wade().await;
    tokio::join!(server.stop(), migrated.stop());
    migrated.set("storage.url", Cluster::shared().new_schema().unwrap());
    assert!(migrated.command("migrate").output().unwrap().status.success());

    let backup = world.folder("backup");
    for server in [&mut server, &mut standby, &mut migrated] {
        server.unset("storage.url");
        for command in ["restored", "sign-anyway", "rotate-key"] {
            assert!(complaint(&mut server.command(command)).contains("is in PostgreSQL"));
        }
        for command in ["backup", "restore"] {
            assert!(complaint(server.command(command).arg(&backup)).contains("is in PostgreSQL"));
        }
        assert!(server.refuses_to_start().await.contains("is in PostgreSQL"));
        assert!(!server.data_dir().join("wade.sqlite").exists());
    }
}

#[tokio::test]
async fn an_empty_database_is_not_marked_as_restored() {
    for world in [World::on_sqlite(), World::on_postgres()] {
        let server = Server::new(&world);
        for command in ["restored", "sign-anyway"] {
            assert!(complaint(&mut server.command(command)).contains("no server has run"));
        }
    }
}

/// A server whose `wade migrate` has copied all and renamed its file, and then failed.
async fn almost_moved(world: &World) -> (Server, String) {
    let cluster = Cluster::shared();
    let (mut server, url) = (world.wade().await, cluster.new_schema().unwrap());
    server.stop().await;
    server.set("storage.url", &url);
    // This makes the table of secrets.
    assert!(server.refuses_to_start().await.contains("wade migrate"));
    let fault = "
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''cut off''; END';
        CREATE TRIGGER fail BEFORE DELETE ON wade_secrets EXECUTE FUNCTION fail()";
    cluster.sql(&url, fault).unwrap();
    assert!(complaint(&mut server.command("migrate")).contains("again"));
    cluster.sql(&url, "DROP TRIGGER fail ON wade_secrets").unwrap();
    (server, url)
}

#[tokio::test]
async fn a_move_that_ends_before_its_rename_is_made_anew_and_nobody_serves_its_copy() {
    let (mut server, url) = almost_moved(&World::on_sqlite()).await;
    let folder = server.data_dir();
    std::fs::rename(folder.join("migrated.sqlite"), folder.join("wade.sqlite")).unwrap();
    server.unset("storage.url").start().await;
    let ada = server.user("ada").await;
    server.stop().await;

    server.set("storage.url", url);
    assert!(server.refuses_to_start().await.contains("wade migrate"));
    assert!(server.second_process().refuses_to_start().await.contains("wade migrate"));
    assert!(server.command("migrate").output().unwrap().status.success());
    server.start().await;
    ada.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn a_move_that_ends_after_its_rename_is_finished_by_the_next() {
    let (server, _) = almost_moved(&World::on_sqlite()).await;
    assert!(server.command("migrate").output().unwrap().status.success());
    server.second_process().started().await.user("ada").await;
}
