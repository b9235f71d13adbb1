//! Messages from one device to another.

use ruma::TransactionId;
use serde_json::{Value, json};
use wade_limits::{encryption::STRANGERS_WITH_TO_DEVICE_IDS, users};

use super::{Syncs, encrypted_room, push_edu, upload_device_keys};
use crate::harness::{Answer, PASSWORD, Puppet, Server, User, World, eventually, texts};

async fn send_as(
    from: &User,
    transaction: &str,
    to: &User,
    device: &str,
    content: Value,
) -> Answer {
    let messages = json!({ "messages": { &to.id: { device: content } } });
    from.put(&format!("/sendToDevice/test/{transaction}"), messages).await
}

pub(super) async fn send(from: &User, to: &User, text: &str) {
    send_as(from, TransactionId::new().as_str(), to, &to.device_id, json!({ "text": text }))
        .await
        .ok();
}

async fn waiting(user: &User) -> Vec<String> {
    texts(&user.sync(None).await["to_device"]["events"], "/content/text")
}

/// All that waits for a device, however many syncs that takes.
async fn drained(user: &User) -> Vec<String> {
    let (mut sync, mut received) = (user.sync(None).await, Vec::new());
    loop {
        let page = texts(&sync["to_device"]["events"], "/content/text");
        if page.is_empty() {
            return received;
        }
        received.extend(page);
        sync =
            user.get(&format!("/sync?since={}", sync["next_batch"].as_str().unwrap())).await.ok();
    }
}

fn padded(text: &str, bytes: usize) -> Value {
    json!({ "text": text, "padding": "x".repeat(bytes) })
}

fn direct(from: &Puppet, localpart: &str, id: &str, messages: Value) -> Value {
    let sender = format!("@{localpart}:{}", from.name());
    let mut content = json!({ "sender": sender, "type": "test", "message_id": id });
    content["messages"] = messages;
    json!({ "edu_type": "m.direct_to_device", "content": content })
}

async fn push_all(from: &Puppet, to: &Server, edus: &[Value]) -> Answer {
    let body = json!({ "origin": from.name(), "origin_server_ts": 0, "pdus": [], "edus": edus });
    let target = format!("/_matrix/federation/v1/send/{}", TransactionId::new());
    from.put(to.name(), &target, body.to_string()).await
}

/// A server, its user Bob, and a peer that shares a room with him.
async fn with_a_member(world: &World) -> (Server, User, Puppet) {
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(world));
    let bob = server.user("bob").await;
    peer.join(&encrypted_room(&bob).await, server.name()).await;
    (server, bob, peer)
}

#[tokio::test]
async fn a_message_comes_once_to_each_device_and_again_until_it_is_acknowledged() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (phone, before) = (bob.on_another_device().await, bob.token_now().await);
    for _ in 0..2 {
        send_as(&ada, "same", &bob, "*", json!({ "text": "both" })).await.ok();
    }
    send(&ada, &phone, "phone").await;
    server.crash_and_restart().await;

    let (sync, again) = (bob.sync(Some(&before)).await, bob.sync(Some(&before)).await);
    let event = json!({ "type": "test", "sender": ada.id, "content": { "text": "both" } });
    assert_eq!([&sync["to_device"]["events"], &again["to_device"]["events"]], [&json!([event]); 2]);
    bob.get(&format!("/sync?since={}", sync["next_batch"].as_str().unwrap())).await.ok();
    assert!(waiting(&bob).await.is_empty());
    assert_eq!(waiting(&phone).await, ["both", "phone"]);
}

#[tokio::test]
async fn a_long_backlog_comes_in_order_a_hundred_at_a_time_though_answers_are_lost() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (mut syncs, mut received) = (Syncs::from_now(&bob).await, Vec::new());
    let all = Vec::from_iter((0..230).map(|number| number.to_string()));
    for text in &all {
        send(&ada, &bob, text).await;
    }
    for size in [100, 100, 30] {
        let _lost = bob.sync(Some(&syncs.since)).await;
        let page = texts(&syncs.next().await["to_device"]["events"], "/content/text");
        assert_eq!(page.len(), size);
        received.extend(page);
    }
    assert_eq!(received, all);
}

