use std::{
    fs,
    path::{Path, PathBuf},
};

use rusqlite::{Connection, OpenFlags};
use serde_json::json;
use wade_store::Limits;

use super::complaint;
use crate::{
    encryption::upload_device_keys,
    harness::{Puppet, Server, User, World, eventually},
};

const PAGE: usize = 4096;

/// Leaves the server stopped, with its whole database in the one file that is returned.
fn compact(world: &World, server: &mut Server) -> PathBuf {
    let backup = world.folder("backup");
    server.kill();
    assert!(server.command("backup").arg(&backup).output().unwrap().status.success());
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::rename(backup, server.data_dir()).unwrap();
    server.data_dir().join("wade.sqlite")
}

/// What was said last is read at the start, and damage there keeps the server from starting.
async fn bury(user: &User, room: &str) {
    for _ in 0..=Limits::SERVING.unflushed_bytes / 60_000 {
        user.say(room, &"=".repeat(60_000)).await;
    }
}

#[tokio::test]
async fn a_server_does_not_start_on_a_database_that_is_cut_short_or_overwritten() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    server.user("ada").await.create_public_room().await;
    let path = compact(&world, &mut server);
    let whole = fs::read(&path).unwrap();

    let wiped = [&whole[..PAGE], &vec![0; whole.len() - PAGE]].concat();
    for damaged in [&whole[..whole.len() / 2], &whole[1..], &wiped] {
        fs::write(&path, damaged).unwrap();
        let complaint = complaint(&mut server.command("serve"));
        assert!(complaint.contains("wade.sqlite: the database is damaged"), "{complaint}");
    }
}

#[tokio::test]
async fn a_bad_page_deep_in_history_is_not_backed_up_and_stops_the_server_that_meets_it() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let mut events = Vec::new();
    for n in 0..20 {
        events.push(ada.say(&room, &format!("message {n}: {}", "-".repeat(2000))).await);
    }
    bury(&ada, &room).await;
    let path = compact(&world, &mut server);
    let mut bytes = fs::read(&path).unwrap();
    let has_it = |page: &&mut [u8]| page.windows(11).any(|bytes| bytes == b"message 10:");
    bytes.chunks_mut(PAGE).find(has_it).unwrap().fill(0);
    fs::write(&path, bytes).unwrap();

    let event = format!("/rooms/{room}/event/{}", events[10]);
    assert_is_noticed(&world, &mut server, &ada, &event).await;
}

/// A backup refuses the damage, and the server stops when a request for `path` meets it.
async fn assert_is_noticed(world: &World, server: &mut Server, ada: &User, path: &str) {
    let complaint = complaint(server.command("backup").arg(world.folder("next")));
    assert!(complaint.contains("wade.sqlite: the database is damaged"), "{complaint}");

    server.start().await;
    // The server may be gone before it has answered.
    let answer = ada.try_request(http::Method::GET, path, String::new()).await;
    assert!(!answer.is_ok_and(|answer| answer.status < 500));
    assert_eq!(server.exit().await.code(), Some(1));
    assert!(server.log().contains("wade.sqlite: the database is damaged"));
}

#[tokio::test]
async fn one_flipped_bit_in_a_short_or_a_long_message_is_neither_served_nor_backed_up() {
    for padding in [0, 20_000] {
        let world = World::on_sqlite();
        let mut server = world.wade().await;
        let ada = server.user("ada").await;
        let room = ada.create_public_room().await;
        let padding = "-".repeat(padding);
        // The room's settings are read at the start too, so the message must not share their page.
        let fill_pages = async || {
            for _ in 0..20 {
                ada.say(&room, &"-".repeat(2000)).await;
            }
        };
        fill_pages().await;
        let event = ada.say(&room, &format!("{padding}Pay 100{padding}")).await;
        fill_pages().await;
        bury(&ada, &room).await;
        flip_a_bit(&compact(&world, &mut server));

        assert_is_noticed(&world, &mut server, &ada, &format!("/rooms/{room}/event/{event}")).await;
    }
}

#[tokio::test]
async fn one_flipped_bit_in_the_latest_message_is_not_backed_up_and_keeps_the_server_from_starting()
{
    for padding in [0, 20_000] {
        let world = World::on_sqlite();
        let mut server = world.wade().await;
        let (ada, padding) = (server.user("ada").await, "-".repeat(padding));
        ada.say(&ada.create_public_room().await, &format!("{padding}Pay 100{padding}")).await;
        flip_a_bit(&compact(&world, &mut server));

        let backup = complaint(server.command("backup").arg(world.folder("next")));
        for complaint in [backup, complaint(&mut server.command("serve"))] {
            assert!(complaint.contains("wade.sqlite: the database is damaged"), "{complaint}");
        }
    }
}

