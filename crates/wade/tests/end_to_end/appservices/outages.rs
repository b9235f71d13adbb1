//! What an application service gets once it is back.

use std::{fs, time::Duration};

use serde_json::{Value, json};

use super::{Bridge, Scene, acting_as};
use crate::{
    disks::{copy_disk, keep_only_the_key, put_data_back},
    harness::{Puppet, Server, World, escape, eventually},
    joining::{Pen, pdu, push},
    retention::forgets,
};

async fn ping(scene: &Scene) {
    scene.bot.post("/_matrix/client/v1/appservice/irc/ping", json!({})).await.ok();
}

async fn has_refused(scene: &Scene, items: usize) {
    let count = || scene.server.log().matches("is put aside").count();
    eventually("each has been tried", async || (count() >= items).then_some(())).await;
}

#[tokio::test]
async fn a_transaction_that_waits_loses_every_copy_of_what_is_redacted_meanwhile() {
    let mut scene = Scene::new("").await;
    let ((room, _), invitee) = (scene.bridged_room().await, scene.ghost("irc_gwen").await);
    let ada = &scene.ada;
    let redact = async |event: &str, body| {
        let path = format!("/rooms/{room}/redact/{0}/{0}", escape(event));
        ada.put(&path, body).await.text("event_id")
    };
    scene.bridge.set_unparsable(Some("zq-secret"));
    let topic = ada.set_topic(&room, "zq-secret").await;
    ada.post(&format!("/rooms/{room}/invite"), json!({ "user_id": invitee })).await.ok();
    let next_topic = ada.set_topic(&room, "Harmless").await;
    let slip = ada.say(&room, "Slip").await;
    scene.bridge.receives_event(&slip).await;
    let reason = redact(&slip, json!({ "reason": "zq-secret" })).await;
    has_refused(&scene, 4).await;

    for event in [&topic, &reason] {
        redact(event, json!({})).await;
    }
    scene.server.kill();
    scene.bridge.set_unparsable(None);
    scene.server.start().await;

    for event in [topic, next_topic, reason] {
        scene.bridge.receives_event(&event).await;
    }
    scene.bridge.receives("events", |it| it["state_key"] == *invitee).await;
    let all = json!(scene.bridge.transactions()).to_string();
    assert!(!all.contains("zq-secret"), "{all}");
}

#[tokio::test]
async fn an_outage_that_begins_with_bad_events_ends_in_order() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("m.room.message"));
    for text in ["zq-odd 1", "zq-odd 2", "zq-odd 3", "First", "Second"] {
        scene.ada.say(&room, text).await;
    }
    has_refused(&scene, 5).await;

    scene.bridge.set_throwing(Some("zq-odd"));
    ping(&scene).await;

    scene.bridge.receives("events", |it| it["content"]["body"] == "Second").await;
    assert_eq!(scene.bridge.messages(), ["First", "Second"]);
}

#[tokio::test]
async fn it_gets_every_invite_to_a_room_that_this_server_has_joined_meanwhile() {
    let scene = Scene::new("").await;
    let ((bridged, _), peer) = (scene.bridged_room().await, scene.world.wade().await);
    scene.bridge.set_failing(true);
    scene.ada.set_topic(&bridged, "Held up").await;
    scene.bridge.fails_once_more().await;
    let bob = peer.user("bob").await;
    let room = bob.create_public_room().await;
    for number in 0..230 {
        let invite = json!({ "user_id": scene.id(&format!("@irc_{number}")) });
        bob.post(&format!("/rooms/{room}/invite"), invite).await.ok();
    }
    scene.ada.join(&room, peer.name()).await;
    scene.ada.state(&room).await;

    scene.bridge.set_failing(false);
    ping(&scene).await;

    for topic in ["Back", "Done"] {
        scene.bridge.receives_event(&scene.ada.set_topic(&bridged, topic).await).await;
    }
    let events = scene.bridge.all("events");
    assert_eq!(events.iter().filter(|it| it["content"]["membership"] == "invite").count(), 230);
}

#[tokio::test]
async fn it_is_told_of_keys_that_were_claimed_before_a_restart() {
    let mut scene = Scene::new("org.matrix.msc3202: true").await;
    let (room, ghost) = scene.bridged_room().await;
    assert_eq!(scene.bot.put(&acting_as(&ghost, "/devices/BRIDGE"), json!({})).await.status, 201);
    let keys = json!({ "one_time_keys": { "signed_curve25519:1": { "key": "1" } } });
    scene.bot.post(&(acting_as(&ghost, "/keys/upload") + "&device_id=BRIDGE"), keys).await.ok();
    scene.bridge.set_failing(true);
    scene.ada.set_topic(&room, "Held up").await;
    scene.bridge.fails_once_more().await;
    let claim = json!({ "one_time_keys": { &ghost: { "BRIDGE": "signed_curve25519" } } });
    scene.ada.post("/keys/claim", claim).await.ok();

    scene.server.crash_and_restart().await;
    scene.bridge.set_failing(false);

    let is_empty = |body: &Value| {
        body["org.matrix.msc3202.device_one_time_keys_count"][&ghost]["BRIDGE"]["signed_curve25519"]
            == 0
    };
    let is_told = async || scene.bridge.transactions().iter().any(is_empty).then_some(());
    eventually("it is told that no key is left", is_told).await;
}

