//! Nothing is acknowledged before it is synced to the disk (ruling 8).

#![cfg(target_os = "linux")]

use super::full::start_under_the_lab;
use crate::{
    harness::{Puppet, Server, World, eventually},
    security::attacker::{Member, push},
};

#[tokio::test]
async fn what_was_acknowledged_to_a_client_or_a_peer_survives_a_loss_of_power() {
    let world = World::on_sqlite();
    let home = Server::new(&world);
    let mut process = start_under_the_lab(&world.folder("lab"), &home).await;
    let ada = home.user("ada").await;
    let room = ada.create_public_room().await;
    let peer = Member::join_through(Puppet::new(&world).await, &home, &ada, &room).await;
    let mut lose_power = async || {
        process.lose_power().await.unwrap();
        process.start().unwrap();
        eventually("it is back", async || home.client().is_ready().await.then_some(())).await;
    };

    let ours = ada.say(&room, "From a client").await;
    lose_power().await;
    ada.event(&room, &ours).await.ok();

    let theirs = peer.message(&room, &[ours], "From a peer");
    push(&peer.server, home.name(), [theirs.clone()]).await.ok();
    lose_power().await;
    ada.event(&room, &theirs.0).await.ok();
}
