//! What an application service is sent.

use serde_json::{Value, json};

use super::{Scene, acting_as};
use crate::{
    disks::{copy_disk, go_back_to},
    harness::{Puppet, escape, eventually, texts},
    joining::{Pen, pdu, promote, public_room, push},
};

const PARTIAL: &str = "org.riverbendcommons.partial_state";

#[tokio::test]
async fn a_bridge_is_sent_a_room_only_while_one_of_its_users_is_there_even_if_it_reads_that_late() {
    for is_late in [false, true] {
        let scene = Scene::new("").await;
        let Scene { bridge, bot, ada, .. } = &scene;
        let ((room, ghost), other) = (scene.bridged_room().await, ada.create_public_room().await);
        let enter = async |action| {
            bot.post(&acting_as(&ghost, &format!("/rooms/{other}/{action}")), json!({})).await.ok()
        };
        if is_late {
            bridge.set_failing(true);
            ada.set_topic(&room, "Held up").await;
            bridge.fails_once_more().await;
        }
        ada.say(&other, "Before").await;
        enter("join").await;
        let during = ada.say(&other, "During").await;
        enter("leave").await;
        ada.say(&other, "After").await;
        ada.say(&ada.create_public_room().await, "Elsewhere").await;
        bridge.set_failing(false);

        let during = bridge.receives_event(&during).await;
        assert_eq!([&during["room_id"], &during["sender"]], [&*other, &*ada.id]);
        bridge.receives_event(&ada.say(&room, "Last").await).await;
        bridge.receives_event(&ada.set_topic(&room, "Done").await).await;
        let mut messages = bridge.messages();
        messages.sort();
        assert_eq!(messages, ["During", "Last"]);
        let leave = bridge.receives("events", |it| it["content"]["membership"] == "leave").await;
        assert_eq!(leave["unsigned"]["prev_content"]["membership"], "join");
    }
}

#[tokio::test]
async fn a_bridge_is_sent_the_rooms_whose_ids_or_aliases_are_in_its_namespaces() {
    let mut scene = Scene::new("").await;
    let (by_alias, by_id) =
        tokio::join!(scene.ada.create_public_room(), scene.ada.create_public_room());
    let alias = format!("/directory/room/{}", escape(&scene.id("#irc_weir")));
    scene.bot.put(&alias, json!({ "room_id": by_alias })).await.ok();
    scene.bridge.receives_event(&scene.ada.say(&by_alias, "By alias").await).await;

    let rooms = format!("namespaces: {{ rooms: [{{ regex: '{by_id}', exclusive: false }}] }}");
    let file = scene.bridge.register(&scene.world, &rooms);
    scene.server.set("appservices.registrations", [file]).crash_and_restart().await;
    scene.bridge.receives_event(&scene.ada.say(&by_id, "By ID").await).await;
}

#[tokio::test]
async fn an_event_is_sent_again_after_a_proxys_empty_200() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.receives_event(&scene.ada.say(&room, "Before").await).await;
    scene.bridge.set_unrouted(true);
    let event = scene.ada.say(&room, "During").await;
    scene.bridge.fails_once_more().await;

    scene.bridge.set_unrouted(false);

    scene.bridge.receives_event(&event).await;
}

#[tokio::test]
async fn a_new_one_is_not_sent_the_past() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_failing(true);
    scene.ada.set_topic(&room, "Held up").await;
    scene.bridge.fails_once_more().await;
    scene.ada.say(&room, "Old").await;

    let file = scene.bridge.register(&scene.world, "id: new");
    scene.server.set("appservices.registrations", [file]).crash_and_restart().await;
    scene.bridge.set_failing(false);
    scene.bridge.receives_event(&scene.ada.say(&room, "New").await).await;
    assert_eq!(scene.bridge.messages(), ["New"]);
}

