//! Old room versions, and replacing a room by a newer one.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::time::timeout;
use wade_store::{Database, Sqlite};

use crate::harness::{Puppet, Server, User, World, escape, eventually, texts};

async fn upgrade(user: &User, room: &str, version: &str) -> String {
    let body = json!({ "new_version": version });
    user.post(&format!("/rooms/{room}/upgrade"), body).await.text("replacement_room")
}

#[tokio::test]
async fn rooms_of_versions_6_to_9_federate_and_take_levels_that_are_strings() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    for version in ["6", "7", "8", "9"] {
        let room = ada.create_room(json!({ "room_version": version })).await;
        let levels = json!({ "users": { &ada.id: 100, &bob.id: " 60" }, "state_default": "55" });
        ada.set_state(&room, "m.room.power_levels", levels).await;
        ada.act(&room, "invite", &bob).await.ok();
        bob.join(&room, hub.name()).await;
        ada.sees(&room, &bob.set_topic(&room, "Old, and still in use").await).await;
    }
}

#[tokio::test]
async fn an_upgrade_takes_along_the_settings_the_bans_and_the_ways_in() {
    let hub = World::new().wade().await;
    let (ada, bob, eve) = (hub.user("ada").await, hub.user("bob").await, hub.user("eve").await);
    let options = json!({
        "room_version": "9", "visibility": "public", "room_alias_name": "lobby", "name": "Lobby",
        "power_level_content_override": { "kick": "40" },
    });
    let old = ada.create_room(options).await;
    bob.join(&old, hub.name()).await;
    ada.act(&old, "ban", &eve).await.ok();
    ada.put(&format!("/rooms/{old}/state/m.rtc.slot/call"), json!({ "status": "open" })).await.ok();
    let path = format!("/rooms/{old}/upgrade");
    bob.post(&path, json!({ "new_version": "12" })).await.refused(403, "M_FORBIDDEN");
    ada.post(&path, json!({ "new_version": "5" })).await.refused(400, "M_UNSUPPORTED_ROOM_VERSION");

    let new = upgrade(&ada, &old, "12").await;
    assert_eq!(bob.content(&old, "m.room.tombstone").await.text("replacement_room"), new);
    bob.try_say(&old, "Anybody here?").await.refused(403, "M_FORBIDDEN");
    eve.try_join(&new, hub.name()).await.refused(403, "M_FORBIDDEN");
    let alias = format!("#lobby:{}", hub.name());
    assert_eq!(
        bob.post(&format!("/join/{}", escape(&alias)), json!({})).await.text("room_id"),
        new
    );
    assert_eq!(bob.content(&new, "m.room.name").await.text("name"), "Lobby");
    assert_eq!(bob.content(&new, "m.rtc.slot/call").await.text("status"), "open");
    assert_eq!(bob.content(&new, "m.room.canonical_alias").await.text("alias"), alias);
    assert_eq!(bob.content(&new, "m.room.power_levels").await.ok()["kick"], 40);
    assert_eq!(texts(&bob.get("/publicRooms").await.ok()["chunk"], "/room_id"), [new]);
}

#[tokio::test]
async fn an_upgrade_keeps_the_ban_of_a_user_of_any_level() {
    const HIGHEST: i64 = (1 << 53) - 1;
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for (levels, founders) in [
        (json!({ "users": { &bob.id: 150 } }), 151),
        (json!({ "users_default": 200 }), 201),
        (json!({ "users": { &bob.id: HIGHEST } }), HIGHEST),
    ] {
        let options = json!({ "room_version": "12", "preset": "public_chat", "power_level_content_override": levels });
        let old = ada.create_room(options).await;
        ada.act(&old, "ban", &bob).await.ok();

        let new = upgrade(&ada, &old, "11").await;

        bob.try_join(&new, hub.name()).await.refused(403, "M_FORBIDDEN");
        let kept = ada.content(&new, "m.room.power_levels").await.ok();
        assert_eq!(kept["users"][&ada.id], founders);
        assert_eq!(kept["users"][&bob.id], levels["users"][&bob.id]);
    }
}