#[tokio::test]
async fn messages_cross_servers_once_and_in_order_despite_crashes_and_lost_answers() {
    let world = World::new();
    let (mut home, (mut away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let mut syncs = Syncs::from_now(&bob).await;
    gate.lose_answers("/send/");
    send(&ada, &bob, "unacknowledged").await;
    assert_eq!(syncs.until_message("unacknowledged").await, ["unacknowledged"]);

    away.kill();
    gate.release();
    for text in ["first", "second"] {
        send(&ada, &bob, text).await;
    }
    home.crash_and_restart().await;
    away.start().await;
    assert_eq!(syncs.until_message("second").await, ["first", "second"]);
}

#[tokio::test]
async fn one_request_may_have_more_for_a_server_than_an_edu_holds() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let phone = bob.on_another_device().await;
    let (mut laptops, mut phones) = (Syncs::from_now(&bob).await, Syncs::from_now(&phone).await);
    let content = json!({ "text": "large", "padding": "x".repeat(60_000) });
    let both =
        json!({ "messages": { &bob.id: { &bob.device_id: content, &phone.device_id: content } } });
    ada.put("/sendToDevice/test/1", both).await.ok();
    tokio::join!(laptops.until_message("large"), phones.until_message("large"));

    let too_large = json!({ "padding": "x".repeat(70_000) });
    send_as(&ada, "2", &bob, "*", too_large).await.refused(413, "M_TOO_LARGE");
    send_as(&ada, "3", &bob, "*", json!({ "float": 0.5 })).await.refused(400, "M_BAD_JSON");
}

#[tokio::test]
async fn a_stranger_can_neither_speak_for_others_nor_push_their_messages_out() {
    let world = World::new();
    let (server, stranger) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    send(&ada, &bob, "from Ada").await;
    let push = async |sender: &str, id: &str, content: Value| {
        let messages = json!({ &bob.id: { "*": content } });
        let edu =
            json!({ "sender": sender, "type": "test", "message_id": id, "messages": messages });
        push_edu(&stranger, &server, "m.direct_to_device", edu).await
    };
    push(&ada.id, "forged", json!({ "text": "forged" })).await.ok();
    let deep = (0..110).fold(json!(0), |inner, _| json!([inner]));
    push(stranger.user().as_str(), "deep", json!({ "text": "deep", "deep": deep })).await.ok();
    assert_eq!(waiting(&bob).await, ["from Ada"]);

    let (flooder, mut taken) = (stranger.user(), vec!["from Ada".to_owned()]);
    for id in (0..90).map(|number| number.to_string()) {
        match push(flooder.as_str(), &id, padded(&id, 60_000)).await {
            answer if answer.status == 200 => taken.push(id),
            answer => drop(answer.refused(429, "M_LIMIT_EXCEEDED")),
        }
    }
    assert_eq!(taken.len(), 70, "a stranger may have 4 MiB waiting");
    push(&format!("@honest:{}", stranger.name()), "key", json!({ "text": "key" })).await.ok();
    taken.push("key".to_owned());
    assert_eq!(drained(&bob).await, taken);
    push(flooder.as_str(), "89", padded("89", 60_000)).await.ok();
}

#[tokio::test]
async fn an_edu_of_any_size_is_delivered() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let phone = bob.on_another_device().await;
    let absent =
        |number| (format!("@user{number}:{}", server.name()), json!({ "D": padded("", 1300) }));
    let mut many = Value::from_iter((0..250).map(absent));
    many[&bob.id] = json!({ "*": { "text": "key" } });
    push_all(&peer, &server, &[direct(&peer, "ada", "key", many)]).await.ok();
    for id in ["1", "2", "3"] {
        let huge = json!({ &bob.id: { "*": padded(id, 5 << 20) } });
        push_all(&peer, &server, &[direct(&peer, "ada", id, huge)]).await.ok();
    }
    assert_eq!(waiting(&bob).await, ["key", "1"], "a sync takes no more once it has 2 MiB");
    for device in [bob, phone] {
        assert_eq!(drained(&device).await, ["key", "1", "2", "3"]);
    }
}

