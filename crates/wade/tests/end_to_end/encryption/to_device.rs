//! Messages from one device to another.

use ruma::TransactionId;
use serde_json::{Value, json};

use super::{Syncs, push_edu};
use crate::harness::{Answer, Puppet, User, World, texts};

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

async fn send(from: &User, to: &User, text: &str) {
    send_as(from, TransactionId::new().as_str(), to, &to.device_id, json!({ "text": text }))
        .await
        .ok();
}

async fn waiting(user: &User) -> Vec<String> {
    texts(&user.sync(None).await["to_device"]["events"], "/content/text")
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
        push_edu(&stranger, &server, "m.direct_to_device", edu).await.ok();
    };
    push(&ada.id, "forged", json!({ "text": "forged" })).await;
    let deep = (0..110).fold(json!(0), |inner, _| json!([inner]));
    push(stranger.user().as_str(), "deep", json!({ "text": "deep", "deep": deep })).await;
    assert_eq!(waiting(&bob).await, ["from Ada"]);

    for id in (0..90).map(|number| number.to_string()) {
        push(stranger.user().as_str(), &id, json!({ "text": id, "padding": "x".repeat(60_000) }))
            .await;
    }
    let kept = waiting(&bob).await;
    assert_eq!((kept[0].as_str(), kept[1].as_str(), kept.len()), ("from Ada", "20", 71));
}