/// The bridge takes in each transaction that it fails to acknowledge, so it would see a message twice
/// if that came again under another ID.
#[tokio::test]
async fn a_backlog_arrives_whole_once_and_in_order_whenever_the_server_crashes() {
    let mut scene = Scene::new("").await;
    let ((first, ghost), second) =
        (scene.bridged_room().await, scene.ada.create_public_room().await);
    scene.bot.post(&acting_as(&ghost, &format!("/rooms/{second}/join")), json!({})).await.ok();
    scene.bridge.set_failing(true);
    let mut said = [Vec::new(), Vec::new()];
    for number in 0..260 {
        // Together the long ones are too much for one transaction.
        let text = format!("{number} {}", "~".repeat(if number < 40 { 60_000 } else { 0 }));
        said[number % 2].push(scene.ada.say([&first, &second][number % 2], &text).await);
    }

    let received = |scene: &Scene, room: &str| {
        let mut events = scene.bridge.all("events");
        events.retain(|it| it["room_id"] == room && it["type"] == "m.room.message");
        texts(&events.into(), "/event_id")
    };
    while scene.bridge.messages().len() < 260 {
        scene.server.kill();
        let transactions = scene.bridge.transactions().len();
        scene.bridge.fail_from(transactions);
        scene.server.start().await;
        let has_more = async || (scene.bridge.transactions().len() > transactions).then_some(());
        eventually("the next transaction comes", has_more).await;
    }
    scene.bridge.set_failing(false);
    scene.bridge.receives_event(&scene.ada.set_topic(&first, "Done").await).await;
    assert_eq!([received(&scene, &first), received(&scene, &second)], said);
    assert!(scene.bridge.transactions().iter().all(|body| body.to_string().len() < 600_000));
}

#[tokio::test]
async fn under_partial_state_it_is_sent_events_at_once_and_is_later_told_what_is_withdrawn() {
    let scene = Scene::new("").await;
    let Scene { world, server, bridge, bot, .. } = &scene;
    let ((hub, gate), rogue) = (world.gated_wade().await, Puppet::new(world).await);
    let (olive, room) = public_room(&hub).await;
    let true_name = olive.state(&room).await[&("m.room.name".into(), String::new())].clone();
    rogue.join(&room, hub.name()).await;
    let levels = promote(&olive, &room, rogue.user().as_str()).await;
    let pen = Pen::forging(&rogue.identity, rogue.user().as_str(), &olive, &room).await;
    // This puts the rogue's old join among the auth events that a newcomer is given.
    let avatar = pen.event("m.room.avatar", Some(""), json!({}), &levels);
    push(&rogue, &hub, &[pdu(&avatar)]).await.ok();
    olive.sees(&room, avatar.id().as_str()).await;
    olive.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    olive.say(&room, "Good riddance").await;

    gate.hold("/state");
    bot.post(&format!("/join/{room}?via={}", hub.name()), json!({})).await.ok();
    let parent = bot.put(&format!("/rooms/{room}/send/m.room.message/1"), json!({})).await;
    let spam = json!({ "name": "Spam" });
    let pen = pen.at_depth(2000);
    let forged = pen.event("m.room.name", Some(""), spam, &parent.text("event_id"));
    push(&rogue, server, &[pdu(&forged)]).await.ok();
    assert_eq!(bridge.receives_event(forged.id().as_str()).await["unsigned"][PARTIAL], true);

    let topic = json!({ "topic": "Spam" });
    let topic = pen.event("org.example.topic", Some(""), topic, forged.id().as_str());
    push(&rogue, server, &[pdu(&topic)]).await.ok();
    bridge.receives_event(topic.id().as_str()).await;

    gate.release();
    for id in [forged.id(), topic.id()] {
        let notice = json!({ "room_id": room, "event_id": id });
        bridge.receives("org.riverbendcommons.withdrawn", |it| *it == notice).await;
        bridge.receives("events", |it| it["redacts"] == id.as_str()).await;
    }
    let is_emptied = |it: &Value| it["type"] == "org.example.topic" && it["content"] == json!({});
    bridge.receives("events", is_emptied).await;
    bridge.receives_event(&true_name).await;
    assert_eq!(texts(&bridge.all("events").into(), "/content/name"), ["Spam", "Workshop"]);
    let later = bridge.receives_event(&olive.say(&room, "Welcome").await).await;
    assert_eq!(later["unsigned"][PARTIAL], Value::Null);
    assert_eq!(bridge.messages(), ["Welcome"], "what came before the join is history");
}

