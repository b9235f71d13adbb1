//! Comparing many rooms with a peer in one request.

use futures_util::future::join_all;
use ruma::serde::Base64;
use serde_json::json;
use sha2::{Digest, Sha256};
use wade_protocol::head_digests::Request;

use super::Member;
use crate::harness::{Puppet, Speaks, World};

const DIGESTS: &str = "/org.riverbendcommons.head_digests";

#[tokio::test]
async fn rooms_are_compared_together_and_each_that_differs_is_repaired() {
    let world = World::new();
    let (hub, mut home) =
        tokio::join!(Member::new(&world, Speaks::Wade), Member::new(&world, Speaks::Wade));
    let rooms = join_all((0..8).map(|_| hub.user.create_public_room())).await;
    join_all(rooms.iter().map(|room| home.user.join(room, hub.name()))).await;
    // After a start, all rooms are due at once.
    home.server.crash_and_restart().await;
    hub.gate.is_asked(DIGESTS).await;
    home.gate.hold("/federation/");

    let missed = join_all(rooms[..4].iter().map(|room| hub.user.say(room, "Not pushed"))).await;
    // News brings the next rounds forward, in the rooms that differ and in those that do not.
    join_all(rooms.iter().map(|room| home.user.say(room, "Anybody?"))).await;

    for (room, event) in rooms.iter().zip(&missed) {
        home.gets(room, event).await;
    }
}

#[tokio::test]
async fn only_a_server_in_the_room_that_its_acl_allows_hears_that_it_is_level() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::on_another_host(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let level_at = async |head: &str| {
        let digest = Base64::new(Sha256::digest(format!("{head}\n\n"))[..16].to_vec());
        let rooms = ["!nowhere:else", &room, &room].map(|id| (id.parse().unwrap(), digest.clone()));
        peer.ask(hub.name(), Request::new(rooms.into())).await.ok()["level"].take()
    };
    let early = ada.say(&room, "Hello").await;
    assert_eq!(level_at(&early).await, json!([]));

    peer.join(&room, hub.name()).await;
    assert_eq!(level_at(&ada.say(&room, "Welcome").await).await, json!([1]));
    assert_eq!(level_at(&early).await, json!([]));

    let acl = ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;
    assert_eq!(level_at(&acl).await, json!([]));
}