#[tokio::test]
async fn an_upgrade_makes_no_banned_user_a_creator() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_public_room().await;
    ada.act(&old, "ban", &bob).await.ok();
    let body = json!({ "new_version": "12", "additional_creators": [bob.id] });
    ada.post(&format!("/rooms/{old}/upgrade"), body).await.refused(400, "M_INVALID_PARAM");
    ada.content(&old, "m.room.tombstone").await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_moderator_who_may_upgrade_a_room_gains_no_power_by_it() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_room(json!({ "room_version": "10", "preset": "public_chat" })).await;
    let events = json!({ "m.room.join_rules": 100, "m.room.power_levels": 100 });
    let levels = json!({ "users": { &ada.id: 100, &bob.id: 50 }, "events": events });
    ada.set_state(&old, "m.room.power_levels", levels.clone()).await;
    bob.join(&old, hub.name()).await;
    let new = upgrade(&bob, &old, "11").await;
    assert_eq!(bob.content(&new, "m.room.power_levels").await.ok(), levels);
    assert_eq!(bob.content(&new, "m.room.join_rules").await.text("join_rule"), "public");
}

#[tokio::test]
async fn a_users_settings_follow_into_the_real_successor_and_into_no_impostor() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, eve, bob) = (hub.user("ada").await, hub.user("eve").await, other.user("bob").await);
    let old = ada.create_public_room().await;
    bob.join(&old, hub.name()).await;
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", bob.id);
    let rule = |room: &str| format!("/pushrules/global/room/{room}");
    let direct = format!("/user/{}/account_data/m.direct", bob.id);
    bob.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    bob.put(&rule(&old), json!({ "actions": [] })).await.ok();
    bob.put(&direct, json!({ &ada.id: [old] })).await.ok();

    let claim = json!({ "predecessor": { "room_id": old } });
    let false_heir =
        eve.create_room(json!({ "preset": "public_chat", "creation_content": claim })).await;
    let new = upgrade(&ada, &old, "12").await;
    let state = ada.state(&old).await;
    bob.sees(&old, &state[&("m.room.tombstone".to_owned(), String::new())]).await;
    for room in [&false_heir, &new] {
        bob.join(room, hub.name()).await;
    }
    assert_eq!(bob.get(&direct).await.ok(), json!({ &ada.id: [old, new] }));
    assert_eq!(bob.get(&tags(&new)).await.ok()["tags"], json!({ "m.favourite": {} }));
    assert_eq!(bob.get(&rule(&new)).await.ok()["actions"], Value::Array(Vec::new()));
    bob.get(&rule(&false_heir)).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn an_upgrade_that_is_repeated_names_the_same_room() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let options =
        json!({ "room_version": "10", "room_alias_name": "hall", "visibility": "public" });
    let old = ada.create_room(options).await;
    let (new, double_click) = tokio::join!(upgrade(&ada, &old, "11"), upgrade(&ada, &old, "11"));
    let closed = ada.state(&old).await;
    assert_eq!([double_click, upgrade(&ada, &old, "11").await], [&*new; 2]);
    let another = json!({ "new_version": "12" });
    ada.post(&format!("/rooms/{old}/upgrade"), another).await.refused(400, "M_BAD_STATE");
    assert_eq!(ada.state(&old).await, closed);
    let alias = format!("/directory/room/{}", escape(&format!("#hall:{}", hub.name())));
    assert_eq!(ada.get(&alias).await.text("room_id"), new);

    assert_eq!(ada.content(&old, "m.room.tombstone").await.text("replacement_room"), new);
    assert_eq!(texts(&ada.get("/publicRooms").await.ok()["chunk"], "/room_id"), [&*new]);

    // A replacement that has been given up is no obstacle.
    ada.leave(&new).await;
    assert_ne!(upgrade(&ada, &old, "12").await, new);
}

#[tokio::test]
async fn our_alias_and_directory_follow_an_upgrade_elsewhere_whether_we_join_before_or_after_it() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    for joins_first in [false, true] {
        let levels = json!({ "users": { &bob.id: 100 } });
        let old = ada
            .create_room(json!({ "preset": "public_chat", "power_level_content_override": levels }))
            .await;
        bob.join(&old, hub.name()).await;
        bob.state(&old).await;
        let alias =
            format!("/directory/room/{}", escape(&format!("#{joins_first}:{}", home.name())));
        let entry = |room: &str| format!("/directory/list/room/{room}");
        bob.put(&alias, json!({ "room_id": old })).await.ok();
        bob.put(&entry(&old), json!({ "visibility": "public" })).await.ok();

        let heir = json!({ "preset": "public_chat", "creation_content": { "predecessor": { "room_id": old } } });
        let (false_heir, new) = (ada.create_room(heir.clone()).await, ada.create_room(heir).await);
        bob.join(&false_heir, hub.name()).await;
        if joins_first {
            bob.join(&new, hub.name()).await;
        }
        let tombstone = json!({ "body": "Moved", "replacement_room": new });
        bob.sees(&old, &ada.set_state(&old, "m.room.tombstone", tombstone).await).await;
        bob.join(&new, hub.name()).await;

        let moved_to = async || Some(bob.get(&alias).await.text("room_id")).filter(|it| *it != old);
        assert_eq!(eventually("the alias moves", moved_to).await, new);
        assert_eq!(bob.get(&entry(&new)).await.text("visibility"), "public");
        assert_eq!(bob.get(&entry(&old)).await.text("visibility"), "private");
    }
}

