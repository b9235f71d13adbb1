use crate::harness::{World, eventually};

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
async fn a_server_that_lost_its_key_with_its_disk_takes_a_notarys_word_for_its_own_past() {
    let world = World::new();
    let (mut home, peer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    ada.say(&room, "Old key").await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    assert_eq!(bob.history(&room).await, ["Old key"]);

    home.kill();
    home.lose_everything();
    home.set("federation.notaries", [peer.name()]).start().await;
    let ada = home.user("ada").await;
    // The peer has only just fetched the old key, and rests before it asks again.
    let join = async || (ada.try_join(&room, peer.name()).await.status == 200).then_some(());
    eventually("the peer knows the new key", join).await;

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    assert_eq!(ada.state(&room).await, bob.state(&room).await);
    assert_eq!(ada.history(&room).await, ["Old key", "New key"]);
}