/// The page that had the old name is put back, as if its next write had been acknowledged and dropped.
#[tokio::test]
#[should_panic(expected = "known issue: an older page passes for the present one")]
async fn a_write_that_the_disk_has_dropped_is_noticed() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let (ada, path) = (server.user("ada").await, server.data_dir().join("wade.sqlite"));
    let profile = format!("/profile/{}/displayname", ada.id);
    ada.put(&profile, json!({ "displayname": "zq-first" })).await.ok();
    server.stop().await;
    let older = fs::read(&path).unwrap();
    server.start().await;
    ada.put(&profile, json!({ "displayname": "zq-later" })).await.ok();
    server.stop().await;
    let mut bytes = fs::read(&path).unwrap();
    let has_it = |page: &[u8]| page.windows(8).any(|bytes| bytes == b"zq-first");
    let at = PAGE * older.chunks(PAGE).position(has_it).unwrap();
    bytes[at..][..PAGE].copy_from_slice(&older[at..][..PAGE]);
    fs::write(&path, bytes).unwrap();

    let backup = server.command("backup").arg(world.folder("next")).output().unwrap();

    assert!(!backup.status.success(), "known issue: an older page passes for the present one");
}

fn flip_a_bit(database: &Path) {
    let mut bytes = fs::read(database).unwrap();
    let at = bytes.windows(7).position(|bytes| bytes == b"Pay 100").unwrap();
    bytes[at + 4] ^= b'1' ^ b'9';
    fs::write(database, bytes).unwrap();
}

#[tokio::test]
async fn a_room_that_cannot_be_read_keeps_no_change_of_devices_from_being_announced() {
    let world = World::on_postgres();
    let (mut server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = server.user("ada").await;
    let (broken, sound) = (ada.create_public_room().await, ada.create_public_room().await);
    peer.join(&sound, server.name()).await;
    for number in 0..80 {
        let kind = if number == 40 { "m.room.encryption" } else { "filler" };
        ada.set_state(&broken, kind, json!({ "algorithm": format!("Qz{number}zQ") })).await;
    }
    bury(&ada, &broken).await;
    server.stop().await;
    let (cluster, url) = server.postgres().unwrap();
    let spoil = r"UPDATE events SET block = '\xff' WHERE position('Qz40zQ'::bytea IN block) > 0";
    cluster.sql(url, spoil).unwrap();
    server.start().await;

    upload_device_keys(&ada, "Ada's key").await;
    peer.is_sent_edu_with("Ada's key").await;
}

fn last_position(server: &Server) -> i64 {
    let path = server.data_dir().join("wade.sqlite");
    let database = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    database.query_one("SELECT MAX(position) FROM recent", (), |row| row.get(0)).unwrap()
}

/// Leaves the server killed, with a flipped bit in the commit of one of Ada's two filters.
async fn with_a_damaged_log(world: &World, filters: [&str; 2]) -> (Server, User) {
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    for field in filters {
        ada.post(&format!("/user/{}/filter", ada.id), json!({ "event_fields": [field] }))
            .await
            .ok();
    }
    // The note trails the commits, so any earlier one may be what changes it.
    let is_noted = async || {
        let note = fs::read_to_string(server.data_dir().join("last-commit")).ok()?;
        (note.split_once(' ')?.0.parse() == Ok(last_position(&server))).then_some(())
    };
    eventually("the last commit is noted", is_noted).await;
    server.kill();
    flip_a_bit(&server.data_dir().join("wade.sqlite-wal"));
    (server, ada)
}

async fn starts_only_once_the_operator_agrees(mut server: Server, ada: &User, words: &str) {
    for command in ["rotate-key", "serve"] {
        let complaint = complaint(&mut server.command(command));
        assert!(complaint.contains(words), "{complaint}");
    }
    assert!(server.command("restored").output().unwrap().status.success());
    server.start().await;
    ada.get("/account/whoami").await.ok();
}

#[tokio::test]
async fn a_damaged_commit_in_the_middle_of_the_log_is_not_dropped_in_silence() {
    let world = World::on_sqlite();
    let (server, ada) = with_a_damaged_log(&world, ["Pay 100", "Later"]).await;
    assert!(complaint(server.command("backup").arg(world.folder("next"))).contains("is damaged"));
    // A loss of power may take it, since it is not synced.
    fs::remove_file(server.data_dir().join("last-commit")).unwrap();
    starts_only_once_the_operator_agrees(server, &ada, "-wal: the database is damaged").await;
}

/// The server commits things of its own too, and now and then one has followed the damaged commit.
fn end_at_the_damaged_commit(log: &Path) {
    const HEADER: usize = 32;
    const FRAME: usize = 24 + PAGE;
    let bytes = fs::read(log).unwrap();
    let at = bytes.windows(7).position(|bytes| bytes == b"Pay 900").unwrap();
    let mut frames = (at - (at - HEADER) % FRAME..).step_by(FRAME);
    let last = frames.find(|&frame| bytes[frame + 4..frame + 8] != [0; 4]).unwrap();
    fs::write(log, &bytes[..last + FRAME]).unwrap();
}

#[tokio::test]
async fn a_damaged_commit_at_the_end_of_the_log_is_not_dropped_in_silence() {
    let world = World::on_sqlite();
    let (server, ada) = with_a_damaged_log(&world, ["Earlier", "Pay 100"]).await;
    end_at_the_damaged_commit(&server.data_dir().join("wade.sqlite-wal"));
    assert!(complaint(server.command("backup").arg(world.folder("next"))).contains("lost commits"));
    let url = format!("postgres:///wade?user=wade&host={}", world.folder("socket").display());
    let migrate = complaint(server.command("migrate").env("WADE_STORAGE__URL", url));
    assert!(migrate.contains("lost commits"), "{migrate}");
    starts_only_once_the_operator_agrees(server, &ada, "lost commits").await;
}