#[tokio::test]
async fn a_device_that_is_away_loses_nothing_whoever_sends_how_much() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let ada = server.user("ada").await;
    let to_bob = |text: &str| json!({ &bob.id: { &bob.device_id: padded(text, 60_000) } });
    let mut sent = Vec::from_iter((0..90).map(|number| format!("afar {number}")));
    let sender = |id: &str| if id == "afar 0" { "honest" } else { "mallory" };
    let edus = Vec::from_iter(sent.iter().map(|id| direct(&peer, sender(id), id, to_bob(id))));
    push_all(&peer, &server, &edus).await.ok();
    for id in (0..130).map(|number| number.to_string()) {
        send_as(&ada, &id, &bob, "*", padded(&id, 60_000)).await.ok();
        sent.push(id);
    }
    assert_eq!(drained(&bob).await, sent);
}

#[tokio::test]
async fn a_sender_over_the_rate_holds_up_nobody_and_pays_nothing_for_repeats() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let target = server.user("target").await;
    let flood = |id: usize| {
        let junk = json!({ &target.id: { "*": padded("junk", 2 << 20) } });
        direct(&peer, "mallory", &id.to_string(), junk)
    };
    let key = |from, id| direct(&peer, from, id, json!({ &bob.id: { "*": { "text": id } } }));
    let mut keys = Vec::new();
    let ids = Vec::from_iter((0..100).map(|number| format!("key {number}")));
    for (round, id) in ids.iter().enumerate() {
        let mut edus = Vec::from_iter((5 * round..5 * round + 5).map(flood));
        edus.push(key("honest", id));
        keys.push(id.as_str());
        if push_all(&peer, &server, &edus).await.status == 429 {
            break;
        }
    }
    assert!(keys.len() < ids.len(), "Mallory was never refused");
    push_all(&peer, &server, &Vec::from_iter((0..5).map(flood))).await.ok();
    assert_eq!(drained(&bob).await, keys);
}

#[tokio::test]
async fn a_message_for_all_of_many_devices_is_paid_for_once() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    for _ in 0..12 {
        bob.on_another_device().await;
    }
    let all = Vec::from_iter((0..100).map(|number| number.to_string()));
    let edu =
        |id: &String| direct(&peer, "ada", id, json!({ &bob.id: { "*": padded(id, 60_000) } }));
    push_all(&peer, &server, &Vec::from_iter(all.iter().map(edu))).await.ok();
    assert_eq!(drained(&bob).await, all);
}

#[tokio::test]
async fn an_odd_recipient_keeps_a_message_from_no_other() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let to_all = |text: &str| {
        let content = json!({ "text": text });
        json!({
            "no user": { "D": content },
            peer.user(): { "": content, "D".repeat(70_000): content, "GOOD": content },
            &bob.id: { "": content, &bob.device_id: content },
        })
    };
    bob.put("/sendToDevice/test/1", json!({ "messages": to_all("here") })).await.ok();
    push_all(&peer, &server, &[direct(&peer, "ada", "1", to_all("afar"))]).await.ok();
    assert_eq!(drained(&bob).await, ["here", "afar"]);
    assert!(json!(peer.is_sent_edu("m.direct_to_device").await).to_string().contains("GOOD"));

    for id in ["", "*"] {
        let login = json!({ "type": "m.login.password", "user": "bob", "password": PASSWORD, "device_id": id });
        server.client().post("/login", login).await.refused(400, "M_INVALID_PARAM");
    }
}

