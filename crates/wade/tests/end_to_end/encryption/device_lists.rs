//! Learning that somebody's devices have changed.

use futures_util::future::join_all;
use ruma::api::federation::device::get_devices;
use serde_json::json;
use wade_store::{Database, Sqlite};

use super::{
    Syncs, cross_signing::Identity, device_keys, encrypted_room, key_of, push_edu, query,
    upload_device_keys,
};
use crate::harness::{Gate, Puppet, Speaks, User, World, eventually, texts};

/// Does as a client does: asks for the keys each time that it is told of a change.
async fn learns_key(syncs: &mut Syncs<'_>, about: &User, key: &str) {
    loop {
        syncs.until_listed("changed", &about.id).await;
        if key_of(syncs.user, about).await.as_deref() == Some(key) {
            return;
        }
    }
}

fn count(gate: &Gate, pattern: &str) -> usize {
    gate.requests().iter().filter(|request| request.contains(pattern)).count()
}

#[tokio::test]
async fn members_hear_of_each_others_devices_until_they_share_no_room() {
    let server = World::new().wade().await;
    let (ada, bob, eve) =
        (server.user("ada").await, server.user("bob").await, server.user("eve").await);
    let rooms = [encrypted_room(&ada).await, encrypted_room(&ada).await];
    let mut syncs = Syncs::from_now(&ada).await;
    let start = syncs.since.clone();
    for room in &rooms {
        bob.join(room, server.name()).await;
        syncs.until_listed("changed", &bob.id).await;
    }
    upload_device_keys(&eve, "unrelated").await;
    upload_device_keys(&bob, "new").await;
    assert_eq!(syncs.until_listed("changed", &bob.id).await, [bob.id.as_str()]);
    let changes = ada.get(&format!("/keys/changes?from={start}&to={}", syncs.since)).await.ok();
    assert_eq!(changes, json!({ "changed": [bob.id], "left": [] }));
    ada.on_another_device().await;
    syncs.until_listed("changed", &ada.id).await;

    bob.leave(&rooms[0]).await;
    assert_eq!(syncs.next().await["device_lists"]["left"], json!([]));
    ada.leave(&rooms[1]).await;
    assert_eq!(syncs.until_listed("left", &bob.id).await, [bob.id.as_str()]);
}

#[tokio::test]
async fn whoever_leaves_and_returns_between_two_syncs_is_told_to_fetch_everyones_keys() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, server.name()).await;
    let mut syncs = Syncs::from_now(&bob).await;
    bob.leave(&room).await;
    bob.join(&room, server.name()).await;
    assert!(texts(&syncs.next().await["device_lists"]["changed"], "").contains(&ada.id));
}