#[tokio::test]
async fn every_push_rule_with_a_condition_on_the_room_follows_whatever_its_name() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_public_room().await;
    bob.join(&old, hub.name()).await;
    let matching =
        |room: &str| json!([{ "kind": "event_match", "key": "room_id", "pattern": room }]);
    let equal =
        |room: &str| json!([{ "kind": "event_property_is", "key": "room_id", "value": room }]);
    let path = |rule: &str| format!("/pushrules/global/{rule}");
    for (rule, conditions) in [
        (&*format!("override/mute-{old}"), matching(&old)),
        ("underride/quiet", equal(&old)),
        ("override/other", matching("!other:a.test")),
    ] {
        bob.put(&path(rule), json!({ "actions": [], "conditions": conditions })).await.ok();
    }

    let new = upgrade(&ada, &old, "12").await;
    bob.join(&new, hub.name()).await;

    let conditions = async |rule: &str| bob.get(&path(rule)).await.ok()["conditions"].clone();
    assert_eq!(conditions(&format!("override/mute-{new}")).await, matching(&new));
    assert_eq!(conditions(&format!("underride/quiet-{new}")).await, equal(&new));
    assert_eq!(conditions("underride/quiet").await, equal(&old));
    bob.get(&path(&format!("override/other-{new}"))).await.refused(404, "M_NOT_FOUND");
}

/// A trigger makes the database fail on a room's account data.
const FAULT_ON_TAGS: &str =
    "CREATE TRIGGER fault BEFORE INSERT ON account_data WHEN NEW.room_id LIKE '!%'
     BEGIN SELECT RAISE(ABORT, 'fault'); END";

async fn restart_after(hub: &mut Server, sql: &'static str) {
    hub.kill();
    let database = Sqlite::open(&hub.data_dir().join(Sqlite::FILE)).unwrap();
    database.transaction(&mut |it| it.execute(sql, &[])).unwrap();
    drop(database);
    hub.start().await;
}

#[tokio::test]
async fn a_join_whose_settings_cannot_follow_says_so_and_a_repeat_brings_them() {
    let mut hub = World::on_sqlite().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_public_room().await;
    bob.join(&old, hub.name()).await;
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", bob.id);
    let rule = |room: &str| format!("/pushrules/global/room/{room}");
    bob.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    bob.put(&rule(&old), json!({ "actions": [] })).await.ok();
    let (new, via) = (upgrade(&ada, &old, "12").await, hub.name().to_owned());
    restart_after(&mut hub, FAULT_ON_TAGS).await;

    let answer = bob.try_join(&new, &via).await.body;
    assert!(answer["error"].to_string().contains("have not followed"), "{answer}");
    bob.get(&rule(&new)).await.ok();

    restart_after(&mut hub, "DROP TRIGGER fault").await;
    bob.join(&new, &via).await;
    assert_eq!(bob.get(&tags(&new)).await.ok()["tags"], json!({ "m.favourite": {} }));
}

/// The fault leaves the disk as a crash would that came between the join and the copying.
#[tokio::test]
async fn settings_follow_a_join_though_the_server_crashed_before_it_copied_them() {
    let mut hub = World::on_sqlite().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_public_room().await;
    bob.join(&old, hub.name()).await;
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", bob.id);
    bob.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    let (new, via) = (upgrade(&ada, &old, "12").await, hub.name().to_owned());
    restart_after(&mut hub, FAULT_ON_TAGS).await;
    assert_ne!(bob.try_join(&new, &via).await.status, 200);

    restart_after(&mut hub, "DROP TRIGGER fault").await;

    let has_followed = async || bob.get(&tags(&new)).await.ok()["tags"].get("m.favourite").cloned();
    eventually("the tag has followed", has_followed).await;
}