#[tokio::test]
async fn a_forgery_that_is_withdrawn_before_the_state_is_full_is_put_right_too() {
    let scene = Scene::new("").await;
    let Scene { world, server, bridge, bot, .. } = &scene;
    let ((hub, gate), rogue, peer) =
        tokio::join!(world.gated_wade(), Puppet::new(world), Puppet::new(world));
    let (olive, room) = public_room(&hub).await;
    let slow = Pen::of(&peer, &hub, &olive, &room).await.at_depth(12);
    let late = slow.message("Late", &olive.say(&room, "Welcome").await);
    let reply = slow.message("Reply", late.id().as_str());
    rogue.join(&room, hub.name()).await;
    promote(&olive, &room, rogue.user().as_str()).await;
    let pen = Pen::forging(&rogue.identity, rogue.user().as_str(), &olive, &room).await;
    olive.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    for _ in 0..6 {
        olive.say(&room, "Meanwhile").await;
    }
    gate.hold("/state");
    bot.post(&format!("/join/{room}?via={}", hub.name()), json!({})).await.ok();
    let parent = bot.put(&format!("/rooms/{room}/send/m.room.message/1"), json!({})).await;
    let spam = json!({ "name": "Spam" });
    let forged = pen.at_depth(2000).event("m.room.name", Some(""), spam, &parent.text("event_id"));
    push(&rogue, server, &[pdu(&forged)]).await.ok();
    bridge.receives_event(forged.id().as_str()).await;
    // The state before this one is not to be had, so the room stays partial.
    push(&peer, server, &[pdu(&reply)]).await.ok();
    bridge.receives_event(reply.id().as_str()).await;
    gate.release();
    bridge
        .receives("org.riverbendcommons.withdrawn", |it| it["event_id"] == forged.id().as_str())
        .await;

    for to in [&hub, server] {
        push(&peer, to, &[pdu(&late), pdu(&reply)]).await.ok();
    }
    bot.get(&format!("/rooms/{room}/state")).await.ok();
    // The first may be in one step with the correction, and before it.
    for text in ["Next", "Last"] {
        bridge.receives_event(&olive.say(&room, text).await).await;
    }

    let events = Value::from(bridge.all("events"));
    assert_eq!(texts(&events, "/content/name"), ["Spam", "Workshop"]);
    assert_eq!(texts(&events, "/redacts"), [forged.id().as_str()]);
}

/// No request asks a bridge what it has had.
#[tokio::test]
async fn what_comes_back_after_an_old_disk_is_sent_again_rather_than_lost() {
    let mut scene = Scene::new("").await;
    let hub = scene.world.wade().await;
    let (olive, room) = public_room(&hub).await;
    scene.bot.post(&format!("/join/{room}?via={}", hub.name()), json!({})).await.ok();
    scene.bot.get(&format!("/rooms/{room}/state")).await.ok();
    let copy = copy_disk(&scene.world, &mut scene.server).await;
    let once = olive.say(&room, "Once").await;
    let path = format!("/rooms/{room}/event/{}", escape(&once));
    scene.bridge.receives_event(&once).await;

    go_back_to(&copy, &mut scene.server).await;

    scene.bridge.receives_event(&olive.say(&room, "Next").await).await;
    let is_back = async || scene.bot.get(&path).await.status == 200;
    eventually("the message is back", async || is_back().await.then_some(())).await;
    scene.bridge.receives_event(&olive.say(&room, "Last").await).await;
    let times = scene.bridge.messages().iter().filter(|text| *text == "Once").count();
    assert_eq!(times, 2);
}