#[tokio::test]
async fn a_copy_of_remote_keys_lasts_until_they_change_or_the_last_shared_room_is_left() {
    let world = World::new();
    let (home, (away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let (room, mut syncs) = (encrypted_room(&ada).await, Syncs::from_now(&ada).await);
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    syncs.until_listed("changed", &bob.id).await;
    upload_device_keys(&bob, "first").await;
    learns_key(&mut syncs, &bob, "first").await;
    let asked = count(&gate, "/user/keys/query");
    key_of(&ada, &bob).await;
    assert_eq!(count(&gate, "/user/keys/query"), asked);

    Identity::upload(&bob).await;
    syncs.until_listed("changed", &bob.id).await;
    let keys = query(&ada, &bob).await;
    assert!(keys["master_keys"][&bob.id].is_object() && keys["user_signing_keys"] == json!({}));

    bob.leave(&room).await;
    syncs.until_listed("left", &bob.id).await;
    upload_device_keys(&bob, "unannounced").await;
    bob.join(&room, home.name()).await;
    syncs.until_listed("changed", &bob.id).await;
    assert_eq!(key_of(&ada, &bob).await.as_deref(), Some("unannounced"));
}

#[tokio::test]
async fn a_change_reaches_a_server_that_was_down_though_its_origin_crashed_too() {
    let world = World::new();
    let (mut home, mut away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    let mut syncs = Syncs::from_now(&bob).await;
    away.kill();
    assert!(query(&ada, &bob).await["failures"][away.name()].is_object());
    upload_device_keys(&ada, "new").await;
    home.crash_and_restart().await;
    away.start().await;
    learns_key(&mut syncs, &ada, "new").await;
}

#[tokio::test]
async fn a_server_that_the_resident_did_not_list_is_told_once_the_state_is_full() {
    let world = World::new();
    let ((hub, gate), omitted, newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let (ada, cat, bob) =
        (hub.user("ada").await, omitted.user("cat").await, newcomer.user("bob").await);
    let room = encrypted_room(&ada).await;
    cat.join(&room, hub.name()).await;
    cat.state(&room).await;
    let (mut adas, mut cats) = (Syncs::from_now(&ada).await, Syncs::from_now(&cat).await);
    let only_the_hub = json!([hub.name()]);
    gate.falsify("/send_join/", move |answer| answer["servers_in_room"] = only_the_hub.clone());
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    cats.until_listed("changed", &bob.id).await;
    assert_eq!(key_of(&cat, &bob).await, None);

    upload_device_keys(&bob, "new").await;
    learns_key(&mut adas, &bob, "new").await;
    gate.release();
    learns_key(&mut cats, &bob, "new").await;
}

#[tokio::test]
async fn members_who_were_omitted_at_the_join_are_listed_once_the_state_is_full() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, cat, bob) =
        (hub.user("ada").await, hub.user("cat").await, newcomer.user("bob").await);
    let room = encrypted_room(&ada).await;
    cat.join(&room, hub.name()).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    let mut syncs = Syncs::from_now(&bob).await;
    for asked in [1, 2] {
        key_of(&bob, &cat).await;
        assert_eq!(count(&gate, "/user/keys/query"), asked, "no copy is kept of an unknown member");
    }
    gate.release();
    syncs.until_listed("changed", &cat.id).await;
}

#[tokio::test]
async fn in_a_large_unencrypted_room_only_a_server_that_asked_is_told() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob, cat) = (hub.user("ada").await, hub.user("bob").await, hub.user("cat").await);
    let room = ada.create_public_room().await;
    join_all((0..100).map(async |number| {
        let body =
            json!({ "username": format!("member{number}"), "auth": { "type": "m.login.dummy" } });
        let member = User::from_login(&hub.client(), hub.client().post("/register", body).await);
        member.join(&room, hub.name()).await
    }))
    .await;
    bob.join(&room, hub.name()).await;
    peer.join(&room, hub.name()).await;
    cat.join(&encrypted_room(&ada).await, hub.name()).await;
    let (since, mut cats) = (bob.token_now().await, Syncs::from_now(&cat).await);

    // Cat hears of the change in the commit that queues its EDUs, and a later EDU comes after those.
    upload_device_keys(&ada, "first").await;
    cats.until_listed("changed", &ada.id).await;
    ada.put("/sendToDevice/test/1", json!({ "messages": { peer.user(): { "*": {} } } })).await.ok();
    assert_eq!(peer.is_sent_edu("m.direct_to_device").await.len(), 1);
    let sync = bob.get(&format!("/sync?since={since}")).await.ok();
    assert_eq!(sync["device_lists"]["changed"], json!([]));

    let list =
        peer.ask(hub.name(), get_devices::v1::Request::new(ada.id.parse().unwrap())).await.ok();
    assert_eq!(texts(&list["devices"], "/device_id"), [ada.device_id.as_str()]);
    upload_device_keys(&ada, "second").await;
    let update = peer.is_sent_edu("m.device_list_update").await[1]["content"].take();
    assert_eq!(update["prev_id"], json!([list["stream_id"]]));
    assert_eq!(update["keys"], device_keys(&ada, "second"));
}

#[tokio::test]
async fn a_server_that_asked_before_its_join_reached_us_is_told_what_it_missed() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, hub.name()).await;
    let mut syncs = Syncs::from_now(&bob).await;
    peer.ask(hub.name(), get_devices::v1::Request::new(ada.id.parse().unwrap())).await.ok();
    upload_device_keys(&ada, "missed").await;
    syncs.until_listed("changed", &ada.id).await;

    peer.join(&room, hub.name()).await;
    let edus = peer.is_sent_edu("m.device_list_update").await;
    assert_eq!(edus[0]["content"]["keys"], device_keys(&ada, "missed"));
}

