//! `wade import`.

use std::fs;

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
