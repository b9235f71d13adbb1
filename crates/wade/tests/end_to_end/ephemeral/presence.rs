use serde_json::{Value, json};

use super::{Scene, send_edu};
use crate::harness::{Puppet, Server, User, World, eventually};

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
async fn a_partial_state_shows_nobody_the_presence_of_a_user_whom_it_may_omit() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("presence.enabled", true);
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), home.started());
    let (ada, stranger, bob) = tokio::join!(hub.user("ada"), hub.user("xena"), home.user("bob"));
    let room = ada.create_public_room().await;
    ["/state_ids/", "/state/"].iter().for_each(|path| gate.hold(path));
    bob.join(&room, hub.name()).await;
    bob.sees(&room, &ada.say(&room, "Welcome").await).await;
    let since = bob.sync(None).await["next_batch"].as_str().unwrap().to_owned();

    let update =
        |user: &User| json!({ "user_id": user.id, "presence": "online", "last_active_ago": 0 });
    let updates = json!({ "push": [update(&stranger), update(&ada)] });
    send_edu(&Puppet::in_place_of(&world, &hub), &home, "m.presence", updates).await;

    let has_ada = |sync: &Value| {
        assert!(presence_of(sync, &stranger).is_null(), "{sync}");
        !presence_of(sync, &ada).is_null()
    };
    bob.following(since).until(has_ada).await;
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

#[tokio::test]
async fn a_status_message_and_its_removal_outlast_a_crash() {
    let Scene { mut hub, ada, _other, .. } = Scene::new().await;
    let path = format!("/presence/{}/status", ada.id);
    for status in [json!("On leave"), json!("A \0 too"), Value::Null] {
        ada.put(&path, json!({ "presence": "online", "status_msg": status })).await.ok();
        hub.crash_and_restart().await;
        assert_eq!(presence_of(&ada.sync(None).await, &ada)["status_msg"], status);
    }
}

#[tokio::test]
async fn another_servers_user_stays_online_through_our_restart() {
    let Scene { world, mut hub, room, ada, _other, .. } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    for state in ["online", "unavailable", "offline"] {
        let update = json!({ "user_id": peer.user(), "presence": state, "last_active_ago": 0, "status_msg": state });
        send_edu(&peer, &hub, "m.presence", json!({ "push": [update] })).await;

        hub.crash_and_restart().await;

        let shown = ada.get(&format!("/presence/{}/status", peer.user())).await.ok();
        assert_eq!([&shown["presence"], &shown["status_msg"]], [state; 2]);
    }
}

#[tokio::test]
async fn a_peer_is_told_of_a_user_who_does_not_come_back_after_our_restart() {
    let Scene { mut hub, ada, bob, _other, .. } = Scene::new().await;
    let path = format!("/presence/{}/status", ada.id);
    let is = async |state: &str| (bob.get(&path).await.ok()["presence"] == state).then_some(());
    ada.put(&path, json!({ "presence": "online" })).await.ok();
    eventually("Ada is online", async || is("online").await).await;
    hub.crash_and_restart().await;
    eventually("Ada is offline", async || is("offline").await).await;
}

#[tokio::test]
async fn a_change_of_presence_waits_for_a_peer_that_is_down() {
    let Scene { world, mut hub, room, ada, _other, .. } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    peer.go_down();
    for status in ["Packing", "Gone fishing"] {
        let away = json!({ "presence": "offline", "status_msg": status });
        ada.put(&format!("/presence/{}/status", ada.id), away).await.ok();
    }
    hub.crash_and_restart().await;
    peer.come_back();
    let sent = Value::from(peer.is_sent_edu_with("Gone fishing").await).to_string();
    assert!(!sent.contains("Packing"), "only the latest is sent: {sent}");
}
