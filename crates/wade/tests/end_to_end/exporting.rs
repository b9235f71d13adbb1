//! `wade export`, and importing what it has written.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};

use crate::{
    disks::complaint,
    harness::{Server, User, World, escape, eventually, texts},
    joining::converge,
    media::{download, upload},
};

fn succeeds(server: &Server, command: &str, arguments: &[&str], path: &Path) -> String {
    let output = server.command(command).args(arguments).arg(path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Exports the server, and leaves it stopped with nothing of its own.
async fn export_and_wipe(world: &World, server: &mut Server) -> PathBuf {
    let folder = world.folder(&format!("export-{}", rand::random::<u32>())).join("all");
    server.stop().await;
    succeeds(server, "export", &["server"], &folder);
    server.lose_everything();
    folder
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
async fn a_whole_server_is_the_same_after_an_export_and_an_import_and_goes_on_federating() {
    let world = World::new();
    let (mut home, hub) = tokio::join!(world.wade(), world.wade());
    let (ada, cy, bob) = tokio::join!(home.user("ada"), home.user("cy"), hub.user("bob"));
    let own = ada
        .create_room(
            json!({ "preset": "public_chat", "room_alias_name": "own", "visibility": "public" }),
        )
        .await;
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
    let file = upload(&ada, "plan.txt", "text/plain", b"The plan").await;
    let backup = json!({ "algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": { "public_key": "abc" } });
    let version = ada.post("/room_keys/version", backup).await.text("version");
    let key = json!({ "first_message_index": 0, "forwarded_count": 0, "is_verified": true, "session_data": { "ciphertext": "x", "ephemeral": "y", "mac": "z" } });
    ada.put(&format!("/room_keys/keys/{own}/s1?version={version}"), key).await.ok();
    ada.put(&format!("/user/{}/rooms/{own}/tags/m.favourite", ada.id), json!({})).await.ok();
    ada.put(
        "/pushrules/global/content/solder",
        json!({ "pattern": "solder", "actions": ["notify"] }),
    )
    .await
    .ok();
    ada.put(&format!("/profile/{}/displayname", ada.id), json!({ "displayname": "Ada L." }))
        .await
        .ok();
    let paths = [
        format!("/room_keys/keys?version={version}"),
        format!("/user/{}/rooms/{own}/tags", ada.id),
        format!("/profile/{}", ada.id),
        format!("/directory/room/{}", escape(&format!("#own:{}", home.name()))),
        format!("/directory/list/room/{own}"),
        "/pushrules/".to_owned(),
    ];
    for room in [&own, &private, &joined] {
        let is_renamed = async || {
            let member = ada.content(room, &format!("m.room.member/{}", ada.id)).await.ok();
            (member["displayname"] == "Ada L.").then_some(())
        };
        eventually("the new name is in the room", is_renamed).await;
    }
    let everything = async |ada: &User, cy: &User| {
        let mut answers = Vec::new();
        for path in &paths {
            answers.push(ada.get(path).await.ok());
        }
        let rooms = [
            portrait(ada, &own).await,
            portrait(ada, &joined).await,
            portrait(ada, &private).await,
        ];
        (answers, rooms, portrait(cy, &private).await, download(ada, &file).await.into_body())
    };
    let before = everything(&ada, &cy).await;

    let folder = export_and_wipe(&world, &mut home).await;
    assert!(!fs::read_to_string(folder.join("rooms/1.jsonl")).unwrap().contains("Regretted"));
    assert_eq!(fs::metadata(folder.join("signing.key")).unwrap().permissions().mode() & 0o77, 0);
    assert!(succeeds(&home, "import", &[], &folder).contains("2 users and 3 rooms"));

    // Nothing may come back from the hub instead.
    hub.signal(rustix::process::Signal::STOP);
    home.start().await;
    let (ada, cy) =
        (User::log_in(&home.client(), "ada").await, User::log_in(&home.client(), "cy").await);
    assert_eq!(everything(&ada, &cy).await, before);
    assert_eq!(cy.history(&private).await, ["With Cy"]);
    hub.signal(rustix::process::Signal::CONT);
    for room in [&own, &joined] {
        bob.sees(room, &ada.say(room, "I have moved").await).await;
        ada.sees(room, &bob.say(room, "Noted").await).await;
        converge(&ada, &bob, room).await;
    }
    home.user("dee").await;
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

    let folder = export_and_wipe(&world, &mut home).await;
    assert!(
        fs::read_to_string(folder.join("rooms/1.jsonl")).unwrap().contains(r#""fetched":true"#)
    );
    assert!(!succeeds(&home, "import", &[], &folder).contains("old events"));

    home.start().await;
    let ada = User::log_in(&home.client(), "ada").await;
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
async fn an_import_that_fails_leaves_no_server_that_starts_and_can_be_run_again() {
    let world = World::new();
    let mut home = world.wade().await;
    let ada = home.user("ada").await;
    let rooms = [ada.create_public_room().await, ada.create_public_room().await];
    upload(&ada, "plan.txt", "text/plain", b"The plan").await;
    let folder = export_and_wipe(&world, &mut home).await;
    let (path, name) = (folder.join("rooms/2.jsonl"), home.name().to_owned());
    let import = |server: &Server| complaint(server.command("import").arg(&folder));
    assert!(import(home.set("server_name", "other.test")).contains("name cannot be changed"));
    assert!(!home.set("server_name", name).data_dir().exists());

    let file = fs::read_dir(folder.join("media")).unwrap().next().unwrap().unwrap().path();
    fs::write(&file, "The").unwrap();
    assert!(import(&home).contains("has 3 bytes, and should have 8"));
    assert!(home.refuses_to_start().await.contains("run `wade import` again"));
    fs::write(&file, "The plan").unwrap();
    fs::write(home.data_dir().join("admin.token"), "spent").unwrap();

    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..whole.len() / 2]).unwrap();
    assert!(import(&home).contains("2.jsonl, line"));
    assert!(home.refuses_to_start().await.contains("run `wade import` again"));
    fs::write(&path, whole).unwrap();
    succeeds(&home, "import", &[], &folder);
    assert!(import(&home).contains("needs an empty one"));
    assert!(!home.data_dir().join("admin.token").exists());

    home.start().await;
    let ada = User::log_in(&home.client(), "ada").await;
    for room in &rooms {
        ada.sees(room, &ada.say(room, "Still here").await).await;
    }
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