#[tokio::test]
async fn a_server_announces_only_its_own_members() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, server.name()).await;
    peer.join(&room, server.name()).await;
    let mut syncs = Syncs::from_now(&ada).await;
    for user in [bob.id.clone(), format!("@outsider:{}", peer.name()), peer.user().to_string()] {
        let update = json!({ "user_id": user, "device_id": "D", "stream_id": 1 });
        push_edu(&peer, &server, "m.device_list_update", update).await.ok();
    }
    assert_eq!(syncs.until_listed("changed", peer.user().as_str()).await, [peer.user().as_str()]);
}

#[tokio::test]
async fn a_change_of_devices_during_a_join_reaches_a_server_that_had_fetched_them() {
    change_devices_during_a_join(0).await;
}

#[tokio::test]
async fn a_change_of_devices_during_a_join_reaches_it_however_many_strangers_had_asked_before() {
    change_devices_during_a_join(wade_limits::encryption::STRANGERS_PER_DEVICE_LIST).await;
}

async fn change_devices_during_a_join(strangers: usize) {
    let world = World::new();
    let (home, (hub, gate), reader) =
        tokio::join!(world.wade(), world.gated_wade(), Puppet::new(&world));
    let (ada, bob) = (home.user("ada").await, hub.user("bob").await);
    let room = encrypted_room(&bob).await;
    reader.join(&room, hub.name()).await;
    let fetch = get_devices::v1::Request::new(ada.id.parse().unwrap());
    for _ in 0..strangers {
        Puppet::new(&world).await.ask(home.name(), fetch.clone()).await.ok();
    }
    gate.hold("/send_join/");
    let meanwhile = async {
        gate.is_asked("/send_join/").await;
        reader.ask(home.name(), fetch).await.ok();
        upload_device_keys(&ada, "new").await;
        // Lists are announced one after another, so hers is done when that of a later change is.
        let cat = home.user("cat").await;
        let (dan, own_room) = (home.user("dan").await, encrypted_room(&cat).await);
        dan.join(&own_room, home.name()).await;
        let mut syncs = Syncs::from_now(&cat).await;
        upload_device_keys(&dan, "later").await;
        syncs.until_listed("changed", &dan.id).await;
        gate.release();
    };
    tokio::join!(ada.join(&room, hub.name()), meanwhile);
    assert!(json!(reader.is_sent_edu("m.device_list_update").await).to_string().contains(&ada.id));
}