#[tokio::test]
async fn it_gets_a_message_that_comes_after_its_senders_next() {
    let scene = Scene::new("").await;
    let Scene { world, server, bridge, ada, .. } = &scene;
    let ((room, _), peer) = (scene.bridged_room().await, Puppet::new(world).await);
    let pen = Pen::of(&peer, server, ada, &room).await;
    let first = pen.message("First", &ada.say(&room, "Welcome").await);
    let second = pen.message("Second", first.id().as_str());

    for message in [second, first] {
        push(&peer, server, &[pdu(&message)]).await.ok();
        bridge.receives_event(message.id().as_str()).await;
    }
}

#[tokio::test]
async fn it_gets_a_blank_message_again_when_that_comes_whole() {
    let scene = Scene::new("").await;
    let Scene { world, server, bridge, ada, .. } = &scene;
    let ((room, _), peer) = (scene.bridged_room().await, Puppet::new(world).await);
    let pen = Pen::of(&peer, server, ada, &room).await;
    let message = pen.message("Whole", &ada.say(&room, "Welcome").await);
    let mut blank = pdu(&message);
    blank["content"] = json!({});
    push(&peer, server, &[blank]).await.ok();
    assert_eq!(bridge.receives_event(message.id().as_str()).await["content"], json!({}));

    push(&peer, server, &[pdu(&message)]).await.ok();

    bridge.receives("events", |it| it["content"]["body"] == "Whole").await;
    push(&peer, server, &[pdu(&message)]).await.ok();
    bridge.receives_event(&ada.say(&room, "Last").await).await;
    assert_eq!(bridge.messages(), ["Welcome", "Whole", "Last"]);
}

/// Until it has taken the second, this bridge answers just as one that can never take the first.
#[tokio::test]
#[should_panic(expected = "known issue: an event overtakes another at the end of an outage")]
async fn an_outage_that_ends_just_as_a_later_event_is_tried_ends_in_order() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("m.room.message"));
    scene.bridge.recover_at("Second");
    let first = scene.ada.say(&room, "First").await;
    has_refused(&scene, 1).await;

    scene.ada.say(&room, "Second").await;

    scene.bridge.receives_event(&first).await;
    let messages = scene.bridge.messages();
    assert!(messages.len() == 2 && messages.contains(&"Second".to_owned()), "{messages:?}");
    assert!(
        messages == ["First", "Second"],
        "known issue: an event overtakes another at the end of an outage"
    );
}

#[tokio::test]
async fn a_start_without_its_file_costs_it_only_what_was_said_in_that_run() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.receives_event(&scene.ada.say(&room, "Before").await).await;
    scene.bridge.set_unrouted(true);
    scene.ada.say(&room, "In a transaction").await;
    scene.bridge.fails_once_more().await;
    scene.ada.say(&room, "Behind it").await;

    for between in ["Between", "Between again"] {
        scene.server.unset("appservices.registrations").crash_and_restart().await;
        scene.server.crash_and_restart().await;
        scene.ada.say(&room, "While it is not registered").await;
        let file = scene.bridge.register(&scene.world, "");
        scene.server.set("appservices.registrations", [file]).crash_and_restart().await;
        scene.ada.say(&room, between).await;
    }
    scene.bridge.set_unrouted(false);
    ping(&scene).await;

    scene.bridge.receives_event(&scene.ada.say(&room, "After").await).await;
    let owed = ["Before", "In a transaction", "Behind it", "Between", "Between again", "After"];
    assert_eq!(scene.bridge.messages(), owed);
}

#[tokio::test]
async fn redacted_text_leaves_the_backlog_of_a_bridge_that_has_been_removed() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_unparsable(Some("zq-secret"));
    let secret = scene.ada.say(&room, "zq-secret").await;
    has_refused(&scene, 1).await;
    scene.server.unset("appservices.registrations").set("retention.redacted_for", "1s");
    scene.server.crash_and_restart().await;

    scene.ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&secret)), json!({})).await.ok();

    forgets(&scene.server, "zq-secret").await;
}

#[tokio::test]
async fn a_new_event_does_not_overtake_an_outage_that_began_with_bad_events() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("m.room.message"));
    for text in ["zq-odd 1", "zq-odd 2", "First"] {
        scene.ada.say(&room, text).await;
    }
    has_refused(&scene, 3).await;
    scene.bridge.set_throwing(Some("zq-odd"));

    scene.ada.say(&room, "Second").await;

    let has_both = async || Some(scene.bridge.messages()).filter(|it| it.len() == 2);
    assert_eq!(eventually("it has both", has_both).await, ["First", "Second"]);
}

/// The pause that an outage gets would outlast the test's patience.
#[tokio::test]
async fn the_event_after_a_few_bad_ones_is_not_paced_like_an_outage() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("zq-odd"));
    for number in 1..=3 {
        if number == 3 {
            scene.bridge.throw_only_after(Duration::from_secs(1));
        }
        scene.ada.say(&room, &format!("zq-odd {number}")).await;
        has_refused(&scene, number).await;
    }

    scene.bridge.receives_event(&scene.ada.say(&room, "Next").await).await;
}

