use serde_json::{Value, json};

use super::{Scene, send_edu};
use crate::harness::{Puppet, User, World};

fn presence_of<'s>(sync: &'s Value, user: &User) -> &'s Value {
    let mut events = sync["presence"]["events"].as_array().into_iter().flatten();
    events.find(|event| event["sender"] == user.id).map_or(&Value::Null, |event| &event["content"])
}

#[tokio::test]
async fn presence_reaches_those_who_share_a_room_and_nobody_else() {
    let Scene { hub, room, ada, bob, _other, .. } = Scene::new().await;
    let (cat, path) = (hub.user("cat").await, format!("/presence/{}/status", ada.id));
    let (mut follower, since) = (bob.following(bob.token_now().await), cat.token_now().await);
    ada.put(&path, json!({ "presence": "unavailable", "status_msg": "Soldering" })).await.ok();
    follower.until(|sync| presence_of(sync, &ada)["status_msg"] == "Soldering").await;
    assert_eq!(bob.get(&path).await.ok()["presence"], "unavailable");
    ada.sync(None).await;
    follower.until(|sync| presence_of(sync, &ada)["presence"] == "online").await;

    cat.get(&path).await.refused(403, "M_FORBIDDEN");
    let sync = cat.get(&format!("/sync?since={since}")).await.ok();
    assert!(presence_of(&sync, &ada).is_null());
    let mut host = ada.following(ada.token_now().await);
    cat.join(&room, hub.name()).await;
    let sync = cat.sync(sync["next_batch"].as_str()).await;
    assert_eq!(presence_of(&sync, &ada)["status_msg"], "Soldering");
    host.until(|sync| presence_of(sync, &cat)["presence"] == "online").await;
}

#[tokio::test]
async fn by_default_everybody_is_offline() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let path = format!("/presence/{}/status", ada.id);
    ada.put(&path, json!({ "presence": "online" })).await.ok();
    assert_eq!(ada.get(&path).await.ok(), json!({ "presence": "offline" }));
    assert!(ada.sync(None).await["presence"].is_null());
}

#[tokio::test]
async fn a_malformed_or_foreign_update_hides_no_other_in_its_edu() {
    let Scene { world, hub, room, ada, _other, .. } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    let update = |user: &str| json!({ "user_id": user, "presence": "online", "last_active_ago": 0, "status_msg": "Here" });

    let updates = json!([{ "user_id": 7 }, update(&ada.id), update(peer.user().as_str())]);
    send_edu(&peer, &hub, "m.presence", json!({ "push": updates })).await;

    let status = async |user: &str| ada.get(&format!("/presence/{user}/status")).await.ok();
    assert_eq!(status(peer.user().as_str()).await["status_msg"], "Here");
    assert_eq!(status(&ada.id).await["status_msg"], Value::Null);
}