#[tokio::test]
async fn a_repeat_is_recognized_though_its_server_has_joined_a_room_meanwhile() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let bob = server.user("bob").await;
    let edus = [direct(&peer, "ada", "1", json!({ &bob.id: { "*": { "text": "key" } } }))];
    push_all(&peer, &server, &edus).await.ok();
    peer.join(&encrypted_room(&bob).await, server.name()).await;
    push_all(&peer, &server, &edus).await.ok();
    assert_eq!(drained(&bob).await, ["key"]);
}

#[tokio::test]
async fn one_login_too_many_ends_only_a_device_that_has_no_keys_and_no_messages() {
    let server = World::new().wade().await;
    let with_keys = server.user("ada").await;
    let (with_mail, empty) =
        (with_keys.on_another_device().await, with_keys.on_another_device().await);
    upload_device_keys(&with_keys, "hers").await;
    send(&with_keys, &with_mail, "key").await;
    for _ in 3..=users::DEVICES {
        with_keys.on_another_device().await;
    }
    empty.get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    assert_eq!(waiting(&with_mail).await, ["key"]);

    send_as(&with_keys, "all", &with_keys, "*", json!({})).await.ok();
    let login = json!({ "type": "m.login.password", "user": "ada", "password": PASSWORD });
    server.client().post("/login", login).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_strangers_repeat_is_recognized_whatever_other_strangers_have_sent() {
    let world = World::new();
    let (server, honest, other) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (bob, cleo) = (server.user("bob").await, server.user("cleo").await);
    let key = [direct(&honest, "ada", "1", json!({ &bob.id: { "*": { "text": "key" } } }))];
    push_all(&honest, &server, &key).await.ok();
    for round in 0..10 {
        let junk =
            |n| direct(&other, "eve", &format!("{round}.{n}"), json!({ &cleo.id: { "*": {} } }));
        push_all(&other, &server, &Vec::from_iter((0..100).map(junk))).await.ok();
    }
    push_all(&honest, &server, &key).await.ok();
    let received = drained(&bob).await;
    assert_eq!(received, ["key"], "strangers can make another's message come twice");
}

#[tokio::test]
async fn an_abandoned_device_keeps_no_strangers_message_from_the_other_devices() {
    let world = World::new();
    let (server, stranger) = tokio::join!(world.wade(), Puppet::new(&world));
    let bob = server.user("bob").await;
    let abandoned = bob.on_another_device().await;
    let old = json!({ &bob.id: { &abandoned.device_id: padded("old", (4 << 20) - 1000) } });
    push_all(&stranger, &server, &[direct(&stranger, "ada", "old", old)]).await.ok();
    let key = json!({ &bob.id: { "*": padded("key", 2000) } });
    _ = push_all(&stranger, &server, &[direct(&stranger, "ada", "key", key)]).await;
    assert_eq!(
        drained(&bob).await,
        ["key"],
        "an abandoned device keeps a stranger's message from the rest"
    );
}

#[tokio::test]
async fn a_device_that_syncs_lets_a_stranger_add_only_a_little_to_one_that_does_not() {
    let world = World::new();
    let (server, stranger) = tokio::join!(world.wade(), Puppet::new(&world));
    let bob = server.user("bob").await;
    let abandoned = bob.on_another_device().await;
    let huge = json!({ &bob.device_id: {}, &abandoned.device_id: padded("huge", 7 << 20) });
    let edus = [direct(&stranger, "eve", "huge", json!({ &bob.id: huge }))];
    push_all(&stranger, &server, &edus).await.refused(429, "M_LIMIT_EXCEEDED");
    let mut taken = 0;
    for id in (0..14).map(|number| number.to_string()) {
        let both = json!({ &bob.device_id: {}, &abandoned.device_id: padded(&id, 500_000) });
        let edus = [direct(&stranger, "eve", &id, json!({ &bob.id: both }))];
        taken += usize::from(push_all(&stranger, &server, &edus).await.status == 200);
    }
    assert_eq!(taken, 10, "4 MiB may wait, and 1 MiB more comes each day");
}

#[tokio::test]
async fn a_backlog_of_a_hundred_large_edus_is_taken_in_one_transaction() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let ids = Vec::from_iter((0..100).map(|number| number.to_string()));
    let keys = |id: &String| {
        let devices = json!({ &bob.device_id: { "text": id }, "GONE": padded("", 180_000) });
        direct(&peer, "ada", id, json!({ &bob.id: devices }))
    };

    push_all(&peer, &server, &Vec::from_iter(ids.iter().map(keys))).await.ok();

    assert_eq!(drained(&bob).await, ids);
}

