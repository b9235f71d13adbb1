use super::{try_wade, wade};
use crate::harness::World;

#[tokio::test]
async fn after_a_rotation_peers_take_the_new_key_and_what_the_old_one_signed() {
    let world = World::new();
    let (mut home, peer, newcomer) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.sees(&room, &ada.say(&room, "Old key").await).await;

    let old = home.identity();
    assert!(try_wade(&home, "rotate-key").await.unwrap_err().contains("in use"));
    home.stop().await;
    wade(&home, "rotate-key").await;
    home.set("client.serve_federation", true).start().await;
    let document = home.client().get("/_matrix/key/v2/server").await.ok();
    assert!(document["verify_keys"].get(home.identity().key_id()).is_some(), "{document}");
    assert!(document["old_verify_keys"].get(old.key_id()).is_some(), "{document}");

    bob.sees(&room, &ada.say(&room, "New key").await).await;
    let cleo = newcomer.user("cleo").await;
    cleo.join(&room, home.name()).await;
    assert_eq!(cleo.history(&room).await, ["Old key", "New key"]);
}