/// The fault leaves the disk as a crash would that came between the creation and the copying.
#[tokio::test]
async fn settings_follow_into_a_room_that_is_created_with_a_predecessor_despite_a_crash() {
    let mut hub = World::on_sqlite().wade().await;
    let ada = hub.user("ada").await;
    let old = ada.create_public_room().await;
    let tags = |room: &str| format!("/user/{}/rooms/{room}/tags", ada.id);
    ada.put(&format!("{}/m.favourite", tags(&old)), json!({})).await.ok();
    restart_after(&mut hub, FAULT_ON_TAGS).await;
    let options = json!({ "creation_content": { "predecessor": { "room_id": old } } });
    let failure = ada.post("/createRoom", options).await;
    assert_ne!(failure.status, 200);
    let new = failure.body["room_id"].as_str().unwrap();

    restart_after(&mut hub, "DROP TRIGGER fault").await;

    let has_followed = async || ada.get(&tags(new)).await.ok()["tags"].get("m.favourite").cloned();
    let followed =
        timeout(Duration::from_secs(3), eventually("the tag has followed", has_followed));
    followed.await.expect("a crash in createRoom leaves settings behind");
}

/// An upgrade notes this just before its tombstone.
const FAULT_BEFORE_THE_TOMBSTONE: &str = "CREATE TRIGGER fault BEFORE INSERT ON carried_settings BEGIN SELECT RAISE(ABORT, 'fault'); END";

async fn joined_rooms(user: &User) -> BTreeSet<String> {
    texts(&user.get("/joined_rooms").await.ok()["joined_rooms"], "").into_iter().collect()
}

#[tokio::test]
async fn an_upgrade_that_fails_leaves_its_user_in_no_second_room() {
    let mut hub = World::on_sqlite().wade().await;
    let ada = hub.user("ada").await;
    let old = ada.create_public_room().await;
    restart_after(&mut hub, FAULT_BEFORE_THE_TOMBSTONE).await;
    let failure = ada.post(&format!("/rooms/{old}/upgrade"), json!({ "new_version": "12" })).await;
    assert_ne!(failure.status, 200);
    assert_eq!(joined_rooms(&ada).await, [old].into());
}

/// The faults leave the disk as a crash would that came before the tombstone.
#[tokio::test]
async fn the_room_of_an_upgrade_that_crashed_is_given_up_at_the_next_start() {
    let mut hub = World::on_sqlite().wade().await;
    let (ada, eve) = (hub.user("ada").await, hub.user("eve").await);
    let old = ada.create_public_room().await;
    let nobody_leaves = "CREATE TRIGGER stay BEFORE UPDATE ON memberships
                         BEGIN SELECT RAISE(ABORT, 'fault'); END";
    restart_after(&mut hub, nobody_leaves).await;
    restart_after(&mut hub, FAULT_BEFORE_THE_TOMBSTONE).await;
    let failure = ada.post(&format!("/rooms/{old}/upgrade"), json!({ "new_version": "12" })).await;
    assert_ne!(failure.status, 200);
    let half_made = joined_rooms(&ada).await.into_iter().find(|room| *room != old).unwrap();
    restart_after(&mut hub, "DROP TRIGGER fault").await;
    restart_after(&mut hub, "DROP TRIGGER stay").await;

    let has_left = async || (!joined_rooms(&ada).await.contains(&half_made)).then_some(());
    eventually("the room is given up", has_left).await;
    assert_ne!(eve.try_join(&half_made, hub.name()).await.status, 200);
    let new = upgrade(&ada, &old, "12").await;
    hub.crash_and_restart().await;
    assert_eq!(upgrade(&ada, &old, "12").await, new);
    assert_eq!(joined_rooms(&ada).await, [old, new].into());
}

