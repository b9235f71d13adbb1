//! `wade import`, and `wade import-synapse` where it needs no running Synapse.

use std::fs;

use serde_json::json;
use wade_lab_room::{Form, Room, RoomSpec};

use crate::harness::{Server, World};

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

/// Synapse 1.163 wrote the database, and serves both events without their content. One is a message whose
/// sender redacted it while being kicked. The other is a topic whose redaction is in purged history.
#[tokio::test]
async fn what_synapse_showed_redacted_stays_redacted() {
    const NAME: &str = "127.220.207.10:29448";
    let world = World::new();
    let (mut server, synapse) = (Server::new(&world), world.folder("synapse"));
    let saved = include_bytes!("../samples/synapse-with-hidden-redactions.sqlite.zst");
    fs::write(synapse.join("synapse.db"), zstd::decode_all(&saved[..]).unwrap()).unwrap();
    let settings = json!({
        "server_name": NAME,
        "signing_key": format!("ed25519 a {}", "A".repeat(43)),
        "database": { "name": "sqlite3", "args": { "database": "synapse.db" } },
    });
    fs::write(synapse.join("homeserver.yaml"), settings.to_string()).unwrap();
    let mut import = server.set("server_name", NAME).command("import-synapse");
    let output = import.arg(synapse.join("homeserver.yaml")).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    server.start().await;
    let ada = server.client().with_token("syt_YWRh_VIBZGdYbeJYfJWDLqJIf_2bpnN5");
    for path in [
        "/rooms/%21oxDtEaFxlYvTHNshhe%3A127.220.207.10%3A29448/event/%244OxYor7KI36eJSvL7ZDcFTwKmPRaFb3kxWGupRPs7q4",
        "/rooms/%21bCTc6hejETc0iTQmmYB__sv-IjIa0BxFVfM_QkrI8b4/state/m.room.topic?format=event",
    ] {
        assert_eq!(ada.get(path).await.ok()["content"], json!({}), "{path}");
    }
}
