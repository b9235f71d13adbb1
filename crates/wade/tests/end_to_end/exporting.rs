//! `wade export`, and importing what it has written.

use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt, path::Path};

use serde_json::{Value, json};
use wade_store::{Batch, ClockReading, Store};

use crate::{
    disks::complaint,
    harness::{Server, User, World, eventually, texts},
    joining::converge,
    media::upload,
    retention::forgets,
};

fn succeeds(server: &Server, command: &str, arguments: &[&str], path: &Path) -> String {
    let output = server.command(command).args(arguments).arg(path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Exports the rooms, and leaves the server stopped with nothing but its key and those rooms, imported
/// again. Gives all that the files hold, and all that the imports have said.
async fn export_and_import(world: &World, server: &mut Server, rooms: &[&str]) -> [String; 2] {
    let folder = world.folder("export");
    let file = |at: usize| folder.join(format!("{at}.jsonl"));
    server.stop().await;
    for (at, room) in rooms.iter().enumerate() {
        succeeds(server, "export", &["room", room], &file(at));
        assert_eq!(fs::metadata(file(at)).unwrap().permissions().mode() & 0o77, 0);
    }
    let key = fs::read(server.data_dir().join("signing.key")).unwrap();
    server.lose_everything();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(server.data_dir().join("signing.key"), key).unwrap();
    fs::write(server.data_dir().join("key-is-unused"), "").unwrap();
    let files = || (0..rooms.len()).map(file);
    [
        files().map(|it| fs::read_to_string(it).unwrap()).collect(),
        files().map(|it| succeeds(server, "import", &[], &it)).collect(),
    ]
}

/// The room's state, and each event of its history as the user is shown it.
async fn portrait(user: &User, room: &str) -> (BTreeMap<(String, String), String>, Vec<Value>) {
    let (mut events, mut from) = (Vec::new(), Some(String::new()));
    while let Some(token) = from {
        let page =
            user.get(&format!("/rooms/{room}/messages?dir=b&limit=100&from={token}")).await.ok();
        events.extend(page["chunk"].as_array().unwrap().iter().map(|it| {
            json!([it["event_id"], it["content"], it["unsigned"]["redacted_because"]["event_id"]])
        }));
        from = page["end"].as_str().map(str::to_owned);
    }
    (user.state(room).await, events)
}

#[tokio::test]
async fn rooms_are_the_same_after_an_export_and_an_import_and_go_on_federating() {
    let world = World::new();
    let (mut home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), hub.user("bob"));
    let own = ada.create_public_room().await;
    bob.join(&own, home.name()).await;
    let regretted = ada.say(&own, "Regretted").await;
    ada.put(&format!("/rooms/{own}/redact/{regretted}/1"), json!({})).await.ok();
    ada.sees(&own, &bob.say(&own, "From afar \u{0} ✓").await).await;
    let private = ada.create_room(json!({ "room_version": "10" })).await;
    ada.set_state(&private, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
    ada.say(&private, "Before Cy").await;
    ada.act(&private, "invite", &cy).await.ok();
    cy.join(&private, home.name()).await;
    cy.say(&private, "With Cy").await;
    let joined = bob.create_public_room().await;
    for topic in ["One", "Two"] {
        bob.set_topic(&joined, topic).await;
        bob.say(&joined, topic).await;
    }
    ada.join(&joined, hub.name()).await;
    converge(&ada, &bob, &joined).await;
    ada.say(&joined, "Three").await;
    let everything = async |ada: &User, cy: &User| {
        let hers = [portrait(ada, &own).await, portrait(ada, &joined).await];
        (hers, portrait(ada, &private).await, portrait(cy, &private).await)
    };
    let before = everything(&ada, &cy).await;

    let [files, _] = export_and_import(&world, &mut home, &[&own, &private, &joined]).await;
    assert!(!files.contains("Regretted"));

    // Nothing may come back from the hub instead.
    hub.signal(rustix::process::Signal::STOP);
    home.start().await;
    let (ada, cy) = (home.user("ada").await, home.user("cy").await);
    assert_eq!(everything(&ada, &cy).await, before);
    assert_eq!(cy.history(&private).await, ["With Cy"]);
    hub.signal(rustix::process::Signal::CONT);
    for room in [&own, &joined] {
        bob.sees(room, &ada.say(room, "I have moved").await).await;
        ada.sees(room, &bob.say(room, "Noted").await).await;
        converge(&ada, &bob, room).await;
    }
}

#[tokio::test]
async fn a_room_that_was_joined_keeps_the_history_that_was_fetched_and_fetches_the_rest_later() {
    let world = World::new();
    let (mut hub, mut home) = tokio::join!(world.wade(), world.wade());
    let (bob, ada) = tokio::join!(hub.user("bob"), home.user("ada"));
    let (room, said) =
        (bob.create_public_room().await, Vec::from_iter((0..400).map(|n| n.to_string())));
    for text in &said {
        bob.say(&room, text).await;
    }
    ada.join(&room, hub.name()).await;
    converge(&ada, &bob, &room).await;
    let latest = async |user: &User| {
        let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=20")).await.ok();
        (user.state(&room).await, texts(&page["chunk"], "/event_id"))
    };
    let before = latest(&ada).await;
    hub.stop().await;

    let [file, printed] = export_and_import(&world, &mut home, &[&room]).await;
    assert!(file.contains(r#""fetched":true"#));
    assert!(!printed.contains("old events"));

    home.start().await;
    let ada = home.user("ada").await;
    assert_eq!(latest(&ada).await, before);
    hub.start().await;
    ada.sees(&room, &bob.say(&room, "Back").await).await;
    let is_whole = async || ada.history(&room).await.starts_with(&said).then_some(());
    eventually("all of the history is there", is_whole).await;
}

#[tokio::test]
async fn a_room_goes_into_a_server_that_has_users_whole_or_not_at_all() {
    let world = World::new();
    let (mut old, mut new) = tokio::join!(world.wade(), world.wade());
    let (ada, onlooker, bob) = tokio::join!(old.user("ada"), old.user("cy"), new.user("bob"));
    let room = ada.create_public_room().await;
    ada.set_state(
        &room,
        "m.room.history_visibility",
        json!({ "history_visibility": "world_readable" }),
    )
    .await;
    ada.say(&room, "For the archive").await;
    ada.say(&room, "The end").await;
    let (before, file) =
        (portrait(&onlooker, &room).await, world.folder("export").join("room.jsonl"));
    let export = |server: &Server, room: &str| {
        complaint(server.command("export").args(["room", room]).arg(&file))
    };
    assert!(export(&old, &room).contains("is the server stopped?"));
    tokio::join!(old.stop(), new.stop());
    assert!(export(&old, "!other:example.org").contains("there is no room"));
    assert_eq!(fs::read_dir(file.parent().unwrap()).unwrap().count(), 0);

    succeeds(&old, "export", &["room", &room], &file);
    assert!(export(&old, &room).contains("is not overwritten"));
    let whole = fs::read_to_string(&file).unwrap();
    let lines = Vec::from_iter(whole.lines());
    let topic = lines.iter().rposition(|it| it.contains("world_readable")).unwrap();
    let said = lines.iter().position(|it| it.contains("For the archive")).unwrap();
    for (broken, why) in [
        (lines[..lines.len() - 1].join("\n"), "last line is missing"),
        ([&lines[..topic], &lines[lines.len() - 1..]].concat().join("\n"), "would not be the one"),
        ([&lines[..said], &lines[said + 1..]].concat().join("\n"), "lines, and this file has"),
        (format!("{whole}{whole}"), "after the export's last line"),
    ] {
        let path = file.with_file_name("broken.jsonl");
        fs::write(&path, broken).unwrap();
        let complaint = complaint(new.command("import").arg(path));
        assert!(
            complaint.contains(why) && complaint.contains("nothing was imported"),
            "{complaint}"
        );
    }
    fs::write(&file, format!("\u{feff}{whole}")).unwrap();
    succeeds(&new, "import", &[], &file);

    new.start().await;
    assert_eq!(portrait(&bob, &room).await, before);
}

#[tokio::test]
async fn a_user_is_given_what_is_theirs_and_nothing_of_others() {
    let world = World::new();
    let mut home = world.wade().await;
    let (ada, bob) = tokio::join!(home.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    tokio::join!(ada.say(&room, "Ada's words"), bob.say(&room, "Bob's words"));
    tokio::join!(
        upload(&ada, "a.txt", "text/plain", b"Ada's file"),
        upload(&bob, "b.txt", "text/plain", b"Bob's file")
    );
    home.stop().await;
    let folder = world.folder("export").join("ada");
    assert!(
        complaint(home.command("export").args(["user", "eve"]).arg(&folder)).contains("no user")
    );

    succeeds(&home, "export", &["user", "ada"], &folder);

    let files = [folder.clone(), folder.join("media")].map(|it| fs::read_dir(it).unwrap());
    let all = String::from_iter(
        files.into_iter().flatten().filter_map(|it| fs::read_to_string(it.unwrap().path()).ok()),
    );
    for hers in ["Ada's words", "Ada's file", "a.txt", &ada.device_id, &room] {
        assert!(all.contains(hers), "{hers} is not in {all}");
    }
    for not_hers in ["Bob's", "$argon2", &ada.token] {
        assert!(!all.contains(not_hers), "{not_hers} is in {all}");
    }
}

/// On the clock by which a stopped server counts ages.
async fn let_a_day_pass(server: &Server) {
    let (store, mut batch) = (Store::open_in(&server.data_dir()).unwrap(), Batch::default());
    let reading = store.last_clock_reading(0).unwrap();
    batch.set_clock_reading(ClockReading { counted: reading.counted + 86_400_000, ..reading });
    store.commit(batch).await.unwrap();
}

#[tokio::test]
async fn an_imported_rooms_history_counts_from_the_import() {
    let world = World::on_sqlite();
    let (mut old, mut new) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(old.user("ada"), new.user("bob"));
    let (room, own) = (ada.create_public_room().await, bob.create_public_room().await);
    let readable = json!({ "history_visibility": "world_readable" });
    ada.set_state(&room, "m.room.history_visibility", readable).await;
    ada.say(&room, "The minutes").await;
    bob.say(&own, "zq-from-last-year").await;
    tokio::join!(old.stop(), new.stop());
    let_a_day_pass(&new).await;
    let file = world.folder("export").join("room.jsonl");
    succeeds(&old, "export", &["room", &room], &file);

    succeeds(&new, "import", &[], &file);

    new.set("retention.messages_for", "1h").set("retention.redacted_for", "1s").start().await;
    // A pass erases only once it has been through every room.
    forgets(&new, "zq-from-last-year").await;
    assert_eq!(bob.history(&room).await, ["The minutes"]);
}