#[tokio::test]
async fn a_bridge_is_sent_typing_receipts_and_presence_only_if_it_asks() {
    let mut scene = Scene::new("").await;
    let ((room, ghost), other) = (scene.bridged_room().await, scene.ada.create_public_room().await);
    scene.ada.types(&room, 30_000).await.ok();
    let message = scene.ada.say(&room, "Hello").await;
    scene.bridge.receives_event(&message).await;
    assert_eq!(scene.bridge.all("ephemeral"), [Value::Null; 0]);

    let file = scene.bridge.register(&scene.world, "receive_ephemeral: true");
    scene.server.set("appservices.registrations", [file]).set("presence.enabled", true);
    scene.server.crash_and_restart().await;
    let Scene { bridge, bot, ada, .. } = &scene;
    let next = async |kind: &str| bridge.receives("ephemeral", |it| it["type"] == kind).await;
    ada.types(&other, 30_000).await.ok();
    ada.types(&room, 30_000).await.ok();
    let typing =
        json!({ "type": "m.typing", "room_id": room, "content": { "user_ids": [ada.id] } });
    assert_eq!(next("m.typing").await, typing);

    ada.reads(&room, "m.read.private", &message, json!({})).await.ok();
    ada.reads(&room, "m.read", &message, json!({})).await.ok();
    assert!(next("m.receipt").await["content"][&message]["m.read"][&ada.id]["ts"].is_u64());
    let private = format!("/rooms/{room}/receipt/m.read.private/{message}");
    bot.post(&acting_as(&ghost, &private), json!({})).await.ok();
    let is_private = |it: &Value| it["content"][&message]["m.read.private"].is_object();
    let receipt = bridge.receives("ephemeral", is_private).await;
    assert!(receipt["content"][&message]["m.read.private"][&ghost].is_object());

    ada.put(&format!("/presence/{}/status", ada.id), json!({ "presence": "online" })).await.ok();
    assert_eq!(next("m.presence").await["sender"], *ada.id);
}

#[tokio::test]
async fn an_encrypted_bridge_is_sent_its_devices_messages_and_news_of_keys() {
    let mut scene = Scene::new("receive_ephemeral: true\norg.matrix.msc3202: true").await;
    let (room, ghost) = scene.bridged_room().await;
    scene
        .ada
        .set_state(&room, "m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" }))
        .await;
    assert_eq!(scene.bot.put(&acting_as(&ghost, "/devices/BRIDGE"), json!({})).await.status, 201);
    let on_device = |path| format!("{}&device_id=BRIDGE", acting_as(&ghost, path));
    let keys = json!({ "one_time_keys": { "signed_curve25519:1": { "key": "1" } } });
    scene.bot.post(&on_device("/keys/upload"), keys).await.ok();
    let has = async |scene: &Scene, pointer: String, value: Value| {
        let has_it = |body: &Value| body.pointer(&pointer) == Some(&value);
        let find = async || scene.bridge.transactions().iter().any(has_it).then_some(());
        eventually(&format!("a transaction has {value} at {pointer}"), find).await;
    };
    let count = format!("/org.matrix.msc3202.device_one_time_keys_count/{ghost}/BRIDGE");
    has(&scene, count + "/signed_curve25519", json!(1)).await;
    scene.ada.on_another_device().await;
    has(&scene, "/org.matrix.msc3202.device_lists/changed".into(), json!([scene.ada.id])).await;

    scene.bridge.set_failing(true);
    for number in ["1", "2", "3"] {
        let body = json!({ "messages": { &ghost: { "BRIDGE": { "number": number } } } });
        scene.ada.put(&format!("/sendToDevice/m.test/{number}"), body).await.ok();
        scene.bridge.fails_once_more().await;
    }
    scene.server.crash_and_restart().await;
    scene.bridge.set_failing(false);
    let list = "de.sorunome.msc2409.to_device";
    let last = scene.bridge.receives(list, |it| it["content"]["number"] == "3").await;
    assert_eq!([&last["to_user_id"], &last["to_device_id"]], [&*ghost, "BRIDGE"]);
    assert_eq!(texts(&scene.bridge.all(list).into(), "/content/number"), ["1", "2", "3"]);
    let sync = scene.bot.get(&on_device("/sync")).await.ok();
    assert!(!sync.to_string().contains("m.test"), "they are not kept for a sync that never comes");
}