/// All but one of the other strangers are written straight into the database, and so is the passing of time.
#[tokio::test]
async fn a_strangers_repeat_is_recognized_however_many_strangers_there_are() {
    let world = World::on_postgres();
    let (server, honest, other) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let bob = server.user("bob").await;
    let send = async |from: &Puppet, text: &str| {
        let edu = direct(from, "ada", text, json!({ &bob.id: { "*": { "text": text } } }));
        push_all(from, &server, &[edu]).await
    };
    let (cluster, url) = server.postgres().unwrap();
    let let_days_pass = |days: u64| {
        let earlier = format!("UPDATE to_device_strangers SET time = time - {}", days * 86_400_000);
        cluster.sql(url, &earlier).unwrap();
    };
    send(&honest, "key").await.ok();
    let crowd = format!(
        "INSERT INTO to_device_strangers SELECT 'stranger s' || n || '.test', position + 1, time
         FROM to_device_strangers, generate_series(2, {STRANGERS_WITH_TO_DEVICE_IDS}) AS n"
    );
    cluster.sql(url, &crowd).unwrap();

    let_days_pass(29);
    let one_too_many = send(&other, "late").await;
    send(&honest, "key").await.ok();

    assert_eq!(waiting(&bob).await, ["key"]);
    one_too_many.refused(429, "M_LIMIT_EXCEEDED");
    send(&honest, "next").await.ok();
    let_days_pass(2);
    send(&other, "late").await.ok();
    assert_eq!(drained(&bob).await, ["key", "next", "late"]);
}

#[tokio::test]
async fn a_burst_beyond_one_users_rate_does_not_stop_a_server_that_has_one_queue() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    for id in (0..8).map(|number| number.to_string()) {
        let junk = direct(&peer, "mallory", &id, json!({ &bob.id: { "*": padded("", 10 << 20) } }));
        push_all(&peer, &server, &[junk]).await.ok();
    }
}

/// Synapse has one queue for each destination, and repeats a refused transaction before any other.
#[tokio::test]
#[should_panic(expected = "known issue: one user over the rate has a whole transaction refused")]
async fn a_sender_over_the_rate_does_not_stop_a_server_that_has_one_queue() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    for id in (0..100).map(|number| number.to_string()) {
        let junk = direct(&peer, "mallory", &id, json!({ &bob.id: { "*": padded("", 10 << 20) } }));
        let key = direct(&peer, "honest", &format!("key {id}"), json!({ &bob.id: { "*": {} } }));
        let status = push_all(&peer, &server, &[junk, key]).await.status;
        assert_ne!(
            status, 429,
            "known issue: one user over the rate has a whole transaction refused"
        );
    }
}

/// A peer whose database is away may still take an empty transaction.
#[tokio::test]
async fn messages_stay_in_order_after_a_peer_has_failed_on_all_of_them() {
    let world = World::new();
    let (mut server, bob, peer) = with_a_member(&world).await;
    let send = async |number: usize| {
        let body =
            json!({ "messages": { peer.user(): { "*": { "text": format!("zq-{number}") } } } });
        bob.put(&format!("/sendToDevice/test/{number}"), body).await.ok();
    };
    peer.fail_on("zq-", 500);
    for number in 1..=3 {
        send(number).await;
    }
    let put_aside = || server.log().matches("which is put aside").count();
    eventually("each has been tried", async || (put_aside() >= 3).then_some(())).await;

    server.kill();
    peer.come_back();
    server.start().await;
    send(4).await;

    let edus = json!(peer.is_sent_edu_with("zq-4").await).to_string();
    let places = [1, 2, 3, 4].map(|number| edus.find(&format!("zq-{number}")));
    assert!(places[0].is_some() && places.is_sorted(), "{edus}");
}

