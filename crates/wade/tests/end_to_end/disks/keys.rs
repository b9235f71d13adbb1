use ruma::serde::Base64;
use serde_json::json;

use crate::harness::World;

#[tokio::test]
async fn a_lost_signing_key_is_replaced_and_what_it_signed_still_verifies() {
    let world = World::new();
    let (mut home, peer, newcomer) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;

    home.kill();
    home.lose_signing_key();
    home.start().await;
    assert!(home.log().contains("a new key takes over"));

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    let cleo = newcomer.user("cleo").await;
    cleo.join(&room, home.name()).await;
    assert_eq!(cleo.history(&room).await, ["Old key", "New key"]);
}

#[tokio::test]
async fn a_server_that_lost_its_key_with_its_disk_takes_its_operators_word_for_it() {
    let world = World::new();
    let (mut home, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    ada.say(&room, "Old key").await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    assert_eq!(bob.history(&room).await, ["Old key"]);

    let old = home.identity();
    let old_keys = json!({ old.key_id(): <Base64>::new(old.verify_key().as_bytes().to_vec()) });
    home.kill();
    home.lose_everything();
    home.set("federation.old_keys", old_keys).start().await;
    let ada = home.user("ada").await;
    // The peer has only just fetched the old key, and must not refuse the join for that.
    ada.join(&room, peer.name()).await;

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    assert_eq!(ada.state(&room).await, bob.state(&room).await);
    assert_eq!(ada.history(&room).await, ["Old key", "New key"]);
}