#[tokio::test]
async fn a_bridge_is_sent_a_devices_messages_once_though_the_device_syncs_them_a_page_at_a_time() {
    let scene = Scene::new("receive_ephemeral: true").await;
    let (ghost, list) = (scene.ghost("irc_gus").await, "de.sorunome.msc2409.to_device");
    assert_eq!(scene.bot.put(&acting_as(&ghost, "/devices/A"), json!({})).await.status, 201);
    let send_and_receive = async |numbers: std::ops::Range<u32>| {
        for number in numbers.clone() {
            let body = json!({ "messages": { &ghost: { "A": { "number": number } } } });
            scene.ada.put(&format!("/sendToDevice/m.test/{number}"), body).await.ok();
        }
        scene.bridge.receives(list, |it| it["content"]["number"] == numbers.end - 1).await;
    };
    send_and_receive(0..110).await;

    let sync = scene.bot.get(&format!("{}&device_id=A", acting_as(&ghost, "/sync"))).await.ok();

    assert_eq!(sync["to_device"]["events"].as_array().unwrap().len(), 100);
    send_and_receive(110..111).await;
    assert_eq!(scene.bridge.count(list), 111);
}

#[tokio::test]
async fn a_backlog_of_large_messages_for_a_bridge_comes_whole_though_it_takes_several_steps() {
    let scene = Scene::new("receive_ephemeral: true\norg.matrix.msc3202: true").await;
    let (_, ghost) = scene.bridged_room().await;
    let devices = ["A", "B", "C", "D", "E"];
    for device in devices {
        let path = acting_as(&ghost, &format!("/devices/{device}"));
        assert_eq!(scene.bot.put(&path, json!({})).await.status, 201);
    }
    scene.bridge.set_failing(true);
    let numbers = Vec::from_iter((0..40).map(|number| number.to_string()));
    for number in &numbers {
        let content = json!({ "number": number, "padding": "x".repeat(60_000) });
        let body = json!({ "messages": { &ghost: { "*": content } } });
        scene.ada.put(&format!("/sendToDevice/m.test/{number}"), body).await.ok();
    }
    scene.bridge.set_failing(false);
    let list = "de.sorunome.msc2409.to_device";
    let is_last = |it: &Value| it["content"]["number"] == "39" && it["to_device_id"] == "E";
    scene.bridge.receives(list, is_last).await;
    let received = texts(&scene.bridge.all(list).into(), "/content/number");
    assert_eq!(received, Vec::from_iter(numbers.iter().flat_map(|it| devices.map(|_| &**it))));
}

#[tokio::test]
async fn after_an_outage_it_is_sent_a_room_up_to_where_its_alias_went() {
    for is_upgraded in [false, true] {
        let scene = Scene::new("").await;
        let Scene { bridge, bot, ada, .. } = &scene;
        let ((other, _), room) = (scene.bridged_room().await, ada.create_public_room().await);
        let alias = format!("/directory/room/{}", escape(&scene.id("#irc_weir")));
        bot.put(&alias, json!({ "room_id": room })).await.ok();
        bridge.set_failing(true);
        ada.set_topic(&other, "Held up").await;
        bridge.fails_once_more().await;

        ada.say(&room, "With the alias").await;
        match is_upgraded {
            true => {
                ada.post(&format!("/rooms/{room}/upgrade"), json!({ "new_version": "12" })).await
            }
            false => bot.delete(&alias).await,
        }
        .ok();
        ada.say(&room, "Without it").await;
        bridge.set_failing(false);
        for topic in ["Back", "Done"] {
            bridge.receives_event(&ada.set_topic(&other, topic).await).await;
        }
        let mut messages = bridge.messages();
        messages.retain(|it| it != "This room has been replaced");
        assert_eq!(messages, ["With the alias"]);
    }
}