#[tokio::test]
async fn a_key_that_fits_no_edu_keeps_no_other_list_from_being_announced() {
    let world = World::on_postgres();
    let (mut home, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (home.user("ada").await, home.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, home.name()).await;
    peer.join(&room, home.name()).await;
    // Only an import can bring such a key.
    home.stop().await;
    let keys = device_keys(&ada, &"x".repeat(100_000)).to_string();
    let (cluster, url) = home.postgres().unwrap();
    let sql =
        format!("INSERT INTO device_keys VALUES ('{}', '{}', '{keys}')", ada.id, ada.device_id);
    cluster.sql(url, &sql).unwrap();
    home.start().await;

    ada.put(&format!("/devices/{}", ada.device_id), json!({ "display_name": "New" })).await.ok();
    home.logs("cannot be announced").await;
    upload_device_keys(&bob, "Bob's key").await;
    peer.is_sent_edu_with("Bob's key").await;
}

#[tokio::test]
async fn a_stranger_that_fetched_a_list_hears_of_a_change_on_joining_however_many_had_asked() {
    let world = World::new();
    let (home, reader) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (home.user("ada").await, home.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, home.name()).await;
    let fetch = get_devices::v1::Request::new(ada.id.parse().unwrap());
    for _ in 0..wade_limits::encryption::STRANGERS_PER_DEVICE_LIST {
        Puppet::new(&world).await.ask(home.name(), fetch.clone()).await.ok();
    }
    reader.ask(home.name(), fetch).await.ok();
    let mut syncs = Syncs::from_now(&bob).await;
    upload_device_keys(&ada, "new").await;
    syncs.until_listed("changed", &ada.id).await;
    reader.join(&room, home.name()).await;
    assert!(json!(reader.is_sent_edu("m.device_list_update").await).to_string().contains(&ada.id));
}

#[tokio::test]
async fn a_change_by_an_omitted_member_is_told_at_full_state_however_many_others_came_before() {
    let world = World::new();
    let (home, (hub, gate), peer) =
        tokio::join!(world.wade(), world.gated_wade(), Puppet::new(&world));
    let (ada, room) = (
        home.user("ada").await,
        hub.user("bob").await.create_room(json!({ "preset": "public_chat", "name": "Hall" })).await,
    );
    peer.join(&room, hub.name()).await;
    hub.user("cat").await.join(&room, hub.name()).await;
    gate.hold("/state_ids/");
    ada.join(&room, hub.name()).await;
    let mut syncs = Syncs::from_now(&ada).await;
    let others = (0..wade_limits::encryption::CHANGES_OF_UNKNOWN_MEMBERS)
        .map(|n| format!("@u{n}:{}", peer.name()));
    for user in others.chain([peer.user().to_string()]) {
        push_edu(&peer, &home, "m.device_list_update", json!({ "user_id": user })).await.ok();
    }
    gate.release();
    syncs.until_listed("changed", peer.user().as_str()).await;
}

#[tokio::test]
async fn a_new_room_with_the_user_of_a_rebuilt_server_brings_their_new_devices() {
    let world = World::new();
    let (home, (mut away, gate)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let ada = home.user("ada").await;
    for key in ["old", "new"] {
        let bob = away.user("bob").await;
        upload_device_keys(&bob, key).await;
        let room = encrypted_room(&bob).await;
        ada.join(&room, away.name()).await;
        ada.state(&room).await;

        assert_eq!(key_of(&ada, &bob).await.as_deref(), Some(key));

        // Nothing reminds it of the old room.
        gate.hold("/send/");
        away.kill();
        away.lose_everything();
        away.start().await;
    }
}

#[tokio::test]
async fn a_change_is_announced_once_the_database_no_longer_fails_on_that() {
    let world = World::on_sqlite();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    peer.join(&encrypted_room(&ada).await, hub.name()).await;
    let database = Sqlite::open(&hub.data_dir().join(Sqlite::FILE)).unwrap();
    let run = async |sql| {
        let attempt = async || database.transaction(&mut |it| it.execute(sql, &[])).ok();
        eventually("the database is free", attempt).await;
    };
    run("CREATE TRIGGER fault BEFORE INSERT ON outgoing_edus BEGIN SELECT RAISE(ABORT, ''); END")
        .await;
    upload_device_keys(&ada, "despite the fault").await;
    hub.logs("cannot be announced").await;

    run("DROP TRIGGER fault").await;

    peer.is_sent_edu_with("despite the fault").await;
}

/// Bob has these member events after we have copied his keys, and then his server dies.
async fn key_during_an_outage_after(memberships: &[&str]) -> Option<String> {
    let world = World::new();
    let (home, (mut away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let room = encrypted_room(&ada).await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    let cleo = away.user("cleo").await;
    cleo.join(&room, home.name()).await;
    // A late announcement would end the copy, so Bob's join must not be taken for that of his keys.
    let later = json!({ "messages": { &ada.id: { "*": {} } } });
    cleo.put("/sendToDevice/org.example.later/1", later).await.ok();
    let has_come = async || ada.sync(None).await["to_device"]["events"].get(0).map(drop);
    eventually("the earlier EDUs have come", has_come).await;
    let mut syncs = Syncs::from_now(&ada).await;
    upload_device_keys(&bob, "first").await;
    learns_key(&mut syncs, &bob, "first").await;
    let has_a_copy = async || {
        let asked = count(&gate, "/user/keys/query");
        key_of(&ada, &bob).await.filter(|_| count(&gate, "/user/keys/query") == asked)
    };
    eventually("the keys come from our copy", has_a_copy).await;

    let path = format!("/rooms/{room}/state/m.room.member/{}", bob.id);
    for membership in memberships {
        let sent =
            bob.put(&path, json!({ "membership": membership, "displayname": "Robert" })).await;
        ada.sees(&room, &sent.text("event_id")).await;
    }
    away.kill();
    key_of(&ada, &bob).await;
    key_of(&ada, &bob).await
}

#[tokio::test]
async fn a_renamed_users_keys_are_given_while_their_server_is_down() {
    assert_eq!(key_during_an_outage_after(&["join"]).await.as_deref(), Some("first"));
}

#[tokio::test]
async fn keys_from_before_a_users_absence_are_not_given_while_their_server_is_down() {
    assert_eq!(key_during_an_outage_after(&["leave", "join"]).await, None);
}