#[tokio::test]
async fn after_a_restore_it_gets_only_the_events_that_it_has_not_had() {
    let mut scene = Scene::new("").await;
    let ((room, _), peer) = (scene.bridged_room().await, scene.world.wade().await);
    let bob = peer.user("bob").await;
    bob.join(&room, scene.server.name()).await;
    scene.bridge.receives_event(&bob.say(&room, "Before").await).await;
    let copy = copy_disk(&scene.world, &mut scene.server).await;
    scene.bridge.receives_event(&bob.say(&room, "Had").await).await;
    // It is sent only once the last transaction has been acknowledged.
    let next = bob.send(&room, "org.example.blank", json!({})).await;
    scene.bridge.receives_event(&next).await;
    scene.server.kill();
    let missed = bob.say(&room, "Missed").await;

    put_data_back(&copy, &mut scene.server).await;

    scene.bridge.receives_event(&missed).await;
    assert_eq!(scene.bridge.messages(), ["Before", "Had", "Missed"]);
}

#[tokio::test]
async fn after_a_restore_it_gets_no_invite_and_no_empty_event_again() {
    let mut scene = Scene::new("").await;
    let ((room, ghost), peer) = (scene.bridged_room().await, scene.world.wade().await);
    let bob = peer.user("bob").await;
    bob.join(&room, scene.server.name()).await;
    scene.bridge.receives_event(&bob.say(&room, "Before").await).await;
    let copy = copy_disk(&scene.world, &mut scene.server).await;
    let other = bob.create_room(json!({ "invite": [ghost] })).await;
    scene.bridge.receives("events", |it| it["room_id"] == *other).await;
    let empty = bob.send(&room, "org.example.blank", json!({})).await;
    scene.bridge.receives_event(&empty).await;
    // It is sent only once the last transaction has been acknowledged.
    scene.bridge.receives_event(&bob.say(&room, "Next").await).await;

    put_data_back(&copy, &mut scene.server).await;

    for text in ["After", "In a later round"] {
        scene.bridge.receives_event(&bob.say(&room, text).await).await;
    }
    let events = scene.bridge.all("events");
    assert_eq!(events.iter().filter(|it| it["room_id"] == *other).count(), 1);
    assert_eq!(events.iter().filter(|it| it["event_id"] == *empty).count(), 1);
}

#[tokio::test]
async fn after_an_empty_disk_it_registers_only_the_names_that_are_reserved_for_it() {
    let mut scene = Scene::new("").await;
    let file = scene.bridge.register(&scene.world, "");
    let shared = "users: [{ regex: '@ada:.*', exclusive: false }, ";
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("users: [", shared)).unwrap();

    keep_only_the_key(scene.server.set("appservices.registrations", [file])).await;

    scene.ghost("irc_gus").await;
    let wish = json!({ "type": super::bridge::LOGIN_TYPE, "username": "ada" });
    scene.bot.post("/register", wish).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_restore_after_a_takeover_repeats_nothing_that_a_bridge_or_a_device_had_before_it() {
    let world = World::on_postgres();
    let mut first = Server::new(&world);
    let bridge = Bridge::start(first.client()).await;
    let file = bridge.register(&world, "");
    let rooms = "namespaces:\n  rooms: [{ regex: '.*', exclusive: false }]";
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("namespaces:", rooms)).unwrap();
    first.set("appservices.registrations", [file]).start().await;
    let peer = world.wade().await;
    let (ada, bob) = tokio::join!(first.user("ada"), peer.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, first.name()).await;
    bridge.receives_event(&bob.say(&room, "Before").await).await;
    let message = json!({ "messages": { &ada.id: { "*": {} } } });
    ada.put("/sendToDevice/org.example/1", message).await.ok();
    let (cluster, url) = first.postgres().map(|(it, url)| (it, url.to_owned())).unwrap();
    let dump = cluster.dump(&url).unwrap();
    ada.get(&format!("/sync?since={}", ada.token_now().await)).await.ok();
    bridge.receives_event(&bob.say(&room, "Had").await).await;
    // It is sent only once the last transaction has been acknowledged.
    bridge.receives_event(&bob.send(&room, "org.example.next", json!({})).await).await;
    first.stop().await;
    // A process with another folder and ledger, at the same address.
    let mut second = first;
    second.lose_ledger();
    fs::remove_dir_all(second.data_dir()).unwrap();
    second.start().await;
    bridge.receives_event(&bob.send(&room, "org.example.later", json!({})).await).await;
    second.stop().await;

    cluster.sql(&url, &dump).unwrap();
    assert!(second.command("restored").output().unwrap().status.success());
    second.start().await;

    bridge.receives_event(&bob.say(&room, "After").await).await;
    assert_eq!(bridge.messages(), ["Before", "Had", "After"]);
    let sync = second.client().with_token(&ada.token).get("/sync").await.ok();
    assert!(sync["to_device"]["events"][0].is_null(), "{sync}");
}