#[tokio::test]
async fn after_an_outage_it_is_sent_only_what_was_said_while_a_room_had_its_alias() {
    let mut scene = Scene::new("").await;
    let alias = format!("/directory/room/{}", escape(&scene.id("#irc_weir")));
    let Scene { bridge, bot, ada, .. } = &scene;
    let ((other, _), room) = (scene.bridged_room().await, ada.create_public_room().await);
    bridge.set_failing(true);
    ada.set_topic(&other, "Held up").await;
    bridge.fails_once_more().await;

    for text in ["First", "Second", "Third"] {
        ada.say(&room, "Without the alias").await;
        bot.put(&alias, json!({ "room_id": room })).await.ok();
        ada.say(&room, text).await;
        if text != "Third" {
            bot.delete(&alias).await.ok();
        }
    }
    scene.server.crash_and_restart().await;
    scene.bridge.set_failing(false);
    scene.bridge.receives_event(&scene.ada.say(&room, "Last").await).await;
    assert_eq!(scene.bridge.messages(), ["First", "Second", "Third", "Last"]);
}

#[tokio::test]
async fn after_an_outage_it_is_sent_the_beginning_of_a_room_that_was_made_with_its_alias() {
    let scene = Scene::new("").await;
    let Scene { bridge, bot, ada, .. } = &scene;
    let (other, _) = scene.bridged_room().await;
    bridge.set_failing(true);
    ada.set_topic(&other, "Held up").await;
    bridge.fails_once_more().await;

    // Its bot leaves, so only the alias speaks for the second room.
    let wish = json!({ "room_alias_name": "irc_weir", "preset": "public_chat",
        "power_level_content_override": { "users": { &ada.id: 150 } } });
    let first = bot.post("/createRoom", wish).await.text("room_id");
    ada.join(&first, scene.server.name()).await;
    bot.post(&format!("/rooms/{first}/leave"), json!({})).await.ok();
    let upgrade =
        ada.post(&format!("/rooms/{first}/upgrade"), json!({ "new_version": "12" })).await;
    let second = upgrade.text("replacement_room");
    bridge.set_failing(false);

    bridge.receives_event(&ada.say(&second, "Last").await).await;
    let is_creation = |it: &Value| it["type"] == "m.room.create" && it["room_id"] == *second;
    assert!(bridge.all("events").iter().any(is_creation));
}

/// The room has partial state, in which any user of a member may have a receipt.
#[tokio::test]
async fn after_an_outage_it_is_sent_any_number_of_receipts() {
    let scene = Scene::new("receive_ephemeral: true").await;
    let Scene { world, server, bridge, bot, .. } = &scene;
    let (hub, gate) = world.gated_wade().await;
    // Under partial state any user of the resident may have a receipt.
    let ((olive, room), peer) = (public_room(&hub).await, Puppet::in_place_of(world, &hub));
    gate.hold("/state");
    bot.post(&format!("/join/{room}?via={}", hub.name()), json!({})).await.ok();
    bridge.set_failing(true);
    let said = olive.say(&room, "Held up").await;
    bridge.fails_once_more().await;

    let count = wade_limits::reading::RECEIPTS_PER_ROOM as usize + 1000;
    let receipt = json!({ "event_ids": [said], "data": { "ts": 1 } });
    let read = (0..count).map(|it| (format!("@reader{it}:{}", peer.name()), receipt.clone()));
    let content = json!({ &room: { "m.read": Value::from_iter(read) } });
    let edus = [json!({ "edu_type": "m.receipt", "content": content })];
    let body = json!({ "origin": peer.name(), "origin_server_ts": 0, "pdus": [], "edus": edus });
    peer.put(server.name(), "/_matrix/federation/v1/send/1", body.to_string()).await.ok();
    bridge.set_failing(false);

    let has_all = async || (bridge.count("ephemeral") >= count).then_some(());
    eventually("it has each receipt", has_all).await;
    assert_eq!(bridge.all("ephemeral").len(), count);
}

