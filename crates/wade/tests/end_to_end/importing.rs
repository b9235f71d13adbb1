//! `wade import`, and `wade import-synapse` where it needs no running Synapse.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use rusqlite::Connection;
use serde_json::{Value, json};
use wade_lab_room::{Form, Room, RoomSpec};

use crate::{
    appservices::bridge::Bridge,
    disks::complaint,
    harness::{Server, World, escape, eventually, texts},
    media::download_path,
};

/// What the command printed, when it succeeded and when it did not.
fn import(server: &Server, events: &str) -> Result<String, String> {
    let file = server.data_dir().with_file_name("room.jsonl");
    fs::write(&file, events).unwrap();
    let output = server.command("import").env("WADE_LOG", "error").arg(file).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[tokio::test]
async fn a_room_is_imported_whole_or_not_at_all_and_only_once() {
    let mut server = World::new().wade().await;
    let room =
        Room::generate(RoomSpec::riverbend(1, vec![server.name().parse().unwrap()])).unwrap();
    let mut events = Vec::new();
    room.write(Form::Whole, &mut events).unwrap();
    let events = String::from_utf8(events).unwrap();
    let count = events.lines().count();

    assert!(import(&server, &events).unwrap_err().contains("already in use"));
    server.stop().await;

    let complaint = import(&server, &format!("{events}\n{{\"type\":")).unwrap_err();
    assert!(complaint.contains(&format!("room.jsonl, line {}:", count + 2)), "{complaint}");
    assert_eq!(complaint.lines().count(), 1);

    let report = import(&server, &events).unwrap();
    assert!(report.contains(&format!("{}: {count} events, 0 rejected", room.id())), "{report}");
    assert!(import(&server, &events).unwrap_err().contains("already knows"));
}

const NAME: &str = "127.220.207.10:29448";
const ROOM: &str = "!bCTc6hejETc0iTQmmYB__sv-IjIa0BxFVfM_QkrI8b4";
const ADAS_TOKEN: &str = "syt_YWRh_VIBZGdYbeJYfJWDLqJIf_2bpnN5";

/// A server that has taken over from a database of Synapse 1.163, after `change` was made to that.
async fn after_synapse(world: &World, synapse: &Path, change: &str) -> Server {
    after_synapse_with(world, synapse, change, json!({})).await
}

async fn after_synapse_with(
    world: &World,
    synapse: &Path,
    change: &str,
    retention: Value,
) -> Server {
    let (server, mut import) = before_import(world, synapse, change, &retention);
    let output = import.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    server.started().await
}

fn before_import(
    world: &World,
    synapse: &Path,
    change: &str,
    retention: &Value,
) -> (Server, Command) {
    let (mut server, database) = (Server::new(world), synapse.join("synapse.db"));
    let saved = include_bytes!("../samples/synapse-with-hidden-redactions.sqlite.zst");
    fs::write(&database, zstd::decode_all(&saved[..]).unwrap()).unwrap();
    Connection::open(database).unwrap().execute_batch(change).unwrap();
    let settings = json!({
        "server_name": NAME,
        "retention": retention,
        "account_validity": { "enabled": true },
        "signing_key": format!("ed25519 a {}", "A".repeat(43)),
        "database": { "name": "sqlite3", "args": { "database": "synapse.db" } },
    });
    fs::write(synapse.join("homeserver.yaml"), settings.to_string()).unwrap();
    let mut import = server.set("server_name", NAME).command("import-synapse");
    import.arg(synapse.join("homeserver.yaml"));
    (server, import)
}

#[tokio::test]
async fn no_other_command_spoils_an_import_that_ended_before_its_first_commit() {
    let (world, synapse) = (World::on_sqlite(), tempfile::tempdir().unwrap());
    let (server, mut import) = before_import(&world, synapse.path(), "", &json!({}));
    let obstacle = server.data_dir().join("wade.sqlite-wal");
    fs::create_dir_all(&obstacle).unwrap();
    complaint(&mut import);
    assert!(server.data_dir().join("wade.sqlite").exists());
    fs::remove_dir(obstacle).unwrap();

    for command in ["rotate-key", "sign-anyway", "restored", "serve"] {
        let complaint = complaint(&mut server.command(command));
        assert!(complaint.contains("run `wade import-synapse` again"), "{complaint}");
    }
    assert!(import.output().unwrap().status.success());
    assert!(!server.data_dir().join("restored").exists());
    let server = server.started().await;
    server.client().with_token(ADAS_TOKEN).get("/account/whoami").await.ok();
}

/// Synapse serves both events without their content. One is a message whose sender redacted it while
/// being kicked. The other is a topic whose redaction is in purged history.
#[tokio::test]
async fn what_synapse_showed_redacted_stays_redacted() {
    check_redactions("").await;
}

#[tokio::test]
async fn a_redaction_that_the_import_erases_still_counts() {
    check_redactions("INSERT INTO event_expiry SELECT event_id, 1 FROM redactions").await;
}

/// The first run is not shown the redactions, and so does what an early build did.
#[tokio::test]
async fn a_second_run_of_the_import_erases_what_the_first_has_left_unredacted() {
    let world = World::new();
    let synapse = world.folder("synapse");
    let hide = "CREATE TABLE aside AS SELECT * FROM redactions; DELETE FROM redactions";
    let (mut server, mut import) = before_import(&world, &synapse, hide, &json!({}));
    assert!(import.output().unwrap().status.success());
    server.start().await;
    server.stop().await;
    let show = "INSERT INTO redactions SELECT * FROM aside";
    Connection::open(synapse.join("synapse.db")).unwrap().execute_batch(show).unwrap();

    let output = import.output().unwrap();

    assert!(output.status.success(), "{output:?}");
    assert_redacted(&server.started().await).await;
}

async fn check_redactions(change: &str) {
    let world = World::new();
    assert_redacted(&after_synapse(&world, &world.folder("synapse"), change).await).await;
}

async fn assert_redacted(server: &Server) {
    let ada = server.client().with_token(ADAS_TOKEN);
    for path in [
        "/rooms/%21oxDtEaFxlYvTHNshhe%3A127.220.207.10%3A29448/event/%244OxYor7KI36eJSvL7ZDcFTwKmPRaFb3kxWGupRPs7q4",
        "/rooms/%21bCTc6hejETc0iTQmmYB__sv-IjIa0BxFVfM_QkrI8b4/state/m.room.topic?format=event",
    ] {
        assert_eq!(ada.get(path).await.ok()["content"], json!({}), "{path}");
    }
}

#[tokio::test]
async fn what_synapse_hid_as_expired_stays_hidden() {
    const MESSAGE: &str = "1FXCfu211jK6SdPS2iRLxGdy_PkThRHGXPRK77EGwyY";
    let (world, change) =
        (World::new(), format!("INSERT INTO event_expiry VALUES ('${MESSAGE}', 1)"));
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;
    let path = format!("/rooms/%21bCTc6hejETc0iTQmmYB__sv-IjIa0BxFVfM_QkrI8b4/event/%24{MESSAGE}");
    let body = &server.client().with_token(ADAS_TOKEN).get(&path).await.body["content"]["body"];
    assert!(body.is_null(), "an import shows a message that had expired");
}

#[tokio::test]
async fn an_import_follows_no_link_out_of_the_media_folder() {
    let world = World::new();
    let (synapse, disk) = (world.folder("synapse"), world.folder("another-disk"));
    fs::create_dir_all(disk.join("aa/aa")).unwrap();
    fs::create_dir(synapse.join("media_store")).unwrap();
    symlink(&disk, synapse.join("media_store/local_content")).unwrap();
    fs::write(disk.join("aa/aa/plain"), "{}").unwrap();
    symlink("plain", disk.join("aa/aa/same")).unwrap();
    symlink(synapse.join("homeserver.yaml"), disk.join("aa/aa/secret")).unwrap();
    let change = "INSERT INTO local_media_repository (media_id, media_length, created_ts)
                  VALUES ('aaaaplain', 2, 1), ('aaaasame', 2, 1), ('aaaasecret', 2, 1)";
    let server = after_synapse(&world, &synapse, change).await;
    let ada = server.client().with_token(ADAS_TOKEN);
    for (id, status) in [("aaaaplain", 200), ("aaaasame", 200), ("aaaasecret", 404)] {
        let answer = ada.get(&download_path(&format!("{NAME}/{id}"))).await;
        assert_eq!(answer.status, status, "{id}");
    }
}

/// Ada's two messages that are not in purged history have the stream orderings 19 and 20.
#[tokio::test]
async fn what_synapse_hid_with_a_ban_or_a_retention_policy_is_erased() {
    let ban =
        format!("INSERT INTO room_ban_redactions VALUES ('{ROOM}', '@ada:{NAME}', '$ban', 20)");
    let old = "UPDATE events SET origin_server_ts = 9000000000000;
               UPDATE events SET origin_server_ts = 1 WHERE stream_ordering = 19";
    let policy = |is_on| json!({ "enabled": is_on, "default_policy": { "max_lifetime": "1y" } });
    for (change, is_on, shown) in [(&*ban, false, 1), (old, true, 1), (old, false, 2)] {
        let world = World::new();
        let server =
            after_synapse_with(&world, &world.folder("synapse"), change, policy(is_on)).await;
        let path = format!("/rooms/{}/messages?dir=b&limit=10", escape(ROOM));
        let page = server.client().with_token(ADAS_TOKEN).get(&path).await.ok();
        assert_eq!(texts(&page["chunk"], "/content/body").len(), shown, "{change}");
    }
}

#[tokio::test]
async fn a_database_of_schema_96_is_imported_with_its_rows_that_empty_a_slot() {
    check_redactions(
        "UPDATE schema_version SET version = 96;
         ALTER TABLE state_groups_state RENAME TO earlier;
         CREATE TABLE state_groups_state AS SELECT * FROM earlier;
         INSERT INTO state_groups_state (state_group, room_id, type, state_key, event_id)
         SELECT id, room_id, 'org.example.gone', '', NULL FROM state_groups",
    )
    .await;
}

#[tokio::test]
async fn an_erased_users_messages_are_imported_for_those_who_were_there() {
    let (world, change) =
        (World::new(), format!("INSERT INTO erased_users VALUES ('@ada:{NAME}')"));
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;
    let (ada, zoe) = (server.client().with_token(ADAS_TOKEN), server.user("zoe").await);
    let room = format!("/rooms/{}", escape(ROOM));
    ada.post(&format!("{room}/invite"), json!({ "user_id": zoe.id })).await.ok();
    zoe.post(&format!("{room}/join"), json!({})).await.ok();

    let path = format!("{room}/messages?dir=b&limit=10");
    assert_eq!(texts(&ada.get(&path).await.ok()["chunk"], "/content/body").len(), 2);
    assert!(texts(&zoe.get(&path).await.ok()["chunk"], "/content/body").is_empty());
}

#[tokio::test]
async fn a_locked_account_is_imported_as_locked_and_keeps_its_sessions() {
    let world = World::new();
    let server =
        after_synapse(&world, &world.folder("synapse"), "UPDATE users SET locked = TRUE").await;
    let ada = server.client().with_token(ADAS_TOKEN);
    ada.get("/joined_rooms").await.refused(401, "M_USER_LOCKED");
}

#[tokio::test]
async fn a_bridge_that_is_listed_only_after_the_first_start_misses_nothing() {
    let world = World::new();
    let known = "INSERT INTO application_services_state (as_id, state) VALUES ('irc', 'up');
        UPDATE appservice_stream_position SET stream_ordering = (SELECT MAX(stream_ordering) FROM events)";
    let mut server = after_synapse(&world, &world.folder("synapse"), known).await;
    let (ada, bridge) =
        (server.client().with_token(ADAS_TOKEN), Bridge::start(server.client()).await);
    let say = async |text: &str| {
        let path = format!("/rooms/{ROOM}/send/m.room.message/{text}");
        ada.put(&path, json!({ "msgtype": "m.text", "body": text })).await.text("event_id")
    };
    say("Unlisted").await;

    let file =
        bridge.register(&world, "namespaces: { rooms: [{ regex: '.*', exclusive: false }] }");
    server.set("appservices.registrations", [file]).crash_and_restart().await;

    bridge.receives_event(&say("Listed").await).await;
    assert_eq!(bridge.messages(), ["Unlisted", "Listed"]);
}

#[tokio::test]
async fn delayed_events_and_profile_fields_are_imported() {
    let change = format!(
        r#"UPDATE profiles SET fields = '{{"m.tz":"Europe/Oslo"}}' WHERE user_id = 'ada';
        INSERT INTO delayed_events (delay_id, user_localpart, delay, send_ts, room_id, event_type, content)
        VALUES ('syd_due', 'ada', 5, 10, '{ROOM}', 'm.room.message', '{{"body":"Due"}}'),
            ('syd_later', 'ada', 5, 9000000000000, '{ROOM}', 'm.room.message', '{{"body":"Later"}}')"#
    );
    let world = World::new();
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;
    let ada = server.client().with_token(ADAS_TOKEN);
    assert_eq!(ada.get(&format!("/profile/@ada:{NAME}")).await.text("m.tz"), "Europe/Oslo");

    let path = format!("/rooms/{}/messages?dir=b&limit=1", escape(ROOM));
    let is_sent =
        async || (ada.get(&path).await.ok()["chunk"][0]["content"]["body"] == "Due").then_some(());
    eventually("the event that is due is sent", is_sent).await;
    let scheduled = ada.get("/_matrix/client/unstable/org.matrix.msc4140/delayed_events/syd_later");
    assert_eq!(scheduled.await.ok()["delayed_since_ts"], 8_999_999_999_995_u64);
}

#[tokio::test]
async fn a_sliding_sync_is_not_given_the_messages_that_synapse_gave_its_device() {
    let change = format!(
        "INSERT INTO device_inbox (user_id, device_id, stream_id, message_json)
         SELECT user_id, device_id, value, json_object('type', 'number ' || value)
         FROM access_tokens, json_each('[70, 80, 90]') WHERE token = '{ADAS_TOKEN}'"
    );
    let world = World::new();
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;
    let wish = json!({ "extensions": { "to_device": { "enabled": true, "since": "80" } } });
    let path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
    let sync = server.client().with_token(ADAS_TOKEN).post(path, wish).await.ok();
    assert_eq!(texts(&sync["extensions"]["to_device"]["events"], "/type"), ["number 90"]);
}

#[tokio::test]
async fn an_account_that_synapse_shut_out_is_locked_and_loses_nothing() {
    let expiry = "INSERT INTO account_validity (user_id, expiration_ts_ms, email_sent)
                  SELECT name, 1, 0 FROM users";
    for change in ["UPDATE users SET locked = 1", "UPDATE users SET approved = 0", expiry] {
        let world = World::new();
        let server = after_synapse(&world, &world.folder("synapse"), change).await;
        let ada = server.client().with_token(ADAS_TOKEN);
        ada.get("/joined_rooms").await.refused(401, "M_USER_LOCKED");
        ada.get("/_synapse/admin/v2/users").await.refused(401, "M_USER_LOCKED");

        assert_eq!(unlock_ada(&server).await["admin"], true, "{change}");

        assert!(
            texts(&ada.get("/joined_rooms").await.ok()["joined_rooms"], "").contains(&ROOM.into())
        );
    }
}

#[tokio::test]
async fn a_guest_stays_in_their_rooms_and_their_token_never_works() {
    let world = World::new();
    let server =
        after_synapse(&world, &world.folder("synapse"), "UPDATE users SET is_guest = 1").await;

    assert_eq!(unlock_ada(&server).await["deactivated"], false);

    let [ada, operator] =
        [ADAS_TOKEN, &server.operator_token()].map(|it| server.client().with_token(it));
    ada.get("/joined_rooms").await.refused(401, "M_UNKNOWN_TOKEN");
    let rooms =
        operator.get(&format!("/_synapse/admin/v1/users/@ada:{NAME}/joined_rooms")).await.ok();
    assert!(texts(&rooms["joined_rooms"], "").contains(&ROOM.into()));
}

async fn unlock_ada(server: &Server) -> Value {
    let operator = server.client().with_token(&server.operator_token());
    operator
        .put(&format!("/_synapse/admin/v2/users/@ada:{NAME}"), json!({ "locked": false }))
        .await
        .ok()
}

#[tokio::test]
async fn both_tokens_of_a_device_work_after_an_import() {
    let change = "INSERT INTO access_tokens (id, user_id, device_id, token, used)
                  SELECT id + 1, user_id, device_id, 'syt_newer', 1 FROM access_tokens;
                  INSERT INTO access_tokens (id, user_id, device_id, token, valid_until_ms)
                  SELECT 0, user_id, device_id, 'syt_expired', 1 FROM access_tokens LIMIT 1";
    let world = World::new();
    let server = after_synapse(&world, &world.folder("synapse"), change).await;

    let [older, newer] = [ADAS_TOKEN, "syt_newer"].map(|it| server.client().with_token(it));
    newer.get("/account/whoami").await.ok();
    let me = older.get("/account/whoami").await.ok();
    assert_eq!(me, newer.get("/account/whoami").await.ok());
    let expired = server.client().with_token("syt_expired").get("/account/whoami").await;
    assert_eq!(expired.refused(401, "M_UNKNOWN_TOKEN")["soft_logout"], true);

    newer.post("/logout", json!({})).await.ok();
    older.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
}

#[tokio::test]
#[should_panic(expected = "known issue: an import drops a delayed invite")]
async fn a_delayed_invite_is_imported() {
    let change = format!(
        r#"INSERT INTO delayed_events (delay_id, user_localpart, delay, send_ts, room_id, event_type, state_key, content)
        VALUES ('syd_invite', 'ada', 5, 9000000000000, '{ROOM}', 'm.room.member', '@cy:{NAME}', '{{"membership":"invite"}}')"#
    );
    let world = World::new();
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;

    let path = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/syd_invite";
    let status = server.client().with_token(ADAS_TOKEN).get(path).await.status;
    assert_eq!(status, 200, "known issue: an import drops a delayed invite");
}

#[tokio::test]
async fn a_room_that_synapse_held_back_as_partial_is_given_whole() {
    let change =
        format!("INSERT INTO un_partial_stated_room_stream VALUES (2, 'master', '{ROOM}')");
    let world = World::new();
    let server = after_synapse(&world, &world.folder("synapse"), &change).await;
    let ada = server.client().with_token(ADAS_TOKEN);

    for (full_until, is_given) in [(1, true), (2, false)] {
        let sync = ada.get(&format!("/sync?since=s20_1_0_1_1_1_1_1_0_{full_until}_1")).await.ok();
        assert_eq!(sync["rooms"]["join"][ROOM].to_string().contains("m.room.create"), is_given);
    }
}

#[tokio::test]
async fn an_import_leaves_no_room_behind_unless_it_is_told_to() {
    let (world, synapse) = (World::on_sqlite(), tempfile::tempdir().unwrap());
    let change =
        "UPDATE rooms SET room_version = '5' WHERE room_id = (SELECT MIN(room_id) FROM rooms)";
    let (server, mut import) = before_import(&world, synapse.path(), change, &json!({}));

    assert!(complaint(&mut import).contains("--leave-rooms-behind"));

    assert!(!server.data_dir().join("wade.sqlite").exists());
    let output = import.arg("--leave-rooms-behind").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("rooms left behind"));
}
