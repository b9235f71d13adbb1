use std::time::Duration;

use axum::{Router, routing::get};
use ruma::TransactionId;
use serde_json::{Value, json};

use super::{Scene, strings_at};
use crate::harness::{Puppet, User, World};

fn saying(text: &str) -> impl Fn(&Value) -> bool {
    move |event| event["content"]["body"] == text
}

#[tokio::test]
async fn what_was_acknowledged_reaches_a_peer_in_order_after_its_outage_and_our_crash() {
    let Scene { mut hub, ada, room, peer, .. } = Scene::new().await;
    peer.join(&room, hub.name()).await;
    peer.go_down();
    let texts: Vec<_> = (0..120).map(|n| n.to_string()).collect();
    for text in &texts {
        ada.say(&room, text).await;
    }
    peer.refuses_a_transaction().await;

    hub.kill();
    peer.come_back();
    hub.start().await;
    let pushed = json!(peer.is_pushed(saying("119")).await);
    assert_eq!(strings_at(&pushed, "/content/body"), texts);
}

#[tokio::test]
async fn a_peer_that_is_down_holds_up_no_other_and_catches_up() {
    let Scene { world, hub, ada, room, peer } = Scene::new().await;
    let other = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    other.join(&room, hub.name()).await;

    peer.go_down();
    ada.say(&room, "Hello").await;
    other.is_pushed(saying("Hello")).await;
    peer.refuses_a_transaction().await;
    peer.come_back();
    let pushed = json!(peer.is_pushed(saying("Hello")).await);
    assert_eq!(strings_at(&pushed, "/sender"), [other.user().as_str(), &ada.id], "and the join");
}

#[tokio::test]
async fn a_kicked_server_hears_of_the_kick_and_of_nothing_until_it_is_back() {
    let scene = Scene::new().await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    peer.join(room, hub.name()).await;
    scene.moderate("kick").await;
    ada.say(room, "while it was out").await;
    peer.join(room, hub.name()).await;
    ada.say(room, "since").await;

    let pushed = json!(peer.is_pushed(saying("since")).await);
    assert_eq!(strings_at(&pushed, "/content/membership"), ["leave"]);
    assert_eq!(strings_at(&pushed, "/content/body"), ["since"]);
}

#[tokio::test]
async fn a_server_that_the_acl_shuts_out_hears_of_that_and_of_nothing_after() {
    let Scene { world, hub, ada, room, .. } = &Scene::new().await;
    let peer = Puppet::on_another_host(world).await;
    peer.join(room, hub.name()).await;
    peer.go_down();
    ada.say(room, "before").await;
    peer.refuses_a_transaction().await;
    // These two now share a transaction.
    ada.set_state(room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;
    ada.say(room, "after").await;

    peer.come_back();
    let pushed = json!(peer.is_pushed(|event| event["type"] == "m.room.server_acl").await);
    assert_eq!(strings_at(&pushed, "/content/body"), ["before"]);
}

async fn send_to_device(from: &User, to: &Puppet, text: &str) {
    let messages = json!({ "messages": { to.user(): { "PHONE": { "text": text } } } });
    from.put(&format!("/sendToDevice/test/{}", TransactionId::new()), messages).await.ok();
}

#[tokio::test]
async fn events_that_a_peer_fails_on_hold_up_nothing_and_are_kept_until_it_takes_them() {
    for status in [403, 413, 502] {
        let Scene { mut hub, ada, room, peer, .. } = Scene::new().await;
        peer.join(&room, hub.name()).await;
        peer.fail_on("poison", status);
        let texts = ["1", "first poison", "2", "3", "second poison", "4"];
        for text in texts {
            ada.say(&room, text).await;
        }
        send_to_device(&ada, &peer, "a room key").await;

        peer.is_sent_edu_with("a room key").await;
        let pushed = json!(peer.is_pushed(saying("4")).await);
        assert_eq!(strings_at(&pushed, "/content/body"), ["1", "2", "3", "4"]);

        hub.stop().await;
        peer.come_back();
        hub.start().await;
        peer.is_pushed(saying("first poison")).await;
        peer.is_pushed(saying("second poison")).await;
    }
}

#[tokio::test]
async fn edus_that_a_peer_fails_on_hold_up_nothing_and_are_kept_until_it_takes_them() {
    let Scene { mut hub, ada, room, peer, .. } = Scene::new().await;
    let mallory = hub.user("mallory").await;
    peer.join(&room, hub.name()).await;
    peer.fail_on("poison", 500);
    for number in 0..120 {
        send_to_device(&mallory, &peer, &format!("poison {number}")).await;
    }
    let keys = Vec::from_iter((0..120).map(|number| format!("key {number}")));
    for key in &keys {
        send_to_device(&ada, &peer, key).await;
    }
    send_to_device(&mallory, &peer, "harmless").await;

    peer.is_sent_edu_with("harmless").await;
    let sent = json!(peer.is_sent_edu_with("key 119").await);
    let mut texts = strings_at(&sent, &format!("/content/messages/{}/PHONE/text", peer.user()))
        .into_iter()
        .map(str::to_owned)
        .collect::<Vec<_>>();
    texts.retain(|text| text != "harmless");
    assert_eq!(texts, keys);

    hub.kill();
    peer.come_back();
    hub.start().await;
    for number in 0..120 {
        peer.is_sent_edu_with(&format!(r#""poison {number}""#)).await;
    }
}

#[tokio::test]
async fn a_room_that_a_peer_is_too_busy_for_holds_up_no_other_and_stays_in_order() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    let other = ada.create_public_room().await;
    peer.join(&room, hub.name()).await;
    peer.join(&other, hub.name()).await;
    peer.fail_on(&room, 429);
    ada.say(&room, "1").await;
    peer.refuses_a_transaction().await;
    ada.say(&room, "2").await;

    ada.say(&other, "elsewhere").await;
    send_to_device(&ada, &peer, "a room key").await;
    peer.is_pushed(saying("elsewhere")).await;
    peer.is_sent_edu_with("a room key").await;

    peer.come_back();
    let pushed = json!(peer.is_pushed(saying("2")).await);
    assert_eq!(strings_at(&pushed, "/content/body"), ["elsewhere", "1", "2"]);
}

#[tokio::test]
async fn a_peer_that_has_just_granted_a_request_is_tried_again_at_once() {
    let world = World::new();
    let profile = Router::new().route("/_matrix/federation/v1/query/profile", get("{}"));
    let (hub, peer) = tokio::join!(world.wade(), Puppet::serving(&world, profile));
    let ada = hub.user("ada").await;
    peer.go_down();
    send_to_device(&ada, &peer, "a room key").await;
    // Its rest grows by half with each failure, and is over 14 s after these.
    peer.refuses_transactions(11).await;
    peer.come_back();

    ada.get(&format!("/profile/{}", peer.user())).await.ok();

    let sent = tokio::time::timeout(Duration::from_secs(10), peer.is_sent_edu_with("a room key"));
    assert!(sent.await.is_ok(), "the peer's rest goes on");
}