#[tokio::test]
async fn an_event_that_it_cannot_parse_is_put_aside_and_holds_up_no_other() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_failing(true);
    scene.ada.set_topic(&room, "Held up").await;
    scene.bridge.fails_once_more().await;
    for text in ["Before", "zq-odd", "After"] {
        scene.ada.say(&room, text).await;
    }
    scene.bridge.set_unparsable(Some("zq-odd"));
    scene.bridge.set_failing(false);
    scene.bridge.receives("events", |it| it["content"]["body"] == "After").await;
    scene.bridge.receives_event(&scene.ada.say(&room, "Later").await).await;
    scene.server.crash_and_restart().await;
    scene.bridge.receives_event(&scene.ada.say(&room, "Last").await).await;

    scene.bridge.set_unparsable(None);
    scene.server.crash_and_restart().await;

    scene.bridge.receives("events", |it| it["content"]["body"] == "zq-odd").await;
    assert_eq!(scene.bridge.messages(), ["Before", "After", "Later", "Last", "zq-odd"]);
}

#[tokio::test]
async fn a_transaction_that_was_divided_does_not_come_whole_after_a_crash() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.receives_event(&scene.ada.say(&room, "First").await).await;
    scene.bridge.set_failing(true);
    scene.bridge.receives_event(&scene.ada.say(&room, "Held up").await).await;
    for text in ["Before", "zq-odd", "After"] {
        scene.ada.say(&room, text).await;
    }
    scene.bridge.set_unparsable(Some("zq-odd"));
    // An empty transaction, and the first item.
    scene.bridge.fail_from(scene.bridge.transactions().len() + 2);
    scene.bridge.receives("events", |it| it["content"]["body"] == "Before").await;
    scene.server.kill();

    scene.bridge.set_unparsable(None);
    scene.bridge.set_failing(false);
    scene.server.start().await;

    scene.bridge.receives("events", |it| it["content"]["body"] == "After").await;
    assert_eq!(scene.bridge.messages(), ["First", "Held up", "Before", "zq-odd", "After"]);
}

#[tokio::test]
async fn events_on_which_a_bridge_always_has_an_internal_error_hold_up_no_other() {
    let mut scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("zq-odd"));
    for text in ["Before", "zq-odd 1", "zq-odd 2", "After"] {
        scene.ada.say(&room, text).await;
    }
    scene.bridge.receives("events", |it| it["content"]["body"] == "After").await;

    scene.server.kill();
    let file = scene.bridge.register_with_new_token(&scene.world);
    scene.bridge.set_throwing(None);
    scene.server.set("appservices.registrations", [file]).start().await;

    scene.bridge.receives("events", |it| it["content"]["body"] == "zq-odd 2").await;
    assert_eq!(scene.bridge.messages(), ["Before", "After", "zq-odd 1", "zq-odd 2"]);
}

#[tokio::test]
async fn nothing_loses_its_place_while_a_bridge_has_an_internal_error_on_every_event() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_throwing(Some("m.room.message"));
    for text in ["First", "Second", "Third"] {
        scene.ada.say(&room, text).await;
    }
    let all_fail = async || (scene.server.log().matches("is put aside").count() == 3).then_some(());
    crate::harness::eventually("each has been tried", all_fail).await;

    scene.bridge.set_throwing(None);

    scene.bridge.receives_event(&scene.ada.say(&room, "Fourth").await).await;
    assert_eq!(scene.bridge.messages(), ["First", "Second", "Third", "Fourth"]);
}

#[tokio::test]
async fn nothing_loses_its_place_while_it_refuses_everything() {
    let scene = Scene::new("").await;
    let (room, _) = scene.bridged_room().await;
    scene.bridge.set_unparsable(Some("events"));
    scene.ada.say(&room, "First").await;
    scene.server.logs("a transaction will be sent again").await;
    let second = scene.ada.say(&room, "Second").await;

    scene.bridge.set_unparsable(None);

    scene.bridge.receives_event(&second).await;
    assert_eq!(scene.bridge.messages(), ["First", "Second"]);
}
