//! A room's share of the disk.

use serde_json::json;

use crate::{
    harness::{Puppet, World},
    security::attacker::{Member, push},
};

#[tokio::test]
async fn a_room_that_has_filled_its_space_takes_no_more_from_members_until_that_grows() {
    let world = World::new();
    let (mut home, hub, eves) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    let eve = Member::join_through(eves, &home, &ada, &room).await;
    for _ in 0..50 {
        let noise = String::from_iter((0..60_000).map(|_| rand::random_range('a'..='z')));
        ada.send(&room, "org.example.noise", json!({ "noise": noise })).await;
    }
    home.set("storage.space_mib", 1).crash_and_restart().await;
    home.logs("a room is filling the disk").await;

    let more = eve.message(&room, std::slice::from_ref(&eve.join), "More");
    push(&eve.server, home.name(), [more]).await.refused(429, "M_LIMIT_EXCEEDED");
    ada.say(&room, "Ours").await;
    let held_up = bob.say(&room, "Theirs").await;

    home.set("storage.space_mib", 1024).crash_and_restart().await;
    ada.sees(&room, &held_up).await;
}
