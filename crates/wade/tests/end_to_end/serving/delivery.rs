use serde_json::{Value, json};

use super::{Scene, strings_at};
use crate::harness::Puppet;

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
    let Scene { hub, ada, room, peer, .. } = &Scene::new().await;
    peer.join(room, hub.name()).await;
    peer.go_down();
    ada.say(room, "before").await;
    peer.refuses_a_transaction().await;
    // These two now share a transaction.
    ada.set_state(room, "m.room.server_acl", json!({ "deny": ["*"] })).await;
    ada.say(room, "after").await;

    peer.come_back();
    let pushed = json!(peer.is_pushed(|event| event["type"] == "m.room.server_acl").await);
    assert_eq!(strings_at(&pushed, "/content/body"), ["before"]);
}