/// An older Synapse repeats such a transaction unchanged, before anything else.
#[tokio::test]
async fn a_backlog_of_a_hundred_very_large_edus_is_taken_in_one_transaction() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let keys = |id: u32| {
        direct(&peer, "ada", &id.to_string(), json!({ &bob.id: { "GONE": padded("", 260_000) } }))
    };

    let status = push_all(&peer, &server, &Vec::from_iter((0..100).map(keys))).await.status;

    assert_eq!(status, 200);
}

#[tokio::test]
async fn a_transaction_that_is_too_large_for_memory_is_delivered_once_and_in_order() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let edu = |id: &str, device: &str, size| {
        direct(&peer, "ada", id, json!({ &bob.id: { device: padded(id, size) } }))
    };
    let odd = r#"]}\"\"#;
    let edus = [
        edu("first", "*", 0),
        edu("large", "*", 5 << 20),
        edu(odd, "*", 0),
        edu("invalid", "GONE", wade_limits::sizes::TRANSACTION),
        edu("last", "*", 0),
    ];

    push_all(&peer.impostor(&world), &server, &edus[3..]).await.refused(413, "M_TOO_LARGE");
    for _ in 0..2 {
        push_all(&peer, &server, &edus).await.ok();
    }

    assert_eq!(drained(&bob).await, ["first", "large", odd, "last"]);
}

#[tokio::test]
async fn a_key_is_delivered_though_its_edu_has_over_24_mib_for_other_devices() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    for (id, others) in [("small", 1), ("huge", 450)] {
        let mut devices = json!({ &bob.device_id: padded(id, 0) });
        (0..others).for_each(|number| devices[format!("GONE{number}")] = padded("", 60_000));

        let edu = direct(&peer, "ada", id, json!({ &bob.id: devices }));
        push_all(&peer, &server, &[edu]).await.ok();
    }

    let received = drained(&bob).await;
    assert_eq!(received[0], "small");
    assert_eq!(received, ["small", "huge"], "a huge EDU is dropped");
}

#[tokio::test]
#[should_panic(expected = "known issue: a message is acknowledged and dropped")]
async fn a_message_of_over_24_mib_is_delivered_or_refused() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let messages = json!({ &bob.id: { &bob.device_id: padded("huge", 25 << 20) } });

    let answer = push_all(&peer, &server, &[direct(&peer, "ada", "huge", messages)]).await;

    assert!(
        answer.status != 200 || drained(&bob).await == ["huge"],
        "known issue: a message is acknowledged and dropped"
    );
}

#[tokio::test]
async fn each_user_of_a_huge_edu_gets_their_key_once_though_it_is_repeated() {
    let world = World::new();
    let (server, bob, peer) = with_a_member(&world).await;
    let (cy, zoe) = (server.user("cy").await, server.user("zoe").await);
    let messages = json!({
        &bob.id: { "!": padded("", 5 << 20), &bob.device_id: padded("bob", 0), "~": padded("", 5 << 20) },
        format!("@bz:{}", server.name()): "malformed",
        &cy.id: { &cy.device_id: padded("cy", 0), "~": padded("", wade_limits::sizes::TRANSACTION) },
        format!("@dan:{}", server.name()): {},
        &zoe.id: { "*": padded("zoe", 0) },
    });
    let edus = [direct(&peer, "ada", "huge", messages)];

    for _ in 0..2 {
        push_all(&peer, &server, &edus).await.ok();
    }

    for (user, key) in [(&bob, "bob"), (&cy, "cy"), (&zoe, "zoe")] {
        assert_eq!(drained(user).await, [key]);
    }
}
