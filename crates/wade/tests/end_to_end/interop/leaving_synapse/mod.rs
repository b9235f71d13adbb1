//! A real Synapse is stopped and imported, and Wade carries on in its place.

mod community;
mod portrait;
mod privileges;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use ruma::api::federation::discovery::get_server_keys;
use serde_json::{Value, json};
use wade_lab_postgres::Cluster;

use self::{
    community::{Community, EARLY_MESSAGES, FILE, ODD_PASSWORD, Rooms},
    portrait::Portrait,
};
use super::{
    agree_on_state,
    encryption::{assert_only_ciphertext, encrypted_room, is_cross_signed_for, tells},
    person::{Library::JsSdkWithEncryption, Person},
};
use crate::{
    harness::{PASSWORD, Server, World, escape, eventually, texts},
    media::{download, download_path, upload},
};

fn import(wade: &Server, community: &Community) -> Command {
    let mut command = wade.command("import-synapse");
    command.arg(community.synapse.folder().join("synapse.yaml")).arg("--leave-rooms-behind");
    command
}

/// What it prints.
#[track_caller]
fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    report
}

#[track_caller]
fn assert_refuses(command: &mut Command, why: &str) {
    let output = command.output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains(why), "{error}");
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(files).collect()
}

fn on_sqlite() -> Value {
    json!({ "name": "sqlite3", "args": { "database": "synapse.db" } })
}

