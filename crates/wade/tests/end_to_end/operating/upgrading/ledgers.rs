//! A backup and the ledger of an older build, which has noted changes that the backup lacks.

use std::{collections::BTreeMap, env, fs};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    NAME, login_of, named_server, restore_database, save_database, saved_folders, user_of,
};
use crate::harness::{PASSWORD, Server, User, World, escape, eventually};

const NEW_PASSWORD: &str = "a second password";

#[derive(Serialize, Deserialize)]
struct Memory {
    /// The text of each file, by its name.
    ledger: BTreeMap<String, String>,
    logins: [Value; 4],
    room: String,
    purged_room: String,
    regretted: String,
}

fn proof(name: &str, password: &str) -> Value {
    json!({ "type": "m.login.password", "user": name, "password": password })
}

/// Gives the backup too.
async fn live(server: &mut Server) -> (Vec<u8>, Memory) {
    server.start().await;
    let (ada, bob, cy) = tokio::join!(server.user("ada"), server.user("bob"), server.user("cy"));
    let thief = ada.on_another_device().await;
    let [room, purged_room] = [ada.create_public_room().await, ada.create_public_room().await];
    bob.join(&room, NAME).await;
    let regretted = bob.say(&room, "A secret").await;
    let backup = save_database(server);

    thief.post("/logout", json!({})).await.ok();
    let change = json!({ "new_password": NEW_PASSWORD, "auth": proof("bob", PASSWORD) });
    bob.post("/account/password", change).await.ok();
    cy.post("/account/deactivate", json!({ "auth": proof("cy", PASSWORD) })).await.ok();
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&regretted)), json!({})).await.ok();
    let purged = server.command("rooms").args(["purge", &purged_room]).output().unwrap();
    assert!(purged.status.success(), "{purged:?}");
    server.user("dee").await;
    assert!(server.stop().await.success());

    let files = fs::read_dir(server.data_dir().with_extension("ledger")).unwrap();
    let ledger = files
        .map(Result::unwrap)
        .map(|it| (it.file_name().into_string().unwrap(), fs::read_to_string(it.path()).unwrap()));
    let logins = [&ada, &bob, &cy, &thief].map(login_of);
    (backup, Memory { ledger: ledger.collect(), logins, room, purged_room, regretted })
}

async fn check(mut server: Server, memory: Memory) {
    let Memory { ledger, logins, room, purged_room, regretted } = memory;
    let folder = server.data_dir().with_extension("ledger");
    fs::create_dir(&folder).unwrap();
    ledger.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
    let said = String::from_utf8(server.command("restored").output().unwrap().stdout).unwrap();
    assert!(said.contains("is trusted"), "{said}");
    server.set("federation.restored_wait_s", 0).start().await;

    let [ada, bob, cy, thief] = logins.map(|it| user_of(&server, it));
    for (user, status) in [(&ada, 200), (&bob, 200), (&cy, 401), (&thief, 401)] {
        assert_eq!(user.get("/account/whoami").await.status, status, "{}", user.id);
    }
    for (name, password, status) in
        [("bob", NEW_PASSWORD, 200), ("bob", PASSWORD, 403), ("cy", PASSWORD, 403)]
    {
        assert_eq!(server.client().post("/login", proof(name, password)).await.status, status);
    }
    User::try_to_register(&server.client(), "dee").await.refused(400, "M_USER_IN_USE");
    assert_eq!(ada.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]), "{purged_room}");
    let is_redacted_by_ada = async || {
        let shown = bob.event(&room, &regretted).await.ok();
        assert_eq!(shown["content"], json!({}));
        (shown["unsigned"]["redacted_because"]["sender"] == *ada.id).then_some(())
    };
    eventually("the redaction is signed again", is_redacted_by_ada).await;
}

async fn restore_on(store: &str, new_world: fn() -> World) {
    let files = ["backup", "json"].map(|part| format!("{store}-ledger.{part}.zst"));
    let world = new_world();
    let ours = match env::var_os("SAVE_DATABASES_AS") {
        Some(name) => saved_folders().join(name),
        None => world.folder("saved"),
    };
    let (backup, memory) = live(&mut named_server(&world, NAME)).await;
    fs::create_dir_all(&ours).unwrap();
    for (name, bytes) in files.iter().zip([backup, serde_json::to_vec(&memory).unwrap()]) {
        fs::write(ours.join(name), zstd::encode_all(&*bytes, 19).unwrap()).unwrap();
    }

    let folders = fs::read_dir(saved_folders()).unwrap().map(|it| it.unwrap().path());
    let older = Vec::from_iter(folders.filter(|folder| folder.join(&files[0]).exists()));
    assert!(!older.is_empty());
    for folder in older.into_iter().chain([ours]) {
        println!("opening {}", folder.display());
        let read = |name| zstd::decode_all(&*fs::read(folder.join(name)).unwrap()).unwrap();
        let [backup, memory] = files.each_ref().map(read);
        let server = named_server(&new_world(), NAME);
        restore_database(&server, backup);
        check(server, serde_json::from_slice(&memory).unwrap()).await;
    }
}

#[tokio::test]
async fn every_older_ledger_is_redone_on_its_sqlite_backup() {
    restore_on("sqlite", World::on_sqlite).await;
}

#[tokio::test]
async fn every_older_ledger_is_redone_on_its_postgresql_dump() {
    restore_on("postgresql", World::on_postgres).await;
}
