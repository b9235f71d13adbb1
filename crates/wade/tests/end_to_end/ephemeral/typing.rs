use serde_json::json;

use super::{Scene, ephemeral, send_edu};
use crate::harness::{Puppet, World};

#[tokio::test]
async fn typing_crosses_servers_and_ends_by_itself() {
    let Scene { room, ada, bob, hub: _hub, _other, .. } = Scene::new().await;
    let since = bob.token_now().await;
    ada.types(&room, 60_000).await.ok();
    let mut follower = bob.following(since);
    follower.until(|sync| ephemeral(sync, &room, "m.typing")["user_ids"] == json!([ada.id])).await;
    ada.types(&room, 50).await.ok();
    follower.until(|sync| ephemeral(sync, &room, "m.typing")["user_ids"] == json!([])).await;
}

#[tokio::test]
async fn nobody_is_left_typing_for_ever_by_a_restart() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    bob.types(&room, 60_000).await.refused(403, "M_FORBIDDEN");
    ada.types(&room, 60_000).await.ok();
    let sync = ada.sync(None).await;
    assert_eq!(ephemeral(&sync, &room, "m.typing")["user_ids"], json!([ada.id]));

    server.crash_and_restart().await;
    let sync = ada.sync(sync["next_batch"].as_str()).await;
    assert_eq!(ephemeral(&sync, &room, "m.typing")["user_ids"], json!([]));
}

#[tokio::test]
async fn a_peer_speaks_only_for_its_own_members_and_only_while_the_acl_allows() {
    let Scene { world, hub, room, ada, bob, _other } = Scene::new().await;
    let peer = Puppet::on_another_host(&world).await;
    let claim = async |user: &str| {
        let edu = json!({ "room_id": room, "user_id": user, "typing": true });
        send_edu(&peer, &hub, "m.typing", edu).await;
        ephemeral(&ada.sync(None).await, &room, "m.typing")["user_ids"].clone()
    };
    assert!(claim(peer.user().as_str()).await.is_null());
    peer.join(&room, hub.name()).await;
    assert!(claim(&bob.id).await.is_null());
    assert!(claim(&format!("@nobody:{}", peer.name())).await.is_null());

    ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;
    assert!(claim(peer.user().as_str()).await.is_null());
    ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["*"] })).await;
    assert_eq!(claim(peer.user().as_str()).await, json!([peer.user()]));
}

/// Ruling 12: what cannot be relayed does not go to thousands.
#[tokio::test]
async fn in_a_room_of_more_than_a_hundred_servers_typing_stays_at_home() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let (large, small) = (ada.create_public_room().await, ada.create_public_room().await);
    let mut peers = Vec::new();
    for _ in 0..100 {
        let peer = Puppet::new(&world).await;
        peer.join(&large, hub.name()).await;
        peers.push(peer);
    }
    for room in [&large, &small] {
        bob.join(room, hub.name()).await;
        bob.state(room).await;
    }
    for room in [&large, &small] {
        ada.types(room, 60_000).await.ok();
    }
    // EDUs arrive in order, so the large room's would be here by now.
    let is_typing = |sync: &_, room| !ephemeral(sync, room, "m.typing").is_null();
    bob.sync_until("Bob sees Ada type", |sync| is_typing(sync, &small).then_some(())).await;
    assert!(!is_typing(&bob.sync(None).await, &large));
    assert!(is_typing(&ada.sync(None).await, &large));
}

#[tokio::test]
async fn typing_needs_no_timeout() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    ada.put(&format!("/rooms/{room}/typing/{}", ada.id), json!({ "typing": true })).await.ok();
    assert_eq!(ephemeral(&ada.sync(None).await, &room, "m.typing")["user_ids"], json!([ada.id]));
}