#[track_caller]
fn assert_only_the_ancient_room_is_left_behind(report: &str, rooms: &Rooms, in_use: usize) {
    let (_, rest) = report.split_once("\n\nThe state is the same as Synapse's in ").unwrap();
    let expected = format!(
        "{in_use} of the {in_use} rooms in use.\n\nrooms left behind: Wade lacks their version\n    {}",
        rooms.ancient
    );
    assert!(rest.starts_with(&expected) && rest.matches("\n    ").count() == 1, "{report}");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_client_that_was_logged_in_carries_on_and_a_second_synapse_sees_the_same_server() {
    let mut community = Community::new(World::new(), on_sqlite()).await;
    let world = community.world.clone();
    let (mut eve, mut sid) = tokio::join!(
        Person::new(&world, community.synapse.client(), "eve", JsSdkWithEncryption),
        Person::new(&world, community.neighbour.client(), "sid", JsSdkWithEncryption),
    );
    let vault = &encrypted_room(&mut eve).await;
    sid.joins(&format!("#vault:{}", community.name())).await;
    tells(&mut sid, &mut [&mut eve], vault, "Sid, before").await;
    tells(&mut eve, &mut [&mut sid], vault, "Eve, before").await;
    is_cross_signed_for(&mut eve, &mut sid).await;
    // Her client sleeps through the move. The key to this message waits for it in Synapse.
    eve.pause();
    let mut tia = Person::new(&world, community.synapse.client(), "tia", JsSdkWithEncryption).await;
    tia.joins(vault).await;
    tia.does("prepare_to_encrypt", json!({ "room": vault })).await;
    tia.knows_devices(eve.id(), 1).await;
    tia.says(vault, "Tia, while Eve slept").await;
    let before = Portrait::of(&community).await.with_keys(&community.ada, eve.id()).await;

    let mut wade = community.stop(&world);
    let untouched = files_in(community.synapse.folder());
    assert!(untouched[&community.synapse.folder().join("synapse.db-wal")].len() > 100_000);
    let rehearsal = succeeds(import(&wade, &community).arg("--dry-run"));
    assert_only_the_ancient_room_is_left_behind(&rehearsal, &community.rooms, 4);
    assert_eq!(files_in(&wade.data_dir()).len(), 1, "a dry run leaves only its list");
    let report = succeeds(&mut import(&wade, &community));
    assert!(report.lines().skip(1).eq(rehearsal.lines().skip(1)), "{report}{rehearsal}");
    assert!(files_in(community.synapse.folder()) == untouched);
    wade.start().await;

    Portrait::of(&community)
        .await
        .with_keys(&community.ada, eve.id())
        .await
        .assert_same_as(&before);
    eve.resume();
    eve.reads(vault, "Tia, while Eve slept").await;
    tells(&mut eve, &mut [&mut sid], vault, "Eve, after").await;
    tells(&mut sid, &mut [&mut eve], vault, "Sid, after").await;
    let all = ["Sid, before", "Eve, before", "Tia, while Eve slept", "Eve, after", "Sid, after"];
    let all = all.map(|text| Some(text.to_owned()));
    assert_eq!(eve.view(vault).await.messages, all);
    // Now the old ones come from Wade, and not from what the library has kept.
    eve.does("forget_timeline", json!({ "room": vault })).await;
    assert_eq!(eve.view(vault).await.messages, []);
    eve.does("scroll_back", json!({ "room": vault })).await;
    eve.sees(vault, "all messages", |view| view.messages == all).await;
    assert_only_ciphertext(&eve.account, vault, all.len()).await;

    // The second Synapse has the old key, and a copy of Eve's devices.
    let _phone = Person::log_in(&world, eve.account.clone(), "phone", JsSdkWithEncryption).await;
    sid.knows_devices(eve.id(), 2).await;
    agree_on_state(vault, &eve.account, &sid.account).await;
    let Community { ada, bob, sam, rooms, .. } = &community;
    for room in [&rooms.shared, &rooms.far] {
        sam.sees(room, &ada.say(room, "From Wade").await).await;
        ada.sees(room, &sam.say(room, "From Synapse").await).await;
        agree_on_state(room, ada, sam).await;
    }
    sam.join(&rooms.local, &community.name()).await;
    agree_on_state(&rooms.local, ada, sam).await;
    bob.join(&rooms.unseen, &community.neighbours_gate.address().to_string()).await;
    agree_on_state(&rooms.unseen, bob, sam).await;

    let newcomer = world.wade().await;
    let wanda = newcomer.user("wanda").await;
    wanda.join(&rooms.local, &community.name()).await;
    agree_on_state(&rooms.local, ada, &wanda).await;
    assert_eq!(wanda.history(&rooms.local).await, ada.history(&rooms.local).await);
    ada.leave(&rooms.far).await;
    sam.say(&rooms.far, "While Ada was out").await;
    ada.join(&rooms.far, &community.neighbours_gate.address().to_string()).await;
    agree_on_state(&rooms.far, ada, sam).await;
    assert_eq!(ada.history(&rooms.far).await, sam.history(&rooms.far).await);

    // The way back, as docs/leaving-synapse.md describes it.
    let lost = ada.create_public_room().await;
    wade.stop().await;
    community.synapse.restart().await;
    let Community { ada, sam, rooms, .. } = &community;
    ada.sees(&rooms.shared, &sam.say(&rooms.shared, "Welcome back").await).await;
    sam.sees(&rooms.shared, &ada.say(&rooms.shared, "From Synapse again").await).await;
    assert!(ada.history(&rooms.shared).await.contains(&"From Wade".to_owned()));
    agree_on_state(&rooms.shared, ada, sam).await;
    ada.try_say(&lost, "Anybody?").await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_synapse_on_postgresql_is_imported_across_a_kill_and_its_tokens_go_on_working() {
    let cluster = Cluster::new().unwrap();
    let url = cluster.new_schema().unwrap();
    let database = json!({ "name": "psycopg2", "args": { "dsn": url } });
    let mut community = Community::new(World::on_postgres(), database).await;
    let world = community.world.clone();
    let (ada, bob, name) = (&community.ada.clone(), &community.bob.clone(), &community.name());
    let (shared, far) = (&community.rooms.shared.clone(), &community.rooms.far.clone());

    // What clients hold.
    let identifier = json!({ "type": "m.id.user", "user": "bob" });
    let login = json!({
        "type": "m.login.password", "identifier": identifier, "password": PASSWORD, "refresh_token": true,
    });
    let refresh = json!({ "refresh_token": bob.post("/login", login).await.text("refresh_token") });
    // The answer is lost, so the client will try again.
    community.synapse.client().post("/refresh", refresh.clone()).await.ok();
    let filter = json!({ "room": { "timeline": { "limit": 2 } } });
    let filter = ada.post(&format!("/user/{}/filter", ada.id), filter).await.text("filter_id");
    for text in ["1", "2", "3", "4"] {
        bob.say(shared, text).await;
    }
    let sync = ada.get(&format!("/sync?filter={filter}")).await.ok();
    let (since, timeline) =
        (sync["next_batch"].as_str().unwrap(), &sync["rooms"]["join"][shared]["timeline"]);
    let scroll = async |room: &str, from: &Value| {
        let from = escape(from.as_str().unwrap_or_default());
        ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1&from={from}")).await.ok()
    };
    let scrolled = scroll(shared, &timeline["prev_batch"]).await["end"].clone();
    let backfilled =
        ada.get(&format!("/rooms/{far}/messages?dir=b&limit=9")).await.ok()["end"].clone();
    assert!(backfilled.as_str().unwrap().contains("--"), "{backfilled}");
    let tokens = [(shared, &timeline["prev_batch"]), (shared, &scrolled), (far, &backfilled)];
    let mut next_events = Vec::new();
    for (room, token) in tokens {
        next_events.push(texts(&scroll(room, token).await["chunk"], "/event_id"));
    }

    // What has not arrived.
    let has_text = |text: &'static str| move |event: &Value| event["content"]["body"] == text;
    community.puppet.is_pushed(has_text("4")).await;
    community.puppet.go_down();
    community.bridge.receives("events", has_text("4")).await;
    community.bridge.set_failing(true);
    let send = format!("/rooms/{shared}/send/m.room.message/last");
    let last =
        bob.put(&send, json!({ "msgtype": "m.text", "body": "Last" })).await.text("event_id");
    let messages =
        json!({ &ada.id: { &ada.device_id: { "n": 1 } }, community.puppet.user(): { "P": {} } });
    bob.put("/sendToDevice/org.example.note/1", json!({ "messages": messages })).await.ok();
    community.puppet.refuses_a_transaction().await;
    community.bridge.receives_event(&last).await;
    let before = Portrait::of(&community).await;

    let mut early = Server::new(&world);
    early.set("server_name", name);
    assert_refuses(&mut import(&early, &community), "stop Synapse");
    let mut wade = community.stop(&world);
    is_unused(&cluster, &url).await;
    community.bridge.forget_altered_transactions();
    cluster.sql(&url, "CREATE TABLE real_version AS TABLE schema_version; UPDATE schema_version SET version = 194").unwrap();
    assert_refuses(&mut import(&wade, &community), "has schema version 194");
    cluster
        .sql(&url, "UPDATE schema_version SET version = (SELECT version FROM real_version)")
        .unwrap();
    let topic = format!("type = 'm.room.topic' AND room_id = '{shared}'");
    let set_key =
        |key| format!("UPDATE current_state_events SET state_key = '{key}' WHERE {topic}");
    cluster.sql(&url, &set_key("tampered")).unwrap();
    assert_refuses(import(&wade, &community).arg("--dry-run"), "the state differs in 1 of");
    cluster.sql(&url, &set_key("")).unwrap();
    // Synapse once allowed capitals.
    let capitalize = "UPDATE users SET name = REPLACE(name, '@cleo', '@Cleo')";
    cluster.sql(&url, capitalize).unwrap();
    let dump = || {
        // These lines have a random key.
        let dump = cluster.dump(&url).unwrap();
        String::from_iter(dump.lines().filter(|line| !line.contains("restrict ")))
    };
    let untouched = dump();

    kill_at_the_upload(import(&wade, &community), &community).await;
    let is_free = async || wade.command("serve").output().unwrap().stderr;
    eventually("the server refuses to start", async || {
        String::from_utf8(is_free().await).unwrap().contains("is not complete").then_some(())
    })
    .await;
    let report = succeeds(&mut import(&wade, &community));
    assert_only_the_ancient_room_is_left_behind(&report, &community.rooms, 3);
    assert!(report.contains(" 4  accounts\n") && report.contains(" 3  rooms\n"), "{report}");
    assert!(dump() == untouched);
    let delivered = community.puppet.pushed().len();
    community.puppet.come_back();
    community.bridge.set_failing(false);
    let bridged = community.bridge.messages().len();
    wade.start().await;

    let path = format!("/sync?filter={filter}&since={}", escape(since));
    let sync = ada.get(&path).await.ok();
    let joined = sync["rooms"]["join"].as_object().unwrap().values();
    let news = joined.flat_map(|room| texts(&room["timeline"]["events"], "/event_id"));
    assert_eq!(Vec::from_iter(news), [&*last]);
    assert_eq!(sync["rooms"]["join"][shared]["timeline"]["limited"], false);
    assert_eq!(texts(&sync["to_device"]["events"], "/type"), ["org.example.note"]);
    let left = sync["rooms"]["leave"].as_object().unwrap();
    assert_eq!(Vec::from_iter(left.keys()), [&community.rooms.ancient]);
    for ((room, token), expected) in tokens.into_iter().zip(next_events) {
        assert_eq!(texts(&scroll(room, token).await["chunk"], "/event_id"), expected, "{token}");
    }
    let again = bob.put(&send, json!({ "msgtype": "m.text", "body": "Last" })).await;
    assert_eq!(again.text("event_id"), last);
    Portrait::of(&community).await.assert_same_as(&before);

    let pushed = community.puppet.is_pushed(has_text("Last")).await;
    assert_eq!(pushed.len(), delivered + 1);
    community.puppet.is_sent_edu("m.direct_to_device").await;
    community.bridge.receives_event(&bob.say(shared, "First").await).await;
    assert!(community.bridge.messages()[bridged..].ends_with(&["Last".into(), "First".into()]));
    assert!(!community.bridge.messages()[bridged..].contains(&"After the split".into()));
    let history = Vec::from_iter((0..EARLY_MESSAGES).map(|number| number.to_string()));
    assert_eq!(ada.history(far).await, history);
    assert_eq!(download(ada, &community.file).await.body(), FILE);
    let keys = community.puppet.ask(name, get_server_keys::v2::Request::new()).await.ok();
    assert_eq!(keys["old_verify_keys"]["ed25519:old"]["expired_ts"], 1234);
    assert_eq!(Vec::from_iter(keys["verify_keys"].as_object().unwrap().keys()), ["ed25519:test"]);

    let token = wade.client().post("/refresh", refresh).await.text("access_token");
    assert_eq!(
        wade.client().with_token(&token).get("/account/whoami").await.text("user_id"),
        bob.id
    );
    let log_in = async |password: &str| {
        let identifier = json!({ "type": "m.id.user", "user": "cleo" });
        let login =
            json!({ "type": "m.login.password", "identifier": identifier, "password": password });
        wade.client().post("/login", login).await
    };
    assert_eq!(log_in(ODD_PASSWORD).await.text("user_id"), format!("@Cleo:{name}"));
    wade.client().get("/register/available?username=cleo").await.refused(400, "M_USER_IN_USE");
    log_in(PASSWORD).await.refused(403, "M_FORBIDDEN");
}

/// Runs an import until it opens the uploaded file, which is a pipe meanwhile, and kills it there.
async fn kill_at_the_upload(mut import: Command, community: &Community) {
    let uploads = files_in(&community.synapse.folder().join("media/local_content"));
    let (path, bytes) = uploads.first_key_value().unwrap();
    fs::remove_file(path).unwrap();
    succeeds(Command::new("mkfifo").arg(path));
    let mut process = import.stdout(Stdio::null()).spawn().unwrap();
    let _pipe = eventually("the import opens the file", async || {
        assert_eq!(process.try_wait().unwrap(), None);
        tokio::net::unix::pipe::OpenOptions::new().open_sender(path).ok()
    })
    .await;
    process.kill().unwrap();
    process.wait().unwrap();
    fs::remove_file(path).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn what_synapse_has_taken_from_other_servers_and_from_admins_comes_over() {
    let cluster = Cluster::new().unwrap();
    let url = cluster.new_schema().unwrap();
    let database = json!({ "name": "psycopg2", "args": { "dsn": url } });
    let mut community = Community::new(World::new(), database).await;
    let (world, name) = (community.world.clone(), community.name());
    let Community { ada, bob, sam, puppet, rooms: Rooms { shared, .. }, .. } = &community;
    let (ada, shared) = (ada.clone(), shared.clone());
    let cached = upload(sam, "far.bin", "application/x-notes", FILE).await;
    download(&ada, &cached).await;
    let rude = escape(&bob.say(&shared, "Rude").await);
    ada.post(&format!("/rooms/{shared}/report/{rude}"), json!({ "reason": "Rude" })).await.ok();
    ada.post(&format!("/users/{}/report", bob.id), json!({ "reason": "Always" })).await.ok();
    let mut template = puppet.make_join(&shared, &name).await.ok();
    template["event"]["content"]["displayname"] = "Acknowledged".into();
    let ((staged, json), origin, admin) = (puppet.sign(&template), puppet.name(), &ada.id);
    let rows = format!(
        "INSERT INTO federation_inbound_events_staging
            VALUES ('{origin}', '{shared}', '{staged}', 1, '{json}', '{{}}');
         UPDATE users SET admin = 1 WHERE name = '{admin}';
         UPDATE users SET approved = FALSE WHERE name LIKE '@bob:%';
         UPDATE local_media_repository SET quarantined_by = '{admin}';
         INSERT INTO blocked_rooms VALUES ('!blocked:example.org', '{admin}');
         INSERT INTO registration_tokens VALUES ('friends', 5, 0, 2, NULL);
         INSERT INTO user_external_ids VALUES ('oidc', '1', '{admin}'), ('saml', '2', '{admin}');
         INSERT INTO erased_users VALUES ('@gone:{name}');"
    );

    let mut wade = community.stop(&world);
    community.neighbour.kill();
    is_unused(&cluster, &url).await;
    cluster.sql(&url, &rows).unwrap();
    let report = succeeds(&mut import(&wade, &community));
    wade.start().await;

    for line in [
        " 1  blocked rooms\n",
        " 1  links for single sign-on\n",
        " 2  other servers' keys\n",
        "\nlinks for single sign-on left behind",
        " 1  erased users\n",
        "\naccounts that are now locked\n    @bob:",
    ] {
        assert!(report.contains(line), "{report}");
    }
    ada.sees(&shared, staged.as_str()).await;
    assert_eq!(download(&ada, &cached).await.body(), FILE);
    ada.get(&download_path(&community.file)).await.refused(404, "M_NOT_FOUND");
    community.bob.get("/account/whoami").await.refused(401, "M_USER_LOCKED");
    let token = ada.get("/_synapse/admin/v1/registration_tokens/friends").await.ok();
    assert_eq!((&token["uses_allowed"], &token["completed"]), (&json!(5), &json!(2)));
    let reports = ada.get("/_synapse/admin/v1/event_reports").await.ok();
    assert!(texts(&reports["event_reports"], "/reason").contains(&"Rude".to_owned()), "{reports}");
}

async fn is_unused(cluster: &Cluster, url: &str) {
    let others = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' OFFSET 1";
    let is_alone = async || cluster.sql(url, others).unwrap().is_empty().then_some(());
    eventually("Synapse's connections are closed", is_alone).await;
}