#[tokio::test]
async fn an_upgrade_copies_state_that_nearly_fills_an_event_and_keeps_a_ban_that_overfills_one() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    // Her name makes each copy longer than the original.
    let ada = hub.user(&"a".repeat(200)).await;
    let levels = json!({ "users": { &ada.id: 100, peer.user().as_str(): 100 } });
    let options = json!({
        "preset": "public_chat", "room_version": "10", "power_level_content_override": levels,
    });
    let old = ada.create_room(options).await;
    peer.join(&old, hub.name()).await;
    let eve = format!("@eve:{}", hub.name());
    let topic = json!({ "topic": "x".repeat(64_400) });
    let ban = json!({ "membership": "ban", "reason": "x".repeat(64_780) });
    for (kind, key, content) in [("m.room.topic", "", &topic), ("m.room.member", &eve, &ban)] {
        let mut event = peer.make_join(&old, hub.name()).await.ok()["event"].take();
        let rules = &ada.state(&old).await[&("m.room.join_rules".into(), String::new())];
        event["auth_events"].as_array_mut().unwrap().retain(|id| id != rules);
        (event["type"], event["state_key"]) = (kind.into(), key.into());
        event["content"] = content.clone();
        let (id, pdu) = peer.sign(&json!({ "room_version": "10", "event": event }));
        let body = json!({ "origin": peer.name(), "origin_server_ts": 1, "pdus": [pdu] });
        peer.put(hub.name(), &format!("/_matrix/federation/v1/send/{kind}"), body.to_string())
            .await
            .ok();
        ada.sees(&old, id.as_str()).await;
    }

    let new = upgrade(&ada, &old, "12").await;
    assert_eq!(ada.content(&new, "m.room.topic").await.ok(), topic);
    let copy = ada.content(&new, &format!("m.room.member/{eve}")).await.ok();
    assert_eq!(copy, json!({ "membership": "ban" }));
}

#[tokio::test]
async fn an_upgrade_takes_along_a_ban_and_a_demotion_that_come_while_it_copies() {
    let hub = World::new().wade().await;
    let (ada, bob, eve) = (hub.user("ada").await, hub.user("bob").await, hub.user("eve").await);
    // Nothing can hold an upgrade back, so it is given more to copy until both have come before its tombstone.
    for bans in (0..).map(|round| 256 << round) {
        let levels = json!({ "users": { &bob.id: 50 } });
        let options = json!({ "preset": "public_chat", "power_level_content_override": levels });
        let old = ada.create_room(options).await;
        let path = format!("/rooms/{old}/ban");
        let ban =
            |number| ada.post(&path, json!({ "user_id": format!("@spam{number}:example.org") }));
        stream::iter(0..bans)
            .map(ban)
            .buffered(16)
            .for_each(async |answer| drop(answer.ok()))
            .await;
        let (rooms, mut levels) =
            (joined_rooms(&ada).await, ada.content(&old, "m.room.power_levels").await.ok());
        levels["users"][&bob.id] = 0.into();
        let moderate = async {
            while joined_rooms(&ada).await == rooms {}
            tokio::join!(
                ada.act(&old, "ban", &eve),
                ada.set_state(&old, "m.room.power_levels", levels)
            )
        };

        let (new, (ban, demotion)) = tokio::join!(upgrade(&ada, &old, "12"), moderate);

        ban.ok();
        let last = &ada.get(&format!("/rooms/{old}/messages?dir=b&limit=2")).await.ok()["chunk"];
        if last[1]["type"] == "m.room.tombstone" && last[0]["event_id"] != demotion {
            eve.try_join(&new, hub.name()).await.refused(403, "M_FORBIDDEN");
            for room in [&old, &new] {
                assert_eq!(
                    ada.content(room, "m.room.power_levels").await.ok()["users"][&bob.id],
                    0
                );
            }
            return;
        }
    }
}

#[tokio::test]
async fn a_second_upgrade_with_other_creators_is_refused() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let old = ada.create_public_room().await;
    upgrade(&ada, &old, "12").await;
    let again = json!({ "new_version": "12", "additional_creators": [bob.id] });
    ada.post(&format!("/rooms/{old}/upgrade"), again).await.refused(400, "M_BAD_STATE");
}

#[tokio::test]
async fn our_alias_goes_to_the_last_room_though_the_second_upgrade_was_followed_first() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let mut rooms = vec![ada.create_public_room().await];
    for earlier in 0..2 {
        let creation = json!({ "predecessor": { "room_id": rooms[earlier] } });
        rooms.push(ada.create_room(json!({ "creation_content": creation })).await);
    }
    for replaced in [1, 0] {
        let alias = format!("/directory/room/{}", escape(&format!("#{replaced}:{}", hub.name())));
        ada.put(&alias, json!({ "room_id": rooms[replaced] })).await.ok();
        let tombstone = json!({ "body": "Moved", "replacement_room": rooms[replaced + 1] });

        ada.set_state(&rooms[replaced], "m.room.tombstone", tombstone).await;

        let moved_to = async || {
            Some(ada.get(&alias).await.text("room_id")).filter(|it| *it != rooms[replaced])
        };
        assert_eq!(eventually("the alias moves", moved_to).await, rooms[2]);
    }
}
